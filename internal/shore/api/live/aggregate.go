package live

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/circular"
	"twinsync.example/twinsync/internal/base/interval"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// aggregator accumulates the members of one site, or the aggregates of several.
type aggregator struct {
	sum, minimum, maximum interval.Interval
	circular              circularMean
	response              *apiv1.GetAggregateResponse
	hasUnit, hasCode      bool
	// These are the least of the members that addValue has added.
	asOfMs, originMs int64
	freshFor         time.Duration
}

func newAggregator() *aggregator {
	return &aggregator{
		minimum:  interval.Interval{Low: math.Inf(1), High: math.Inf(1)},
		maximum:  interval.Interval{Low: math.Inf(-1), High: math.Inf(-1)},
		response: &apiv1.GetAggregateResponse{},
		asOfMs:   math.MaxInt64, originMs: math.MaxInt64, freshFor: maxDuration,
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
	if a.hasCode {
		r.Sum, r.Mean, r.MeanStatus = nil, nil, apiv1.MeanStatus_MEAN_STATUS_CODE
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

// addValue adds one member of s, as of cluster time nowMs.
func (a *aggregator) addValue(s *Site, value *StreamValue, nowMs int64) error {
	if err := a.checkUnit(value.Channel.Unit, value.Channel.GetPeriod()); err != nil {
		return err
	}
	r := a.response
	if s.isStale(value, nowMs) {
		r.StaleMembers = append(r.StaleMembers, s.GetStreamName(value))
	}
	if !value.Quality.IsGood() {
		r.BadMembers = append(r.BadMembers, s.GetStreamName(value))
		return nil
	}
	r.Decimated = r.Decimated || value.Decimated
	if value.Bound > value.Channel.Bound {
		r.WidenedCount++
	}
	reading := getInterval(value)
	a.add(1, reading, reading, reading)
	a.hasCode = a.hasCode || value.Channel.IsCode()
	if r.Period != 0 {
		// An arc of the values alone can lie in another half circle than that of the readings.
		a.circular.add(1, reading, circular.Arc(reading), r.Period)
	}
	a.asOfMs, a.originMs = min(a.asOfMs, value.AsOfMs), min(a.originMs, value.OriginMs)
	a.freshFor = min(a.freshFor, s.getFreshDuration(value, nowMs))
	return nil
}

// setAge follows the calls of addValue.
func (a *aggregator) setAge(nowMs int64) {
	if r := a.response; r.MemberCount > 0 {
		r.OldestAsOf, r.MaxAge = convert.Time(a.asOfMs), convert.Age(nowMs, a.originMs)
		r.FreshFor = durationpb.New(a.freshFor)
	}
}

// GetAggregate returns the part of the reply that s holds.
func GetAggregate(s *Site, t *selection.Target, groupBy []string) (*apiv1.GetAggregateResponse, error) {
	state, err := s.CopySnapshot(t, false)
	if err != nil {
		return nil, err
	}
	total, groups := newAggregator(), newAggregateGroups(groupBy)
	listAggregators := func(device string) []*aggregator {
		if len(groupBy) == 0 {
			return []*aggregator{total}
		}
		return []*aggregator{total, groups.getDeviceGroup(t, device)}
	}
	for _, stream := range slices.Concat(state.FormerStreams, state.UnregisteredStreams) {
		for _, a := range listAggregators(strings.Split(stream, "/")[1]) {
			a.response.BadMembers = append(a.response.BadMembers, stream)
		}
	}
	var device *twin.Device
	var aggregators []*aggregator
	for value := range state.IterateValues() {
		if value.Device != device {
			device, aggregators = value.Device, listAggregators(value.Device.Name)
		}
		for _, a := range aggregators {
			if err := a.addValue(s, &value, state.NowMs); err != nil {
				return nil, err
			}
		}
	}
	total.setAge(state.NowMs)
	for _, group := range groups.byKey {
		group.setAge(state.NowMs)
	}
	total.response.Groups = groups.finish(nil)
	return total.finish(), nil
}

// MergeAggregates combines the aggregates of several sites.
func MergeAggregates(
	parts []*apiv1.GetAggregateResponse, groupBy []string, unavailable []*apiv1.SiteError,
) (*apiv1.GetAggregateResponse, error) {
	total, groups := newAggregator(), newAggregateGroups(groupBy)
	for _, part := range parts {
		err := total.merge(part)
		for _, group := range part.Groups {
			err = cmp.Or(err, groups.getGroup(group.Labels).merge(group.Aggregate))
		}
		if err != nil {
			return nil, err
		}
	}
	total.response.UnavailableSites, total.response.Groups = unavailable, groups.finish(unavailable)
	return total.finish(), nil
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
	a.hasCode = a.hasCode || part.MeanStatus == apiv1.MeanStatus_MEAN_STATUS_CODE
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
