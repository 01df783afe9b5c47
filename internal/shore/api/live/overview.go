package live

import (
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const maxDuration = time.Duration(math.MaxInt64)

// StreamCounts counts streams by the first state that applies: stale, bad, widened, fresh.
type StreamCounts struct {
	Stale, Bad, Widened, Fresh uint32
}

// Add adds the counts of other.
func (c *StreamCounts) Add(other StreamCounts) {
	*c = StreamCounts{c.Stale + other.Stale, c.Bad + other.Bad, c.Widened + other.Widened, c.Fresh + other.Fresh}
}

// DeviceSummary is the state of one device's streams at cluster time nowMs.
type DeviceSummary struct {
	name  string
	Lanes [schema.PriorityCount]StreamCounts
	// freshFor is the time until a lane's first stream is stale, or maxDuration for an empty lane.
	freshFor [schema.PriorityCount]time.Duration
	// highOriginMs is the origin of the newest high sample, or math.MinInt64.
	highOriginMs, nowMs int64
	// oldestOriginMs is the origin of DeviceOverview.max_age, or math.MinInt64.
	oldestOriginMs      int64
	decimatedCount      uint32
	schema              *schema.Schema
	channelsWithoutData []string
}

// GetName returns the device's name.
func (d *DeviceSummary) GetName() string { return d.name }

// SummarizeDevices reads one device per view. A summary needs no consistent cut of the site, and
// one long view would hold up the state machine and, behind it, every point read.
func (s *Site) SummarizeDevices() ([]DeviceSummary, error) {
	var devices []*twin.Device
	s.Twin.View(func(view *twin.View) { devices = view.Devices() })
	summaries := make([]DeviceSummary, len(devices))
	var values []twin.Value
	for index, device := range devices {
		values = values[:0]
		s.Twin.View(func(view *twin.View) {
			for channel := range device.Schema.Channels {
				values = append(values, view.GetValue(device, channel))
			}
		})
		nowMs, err := s.GetNowMs()
		if err != nil {
			return nil, err
		}
		summaries[index] = s.summarizeValues(device, values, nowMs)
	}
	return summaries, nil
}

func (s *Site) summarizeValues(device *twin.Device, values []twin.Value, nowMs int64) DeviceSummary {
	summary := DeviceSummary{name: device.Name, schema: device.Schema, highOriginMs: math.MinInt64, nowMs: nowMs}
	for priority := range summary.freshFor {
		summary.freshFor[priority] = maxDuration
	}
	summary.oldestOriginMs = findOldestOrigin(device.Schema, values)
	for index := range values {
		value := StreamValue{values[index], device, &device.Schema.Channels[index]}
		freshDuration := s.getFreshDuration(&value, nowMs)
		summary.freshFor[value.Channel.Priority] = min(summary.freshFor[value.Channel.Priority], freshDuration)
		switch counts := &summary.Lanes[value.Channel.Priority]; {
		case freshDuration == 0:
			counts.Stale++
		case !value.Quality.IsGood():
			counts.Bad++
		case value.Bound > value.Channel.Bound:
			counts.Widened++
		default:
			counts.Fresh++
		}
		if s.isWithoutData(&value, nowMs) {
			summary.channelsWithoutData = append(summary.channelsWithoutData, value.Channel.Name)
		}
		if value.Decimated {
			summary.decimatedCount++
		}
		if value.Channel.Priority == schema.High && value.Quality != schema.Absent {
			summary.highOriginMs = max(summary.highOriginMs, value.OriginMs)
		}
	}
	return summary
}

// findOldestOrigin returns DeviceSummary.oldestOriginMs.
func findOldestOrigin(channels *schema.Schema, values []twin.Value) int64 {
	oldestMs, hasHigh := int64(math.MaxInt64), len(channels.Lanes[schema.High].Channels) > 0
	for index, value := range values {
		if hasHigh && channels.Channels[index].Priority != schema.High {
			continue
		}
		if value.Quality == schema.Absent {
			return math.MinInt64
		}
		oldestMs = min(oldestMs, value.OriginMs)
	}
	return oldestMs
}

// GetOverview returns the part of the reply that s holds.
func GetOverview(s *Site, _ *selection.Target) (*apiv1.GetOverviewResponse, error) {
	summaries, err := s.SummarizeDevices()
	response := &apiv1.GetOverviewResponse{}
	for _, summary := range summaries {
		var total StreamCounts
		for _, counts := range summary.Lanes {
			total.Add(counts)
		}
		overview := &apiv1.DeviceOverview{
			Site:           s.Name,
			Device:         summary.name,
			FreshCount:     total.Fresh,
			WidenedCount:   total.Widened,
			BadCount:       total.Bad,
			StaleCount:     total.Stale,
			DecimatedCount: summary.decimatedCount,
			FreshFor:       durationpb.New(slices.Min(summary.freshFor[:])),
		}
		if freshFor := summary.freshFor[schema.High]; freshFor < maxDuration {
			overview.HighFreshFor = durationpb.New(freshFor)
		}
		if summary.highOriginMs > math.MinInt64 {
			overview.HighLag = convert.Age(summary.nowMs, summary.highOriginMs)
		}
		if summary.oldestOriginMs > math.MinInt64 {
			overview.MaxAge = convert.Age(summary.nowMs, summary.oldestOriginMs)
		}
		response.Devices = append(response.Devices, overview)
	}
	for _, name := range s.Twin.GetConfig().ListDeviceNames() {
		index, found := slices.BinarySearchFunc(response.Devices, name, func(d *apiv1.DeviceOverview, name string) int {
			return strings.Compare(d.Device, name)
		})
		if !found {
			response.Devices = slices.Insert(response.Devices, index,
				&apiv1.DeviceOverview{Site: s.Name, Device: name, FreshFor: durationpb.New(0)})
		}
	}
	s.addAlarms(response.Devices)
	return response, err
}

// addAlarms completes devices, which is ordered by name.
func (s *Site) addAlarms(devices []*apiv1.DeviceOverview) {
	view := s.Twin.GetAlarms()
	for _, overview := range devices {
		overview.OutOfService = convert.OutOfService(s.Name, view.FindOutOfService(overview.Device))
		index, found := slices.BinarySearchFunc(view.Devices, overview.Device,
			func(d *alarm.DeviceView, name string) int {
				return strings.Compare(d.Name, name)
			})
		if found && len(view.Devices[index].Alarms) > 0 {
			var counts alarm.Counts
			counts.Add(view.Devices[index].Alarms)
			overview.AlarmCounts = convert.AlarmCounts(&counts)
		}
	}
}
