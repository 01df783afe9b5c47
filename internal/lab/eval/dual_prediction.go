package eval

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

const (
	updateBits  = 64
	lmsOrder    = 4
	lmsStepSize = 0.5
)

// textbookStream runs hold, linear and LMS dual prediction side by side on one stream. Each
// predictor is fed its own output while that is within the bound, and the reading otherwise.
type textbookStream struct {
	quality      schema.Quality
	updateCounts [3]int64
	held         schema.Value
	// The linear predictor extends the line through the last two updates.
	linearOrigin, slope, linearAge float64
	// The normalized LMS filter predicts the next change from the last ones.
	lmsValue         float64
	changes, weights [lmsOrder]float64
}

// addSample reports whether the predictor with the fewest updates so far sends an update.
func (s *textbookStream) addSample(channel *schema.Channel, quality schema.Quality, value schema.Value) bool {
	hasNewQuality := quality != s.quality
	s.quality = quality
	if quality != schema.Good {
		return hasNewQuality
	}
	leavesDeadband := isOutsideDeadband(channel, s.held, value)
	if leavesDeadband {
		s.held = value
	}
	if channel.Bound == 0 {
		return hasNewQuality || leavesDeadband
	}
	updates := [3]bool{
		leavesDeadband, s.advanceLinear(value.Float(), channel.Bound), s.advanceLMS(value.Float(), channel.Bound),
	}
	best := slices.Index(s.updateCounts[:], slices.Min(s.updateCounts[:]))
	for predictor, isUpdated := range updates {
		if isUpdated {
			s.updateCounts[predictor]++
		}
	}
	return hasNewQuality || updates[best]
}

func isOutsideDeadband(channel *schema.Channel, held, value schema.Value) bool {
	return value != held && (channel.Bound == 0 || math.Abs(value.Float()-held.Float()) > channel.Bound)
}

func (s *textbookStream) advanceLinear(reading, bound float64) bool {
	s.linearAge++
	if math.Abs(s.linearOrigin+s.slope*s.linearAge-reading) <= bound {
		return false
	}
	s.slope = (reading - s.linearOrigin) / s.linearAge
	s.linearOrigin, s.linearAge = reading, 0
	return true
}

func (s *textbookStream) advanceLMS(reading, bound float64) bool {
	change, energy := 0.0, lmsOrder*bound*bound
	for lag, input := range s.changes {
		change += s.weights[lag] * input
		energy += input * input
	}
	predictionError := reading - s.lmsValue - change
	isUpdated := !(math.Abs(predictionError) <= bound)
	if isUpdated {
		for lag, input := range s.changes {
			s.weights[lag] += lmsStepSize * predictionError * input / energy
		}
		change, s.lmsValue = reading-s.lmsValue, reading
	} else {
		s.lmsValue += change
	}
	copy(s.changes[1:], s.changes[:])
	s.changes[0] = change
	return isUpdated
}

// dualPredictionRun charges 8 bytes per update, and nothing for a switch of predictor.
type dualPredictionRun struct {
	channels []schema.Channel
	streams  []textbookStream
	payload  *meter
}

func newDualPredictionRun(channels []schema.Channel, payload *meter) *dualPredictionRun {
	return &dualPredictionRun{channels: channels, streams: make([]textbookStream, len(channels)), payload: payload}
}

func (r *dualPredictionRun) addRow(row *schema.RowTable) error {
	var bitCount int64
	for index, quality := range row.Qualities {
		if quality != schema.Absent &&
			r.streams[index].addSample(&r.channels[index], quality.GetBase(), row.Values[index]) {
			bitCount += updateBits
		}
	}
	r.payload.addBits(row.Times[0], bitCount)
	return nil
}

func (r *dualPredictionRun) flush() error { return nil }
