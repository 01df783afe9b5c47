package history

import (
	"fmt"

	"twinsync.example/twinsync/internal/schema"
)

// Statistic selects the value of a step. apiv1.Statistic has the same numbers, and describes each.
type Statistic uint8

// Those before StatisticCount describe an instant, and the others a range.
const (
	StatisticSample Statistic = iota + 1
	StatisticPresence
	StatisticCount
	StatisticSum
	StatisticMean
	StatisticMinimum
	StatisticMaximum
	StatisticFirst
	StatisticLast
	StatisticDelta
	StatisticIncrease
	StatisticCost
)

// IsInstant reports whether the statistic has no range.
func (s Statistic) IsInstant() bool { return s < StatisticCount }

// MaxStepTimeMs limits the magnitude of each time and duration of a StepQuery, to 35,000 years.
const MaxStepTimeMs = 1 << 50

// StepQuery selects a statistic at StepCount times, StepMs apart from StartMs. A step's range is the
// RangeMs that end at its time, inclusive.
type StepQuery struct {
	StartMs, StepMs int64
	StepCount       int
	RangeMs         int64
	Statistic       Statistic
	// IsOfBounds makes the statistic of a range cover the samples' bounds instead of their values.
	IsOfBounds bool
	// MayDecode allows the read to decode the frames that the rollups cannot stand in for.
	MayDecode bool
	// LagLimits, unless it is zero, ends the hold of a stream's last sample where that turns stale.
	LagLimits schema.LagLimits
}

// Validate reports the first wrong field, with ErrInvalidQuery.
func (q *StepQuery) Validate() error {
	var problem string
	switch {
	case q.Statistic < StatisticSample || q.Statistic > StatisticCost:
		problem = fmt.Sprintf("statistic %d is unknown", q.Statistic)
	case q.StepMs < 1 || q.StepCount < 1:
		problem = fmt.Sprintf("step %d ms and step count %d must be positive", q.StepMs, q.StepCount)
	case q.RangeMs < 0 || q.Statistic.IsInstant() != (q.RangeMs == 0):
		problem = fmt.Sprintf("range %d ms must be 0 for a sample or its presence, and otherwise positive", q.RangeMs)
	case q.StartMs < -MaxStepTimeMs || max(q.StartMs, q.RangeMs) > MaxStepTimeMs ||
		q.StepMs > MaxStepTimeMs/int64(q.StepCount):
		problem = fmt.Sprintf("start, range and step times step count must each be within %d ms", int64(MaxStepTimeMs))
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", ErrInvalidQuery, problem)
}

// GetTime returns the time of the step at index.
func (q *StepQuery) GetTime(index int) int64 { return q.StartMs + int64(index)*q.StepMs }

// FindStep returns the index of the first step at or after timeMs, or StepCount.
func (q *StepQuery) FindStep(timeMs int64) int {
	if timeMs <= q.StartMs {
		return 0
	}
	return int(min((timeMs-q.StartMs-1)/q.StepMs+1, int64(q.StepCount)))
}

// findCut returns the first time from timeMs on after which a range starts or ends, or at which an
// instant lies. A cut separates the samples up to it from the later ones.
func (q *StepQuery) findCut(timeMs int64) int64 {
	cutMs := int64(maxTimeMs)
	if index := q.FindStep(timeMs); index < q.StepCount {
		cutMs = q.GetTime(index)
	}
	if index := q.FindStep(timeMs + q.RangeMs); index < q.StepCount {
		cutMs = min(cutMs, q.GetTime(index)-q.RangeMs)
	}
	return cutMs
}

// overlaps reports whether any step, or its range, includes a time from firstMs to lastMs, inclusive.
func (q *StepQuery) overlaps(firstMs, lastMs int64) bool {
	index := q.FindStep(firstMs)
	return index < q.StepCount && q.GetTime(index)-max(q.RangeMs, 1) < lastMs
}

// StepValue is the value of the step at Index.
type StepValue struct {
	Index int
	// The Point has the widest bound of the samples behind it. Its time is set for StatisticSample.
	Point
}

// StepSeries holds the steps with a value, for those samples of a channel that have one unit and time resolution.
type StepSeries struct {
	// Channel is an index into Query.Channels.
	Channel    int
	Definition *schema.Channel
	Values     []StepValue
}

// SharesStepSeries reports whether two definitions of a channel belong to one StepSeries. Its values
// are float64 whatever the channel's kind.
func SharesStepSeries(a, b *schema.Channel) bool {
	return a.Unit == b.Unit && a.TimeResolution == b.TimeResolution
}

// Steps is the result of a StepQuery.
type Steps struct {
	Series []StepSeries
	// IncompleteChannels lists the channels with pending, lost or expired readings at a step or in its range.
	IncompleteChannels []int
	// DeferredReadingCount is an estimate of the readings that the query has to decode and may not. If it
	// is above 0, the other fields are empty.
	DeferredReadingCount uint64
}
