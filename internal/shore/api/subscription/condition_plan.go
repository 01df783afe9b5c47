package subscription

import (
	"slices"

	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// plannedDevices holds a watch's planned devices that have not registered. Each has one result, for the pattern's
// channel glob.
type plannedDevices struct {
	// unregistered is in ascending order.
	unregistered []string
	// config is the one with which unregistered was last compared, or nil.
	config *twin.SiteConfig
}

func (f *conditionFeed) getPlaceholderStream(device string) string {
	return pattern.JoinStream(f.site.Name, device, string(f.condition.Pattern.Channel))
}

func (f *conditionFeed) removePlaceholder(device string) {
	f.events = append(f.events, conditionEvent{missingResult: live.NewRemovedResult(f.getPlaceholderStream(device))})
}

// markRegistered withdraws the result that stood for device's streams, unless one of them has its name.
func (f *conditionFeed) markRegistered(device *twin.Device) {
	index, found := slices.BinarySearch(f.unregistered, device.Name)
	if !found {
		return
	}
	f.unregistered = slices.Delete(f.unregistered, index, index+1)
	if _, isListed := device.Schema.FindChannel(string(f.condition.Pattern.Channel)); !isListed {
		f.removePlaceholder(device.Name)
	}
}

// followPlan reports the unregistered devices that have joined or left the site's configuration, which no Batch has.
func (f *conditionFeed) followPlan() {
	config := f.site.Twin.GetConfig()
	if config == f.config {
		return
	}
	f.config = config
	previous := f.unregistered
	f.unregistered = nil
	var devices []*twin.Device
	f.site.Twin.View(func(view *twin.View) { devices = view.Devices() })
	for _, name := range slices.Sorted(slices.Values(config.ListDeviceNames())) {
		_, isReported := slices.BinarySearch(previous, name)
		// The view can be ahead of the feed, which then reaches the registration later.
		_, isRegistered := selection.FindDevice(devices, name)
		if !isReported && (isRegistered || len(f.selector.ListGlobs(name)) == 0) {
			continue
		}
		f.unregistered = append(f.unregistered, name)
		if !isReported {
			result := live.VerdictStale.NewResult(f.getPlaceholderStream(name), nil)
			f.events = append(f.events, conditionEvent{missingResult: result})
		}
	}
	for _, name := range previous {
		if _, isPlanned := slices.BinarySearch(f.unregistered, name); !isPlanned {
			f.removePlaceholder(name)
		}
	}
}
