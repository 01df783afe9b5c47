package deploy

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/table"
)

// checkHeldBackRules fails if a rule that watches a device in inForce needs a channel that only the device's part of
// a.Revision has. The twins take the rules at once, so a device that is not selected would have no such alarm.
func (a *Applied) checkHeldBackRules(inForce *revision.Revision, isSelected func(site, device string) bool) error {
	var next, previous config.Twin
	if err := errors.Join(config.DecodePart(a.Revision, a.Revision.Settings, &next),
		config.DecodePart(inForce, inForce.Settings, &previous)); err != nil {
		return err
	}
	for _, site := range slices.Sorted(maps.Keys(next.AlarmRules)) {
		if len(previous.AlarmRules[site]) == 0 {
			continue
		}
		planned, plannedErr := a.readWatchedDevices(a.Revision, site, next.AlarmRules[site])
		watched, watchedErr := a.readWatchedDevices(inForce, site, previous.AlarmRules[site])
		remaining, remainingErr := a.readWatchedDevices(inForce, site, next.AlarmRules[site])
		if err := errors.Join(plannedErr, watchedErr, remainingErr); err != nil {
			return err
		}
		// A rule can be replaced under another name.
		losesRule := map[string]bool{}
		for alarm := range watched {
			losesRule[alarm[1]] = losesRule[alarm[1]] || !remaining[alarm]
		}
		for _, alarm := range slices.SortedFunc(maps.Keys(planned), func(a, b [2]string) int {
			return slices.Compare(a[:], b[:])
		}) {
			rule, device := alarm[0], alarm[1]
			if losesRule[device] && !remaining[alarm] && !isSelected(site, device) {
				return fmt.Errorf("alarm rule %q would no longer watch %s/%s, whose present channels lack what it "+
					"needs; roll out to all devices, or add the new rule beside the former one",
					rule, site, device)
			}
		}
	}
	return nil
}

// readWatchedDevices returns each pair of a rule's name and a device in source of which the rule selects a channel.
func (a *Applied) readWatchedDevices(
	source *revision.Revision, site string, rules []alarmrule.Rule,
) (map[[2]string]bool, error) {
	compiled, compileErr := alarmrule.CompileList(rules)
	siteRevision, err := source.GetSite(site, a.Verifier)
	if err = errors.Join(err, compileErr); err != nil {
		return nil, err
	}
	watched := map[[2]string]bool{}
	for _, group := range siteRevision.Groups {
		rows, err := config.ReadPlannedRows(siteRevision, group.DevicePart)
		if err != nil {
			return nil, err
		}
		for _, rule := range compiled {
			streams := rule.Set.Pattern
			if !slices.ContainsFunc(rows, func(row table.ChannelRow) bool {
				return streams.Channel.Match(row.Name) && rule.AcceptsExpression(&row.Channel)
			}) {
				continue
			}
			for _, device := range group.Names {
				if streams.Device.Match(device) {
					watched[[2]string{rule.Name, device}] = true
				}
			}
		}
	}
	return watched, nil
}
