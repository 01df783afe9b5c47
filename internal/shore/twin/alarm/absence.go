package alarm

import (
	"slices"

	"twinsync.example/twinsync/internal/schema/pattern"
)

// Twins that have started empty do not know which devices were in service. Once a device shows that the site has run
// before, each planned one that has not registered is absent: a Device without a channel list, which has only its
// built-in alarm.

// registrationTimeoutMs is the time that a fleet gets to send its channel lists.
const registrationTimeoutMs = 60_000

func (d *Device) isAbsent() bool { return d.schema == nil }

// setPlannedDevices adds the absent devices among names if they are awaited, and removes all others.
func (e *Engine) setPlannedDevices(host Host, names []string, nowMs int64) {
	isAbsent := map[string]bool{}
	for _, name := range names {
		isAbsent[name] = true
	}
	for _, info := range host.ListDevices() {
		delete(isAbsent, info.Name)
	}
	for _, name := range names {
		if e.awaitsPlannedDevices && isAbsent[name] {
			e.addDevice(DeviceInfo{Name: name}, nowMs).setLagLimits(e.lagLimits)
		}
	}
	e.awaitsPlannedDevices = false
	e.devices = slices.DeleteFunc(e.devices, func(d *Device) bool {
		if !d.isAbsent() || isAbsent[d.deviceName] {
			return false
		}
		d.removePoint(d.silence, nowMs)
		e.CollectEvents(d)
		return true
	})
}

// NeedsPlannedDevices reports whether SetPlannedDevices with names would change the Engine.
func (v *View) NeedsPlannedDevices(names []string) bool {
	return v.awaitsPlannedDevices || slices.ContainsFunc(v.Devices, func(d *DeviceView) bool {
		return d.Name != "" && len(d.points) == 1 && !slices.Contains(names, d.Name)
	})
}

func (s *ruleSet) selectsDevice(name string) bool {
	return len(s.byDevice[pattern.Glob(name)]) > 0 ||
		slices.ContainsFunc(s.wildcards, func(r *rule) bool { return r.Set.Pattern.Device.Match(name) })
}
