package selection

import (
	"slices"

	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin"
)

// MatchNames returns the channel names that match any of globs.
func MatchNames(names []string, globs ...pattern.Glob) (matches []string) {
	for _, name := range names {
		if slices.ContainsFunc(globs, func(glob pattern.Glob) bool { return glob.Match(name) }) {
			matches = append(matches, name)
		}
	}
	return matches
}

// DropMatched removes, in place, the patterns that match one of a device's channel names.
func DropMatched(patterns []pattern.Pattern, device string, channels []string) []pattern.Pattern {
	if len(channels) == 0 {
		return patterns
	}
	return slices.DeleteFunc(patterns, func(p pattern.Pattern) bool {
		return p.Device.Match(device) && slices.ContainsFunc(channels, p.Channel.Match)
	})
}

// MatchFormerChannels returns the selected channels that have left the device's channel list.
func (s *Selector) MatchFormerChannels(device *twin.Device) []string {
	if len(device.FormerChannels) == 0 {
		return nil
	}
	return MatchNames(device.FormerChannels, s.ListGlobs(device.Name)...)
}

// ListFormerStreams returns the selected former channels of the devices that have no selected
// channel left. A condition or an aggregate would otherwise cover fewer devices without saying so.
func (s *Selector) ListFormerStreams(devices []*twin.Device) (streams []twin.Stream) {
	for _, device := range devices {
		for _, channel := range s.MatchFormerChannels(device) {
			if len(s.Project(device).Channels) == 0 {
				streams = append(streams, twin.Stream{Device: device.Name, Channel: channel})
			}
		}
	}
	return streams
}

// ListUnmatched returns the patterns that CheckRequired refuses for site, and the label selectors whose devices have
// all registered without such a channel. With includeFormer, former channels and removed devices match too.
func ListUnmatched(
	patterns []pattern.Pattern, site *twin.Site, labels *label.Site, includeFormer bool,
) []pattern.Pattern {
	var devices []*twin.Device
	formerChannels := map[string][]string{}
	if includeFormer {
		for _, device := range site.ListRecordedDevices() {
			devices = append(devices, device.Device)
			if channels := device.ListFormerChannels(); len(channels) > 0 {
				formerChannels[device.Name] = channels
			}
		}
	} else {
		site.View(func(view *twin.View) { devices = view.Devices() })
	}
	isMatched := func(p pattern.Pattern) bool {
		if CheckRequired([]pattern.Pattern{p}, devices) == nil {
			return true
		}
		for device, channels := range formerChannels {
			if p.Device.Match(device) && slices.ContainsFunc(channels, p.Channel.Match) {
				return true
			}
		}
		return false
	}
	return slices.DeleteFunc(slices.Clone(patterns), func(p pattern.Pattern) bool {
		if !hasLabels(p) {
			return isMatched(p)
		}
		return slices.ContainsFunc(p.ResolveLabels(labels), func(member pattern.Pattern) bool {
			_, isRegistered := FindDevice(devices, string(member.Device))
			return !isRegistered || isMatched(member)
		})
	})
}
