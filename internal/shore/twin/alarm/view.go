package alarm

import (
	"iter"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// View holds a site's rules and alarms as of one log entry. It is immutable, so no reader delays the state machine.
// Consecutive views share each DeviceView and each Alarm that has not changed.
type View struct {
	// Sequence is that of the journal's newest event.
	Sequence uint64
	// Devices is ordered by name. The first has no name, and holds the link alarm.
	Devices []*DeviceView
	// OutOfService is ordered by device.
	OutOfService []OutOfService
	rules        map[string]*rule
}

// DeviceView is the part of a View for one device.
type DeviceView struct {
	Name string
	// Alarms holds those that the journal shows as not normal.
	Alarms []*Alarm
	// points starts with the built-in alarm.
	points     []pointView
	staleCount int
}

type pointView struct {
	rule    *rule
	channel *schema.Channel
	// alarm is nil if the point has had no event.
	alarm *Alarm
	// journalCause is the alarm's Cause as the journal has it, which can lack CauseStale.
	journalCause                   Cause
	isStale, isRetired, isExcluded bool
}

func describeAlarm(device string, r *rule, channel *schema.Channel, status Status) Alarm {
	alarm := r.describe()
	if status.IsActive || status.IsUnacknowledged {
		alarm.setDescription(status.Raise.former)
	}
	status.Raise.former = description{}
	alarm.Device, alarm.Status = device, status
	if channel != nil {
		alarm.Channel, alarm.Unit = channel.Name, channel.Unit
	}
	return alarm
}

// Publish returns the View at the end of the log entry with cluster time nowMs, after TakeEvents. It returns the
// previous one if nothing has changed.
func (e *Engine) Publish(nowMs int64) *View {
	isChanged := e.publish(e.link, nil, nil, nowMs) || len(e.view.Devices) != 1+len(e.devices)
	for _, d := range e.devices {
		// A stream turns fresh with its frame. Advance finds those that turn stale.
		if !d.isChanged && d.heardMs == nowMs && d.view.staleCount > 0 {
			for index := range d.points {
				d.checkPublishedStaleness(index, nowMs)
			}
		}
		isChanged = d.publish(d.silence, d.points, d.placeholders, nowMs) || isChanged
	}
	if !isChanged && e.view.Sequence == e.sequence {
		return e.view
	}
	devices := append(make([]*DeviceView, 0, 1+len(e.devices)), e.recorder.view)
	for _, d := range e.devices {
		devices = append(devices, d.view)
	}
	e.view = &View{Sequence: e.sequence, Devices: devices, OutOfService: e.outOfService, rules: e.rules.byName}
	return e.view
}

func (p *point) isStale(nowMs int64) bool {
	return p.channel != nil && !p.isExcluded && (nowMs >= p.staleAtMs || p.sampleCause == CauseStale)
}

// checkPublishedStaleness compares the point at index with the device's view.
func (d *Device) checkPublishedStaleness(index int, nowMs int64) {
	d.isChanged = d.isChanged || d.points[index].isStale(nowMs) != d.view.points[1+index].isStale
}

// publish reports whether it has replaced r.view.
func (r *recorder) publish(builtIn *point, points, placeholders []*point, nowMs int64) bool {
	if r.view != nil && !r.isChanged {
		return false
	}
	points = append(slices.Clip(points), placeholders...)
	var previous []pointView
	if r.view != nil {
		previous = r.view.points
	}
	view := &DeviceView{Name: r.deviceName, points: make([]pointView, 1+len(points))}
	for index := range view.points {
		p, published := builtIn, &view.points[index]
		if index > 0 {
			p = points[index-1]
		}
		*published = pointView{
			rule: p.rule, channel: p.channel, isStale: p.isStale(nowMs), isRetired: p.isRetired(),
			isExcluded: p.isExcluded,
		}
		status := r.getShownStatus(p)
		isShown := status.GetState() != StateNormal
		if published.isStale {
			view.staleCount++
		}
		if status == (Status{}) {
			continue
		}
		if published.journalCause = status.Cause; published.isStale {
			status.Cause = CauseStale
		}
		alarm := describeAlarm(r.deviceName, p.rule, p.channel, status)
		if index < len(previous) && previous[index].alarm != nil && *previous[index].alarm == alarm {
			published.alarm = previous[index].alarm
		} else {
			published.alarm = new(alarm)
		}
		if isShown {
			view.Alarms = append(view.Alarms, published.alarm)
		}
	}
	r.view, r.isChanged = view, false
	return true
}

// IterateAlarms yields the selected alarms that the journal shows as not normal, or with includesAll every one. They
// are ordered by device, channel index and rule. The alarm of a stale stream is undetermined.
func (v *View) IterateAlarms(selection Selection, includesAll bool) iter.Seq[*Alarm] {
	return func(yield func(*Alarm) bool) {
		var channels channelFilter
		for _, d := range v.Devices {
			if !includesAll && len(d.Alarms) == 0 || !channels.selectDevice(selection, d.Name) {
				continue
			}
			alarms := d.Alarms
			if includesAll {
				alarms = d.listAllAlarms()
			}
			for _, alarm := range alarms {
				if channels.includes(alarm.Channel) && !yield(alarm) {
					return
				}
			}
		}
	}
}

// ListJournaledAlarms returns the selected alarms that are not normal, as their last events show them. Later events
// keep these current.
func (v *View) ListJournaledAlarms(selection Selection) (alarms []*Alarm) {
	var channels channelFilter
	for _, d := range v.Devices {
		if len(d.Alarms) == 0 || !channels.selectDevice(selection, d.Name) {
			continue
		}
		for _, p := range d.points {
			if p.alarm != nil && p.alarm.Cause != p.journalCause {
				p.alarm = new(*p.alarm)
				p.alarm.Cause = p.journalCause
			}
			if p.alarm != nil && p.alarm.GetState() != StateNormal && channels.includes(p.alarm.Channel) {
				alarms = append(alarms, p.alarm)
			}
		}
	}
	return alarms
}

func (d *DeviceView) listAllAlarms() []*Alarm {
	if d.Name != "" && !slices.ContainsFunc(d.points[1:], func(p pointView) bool { return !p.isExcluded }) {
		return d.Alarms
	}
	alarms := make([]*Alarm, 0, len(d.points))
	for _, p := range d.points {
		if p.isExcluded && !slices.Contains(d.Alarms, p.alarm) {
			continue
		}
		if p.alarm == nil {
			p.alarm = new(describeAlarm(d.Name, p.rule, p.channel, Status{}))
			if p.isStale {
				p.alarm.Cause = CauseStale
			}
		}
		alarms = append(alarms, p.alarm)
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
func (v *View) ListRules() (rules []RuleStatus) {
	streamCounts := map[*rule]int{}
	for _, d := range v.Devices {
		for _, p := range d.points {
			if !p.isRetired {
				streamCounts[p.rule]++
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(v.rules)) {
		r := v.rules[name]
		rules = append(rules, RuleStatus{r.Rule, r.isPlanned, streamCounts[r]})
	}
	return rules
}

// IsRuleChannel reports whether channel is that of a present expression rule.
func (v *View) IsRuleChannel(channel *schema.Channel) bool {
	r := v.rules[channel.Name]
	return r != nil && channel.IsComputed() && r.ChannelExpression == channel.Expression
}
