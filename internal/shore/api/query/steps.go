package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// MaxStepPointCount limits a request's steps times its streams.
	MaxStepPointCount = 1 << 16
	// The memory that each point and each stream of a request is charged, with its message and its encoding.
	bytesPerStepPoint, bytesPerStepStream = 256, 768
	// futureHold is how long after the present a fresh value holds, so that a client's clock can be
	// ahead. It is Prometheus's look-back.
	futureHold = 5 * time.Minute
)

// stepDevice holds the selected channels of one device.
type stepDevice struct {
	name     string
	channels []string
	// lives has the fresh value of each channel, for a statistic of an instant. Its definition is nil without one.
	lives []liveValue
}

type liveValue struct {
	twin.Value
	definition *schema.Channel
	// saved, if not nil, is the last good sample that history has at AsOfMs.
	saved *history.Point
}

// stepReply collects the answer to one request.
type stepReply struct {
	site  *Site
	query history.StepQuery
	// nowMs is read after the live values.
	nowMs       int64
	definitions definitionCache
	response    *apiv1.GetStepsResponse
}

// ReadSteps answers request, after the barrier.
func (s *Site) ReadSteps(ctx context.Context, request *apiv1.GetStepsRequest) (*apiv1.GetStepsResponse, error) {
	reply := stepReply{site: s, definitions: definitionCache{}, response: &apiv1.GetStepsResponse{}}
	reply.query = history.StepQuery{
		StartMs: request.StartMs, StepMs: request.StepMs, StepCount: int(request.StepCount), RangeMs: request.RangeMs,
		Statistic: history.Statistic(request.Statistic), IsOfBounds: request.OfBounds, MayDecode: request.Decode,
		LagLimits: s.Twin.GetConfig().LagLimits,
	}
	if err := reply.query.Validate(); err != nil {
		return nil, ConvertError(err)
	}
	streamCount := int64(len(request.Devices)) * int64(len(request.Channels))
	if streamCount > MaxStepPointCount/int64(request.StepCount) {
		return nil, apierror.New(connect.CodeInvalidArgument, "%d steps for each of %d streams exceed the limit of %d",
			request.StepCount, streamCount, MaxStepPointCount)
	}
	byteCount := streamCount * (bytesPerStepStream + int64(request.StepCount)*bytesPerStepPoint)
	if err := admission.GetRequest(ctx).ReserveReply(ctx, s.Name, byteCount); err != nil {
		return nil, err
	}
	if err := s.WaitForQuorum(ctx); err != nil {
		return nil, err
	}
	devices := s.listStepDevices(request)
	if reply.query.Statistic.IsInstant() {
		if err := reply.copyLiveValues(devices); err != nil {
			return nil, err
		}
	}
	for _, device := range devices {
		read := func(ctx context.Context) error { return reply.addDevice(ctx, device) }
		var err error
		if request.Decode {
			err = s.Admission.RunScan(ctx, s.Name, read)
		} else {
			err = s.Admission.RunOnCore(ctx, s.Name, func() error { return read(ctx) })
		}
		if err != nil {
			return nil, ConvertError(err)
		}
	}
	return reply.response, nil
}

func (s *Site) listStepDevices(request *apiv1.GetStepsRequest) (devices []*stepDevice) {
	recorded := s.Twin.ListRecordedDevices()
	for _, name := range request.Devices {
		index, found := slices.BinarySearchFunc(recorded, name, func(device twin.RecordedDevice, name string) int {
			return strings.Compare(device.Name, name)
		})
		if found {
			isUnknown := func(channel string) bool { return len(recorded[index].ListDefinitions(channel)) == 0 }
			channels := slices.DeleteFunc(slices.Clone(request.Channels), isUnknown)
			devices = append(devices, &stepDevice{name, channels, make([]liveValue, len(channels))})
		}
	}
	return devices
}

func (r *stepReply) copyLiveValues(devices []*stepDevice) (err error) {
	r.site.Twin.View(func(view *twin.View) {
		for _, device := range devices {
			info, isLive := view.FindDevice(device.name)
			for position := 0; isLive && position < len(device.channels); position++ {
				if index, found := info.Schema.FindChannel(device.channels[position]); found {
					device.lives[position] = liveValue{
						Value: view.GetValue(info, index), definition: &info.Schema.Channels[index],
					}
				}
			}
		}
	})
	r.nowMs, err = r.site.GetNowMs()
	for _, device := range devices {
		for position, live := range device.lives {
			if live.definition != nil && r.site.Twin.GetConfig().IsStale(live.definition, &live.Value, r.nowMs) {
				device.lives[position] = liveValue{}
			}
		}
	}
	return err
}

// findLiveStep returns the first step that the live value answers instead of history, or the step count.
func (r *stepReply) findLiveStep(live *liveValue) int {
	if live.definition == nil {
		return r.query.StepCount
	}
	return r.query.FindStep(live.AsOfMs)
}

func (r *stepReply) addDevice(ctx context.Context, device *stepDevice) (err error) {
	// History is read for the channels at positions, and only up to their live values.
	var positions []int
	var channels []string
	query := r.query
	query.StepCount = 0
	for position, name := range device.channels {
		if liveStep := r.findLiveStep(&device.lives[position]); liveStep > 0 {
			positions, channels = append(positions, position), append(channels, name)
			query.StepCount = max(query.StepCount, liveStep)
		}
	}
	var steps history.Steps
	if len(channels) > 0 {
		if steps, err = r.site.Twin.ReadSteps(ctx, device.name, channels, query); err != nil {
			return err
		}
	}
	deferredCount, err := r.replaceRepeatedValues(ctx, device)
	if err != nil {
		return err
	}
	if steps.DeferredReadingCount += deferredCount; steps.DeferredReadingCount > 0 {
		r.response.DeferredDevices = append(r.response.DeferredDevices,
			&apiv1.DeferredDevice{Device: device.name, ReadingCount: steps.DeferredReadingCount})
		return nil
	}
	for _, index := range steps.IncompleteChannels {
		r.response.IncompleteStreams = append(r.response.IncompleteStreams,
			pattern.JoinStream(r.site.Name, device.name, channels[index]))
	}
	for _, series := range steps.Series {
		liveStep := r.findLiveStep(&device.lives[positions[series.Channel]])
		r.addSeries(device.name, series.Definition,
			slices.DeleteFunc(series.Values, func(value history.StepValue) bool { return value.Index >= liveStep }))
	}
	for position := range device.lives {
		if live := &device.lives[position]; live.definition != nil && live.Quality.IsGood() {
			r.addSeries(device.name, live.definition, r.listLiveValues(live))
		}
	}
	return nil
}

// replaceRepeatedValues gives each live value, which is the first reading of its timestamp, the last one, as history
// does. It returns the number of readings whose decoding was deferred.
func (r *stepReply) replaceRepeatedValues(ctx context.Context, device *stepDevice) (deferredCount uint64, err error) {
	livesByTime := map[int64][]*liveValue{}
	for position := range device.lives {
		if live := &device.lives[position]; r.findLiveStep(live) < r.query.StepCount {
			livesByTime[live.AsOfMs] = append(livesByTime[live.AsOfMs], live)
		}
	}
	if len(livesByTime) == 0 {
		return 0, nil
	}
	timesMs, err := r.site.Twin.FilterUnsummarizedTimes(device.name, device.channels,
		slices.Sorted(maps.Keys(livesByTime)))
	if err != nil {
		return 0, err
	}
	for _, timeMs := range timesMs {
		var channels []string
		for _, live := range livesByTime[timeMs] {
			channels, live.Quality = append(channels, live.definition.Name), schema.NoData
		}
		steps, err := r.site.Twin.ReadSteps(ctx, device.name, channels, history.StepQuery{
			StartMs: timeMs, StepMs: 1, StepCount: 1, Statistic: history.StatisticSample, MayDecode: r.query.MayDecode,
		})
		if err != nil {
			return 0, err
		}
		deferredCount += steps.DeferredReadingCount
		for _, series := range steps.Series {
			live := livesByTime[timeMs][series.Channel]
			live.Quality, live.definition, live.saved = schema.Good, series.Definition, &series.Values[0].Point
		}
	}
	return deferredCount, nil
}

func (r *stepReply) listLiveValues(live *liveValue) (values []history.StepValue) {
	point := history.Point{Value: 1}
	if r.query.Statistic == history.StatisticSample {
		point = history.NewPoint(history.Sample{
			TimeMs: live.AsOfMs, Value: live.Value.Value, Bound: live.Bound, Kind: live.definition.Kind,
		})
		point = *cmp.Or(live.saved, &point)
	}
	for index, end := r.findLiveStep(live), r.query.FindStep(r.nowMs+futureHold.Milliseconds()); index < end; index++ {
		values = append(values, history.StepValue{Index: index, Point: point})
	}
	return values
}

func (r *stepReply) addSeries(device string, definition *schema.Channel, values []history.StepValue) {
	if len(values) == 0 {
		return
	}
	series := &apiv1.StepSeries{
		Device: device, Channel: r.definitions.getMessage(definition), StepIndexes: make([]uint32, len(values)),
		Values: make([]float64, len(values)), Bounds: make([]float64, len(values)),
	}
	for index, value := range values {
		series.StepIndexes[index] = uint32(value.Index)
		series.Values[index], series.Bounds[index] = value.Value, value.Bound
		if r.query.Statistic == history.StatisticSample {
			series.AgesMs = append(series.AgesMs, r.query.GetTime(value.Index)-value.TimeMs)
		}
	}
	r.response.Series = append(r.response.Series, series)
}
