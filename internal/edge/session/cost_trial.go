package session

import (
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// trialScanCount is the samples per channel in each phase of a trial. Its predictors learn in the first. The others
// measure, until one fails to lower the estimate.
const trialScanCount = 128

// A write waits for a trial's frame, and a site's lanes widen together. trialFrameScanCount and trialPathCount keep
// that wait near a live frame's; see journal/decisions/cost-trial-cpu.md.
const trialFrameScanCount, trialPathCount = 16, 4

// costTrial encodes the rows of a degraded lane as its next restoration would, and discards the frames. The gateway
// restores a lane only if its report fits, and no real frame can show that the cost of an unused step has fallen.
type costTrial struct {
	level   uint8
	encoder *codec.Encoder
	rows    schema.RowTable
	// activity and size, in bytes, cover the present phase: learning, or measuring if hasLearned.
	activity   activity
	size       int
	hasLearned bool
	// frameSampleCount is the number of samples in rows.
	frameSampleCount float64
}

// updateCostTrial takes the row with the spool index rowIndex, whose samples are in l.latest.
func (l *lane) updateCostTrial(now time.Duration, rowIndex uint64, timeMs int64, row activity) {
	step := l.getStep()
	level := step.Level
	if !step.Decimated && !step.Shed {
		if level == 0 {
			l.cost.trial = nil
			return
		}
		level--
	}
	if now-l.cost.gainTimes[level] <= fixedSizeMemory {
		l.cost.trial = nil
		return
	}
	if l.cost.trial == nil || l.cost.trial.level != level {
		l.cost.trial = &costTrial{level: level, encoder: codec.NewEncoder(l.Channels, 0)}
		l.cost.trial.encoder.SetPathCount(trialPathCount)
		l.cost.trial.rows.Reset(len(l.Channels))
	}
	trial := l.cost.trial
	qualities, values := trial.rows.AppendRow(timeMs)
	for column := range l.latest {
		if sample := &l.latest[column]; sample.index == rowIndex {
			qualities[column], values[column] = sample.quality, sample.value
		}
	}
	trial.activity, trial.frameSampleCount = trial.activity.add(row, 1), trial.frameSampleCount+row.sampleCount
	isPhaseComplete := trial.activity.sampleCount >= float64(trialScanCount*len(l.Channels))
	if isPhaseComplete || trial.frameSampleCount >= float64(trialFrameScanCount*len(l.Channels)) ||
		len(trial.rows.Times) >= codec.GetRowLimit(len(l.Channels)) {
		codec.MergeRows(&trial.rows)
		trial.size += len(trial.encoder.Encode(nil, &trial.rows, schema.Parameters{Level: level})) - codec.FrameOverhead
		trial.rows.Reset(len(l.Channels))
		trial.frameSampleCount = 0
	}
	if !isPhaseComplete {
		return
	}
	if trial.hasLearned && !l.cost.lowerGain(level, trial.activity, float64(trial.size)) {
		l.cost.trial, l.cost.gainTimes[level] = nil, now
	}
	trial.activity, trial.size, trial.hasLearned = activity{}, 0, true
}
