package deploy

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/schema/table"
)

// The twins give a rule without a unit that of the first stream that it meets, whose device can still run an earlier
// channel list. So the revision states the planned unit of each new condition that any list could give another.

// channelUnits holds every unit that a channel has had, by the channel's name. That includes "" for none.
type channelUnits map[string][]string

// readChannelUnits returns the units in the lists of plan and in those at archivedPaths.
func readChannelUnits(plan *Plan, archivedPaths []string) channelUnits {
	units, paths, encodings := channelUnits{}, slices.Clone(archivedPaths), []string{""}
	for _, site := range plan.Sites {
		for _, group := range site.Devices {
			paths, encodings = append(paths, group.Channels), append(encodings, group.ChannelsEncoding)
		}
	}
	encodings = slices.Compact(slices.Sorted(slices.Values(encodings)))
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		// The archive does not record a list's encoding. The errors of a planned list are reported elsewhere.
		for _, encoding := range encodings {
			if rows, err := table.ReadChannelRows(path, encoding); err == nil {
				units.addRows(rows)
				break
			}
		}
	}
	return units
}

func (u channelUnits) addRows(rows []table.ChannelRow) {
	for _, row := range rows {
		if !slices.Contains(u[row.Name], row.Unit) {
			u[row.Name] = append(u[row.Name], row.Unit)
		}
	}
}

// listUnits returns those of the channels that match channels.
func (u channelUnits) listUnits(channels pattern.Glob) (matched []string) {
	if channels.IsLiteral() {
		return u[string(channels)]
	}
	for name, units := range u {
		if channels.Match(name) {
			matched = append(matched, units...)
		}
	}
	return matched
}

// findCommonUnit returns the unit that every stream of site in streams has, or "". lists holds the channels of each
// group of devices.
func findCommonUnit(site *Site, lists [][]schema.Channel, streams pattern.Pattern) (unit string) {
	for index, group := range site.Devices {
		if !slices.ContainsFunc(group.Names, streams.Device.Match) {
			continue
		}
		for _, channel := range lists[index] {
			if !streams.Channel.Match(channel.Name) {
				continue
			}
			if unit = cmp.Or(unit, channel.Unit); channel.Unit == "" || !schema.IsSameUnit(unit, channel.Unit) {
				return ""
			}
		}
	}
	return unit
}

// appendPlannedUnit completes the condition of rule, a comparison on site, if the twins could infer another unit.
func (r *renderer) appendPlannedUnit(
	site *Site, lists [][]schema.Channel, rule *alarmrule.Rule, getUnits func() channelUnits,
) {
	compiled, err := rule.Compile()
	if err != nil || compiled.Set.Unit != "" {
		return
	}
	unit := findCommonUnit(site, lists, compiled.Set.Pattern)
	// checkAlarmRules refuses a threshold whose streams get another unit, unless an undo takes both back.
	keptUnit := r.previous.AlarmUnits[getAlarmUnitKey(site, compiled)]
	isUnitChanged := keptUnit != "" && !schema.IsSameUnit(keptUnit, unit)
	if unit == "" || isUnitChanged && !r.isUndo {
		return
	}
	completed, units := *rule, getUnits().listUnits(compiled.Set.Pattern.Channel)
	completed.Condition += " " + unit
	hadCondition := func(condition string) bool {
		return slices.ContainsFunc(r.previous.alarmRules[site.Name], func(previous alarmrule.Rule) bool {
			return previous.Name == rule.Name && previous.Condition == condition
		})
	}
	switch {
	case !slices.ContainsFunc(units, func(other string) bool { return other != "" && !schema.IsSameUnit(other, unit) }):
		return
	case isUnitChanged, hadCondition(completed.Condition):
	// Another text is an edit, which restarts delays. A unit also excludes a device whose earlier list has none.
	case hadCondition(rule.Condition), slices.Contains(units, ""):
		return
	}
	// A condition cannot express every unit, such as one that starts with three digits.
	if parsed, err := completed.Compile(); err == nil && parsed.Set.Unit == unit &&
		parsed.Set.Pattern == compiled.Set.Pattern && parsed.Set.GetThreshold() == compiled.Set.GetThreshold() &&
		isComparison(completed.Condition, lists) {
		*rule = completed
	}
}
