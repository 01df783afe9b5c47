package twin

import (
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
)

// startEra adopts the era of the entry. No origin of another era is comparable with cluster time,
// so every age becomes unknown, and the live segments end: their frames in flight have such origins.
func (c *controller) startEra(era clock.Era) {
	if era == c.era {
		return
	}
	c.era, c.entry.isNewEra = era, true
	c.alarms.InvalidateValues(c.timeMs)
	for _, device := range c.devices {
		if device.info == nil {
			continue
		}
		for _, target := range slices.Backward(device.segments) {
			if device.isLive(target) {
				c.workers[0].removeSegment(device, target)
			}
		}
		device.clearOrigins()
		c.markTouched(device)
	}
}

func (d *deviceState) clearOrigins() {
	for priority := range d.lanes {
		target := &d.lanes[priority]
		for column := range target.values {
			target.values[column].OriginMs = clock.UnknownOriginMs
		}
		target.isChanged = true
	}
	for name, stream := range d.retired {
		stream.value.OriginMs = clock.UnknownOriginMs
		d.retired[name] = stream
	}
}
