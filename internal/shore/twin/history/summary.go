package history

import (
	"encoding/binary"
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// RollupLength is the length of the stored windows, which start at its multiples.
const RollupLength = 10 * time.Minute

const (
	rollupMs = int64(RollupLength / time.Millisecond)
	// sumScale keeps a sum of finite numbers finite. Scaling by it is exact unless it underflows.
	sumScale = 0x1p-48
	// unitRoundoff is the largest relative error of one rounding.
	unitRoundoff = 0x1p-53
	// underflowError exceeds what scaling and division can lose near zero.
	underflowError = 0x1p-1020
)

// floorTime returns the largest multiple of lengthMs that is at most timeMs.
func floorTime(timeMs, lengthMs int64) int64 { return timeMs - (timeMs%lengthMs+lengthMs)%lengthMs }

// GetRollupStart returns the start of the rollup window that holds timeMs.
func GetRollupStart(timeMs int64) int64 { return floorTime(timeMs, rollupMs) }

// GetGapThresholdMs returns the longest time between two samples of channel that is not a gap.
func GetGapThresholdMs(channel *schema.Channel) int64 {
	if channel.Interval > 0 {
		return max(channel.Interval.Milliseconds()/2*3, channel.Interval.Milliseconds()+sampleJitterMs)
	}
	limits := schema.DefaultLagLimits()
	return max(limits[schema.High], limits[channel.Priority]/2).Milliseconds()
}

// Summary accumulates one channel's samples, which must ascend in time. The zero value is empty.
type Summary struct {
	goodCount, badCount uint64
	firstMs, lastMs     int64
	// gapMs is the length of the gaps between firstMs and lastMs.
	gapMs int64
	// sum and boundSum are scaled by sumScale.
	sum, boundSum              float64
	minimum, maximum, maxBound float64
}

func (s *Summary) getCount() uint64 { return s.goodCount + s.badCount }

// EndsBefore reports whether s has samples, and all are before timeMs.
func (s *Summary) EndsBefore(timeMs int64) bool { return s.lastMs < timeMs && s.getCount() > 0 }

// Add includes sample, which is not before any earlier one.
func (s *Summary) Add(sample Sample, gapThresholdMs int64) {
	if s.getCount() == 0 {
		s.firstMs = sample.TimeMs
	} else if distance := sample.TimeMs - s.lastMs; distance > gapThresholdMs {
		s.gapMs += distance
	}
	s.lastMs = sample.TimeMs
	if sample.Quality != schema.Good {
		s.badCount++
		return
	}
	number, bound := sample.Value.Float(), sample.Bound
	if sample.Kind != schema.Float {
		number, bound = convertInteger(sample.Value, sample.Kind)
	}
	// Comparisons are several times cheaper than min and max, which also order NaN and -0.
	if number < s.minimum || s.goodCount == 0 {
		s.minimum = number
	}
	if number > s.maximum || s.goodCount == 0 {
		s.maximum = number
	}
	if bound > s.maxBound {
		s.maxBound = bound
	}
	s.goodCount++
	// The conversions forbid fused operations, so every CPU computes the same sums.
	s.sum += float64(number * sumScale)
	s.boundSum += float64(bound * sumScale)
}

// convertInteger returns the float64 nearest to an integer, and a bound of their difference.
func convertInteger(value schema.Value, kind schema.Kind) (number, bound float64) {
	number = float64(uint64(value))
	if kind == schema.Int {
		number = float64(int64(value))
	}
	if magnitude := math.Abs(number); magnitude >= 1/unitRoundoff {
		bound = magnitude * unitRoundoff
	}
	return number, bound
}

// merge includes later, whose samples follow those of s.
func (s *Summary) merge(later *Summary, gapThresholdMs int64) {
	if later.getCount() == 0 {
		return
	}
	if s.getCount() == 0 {
		*s = *later
		return
	}
	if distance := later.firstMs - s.lastMs; distance > gapThresholdMs {
		s.gapMs += distance
	}
	if s.goodCount == 0 {
		s.minimum, s.maximum = later.minimum, later.maximum
	} else if later.goodCount > 0 {
		s.minimum, s.maximum = min(s.minimum, later.minimum), max(s.maximum, later.maximum)
	}
	s.goodCount += later.goodCount
	s.badCount += later.badCount
	s.gapMs += later.gapMs
	s.sum += later.sum
	s.boundSum += later.boundSum
	s.lastMs, s.maxBound = later.lastMs, max(s.maxBound, later.maxBound)
}

// getWindow returns the statistics of a window that holds exactly the samples of s. previousMs and
// nextMs are the times of the samples around it.
func (s *Summary) getWindow(fromMs, toMs, previousMs, nextMs, gapThresholdMs int64) Window {
	window := Window{FromMs: fromMs, ToMs: toMs, GoodCount: s.goodCount, BadCount: s.badCount}
	if s.getCount() == 0 {
		return window
	}
	gapMs := s.gapMs
	if s.firstMs-previousMs > gapThresholdMs {
		gapMs += s.firstMs - fromMs
	}
	if nextMs-s.lastMs > gapThresholdMs {
		gapMs += toMs - 1 - s.lastMs
	}
	window.Completeness = 1 - float64(gapMs)/float64(toMs-fromMs)
	if s.goodCount > 0 {
		// No reading is further than maxBound from its value, so neither is an extreme.
		window.Minimum, window.Maximum = Estimate{s.minimum, s.maxBound}, Estimate{s.maximum, s.maxBound}
		window.Mean = s.getMean()
	}
	return window
}

// getMean bounds the error by the mean of the samples' bounds plus the rounding error: a sum of
// n terms in any order is off by less than 2*n*unitRoundoff times the sum of their magnitudes.
func (s *Summary) getMean() Estimate {
	if s.minimum == s.maximum && s.maxBound == 0 {
		return Estimate{Value: s.minimum}
	}
	count := float64(s.goodCount)
	relativeError := 2 * (count + 4) * unitRoundoff
	meanBound := s.boundSum / count / sumScale
	roundingError := relativeError*max(-s.minimum, s.maximum) + relativeError*meanBound + underflowError
	return Estimate{Value: min(max(s.sum/count/sumScale, s.minimum), s.maximum), Bound: meanBound + roundingError}
}

// Append appends the encoding that ReadSummary reads.
func (s *Summary) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, s.goodCount), s.badCount)
	dst = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(dst, s.firstMs), s.lastMs), s.gapMs)
	for _, number := range [...]float64{s.sum, s.boundSum, s.minimum, s.maximum, s.maxBound} {
		dst = wire.AppendFloat64(dst, number)
	}
	return dst
}

// ReadSummary reads what Append wrote.
func ReadSummary(reader *wire.Reader) Summary {
	return Summary{
		goodCount: reader.ReadUvarint(), badCount: reader.ReadUvarint(),
		firstMs: reader.ReadVarint(), lastMs: reader.ReadVarint(), gapMs: reader.ReadVarint(),
		sum: reader.ReadFloat64(), boundSum: reader.ReadFloat64(),
		minimum: reader.ReadFloat64(), maximum: reader.ReadFloat64(), maxBound: reader.ReadFloat64(),
	}
}
