package alarm

import "slices"

// A point is excluded when an edit takes its stream out of the rule. It is a retired point whose present revision has
// no rule. It follows its channel until the former revisions have evaluated their readings, and operators see it only
// while it is unacknowledged or silenced.

func (r *rule) selectsStream(device, channel string) bool {
	return r.Set.Pattern.Device.Match(device) && r.Set.Pattern.Channel.Match(channel)
}

// excludePoint gives p the rule present, which does not select its stream after editMs. It reports whether p stays.
func (d *Device) excludePoint(p *point, present *rule, info *DeviceInfo, nowMs, editMs int64) bool {
	if !p.isExcluded {
		d.newEvaluation(p).endRevision(p.rule, editMs)
	}
	d.newEvaluation(p).keepDescriptions(present)
	p.rule, p.channelIndex, p.isExcluded = present, retiredIndex, true
	if !p.status.IsUnacknowledged && !p.status.IsSilenced() {
		d.newEvaluation(p).endExcursion()
		d.removePoint(p, nowMs)
	} else if d.engine.HasVersion(episodesVersion) {
		d.clearExcludedAlarm(p, nowMs)
	}
	index, isListed := info.Schema.FindChannel(p.channel.Name)
	if isListed {
		p.channel = &info.Schema.Channels[index]
	} else if _, wasListed := d.schema.FindChannel(p.channel.Name); wasListed {
		d.retiredBefore = info.Start
	}
	return p.status.IsUnacknowledged || len(p.formerRules) > 0 && (isListed || d.settled.IsBefore(d.retiredBefore))
}

// clearExcludedAlarm leaves the alarm of p, which no rule evaluates, neither active nor undetermined.
func (d *Device) clearExcludedAlarm(p *point, nowMs int64) {
	if p.status.IsActive {
		eventCount := len(d.pending)
		p.updateLastSpan()
		d.newEvaluation(p).endExcursion()
		p.applyTransition(&d.recorder, transition{timeMs: nowMs}, false, raiseOrigin{})
		d.commentClear(eventCount, excludedComment)
	}
	p.setCause(&d.recorder, CauseNone, nowMs)
}

// endExcursion precedes the end of an excluded alarm, so that readings in transit do not raise its excursion again.
func (e *evaluation) endExcursion() {
	if e.status.IsActive {
		e.ensureTimeline()
		removal := decision{key: e.last.sortKey, isEdit: true}
		removal.key.revision, e.wasExcluded = e.revision, false
		e.timeline.appendDecision(&removal, e.recorder.engine)
	}
}

// addExclusion records that the rule did not select the stream at the reading with key.
func (e *evaluation) addExclusion(key *sortKey) {
	t, added := e.timeline, decision{key: *key, isExclusion: true}
	if t == nil {
		e.wasExcluded = true
		return
	}
	index := t.postponeEdits(&added, e.recorder.engine)
	if index > 0 && t.decisions[index-1].isExclusion && t.decisions[index-1].key.revision == key.revision {
		return
	}
	e.wasExcluded = e.wasExcluded || index == len(t.decisions)
	t.decisions = slices.Insert(t.decisions, index, added)
	e.noteInsertion(index)
}

func (t *timeline) hasOnlyExclusionsFrom(index int) bool {
	return !slices.ContainsFunc(t.decisions[index:], func(d decision) bool { return !d.isExclusion })
}

// bindExcludedColumn reports whether p is excluded and its channel is in the channel list. It then sets p.column.
func (d *Device) bindExcludedColumn(p *point) bool {
	index, isListed := d.schema.FindChannel(p.channel.Name)
	if isListed = isListed && p.isExcluded; isListed {
		p.column = d.schema.LaneIndexes[index]
	}
	return isListed
}

// HasExcludedPoints reports whether Engine.BindDevices can have excluded points to remove. d can be nil.
func (d *Device) HasExcludedPoints() bool {
	return slices.ContainsFunc(d.listRetiredPoints(), func(p *point) bool { return p.isExcluded })
}

// isSupervised reports whether the device's silence concerns a rule in force.
func (d *Device) isSupervised() bool {
	return slices.ContainsFunc(d.points, func(p *point) bool { return !p.isExcluded }) ||
		len(d.placeholders) > 0 && d.engine.HasVersion(episodesVersion)
}
