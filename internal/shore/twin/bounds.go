package twin

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// The aspects of a lane that change independently.
const (
	aspectLevel = iota
	aspectLease
	aspectShed
	aspectDecimation
	aspectCount
)

// cause identifies the announcement that last changed one aspect of a lane.
type cause struct {
	sequence            uint64
	timeMs, effectiveMs int64
	reason              schema.Reason
	decision            uint16
}

// laneBounds is what has been announced for a lane.
type laneBounds struct {
	LaneStatus
	overrides []schema.Override
	causes    [aspectCount]cause
	// crossingsMs holds, by level, the effective time of the last change between that level and the next. Below Level,
	// the next is announced from then on. From Level on, only earlier values can have had it.
	crossingsMs [schema.MaxLevel]int64
	// leaseStartMs is the effective time since which the lane has had a lease without interruption.
	leaseStartMs int64
}

// findOverride returns the override of the lane's channel at column, or an empty one.
func (b *laneBounds) findOverride(column int) schema.Override {
	return findOverride(b.overrides, column)
}

func findOverride(overrides []schema.Override, column int) schema.Override {
	index, found := slices.BinarySearchFunc(overrides, column, func(override schema.Override, column int) int {
		return cmp.Compare(override.Channel, column)
	})
	if !found {
		return schema.Override{}
	}
	return overrides[index]
}

// needsRestatement reports whether parameters can change what a watched condition makes of the lane's
// present values; see Batch.Restated.
func (b *laneBounds) needsRestatement(parameters *schema.Parameters) bool {
	if b.Shed && !parameters.Shed || b.Decimated != parameters.Decimated {
		return true
	}
	return b.Decimated && !slices.EqualFunc(b.overrides, parameters.Overrides, func(a, b schema.Override) bool {
		return a.Channel == b.Channel && slices.Equal(a.Guards, b.Guards)
	})
}

// getBound returns the bound of the channel at index in channels, which belongs to the lane.
func (b *laneBounds) getBound(channels *schema.Schema, index int) float64 {
	bound := channels.Channels[index].BoundAt(b.Level)
	if leaseBound := b.findOverride(channels.LaneIndexes[index]).LeaseBound; leaseBound > 0 {
		return min(bound, leaseBound)
	}
	return bound
}

// listChanges returns the bounds of a lane that differ between before and after.
func listChanges(channels *schema.Schema, priority schema.Priority, before, after *laneBounds) (changes []BoundChange) {
	for _, index := range channels.Lanes[priority].Indexes {
		if change := (BoundChange{
			index, before.getBound(channels, index), after.getBound(channels, index),
		}); change.Old != change.New {
			changes = append(changes, change)
		}
	}
	return changes
}

// announceParameters adopts the parameters of update, and returns an announcement for each
// difference. l.newestMs must include the update's rows, and previousNewestMs must not.
func (l *lane) announceParameters(update *LaneUpdate, previousNewestMs, nowMs int64) []Announcement {
	parameters := &update.Parameters
	hasSameLeases := slices.EqualFunc(l.overrides, parameters.Overrides, func(a, b schema.Override) bool {
		return a.Channel == b.Channel && a.LeaseBound == b.LeaseBound
	})
	afterRowsMs := cmp.Or(l.newestMs, nowMs) + 1
	announcer := announcer{
		bounds: &l.laneBounds, update: update, effectiveMs: afterRowsMs, previousNewestMs: previousNewestMs,
	}
	if len(update.Rows.Times) > 0 {
		announcer.effectiveMs = slices.Min(update.Rows.Times)
		announcer.repeatDecimation()
	}
	if hasSameLeases && l.LaneStatus == getLaneStatus(parameters) {
		l.overrides = parameters.Overrides
		announcer.repeatWidening()
		return announcer.announcements
	}
	if l.Shed && !parameters.Shed {
		announcer.addDecision(Resume, l.Level, nil)
	}
	if hasSameLeases {
		l.overrides = parameters.Overrides
	} else {
		announcer.changeLeases()
	}
	if parameters.Decimated != l.Decimated {
		announcer.changeDecimation()
	}
	if parameters.Level < l.Level {
		announcer.narrowTo(parameters.Level)
	} else if parameters.Level > l.Level {
		announcer.widenFrom(l.Level)
	}
	announcer.repeatWidening()
	if !l.Shed && parameters.Shed {
		announcer.effectiveMs = afterRowsMs
		announcer.addDecision(Shed, l.Level, nil)
	}
	l.Shed = parameters.Shed
	return announcer.announcements
}

// announcer moves a lane to the parameters of update, one aspect at a time.
type announcer struct {
	bounds        *laneBounds
	update        *LaneUpdate
	effectiveMs   int64
	announcements []Announcement
	// previousNewestMs is the lane's newest as-of time before the update, or 0.
	previousNewestMs int64
}

func (a *announcer) add(kind AnnouncementKind, changes []BoundChange) *Announcement {
	a.announcements = append(a.announcements, Announcement{
		EffectiveMs: a.effectiveMs, Kind: kind, Device: a.update.Device, Priority: a.update.Priority,
		OldLevel: a.bounds.Level, NewLevel: a.bounds.Level, Changes: changes,
	})
	return &a.announcements[len(a.announcements)-1]
}

// addDecision adds an announcement that the gateway's decision caused.
func (a *announcer) addDecision(kind AnnouncementKind, oldLevel uint8, changes []BoundChange) {
	added := a.add(kind, changes)
	added.OldLevel = oldLevel
	added.Reason = a.update.Parameters.Reason
	added.Decision = a.update.Parameters.Decision
}

// repeatDecimation announces decimation again if the update has a row from before its effective time, which a
// channel that lags or a frame without rows can cause.
func (a *announcer) repeatDecimation() {
	bounds, parameters := a.bounds, &a.update.Parameters
	if bounds.Decimated && parameters.Decimated && a.effectiveMs < bounds.causes[aspectDecimation].effectiveMs {
		a.addDecision(DecimationStart, bounds.Level, nil)
		bounds.causes[aspectDecimation].effectiveMs = a.effectiveMs
	}
}

func (a *announcer) changeLeases() {
	before := *a.bounds
	a.bounds.overrides = a.update.Parameters.Overrides
	changesByKind := map[AnnouncementKind][]BoundChange{}
	for _, change := range listChanges(a.update.Device.Schema, a.update.Priority, &before, a.bounds) {
		kind := LeaseStart
		if change.New > change.Old {
			kind = LeaseEnd
		}
		changesByKind[kind] = append(changesByKind[kind], change)
	}
	// The update's oldest row can precede a lease's start, or values that had no lease.
	if changes := changesByKind[LeaseEnd]; len(changes) > 0 {
		a.add(LeaseEnd, changes).EffectiveMs = max(a.effectiveMs, a.bounds.leaseStartMs)
	}
	if changes := changesByKind[LeaseStart]; len(changes) > 0 {
		effectiveMs := max(a.effectiveMs, a.previousNewestMs+1)
		a.add(LeaseStart, changes).EffectiveMs = effectiveMs
		if !slices.ContainsFunc(before.overrides, func(item schema.Override) bool { return item.LeaseBound > 0 }) {
			a.bounds.leaseStartMs = effectiveMs
		}
	}
}

// changeDecimation announces the start or the end of decimation.
func (a *announcer) changeDecimation() {
	a.bounds.Decimated = a.update.Parameters.Decimated
	kind, effectiveMs := DecimationEnd, max(a.effectiveMs, a.previousNewestMs+1)
	if a.bounds.Decimated {
		kind, effectiveMs = DecimationStart, a.effectiveMs
		if a.previousNewestMs != 0 && !a.bounds.Shed {
			effectiveMs = min(effectiveMs, a.previousNewestMs+1)
		}
	}
	a.addDecision(kind, a.bounds.Level, nil)
	a.announcements[len(a.announcements)-1].EffectiveMs = effectiveMs
	// recordCause runs only after the entry, which can hold the lane's next frame too.
	a.bounds.causes[aspectDecimation].effectiveMs = effectiveMs
}

// announceSchema returns the announcements for replacing the device's channel list with that of
// info. Each lane keeps its level and drops its leases until its next frame says otherwise.
func (d *deviceState) announceSchema(info *Device, nowMs int64) (announcements []Announcement) {
	if d.info == nil {
		return nil
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		announcements = d.appendRemovedLeaseEnd(announcements, info.Schema, priority)
		level, newestMs := d.lanes[priority].Level, int64(0)
		announcement := Announcement{
			Kind: Reconfigure, Device: info, Priority: priority, OldLevel: level, NewLevel: level,
		}
		for _, index := range info.Schema.Lanes[priority].Indexes {
			channel := &info.Schema.Channels[index]
			// An added channel counts as nominal before. Like one without a value, it starts after the lane's rows.
			change, asOfMs := BoundChange{index, channel.Bound, channel.BoundAt(level)}, int64(0)
			// The end of a lease is announced even if the new nominal bound equals the lease's.
			endsLease := false
			if oldIndex, found := d.info.Schema.FindChannel(channel.Name); found {
				oldLane, column := d.locateStream(oldIndex)
				change.Old, asOfMs = oldLane.getBound(d.info.Schema, oldIndex), oldLane.values[column].AsOfMs
				endsLease = change.Old < d.info.Schema.Channels[oldIndex].BoundAt(oldLane.Level)
			}
			if change.Old != change.New || endsLease {
				announcement.Changes = append(announcement.Changes, change)
				newestMs = max(newestMs, cmp.Or(asOfMs, d.lanes[priority].newestMs))
			}
		}
		if len(announcement.Changes) > 0 {
			announcement.EffectiveMs = cmp.Or(newestMs, nowMs) + 1
			announcements = append(announcements, announcement)
		}
	}
	return announcements
}

// appendRemovedLeaseEnd announces the end of the lane's leases on channels that next lacks. Reconfigure cannot name
// those, and they can return with a later list.
func (d *deviceState) appendRemovedLeaseEnd(
	dst []Announcement, next *schema.Schema, priority schema.Priority,
) []Announcement {
	source := &d.lanes[priority]
	changes := listChanges(d.info.Schema, priority, &source.laneBounds, &laneBounds{LaneStatus: source.LaneStatus})
	changes = slices.DeleteFunc(changes, func(change BoundChange) bool {
		_, found := next.FindChannel(d.info.Schema.Channels[change.Channel].Name)
		return found
	})
	if len(changes) == 0 {
		return dst
	}
	return append(dst, Announcement{
		EffectiveMs: max(source.newestMs+1, source.leaseStartMs), Kind: LeaseEnd, Device: d.info, Priority: priority,
		OldLevel: source.Level, NewLevel: source.Level, Changes: changes,
	})
}

func (b *laneBounds) recordCause(announcement *Announcement) {
	latest := cause{
		announcement.Sequence, announcement.TimeMs, announcement.EffectiveMs, announcement.Reason,
		announcement.Decision,
	}
	switch announcement.Kind {
	case Widen, Narrow:
		b.causes[aspectLevel] = latest
	case LeaseStart, LeaseEnd:
		b.causes[aspectLease] = latest
	case Shed, Resume:
		b.causes[aspectShed] = latest
	case DecimationStart, DecimationEnd:
		b.causes[aspectDecimation] = latest
	case Reconfigure:
	}
}

// appendActiveAnnouncements appends the announcements that lead from a nominal lane to the present one.
func (b *laneBounds) appendActiveAnnouncements(
	dst []Announcement, device *Device, priority schema.Priority,
) []Announcement {
	add := func(kind AnnouncementKind, aspect int, oldLevel uint8, changes []BoundChange) {
		origin := b.causes[aspect]
		dst = append(dst, Announcement{
			Sequence:    origin.sequence,
			TimeMs:      origin.timeMs,
			EffectiveMs: origin.effectiveMs,
			Kind:        kind,
			Device:      device,
			Priority:    priority,
			OldLevel:    oldLevel,
			NewLevel:    b.Level,
			Reason:      origin.reason,
			Decision:    origin.decision,
			Changes:     changes,
		})
	}
	widened := laneBounds{LaneStatus: b.LaneStatus}
	if b.Level > 0 {
		add(Widen, aspectLevel, 0, listChanges(device.Schema, priority, &laneBounds{}, &widened))
		// It stands for every step since level 0, because a slow channel's next reading can precede the last one.
		dst[len(dst)-1].EffectiveMs = b.crossingsMs[0]
	}
	if len(b.overrides) > 0 {
		if changes := listChanges(device.Schema, priority, &widened, b); len(changes) > 0 {
			add(LeaseStart, aspectLease, b.Level, changes)
		}
	}
	if b.Decimated {
		add(DecimationStart, aspectDecimation, b.Level, nil)
	}
	if b.Shed {
		add(Shed, aspectShed, b.Level, nil)
	}
	return dst
}
