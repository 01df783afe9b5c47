package alarm

import (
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
func (d *Device) retirePoint(p *point, info *DeviceInfo, nowMs int64) bool {
	present := d.engine.rules.byName[p.rule.Name]
	// An earlier release states no positions, and its log must remove the point as that release did.
	if info.Schema == nil || info.Start.Lineage == 0 || present == nil || present.Set.Pattern != p.rule.Set.Pattern {
		return false
	}
	_, hasOtherUnit := info.Schema.FindChannel(p.channel.Name)
	if hasOtherUnit && !present.appliesTo(p.channel.Unit) {
		return false
	}
	if !p.isRetired() {
		p.channelIndex, d.retiredBefore = retiredIndex, info.Start
	}
	p.setRule(present)
	isKept := d.settled.IsBefore(d.retiredBefore) || p.status.IsUnacknowledged
	if isKept && hasOtherUnit {
		p.staleAtMs, p.sampleCause = math.MaxInt64, CauseOtherUnit
		p.setCause(&d.recorder, CauseOtherUnit, nowMs)
	}
	return isKept
}

// addRetiredPoints gives points to the channels of frame that were added and removed between two registrations.
func (d *Device) addRetiredPoints(frame *Frame) {
	end := frame.Positions.End
	if !d.settled.IsBefore(end) {
		return
	}
	var added []*point
	channels := frame.Schema.Lanes[frame.Priority].Channels
	for index := range channels {
		channel := &channels[index]
		if _, found := d.schema.FindChannel(channel.Name); found {
			continue
		}
		for _, r := range d.engine.rules.listDeviceRules(d.deviceName) {
			if r.Set.Pattern.Channel.Match(channel.Name) && r.appliesTo(channel.Unit) &&
				findRetiredPoint(d.listRetiredPoints(), r, channel.Name) < 0 {
				p := &point{rule: r, channel: channel, channelIndex: retiredIndex, end: d.settled}
				p.sampleCause = CauseStale
				p.setLagLimits(d.engine.lagLimits)
				added = append(added, p)
			}
		}
	}
	if len(added) > 0 {
		slices.SortStableFunc(added, func(a, b *point) int { return strings.Compare(a.rule.Name, b.rule.Name) })
		d.setPoints(append(d.points, added...))
		nextStart := position.Position{Lineage: end.Lineage, BootCount: end.BootCount + 1}
		d.retiredBefore = position.Max(d.retiredBefore, nextStart)
	}
}

// findRetiredPoint returns the index in retired of the point of r on the channel called name, or -1.
func findRetiredPoint(retired []*point, r *rule, name string) int {
	return slices.IndexFunc(retired, func(p *point) bool { return p.rule.Name == r.Name && p.channel.Name == name })
}

// HasExpiredPoints reports whether Engine.BindDevices can remove retired points. d can be nil.
func (d *Device) HasExpiredPoints() bool {
	return len(d.listRetiredPoints()) > 0 && !d.settled.IsBefore(d.retiredBefore)
}

// ListFormerGuards returns the guards that the backfill of retired points needs. d can be nil.
func (d *Device) ListFormerGuards() (guards []protocol.FormerGuards) {
	for _, p := range d.listRetiredPoints() {
		index := slices.IndexFunc(guards, func(g protocol.FormerGuards) bool { return g.Channel == p.channel.Name })
		if index < 0 {
			index, guards = len(guards), append(guards, protocol.FormerGuards{Channel: p.channel.Name})
		}
		thresholds := p.rule.appendThresholds(guards[index].Guards)
		guards[index].Guards = thresholds[:min(len(thresholds), schema.MaxGuardCount)]
	}
	return guards
}
