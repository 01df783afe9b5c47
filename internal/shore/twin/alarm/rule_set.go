package alarm

import (
	"cmp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/pattern"
)

type rule struct {
	*alarmrule.Compiled
	isPlanned bool
	// createdMs is the cluster time at which the name got its first rule, or 0 in a new site's first plan. Earlier
	// readings raise no late alarm.
	createdMs int64
	// firstUnit is that of the first stream with a unit that the rule has met. It stands in for the condition's.
	firstUnit string
	// history holds the former revisions, the oldest first. It is immutable.
	history []formerRule
	// formerDescriptions holds those of the present revision, the oldest first. It is immutable.
	formerDescriptions []datedDescription
	// overridden is nil unless the rule is planned, and has replaced one of a Command.
	overridden        *overriddenRule
	ruleChannelPolicy ruleChannelPolicy
}

// overriddenRule is a rule of a Command, which returns when the plan drops its name.
type overriddenRule struct {
	definition alarmrule.Rule
	firstUnit  string
}

// appliesTo reports whether the rule's thresholds can be compared with a stream that has unit.
func (r *rule) appliesTo(unit string) bool {
	if r.Set.Unit == "" {
		return unit == "" || schema.IsSameUnit(unit, r.firstUnit)
	}
	return r.Set.AppliesTo(unit)
}

// findMismatch returns why the rule cannot evaluate the samples of channel, or CauseNone.
func (r *rule) findMismatch(channel *schema.Channel) Cause {
	switch {
	case !r.AcceptsExpression(channel):
		return CauseOtherRevision
	case !r.appliesTo(channel.Unit):
		return CauseOtherUnit
	}
	return CauseNone
}

// canCompare reports whether the samples of two definitions of a channel are one sequence for the rule.
func (r *rule) canCompare(a, b *schema.Channel) bool {
	return a.HasSameMeaning(b) || a.Name == b.Name && r.appliesTo(a.Unit) && r.appliesTo(b.Unit)
}

// inherit continues old, which has the same name. The unit stays unless the condition selects other streams.
func (r *rule) inherit(old *rule) {
	r.createdMs = old.createdMs
	if r.Set.Pattern == old.Set.Pattern {
		r.firstUnit, r.ruleChannelPolicy = cmp.Or(old.Set.Unit, old.firstUnit), old.ruleChannelPolicy
	}
}

// FindInheritedUnit returns the unit that definition takes over if it replaces the rule with its name.
func (e *Engine) FindInheritedUnit(definition *alarmrule.Compiled) string {
	r := rule{Compiled: definition}
	if old := e.rules.byName[r.Name]; old != nil {
		r.inherit(old)
	}
	return r.firstUnit
}

func (r *rule) describe() Alarm {
	return Alarm{Rule: r.Name, Condition: r.Condition, Message: r.Message, Severity: r.Severity}
}

// appendThresholds adds the rule's guard thresholds to dst, unless it has them.
func (r *rule) appendThresholds(dst []float64) []float64 {
	for _, threshold := range [...]float64{r.Set.GetThreshold(), r.Hold.GetThreshold()} {
		if !slices.Contains(dst, threshold) {
			dst = append(dst, threshold)
		}
	}
	return dst
}

// ruleSet holds rules by name, and by the device segment of their patterns.
type ruleSet struct {
	byName map[string]*rule
	// byDevice holds the rules with a literal device segment, and wildcards the others.
	byDevice  map[pattern.Glob][]*rule
	wildcards []*rule
	// withFormerPatterns holds those for which hasFormerPattern is true.
	withFormerPatterns []*rule
	// ruleChannels holds the channels of present and former expression rules.
	ruleChannels map[ruleChannel]bool
	// The last call of listMatches found lastRules for its device, and lastMatches on lastSchema.
	lastRules   []*rule
	lastSchema  *schema.Schema
	lastMatches []match
}

func newRuleSet(byName map[string]*rule) ruleSet {
	set := ruleSet{byName: byName, byDevice: map[pattern.Glob][]*rule{}}
	for _, r := range byName {
		if r.hasFormerPattern() {
			set.withFormerPatterns = append(set.withFormerPatterns, r)
		}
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

// listMatches returns the rules on each of a device's channels, ordered by channel index and rule name. The result is
// read-only, because similar devices share it.
func (s *ruleSet) listMatches(device string, channels *schema.Schema) []match {
	if channels == nil {
		return nil
	}
	rules := s.listDeviceRules(device)
	if channels != s.lastSchema || !slices.Equal(rules, s.lastRules) {
		s.lastRules, s.lastSchema = rules, channels
		s.lastMatches = s.matchChannels(rules, channels)
	}
	return s.lastMatches
}

// listDeviceRules returns the rules that select device, in an order that can differ between replicas.
func (s *ruleSet) listDeviceRules(device string) []*rule {
	return slices.DeleteFunc(slices.Concat(s.byDevice[pattern.Glob(device)], s.wildcards), func(r *rule) bool {
		return r.Set.Pattern.Device != "*" && !r.Set.Pattern.Device.Match(device)
	})
}

func (s *ruleSet) matchChannels(rules []*rule, channels *schema.Schema) (matches []match) {
	for _, r := range rules {
		switch selection := r.Set.Pattern; {
		case selection.Channel.IsLiteral():
			if index, found := channels.FindChannel(string(selection.Channel)); found {
				matches = append(matches, match{index, r})
			}
		default:
			for index := range channels.Channels {
				channel := &channels.Channels[index]
				if selection.Channel.Match(channel.Name) && !s.hidesChannel(r, channel) {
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
