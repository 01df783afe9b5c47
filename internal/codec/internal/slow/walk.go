package slow

import "twinsync.example/twinsync/internal/codec/internal/numeric"

// Levels and excesses are logarithms of variances, in octaves.
const (
	initialLevel, minLevel, maxLevel = -0.875, -14, 40
	// A level moves by levelGain times a surprise, divided by its evidence, but rises by at most maxLevelStep.
	levelGain, maxLevelStep        = 1.4, 1.5
	initialEvidence, evidenceDecay = 2, 0.985
	excessGain, excessDecay        = 0.2, 0.9
	jumpExcess, maxExcess          = 0.7, 20
	laneExcessGain, maxLaneExcess  = 2, 8
	// laneExcessDecay applies once per scan. A lane learns as slowly as if it had lanePadding more channels.
	laneExcessDecay, lanePadding = 0.7, 10
	// maxSquaredError limits the effect of an outlier, in predicted variances.
	maxSquaredError = 24
)

// walk tracks the variance of the part of a channel's change that nothing predicts.
type walk struct {
	// level is its usual one, and excess the recent difference from that.
	level, excess float32
	// evidence counts the recent samples that level has learned from, each by its information.
	evidence float32
}

func (w *walk) getVariance(lane *laneExcess) float32 {
	return numeric.GetExp2(w.level + w.excess + lane.octaves)
}

// learn takes a step of gradient descent on the code length. variance is the result of getVariance. It returns the
// surprise, which is proportional to the derivative of the log-likelihood by the level.
func (w *walk) learn(o *observation, variance float32) (surprise float32) {
	share, squaredError := float32(variance*o.precision), float32(float32(o.innovation*o.innovation)*o.precision)
	surprise = float32(limitAbove(squaredError-o.revealed, maxSquaredError) * share)
	informed := float32(share * o.information)
	w.evidence = numeric.FlushToZero(float32(w.evidence*evidenceDecay) + float32(informed*informed))
	step := limitAbove(float32(surprise*levelGain)/(w.evidence+initialEvidence), maxLevelStep)
	w.level = clamp(w.level+step, minLevel, maxLevel)
	w.excess = numeric.FlushToZero(limitAbove(float32(w.excess*excessDecay)+float32(surprise*excessGain), maxExcess))
	return surprise
}

// addJump expects larger changes, because a jump can be the start of a rough period.
func (w *walk) addJump() { w.excess = min(w.excess+jumpExcess, maxExcess) }

// laneExcess is the part of the recent excess that all channels of a lane share.
type laneExcess struct {
	octaves float32
	// surprise is the sum of those that octaves lacks. It is 0 between scans.
	surprise float32
}

// learn applies e.surprise. It follows only corrections, so that the CPU can overlap the samples between them.
func (e *laneExcess) learn(channelCount int) {
	step := float32(e.surprise*laneExcessGain) / float32(channelCount+lanePadding)
	e.octaves, e.surprise = clamp(e.octaves+step, -maxLaneExcess, maxLaneExcess), 0
}

func (e *laneExcess) finishScan(channelCount int) {
	e.learn(channelCount)
	e.octaves = numeric.FlushToZero(float32(e.octaves * laneExcessDecay))
}

// limitAbove, limitBelow and clamp take no NaN. A predicted branch is much faster than the built-in min and max.
func limitAbove(number, limit float32) float32 {
	if number > limit {
		return limit
	}
	return number
}

func limitBelow(number, limit float32) float32 {
	if number < limit {
		return limit
	}
	return number
}

func clamp(number, low, high float32) float32 { return limitAbove(limitBelow(number, low), high) }
