//go:build linux

package main

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// checkValue checks a value of a reply that was created no earlier than createdMs, and received at receivedMs.
func checkValue(v *value, createdMs, receivedMs int64) {
	d, name := parseStream(v.Stream)
	if v.AsOf == 0 || v.Quality == "QUALITY_NO_DATA" {
		check("VAL-1", "no sample but fresh", d, v.Stale, "%+v", v)
		check("VAL-6", "no_data without a change of the channel", d, v.AsOf == 0 || d.hasListChanges, "%+v", v)
		return
	}
	r := d.findRow(name, v.AsOf, &v.sample)
	if !check("P1", "live value matches no reading", d, r != nil,
		"at %v: as of %v %+v; rows %v", timestamp(receivedMs), v.AsOf, v, d.rowsByTime[v.AsOf]) {
		return
	}
	check("OVL-6", "lane decimated against decimate: no", d, !v.Decimated ||
		!d.channels[r.version][name].ForbidsDecimation || v.Stale, "%+v", v)
	// After a change of the list, the device can send its last reading again with the new bounds.
	check("P5", "past max_bound", d, v.Bound <= d.channels[r.version][name].MaxBound ||
		slices.ContainsFunc(d.runVersions[r.run+1:], func(version int) bool {
			channel := d.channels[version][name]
			return channel != nil && channel.Bound == v.NominalBound && v.Bound <= channel.Bound
		}), "%+v", v)
	// A source that is ahead and late looks fresher by its lead, so ages count from its timestamp or its write,
	// whichever is earlier.
	originMs := max(r.doneMs, r.writeMs)
	if !r.isDone() {
		originMs = receivedMs
	}
	if !d.usesWrite {
		originMs = min(originMs, max(int64(r.time), r.tick))
	}
	ageMs, limitMs := parseDurationMs(v.Age), parseDurationMs(v.StaleAfter)
	check("VAL-2", "age too low", d, ageMs >= createdMs-originMs-3,
		"true age %d ms at %v: %+v %v", createdMs-originMs, timestamp(receivedMs), v, r)
	check("P2", "stale not flagged", d, v.Stale || ageMs < limitMs && !v.Shed, "%+v", v)
	check("VAL-8", "future timestamp is live", d, int64(v.AsOf) < receivedMs+3500,
		"at %v: %+v %v", timestamp(receivedMs), v, r)
}

var (
	newestAsOf      = map[string]timestamp{}
	newestAsOfMutex sync.Mutex
)

func readValues() {
	d := drawDevice()
	newestAsOfMutex.Lock()
	floors := maps.Clone(newestAsOf)
	newestAsOfMutex.Unlock()
	var guards struct{ Guards []struct{ Applied bool } }
	var reply struct{ Values []value }
	listedMs := getNowMs()
	if callMethod(drawTwin(), "ListGuards", time.Second, object{"streams": []string{d.getPattern("guarded")}},
		&guards) == nil {
		deferCheck(func() {
			check("PRO-5", "guard lost", d, len(guards.Guards) == 1 ||
				rollbacks.containsFunc(func(r rollback) bool { return r.isEmptyStart && r.stoppedMs < listedMs+1000 }),
				"at %v", timestamp(listedMs))
		})
	}
	sentMs := getNowMs()
	if callMethod(drawTwin(), "GetValues", 2*time.Second, object{"streams": []string{d.getPattern("*")}},
		&reply) != nil {
		return
	}
	receivedMs := getNowMs()
	newestAsOfMutex.Lock()
	defer newestAsOfMutex.Unlock()
	for _, v := range reply.Values {
		floor := floors[v.Stream]
		newestAsOf[v.Stream] = max(newestAsOf[v.Stream], v.AsOf)
		deferCheck(func() {
			checkValue(&v, sentMs, receivedMs)
			checkAsOfFloor(&v, floor, receivedMs)
			if _, name := parseStream(v.Stream); name == "guarded" && len(guards.Guards) == 1 &&
				guards.Guards[0].Applied && v.Quality == "QUALITY_GOOD" &&
				int64(v.AsOf) > guardedMs+2000 {
				check("PRO-4", "applied guard straddled", d, math.Abs(v.Value-guardThreshold) >= v.Bound*0.999999 ||
					rollbacks.overlaps(listedMs, receivedMs),
					"at %v: as of %v %+v", timestamp(receivedMs), v.AsOf, v)
			}
		})
	}
}

// checkAsOfFloor checks v against the newest as-of time that any reader had before the request. Only a rollback or a
// change of the channel list can leave a stream without a value.
func checkAsOfFloor(v *value, floor timestamp, receivedMs int64) {
	d, _ := parseStream(v.Stream)
	if v.AsOf != 0 || !rollbacks.overlaps(0, receivedMs) && !d.hasListChanges {
		check("P4", "as-of went back", d, v.AsOf >= floor,
			"at %v from %v to %v: %+v", timestamp(receivedMs), floor, v.AsOf, v)
	}
}

// checkFinalValues checks that each live value is the last run's newest accepted reading, once all is saved.
func checkFinalValues(values []value) {
	for _, v := range values {
		d, name := parseStream(v.Stream)
		for _, r := range slices.Backward(d.rows) {
			if _, isSampled := d.getRowReading(r, name); isSampled && !r.isRefused() && r.run == len(d.runVersions)-1 {
				check("DEV-8", "newest reading is not live", d, v.AsOf >= r.time, "%v; as of %v %+v", r, v.AsOf, v)
				break
			}
		}
	}
}

type aggregate struct {
	Sum, Mean, Minimum, Maximum *estimate
	MemberCount                 int
	StaleMembers, BadMembers    []string
	Stale                       bool
}

// readAggregate reads an aggregate between two equal reads of its members.
func readAggregate() {
	var reply aggregate
	var before, after struct{ Values []value }
	request := object{"streams": []string{"s/*/" + []string{"slow", "aslow"}[rand.IntN(2)]}}
	if callMethod(drawTwin(), "GetValues", time.Second, request, &before) != nil ||
		callMethod(drawTwin(), "GetAggregate", time.Second, request, &reply) != nil ||
		callMethod(drawTwin(), "GetValues", time.Second, request, &after) != nil ||
		!slices.EqualFunc(before.Values, after.Values,
			func(a, b value) bool { return a.AsOf == b.AsOf && a.Stale == b.Stale }) {
		return
	}
	deferCheck(func() { checkAggregate(&reply, before.Values) })
}

func checkAggregate(reply *aggregate, members []value) {
	var readings []float64
	sum := 0.0
	for _, v := range members {
		d, name := parseStream(v.Stream)
		if r := d.findRow(name, v.AsOf, &v.sample); r != nil && v.Quality == "QUALITY_GOOD" {
			reading, _ := computeReading(d.id, d.channels[r.version][name], r.tick)
			readings, sum = append(readings, reading), sum+reading
			check("PRO-8", "stale member not named", d, !v.Stale || reply.Stale && slices.Contains(reply.StaleMembers,
				v.Stream), "%+v", v)
		} else {
			check("PRO-8", "bad member not named", d, reply.Stale && slices.Contains(reply.BadMembers, v.Stream),
				"%+v", v)
		}
	}
	contains := func(e *estimate, expected float64) bool {
		return e != nil && math.Abs(e.Value-expected) <= e.Bound+1e-9
	}
	check("PRO-8", "aggregate wrong", nil, reply.MemberCount == len(readings) &&
		(len(readings) == 0 || contains(reply.Sum, sum) &&
			contains(reply.Mean, sum/float64(len(readings))) && contains(reply.Minimum, slices.Min(readings)) &&
			contains(reply.Maximum, slices.Max(readings))),
		"expected sum %v of %d, got %+v of %d", sum, len(readings), reply.Sum, reply.MemberCount)
}
