package deterministic

import (
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const alarmEditRetryInterval = 500 * time.Millisecond

// AlarmEdit sets Rules once workload time At has come and the site has applied the previous edit. Its check requires
// right clocks, and a site without a rollback.
type AlarmEdit struct {
	At    time.Duration
	Rules []truth.AlarmRule
}

// getAlarmEditID returns the request ID of the edit at index, which is also the message of its rules.
func getAlarmEditID(index int) string { return fmt.Sprint("alarm edit ", index) }

// scheduleAlarmEdit proposes the edit at index until the site has it, and then schedules the next.
func (s *simulation) scheduleAlarmEdit(index int) {
	if index == len(s.AlarmEdits) {
		return
	}
	command := twin.Command{
		RequestID: getAlarmEditID(index), Operation: twin.ChangeAlarms,
		Alarm: alarm.Command{Action: alarm.SetRules},
	}
	for _, rule := range s.AlarmEdits[index].Rules {
		rule.Message = command.RequestID
		command.Alarm.Rules = append(command.Alarm.Rules, rule.Rule)
	}
	s.timers.add(max(s.start+s.AlarmEdits[index].At, s.now+alarmEditRetryInterval), func() {
		for _, replica := range s.replicas {
			if !replica.isServing() || !replica.getStatus().Ready {
				continue
			}
			site := replica.getMachine().Twin
			if slices.ContainsFunc(site.GetAlarms().ListRules(), func(rule alarm.RuleStatus) bool {
				return rule.Message == command.RequestID
			}) {
				index++
			} else {
				site.View(func(view *twin.View) { command.IssuedMs = view.TimeMs() })
				replica.driver.Propose(replica.getNow(), siteName, shore.WrapTwinCommand(command.Append(nil)))
			}
			break
		}
		s.scheduleAlarmEdit(index)
	})
}

// pointKey names the alarm of one rule on one device.
type pointKey struct{ rule, device string }

// listAlarmEdits returns the first revision of every rule, and each alarm's edits at the times that events give them.
func (s *simulation) listAlarmEdits(
	events []alarm.Event,
) (rules []truth.AlarmRule, edits map[pointKey][]check.AlarmEdit, err error) {
	rules, edits = slices.Clone(s.alarmRules), map[pointKey][]check.AlarmEdit{}
	latest := map[string]alarmrule.Rule{}
	for _, rule := range rules {
		latest[rule.Name] = rule.Rule
	}
	for index, edit := range s.AlarmEdits {
		eventIndex := slices.IndexFunc(events, func(event alarm.Event) bool {
			return event.Kind == alarm.EventRuleSet && event.Alarm.Message == getAlarmEditID(index)
		})
		if eventIndex < 0 {
			return nil, nil, fmt.Errorf("the alarm journal lacks edit %d", index)
		}
		for _, rule := range edit.Rules {
			compiled, err := rule.Compile()
			if err != nil {
				return nil, nil, err
			}
			previous, exists := latest[rule.Name]
			if previous == rule.Rule {
				continue
			}
			if latest[rule.Name] = rule.Rule; !exists {
				rules = append(rules, rule)
			}
			for _, device := range s.devices {
				key, checked := pointKey{rule.Name, device.name}, check.AlarmEdit{AfterMs: events[eventIndex].TimeMs}
				if !exists {
					edits[key] = []check.AlarmEdit{{}}
				}
				if compiled.Set.Pattern.Device.Match(device.name) {
					checked.Rule = &rule.Checked
				}
				edits[key] = append(edits[key], checked)
			}
		}
	}
	return rules, edits, nil
}
