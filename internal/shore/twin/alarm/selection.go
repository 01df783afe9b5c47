package alarm

import (
	"iter"
	"slices"

	"twinsync.example/twinsync/internal/schema/pattern"
)

// Selection holds patterns of one site. It also selects the built-in alarms that concern their streams.
type Selection []pattern.Pattern

// SelectAll returns the Selection of every stream.
func SelectAll() Selection { return Selection{{Site: "*", Device: "*", Channel: "*"}} }

// Includes reports whether s selects the alarms of a channel. channel is empty for those of the device, and device too
// for those of the site.
func (s Selection) Includes(device, channel string) bool {
	return slices.ContainsFunc(s, func(p pattern.Pattern) bool {
		return (device == "" || p.Device.Match(device)) && (channel == "" || p.Channel.Match(channel))
	})
}

// CoversAll reports whether s selects every stream of device, or of the site if device is empty. Only then does an
// action apply to the built-in alarm.
func (s Selection) CoversAll(device string) bool {
	return slices.ContainsFunc(s, func(p pattern.Pattern) bool {
		return p.Channel == "*" && (p.Device == "*" || device != "" && p.Device.Match(device))
	})
}

// channelFilter is the part of a Selection for one device.
type channelFilter []pattern.Glob

// selectDevice sets f to the part of selection for device, and reports whether there is any.
func (f *channelFilter) selectDevice(selection Selection, device string) bool {
	*f = (*f)[:0]
	for _, p := range selection {
		if device == "" || p.Device.Match(device) {
			*f = append(*f, p.Channel)
		}
	}
	return len(*f) > 0
}

func (f *channelFilter) includes(channel string) bool {
	return channel == "" ||
		slices.ContainsFunc(*f, func(glob pattern.Glob) bool { return glob == "*" || glob.Match(channel) })
}

// iteratePoints yields each selected point with its recorder, ordered by device, channel index and rule.
func (e *Engine) iteratePoints(selection Selection) iter.Seq2[*recorder, *point] {
	return func(yield func(*recorder, *point) bool) {
		if !yield(&e.recorder, e.link) {
			return
		}
		var channels channelFilter
		for _, d := range e.devices {
			if !channels.selectDevice(selection, d.deviceName) {
				continue
			}
			if !yield(&d.recorder, d.silence) {
				return
			}
			for _, p := range append(slices.Clip(d.points), d.placeholders...) {
				if channels.includes(p.channel.Name) && !yield(&d.recorder, p) {
					return
				}
			}
		}
	}
}
