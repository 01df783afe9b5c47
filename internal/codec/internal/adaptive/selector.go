package adaptive

import (
	"math"
	"math/rand/v2"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// All of these count rows.
const (
	firstReviewAge                       = 48
	minReviewInterval, maxReviewInterval = 16, maxWindowRowCount
	// regimeMargin extends a window before its regime's start, because drift is detected late.
	regimeMargin = 32
	// partialReviewDelay collects evidence after one channel has drifted.
	partialReviewDelay = 56
)

// The mean change in a lane's code lengths, and the rise in one channel's, that count as drift.
const laneDriftBits, channelDriftBits = 0.7, 2

// widenedSavingShare discounts savings after a widening, while the window is short or holds rows of
// the narrower step, whose inputs were more precise than later ones are.
const widenedSavingShare = 0.5

// selector chooses predictors on the device. Its choices affect cost only, never correctness.
//
// It reviews the lane at ages that grow geometrically from the start of a regime, because the
// evidence for a new input grows slowly. A drift of the code length starts a new regime.
type selector struct {
	recording
	// These are values of rowCount.
	regimeStart, nextReview, nextPartialReview, wideningStart int64
	// codeLengths holds each channel's code length at its last review or the regime's start.
	codeLengths []float32
	// jitter keeps the devices of a site from reviewing at the same time.
	jitter *rand.PCG
	hasRow bool
}

func newSelector(channelCount int, identity uint64) *selector {
	return &selector{
		recording: newRecording(channelCount), nextReview: firstReviewAge, nextPartialReview: math.MaxInt64,
		codeLengths: make([]float32, channelCount), jitter: rand.NewPCG(identity, 0),
	}
}

// isWorthFiltering reports whether a channel has enough corrections to pay for a filter's time.
func isWorthFiltering(channel *boundedChannel) bool { return channel.scale.medium > 0.02 }

// getCodeLength estimates a channel's bits per sample at the nominal bound, up to a constant.
func getCodeLength(channel *boundedChannel) float32 {
	return numeric.GetLog2(float32((channel.scale.medium + 0.1) * channel.StepInUnits))
}

// startRow records the previous row.
func (s *selector) startRow(channels []boundedChannel) {
	if !s.hasRow {
		s.hasRow = true
		return
	}
	var sum float32
	for index := range channels {
		sum += numeric.GetLog2(float32((channels[index].scale.fast + 2) * channels[index].StepInUnits))
	}
	s.finishRow(sum / float32(len(channels)))
}

// detectDrift compares code lengths with those at each channel's last review. A drift of the
// lane starts a new regime. A rise in a few channels only schedules a partial review.
func (s *selector) detectDrift(channels []boundedChannel) {
	var drift, largestRise float32
	for index := range channels {
		rise := getCodeLength(&channels[index]) - s.codeLengths[index]
		drift, largestRise = drift+numeric.GetAbsolute(rise), max(largestRise, rise)
	}
	if drift > float32(laneDriftBits*float32(len(channels))) && s.rowCount-s.regimeStart >= minReviewInterval {
		s.regimeStart, s.nextReview = s.rowCount, min(s.nextReview, s.rowCount+minReviewInterval)
		for index := range channels {
			s.codeLengths[index] = getCodeLength(&channels[index])
		}
	} else if largestRise > channelDriftBits {
		s.nextPartialReview = min(s.nextPartialReview, s.rowCount+partialReviewDelay)
	}
}

// selectPredictors returns one change per channel, or nil if nothing should change.
func (s *selector) selectPredictors(channels []boundedChannel) []predictorChange {
	if s.rowCount > firstReviewAge+changeInterval {
		s.detectDrift(channels)
	}
	switch {
	case s.rowCount >= s.nextReview:
		age := s.rowCount - s.regimeStart
		interval := min(max(age*7/10, minReviewInterval), maxReviewInterval)
		s.nextReview = s.rowCount + interval - int64(s.jitter.Uint64()%uint64(interval/4))
		return s.revisePredictors(channels, min(age+regimeMargin, s.rowCount, maxWindowRowCount), -math.MaxFloat32)
	case s.rowCount >= s.nextPartialReview:
		return s.revisePredictors(channels, partialReviewDelay+changeInterval, channelDriftBits/2)
	}
	return nil
}

// revisePredictors searches the last rowCount rows for the channels whose code length has risen by minRise.
func (s *selector) revisePredictors(channels []boundedChannel, rowCount int64, minRise float32) []predictorChange {
	s.nextPartialReview = math.MaxInt64
	search := searchPool.Get().(*inputSearch)
	defer searchPool.Put(search)
	search.prepare(&s.recording, int(rowCount))
	if age := s.rowCount - s.wideningStart; s.wideningStart > 0 && age < max(rowCount, matureRowCount) {
		search.savingShare = widenedSavingShare
	}
	changes, hasChanges := make([]predictorChange, len(channels)), false
	for index := range channels {
		codeLength := getCodeLength(&channels[index])
		if codeLength-s.codeLengths[index] < minRise {
			continue
		}
		s.codeLengths[index] = codeLength
		if channels[index].isFiltering {
			changes[index] = search.selectPredictor(&channels[index], index)
			hasChanges = hasChanges || changes[index].isChanged
		}
	}
	if !hasChanges {
		return nil
	}
	return changes
}
