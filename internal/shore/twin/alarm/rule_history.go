package alarm

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// Rows can arrive long after an edit for a stream that had no point then: of a device that had not registered, or of a
// channel list that the twins had not seen. No checkpoint rules that out, so a rule keeps its own former revisions, and
// each point that a channel list creates starts with them.

// evaluatesLike reports whether r and other give every reading the same result.
func (r *rule) evaluatesLike(other *rule) bool {
	return r.Condition == other.Condition && r.Deadband == other.Deadband && r.OnDelay == other.OnDelay &&
		r.OffDelay == other.OffDelay && r.RequiresMeasured == other.RequiresMeasured &&
		r.ChannelExpression == other.ChannelExpression
}

// inheritHistory continues the revisions of old, which r replaces for the readings after editMs.
func (e *Engine) inheritHistory(r, old *rule, editMs int64) {
	switch r.history = old.history; {
	case editMs == 0:
	case !r.evaluatesLike(old):
		former := e.newFormerRule(old, editMs)
		former.rule = &rule{Compiled: old.Compiled, firstUnit: old.firstUnit}
		r.history = appendFormerRule(slices.Clone(old.history), former)
	case r.getDescription() == old.getDescription():
		r.formerDescriptions = old.formerDescriptions
	case e.HasVersion(episodesVersion):
		r.formerDescriptions = old.listDescriptions(editMs)
	}
}

// hasFormerPattern reports whether a former revision of r can select a stream that r does not.
func (r *rule) hasFormerPattern() bool {
	return slices.ContainsFunc(r.history, func(f formerRule) bool {
		return f.rule != nil && f.rule.Set.Pattern != r.Set.Pattern
	})
}

// hasExcluded reports whether only former revisions of r select a stream.
func (r *rule) hasExcluded(device, channel string) bool {
	return !r.selectsStream(device, channel) && slices.ContainsFunc(r.history, func(f formerRule) bool {
		return f.rule != nil && f.rule.selectsStream(device, channel)
	})
}

// adoptHistory gives a new point of device the former revisions of its rule.
func (p *point) adoptHistory(device string) {
	p.revision, p.formerRules = uint32(len(p.rule.history)), slices.Clone(p.rule.history)
	for index, former := range p.formerRules {
		p.formerRules[index].rule = nil
		if r := former.rule; r != nil && r.selectsStream(device, p.channel.Name) {
			p.formerRules[index].rule = &rule{Compiled: r.Compiled, firstUnit: cmp.Or(r.firstUnit, p.channel.Unit)}
		}
	}
}

// listNewChannels returns the channels of info that the Engine cannot have evaluated: those that its Device lacks or,
// without one, those that were never live.
func (e *Engine) listNewChannels(host Host, info DeviceInfo) (channels []*schema.Channel) {
	d, streams := e.GetDevice(info.Name), host.GetStreams(info.Name)
	for index := range info.Schema.Channels {
		channel := &info.Schema.Channels[index]
		isKnown := streams.GetLiveValue(index).TimeMs != 0
		if d != nil && !d.isAbsent() {
			_, isKnown = d.schema.FindChannel(channel.Name)
		}
		if !isKnown {
			channels = append(channels, channel)
		}
	}
	return channels
}

// newExcludedPoints returns the points that device lacks for the rules that have excluded one of channels.
func (e *Engine) newExcludedPoints(device string, channels []*schema.Channel) (points []*point) {
	retired := e.GetDevice(device).listRetiredPoints()
	for _, r := range e.rules.withFormerPatterns {
		for _, channel := range channels {
			if r.hasExcluded(device, channel.Name) && findRetiredPoint(retired, r, channel.Name) < 0 &&
				!e.rules.ruleChannels[ruleChannel{channel.Name, channel.Expression}] {
				p := newRetiredPoint(device, r, channel)
				p.isExcluded, points = true, append(points, p)
			}
		}
	}
	slices.SortStableFunc(points, compareRuleNames)
	return points
}
