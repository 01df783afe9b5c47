package truth

import (
	"slices"
	"sort"
	"time"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
)

// OfflineSchedule holds the times at which a scenario leaves a device no way to shore, which are no blind time.
type OfflineSchedule struct {
	startMs int64
	// linkChanges is ordered. isCut[i] means that no link carries packets to shore from linkChanges[i] on.
	linkChanges []time.Duration
	isCut       []bool
	// stops holds, by device index, the periods in which the device is killed or paused.
	stops map[int][]workload.Period
}

// NewOfflineSchedule returns the schedule of a run that starts at startMs.
func NewOfflineSchedule(scenario *workload.Scenario, devices []workload.Device, startMs int64) *OfflineSchedule {
	s := &OfflineSchedule{startMs: startMs, linkChanges: []time.Duration{0}, stops: map[int][]workload.Period{}}
	for _, event := range scenario.Events {
		var state faults.State
		state.Add(&event, 1)
		if state.KillCount+state.PauseCount > 0 {
			for _, index := range event.SelectDevices(devices) {
				s.stops[index] = append(s.stops[index], event.ListPeriods()...)
			}
		}
		if event.ChangesLink() {
			for _, period := range event.ListPeriods() {
				s.linkChanges = append(s.linkChanges, period.From, period.To)
			}
		}
	}
	slices.Sort(s.linkChanges)
	isWorking := func(link linkemu.Conditions) bool { return !link.UplinkDown && link.LossPercent < 100 }
	for _, at := range s.linkChanges {
		s.isCut = append(s.isCut, !slices.ContainsFunc(scenario.ListLinksAt(at), isWorking))
	}
	return s
}

// IsDeviceOffline is check.Options.IsDeviceOffline.
func (s *OfflineSchedule) IsDeviceOffline(deviceIndex int, timeMs int64) bool {
	at := max(0, time.Duration(timeMs-s.startMs)*time.Millisecond)
	nextChange := sort.Search(len(s.linkChanges), func(index int) bool { return s.linkChanges[index] > at })
	return s.isCut[nextChange-1] || slices.ContainsFunc(s.stops[deviceIndex], func(period workload.Period) bool {
		return period.From <= at && at < period.To
	})
}

// IsAnyDeviceOffline reports whether IsDeviceOffline holds for some device.
func (s *OfflineSchedule) IsAnyDeviceOffline(timeMs int64) bool {
	for deviceIndex := range s.stops {
		if s.IsDeviceOffline(deviceIndex, timeMs) {
			return true
		}
	}
	// A cut link concerns every device.
	return s.IsDeviceOffline(0, timeMs)
}
