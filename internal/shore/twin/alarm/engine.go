package alarm

import (
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Engine holds a site's rules and alarms. Only the methods of different Devices can run concurrently.
type Engine struct {
	recorder
	rules ruleSet
	// lagLimits are those of the Plan.
	lagLimits schema.LagLimits
	// watchedChannels are those of the Plan.
	watchedChannels []alarmrule.WatchedChannels
	// formerRuleChannels holds those of the expression rules that were edited or removed, the oldest first.
	formerRuleChannels []ruleChannel
	// hasPlan is false until the first Plan of the epoch.
	hasPlan bool
	// devices is ordered by name. Each has at least one point or placeholder, or is absent.
	devices      []*Device
	link         *point
	outOfService serviceList
	// lastLinkDownMs is the cluster time at which the link alarm was last found active, or excused by an outage.
	lastLinkDownMs, nextCheckMs int64
	// resumedMs is the cluster time at which the last outage of shore ended.
	resumedMs int64
	// sequence is that of the last event that TakeEvents returned.
	sequence uint64
	released releasedState
	// view is the last one that Publish returned.
	view *View
}

// NewEngine returns an Engine without rules.
func NewEngine() *Engine {
	e := &Engine{
		rules: newRuleSet(map[string]*rule{}), lagLimits: schema.DefaultLagLimits(), link: &point{rule: linkRule},
	}
	e.engine = e
	return e
}

// IsIdle reports whether frames and time can cause no event.
func (e *Engine) IsIdle() bool {
	return len(e.devices) == 0 && !e.link.status.IsActive && e.link.status.ShelvedUntilMs == 0 &&
		e.link.chatter == nil && len(e.outOfService) == 0
}

// Host is the site whose devices the rules select.
type Host interface {
	// ListDevices returns the devices in service, in an order that is the same on all replicas.
	ListDevices() []DeviceInfo
	// GetStreams returns the streams of a device in service.
	GetStreams(device string) Streams
	// RunParallel calls task with each index below count. A task can call GetStreams.
	RunParallel(count int, task func(index int))
	// SetAlarms tells the host that a device's rules have changed. alarms is nil if it has none.
	SetAlarms(device string, alarms *Device)
}

// Streams holds the state of one device's streams.
type Streams interface {
	// GetLiveValue returns the live value of a channel.
	GetLiveValue(channelIndex int) LiveValue
	// ListManualGuards returns the guard thresholds of a channel that belong to no rule.
	ListManualGuards(channel string) []float64
}

// DeviceInfo is a device with its present channel list.
type DeviceInfo struct {
	Name   string
	Schema *schema.Schema
	// Start precedes the rows that the device's present run has written under Schema.
	Start position.Position
}

func (e *Engine) findDevice(name string) (int, bool) {
	return slices.BinarySearchFunc(e.devices, name, func(d *Device, name string) int {
		return strings.Compare(d.deviceName, name)
	})
}

// GetDevice returns the alarms of the device called name, or nil if no rule selects it.
func (e *Engine) GetDevice(name string) *Device {
	if index, found := e.findDevice(name); found {
		return e.devices[index]
	}
	return nil
}
