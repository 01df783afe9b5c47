//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

type conditionResult struct {
	Stream, Truth, Cause string
	Value                value
}

func (c *conditionResult) checkTruth(threshold float64) *row {
	d, name := parseStream(c.Stream)
	r := d.findRow(name, c.Value.AsOf, &c.Value.sample)
	if c.Truth == "TRUTH_UNDETERMINED" || !check("P1", "condition's value matches no reading", d, r != nil, "%+v", c) {
		return r
	}
	reading, _ := computeReading(d.id, d.channels[r.version][name], r.tick)
	check("PRO-1", "condition wrong", d, (reading > threshold) == (c.Truth == "TRUTH_TRUE"),
		"reading %v: %+v", reading, c)
	return r
}

func evaluateCondition() {
	var reply struct{ Results []conditionResult }
	threshold := float64(rand.IntN(100)-50) / 100
	if callMethod(drawTwin(), "EvaluateCondition", time.Second,
		object{"condition": fmt.Sprintf("s/*/n0 > %v", threshold)}, &reply) == nil {
		deferCheck(func() {
			for _, result := range reply.Results {
				result.checkTruth(threshold)
				check("PRO-1", "stale value is determined", nil, !result.Value.Stale ||
					result.Truth == "TRUTH_UNDETERMINED", "%+v", result)
			}
		})
	}
}

type watchEvent struct {
	conditionResult
	isSnapshot bool
	epoch      string
	receivedMs int64
}

func watchCondition(events map[string][]watchEvent, holdMs int64) {
	followStream("WatchCondition", object{"condition": "s/*/a1 > 1 u"}, holdMs, func(text []byte, p progress, _ int64) {
		var message struct{ Events []conditionResult }
		requireSuccess(json.Unmarshal(text, &message))
		for _, event := range message.Events {
			events[event.Stream] = append(events[event.Stream], watchEvent{event, p.Snapshot, p.Epoch, getNowMs()})
		}
	})
}

// checkWatch checks that a determined result held for every accepted reading until the next event, and that another
// watcher got the same next event.
func checkWatch(watched, others map[string][]watchEvent) {
	for stream, events := range watched {
		d, name := parseStream(stream)
		isSame := func(a, b watchEvent) bool {
			return a.epoch == b.epoch && a.Truth == b.Truth && a.Cause == b.Cause &&
				(a.Value.AsOf == b.Value.AsOf || a.Cause == "CAUSE_STALE")
		}
		for index, event := range events[:len(events)-1] {
			next := events[index+1]
			first, last := event.checkTruth(alarmThreshold), d.findRow(name, next.Value.AsOf, &next.Value.sample)
			if event.Truth == "TRUTH_UNDETERMINED" || next.isSnapshot {
				continue
			}
			other := others[stream]
			for at := len(other) - 2; at >= 0 && !event.isSnapshot; at-- {
				isUnique := !slices.ContainsFunc(events[index+1:], func(e watchEvent) bool { return isSame(e, event) })
				if isSame(other[at], event) {
					if isUnique && !other[at].isSnapshot && !other[at+1].isSnapshot {
						check("PRO-3", "watchers differ", d, isSame(other[at+1], next),
							"after %v %s: %+v against %+v", event.Value.AsOf, event.Truth, next, other[at+1])
					}
					break
				}
			}
			if first == nil || last == nil || next.Cause == "CAUSE_STALE" || next.Cause == "CAUSE_DECIMATED" {
				continue
			}
			for _, r := range d.rows[first.index:max(first.index, last.index)] {
				reading, isSampled := d.getRowReading(r, name)
				if isSampled && r.isDone() && !r.isRefused() && r.time >= first.time && r.time < last.time {
					check("PRO-3", "watch missed a change", d, isFinite(reading) &&
						(reading > alarmThreshold) == (event.Truth == "TRUTH_TRUE"),
						"%s at %v, then %s %s at %v, received at %v; %v has %v", event.Truth, first, next.Truth,
						next.Cause, last, timestamp(next.receivedMs), r, reading)
				}
			}
		}
	}
}
