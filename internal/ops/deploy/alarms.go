package deploy

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// checkSiteConfig refuses a configuration of site that is too large for a twin to apply under any number.
func checkSiteConfig(settings config.Twin, site string) error {
	settings.Topology.Generation = math.MaxUint64
	if _, err := shore.EncodeSiteConfig(&settings, site); err != nil {
		return fmt.Errorf("site %q: %w", site, err)
	}
	return nil
}

// checkAlarmRules refuses each rule of site that cannot fire on its planned devices. It records the rules' units in
// the next state.
func (r *renderer) checkAlarmRules(site *Site) error {
	rules, err := alarmrule.CompileList(site.Alarms)
	if err != nil || len(rules) == 0 {
		return err
	}
	reaches := make([]*alarmrule.Reach, len(rules))
	for index, rule := range rules {
		reaches[index] = rule.NewReach(r.previous.AlarmUnits[getAlarmUnitKey(site, rule)])
	}
	var devices []alarm.DeviceInfo
	for _, group := range site.Devices {
		list, err := group.readSchema()
		if err != nil {
			return err
		}
		for _, name := range group.Names {
			devices = append(devices, alarm.DeviceInfo{Name: name, Schema: list})
		}
		for _, reach := range reaches {
			if slices.ContainsFunc(group.Names, reach.SelectsDevice) {
				reach.AddChannels(list.Channels, group.isRuleChannel)
			}
		}
	}
	var problems []error
	if err := alarm.CheckLimits(rules, devices); err != nil {
		problems = append(problems, fmt.Errorf("site %q: %w", site.Name, err))
	}
	for index, reach := range reaches {
		if unit := reach.GetUnit(); unit != "" {
			r.next.AlarmUnits[getAlarmUnitKey(site, rules[index])] = unit
		}
		if err := reach.Check(); err != nil {
			problems = append(problems, fmt.Errorf("site %q: %w", site.Name, err))
		}
	}
	return errors.Join(problems...)
}

// getAlarmUnitKey includes the pattern, because a rule keeps its unit only while it selects the same streams.
func getAlarmUnitKey(site *Site, rule *alarmrule.Compiled) string {
	return fmt.Sprintf("%s/%s/%v", site.Name, rule.Name, rule.Set.Pattern)
}
