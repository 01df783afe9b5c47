package codec

import "math"

const (
	// maxCandidateCount limits how many preceding channels are tried as related channels.
	maxCandidateCount = 128
	windowRowCount    = historyRowCount - lagCount - 1
)

// selector chooses predictors on the device. Its choices affect cost only, never correctness.
type selector struct {
	// magnitudes holds each channel's residual magnitude when its predictor was last evaluated.
	magnitudes []float32
}

func newSelector(channelCount int) *selector {
	return &selector{magnitudes: make([]float32, channelCount)}
}

// selectPredictor replays the history with every kind of predictor if the channel's code length
// has drifted, and returns the best one if it pays for the change.
func (s *selector) selectPredictor(l *lane, index int) predictor {
	channel := &l.bounded[index]
	best := channel.predictor
	if drift := (channel.magnitude + 0.1) / (s.magnitudes[index] + 0.1); drift > 0.7 && drift < 1.4 {
		return best
	}
	s.magnitudes[index] = channel.magnitude
	adaptive := predictor{kind: adaptivePredictor, related: findRelatedChannels(&l.history, index)}
	bestError := float32(replayHistory(l.history, index, best) * 0.9)
	for _, candidate := range []predictor{{kind: holdPredictor}, {kind: linearPredictor}, adaptive} {
		if replayError := replayHistory(l.history, index, candidate); replayError < bestError {
			best, bestError = candidate, replayError
		}
	}
	return best
}

// replayHistory returns the absolute error of candidate on the window, after two training passes.
func replayHistory(h history, index int, candidate predictor) (total float32) {
	for range 3 {
		total = 0
		h.rowCount -= windowRowCount
		for range windowRowCount {
			h.rowCount++
			var inputs [inputCount]float32
			predictionError := h.getRow(0)[index] - candidate.predictChange(&h, index, &inputs)
			candidate.adaptWeights(&inputs, predictionError)
			total += max(predictionError, -predictionError)
		}
	}
	return total
}

// findRelatedChannels returns the preceding channels whose changes correlate best with those of
// the channel at index. An unused slot holds index.
func findRelatedChannels(h *history, index int) (related [relatedCount]uint16) {
	var scores [relatedCount]float64
	for slot := range related {
		related[slot] = uint16(index)
	}
	for candidate := max(0, index-maxCandidateCount); candidate < index; candidate++ {
		product, energy := float32(0), float32(1)
		for lag := range windowRowCount {
			row := h.getRow(lag)
			product += float32(row[index] * row[candidate])
			energy += float32(row[candidate] * row[candidate])
		}
		score, channel := math.Abs(float64(product))/math.Sqrt(float64(energy)), uint16(candidate)
		for slot := range related {
			if score > scores[slot] {
				scores[slot], score = score, scores[slot]
				related[slot], channel = channel, related[slot]
			}
		}
	}
	return related
}
