package convert

import (
	"cmp"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

var alarmCauses = [...]apiv1.Cause{
	alarm.CauseStraddle: apiv1.Cause_CAUSE_STRADDLE, alarm.CauseStale: apiv1.Cause_CAUSE_STALE,
	alarm.CauseBadQuality: apiv1.Cause_CAUSE_BAD_QUALITY, alarm.CauseDecimated: apiv1.Cause_CAUSE_DECIMATED,
	alarm.CauseOtherUnit: apiv1.Cause_CAUSE_OTHER_UNIT, alarm.CauseHeld: apiv1.Cause_CAUSE_HELD,
	alarm.CauseOtherRevision: apiv1.Cause_CAUSE_OTHER_REVISION, alarm.CauseInterrupted: apiv1.Cause_CAUSE_INTERRUPTED,
}

// AlarmStream returns Alarm.Stream.
func AlarmStream(site string, a *alarm.Alarm) string {
	return pattern.JoinStream(site, cmp.Or(a.Device, "*"), cmp.Or(a.Channel, "*"))
}

// Alarm converts an alarm of site.
func Alarm(site string, a *alarm.Alarm) *apiv1.Alarm {
	message := &apiv1.Alarm{
		Rule: a.Rule, Stream: AlarmStream(site, a),
		Severity: apiv1.Severity(a.Severity), Condition: a.Condition, Message: a.Message, Unit: a.Unit,
		State: apiv1.AlarmState(a.GetState()) + 1, Active: a.IsActive, Unacknowledged: a.IsUnacknowledged,
		Cause: alarmCauses[a.Cause], Chattering: a.IsChattering,
	}
	if a.ShelvedUntilMs != 0 {
		message.ShelvedUntil = Time(a.ShelvedUntilMs)
	}
	if a.OutOfServiceUntilMs != 0 {
		message.OutOfServiceUntil = Time(a.OutOfServiceUntilMs)
	}
	if a.Raise.Sequence != 0 {
		message.RaiseSequence, message.RaiseTime = a.Raise.Sequence, Time(a.Raise.TimeMs)
		message.Late, message.RaiseCondition = a.Raise.IsLate, a.GetRaiseCondition()
	}
	if a.Raise.Sequence != 0 && a.Channel != "" && a.Raise.HasValue() {
		message.Value, message.Bound = new(a.Raise.Value), a.Raise.Bound
	}
	return message
}

// Alarms converts alarms of site.
func Alarms(site string, alarms []*alarm.Alarm) []*apiv1.Alarm {
	messages := make([]*apiv1.Alarm, len(alarms))
	for index := range alarms {
		messages[index] = Alarm(site, alarms[index])
	}
	return messages
}

// AlarmCounts converts counts.
func AlarmCounts(counts *alarm.Counts) *apiv1.AlarmCounts {
	return &apiv1.AlarmCounts{
		SilencedCount: counts.Silenced, ActiveCount: counts.Active, UnacknowledgedCount: counts.Unacknowledged,
		UndeterminedCount: counts.Undetermined, CriticalActiveCount: counts.CriticalActive,
		CriticalUnacknowledgedCount: counts.CriticalUnacknowledged,
		ActiveSeverity:              apiv1.Severity(counts.ActiveSeverity),
		CriticalReturnedCount:       counts.CriticalReturned,
		SilencedActiveCount:         counts.SilencedActive,
		CriticalSilencedCount:       counts.CriticalSilenced,
	}
}

// OutOfService converts an entry of site. It returns nil for the zero value.
func OutOfService(site string, entry alarm.OutOfService) *apiv1.OutOfService {
	if entry.UntilMs == 0 {
		return nil
	}
	return &apiv1.OutOfService{
		Site: site, Device: entry.Device, Since: Time(entry.SinceMs), Until: Time(entry.UntilMs), Token: entry.Token,
		Comment: entry.Comment,
	}
}

// AlarmEvent converts an event of site, without its transitions.
func AlarmEvent(site string, event *alarm.Event) *apiv1.AlarmEvent {
	message := &apiv1.AlarmEvent{
		Sequence: event.Sequence, Time: Time(event.TimeMs), EffectiveTime: Time(event.EffectiveMs),
		Kind: apiv1.AlarmEventKind(event.Kind) + 1, Alarm: Alarm(site, &event.Alarm), Token: event.Token,
		Comment: event.Comment,
	}
	for transition := range event.Summary.IterateTransitions() {
		switch transition.Kind {
		case alarm.EventRaised:
			message.RaiseCount++
		case alarm.EventUndetermined:
			message.UndeterminedCount++
		}
	}
	return message
}

// AlarmTransitions converts the transitions of summary.
func AlarmTransitions(summary alarm.Summary) (messages []*apiv1.AlarmTransition) {
	for transition := range summary.IterateTransitions() {
		messages = append(messages, &apiv1.AlarmTransition{
			Kind: apiv1.AlarmEventKind(transition.Kind) + 1, EffectiveTime: Time(transition.TimeMs),
			Active: transition.IsActive, Late: transition.IsLate,
		})
	}
	return messages
}

// AlarmRule converts a rule of site.
func AlarmRule(site string, rule *alarm.RuleStatus) *apiv1.AlarmRule {
	return &apiv1.AlarmRule{
		Name: rule.Name, Condition: rule.Condition, Severity: apiv1.Severity(rule.Severity),
		OnDelay: durationpb.New(rule.OnDelay), OffDelay: durationpb.New(rule.OffDelay), Deadband: rule.Deadband,
		Message: rule.Message, Site: site, Planned: rule.IsPlanned, StreamCount: uint32(rule.StreamCount),
		RequireMeasured: rule.RequiresMeasured,
	}
}
