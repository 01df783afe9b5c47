//go:build linux

package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

func checkAlarms() {
	var list struct{ Alarms []alarm }
	requireSuccess(retryMethod("ListAlarms", object{"all": true, "limit": 100000}, &list))
	journal := fetchJournal(0)
	for replica := 1; replica < len(twinURLs); replica++ {
		other := fetchJournal(replica)
		check("ALM-12", "journals of replicas differ", nil, len(other) >= len(journal) &&
			fmt.Sprint(other[:len(journal)]) == fmt.Sprint(journal), "replica %d", replica)
	}
	var text []byte
	for _, event := range journal {
		text = fmt.Appendln(text, strings.ReplaceAll(fmt.Sprintf("%+v", event), "ALARM_EVENT_KIND_", ""))
	}
	requireSuccess(os.WriteFile("logs/journal.txt", text, 0o600))
	checkRecordedEvents(journal, watchedEvents, alarmCommands)
	checkExcursions(journal, checkTransitions(journal), list.Alarms)
}

type alarmKey struct{ stream, rule string }

// checkTransitions checks the journal's sequence and each alarm's acknowledgements, and returns the raises.
func checkTransitions(journal []journalEvent) map[alarmKey][]raise {
	raises, states, sequences := map[alarmKey][]raise{}, map[alarmKey]alarm{}, sequenceChecker{}
	for _, event := range journal {
		kind, k := strings.TrimPrefix(event.Kind, "ALARM_EVENT_KIND_"), alarmKey{event.Alarm.Stream, event.Alarm.Rule}
		checkEventSequence("ALM-12", &sequences, &event.alarmEvent)
		if previous := states[k]; strings.Contains(k.rule, "_") && !strings.Contains(k.stream, "*") &&
			kind != "COMMENTED" {
			d, _ := parseStream(k.stream)
			isSilenced := func(a alarm) bool {
				return a.State == "ALARM_STATE_SHELVED" ||
					a.State == "ALARM_STATE_SUPPRESSED"
			}
			if previous.Unacknowledged && !isSilenced(previous) {
				check("ALM-11", "unacknowledged alarm removed", d, kind != "REMOVED",
					"%+v after %+v", event.alarmEvent, previous)
			}
			if kind != "ACKNOWLEDGED" && kind != "REMOVED" && !isSilenced(event.Alarm) &&
				(previous.Unacknowledged || kind == "RAISED") {
				check("ALM-8", "alarm acknowledged without a command", d, event.Alarm.Unacknowledged,
					"%+v after %+v", event.alarmEvent, previous)
			}
			state := event.Alarm
			state.Unacknowledged = kind != "REMOVED" &&
				(state.Unacknowledged || isSilenced(state) && previous.Unacknowledged && kind != "ACKNOWLEDGED")
			states[k] = state
		}
		if kind == "RAISED" {
			raises[k] = append(raises[k], raise{Time: event.EffectiveTime, Sequence: event.Sequence,
				Late: event.Alarm.Late, Comment: event.Comment, alarm: &event.Alarm})
		}
		if kind == "CORRECTED" {
			correctRaise(raises[k], &event)
		}
		for _, transition := range event.Transitions {
			if transition.Kind == "ALARM_EVENT_KIND_RAISED" {
				raises[k] = append(raises[k], raise{Time: transition.EffectiveTime, Sequence: event.Sequence,
					Late: transition.Late})
			}
		}
	}
	return raises
}

// correctRaise gives the raise that event corrects its true time. Both times must lie in one excursion.
func correctRaise(raises []raise, event *journalEvent) {
	// The comment ends with the former time.
	former := requireValue(time.Parse(time.RFC3339, event.Comment[strings.LastIndex(event.Comment, " ")+1:]))
	for index := range raises {
		if r := &raises[index]; cmp.Or(r.CorrectedTime, r.Time) == timestamp(former.UnixMilli()) {
			r.CorrectedTime = event.EffectiveTime
		}
	}
}

// checkRecordedEvents checks that the journal has each event that a watcher got, and each confirmed command once.
func checkRecordedEvents(journal []journalEvent, watched []alarmEvent, commands []alarmCommand) {
	bySequence, byComment := map[int64]alarmEvent{}, map[string][]alarmEvent{}
	for _, event := range journal {
		bySequence[event.Sequence] = event.alarmEvent
		byComment[event.Comment] = append(byComment[event.Comment], event.alarmEvent)
	}
	for _, event := range watched {
		saved, exists := bySequence[event.Sequence]
		check("ALM-12", "watched event is not in the journal", nil, saved == event ||
			(!exists || rollbacks.hasEmptyStart()) && rollbacks.overlaps(int64(event.Time)-500, int64(event.Time)+500),
			"%+v against %+v", event, saved)
	}
	for _, command := range commands {
		events := byComment[command.id]
		check("PRO-7", "alarm command lost or repeated", nil, len(events) == max(1, command.alarmCount) ||
			rollbacks.overlaps(command.sentMs, command.receivedMs) ||
			command.alarmCount == 0 && len(events) > 0 && events[0].Kind == "ALARM_EVENT_KIND_COMMENTED" &&
				events[0].Time == events[len(events)-1].Time, "%+v: %+v", command, events)
		for _, event := range events {
			if command.through != 0 && event.Kind == "ALARM_EVENT_KIND_ACKNOWLEDGED" {
				check("ALM-7", "later raise acknowledged", nil, event.Alarm.RaiseSequence <= command.through,
					"%+v: %+v", command, event)
			}
		}
	}
}

// checkExcursions compares the raises and final states of all alarms with the written readings.
func checkExcursions(journal []journalEvent, raises map[alarmKey][]raise, alarms []alarm) {
	for _, d := range devices {
		for _, rule := range slices.Concat(plannedRules, addedRules) {
			k, created := alarmKey{d.getPattern(rule.channel), rule.name}, timestamp(0)
			if strings.HasSuffix(rule.name, "_added") {
				at := slices.IndexFunc(journal,
					func(e journalEvent) bool {
						return e.Kind == "ALARM_EVENT_KIND_RULE_SET" &&
							e.Alarm.Rule == rule.name
					})
				if at < 0 {
					continue // A restore has taken the rule.
				}
				created = journal[at].Time
			}
			excursions, isActive, isKnown := d.listExcursions(rule, created)
			d.checkRaises(rule, excursions, raises[k])
			for _, a := range alarms {
				if (alarmKey{a.Stream, a.Rule}) == k && isKnown && !a.Chattering {
					check("ALM-3", "final state wrong", d, a.Active == isActive,
						"expected active=%v, got %+v", isActive, a)
				}
			}
		}
	}
}
