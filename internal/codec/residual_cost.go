package codec

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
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

// CostMeter compares a lane's recent residuals with those of the most expensive weather that a model was trained on.
// Unlike the size of frames, they do not depend on the frames' length.
type CostMeter struct {
	// trainedBits holds the bits per scan of that weather by priority and level, or 0 for a lane without a model.
	trainedBits [schema.PriorityCount][schema.MaxLevel + 1]float64
}

// NewCostMeter returns the CostMeter of model. It keeps no reference to model.
func NewCostMeter(model *Model) *CostMeter {
	meter := new(CostMeter)
	for priority := range meter.trainedBits {
		part := &model.parameters.Lanes[priority]
		for level := range meter.trainedBits[priority] {
			trainedBits := &meter.trainedBits[priority][level]
			for _, index := range part.GetCandidates(uint8(level), false, false) {
				getMagnitude := func(channel int) float32 { return part.Experts[index].Magnitudes[channel] }
				// One bit keeps a lane that is almost free from having a large ratio.
				*trainedBits = max(*trainedBits, estimateScanBits(part.ChannelCount, getMagnitude), 1)
			}
		}
	}
	return meter
}

// MeasureRatio returns the cost of the recent residuals of d, divided by that of the model's at the same level. d has a
// lane of the model's channel list. It reports false if the lane is new or decimated, or the model does not cover it.
func (m *CostMeter) MeasureRatio(d *Decoder) (ratio float64, isMeasured bool) {
	parameters := &d.parameters.current
	trainedBits := m.trainedBits[d.channels[0].Priority][parameters.Level]
	if trainedBits == 0 || d.predictors.adaptive == nil || parameters.Decimated ||
		d.scans.GetScanCount() < minMeasuredScanCount {
		return 0, false
	}
	if d.predictors.selection.isTrained {
		return estimateScanBits(len(d.bounds.Columns), d.predictors.state.GetMagnitude) / trainedBits, true
	}
	return estimateScanBits(len(d.bounds.Columns), d.predictors.adaptive.GetActive().GetMagnitude) / trainedBits, true
}
