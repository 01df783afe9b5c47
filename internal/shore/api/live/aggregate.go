package live

import (
	"math"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/circular"
	"twinsync.example/twinsync/internal/base/interval"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// aggregator accumulates the members of one site, or the aggregates of several.
type aggregator struct {
	sum, minimum, maximum interval.Interval
	circular              circularMean
	response              *apiv1.GetAggregateResponse
	hasUnit               bool
}

func newAggregator() *aggregator {
	return &aggregator{
		minimum:  interval.Interval{Low: math.Inf(1), High: math.Inf(1)},
		maximum:  interval.Interval{Low: math.Inf(-1), High: math.Inf(-1)},
		response: &apiv1.GetAggregateResponse{},
	}
}

func (a *aggregator) checkUnit(unit string, period float64) error {
	if a.hasUnit && !schema.IsSameUnit(unit, a.response.Unit) {
		return apierror.New(connect.CodeInvalidArgument,
			"the patterns select streams with the units %q and %q; an aggregate needs one unit", a.response.Unit, unit)
	}
	if a.hasUnit && period != a.response.Period {
		return apierror.New(connect.CodeInvalidArgument,
			"the patterns select streams with the periods %v and %v; an aggregate needs one period", a.response.Period,
			period)
	}
	a.response.Unit, a.response.Period = unit, period
	a.hasUnit = true
	return nil
}

func (a *aggregator) add(count uint32, sum, minimum, maximum interval.Interval) {
	a.sum = a.sum.Add(sum)
	a.minimum = a.minimum.Min(minimum)
	a.maximum = a.maximum.Max(maximum)
	a.response.MemberCount += count
}

func (a *aggregator) finish() *apiv1.GetAggregateResponse {
	r := a.response
	r.MeanStatus = apiv1.MeanStatus_MEAN_STATUS_NO_VALUE
	if r.MemberCount > 0 {
		r.Sum, r.Mean = convertInterval(a.sum), convertInterval(a.sum.Divide(r.MemberCount))
		r.Minimum, r.Maximum = convertInterval(a.minimum), convertInterval(a.maximum)
		r.MeanStatus = apiv1.MeanStatus_MEAN_STATUS_LINEAR
		a.circular.replaceMean(r, a.minimum.Low, a.maximum.High)
	}
	r.Stale = r.MemberCount == 0 || len(r.StaleMembers)+len(r.BadMembers)+len(r.UnavailableSites) > 0
	return r
}

func convertInterval(i interval.Interval) *apiv1.Estimate {
	value, bound := i.GetEstimate()
	return &apiv1.Estimate{Value: value, Bound: bound}
}

func parseEstimate(estimate *apiv1.Estimate) interval.Interval {
	return interval.New(estimate.GetValue(), estimate.GetBound())
}

// getInterval returns an interval that contains the reading of a good value.
func getInterval(value *StreamValue) interval.Interval {
	number := value.Value.Value.ToFloat(value.Channel.Kind)
	if value.Channel.Kind == schema.Float || math.Abs(number) < 1<<53 {
		return interval.New(number, value.Bound)
	}
	// The conversion has rounded.
	return interval.Interval{Low: math.Nextafter(number, math.Inf(-1)), High: math.Nextafter(number, math.Inf(1))}
}

// GetAggregate returns the part of the reply that s holds.
func GetAggregate(s *Site, t *selection.Target) (*apiv1.GetAggregateResponse, error) {
	state, err := s.CopySnapshot(t, false)
	if err != nil {
		return nil, err
	}
	a := newAggregator()
	a.response.BadMembers = slices.Concat(state.FormerStreams, state.UnregisteredStreams)
	asOfMs := int64(math.MaxInt64)
	originMs := int64(math.MaxInt64)
	freshFor := maxDuration
	for value := range state.IterateValues() {
		if err := a.checkUnit(value.Channel.Unit, value.Channel.GetPeriod()); err != nil {
			return nil, err
		}
		if s.isStale(&value, state.NowMs) {
			a.response.StaleMembers = append(a.response.StaleMembers, s.GetStreamName(&value))
		}
		if !value.Quality.IsGood() {
			a.response.BadMembers = append(a.response.BadMembers, s.GetStreamName(&value))
			continue
		}
		a.response.Decimated = a.response.Decimated || value.Decimated
		if value.Bound > value.Channel.Bound {
			a.response.WidenedCount++
		}
		reading := getInterval(&value)
		a.add(1, reading, reading, reading)
		if period := a.response.Period; period != 0 {
			// An arc of the values alone can lie in another half circle than that of the readings.
			a.circular.add(1, reading, circular.Arc(reading), period)
		}
		asOfMs, originMs = min(asOfMs, value.AsOfMs), min(originMs, value.OriginMs)
		freshFor = min(freshFor, s.getFreshDuration(&value, state.NowMs))
	}
	if a.response.MemberCount > 0 {
		a.response.OldestAsOf, a.response.MaxAge = convert.Time(asOfMs), convert.Age(state.NowMs, originMs)
		a.response.FreshFor = durationpb.New(freshFor)
	}
	return a.finish(), nil
}

// MergeAggregates combines the aggregates of several sites.
func MergeAggregates(
	parts []*apiv1.GetAggregateResponse, unavailable []*apiv1.SiteError,
) (*apiv1.GetAggregateResponse, error) {
	a := newAggregator()
	for _, part := range parts {
		if err := a.merge(part); err != nil {
			return nil, err
		}
	}
	a.response.UnavailableSites = unavailable
	return a.finish(), nil
}

func (a *aggregator) merge(part *apiv1.GetAggregateResponse) error {
	r := a.response
	r.StaleMembers = append(r.StaleMembers, part.StaleMembers...)
	r.BadMembers = append(r.BadMembers, part.BadMembers...)
	if part.MemberCount == 0 {
		return nil
	}
	r.Decimated = r.Decimated || part.Decimated
	r.WidenedCount += part.WidenedCount
	a.add(part.MemberCount, parseEstimate(part.Sum), parseEstimate(part.Minimum), parseEstimate(part.Maximum))
	if part.Period != 0 {
		a.circular.addPart(part)
	}
	if r.OldestAsOf == nil || part.OldestAsOf.AsTime().Before(r.OldestAsOf.AsTime()) {
		r.OldestAsOf = part.OldestAsOf
	}
	if r.FreshFor == nil || part.FreshFor.AsDuration() < r.FreshFor.AsDuration() {
		r.FreshFor = part.FreshFor
	}
	r.MaxAge = durationpb.New(max(r.MaxAge.AsDuration(), part.MaxAge.AsDuration()))
	return a.checkUnit(part.Unit, part.Period)
}
