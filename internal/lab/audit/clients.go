//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

var subscribers [3]*subscriber

func startClients(group *sync.WaitGroup) {
	repeat := func(intervalMs int, action func()) {
		group.Go(func() {
			for ; isRecording.Load(); sleepMs(rand.IntN(2 * intervalMs)) {
				action()
			}
		})
	}
	for range 3 {
		repeat(60, readValues)
		repeat(200, readRecentHistory)
	}
	repeat(200, readAggregate)
	repeat(200, evaluateCondition)
	repeat(300, updateAlarms)
	repeat(300, updateAlarms)
	repeat(30, readAlarmStates)
	repeat(500, requestLease)
	repeat(100, compareReplicas)
	group.Go(watchAlarms)
	group.Go(addRules)
	group.Go(checkSupervision)
	group.Go(runGoClient)
	var watches [3]map[string][]watchEvent
	for index, holdMs := range []int64{60000, 1300, pausingHoldMs} {
		subscribers[index], watches[index] = newSubscriber(), map[string][]watchEvent{}
		group.Go(func() { subscribers[index].subscribe(holdMs) })
		group.Go(func() { watchCondition(watches[index], holdMs) })
	}
	for index := range subscribers {
		deferCheck(func() { compareSubscribers(subscribers[index], subscribers[(index+1)%3]) })
		deferCheck(func() { checkWatch(watches[index], watches[(index+1)%3]) })
	}
}

// drawDevice makes a few devices much more popular than the others.
func drawDevice() *deviceRecord {
	if rand.IntN(4) == 0 {
		return devices[int(getNowMs()/10000)%len(devices)]
	}
	return devices[rand.IntN(len(devices))]
}

var guardedMs int64

func addPermanentGuard() {
	defer func() { guardedMs = getNowMs() }()
	for reply := (struct{ StreamCount int }{}); reply.StreamCount < len(devices); sleepMs(300) {
		_ = retryMethod("AddGuard", object{"streams": []string{"s/*/guarded"}, "threshold": guardThreshold},
			&reply) // It fails until a device has registered.
	}
}

// requestLease varies the bounds and guards under which rows are sent.
func requestLease() {
	streams := []string{drawDevice().getPattern([]string{"n0", "a1", "guarded", "l0"}[rand.IntN(4)])}
	_ = callMethod(drawTwin(), "RequestLease", time.Second,
		object{"streams": streams, "bound": 0.0005, "duration": "9s"}, &object{})
	_ = callMethod(drawTwin(), []string{"AddGuard", "RemoveGuard"}[rand.IntN(2)], time.Second,
		object{"streams": []string{drawDevice().getPattern("a*")}, "threshold": 0.75}, &object{})
}

// compareReplicas reads from one replica, another and the first again. If the outer replies agree, so must the inner
// one.
func compareReplicas() {
	d, replica := drawDevice(), drawTwin()
	streams, from, to := []string{d.getPattern("a*")}, formatTime(getNowMs()-60000), formatTime(getNowMs()-6000)
	choice := []struct {
		method  string
		request object
	}{
		{"GetHistory", object{"streams": []string{d.getPattern("*slow")}, "from": from, "to": to}},
		{"GetWindows", object{"streams": streams, "from": from, "to": to, "length": "1s"}},
		{"ListAnnouncements", object{"streams": streams, "newestFirst": true, "pageSize": 20}},
		{"ListGuards", object{"streams": streams}},
		{"ListDecisions", object{"inForce": true}},
	}[rand.IntN(5)]
	var replies [3]any
	sentMs := getNowMs()
	for index := range replies {
		if callMethod(replica+index%2, choice.method, time.Second, choice.request, &replies[index]) != nil {
			return
		}
	}
	if first, second := fmt.Sprint(replies[0]), fmt.Sprint(replies[1]); first == fmt.Sprint(replies[2]) &&
		getNowMs()-sentMs < 300 {
		offset := 0
		for offset < min(len(first), len(second)) && first[offset] == second[offset] {
			offset++
		}
		offset = max(0, offset-150)
		check("REP-2", choice.method+" differs between replicas", d, first == second,
			"at %v: %.300s against %.300s", timestamp(sentMs), first[offset:], second[offset:])
	}
}
