package live

import (
	"math"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/interval"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const maxWorstAlarmCount = 3

var wattsPerUnit = map[string]uint32{"W": 1, "kW": 1e3, "MW": 1e6, "GW": 1e9}

// overviewChannels holds the channels of one list that a SiteOverview reads. A fleet has too many streams to read all.
type overviewChannels struct {
	// supervised holds the indexes of the high channels, or of all if there is none.
	supervised []int
	// power is an index, or -1.
	power int
}

func selectOverviewChannels(list *schema.Schema, powerChannels []string) *overviewChannels {
	selected, hasHigh := &overviewChannels{power: -1}, len(list.Lanes[schema.High].Channels) > 0
	for index := range list.Channels {
		if !hasHigh || list.Channels[index].Priority == schema.High {
			selected.supervised = append(selected.supervised, index)
		}
	}
	for _, name := range slices.Backward(powerChannels) {
		if index, found := list.FindChannel(name); found && wattsPerUnit[list.Channels[index].Unit] != 0 {
			selected.power = index
		}
	}
	return selected
}

// deviceReading is what a SiteOverview has read of one device.
type deviceReading struct {
	// deadlineMs is the cluster time from which the first of its supervised streams is stale.
	deadlineMs int64
	// hasBadQuality is set if one of those streams, or its power, has no number.
	hasBadQuality bool
	// power has no Channel if the device has no power channel.
	power StreamValue
}

// readDevices reads one device per view, as SummarizeDevices does.
func (s *Site) readDevices(devices []*twin.Device, powerChannels []string) []deviceReading {
	config, readings := s.Twin.GetConfig(), make([]deviceReading, len(devices))
	selectedByHash := map[schema.Hash]*overviewChannels{}
	for index, device := range devices {
		selected, channels := selectedByHash[device.Schema.Hash], device.Schema.Channels
		if selected == nil {
			selected = selectOverviewChannels(device.Schema, powerChannels)
			selectedByHash[device.Schema.Hash] = selected
		}
		reading := &readings[index]
		reading.deadlineMs = math.MaxInt64
		s.Twin.View(func(view *twin.View) {
			for _, channel := range selected.supervised {
				value := view.GetValue(device, channel)
				reading.deadlineMs = min(reading.deadlineMs, config.GetDeadlineMs(&channels[channel], &value))
				reading.hasBadQuality = reading.hasBadQuality || !value.Quality.IsGood()
			}
			if selected.power >= 0 {
				reading.power = StreamValue{view.GetValue(device, selected.power), device, &channels[selected.power]}
				reading.hasBadQuality = reading.hasBadQuality ||
					!reading.power.Quality.IsGood() && reading.power.Quality != schema.Absent
			}
		})
	}
	return readings
}

// GetSiteOverview returns the site's part of GetFleetOverview.
func (s *Site) GetSiteOverview(powerChannels []string) (*apiv1.SiteOverview, error) {
	var devices []*twin.Device
	s.Twin.View(func(view *twin.View) { devices = view.Devices() })
	readings := s.readDevices(devices, powerChannels)
	nowMs, err := s.GetNowMs()
	if err != nil {
		return nil, err
	}
	status := s.getTwinStatus()
	overview := &apiv1.SiteOverview{
		Site: s.Name, Time: convert.Time(nowMs), DeviceCount: uint32(len(devices)), Power: s.sumPower(readings, nowMs),
		Lanes: status.Lanes, GatewayTotals: status.GatewayTotals, Links: status.Links,
	}
	for index := range readings {
		if s.IsUnverified || nowMs >= readings[index].deadlineMs {
			overview.StaleDeviceCount++
		} else if readings[index].hasBadQuality {
			overview.BadDeviceCount++
		}
	}
	for _, planned := range s.Twin.GetConfig().Devices {
		if _, isRegistered := selection.FindDevice(devices, planned.Name); !isRegistered {
			overview.DeviceCount++
			overview.UnregisteredDeviceCount++
			overview.StaleDeviceCount++
		}
	}
	if len(status.Gateways) > 0 {
		overview.ReportAge = slices.MinFunc(status.Gateways, compareAges).Age
	}
	s.summarizeAlarms(overview)
	return overview, nil
}

func (s *Site) sumPower(readings []deviceReading, nowMs int64) *apiv1.SitePower {
	power, originMs := &apiv1.SitePower{}, nowMs
	var watts interval.Interval
	for index := range readings {
		if value := &readings[index].power; value.Channel == nil {
			power.MissingChannelCount++
		} else if value.Quality.IsGood() && !s.isStale(value, nowMs) {
			watts = watts.Add(getInterval(value).Multiply(wattsPerUnit[value.Channel.Unit]))
			power.DeviceCount, originMs = power.DeviceCount+1, min(originMs, value.OriginMs)
		}
	}
	if power.DeviceCount > 0 {
		power.Watts, power.MaxAge = convertInterval(watts), convert.Age(nowMs, originMs)
	}
	return power
}

// insertWorstAlarm keeps the first maxWorstAlarmCount of alarms and added, in the order of compare.
func insertWorstAlarm(alarms []*alarm.Alarm, added *alarm.Alarm, compare func(a, b *alarm.Alarm) int) []*alarm.Alarm {
	index, _ := slices.BinarySearchFunc(alarms, added, compare)
	return slices.Insert(alarms, index, added)[:min(len(alarms)+1, maxWorstAlarmCount)]
}

func (s *Site) summarizeAlarms(overview *apiv1.SiteOverview) {
	view := s.Twin.GetAlarms()
	var counts alarm.Counts
	var worst, critical []*alarm.Alarm
	for _, device := range view.Devices {
		counts.Add(device.Alarms)
		for _, a := range device.Alarms {
			isStanding := a.IsActive || a.IsUnacknowledged
			if isStanding && !a.IsSilenced() {
				worst = insertWorstAlarm(worst, a, alarm.CompareDanger)
			}
			if isStanding && a.Severity == alarmrule.Critical {
				critical = insertWorstAlarm(critical, a, alarm.CompareUrgency)
			}
		}
	}
	worst = worst[:min(len(worst), max(int(counts.CriticalActive), 1))]
	overview.AlarmCounts, overview.WorstAlarms = convert.AlarmCounts(&counts), convert.Alarms(s.Name, worst)
	overview.CriticalAlarms = convert.Alarms(s.Name, critical)
	overview.RuleCount, overview.OutOfServiceCount = uint32(view.GetRuleCount()), uint32(len(view.OutOfService))
}
