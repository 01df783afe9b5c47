package console

import (
	"cmp"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
)

// formatAlarmState adds what the state alone does not say.
func formatAlarmState(alarm *apiv1.Alarm) string {
	var details []string
	if alarm.Cause != apiv1.Cause_CAUSE_UNSPECIFIED {
		details = append(details, formatEnum(alarm.Cause, "CAUSE_"))
	}
	if alarm.State >= apiv1.AlarmState_ALARM_STATE_UNDETERMINED && alarm.Active {
		details = append(details, "active")
	}
	if alarm.State >= apiv1.AlarmState_ALARM_STATE_UNDETERMINED && alarm.Unacknowledged {
		details = append(details, "unacknowledged")
	}
	if alarm.Chattering {
		details = append(details, "chattering")
	}
	if alarm.ShelvedUntil != nil {
		details = append(details, "until "+formatTime(alarm.ShelvedUntil))
	}
	if alarm.State == apiv1.AlarmState_ALARM_STATE_OUT_OF_SERVICE {
		details = append(details, "back in service "+formatTime(alarm.OutOfServiceUntil))
	}
	if alarm.Late && (alarm.Active || alarm.Unacknowledged) {
		details = append(details, "late")
	}
	state := formatEnum(alarm.State, "ALARM_STATE_")
	if len(details) == 0 {
		return state
	}
	return state + " (" + strings.Join(details, ", ") + ")"
}

func formatAlarmValue(alarm *apiv1.Alarm) string {
	if alarm.Value == nil {
		return "-"
	}
	return strings.TrimSpace(formatEstimate(*alarm.Value, alarm.Bound) + " " + alarm.Unit)
}

func formatRaiseSequence(alarm *apiv1.Alarm) string {
	if alarm.RaiseSequence == 0 {
		return "-"
	}
	return fmt.Sprint(alarm.RaiseSequence)
}

// PrintAlarms prints a table of alarms. totalCount includes those that a limit has left out.
func (p *Printer) PrintAlarms(alarms []*apiv1.Alarm, totalCount int) {
	if len(alarms) > 0 {
		p.printText("SEVERITY", "STATE", "RULE", "STREAM", "RAISE", "RAISED", "VALUE", "MESSAGE")
	}
	for _, alarm := range alarms {
		p.printRow(alarm, formatEnum(alarm.Severity, "SEVERITY_"), formatAlarmState(alarm), alarm.Rule, alarm.Stream,
			formatRaiseSequence(alarm), formatTime(alarm.RaiseTime), formatAlarmValue(alarm),
			cmp.Or(alarm.Message, alarm.RaiseCondition, alarm.Condition))
	}
	if totalCount > len(alarms) {
		p.printText(fmt.Sprintf("# %d of %d alarms; --limit shows more", len(alarms), totalCount))
	}
}

// PrintOutOfService prints a note for each device, except in JSON mode.
func (p *Printer) PrintOutOfService(entries []*apiv1.OutOfService) {
	for _, entry := range entries {
		p.printText(fmt.Sprintf("# %s/%s is out of service until %s, by %s: %s", entry.Site, entry.Device,
			formatTime(entry.Until), entry.Token, entry.Comment))
	}
}

// PrintAlarmEvents prints and flushes one row per event.
func (p *Printer) PrintAlarmEvents(events []*apiv1.AlarmEvent) error {
	for _, event := range events {
		alarm, detail := event.Alarm, ""
		state := formatAlarmState(alarm)
		switch event.Kind {
		case apiv1.AlarmEventKind_ALARM_EVENT_KIND_RAISED:
			detail = formatAlarmValue(alarm)
		case apiv1.AlarmEventKind_ALARM_EVENT_KIND_RULE_SET, apiv1.AlarmEventKind_ALARM_EVENT_KIND_RULE_REMOVED:
			state = alarm.Condition
		case apiv1.AlarmEventKind_ALARM_EVENT_KIND_RESTORED:
			state = alarm.Message
		}
		if event.RaiseCount+event.UndeterminedCount > 0 {
			detail = fmt.Sprintf("raised %d more time(s), undetermined %d", event.RaiseCount, event.UndeterminedCount)
		}
		if event.Token != "" {
			detail = strings.TrimSuffix("by "+event.Token+": "+event.Comment, ": ")
		}
		for _, transition := range event.Transitions {
			p.printText("-", formatTime(transition.EffectiveTime), formatEnum(transition.Kind, "ALARM_EVENT_KIND_"),
				formatEnum(alarm.Severity, "SEVERITY_"), alarm.Rule, alarm.Stream, "", "")
		}
		p.printRow(event, fmt.Sprint(event.Sequence), formatTime(event.EffectiveTime),
			formatEnum(event.Kind, "ALARM_EVENT_KIND_"), formatEnum(alarm.Severity, "SEVERITY_"), alarm.Rule,
			alarm.Stream, state, detail)
	}
	return p.Flush()
}

// PrintAlarmUpdate prints and flushes one update of WatchAlarms.
func (p *Printer) PrintAlarmUpdate(update *client.AlarmUpdate) error {
	p.printInterruption(update.Site, update.Unavailable, update.Missed, update.EpochChanged)
	p.PrintAlarms(update.Alarms, len(update.Alarms))
	return p.PrintAlarmEvents(update.Events)
}

// PrintAlarmRules prints a table of rules.
func (p *Printer) PrintAlarmRules(rules []*apiv1.AlarmRule) {
	if len(rules) > 0 {
		p.printText("SITE", "RULE", "CONDITION", "SEVERITY", "ON DELAY", "OFF DELAY", "DEADBAND", "STREAMS", "SOURCE",
			"MESSAGE")
	}
	for _, rule := range rules {
		source := "api"
		if rule.Planned {
			source = "plan"
		}
		condition := rule.Condition
		if rule.RequireMeasured {
			condition += " (measured)"
		}
		p.printRow(rule, rule.Site, rule.Name, condition, formatEnum(rule.Severity, "SEVERITY_"),
			formatDuration(rule.OnDelay), formatDuration(rule.OffDelay), formatNumber(rule.Deadband),
			fmt.Sprint(rule.StreamCount), source, rule.Message)
	}
}

// PrintReply prints reply in JSON mode, and otherwise text.
func (p *Printer) PrintReply(reply proto.Message, text string) { p.printRow(reply, text) }
