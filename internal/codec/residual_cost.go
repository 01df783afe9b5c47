package codec

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/trained"
)

// minMeasuredScanCount is the number of scans after which a predictor's residuals no longer reflect its initial state.
const minMeasuredScanCount = 64

// Saving compares the bits of bounded samples with a model, CodedBits, and without, AdaptiveBits.
type Saving struct{ CodedBits, AdaptiveBits float64 }

// TakeSaving returns an estimate for the frames since its last call, which is zero without a model.
func (e *Encoder) TakeSaving() (saving Saving) {
	saving, e.chooser.saving = e.chooser.saving, Saving{}
	return saving
}

// recordSaving takes the result of the two predictors' trials of f. It errs toward a smaller saving.
func (h *chooser) recordSaving(l *lane, f *trained.Frame, adaptiveBits, modelBits float32) {
	if !l.predictors.selection.isTrained {
		modelBits = adaptiveBits
	} else if !h.isClose && l.parameters.current.Level > 0 {
		adaptiveBits *= minLookAheadRatio
	}
	weight := 1.0
	if h.isSampling {
		weight = max(comparisonPeriod/float64(max(comparedScanCount, f.ScanCount)), 1)
	}
	h.saving.CodedBits += weight * float64(modelBits)
	h.saving.AdaptiveBits += weight * float64(adaptiveBits)
}

// estimateScanBits returns about the bits of a scan whose channels have the mean residuals of getMagnitude, in steps.
// That is the entropy of a geometric distribution, and a sign for each correction.
func estimateScanBits(channelCount int, getMagnitude func(channel int) float32) (bitCount float64) {
	for channel := range channelCount {
		if mean := float64(getMagnitude(channel)); mean > 0 {
			bitCount += math.Log2(1+mean) + mean*math.Log2(1+1/mean) + mean/(1+mean)
		}
	}
	return bitCount
}

// MeasureCostRatio returns the cost of the lane's recent residuals, divided by that of the most expensive weather
// that model was trained on at the same level. Unlike the size of frames, it does not depend on their length. It
// reports false if the lane is new or decimated, or model does not cover it.
func (d *Decoder) MeasureCostRatio(model *Model) (ratio float64, isMeasured bool) {
	part, parameters := model.findLane(&d.lane), &d.parameters.current
	if part == nil || parameters.Decimated || d.scans.GetScanCount() < minMeasuredScanCount {
		return 0, false
	}
	// One bit keeps a lane that is almost free from having a large ratio.
	trainedBits := 1.0
	for _, index := range part.GetCandidates(parameters.Level, false, false) {
		magnitudes := part.Experts[index].Magnitudes
		trainedBits = max(trainedBits,
			estimateScanBits(part.ChannelCount, func(channel int) float32 { return magnitudes[channel] }))
	}
	if d.predictors.selection.isTrained {
		return estimateScanBits(part.ChannelCount, d.predictors.state.GetMagnitude) / trainedBits, true
	}
	return estimateScanBits(part.ChannelCount, d.predictors.adaptive.GetActive().GetMagnitude) / trainedBits, true
}
