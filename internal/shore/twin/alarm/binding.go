package alarm

import (
	"cmp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
)

// binding is the application of the rules to one device.
type binding struct {
	device  *Device
	info    DeviceInfo
	matches []match
	// excluded holds the new points for the channels that only former revisions of a rule select.
	excluded []*point
	// unmatched holds the rules that need a placeholder.
	unmatched []*rule
	isChanged bool
	// isEdit means that the rules have changed, and not the device.
	isEdit bool
}

// BindDevices applies the rules to devices that are new or have a new channel list. A nil Schema removes
// the device. A point keeps its state while its rule's name stays, and the rule can compare the channel's samples.
func (e *Engine) BindDevices(host Host, infos []DeviceInfo, nowMs int64) {
	isChanged := e.updateRuleChannelPolicies(infos)
	if e.bindRules(host, infos, nowMs, 0, false); isChanged {
		e.bindRules(host, host.ListDevices(), nowMs, 0, false)
	}
}

// bindRules is BindDevices or, if isEdit, follows a change of the rules, which covers the readings after editMs.
func (e *Engine) bindRules(host Host, infos []DeviceInfo, nowMs, editMs int64, isEdit bool) {
	var bindings []binding
	for _, info := range infos {
		matches := e.rules.listMatches(info.Name, info.Schema)
		// Devices share the rules, so the parallel tasks below only read them.
		for _, m := range matches {
			m.rule.firstUnit = cmp.Or(m.rule.firstUnit, info.Schema.Channels[m.channel].Unit)
		}
		var excluded []*point
		if !isEdit && info.Schema != nil && len(e.rules.withFormerPatterns) > 0 {
			excluded = e.newExcludedPoints(info.Name, e.listNewChannels(host, info))
		}
		unmatched := e.listUnmatchedRules(info)
		if len(matches)+len(excluded)+len(unmatched) > 0 || e.GetDevice(info.Name) != nil {
			isNew := e.GetDevice(info.Name) == nil
			d := e.addDevice(info, nowMs)
			if isNew && isEdit && e.link.status.IsActive && e.HasVersion(episodesVersion) {
				// An edit is no sign of life, so it must not clear the link alarm.
				d.heardMs = min(findNewestOriginMs(host.GetStreams(info.Name), info.Schema), nowMs)
			}
			bindings = append(bindings, binding{
				device: d, info: info, matches: matches, excluded: excluded, unmatched: unmatched, isEdit: isEdit,
			})
		}
	}
	host.RunParallel(len(bindings), func(index int) {
		b := &bindings[index]
		b.isChanged = b.device.schema != b.info.Schema ||
			!slices.EqualFunc(b.device.points, b.matches, func(p *point, m match) bool {
				return p.rule == m.rule && p.channelIndex == m.channel
			})
		streams := host.GetStreams(b.info.Name)
		if b.isChanged {
			e.replacePoints(streams, b, nowMs, editMs)
		}
		if len(b.excluded) > 0 {
			b.device.setPoints(append(b.device.points, b.excluded...))
		}
		b.device.replacePlaceholders(b.unmatched, nowMs)
		for _, p := range b.device.points {
			previousMs := p.staleAfterMs
			if p.setLagLimits(e.lagLimits); p.staleAfterMs != previousMs && !p.isRetired() {
				b.device.newEvaluation(p).followValue(new(streams.GetLiveValue(p.channelIndex)), nowMs)
			}
		}
		if len(b.device.points)+len(b.device.placeholders) > 0 {
			b.device.setLagLimits(e.lagLimits)
		}
	})
	for _, b := range bindings {
		d := b.device
		if !d.isSupervised() {
			d.removePoint(d.silence, nowMs)
		}
		if len(d.points)+len(d.placeholders) == 0 {
			index, _ := e.findDevice(d.deviceName)
			e.devices = slices.Delete(e.devices, index, index+1)
			host.SetAlarms(d.deviceName, nil)
		} else if b.isChanged {
			host.SetAlarms(d.deviceName, d)
		}
		e.CollectEvents(d)
	}
}

// addDevice returns the Device of info, which it creates if there is none.
func (e *Engine) addDevice(info DeviceInfo, nowMs int64) *Device {
	index, found := e.findDevice(info.Name)
	if !found {
		e.devices = slices.Insert(e.devices, index, &Device{
			recorder: recorder{deviceName: info.Name, engine: e, isChanged: true},
			silence:  &point{rule: deviceRule},
		})
	}
	d := e.devices[index]
	if d.isAbsent() {
		if d.heardMs = nowMs; e.link.status.IsActive && e.HasVersion(5) {
			d.lastSilentMs = nowMs
		}
	}
	return d
}

// findNewestOriginMs returns the latest LiveValue.OriginMs of channels, or 0.
func findNewestOriginMs(streams Streams, channels *schema.Schema) (originMs int64) {
	for index := range channels.Channels {
		originMs = max(originMs, streams.GetLiveValue(index).OriginMs)
	}
	return originMs
}

// replacePoints gives the device of b the points of its matches, and retires or removes its other ones.
func (e *Engine) replacePoints(streams Streams, b *binding, nowMs, editMs int64) {
	d, info, matches, channels := b.device, &b.info, b.matches, b.info.Schema
	points, isKept := make([]*point, len(matches)), make([]bool, len(d.points))
	addedCount := len(matches)
	for index, m := range matches {
		if oldIndex, found := d.findPoint(channels, m, index); found &&
			d.canContinue(d.points[oldIndex], m.rule, &channels.Channels[m.channel]) {
			points[index], isKept[oldIndex] = d.points[oldIndex], true
			addedCount--
		}
	}
	var retired []*point
	for index, p := range d.points {
		switch {
		case isKept[index]:
		case d.retirePoint(p, info, nowMs, editMs):
			retired = append(retired, p)
		default:
			d.removePoint(p, nowMs)
		}
	}
	added := make([]point, addedCount)
	for index, m := range matches {
		if p := points[index]; p != nil {
			hasReturned := p.isRetired() || !m.rule.canCompare(p.channel, &channels.Channels[m.channel])
			if hasReturned {
				p.staleAtMs, p.sampleCause = nowMs+p.staleAfterMs, CauseStale
			}
			isEdited := d.newEvaluation(p).setRule(m.rule, editMs)
			if p.bind(channels, m); isEdited || hasReturned || p.canAdoptDescription() {
				p.setLagLimits(e.lagLimits)
				d.newEvaluation(p).followValue(new(streams.GetLiveValue(m.channel)), nowMs)
			}
			continue
		}
		if findRetiredPoint(retired, m.rule, channels.Channels[m.channel].Name) >= 0 {
			continue
		}
		p := &added[0]
		points[index], added = p, added[1:]
		p.bind(channels, m)
		p.setLagLimits(e.lagLimits)
		d.continuePlaceholder(p)
		value := streams.GetLiveValue(m.channel)
		if p.asOfMs = value.TimeMs; !b.isEdit && e.HasVersion(episodesVersion) {
			// The stream has returned, and the alarm that was removed with it has evaluated this reading.
			value.Quality = schema.Absent
		}
		d.newEvaluation(p).startRevisions(editMs)
		d.newEvaluation(p).start(&value, nowMs)
	}
	d.schema = channels
	d.setPoints(append(slices.DeleteFunc(points, func(p *point) bool { return p == nil }), retired...))
}

// canContinue reports whether p can become the point of r on channel, which have the names of its own.
func (d *Device) canContinue(p *point, r *rule, channel *schema.Channel) bool {
	return r.canCompare(p.channel, channel) || r.appliesTo(channel.Unit) && d.hasFormerUnit(p, r)
}

// findPoint returns the index of the point with the names that m has on channels. That is mostly likelyIndex.
func (d *Device) findPoint(channels *schema.Schema, m match, likelyIndex int) (index int, found bool) {
	channel, oldChannelIndex := &channels.Channels[m.channel], m.channel
	if len(d.points) == 0 {
		return 0, false
	}
	if channels == d.schema && likelyIndex < len(d.points) && d.points[likelyIndex].channelIndex == m.channel &&
		d.points[likelyIndex].rule.Name == m.rule.Name {
		return likelyIndex, true
	}
	retired := d.listRetiredPoints()
	if index := findRetiredPoint(retired, m.rule, channel.Name); index >= 0 {
		return len(d.points) - len(retired) + index, true
	}
	if channels != d.schema {
		oldChannelIndex, found = d.schema.FindChannel(channel.Name)
		if !found {
			return 0, false
		}
	}
	return slices.BinarySearchFunc(d.points, m.rule.Name, func(p *point, name string) int {
		if p.channelIndex != oldChannelIndex {
			return p.channelIndex - oldChannelIndex
		}
		return strings.Compare(p.rule.Name, name)
	})
}

func (p *point) bind(channels *schema.Schema, m match) {
	p.rule, p.channel = m.rule, &channels.Channels[m.channel]
	p.channelIndex, p.column = m.channel, channels.LaneIndexes[m.channel]
}
