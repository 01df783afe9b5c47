//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

type alarmRule struct {
	name, channel, unit   string
	threshold, deadband   float64
	onDelayMs, offDelayMs timestamp
}

func (r alarmRule) formatCondition() string {
	return fmt.Sprintf("%s > %v %s", r.channel, r.threshold, r.unit)
}

var plannedRules = []alarmRule{
	{"a0_instant", "a0", "u", alarmThreshold, alarmDeadband, 0, 0},
	{"a0_delayed", "a0", "u", alarmThreshold, alarmDeadband, 2000, 1000},
	{"a1_instant", "a1", "u", alarmThreshold, alarmDeadband, 0, 0},
	{"a1_delayed", "a1", "u", alarmThreshold, alarmDeadband, 1000, 0},
	{"a2_instant", "a2", "u", alarmThreshold, alarmDeadband, 0, 0},
	{"a2_delayed", "a2", "u", alarmThreshold, alarmDeadband, 500, 4000},
	{"a3_instant", "a3", "u", alarmThreshold, alarmDeadband, 0, 0},
	{"aslow_instant", "aslow", "u", alarmThreshold, alarmDeadband, 0, 0},
	{"aslow_delayed", "aslow", "u", alarmThreshold, alarmDeadband, 5000, 2000},
	{"status_instant", "status", "", 2, 0, 0, 0},
}

// addedRules are created by the API during the faults, one every 12 s.
var addedRules = []alarmRule{
	{"a1first_added", "a1", "u", alarmThreshold, alarmDeadband, 0, 0},
	{"aslow_added", "aslow", "u", alarmThreshold, alarmDeadband, 0, 0},
	{"a2_added", "a2", "u", 20.25, 0, 0, 0}, {"a3_added", "a3", "u", 20.25, 0, 0, 0},
	{"a0_added", "a0", "u", 20.25, 0, 0, 0},
	{"a1second_added", "a1", "u", 20.25, 0, 500, 0}, {"status_added", "status", "", 2, 0, 0, 0},
}

func addRules() {
	for _, r := range addedRules {
		if sleepMs(12000); !isRecording.Load() {
			return
		}
		rule := object{"name": r.name, "condition": "s/*/" + r.formatCondition(), "deadband": r.deadband,
			"onDelay": formatDuration(r.onDelayMs)}
		requireSuccess(retryMethod("SetAlarmRules", object{"rules": []object{rule}, "requestId": r.name}, &object{}))
	}
}

type alarm struct {
	Rule, Stream, State                      string
	Active, Unacknowledged, Late, Chattering bool
	RaiseSequence                            int64 `json:",string"`
	// Value is empty while decimation has left the reading to backfill.
	Value json.Number
	Bound float64
}

type alarmEvent struct {
	Sequence            int64 `json:",string"`
	Time, EffectiveTime timestamp
	Kind, Comment       string
	Alarm               alarm
	RaiseCount          int
}

type journalEvent struct {
	alarmEvent
	Transitions []struct {
		Kind          string
		EffectiveTime timestamp
		Active, Late  bool
	}
}

type alarmCommand struct {
	id, action         string
	through            int64
	alarmCount         int
	sentMs, receivedMs int64
}

var (
	alarmMutex    sync.Mutex
	alarmCommands []alarmCommand
	watchedEvents []alarmEvent
	seenSequence  atomic.Int64
)

// updateAlarms sends one command with a unique comment, and repeats it.
func updateAlarms() {
	command := alarmCommand{id: fmt.Sprintf("r%x", rand.Uint64()), action: "ACKNOWLEDGE", sentMs: getNowMs()}
	request := object{"streams": []string{drawDevice().getPattern([]string{"a*", "a0", "a1"}[rand.IntN(3)])},
		"comment": command.id, "requestId": command.id}
	if rand.IntN(4) == 0 {
		command.action = []string{"SHELVE", "UNSHELVE", "SUPPRESS", "UNSUPPRESS", "UNSUPPRESS",
			"UNSUPPRESS"}[rand.IntN(6)]
	} else if rand.IntN(2) == 0 {
		command.through = max(1, seenSequence.Load()-rand.Int64N(100))
		request["throughSequence"] = fmt.Sprint(command.through)
	}
	if request["action"] = "ALARM_ACTION_" + command.action; command.action == "SHELVE" {
		request["duration"] = "7s"
	}
	var reply struct{ AlarmCount int }
	if retryMethod("UpdateAlarms", request, &reply) != nil {
		return
	}
	_ = callMethod(drawTwin(), "UpdateAlarms", 300*time.Millisecond, request, &object{})
	command.alarmCount, command.receivedMs = reply.AlarmCount, getNowMs()
	alarmMutex.Lock()
	defer alarmMutex.Unlock()
	alarmCommands = append(alarmCommands, command)
}

func watchAlarms() {
	var sequences sequenceChecker
	// The checks of one watch run in order, once the rollbacks are known.
	var checks []func()
	followStream("WatchAlarms", object{}, 3000, func(text []byte, p progress, _ int64) {
		var message struct {
			Events   []alarmEvent
			Sequence int64 `json:",string"`
		}
		requireSuccess(json.Unmarshal(text, &message))
		if p.Snapshot {
			seenSequence.Store(message.Sequence)
			checks = append(checks, func() { sequences.sequence = message.Sequence })
		}
		for _, event := range message.Events {
			seenSequence.Store(event.Sequence)
			watchedEvents = append(watchedEvents, event)
			checks = append(checks, func() { checkEventSequence("ALM-13", &sequences, &event) })
		}
	})
	deferCheck(func() {
		for _, action := range checks {
			action()
		}
	})
}

// checkEventSequence allows a jump only at the restored event of a rollback.
func checkEventSequence(promise string, sequences *sequenceChecker, event *alarmEvent) {
	previous := sequences.sequence
	isInSequence := sequences.advance(event.Sequence, event.Time, event.Kind == "ALARM_EVENT_KIND_RESTORED")
	check(promise, "alarm event out of sequence", nil, isInSequence, "after %d: %+v", previous, event)
}

func fetchJournal(replica int) (journal []journalEvent) {
	for after := "0"; ; {
		var page struct {
			Events            []journalEvent
			NextAfterSequence string
		}
		if callMethod(replica, "ListAlarmEvents", time.Minute,
			object{"afterSequence": after, "pageSize": 5000, "transitions": true}, &page) != nil {
			sleepMs(500)
			continue
		}
		journal = append(journal, page.Events...)
		if after = page.NextAfterSequence; after == "0" {
			return journal
		}
	}
}
