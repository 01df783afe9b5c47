package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
)

// protectionRuleCount is the number of channels that get a rule from Options.Protection alone.
const protectionRuleCount = 3

// alarmLoad sets alarm rules, watches their events and gives the journal to the checker.
type alarmLoad struct {
	*run
	rules  []truth.AlarmRule
	client *client.Client
	// guardedFromMs is when every device was found to apply the rules' guards.
	guardedFromMs int64
	watched       []*apiv1.AlarmEvent
	// latency is from an event's log entry being proposed until the watcher has it. ruleLatency takes the events
	// of the entry that sets the rules instead, which creates every alarm at once.
	latency, ruleLatency *latencyRecorder
}

// newAlarmLoad puts thresholds where the readings cross them often, unless every stream has a rule.
func newAlarmLoad(r *run) (*alarmLoad, error) {
	level := truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1}
	if r.options.Alarms {
		level = truth.RareAlarms
	}
	rules, err := truth.ListAlarmRules(r.site.Workload, r.table.site, fmt.Sprint("bench-", r.startMs, "-"), level)
	if err != nil {
		return nil, err
	}
	if !r.options.Alarms {
		rules = rules[:min(len(rules), protectionRuleCount)]
	}
	a := &alarmLoad{run: r, rules: rules, guardedFromMs: math.MaxInt64}
	a.latency, a.ruleLatency = newLatencyRecorder(), newLatencyRecorder()
	a.client, err = r.newClient(r.site.ReaderURLs, 0)
	return a, err
}

func (a *alarmLoad) start(ctx context.Context, group *errgroup.Group) {
	group.Go(func() error { return a.watchEvents(ctx) })
	group.Go(func() error {
		a.setRules(ctx)
		return nil
	})
}

func (a *alarmLoad) setRules(ctx context.Context) {
	var rules []*apiv1.AlarmRule
	for _, rule := range a.rules {
		rules = append(rules, &apiv1.AlarmRule{
			Name: rule.Name, Condition: rule.Condition, Deadband: rule.Deadband,
			OnDelay: durationpb.New(rule.OnDelay), OffDelay: durationpb.New(rule.OffDelay),
		})
	}
	for isSet := false; a.cluster.SleepUntil(ctx, time.Since(a.cluster.StartTime)+time.Second); {
		if !isSet {
			_, err := a.client.SetAlarmRules(ctx, "", rules...)
			isSet = err == nil
			continue
		}
		// A device gets all of its guards in one directive, so those of the first rule stand for the others.
		guards, err := a.client.ListGuards(ctx, a.table.formatStream("*", a.rules[0].Channel))
		if err == nil && !slices.ContainsFunc(guards, func(guard *apiv1.Guard) bool { return !guard.GetApplied() }) {
			a.guardedFromMs = time.Now().UnixMilli()
			return
		}
	}
}

func (a *alarmLoad) watchEvents(ctx context.Context) error {
	var sequence uint64
	var ruleTime time.Time
	err := a.client.WatchAlarms(ctx, func(update *client.AlarmUpdate) error {
		if update.Snapshot {
			sequence = update.Sequence
		}
		for _, event := range update.Events {
			savedAt, recorder := event.GetTime().AsTime(), a.latency
			if event.Kind == apiv1.AlarmEventKind_ALARM_EVENT_KIND_RULE_SET || savedAt.Equal(ruleTime) {
				ruleTime, recorder = savedAt, a.ruleLatency
			}
			recorder.record(savedAt, nil)
			sequence++
			if event.Kind == apiv1.AlarmEventKind_ALARM_EVENT_KIND_RESTORED {
				sequence = max(sequence, event.GetSequence())
			}
			if event.GetSequence() != sequence {
				return fmt.Errorf("received event %d; expected %d", event.GetSequence(), sequence)
			}
		}
		a.watched = append(a.watched, update.Events...)
		return nil
	}, a.table.formatStream("*", "*"))
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("watch alarms: %w", err)
}

// verify removes the rules, and gives the run's journal to the checker.
func (a *alarmLoad) verify(ctx context.Context) error {
	defer a.client.Close()
	// A restore can undo the rules and the journal, so only the simulation checks alarms across one.
	if slices.ContainsFunc(a.site.Workload.Scenario.Events, func(e workload.Event) bool { return e.StartsEpoch() }) {
		return nil
	}
	// Removing the rules also saves the summaries of the alarms that chatter.
	if err := a.removeRules(ctx); err != nil {
		return err
	}
	var journal []*apiv1.AlarmEvent
	request := &apiv1.ListAlarmEventsRequest{
		Streams: []string{a.table.formatStream("*", "*")}, PageSize: 10_000, Transitions: true,
	}
	err := retryWhileUnavailable(ctx, func() error {
		journal = nil
		return a.client.ReadAlarmEvents(ctx, request, func(events []*apiv1.AlarmEvent) error {
			journal = append(journal, events...)
			return nil
		})
	})
	if err != nil {
		return fmt.Errorf("read the alarm journal: %w", err)
	}
	if err := a.logTransitions(journal); err != nil {
		return err
	}
	for _, event := range journal {
		event.Transitions = nil
	}
	for _, event := range a.watched {
		if index := int(event.GetSequence()) - 1; index >= len(journal) || !proto.Equal(event, journal[index]) {
			return fmt.Errorf("the alarm journal lacks the watched event %v", event)
		}
	}
	return nil
}

func (a *alarmLoad) removeRules(ctx context.Context) error {
	var names []string
	for _, rule := range a.rules {
		names = append(names, rule.Name)
	}
	return retryWhileUnavailable(ctx, func() error {
		// The run can have ended before the rules were set.
		err := a.client.RemoveAlarmRules(ctx, a.table.site, "", names...)
		if connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		return nil
	})
}

func (a *alarmLoad) logTransitions(journal []*apiv1.AlarmEvent) error {
	type pointKey struct{ rule, stream string }
	transitions := map[pointKey][]check.AlarmTransition{}
	corrections, shownRaises := map[pointKey][]check.AlarmCorrection{}, map[pointKey]truth.ShownRaise{}
	for _, event := range journal {
		key := pointKey{event.Alarm.Rule, event.Alarm.Stream}
		shown := truth.ShownRaise{
			TimeMs: event.Alarm.RaiseTime.AsTime().UnixMilli(), Value: event.Alarm.GetValue(), Bound: event.Alarm.Bound,
		}
		if event.Alarm.Value == nil {
			shown.Bound = math.Inf(1)
		}
		if event.Kind == apiv1.AlarmEventKind_ALARM_EVENT_KIND_CORRECTED {
			timeMs := event.EffectiveTime.AsTime().UnixMilli()
			correction, err := truth.ParseCorrection(event.Comment, timeMs, shownRaises[key], shown)
			if err != nil {
				return err
			}
			corrections[key] = append(corrections[key], correction)
		}
		shownRaises[key] = shown
		own := &apiv1.AlarmTransition{Kind: event.Kind, EffectiveTime: event.EffectiveTime, Active: event.Alarm.Active}
		for _, transition := range append(event.Transitions, own) {
			isRaised := transition.Kind == apiv1.AlarmEventKind_ALARM_EVENT_KIND_RAISED
			if isRaised || transition.Kind == apiv1.AlarmEventKind_ALARM_EVENT_KIND_CLEARED {
				transitions[key] = append(transitions[key], check.AlarmTransition{
					TimeMs: transition.EffectiveTime.AsTime().UnixMilli(), IsRaised: isRaised,
					IsActive: transition.Active,
				})
			}
		}
	}
	for _, device := range a.table.devices {
		for _, rule := range a.rules {
			name := a.table.formatStream(device.Name, rule.Channel)
			if stream, exists := a.table.findStream(name); exists && !a.cluster.HasEarlierRun {
				a.checker.LogAlarms(stream, check.AlarmJournal{
					Rule: rule.Checked, GuardedFromMs: a.guardedFromMs,
					Transitions: transitions[pointKey{rule.Name, name}],
					Corrections: corrections[pointKey{rule.Name, name}],
				})
			}
		}
	}
	return nil
}
