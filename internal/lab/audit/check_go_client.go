//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/encoding/protojson"

	"twinsync.example/twinsync/client"
)

func convertValue(held client.Value) (v value) {
	text, err := protojson.Marshal(held.GetProto())
	requireSuccess(err)
	requireSuccess(json.Unmarshal(text, &v))
	return v
}

// runGoClient checks the samples of a Go subscription, the readings that it skips, and the values that it holds.
func runGoClient() {
	twins, err := client.New(client.Options{URLs: twinURLs, Token: token})
	requireSuccess(err)
	ctx, cancel := context.WithCancel(context.Background())
	names := []string{"status", "faulty", "a2", "aslow", "l1"}
	var patterns []string
	for _, name := range names {
		patterns = append(patterns, "s/*/"+name)
	}
	subscription := twins.NewSubscription(patterns...)
	go func() {
		defer cancel()
		for newest := map[string]timestamp{}; isRecording.Load(); sleepMs(10) {
			sentMs := getNowMs()
			if held, found := subscription.FindValue(drawDevice().getPattern(names[rand.IntN(len(names))])); found {
				v := convertValue(held)
				receivedMs := getNowMs()
				d, _ := parseStream(v.Stream)
				check("API-7", "held value went back", d, v.AsOf >= newest[v.Stream],
					"at %v from %v to %v: %+v", timestamp(sentMs), newest[v.Stream], v.AsOf, v)
				check("API-8", "held value is fresh beyond its limit", d, v.Stale || d.hasClockSteps ||
					sentMs-int64(v.AsOf) < parseDurationMs(v.StaleAfter)+700, "at %v: %+v", timestamp(sentMs), v)
				newest[v.Stream] = v.AsOf
				deferCheck(func() { checkValue(&v, sentMs, receivedMs) })
			}
		}
	}()
	previous := map[string]value{}
	err = subscription.Run(ctx, func(update *client.Update) error {
		if update.Snapshot {
			clear(previous)
			return nil
		}
		// A lane's last rows before shedding can share an update with the announcement.
		forgetShedLanes := func() {
			for _, a := range update.Announcements {
				for _, name := range names {
					if stream := "s/" + a.Device + "/" + name; a.Kind.String() == "ANNOUNCEMENT_KIND_SHED" &&
						previous[stream].Priority == a.Priority.String() {
						delete(previous, stream)
					}
				}
			}
		}
		forgetShedLanes()
		defer forgetShedLanes()
		for rowIndex := range update.Rows {
			r := &update.Rows[rowIndex]
			for index := range r.Len() {
				createdMs := getNowMs()
				v, followsInterruption := convertValue(r.GetValue(index)), r.FollowsInterruption()
				receivedMs := getNowMs()
				last, exists := previous[v.Stream]
				previous[v.Stream] = v
				deferCheck(func() {
					if checkValue(new(v), createdMs, receivedMs); exists && !followsInterruption && !last.Shed {
						checkSkippedRows(&last, &v, receivedMs)
					}
				})
			}
		}
		return nil
	})
	check("API-7", "subscription ended", nil, ctx.Err() != nil, "%v", err)
}

// checkSkippedRows checks the accepted readings between two live samples that no interruption separates.
func checkSkippedRows(a, b *value, receivedMs int64) {
	d, name := parseStream(a.Stream)
	first, last := d.findRow(name, a.AsOf, &a.sample), d.findRow(name, b.AsOf, &b.sample)
	if first == nil || last == nil {
		return
	}
	classify := func(r *row) string {
		reading, _ := d.getRowReading(r, name)
		if name == "status" || d.channels[r.version][name].Bound == 0 {
			return fmt.Sprint(reading)
		}
		return fmt.Sprint(isFinite(reading), name[0] == 'a' && reading > alarmThreshold, name[0] == 'a' &&
			reading > alarmThreshold-alarmDeadband)
	}
	check("API-2", "sample repeated", d, b.AsOf >= a.AsOf, "%+v", b)
	for _, r := range d.rows[first.index:max(first.index, last.index)] {
		if _, isSampled := d.getRowReading(r, name); isSampled && r.isDone() && !r.isRefused() && r.time > a.AsOf &&
			r.time < b.AsOf &&
			check("API-2", "reading skipped silently", d, a.Decimated || b.Decimated,
				"%s %v between %v and %v, at %v", name, r, first, last, timestamp(receivedMs)) {
			check("OVL-5", "decimation hid an event", d, classify(r) == classify(first),
				"%s %v between %v and %v, at %v", name, r, first, last, timestamp(receivedMs))
		}
	}
}
