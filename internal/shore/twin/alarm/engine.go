package alarm

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/pattern"
)

type rule struct {
	*alarmrule.Compiled
	isPlanned bool
	// createdMs is the cluster time at which the name got its first rule. Earlier readings raise no late alarm.
	createdMs int64
}

func (r *rule) describe() Alarm {
	return Alarm{Rule: r.Name, Condition: r.Condition, Message: r.Message, Severity: r.Severity}
}

func (r *rule) appendGuards(dst []Guard) []Guard {
	dst = append(dst, Guard{r.Set.GetThreshold(), r.Name})
	if r.Hold.GetThreshold() != r.Set.GetThreshold() {
		dst = append(dst, Guard{r.Hold.GetThreshold(), r.Name})
	}
	return dst
}

// ruleSet holds rules by name, and by the device segment of their patterns.
type ruleSet struct {
	byName map[string]*rule
	// byDevice holds the rules with a literal device segment, and wildcards the others.
	byDevice  map[pattern.Glob][]*rule
	wildcards []*rule
}

func newRuleSet(byName map[string]*rule) ruleSet {
	set := ruleSet{byName: byName, byDevice: map[pattern.Glob][]*rule{}}
	for _, r := range byName {
		if glob := r.Set.Pattern.Device; glob.IsLiteral() {
			set.byDevice[glob] = append(set.byDevice[glob], r)
		} else {
			set.wildcards = append(set.wildcards, r)
		}
	}
	return set
}

// match is a rule on the channel at an index of a device's channel list.
type match struct {
	channel int
	rule    *rule
}

// listMatches returns the rules on each of a device's channels, ordered by channel index and rule name.
func (s *ruleSet) listMatches(device string, channels *schema.Schema) (matches []match) {
	for _, r := range slices.Concat(s.byDevice[pattern.Glob(device)], s.wildcards) {
		switch selection := r.Set.Pattern; {
		case !selection.Device.Match(device):
		case selection.Channel.IsLiteral():
			if index, found := channels.FindChannel(string(selection.Channel)); found {
				matches = append(matches, match{index, r})
			}
		default:
			for index := range channels.Channels {
				if selection.Channel.Match(channels.Channels[index].Name) {
					matches = append(matches, match{index, r})
				}
			}
		}
	}
	slices.SortFunc(matches, func(a, b match) int {
		return cmp.Or(cmp.Compare(a.channel, b.channel), strings.Compare(a.rule.Name, b.rule.Name))
	})
	return matches
}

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
	// GetLiveValue returns the newest sample of a channel, and the lower bound of its cluster time.
	GetLiveValue(device string, channelIndex int) (sample Sample, originMs int64)
	// ListManualGuards returns the guard thresholds of a stream that belong to no rule.
	ListManualGuards(device, channel string) []float64
	// SetAlarms tells the host that a device's rules have changed. alarms is nil if it has none.
	SetAlarms(device string, alarms *Device)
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

// BindDevice applies the rules to a device that is new or has a new channel list. A nil info.Schema removes
// the device. A point keeps its state while its rule's name and its channel's meaning stay.
func (e *Engine) BindDevice(host Host, info DeviceInfo, nowMs int64) {
	var matches []match
	if info.Schema != nil {
		matches = e.rules.listMatches(info.Name, info.Schema)
	}
	index, found := e.findDevice(info.Name)
	if !found && len(matches) == 0 {
		return
	}
	if !found {
		d := &Device{
			recorder: recorder{deviceName: info.Name}, installationID: info.InstallationID,
			silence: &point{rule: deviceRule}, heardMs: nowMs,
		}
		e.devices = slices.Insert(e.devices, index, d)
	}
	d := e.devices[index]
	isChanged := d.schema != info.Schema || !slices.EqualFunc(d.points, matches, func(p *point, m match) bool {
		return p.rule == m.rule && p.channel == &info.Schema.Channels[m.channel]
	})
	d.schema = info.Schema
	points := e.replacePoints(host, d, matches, nowMs)
	if len(points) == 0 {
		d.removePoint(d.silence, nowMs)
		e.devices = slices.Delete(e.devices, index, index+1)
		host.SetAlarms(info.Name, nil)
	} else {
		d.setPoints(points, e.lagLimits)
		if isChanged {
			host.SetAlarms(info.Name, d)
		}
	}
	e.CollectEvents(d)
}

// replacePoints returns the points of matches, and removes the device's other ones.
func (e *Engine) replacePoints(host Host, d *Device, matches []match, nowMs int64) []*point {
	type pointKey struct{ rule, channel string }
	unused := make(map[pointKey]*point, len(d.points))
	for _, p := range d.points {
		unused[pointKey{p.rule.Name, p.channel.Name}] = p
	}
	points := make([]*point, len(matches))
	var addedIndexes []int
	for index, m := range matches {
		channel := &d.schema.Channels[m.channel]
		key := pointKey{m.rule.Name, channel.Name}
		p := unused[key]
		if p != nil && p.channel.HasSameMeaning(channel) {
			delete(unused, key)
			if p.rule != m.rule {
				p.forgetDelays()
			}
			if p.channel.Priority != channel.Priority {
				p.retireSource(source{d.installationID, p.channel.Priority}, nowMs)
			}
		} else {
			p, addedIndexes = &point{}, append(addedIndexes, index)
		}
		p.rule, p.channel = m.rule, channel
		p.column, points[index] = d.schema.LaneIndexes[m.channel], p
	}
	for _, p := range d.points {
		if unused[pointKey{p.rule.Name, p.channel.Name}] == p {
			d.removePoint(p, nowMs)
		}
	}
	for _, index := range addedIndexes {
		sample, originMs := host.GetLiveValue(d.deviceName, matches[index].channel)
		points[index].setLagLimits(e.lagLimits)
		points[index].start(&d.recorder, &sample, &liveContext{nowMs: nowMs, originMs: originMs})
	}
	return points
}

// start evaluates the stream's live value for a new point, if that value is fresh.
func (p *point) start(r *recorder, sample *Sample, context *liveContext) {
	p.lastMs = p.rule.createdMs
	// The stream's first frame is not overdue until the channel's value would be stale.
	p.staleAtMs, p.sampleCause = context.nowMs+p.staleAfterMs, CauseStale
	if sample.Quality != schema.Absent && context.nowMs < context.originMs+p.staleAfterMs {
		p.addLiveSample(r, sample, context)
	}
}

func (d *Device) removePoint(p *point, nowMs int64) {
	if p.status.GetState() != StateNormal {
		p.status = Status{Raise: p.status.Raise}
		d.record(p, EventRemoved, nowMs, Author{})
	}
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
