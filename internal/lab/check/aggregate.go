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
	// Mean is nil if the values are circular and have none.
	Sum, Mean        *Estimate
	Minimum, Maximum Estimate
	// IsCircular means that the bound of Mean holds modulo the channel's period.
	IsCircular bool
}

// newUnwrapper returns the function that gives a reading's part in the mean. For a circular mean
// that is the reading, plus the multiple of the period that brings it nearest to the mean.
func (s *Statistics) newUnwrapper(channel *schema.Channel) func(float64) *big.Rat {
	if !s.IsCircular || channel.GetPeriod() == 0 {
		return toRational
	}
	return func(number float64) *big.Rat {
		shift := toRational(math.Round((s.Mean.Value - number) / channel.GetPeriod()))
		return shift.Add(shift.Mul(shift, toRational(channel.GetPeriod())), toRational(number))
	}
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
	minimum, maximum *big.Rat
	count            int64
}

func (s *exactStatistics) add(number *big.Rat) {
	if s.count == 0 || number.Cmp(s.minimum) < 0 {
		s.minimum = number
	}
	if s.count == 0 || number.Cmp(s.maximum) > 0 {
		s.maximum = number
	}
	s.sum.Add(&s.sum, number)
	s.count++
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
// It relies on every statistic being monotonic in each of its inputs.
func (c *Checker) CheckAggregate(members []Member, statistics Statistics) {
	const subject = "an aggregate"
	low, high := c.findLimits(members, func(*schema.Channel) func(float64) *big.Rat { return toRational })
	if !c.checkExtremes(subject, low, high, statistics) {
		return
	}
	c.checkEstimate(subject, "sum", statistics.Sum, &low.sum, &high.sum)
	low, high = c.findLimits(members, statistics.newUnwrapper)
	c.checkEstimate(subject, "mean", statistics.Mean, low.getMean(), high.getMean())
}

// findLimits returns the statistics of each member's lowest reading, and those of its highest.
func (c *Checker) findLimits(
	members []Member, newConverter func(*schema.Channel) func(float64) *big.Rat,
) (low, high *exactStatistics) {
	low, high = &exactStatistics{}, &exactStatistics{}
	for _, member := range members {
		var candidates exactStatistics
		c.devices[member.Device].addReadings(&candidates, member, newConverter(c.getChannel(member.Stream)))
		if candidates.count > 0 {
			low.add(candidates.minimum)
			high.add(candidates.maximum)
		}
	}
	return low, high
}

func (t *Truth) addReadings(statistics *exactStatistics, member Member, convert func(float64) *big.Rat) {
	for written := range t.listReadings(member.Channel, member.FromMs, member.ToMs) {
		if written.quality == schema.Good {
			statistics.add(convert(written.value.Float()))
		}
	}
}

// checkExtremes checks the minimum and the maximum, and reports whether there is a good reading.
func (c *Checker) checkExtremes(subject string, low, high *exactStatistics, statistics Statistics) bool {
	if low.count == 0 {
		c.reportViolation(&c.violations.AggregateViolations, "%s has statistics but no good reading", subject)
		return false
	}
	c.checkEstimate(subject, "minimum", &statistics.Minimum, low.minimum, high.minimum)
	c.checkEstimate(subject, "maximum", &statistics.Maximum, low.maximum, high.maximum)
	return true
}

func (c *Checker) checkEstimate(subject, name string, estimate *Estimate, low, high *big.Rat) {
	if estimate != nil && !estimate.overlaps(low, high) {
		c.reportViolation(&c.violations.AggregateViolations, "%s has %s %v ± %v, but the readings give %s to %s",
			subject, name, estimate.Value, estimate.Bound, low.FloatString(9), high.FloatString(9))
	}
}
