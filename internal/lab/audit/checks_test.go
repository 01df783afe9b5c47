//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/device"
)

// record is 60 s of one device's ledger, with the replies of a correct site.
type record struct {
	*deviceRecord
	// middle is the row after 30 s.
	middle *row
}

func newRecord() record {
	startMs, results, rollbacks = 1_800_000_000_000, newReport(), &rollbackLog{finalEpoch: "final"}
	d := newDeviceRecord(0, profile{name: "plain"})
	devices, d.history, d.fetchedMs = []*deviceRecord{d}, map[string]*series{}, startMs+60_000
	var ledger strings.Builder
	fmt.Fprintln(&ledger, "list 0 0")
	for tick := startMs; tick < d.fetchedMs; tick += getPeriodMs(0) {
		fmt.Fprintf(&ledger, "row %[1]d %[1]d %[1]d 0\ndone - %[1]d\n", tick)
	}
	d.readLedger(strings.NewReader(ledger.String()))
	r := record{d, d.rows[len(d.rows)/2]}
	// The channel sparse would need gaps.
	delete(d.channels[0], "sparse")
	for name := range d.channels[0] {
		d.history[name] = &series{Stream: d.getPattern(name)}
		for _, written := range d.rows {
			if _, isSampled := d.getRowReading(written, name); isSampled {
				d.history[name].Samples = append(d.history[name].Samples, r.createSample(written, name))
			}
		}
	}
	return r
}

func (r record) createSample(written *row, name string) sample {
	channel := r.channels[0][name]
	s := sample{Time: written.time, Bound: channel.Bound, Quality: "QUALITY_GOOD", Unit: channel.Unit}
	switch reading, _ := r.getRowReading(written, name); {
	case !isFinite(reading):
		s.Quality = "QUALITY_SENSOR_FAULT"
	case channel.Kind == device.KindInt:
		s.IntValue = fmt.Sprint(int64(reading))
	default:
		s.Value = reading
	}
	return s
}

// createValue returns the live value of n0, which is offset rows after the middle one and 1 s old.
func (r record) createValue(offset int) *value {
	written := r.rows[r.middle.index+offset]
	return &value{sample: r.createSample(written, "n0"), Stream: r.getPattern("n0"), AsOf: written.time,
		Age: "1s", StaleAfter: "10s", NominalBound: 0.01}
}

// plantedCase changes a correct reply of type T. expected starts the one kind of violation that must be among those
// reported, or is empty if none may be.
type plantedCase[T any] struct {
	name, expected string
	plant          func(record, T)
}

// runPlantedCases runs the check on the unchanged reply, and on each case.
func runPlantedCases[T any](t *testing.T, create func(record) T, runCheck func(record, T), cases []plantedCase[T]) {
	for _, c := range append(cases, plantedCase[T]{"unchanged", "", func(record, T) {}}) {
		t.Run(c.name, func(t *testing.T) {
			r := newRecord()
			results.output = t.Output()
			r.assignFinalHistory()
			reply := create(r)
			c.plant(r, reply)
			clear(results.checkCounts)
			runCheck(r, reply)
			results.runDeferredChecks()
			kinds := slices.DeleteFunc(slices.Collect(maps.Keys(results.violationCounts)),
				func(kind string) bool { return strings.Contains(kind, excusedMarker) })
			isReported := slices.ContainsFunc(kinds,
				func(kind string) bool { return strings.HasPrefix(kind, c.expected) })
			if isReported != (c.expected != "") || len(results.checkCounts) == 0 {
				t.Errorf("the checks %v report %q, expected %q", results.checkCounts, kinds, c.expected)
			}
		})
	}
}

func TestLiveValues(t *testing.T) {
	runPlantedCases(t, func(r record) *value { return r.createValue(0) }, func(r record, v *value) {
		checkValue(v, r.middle.tick+1000, r.middle.tick+1010)
		checkAsOfFloor(v, r.middle.time, r.middle.tick+1010)
	}, []plantedCase[*value]{
		{"inside its bound", "", func(_ record, v *value) { v.Value += 0.0099 }},
		{"outside its bound", "P1", func(_ record, v *value) { v.Value += 0.0101 }},
		{"stale and wrong", "P1", func(_ record, v *value) { v.Value, v.Stale = v.Value+1, true }},
		{"time without a reading", "P1", func(_ record, v *value) { v.AsOf++ }},
		{"other unit", "P1", func(_ record, v *value) { v.Unit = "MW" }},
		{"past max_bound", "P5", func(_ record, v *value) { v.Bound = 0.51 }},
		{"age too low", "VAL-2", func(_ record, v *value) { v.Age = "0.99s" }},
		{"old but not stale", "P2", func(_ record, v *value) { v.Age = "10s" }},
		{"shed but not stale", "P2", func(_ record, v *value) { v.Shed = true }},
		{"earlier reading", "P4", func(r record, v *value) { *v = *r.createValue(-1) }},
		{"value disappears", "P4", func(_ record, v *value) { v.AsOf, v.Stale = 0, true }},
		{"fresh without a sample", "VAL-1", func(_ record, v *value) { v.AsOf = 0 }},
	})
}

func TestFinalHistory(t *testing.T) {
	removeSample := func(r record, s *series, reason string) {
		s.Samples = slices.Delete(s.Samples, r.middle.index, r.middle.index+1)
		s.Gaps = []gap{{From: r.middle.time, To: r.middle.time + 1, Reason: "GAP_REASON_" + reason}}
	}
	runPlantedCases(t, func(r record) *series { return r.history["n0"] }, func(r record, _ *series) {
		r.assignFinalHistory()
		r.checkStoredReadings()
	}, []plantedCase[*series]{
		{"wrong sample", "P1", func(_ record, s *series) { s.Samples[9].Value++ }},
		{"repeated sample", "HIS-1", func(_ record, s *series) {
			s.Samples = slices.Insert(s.Samples, 9,
				s.Samples[9])
		}},
		{"swapped samples", "API-5", func(_ record, s *series) { slices.Reverse(s.Samples[9:11]) }},
		{"widened sample", "OVL-7", func(_ record, s *series) { s.Samples[9].Bound *= 2 }},
		{"missing sample", "P3", func(r record, s *series) { removeSample(r, s, "LOST") }},
		{"destroyed sample", "", func(r record, s *series) { r.hasWipes = true; removeSample(r, s, "LOST") }},
		{"destroyed sample is no_data", "HIS-5", func(r record, s *series) {
			r.hasWipes = true
			removeSample(r, s, "NO_DATA")
		}},
		{"saved sample is lost with its disk", "P3", func(r record, s *series) {
			r.hasWipes, r.middle.savedEpoch = true, "final"
			removeSample(r, s, "LOST")
		}},
		{"uncertain gap after a restart", "", func(r record, s *series) {
			r.hasSmallSpool, r.runVersions, r.lostCount = true, []int{0, 0}, 1
			removeSample(r, s, "NO_DATA")
			s.Gaps[0].Uncertain = true
		}},
		{"uncertain gap without a cause", "HIS-5", func(r record, s *series) {
			r.hasSmallSpool = true
			removeSample(r, s, "NO_DATA")
			s.Gaps[0].Uncertain = true
		}},
		{"wiped row before a restore", "HIS-5", func(r record, s *series) {
			r.hasWipes = true
			rollbacks.add(rollback{servingMs: r.fetchedMs})
			removeSample(r, s, "NO_DATA")
		}},
		{"gap around a sample", "HIS-4", func(r record, s *series) {
			s.Gaps = []gap{{From: r.middle.time, To: r.middle.time + 1, Reason: "GAP_REASON_NO_DATA"}}
		}},
		{"pending gap", "HIS-5", func(_ record, s *series) { s.Gaps = []gap{{To: 1, Reason: "GAP_REASON_PENDING"}} }},
	})
}

func TestRecentAndRetainedHistory(t *testing.T) {
	create := func(r record) *series { return &series{Samples: slices.Clone(r.history["n0"].Samples)} }
	skipRows := func(r record, s *series, count int, reason string) {
		s.Samples = slices.Delete(s.Samples, 1, count)
		s.Gaps = []gap{{From: r.rows[1].time, To: r.rows[count].time, Reason: "GAP_REASON_" + reason}}
	}
	runPlantedCases(t, create, func(r record, s *series) {
		r.checkRecentHistory(&historyRead{name: "n0", stored: s, rows: r.rows, sentMs: r.fetchedMs})
	}, []plantedCase[*series]{
		{"skipped rows are pending", "", func(r record, s *series) { skipRows(r, s, 5, "PENDING") }},
		{"skipped rows are no_data", "HIS-5", func(r record, s *series) { skipRows(r, s, 5, "NO_DATA") }},
		{"skipped rows are lost", "HIS-5", func(r record, s *series) { skipRows(r, s, 5, "LOST") }},
		{"saved row is pending", "DEV-4", func(r record, s *series) {
			r.rows[2].savedMs = r.middle.tick
			skipRows(r, s, 5, "PENDING")
		}},
		{"sample vanishes later", "P3", func(r record, _ *series) { delete(r.middle.stored, "n0") }},
	})
	runPlantedCases(t, func(r record) *series {
		s := create(r)
		skipRows(r, s, r.middle.index, "BEYOND_RETENTION")
		return s
	}, func(r record, s *series) {
		r.history["n0"] = s
		r.checkRetainedHistory(r.history, r.middle.tick)
	}, []plantedCase[*series]{
		{"expired early", "HIS-8 reading expired",
			func(_ record, s *series) { s.Samples = slices.Delete(s.Samples, 1, 2) }},
		{"expired as no_data", "HIS-8 expired", func(_ record, s *series) { s.Gaps[0].Reason = "GAP_REASON_NO_DATA" }},
	})
}

func TestStatistics(t *testing.T) {
	// The channel mark holds the sampling time, so the statistics of ten rows follow from the first and the last.
	runPlantedCases(t, func(r record) *window {
		first, last := float64(r.middle.tick), float64(r.rows[r.middle.index+9].tick)
		return &window{From: r.middle.time, To: r.rows[r.middle.index+10].time, GoodCount: 10, Completeness: 1,
			Mean: estimate{Value: (first + last) / 2}, Minimum: estimate{Value: first}, Maximum: estimate{Value: last}}
	}, func(r record, w *window) {
		r.checkWindows([]windowSeries{{Stream: r.getPattern("mark"), Kind: "KIND_INT", Windows: []window{*w}}},
			"window")
	}, []plantedCase[*window]{
		{"count", "HIS-6 window count", func(_ record, w *window) { w.GoodCount-- }},
		{"mean", "HIS-6 window mean", func(_ record, w *window) { w.Mean.Value += 5 }},
		{"maximum", "HIS-6 window extremes", func(_ record, w *window) { w.Maximum.Value-- }},
		{"completeness", "HIS-6 window completeness", func(_ record, w *window) { w.Completeness = 0.99 }},
	})
	key := pointKey{channel: "mark", step: 1_800_000_060_000}
	runPlantedCases(t, func(r record) map[pointKey]float64 {
		r.history = map[string]*series{"mark": r.history["mark"]}
		return map[pointKey]float64{key: float64(len(r.rows) - 1)}
	}, func(_ record, points map[pointKey]float64) {
		devices[0].checkPoints(rangeQuery{"count", int64(key.step), 60_000}, points)
	}, []plantedCase[map[pointKey]float64]{
		{"wrong point", "PQL-1", func(_ record, points map[pointKey]float64) { points[key]++ }},
		{"missing point", "PQL-1", func(_ record, points map[pointKey]float64) { clear(points) }},
	})
	runPlantedCases(t, func(r record) *aggregate {
		e := &estimate{Value: r.createValue(0).Value}
		return &aggregate{Sum: e, Mean: e, Minimum: e, Maximum: e, MemberCount: 1}
	}, func(r record, a *aggregate) { checkAggregate(a, []value{*r.createValue(0)}) }, []plantedCase[*aggregate]{
		{"wrong sum", "PRO-8", func(_ record, a *aggregate) { a.Sum = &estimate{Value: 100} }},
		{"missing member", "PRO-8", func(_ record, a *aggregate) { a.MemberCount = 0 }},
	})
	runPlantedCases(t, func(r record) *conditionResult {
		return &conditionResult{Stream: r.getPattern("n0"), Truth: "TRUTH_FALSE", Value: *r.createValue(0)}
	}, func(_ record, c *conditionResult) { c.checkTruth(100) }, []plantedCase[*conditionResult]{
		{"inverted truth", "PRO-1", func(_ record, c *conditionResult) { c.Truth = "TRUTH_TRUE" }},
	})
}

func TestSubscriptions(t *testing.T) {
	// The widening precedes the stream's first value, and takes effect with its third.
	create := func(r record) *subscriptionMessage {
		values := []*value{r.createValue(-2), r.createValue(-1), r.createValue(0)}
		values[2].Bound = 0.04
		return &subscriptionMessage{Values: values, Announcements: []announcement{
			{Sequence: 1, Device: formatDeviceName(0), EffectiveTime: r.middle.time,
				Changes: []boundChange{{"n0", 0.04}}},
		}}
	}
	receiveMessage := func(r record, m *subscriptionMessage) *subscriber {
		s := newSubscriber()
		s.checkMessage(m, progress{Epoch: "final"}, r.middle.tick, r.middle.tick)
		return s
	}
	runPlantedCases(t, create, func(r record, m *subscriptionMessage) {
		compareSubscribers(receiveMessage(r, m), receiveMessage(r, create(r)))
	}, []plantedCase[*subscriptionMessage]{
		{"no announcement", "P5 widening not", func(_ record, m *subscriptionMessage) { m.Announcements = nil }},
		{"wider than announced", "P5 widening not",
			func(_ record, m *subscriptionMessage) { m.Values[2].Bound = 0.08 }},
		{"widened early", "P5 bound wider", func(_ record, m *subscriptionMessage) { m.Values[1].Bound = 0.04 }},
		{"widened early by a new list", "P5 bound wider", func(_ record, m *subscriptionMessage) {
			m.Announcements[0].Kind, m.Values[1].Bound = "ANNOUNCEMENT_KIND_RECONFIGURE", 0.04
		}},
		{"backward", "P4", func(_ record, m *subscriptionMessage) { slices.Reverse(m.Values) }},
		{"skipped value", "API-3", func(_ record, m *subscriptionMessage) { m.Values = slices.Delete(m.Values, 1, 2) }},
	})
}

func TestSequencesJumpOncePerRollback(t *testing.T) {
	type entry struct {
		sequence   int64
		time       timestamp
		isRestored bool
	}
	restore := rollback{fromMs: 5, stoppedMs: 25, servingMs: 27}
	emptyStart := rollback{stoppedMs: 5, servingMs: 7, isEmptyStart: true}
	for name, c := range map[string]struct {
		rollbacks                 []rollback
		entries                   []entry
		isLogValid, isAlarmsValid bool
	}{
		"no jump":              {nil, []entry{{1, 10, false}, {2, 20, false}}, true, true},
		"no rollback":          {nil, []entry{{1, 10, false}, {9, 30, true}}, false, false},
		"at a restore":         {[]rollback{restore}, []entry{{1, 10, false}, {9, 30, true}}, true, true},
		"at another event":     {[]rollback{restore}, []entry{{1, 10, false}, {9, 30, false}}, true, false},
		"before the restore":   {[]rollback{restore}, []entry{{1, 10, false}, {9, 20, true}}, false, false},
		"after the restore":    {[]rollback{restore}, []entry{{1, 26, false}, {9, 30, true}}, false, false},
		"backward":             {[]rollback{restore}, []entry{{1, 10, false}, {1, 30, true}}, false, false},
		"after an empty start": {[]rollback{emptyStart}, []entry{{1, 10, false}, {9, 30, true}}, true, true},
		"twice":                {[]rollback{emptyStart}, []entry{{9, 10, true}, {19, 30, true}}, false, false},
	} {
		newRecord()
		results.output, rollbacks.entries = t.Output(), c.rollbacks
		var announcements []announcement
		var journal []journalEvent
		for _, e := range c.entries {
			announcements = append(announcements, announcement{Sequence: e.sequence, Time: e.time, Device: "d000"})
			kind := map[bool]string{true: "ALARM_EVENT_KIND_RESTORED"}[e.isRestored]
			journal = append(journal, journalEvent{alarmEvent: alarmEvent{Sequence: e.sequence, Time: e.time,
				Kind: kind}})
		}
		checkAnnouncements(announcements)
		checkTransitions(journal)
		if counts := results.violationCounts; (counts["OVL-3 announcement out of sequence"] == 0) != c.isLogValid ||
			(counts["ALM-12 alarm event out of sequence"] == 0) != c.isAlarmsValid {
			t.Errorf("%s: got the violations %v for %+v", name, counts, c)
		}
	}
}

func TestRaises(t *testing.T) {
	rule := alarmRule{name: "a0_instant", channel: "a0", threshold: alarmThreshold, deadband: alarmDeadband}
	runPlantedCases(t, func(r record) *[]raise {
		var raises []raise
		isActive := false
		for _, s := range r.history["a0"].Samples {
			if s.Value > alarmThreshold && !isActive {
				raises = append(raises, raise{Time: s.Time, alarm: &alarm{Value: json.Number(fmt.Sprint(s.Value))}})
			}
			isActive = s.Value > alarmThreshold || isActive && s.Value > alarmThreshold-alarmDeadband
		}
		return &raises
	}, func(r record, raises *[]raise) {
		excursions, _, _ := r.listExcursions(rule, 0)
		r.checkRaises(rule, excursions, *raises)
	}, []plantedCase[*[]raise]{
		{"missing", "ALM-3 instant excursion not", func(_ record, raises *[]raise) { *raises = (*raises)[1:] }},
		{"repeated", "ALM-3 instant excursion raised twice", func(_ record, raises *[]raise) {
			*raises = append(*raises, (*raises)[0])
		}},
		{"early", "ALM-1", func(_ record, raises *[]raise) { (*raises)[0].Time -= timestamp(getPeriodMs(0)) }},
		{"no value", "ALM-1", func(_ record, raises *[]raise) { (*raises)[0].alarm.Value = "" }},
		{"wrong value", "ALM-1", func(_ record, raises *[]raise) { (*raises)[0].alarm.Value = "1000" }},
		{"corrected to another excursion", "ALM-3 instant raise corrected", func(_ record, raises *[]raise) {
			(*raises)[1].CorrectedTime = (*raises)[0].Time
		}},
	})
}

func TestJournalKeepsWhatClientsSaw(t *testing.T) {
	event := alarmEvent{Sequence: 7, Time: 1000, Kind: "ALARM_EVENT_KIND_ACKNOWLEDGED", Alarm: alarm{RaiseSequence: 5}}
	runPlantedCases(t, func(record) *alarmEvent {
		event.Comment = "request"
		return new(event)
	}, func(_ record, saved *alarmEvent) {
		checkRecordedEvents([]journalEvent{{alarmEvent: *saved}}, []alarmEvent{event},
			[]alarmCommand{{id: "request", through: 5, alarmCount: 1}})
	}, []plantedCase[*alarmEvent]{
		{"watched event is gone", "ALM-12", func(_ record, e *alarmEvent) { e.Sequence++ }},
		{"command is gone", "PRO-7", func(_ record, e *alarmEvent) { e.Comment = "" }},
		{"later raise acknowledged", "ALM-7", func(_ record, e *alarmEvent) { e.Alarm.RaiseSequence++ }},
	})
}
