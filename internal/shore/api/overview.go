package api

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

const maxDuration = time.Duration(math.MaxInt64)

// streamCounts counts streams by the first state that applies: stale, bad, widened, fresh.
type streamCounts struct {
	stale, bad, widened, fresh uint32
}

func (c *streamCounts) add(other streamCounts) {
	*c = streamCounts{c.stale + other.stale, c.bad + other.bad, c.widened + other.widened, c.fresh + other.fresh}
}

// deviceSummary is the state of one device's streams at cluster time nowMs.
type deviceSummary struct {
	name  string
	lanes [schema.PriorityCount]streamCounts
	// freshFor is the time until a lane's first stream is stale, or maxDuration for an empty lane.
	freshFor [schema.PriorityCount]time.Duration
	// highOriginMs is the origin of the newest high sample, or math.MinInt64.
	highOriginMs, nowMs int64
}

// summarizeDevices reads one device per view. A summary needs no consistent cut of the site, and
// one long view would hold up the state machine and, behind it, every point read.
func (s *site) summarizeDevices() ([]deviceSummary, error) {
	var devices []*twin.Device
	s.twin.View(func(view *twin.View) { devices = view.Devices() })
	summaries := make([]deviceSummary, len(devices))
	var values []twin.Value
	for index, device := range devices {
		values = values[:0]
		s.twin.View(func(view *twin.View) {
			for channel := range device.Schema.Channels {
				values = append(values, view.GetValue(device, channel))
			}
		})
		nowMs, err := s.getNowMs()
		if err != nil {
			return nil, err
		}
		summaries[index] = s.summarizeValues(device, values, nowMs)
	}
	return summaries, nil
}

func (s *site) summarizeValues(device *twin.Device, values []twin.Value, nowMs int64) deviceSummary {
	summary := deviceSummary{name: device.Name, highOriginMs: math.MinInt64, nowMs: nowMs}
	for priority := range summary.freshFor {
		summary.freshFor[priority] = maxDuration
	}
	for index := range values {
		value := liveValue{values[index], device, &device.Schema.Channels[index]}
		freshDuration := s.getFreshDuration(&value, nowMs)
		summary.freshFor[value.channel.Priority] = min(summary.freshFor[value.channel.Priority], freshDuration)
		switch counts := &summary.lanes[value.channel.Priority]; {
		case freshDuration == 0:
			counts.stale++
		case value.Quality != schema.Good:
			counts.bad++
		case value.Bound > value.channel.Bound:
			counts.widened++
		default:
			counts.fresh++
		}
		if value.channel.Priority == schema.High && value.Quality != schema.Absent {
			summary.highOriginMs = max(summary.highOriginMs, value.OriginMs)
		}
	}
	return summary
}

// GetOverview implements TwinService.
func (s *Server) GetOverview(ctx context.Context, request *apiv1.GetOverviewRequest) (*apiv1.GetOverviewResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetOverviewRequest, apiv1.GetOverviewResponse]{
		request: request, method: failover.Stub.GetOverview, answer: getOverview,
	}.gather(ctx, s, targets)
	return &apiv1.GetOverviewResponse{Devices: concatenate(responses, (*apiv1.GetOverviewResponse).GetDevices), UnavailableSites: unavailable}, err
}

func getOverview(_ context.Context, s *site, _ *target) (*apiv1.GetOverviewResponse, error) {
	summaries, err := s.summarizeDevices()
	response := &apiv1.GetOverviewResponse{}
	for _, summary := range summaries {
		var total streamCounts
		for _, counts := range summary.lanes {
			total.add(counts)
		}
		overview := &apiv1.DeviceOverview{
			Site: s.name, Device: summary.name, FreshCount: total.fresh, WidenedCount: total.widened, BadCount: total.bad, StaleCount: total.stale,
			FreshFor: durationpb.New(slices.Min(summary.freshFor[:])),
		}
		if freshFor := summary.freshFor[schema.High]; freshFor < maxDuration {
			overview.HighFreshFor = durationpb.New(freshFor)
		}
		if summary.highOriginMs > math.MinInt64 {
			overview.HighLag = convertAge(summary.nowMs, summary.highOriginMs)
		}
		response.Devices = append(response.Devices, overview)
	}
	return response, err
}
