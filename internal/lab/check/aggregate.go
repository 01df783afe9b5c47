package check

import (
	"math"
	"math/big"

	"twinsync.example/twinsync/internal/schema"
)

// Estimate claims that a true number lies within Bound of Value.
type Estimate struct{ Value, Bound float64 }

// Statistics holds the estimates of an aggregate or a history window. A window has no Sum.
type Statistics struct {
	Sum                    *Estimate
	Mean, Minimum, Maximum Estimate
}

// Member is a Float stream in an aggregate. Its value's as-of time is known to lie from FromMs
// to ToMs, inclusive, for example from reads before and after the request.
type Member struct {
	Stream
	FromMs, ToMs int64
}

// exactStatistics accumulates numbers without rounding.
type exactStatistics struct {
	sum              big.Rat
	minimum, maximum float64
	count            int64
}

func (s *exactStatistics) add(number float64) {
	if s.count++; s.count == 1 {
		s.minimum, s.maximum = number, number
	}
	s.sum.Add(&s.sum, toRational(number))
	s.minimum, s.maximum = min(s.minimum, number), max(s.maximum, number)
}

func (s *exactStatistics) getMean() *big.Rat { return new(big.Rat).Quo(&s.sum, big.NewRat(s.count, 1)) }

// toRational returns nil for NaN and infinities.
func toRational(number float64) *big.Rat { return new(big.Rat).SetFloat64(number) }

// overlaps reports whether the estimate's interval contains a number from low to high.
func (e Estimate) overlaps(low, high *big.Rat) bool {
	value, bound := toRational(e.Value), toRational(e.Bound)
	if value == nil || bound == nil {
		return math.IsInf(e.Bound, 1)
	}
	return new(big.Rat).Sub(value, bound).Cmp(high) <= 0 && new(big.Rat).Add(value, bound).Cmp(low) >= 0
}

// CheckAggregate checks that some choice of one good reading per member agrees with each estimate.
func (c *Checker) CheckAggregate(members []Member, statistics Statistics) {
	var low, high exactStatistics
	for _, member := range members {
		var candidates exactStatistics
		c.devices[member.Device].addReadings(&candidates, member)
		if candidates.count > 0 {
			low.add(candidates.minimum)
			high.add(candidates.maximum)
		}
	}
	c.checkStatistics("an aggregate", &low, &high, statistics)
}

// CheckWindow checks the statistics of all good readings in a window of history. truth describes
// the window's device.
func (c *Checker) CheckWindow(window Member, truth *Truth, statistics Statistics) {
	var actual exactStatistics
	truth.addReadings(&actual, window)
	c.checkStatistics("a window of "+c.formatStream(window.Stream), &actual, &actual, statistics)
}

func (t *Truth) addReadings(statistics *exactStatistics, member Member) {
	for written := range t.listReadings(member.Channel, member.FromMs, member.ToMs) {
		if written.quality == schema.Good {
			statistics.add(written.value.Float())
		}
	}
}

// checkStatistics relies on every statistic being monotonic in each of its inputs.
func (c *Checker) checkStatistics(subject string, low, high *exactStatistics, statistics Statistics) {
	if low.count == 0 {
		c.reportViolation(&c.violations.AggregateViolations, "%s has statistics but no good reading", subject)
		return
	}
	check := func(name string, estimate *Estimate, low, high *big.Rat) {
		if estimate != nil && !estimate.overlaps(low, high) {
			c.reportViolation(&c.violations.AggregateViolations, "%s has %s %v ± %v, but the readings give %s to %s",
				subject, name, estimate.Value, estimate.Bound, low.FloatString(9), high.FloatString(9))
		}
	}
	check("sum", statistics.Sum, &low.sum, &high.sum)
	check("mean", &statistics.Mean, low.getMean(), high.getMean())
	check("minimum", &statistics.Minimum, toRational(low.minimum), toRational(high.minimum))
	check("maximum", &statistics.Maximum, toRational(low.maximum), toRational(high.maximum))
}
