//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// hasHeldLive reports whether a subscriber got every reading of the on delay before v, each above the threshold.
func (d *deviceRecord) hasHeldLive(rule alarmRule, v *value) bool {
	last := d.findRow(rule.channel, v.AsOf, &v.sample)
	if last == nil || parseDurationMs(v.Age) > 1500 {
		return false
	}
	next := last
	for _, r := range slices.Backward(d.rows[:last.index+1]) {
		reading, isSampled := d.getRowReading(r, rule.channel)
		if !isSampled {
			continue
		}
		if !(reading > rule.threshold) || r.run != last.run || r.isRefused() || next.time-r.time > 500 ||
			!slices.ContainsFunc(subscribers[0].values[v.Stream],
				func(live liveValue) bool { return live.AsOf == r.time && live.Value-live.Bound > rule.threshold }) {
			return false
		}
		if next = r; last.time-r.time > rule.onDelayMs {
			return true
		}
	}
	return false
}

// checkSupervision checks that a device whose live values have not changed for 12 s has a device or link alarm.
func checkSupervision() {
	changedMs, newest, linkAlarmMs, previousMs := map[*deviceRecord]int64{}, map[string]timestamp{}, getNowMs(),
		getNowMs()
	const holdOffMs = 35000
	var wasListed map[*deviceRecord]bool
	fetchFinalJournal := sync.OnceValue(func() []journalEvent { return fetchJournal(0) })
	for ; isRecording.Load(); sleepMs(500) {
		var reply struct{ Values []value }
		var list struct{ Alarms []alarm }
		sentMs := getNowMs()
		if callMethod(drawTwin(), "ListAlarms", time.Second, object{"active": true, "words": []string{"readings,"}},
			&list) != nil ||
			callMethod(drawTwin(), "GetValues", time.Second, object{"streams": []string{"s/*/*"}}, &reply) != nil {
			continue
		}
		isActive := map[string]bool{}
		for _, a := range list.Alarms {
			isActive[a.Stream] = true
		}
		// A link alarm can have come and gone between two distant requests.
		if isActive["s/*/*"] || getNowMs()-previousMs > 2000 {
			linkAlarmMs = getNowMs()
		}
		previousMs = sentMs
		isListed := map[*deviceRecord]bool{}
		for _, v := range reply.Values {
			d, _ := parseStream(v.Stream)
			isListed[d] = true
			// A site that has lost a device counts its silence from its new registration.
			if v.AsOf != newest[v.Stream] || !v.Stale && v.Priority == "PRIORITY_HIGH" || !wasListed[d] {
				changedMs[d], newest[v.Stream] = getNowMs(), v.AsOf
			}
		}
		wasListed = isListed
		for d, timeMs := range changedMs {
			if sentMs-timeMs > 12000 && sentMs-linkAlarmMs > holdOffMs && !d.isAccelerated && !d.hasClockSteps {
				deferCheck(func() {
					// A device that a restored site lacks has a minute to register.
					isAwaited := !isListed[d] && rollbacks.containsFunc(func(r rollback) bool {
						return timeMs < r.servingMs && r.stoppedMs < sentMs && sentMs < r.servingMs+75000
					})
					// A link alarm can also be shorter than the interval of the requests.
					isHeldOff := slices.ContainsFunc(fetchFinalJournal(), func(event journalEvent) bool {
						ageMs := sentMs - int64(event.Time)
						return event.Alarm.Rule == "link" && event.Kind == "ALARM_EVENT_KIND_RAISED" &&
							0 <= ageMs && ageMs <= holdOffMs
					})
					check("ALM-10", "silent device has no alarm", d,
						isActive[d.getPattern("*")] || isAwaited || isHeldOff,
						"silent from %v to %v", timestamp(timeMs), timestamp(sentMs))
				})
			}
		}
	}
}

// readAlarmStates compares the rules without delays with the values that were live both before and after the request.
func readAlarmStates() {
	d := drawDevice()
	var before, after struct{ Values []value }
	var list struct {
		Alarms []struct {
			alarm
			Cause string
		}
	}
	request, sentMs := object{"streams": []string{d.getPattern("*")}}, getNowMs()
	if callMethod(drawTwin(), "GetValues", time.Second, request, &before) != nil ||
		callMethod(drawTwin(), "ListAlarms", time.Second, object{"streams": request["streams"], "all": true},
			&list) != nil ||
		callMethod(drawTwin(), "GetValues", time.Second, request, &after) != nil ||
		len(before.Values) != len(after.Values) {
		return
	}
	for index, v := range before.Values {
		for _, a := range list.Alarms {
			if later := after.Values[index]; a.Stream != v.Stream || later.Stream != v.Stream || later.AsOf != v.AsOf ||
				later.Stale != v.Stale || a.Chattering {
				continue
			}
			rules := slices.Concat(plannedRules, addedRules)
			rule := rules[slices.IndexFunc(rules, func(r alarmRule) bool { return r.name == a.Rule })]
			isUndetermined := a.Cause != "CAUSE_UNSPECIFIED"
			switch detail := fmt.Sprintf("at %v: %+v; as of %v %+v", timestamp(sentMs), a, v.AsOf, v); {
			case v.Stale && parseDurationMs(v.Age) > parseDurationMs(v.StaleAfter)+1500 ||
				v.Quality == "QUALITY_SENSOR_FAULT":
				check("ALM-6", "alarm of a stale or bad value is determined", d, isUndetermined, "%s", detail)
			case v.Stale || v.Quality != "QUALITY_GOOD":
			case !check("ALM-6", "alarm of a fresh good value is stale or bad", d, a.Cause != "CAUSE_BAD_QUALITY" &&
				a.Cause != "CAUSE_STALE" ||
				parseDurationMs(after.Values[index].Age) > parseDurationMs(v.StaleAfter)-300, "%s", detail):
			case strings.HasSuffix(rule.name, "_delayed"):
				deferCheck(func() {
					if d.hasHeldLive(rule, &v) {
						check("ALM-1", "alarm inactive after its on delay in consecutive live samples", d, a.Active,
							"%s", detail)
					}
				})
			case rule.onDelayMs > 0 || d.hasClockSteps || d.hasRestarts && parseDurationMs(v.Age) > 1500:
				// Backfill can have brought a newer reading than the live one.
			case v.getNumber()-v.Bound > rule.threshold:
				check("ALM-1", "alarm inactive with a fresh value above the threshold", d, a.Active, "%s", detail)
			case v.getNumber()+v.Bound < rule.threshold-rule.deadband:
				check("ALM-1", "alarm active with a fresh clear value", d, !a.Active, "%s", detail)
			}
		}
	}
}
