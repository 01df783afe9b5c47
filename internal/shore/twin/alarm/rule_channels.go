package alarm

import (
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// The channel of an expression rule holds that rule's result, and no measurement. So no wildcard selects it. A device
// and its backfill keep the channel for a time after the rule has changed.

// maxFormerRuleChannelCount limits Engine.formerRuleChannels.
const maxFormerRuleChannelCount = 1024

// ruleChannel identifies the channel of an expression rule.
type ruleChannel struct{ name, expression string }

// ruleChannelPolicy says what a rule's wildcard makes of the channels of expression rules. Release 0.5.0 selects them,
// and a rule of it that has no other stream is meant for them.
type ruleChannelPolicy uint8

const (
	skipRuleChannels ruleChannelPolicy = iota
	selectRuleChannels
	// selectUntilOtherStream is for a rule that can be from that release, and whose devices can still be unknown.
	selectUntilOtherStream
)

// setRules replaces the rules by byName.
func (e *Engine) setRules(byName map[string]*rule) {
	for _, name := range slices.Sorted(maps.Keys(e.rules.byName)) {
		former, next := ruleChannel{name, e.rules.byName[name].ChannelExpression}, byName[name]
		if former.expression != "" && (next == nil || next.ChannelExpression != former.expression) &&
			e.HasVersion(episodesVersion) {
			kept := slices.DeleteFunc(e.formerRuleChannels, func(c ruleChannel) bool { return c == former })
			kept = append(kept, former)
			e.formerRuleChannels = kept[max(len(kept)-maxFormerRuleChannelCount, 0):]
		}
	}
	e.formerRuleChannels = slices.DeleteFunc(e.formerRuleChannels, func(former ruleChannel) bool {
		// Unless a rule gives the devices a planned channel, their lists do.
		present := byName[former.name]
		return (present == nil || present.ChannelExpression == "") && e.isWatchedChannel(former.name)
	})
	for _, r := range byName {
		if r.ruleChannelPolicy == selectUntilOtherStream && e.hasOtherPlannedStream(r, byName) {
			r.ruleChannelPolicy = skipRuleChannels
		}
	}
	e.rules = e.newRuleSet(byName)
}

// hasOtherPlannedStream reports whether r selects a watched channel that is not that of a rule in byName.
func (e *Engine) hasOtherPlannedStream(r *rule, byName map[string]*rule) bool {
	return slices.ContainsFunc(e.watchedChannels, func(watched alarmrule.WatchedChannels) bool {
		return slices.ContainsFunc(watched.Channels, func(name string) bool {
			return r.Set.Pattern.Channel.Match(name) && (byName[name] == nil || byName[name].ChannelExpression == "")
		}) && slices.ContainsFunc(watched.Devices, r.Set.Pattern.Device.Match)
	})
}

func (e *Engine) isWatchedChannel(name string) bool {
	return slices.ContainsFunc(e.watchedChannels, func(watched alarmrule.WatchedChannels) bool {
		_, found := slices.BinarySearch(watched.Channels, name)
		return found
	})
}

// newRuleSet is the function of that name, with the channels that wildcards skip.
func (e *Engine) newRuleSet(byName map[string]*rule) ruleSet {
	set := newRuleSet(byName)
	if !e.HasVersion(episodesVersion) {
		return set
	}
	set.ruleChannels = map[ruleChannel]bool{}
	for _, former := range e.formerRuleChannels {
		set.ruleChannels[former] = true
	}
	for name, r := range byName {
		if r.ChannelExpression != "" {
			set.ruleChannels[ruleChannel{name, r.ChannelExpression}] = true
		}
	}
	return set
}

// hidesChannel reports whether r skips channel, even if its pattern matches.
func (s *ruleSet) hidesChannel(r *rule, channel *schema.Channel) bool {
	return r.ruleChannelPolicy == skipRuleChannels && !r.Set.Pattern.Channel.IsLiteral() && s.isRuleChannel(channel)
}

func (s *ruleSet) isRuleChannel(channel *schema.Channel) bool {
	return channel.IsComputed() && s.ruleChannels[ruleChannel{channel.Name, channel.Expression}]
}

// hideRuleChannels makes wildcards skip the channels of expression rules from now on, unless they have no other stream.
func (e *Engine) hideRuleChannels(devices []DeviceInfo) {
	for _, r := range e.rules.byName {
		r.ruleChannelPolicy = selectUntilOtherStream
	}
	e.setRules(e.rules.byName)
	e.updateRuleChannelPolicies(devices)
	for _, info := range devices {
		for _, m := range e.rules.listMatches(info.Name, info.Schema) {
			if m.rule.ruleChannelPolicy == selectUntilOtherStream {
				m.rule.ruleChannelPolicy = selectRuleChannels
			}
		}
	}
}

// updateRuleChannelPolicies ends selectUntilOtherStream for each rule that has another stream on devices. It reports
// whether that can have taken a stream from any other device.
func (e *Engine) updateRuleChannelPolicies(devices []DeviceInfo) (isChanged bool) {
	for _, info := range devices {
		for _, m := range e.rules.listMatches(info.Name, info.Schema) {
			if m.rule.ruleChannelPolicy == selectUntilOtherStream &&
				!e.rules.isRuleChannel(&info.Schema.Channels[m.channel]) {
				m.rule.ruleChannelPolicy, e.rules.lastSchema = skipRuleChannels, nil
				isChanged = isChanged || len(e.rules.ruleChannels) > 0 && !m.rule.Set.Pattern.Channel.IsLiteral()
			}
		}
	}
	return isChanged
}
