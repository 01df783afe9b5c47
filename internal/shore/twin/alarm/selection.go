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

// Includes reports whether s selects alarm.
func (s Selection) Includes(alarm *Alarm) bool {
	return slices.ContainsFunc(s, func(p pattern.Pattern) bool {
		return (alarm.Device == "" || p.Device.Match(alarm.Device)) &&
			(alarm.Channel == "" || p.Channel.Match(alarm.Channel))
	})
}

// coversAll reports whether s selects every stream of device, or of the site if device is empty.
func (s Selection) coversAll(device string) bool {
	return slices.ContainsFunc(s, func(p pattern.Pattern) bool {
		return p.Channel == "*" && (p.Device == "*" || device != "" && p.Device.Match(device))
	})
}

// iteratePoints yields each selected point with its recorder, ordered by device, channel index and rule.
func (e *Engine) iteratePoints(selection Selection) iter.Seq2[*recorder, *point] {
	return func(yield func(*recorder, *point) bool) {
		if !yield(&e.recorder, e.link) {
			return
		}
		var globs []pattern.Glob
		for _, d := range e.devices {
			globs = globs[:0]
			for _, p := range selection {
				if p.Device.Match(d.deviceName) {
					globs = append(globs, p.Channel)
				}
			}
			if len(globs) > 0 && !d.yieldPoints(globs, yield) {
				return
			}
		}
	}
}

func (d *Device) yieldPoints(channels []pattern.Glob, yield func(*recorder, *point) bool) bool {
	if !yield(&d.recorder, d.silence) {
		return false
	}
	isEveryChannel := slices.Contains(channels, "*")
	for _, p := range d.points {
		isSelected := isEveryChannel ||
			slices.ContainsFunc(channels, func(glob pattern.Glob) bool { return glob.Match(p.channel.Name) })
		if isSelected && !yield(&d.recorder, p) {
			return false
		}
	}
	return true
}
