package deterministic

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// guardDeliveryMs is longer than a lossy link takes to deliver the rules' guards.
const guardDeliveryMs = 30_000

// AlarmCounts describes the alarm journal at the end of a run.
type AlarmCounts struct {
	// Raised and Late count the alarms of rules. Link and Device count the built-in ones.
	Raised, Late, Link, Device int
	Undetermined               int
	// PossibleRepeats counts the raises that are marked so.
	PossibleRepeats int
	Operator        check.OperatorCounts
}

// setAlarmRules returns once every replica has a rule on each stream.
func (s *simulation) setAlarmRules(ctx context.Context) (err error) {
	if s.Alarms.DeviceCount == 0 {
		return nil
	}
	s.alarmRules, err = truth.ListAlarmRules(s.Workload, siteName, "rule-", s.Alarms)
	if err != nil {
		return err
	}
	command := twin.Command{
		RequestID: "alarm rules", Operation: twin.ChangeAlarms,
		Alarm: alarm.Command{Action: alarm.SetRules},
	}
	for _, rule := range s.alarmRules {
		command.Alarm.Rules = append(command.Alarm.Rules, rule.Rule)
	}
	var readyAt int64
	return s.runUntil(ctx, "set the alarm rules", startupTimeout, func() bool {
		index := slices.IndexFunc(s.replicas, func(r *replicaProcess) bool {
			return len(r.getMachine().Twin.GetAlarms().ListRules()) == 0
		})
		if index < 0 {
			return s.getTrueTimeMs() >= readyAt
		}
		replica := s.replicas[index]
		command.IssuedMs, readyAt = replica.getWallMs(), s.getTrueTimeMs()+guardDeliveryMs
		replica.driver.Propose(replica.getNow(), siteName, shore.WrapTwinCommand(command.Append(nil)))
		return false
	})
}

// logAlarms gives the checker the journal, which every serving replica must share.
func (s *simulation) logAlarms(site *twin.Site) (counts AlarmCounts, err error) {
	events, err := readAlarmJournal(site)
	if err != nil {
		return counts, err
	}
	for _, replica := range s.replicas {
		if !replica.isServing() {
			continue
		}
		own, err := readAlarmJournal(replica.getMachine().Twin)
		if count := min(len(own), len(events)); err != nil || !slices.Equal(own[:count], events[:count]) {
			return counts, fmt.Errorf("the alarm journal of %s differs or is unreadable: %w", replica.name, err)
		}
	}
	if s.HasOperators {
		counts.Operator = s.checker.CheckOperatorJournal(s.describeOperatorJournal(site, events))
	}
	events = expandSummaries(append(events, site.ListOpenAlarmSummaries()...))
	rules, edits, err := s.listAlarmEdits(events)
	if err != nil {
		return counts, err
	}
	journals, shownRaises := map[pointKey]check.AlarmJournal{}, map[pointKey]truth.ShownRaise{}
	markedTimesMs := map[pointKey][]int64{}
	for _, event := range events {
		if key := (pointKey{event.Alarm.Rule, event.Alarm.Device}); event.Comment == alarm.PossibleRepeatComment {
			markedTimesMs[key] = append(markedTimesMs[key], event.EffectiveMs)
			counts.PossibleRepeats++
		}
	}
	for index := range events {
		event := &events[index]
		counts.add(event)
		key := pointKey{event.Alarm.Rule, event.Alarm.Device}
		journal, raise := journals[key], &event.Alarm.Raise
		shown := truth.ShownRaise{TimeMs: raise.TimeMs, Value: raise.Value, Bound: raise.Bound}
		switch event.Kind {
		case alarm.EventRaised, alarm.EventCleared:
			journal.IsRemoved, journal.Transitions = false, append(journal.Transitions, check.AlarmTransition{
				TimeMs: event.EffectiveMs, IsRaised: event.Kind == alarm.EventRaised, IsActive: event.Alarm.IsActive,
				MayBeRepeat: !s.ChecksMarkedRepeats && slices.Contains(markedTimesMs[key], event.EffectiveMs),
				// A summarized raise has no sequence, no time of its recording and no value.
				MaxRecordedMs: cmp.Or(event.TimeMs, math.MaxInt64),
				HasValue:      event.Kind == alarm.EventRaised && event.Sequence != 0,
				Value:         raise.Value, Bound: raise.Bound,
			})
		case alarm.EventCorrected:
			correction, err := truth.ParseCorrection(event.Comment, event.EffectiveMs, shownRaises[key], shown)
			if err != nil {
				return counts, err
			}
			journal.Corrections = append(journal.Corrections, correction)
		case alarm.EventRemoved:
			journal.IsRemoved = true
		}
		journals[key], shownRaises[key] = journal, shown
	}
	for deviceIndex, device := range s.devices {
		for _, rule := range rules {
			if channel, found := device.schema.FindChannel(rule.Channel); found {
				key := pointKey{rule.Name, device.name}
				journal := journals[key]
				journal.Rule, journal.Edits = rule.Checked, edits[key]
				journal.DiskChangeIndexes = device.listDiskChangeIndexes()
				s.checker.LogAlarms(check.Stream{Device: deviceIndex, Channel: channel}, journal)
			}
		}
	}
	return counts, nil
}

// listDiskChangeIndexes includes the starts after the return of a copy, each of which raises its own excursions if its
// order is unknown (docs/format/alarm-evaluation.md).
func (d *deviceProcess) listDiskChangeIndexes() []uint32 {
	laterStarts := slices.DeleteFunc(slices.Clone(d.interruptions.StartIndexes), func(index uint32) bool {
		return len(d.copyIndexes) == 0 || index < d.interruptions.ReplacedIndexes[0]
	})
	return slices.Concat(d.interruptions.ReplacedIndexes, d.copyIndexes, laterStarts)
}

func (c *AlarmCounts) add(event *alarm.Event) {
	switch {
	case event.Kind == alarm.EventUndetermined:
		c.Undetermined++
	case event.Kind != alarm.EventRaised:
	case event.Alarm.Device == "":
		c.Link++
	case event.Alarm.Channel == "":
		c.Device++
	case event.Alarm.Raise.IsLate:
		c.Late++
	default:
		c.Raised++
	}
}

// readAlarmJournal requires consecutive sequences up to the site's newest. Only a rollback skips some.
func readAlarmJournal(site *twin.Site) (events []alarm.Event, err error) {
	var last uint64
	err = site.ReadAlarmEvents(0, math.MinInt64, func(event *alarm.Event) bool {
		isSkip := event.Kind == alarm.EventRestored && event.Comment == alarm.DescribeRollback(last)
		if event.Sequence != last+1 && !isSkip {
			return false
		}
		events, last = append(events, *event), event.Sequence
		return true
	})
	if expected := site.GetAlarms().Sequence; err == nil && last != expected {
		err = fmt.Errorf("the alarm journal is complete up to event %d, expected %d", last, expected)
	}
	return events, err
}

// expandSummaries puts an event for each summarized transition before the summary's own.
func expandSummaries(events []alarm.Event) (expanded []alarm.Event) {
	for _, event := range events {
		for transition := range event.Summary.IterateTransitions() {
			single := alarm.Event{Kind: transition.Kind, EffectiveMs: transition.TimeMs, Alarm: event.Alarm}
			single.Alarm.IsActive, single.Alarm.Raise.IsLate = transition.IsActive, transition.IsLate
			expanded = append(expanded, single)
		}
		expanded = append(expanded, event)
	}
	return expanded
}
