package alarm

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// Engine holds a site's rules and alarms. Only the methods of different Devices can run concurrently.
type Engine struct {
	recorder
	rules ruleSet
	// lagLimits come with the rules, because the replicas' own settings can differ.
	lagLimits      schema.LagLimits
	planGeneration uint64
	// devices is ordered by name. Each has at least one point.
	devices []*Device
	link    *point
	// lastLinkDownMs is the cluster time at which the link alarm was last found active.
	lastLinkDownMs, nextCheckMs int64
	// sequence is that of the last event that TakeEvents returned.
	sequence uint64
}

// NewEngine returns an Engine without rules.
func NewEngine() *Engine {
	return &Engine{
		rules: newRuleSet(map[string]*rule{}), lagLimits: schema.DefaultLagLimits(), link: &point{rule: linkRule},
	}
}

// IsIdle reports whether frames and time can cause no event.
func (e *Engine) IsIdle() bool {
	return len(e.devices) == 0 && !e.link.status.IsActive && e.link.status.ShelvedUntilMs == 0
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
	// GetLiveValue returns the newest sample of a channel, and the lower bound of its cluster time.
	GetLiveValue(channelIndex int) (sample Sample, originMs int64)
	// ListManualGuards returns the guard thresholds of a channel that belong to no rule.
	ListManualGuards(channel string) []float64
}

// DeviceInfo is a device with its present channel list.
type DeviceInfo struct {
	Name           string
	Schema         *schema.Schema
	InstallationID uint64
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

// CollectEvents takes the events of d's frames. Call it for devices in an order that all replicas share.
func (e *Engine) CollectEvents(d *Device) {
	if d != nil && len(d.pending) > 0 {
		e.pending, d.pending = append(e.pending, d.pending...), nil
	}
}

// TakeEvents numbers and returns the collected events of the log entry with cluster time nowMs.
func (e *Engine) TakeEvents(nowMs int64) []Event {
	if len(e.pending) == 0 {
		return nil
	}
	events := make([]Event, len(e.pending))
	// raiseSequences holds the points that these events have raised so far.
	raiseSequences := map[*point]uint64{}
	for index, event := range e.pending {
		e.sequence++
		event.Sequence, event.TimeMs = e.sequence, nowMs
		if event.Kind == EventRaised {
			raiseSequences[event.source], event.source.status.Raise.Sequence = e.sequence, e.sequence
		}
		event.Alarm.Raise.Sequence = cmp.Or(raiseSequences[event.source], event.Alarm.Raise.Sequence)
		events[index] = event.Event
	}
	e.pending = nil
	return events
}

// GetSequence returns the sequence of the newest event.
func (e *Engine) GetSequence() uint64 { return e.sequence }

// ListAlarms returns the alarms that the journal shows as not normal. With includesAll it returns every alarm,
// and each stream that is stale at cluster time nowMs is undetermined.
func (e *Engine) ListAlarms(selection Selection, includesAll bool, nowMs int64) (alarms []Alarm) {
	for r, p := range e.iteratePoints(selection) {
		if !includesAll && p.status.GetState() == StateNormal {
			continue
		}
		alarm := r.describePoint(p)
		if p.channel != nil && (nowMs >= p.staleAtMs || p.sampleCause == CauseStale) {
			alarm.Cause = CauseStale
		}
		alarms = append(alarms, alarm)
	}
	return alarms
}

// RuleStatus is a rule in force.
type RuleStatus struct {
	alarmrule.Rule
	IsPlanned   bool
	StreamCount int
}

// ListRules returns the rules, ordered by name.
func (e *Engine) ListRules() (rules []RuleStatus) {
	streamCounts := e.countStreams()
	for _, name := range slices.Sorted(maps.Keys(e.rules.byName)) {
		r := e.rules.byName[name]
		rules = append(rules, RuleStatus{r.Rule, r.isPlanned, streamCounts[r]})
	}
	return rules
}

func (e *Engine) countStreams() map[*rule]int {
	counts := map[*rule]int{}
	for _, d := range e.devices {
		for _, p := range d.points {
			counts[p.rule]++
		}
	}
	return counts
}
