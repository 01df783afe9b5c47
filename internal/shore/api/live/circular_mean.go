package live

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/circular"
	"twinsync.example/twinsync/internal/base/interval"
)

// circularMean accumulates the members of an aggregate that has a period.
type circularMean struct {
	count uint32
	// sum adds the readings as shifted into arc.
	sum interval.Interval
	arc circular.Arc
}

// getShiftInterval returns an interval that contains the exact multiple of the period behind shift,
// which is a rounded product.
func getShiftInterval(shift float64) interval.Interval {
	return interval.New(shift, max(shift, -shift)*0x1p-52)
}

// add includes count members whose values lie in arc, and whose readings there have the given mean.
func (c *circularMean) add(count uint32, mean interval.Interval, arc circular.Arc, period float64) {
	if c.count == 0 {
		c.arc = arc
	}
	mean = mean.Add(getShiftInterval(c.arc.Include(arc, period)))
	for range count {
		c.sum = c.sum.Add(mean)
	}
	c.count += count
}

// addPart includes the aggregate of another site.
func (c *circularMean) addPart(part *apiv1.GetAggregateResponse) {
	arc := circular.Arc{Low: part.ArcStart, High: part.ArcEnd}
	if part.Mean == nil {
		arc.High = arc.Low + part.Period
	}
	shift := getShiftInterval(arc.GetShift(part.Mean.GetValue(), part.Period))
	c.add(part.MemberCount, parseEstimate(part.Mean).Add(shift), arc, part.Period)
}

// replaceMean unwraps the mean of response if its readings, between minimum and maximum, can need that.
func (c *circularMean) replaceMean(response *apiv1.GetAggregateResponse, minimum, maximum float64) {
	switch {
	case !circular.NeedsUnwrapping(minimum, maximum, response.Period):
	case !c.arc.FitsHalfCircle(response.Period):
		response.Mean, response.MeanStatus = nil, apiv1.MeanStatus_MEAN_STATUS_DISPERSED
		return
	default:
		mean := c.sum.Divide(c.count)
		value, _ := mean.GetEstimate()
		response.Mean = convertInterval(mean.Add(getShiftInterval(circular.GetWrapShift(value, response.Minimum.Value,
			response.Maximum.Value, response.Period))))
		response.MeanStatus = apiv1.MeanStatus_MEAN_STATUS_CIRCULAR
	}
	response.ArcStart, response.ArcEnd = c.arc.Low, c.arc.High
}
