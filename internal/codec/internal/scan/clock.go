package scan

import (
	"math"
	"math/bits"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

const (
	// fractionBits is the precision of every average in this package.
	fractionBits = 8
	// maxDifferenceMs keeps those averages from overflowing.
	maxDifferenceMs = 1 << 40
	// maxFitCount is the number of scans that the fitted line remembers.
	maxFitCount = 64
)

func toFixed(number int64) int64 {
	return min(max(number, -maxDifferenceMs), maxDifferenceMs) << fractionBits
}

func roundFixed(number int64) int64 { return (number + 1<<(fractionBits-1)) >> fractionBits }

// clock predicts a scan's time, either as the previous time plus the usual interval or, where each
// time has its own jitter, from a line that is fitted to the recent ones.
type clock struct {
	// intervalMs is the last time difference that occurred twice in a row.
	intervalMs, previousDifferenceMs int64
	// The line has the slope period, and lies phase after the previous time. It has seen fitCount scans.
	period, phase, fitCount int64
	wasOutlier              bool
	// lineAdvantage is the mean by which the line's errors had fewer bits than the interval's.
	lineAdvantage int64
	deviation     entropy.FineIntegerModel
}

func (k *clock) predictDifference() int64 {
	if k.lineAdvantage > 0 {
		return roundFixed(k.phase + k.period)
	}
	return k.intervalMs
}

func (k *clock) addDifference(differenceMs int64) {
	getLength := func(errorMs int64) int64 { return int64(min(bits.Len64(numeric.GetMagnitude(errorMs)), 8)) }
	advantage := getLength(differenceMs-k.intervalMs) - getLength(differenceMs-roundFixed(k.phase+k.period))
	k.lineAdvantage += (advantage<<(2*fractionBits) - k.lineAdvantage) >> 5
	if differenceMs == k.previousDifferenceMs {
		k.intervalMs = differenceMs
	}
	k.previousDifferenceMs = differenceMs
	k.fitLine(toFixed(differenceMs))
}

// fitLine takes one step of a least squares fit. One outlier is a gap; two in a row are a new period.
func (k *clock) fitLine(difference int64) {
	lineError := difference - k.phase - k.period
	isOutlier := 2*numeric.GetMagnitude(lineError) > numeric.GetMagnitude(k.period)
	switch {
	case isOutlier && (k.wasOutlier || k.fitCount < 3):
		k.period, k.phase = difference, 0
		k.fitCount = 2
	case isOutlier:
		k.phase = 0
	default:
		k.fitCount = min(k.fitCount+1, maxFitCount)
		divisor := k.fitCount * (k.fitCount + 1)
		k.phase = lineError*(4*k.fitCount-2)/divisor - lineError
		k.period += 6 * lineError / divisor
	}
	k.wasOutlier = isOutlier
}

func (k *clock) visitState(v *entropy.StateVisitor) {
	entropy.VisitSigned(v, &k.intervalMs, &k.previousDifferenceMs, &k.period, &k.phase, &k.lineAdvantage)
	fitCount := uint64(k.fitCount)
	entropy.VisitUnsigned(v, &fitCount, maxFitCount)
	k.fitCount = int64(fitCount)
	v.VisitBool(&k.wasOutlier)
	v.VisitFineIntegerModels(&k.deviation)
}

// maxOffsetCount is the number of samples that a channel's mean offset remembers.
const maxOffsetCount = 64

// offset predicts the time of a channel's sample, relative to its scan's. Its methods take the channel's
// element of Model.sampleCounts.
type offset struct {
	// heldMs is the first offset, or the last one that occurred twice in a row.
	heldMs, previousMs int64
	mean               int64
	// misses has one bit for each recent sample, set if its offset was not heldMs.
	misses uint8
}

// getContext returns 0 for a constant offset, 1 for one that seldom differs, and 2 for a random one.
func (o *offset) getContext(sampleCount uint8) int {
	if sampleCount == 0 {
		return 2
	}
	return min((bits.OnesCount8(o.misses)+2)/3, 2)
}

func (o *offset) predict() int64 {
	if bits.OnesCount8(o.misses) > 3 {
		return roundFixed(o.mean)
	}
	return o.heldMs
}

func (o *offset) update(offsetMs int64, sampleCount uint8) {
	if sampleCount == 0 || offsetMs == o.previousMs {
		o.heldMs = offsetMs
	}
	o.misses = o.misses<<1 | uint8(numeric.ToInt(offsetMs != o.heldMs))
	o.previousMs = offsetMs
	if difference := toFixed(offsetMs) - o.mean; difference != 0 {
		o.mean += difference / int64(min(sampleCount+1, maxOffsetCount))
	}
}

func (o *offset) visitState(v *entropy.StateVisitor, sampleCount *uint8) {
	entropy.VisitSigned(v, &o.heldMs, &o.previousMs, &o.mean)
	entropy.VisitUnsigned(v, sampleCount, maxOffsetCount)
	entropy.VisitUnsigned(v, &o.misses, math.MaxUint8)
}
