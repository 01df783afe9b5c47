package session

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
)

// maxSpacingRatio is the multiple of an input's last spacing beyond which its source has skipped more than one scan.
const maxSpacingRatio = 2.5

// scanHistory holds the times of the newest input in an output's last scans.
type scanHistory struct {
	// timesMs has the present scan first.
	timesMs [4]int64
	// isCut means that the wait for the present scan's inputs has ended before the writer began another.
	isCut bool
}

func (h *scanHistory) record(timeMs int64, isCut bool) {
	if timeMs > h.timesMs[0] {
		*h = scanHistory{timesMs: [4]int64{timeMs, h.timesMs[0], h.timesMs[1], h.timesMs[2]}}
	}
	h.isCut = h.isCut || isCut
}

// wasInBothScans reports whether an input whose last samples have previousMs and latestMs was in both previous scans,
// and is missing from the present one.
func (h *scanHistory) wasInBothScans(previousMs, latestMs int64) bool {
	return h.timesMs[3] < previousMs && h.timesMs[2] < latestMs && latestMs <= h.timesMs[1]
}

// isInterrupted is wasInBothScans after a pause of the writer.
func (h *scanHistory) isInterrupted(previousMs, latestMs int64) bool {
	return h.wasInBothScans(previousMs, latestMs) &&
		(h.isCut || float64(h.timesMs[0]-latestMs) > maxSpacingRatio*float64(latestMs-previousMs))
}

// guardedScan is a rowScan in which an interrupted input has no data, so that no result mixes two scans.
type guardedScan struct {
	sender  *Sender
	history *scanHistory
}

func (g *guardedScan) GetSample(channel int) expression.Sample {
	sample := (*rowScan)(g.sender).GetSample(channel)
	if g.history.isInterrupted(g.sender.computed.previousTimesMs[channel], sample.TimeMs) {
		sample.QualifiedValue = schema.QualifiedValue{Quality: schema.NoData}
	}
	return sample
}

// continuesScan reports whether s.row, which has a later timestamp, belongs to the scan for which the output at
// position
// waits: it is nearer to that than to the next scan, and the output's inputs in it are among the missing ones.
func (s *Sender) continuesScan(position int) bool {
	c := &s.computed
	history := c.histories[position]
	history.record(c.split.timeMs, false)
	distanceMs := s.row.TimeMs - c.split.timeMs
	return distanceMs > 0 && 2*distanceMs < history.timesMs[1]-history.timesMs[2] &&
		!slices.ContainsFunc(c.program.Outputs[position].Inputs, func(input int) bool {
			return s.row.Qualities[input] != schema.Absent &&
				!history.wasInBothScans(c.previousTimesMs[input], s.getLatest(input).timeMs)
		})
}

// followsPause reports whether the writer has skipped more than one of the output's scans before s.row.
func (s *Sender) followsPause(position int) bool {
	history := s.computed.histories[position]
	history.record(s.computed.split.timeMs, false)
	return float64(s.row.TimeMs-history.timesMs[0]) > maxSpacingRatio*float64(history.timesMs[1]-history.timesMs[2])
}
