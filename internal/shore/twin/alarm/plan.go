package alarm

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/pattern"
)

const (
	// planToken is the author of the events of a Plan.
	planToken = "(plan)"
	// registrationTimeoutMs is the time that a fleet gets to send its channel lists.
	registrationTimeoutMs = 60_000
)

// Plan is the part of a site's configuration that concerns its alarms.
type Plan struct {
	Rules     []*alarmrule.Compiled
	LagLimits schema.LagLimits
	// CommissionedDevices holds the names of the devices that are expected to send.
	CommissionedDevices []string
	WatchedChannels     []alarmrule.WatchedChannels
}

// SetPlan replaces the previous Plan.
func (e *Engine) SetPlan(host Host, plan *Plan, nowMs int64) {
	e.activateVersion(host, formatVersion)
	change := &ruleChange{Author: Author{Token: planToken}, rules: plan.Rules, isPlan: true, lagLimits: plan.LagLimits}
	// Devices can write before their site first starts. After a rollback, the plan dates from an unknown time since
	// the restored state. So the first plan covers all readings that the state lacks.
	if e.hasPlan {
		change.editMs = nowMs
	}
	e.watchedChannels = plan.WatchedChannels
	// A plan replaces any rule and is subject to no limit, so it cannot fail.
	_, _ = e.changeRules(host, change, nowMs)
	absent := listUnregistered(host, plan.CommissionedDevices)
	for _, name := range absent {
		if e.GetDevice(name) == nil {
			e.addDevice(DeviceInfo{Name: name}, nowMs).setLagLimits(e.lagLimits)
		}
	}
	e.removeAbsentDevices(absent, nowMs)
}

// isAbsent reports whether d is commissioned and has never registered. It then has only its built-in alarm.
func (d *Device) isAbsent() bool { return d.schema == nil }

// listUnregistered returns, in ascending order, those of names that are no device in service.
func listUnregistered(host Host, names []string) []string {
	isRegistered := map[string]bool{}
	for _, info := range host.ListDevices() {
		isRegistered[info.Name] = true
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return isRegistered[name] })
}

// removeAbsentDevices removes the absent devices that are not in keptNames, which ascends.
func (e *Engine) removeAbsentDevices(keptNames []string, nowMs int64) {
	e.devices = slices.DeleteFunc(e.devices, func(d *Device) bool {
		if _, isKept := slices.BinarySearch(keptNames, d.deviceName); isKept || !d.isAbsent() {
			return false
		}
		d.removePoint(d.silence, nowMs)
		e.CollectEvents(d)
		return true
	})
}

func (s *ruleSet) selectsDevice(name string) bool {
	return len(s.byDevice[pattern.Glob(name)]) > 0 ||
		slices.ContainsFunc(s.wildcards, func(r *rule) bool { return r.Set.Pattern.Device.Match(name) })
}
