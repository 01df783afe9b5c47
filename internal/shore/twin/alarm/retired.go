package alarm

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// A point is retired when its channel leaves the channel list, or gets a unit that the rule cannot compare. It stays
// until backfill has brought the channel's earlier readings, and an operator has acknowledged its last raise.
// Meanwhile the rule has no other point on a channel with that name.

// retiredIndex is the channelIndex of a retired point, so that it follows the others in Device.points.
const retiredIndex = math.MaxInt32

func (p *point) isRetired() bool { return p.channelIndex == retiredIndex }

// listRetiredPoints returns the end of d.points. d can be nil.
func (d *Device) listRetiredPoints() []*point { return d.listChannelPoints(retiredIndex) }

// retirePoint reports whether p, which no match in the channel list of info continues, stays as a retired point.
func (d *Device) retirePoint(p *point, info *DeviceInfo, nowMs, editMs int64) bool {
	present := d.engine.rules.byName[p.rule.Name]
	// An earlier release states no positions, and its log must remove the point as that release did.
	if info.Schema == nil || info.Start.Lineage == 0 || present == nil ||
		present.Set.Pattern != p.rule.Set.Pattern && !d.engine.HasVersion(5) {
		return false
	}
	if !present.selectsStream(d.deviceName, p.channel.Name) {
		return d.excludePoint(p, present, info, nowMs, editMs)
	}
	index, hasOtherUnit := info.Schema.FindChannel(p.channel.Name)
	if rules := &d.engine.rules; rules.hidesChannel(present, p.channel) {
		return false
	} else if hasOtherUnit && rules.hidesChannel(present, &info.Schema.Channels[index]) {
		// The channel of an expression rule has only taken the name.
		hasOtherUnit = false
	}
	if hasOtherUnit && !present.appliesTo(p.channel.Unit) && !d.hasFormerUnit(p, present) {
		return false
	}
	if !p.isRetired() {
		p.channelIndex, d.retiredBefore = retiredIndex, info.Start
	}
	isKept := d.settled.IsBefore(d.retiredBefore) || p.status.IsUnacknowledged
	if isKept && hasOtherUnit {
		p.staleAtMs, p.sampleCause = math.MaxInt64, CauseOtherUnit
		p.setCause(&d.recorder, CauseOtherUnit, nowMs)
	}
	if isKept {
		d.newEvaluation(p).setRule(present, editMs)
	}
	return isKept
}

// hasFormerUnit reports whether p has readings or a raise in a unit that an edit has taken from its rule, which is now
// present.
func (d *Device) hasFormerUnit(p *point, present *rule) bool {
	unit := p.channel.Unit
	return d.engine.HasVersion(5) && !present.appliesTo(unit) &&
		(p.rule.appliesTo(unit) || p.hasFormerRule(unit) || p.status.IsUnacknowledged || p.status.IsActive)
}

// FormerLane is a lane of an earlier channel list, whose backfill is about to start.
type FormerLane struct {
	Channels []schema.Channel
	// Boot is a position of the start that wrote the rows. Settled is the device's last checkpoint.
	Boot, Settled position.Position
}

// AddRetiredPoints gives points to the channels of lane that existed, in a rule's unit, only between two registrations
// of the device. It reports whether it has added one with guards, which the device then lacks.
func (e *Engine) AddRetiredPoints(host Host, info DeviceInfo, lane *FormerLane, nowMs int64) (needsGuards bool) {
	nextStart := position.Position{Lineage: lane.Boot.Lineage, BootCount: lane.Boot.BootCount + 1}
	if lane.Boot.SharesBoot(info.Start) && info.Start.Index > 0 {
		nextStart = info.Start
	}
	// An earlier release states no positions, and its log must be applied as that release did.
	if info.Schema == nil || lane.Boot.Lineage == 0 || !lane.Settled.IsBefore(nextStart) {
		return false
	}
	var added []*point
	var unlisted []*schema.Channel
	rules, retired := e.rules.listDeviceRules(info.Name), e.GetDevice(info.Name).listRetiredPoints()
	for index := range lane.Channels {
		channel := &lane.Channels[index]
		presentIndex, isListed := info.Schema.FindChannel(channel.Name)
		if !isListed {
			unlisted = append(unlisted, channel)
		}
		for _, r := range rules {
			if !r.Set.Pattern.Channel.Match(channel.Name) || e.rules.hidesChannel(r, channel) {
				continue
			}
			r.firstUnit = cmp.Or(r.firstUnit, channel.Unit)
			if r.appliesTo(channel.Unit) && findRetiredPoint(retired, r, channel.Name) < 0 &&
				(!isListed || e.HasVersion(5) && !r.canCompare(channel, &info.Schema.Channels[presentIndex])) {
				added = append(added, newRetiredPoint(info.Name, r, channel))
			}
		}
	}
	if added = append(added, e.newExcludedPoints(info.Name, unlisted)...); len(added) == 0 {
		return false
	}
	slices.SortStableFunc(added, compareRuleNames)
	d := e.addDevice(info, nowMs)
	d.schema, d.settled = info.Schema, position.Max(d.settled, lane.Settled)
	d.retiredBefore = position.Max(d.retiredBefore, nextStart)
	for _, p := range added {
		p.end, needsGuards = lane.Settled, needsGuards || p.channel.NeedsGuards()
		d.replacePresentPoint(p)
		d.continuePlaceholder(p)
	}
	d.setPoints(append(d.points, added...))
	d.setLagLimits(e.lagLimits)
	host.SetAlarms(info.Name, d)
	return needsGuards
}

// newRetiredPoint returns the point of r on a channel of device that only backfill has.
func newRetiredPoint(device string, r *rule, channel *schema.Channel) *point {
	p := &point{rule: r, channel: channel, channelIndex: retiredIndex, sampleCause: CauseStale}
	p.adoptHistory(device)
	return p
}

// repeatsSettledRows reports whether a restarted device or an older copy of its disk sends frame again, after the point
// that has evaluated it was removed with its channel. The channel can have returned since.
func (e *evaluation) repeatsSettledRows(frame *Frame) bool {
	mayRepeat := e.isRetired() || frame.Positions.IsBackfill && e.recorder.engine.HasVersion(episodesVersion)
	return mayRepeat && !e.timeline.spans[0].End.IsBefore(frame.Positions.End) && frame.PendingRows.IsEmpty() &&
		frame.UnexpectedRows.IsEmpty() && frame.ReturnedRows.IsEmpty() && e.recorder.engine.HasVersion(6)
}

// keepStateOfRemovedPoint precedes a frame of which e has no reading, although a checkpoint has passed its rows. An
// older copy of the disk returns them, and the point that was removed with its channel has evaluated later ones. So
// they raise late alarms, which can be repeats, and leave the state as it is.
func (e *evaluation) keepStateOfRemovedPoint(frame *Frame) {
	first, end := &e.timeline.spans[0], frame.Positions.End
	if e.isRetired() && frame.Positions.IsBackfill && frame.PendingRows.IsEmpty() && end.IsBefore(first.End) &&
		first.last.end.IsBefore(end) && e.recorder.engine.HasVersion(episodesVersion) {
		e.timeline.repeatState(first.End)
		e.hasUnorderedSample = true
	}
}

func compareRuleNames(a, b *point) int { return strings.Compare(a.rule.Name, b.rule.Name) }

// replacePresentPoint removes any point that the rule of retired has on its channel's name, in another unit. Operators
// see retired in its place.
func (d *Device) replacePresentPoint(retired *point) {
	if index := findRetiredPoint(d.points, retired.rule, retired.channel.Name); index >= 0 {
		retired.status, retired.chatter = d.points[index].status, d.points[index].chatter
		retired.staleAtMs, retired.sampleCause = math.MaxInt64, CauseOtherUnit
		d.points = slices.Delete(d.points, index, index+1)
	}
}

// findRetiredPoint returns the index in retired of the point of r on the channel called name, or -1.
func findRetiredPoint(retired []*point, r *rule, name string) int {
	return slices.IndexFunc(retired, func(p *point) bool { return p.rule.Name == r.Name && p.channel.Name == name })
}

// HasExpiredPoints reports whether Engine.BindDevices can remove retired points. d can be nil.
func (d *Device) HasExpiredPoints() bool {
	return len(d.listRetiredPoints()) > 0 && !d.settled.IsBefore(d.retiredBefore) || d.HasExcludedPoints()
}

// ListFormerGuards returns the guards that the backfill of retired points needs. d can be nil.
func (d *Device) ListFormerGuards() (guards []protocol.FormerGuards) {
	for _, p := range d.listRetiredPoints() {
		if p.isExcluded && len(p.formerRules) == 0 {
			continue
		}
		index := slices.IndexFunc(guards, func(g protocol.FormerGuards) bool { return g.Channel == p.channel.Name })
		if index < 0 {
			index, guards = len(guards), append(guards, protocol.FormerGuards{Channel: p.channel.Name})
		}
		thresholds := p.appendAllThresholds(guards[index].Guards)
		guards[index].Guards = thresholds[:min(len(thresholds), schema.MaxGuardCount)]
	}
	return guards
}
