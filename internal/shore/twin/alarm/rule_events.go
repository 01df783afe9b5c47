package alarm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/alarmrule"
)

func (e *Engine) recordRuleChanges(byName map[string]*rule, author Author, nowMs int64) {
	recordDifference := func(kind EventKind, rules map[string]*rule, isChanged func(*rule) bool) {
		var names []string
		for name, r := range rules {
			if isChanged(r) {
				names = append(names, name)
			}
		}
		slices.Sort(names)
		for _, name := range names {
			event := e.record(&point{rule: rules[name]}, kind, nowMs, author)
			event.Comment = cmp.Or(event.Comment, describeOverride(e.rules.byName[name], byName[name]))
			if old := e.rules.byName[name]; old != nil && kind == EventRuleSet && e.HasVersion(episodesVersion) {
				event.Comment = appendSettingChanges(event.Comment, &old.Rule, &rules[name].Rule)
			}
		}
	}
	recordDifference(EventRuleRemoved, e.rules.byName, func(r *rule) bool { return byName[r.Name] == nil })
	recordDifference(EventRuleSet, byName, func(r *rule) bool { return e.rules.byName[r.Name] != r })
}

// describeOverride returns the comment of a change from old to next, which can be nil, if that concerns the rule of an
// operator.
func describeOverride(old, next *rule) string {
	switch {
	case old == nil || next == nil || old.overridden == next.overridden:
		return ""
	case next.isPlanned:
		return "replaces an operator's rule, which returns when the plan drops this one"
	}
	return "the operator's rule returns"
}

// appendSettingChanges appends to comment each setting that differs in old and next, and has no field in an Event.
func appendSettingChanges(comment string, old, next *alarmrule.Rule) string {
	parts := []string{comment}
	for _, setting := range []struct {
		format    string
		old, next any
	}{
		{"on_delay from %v to %v", old.OnDelay, next.OnDelay},
		{"off_delay from %v to %v", old.OffDelay, next.OffDelay},
		{"deadband from %v to %v", old.Deadband, next.Deadband},
		{"require_measured from %v to %v", old.RequiresMeasured, next.RequiresMeasured},
		{"expression from %q to %q", old.ChannelExpression, next.ChannelExpression},
	} {
		if setting.old != setting.next {
			parts = append(parts, fmt.Sprintf(setting.format, setting.old, setting.next))
		}
	}
	return strings.TrimPrefix(strings.Join(parts, "; "), "; ")
}
