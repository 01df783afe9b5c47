package alarm

import (
	"slices"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// The model's rule raises its alarm above 90, and clears it at 80 or below. Its sensor is faulty at faultValue, and a
// row with absentValue has no sample.
const clearValue, deadbandValue, alarmValue, faultValue, absentValue = 70, 85, 95, 0, -1

// modelIntervalMs is the interval that the model's channel declares.
const modelIntervalMs = 10

type modelRow struct {
	position.Position
	scope             uint32
	priority          schema.Priority
	timeMs            int64
	value             float64
	isRefused, isLost bool
	// acceptedMs is the protocol.RowTag.AcceptedMs of a refused row.
	acceptedMs int64
}

// modelInstant is one millisecond in which a good reading holds, with the alarm's state after it.
type modelInstant struct {
	row    int
	timeMs int64
	// excursion counts the excursions that have started.
	excursion int
	isActive  bool
}

// getHeldMs returns for how many milliseconds the reading of a holds before that of b, or -1 if delays restart.
// acceptedMs is the last timestamp before b that is not refused.
func getHeldMs(a, b *modelRow, acceptedMs, staleAfterMs int64) int64 {
	distanceMs := b.timeMs - a.timeMs
	switch {
	case a.scope != b.scope && (distanceMs <= 0 || distanceMs > modelIntervalMs*3/2):
		return -1
	case a.scope != b.scope, 0 <= distanceMs && distanceMs <= modelIntervalMs*5/4:
		return distanceMs
	case distanceMs < 0, b.isRefused && !a.isRefused, !b.isRefused && a.timeMs != acceptedMs:
		return 0
	case distanceMs > staleAfterMs:
		return -1
	}
	return distanceMs
}

// evaluateRows is the specification: it evaluates all readings in the order of writing, one millisecond at a time.
func evaluateRows(rows []modelRow, rule alarmrule.Rule, staleAfterMs int64) (instants []modelInstant) {
	var state modelInstant
	var heldMs, acceptedMs int64
	addInstant := func(row int, timeMs int64) {
		heldMs++
		switch value := rows[row].value; {
		case !state.isActive && value != alarmValue || state.isActive && value != clearValue:
			heldMs = 0
		case !state.isActive && heldMs > rule.OnDelay.Milliseconds():
			state.isActive, state.excursion, heldMs = true, state.excursion+1, 0
		case state.isActive && heldMs > rule.OffDelay.Milliseconds():
			state.isActive, heldMs = false, 0
		}
		state.row, state.timeMs = row, timeMs
		instants = append(instants, state)
	}
	previous, previousKept, isInterrupted := -1, -1, false
	for index := range rows {
		row := &rows[index]
		if row.isLost {
			continue
		}
		// Across a restart, only the distance of two readings tells whether one is missing.
		isInterrupted = isInterrupted || previousKept >= 0 && previousKept < index-1 &&
			rows[previousKept].SharesBoot(row.Position)
		previousKept = index
		if row.value == absentValue {
			continue
		}
		if previous >= 0 {
			last := &rows[previous]
			lastHeldMs := getHeldMs(last, row, acceptedMs, staleAfterMs)
			switch {
			case lastHeldMs < 0 || isInterrupted || last.Lineage != row.Lineage:
				heldMs = 0
			case lastHeldMs == 0 && last.value == row.value && heldMs > 0 && row.value != faultValue:
				heldMs--
			case last.value != faultValue:
				for offsetMs := int64(1); offsetMs < lastHeldMs; offsetMs++ {
					addInstant(previous, last.timeMs+offsetMs)
				}
			}
		}
		if row.value != faultValue {
			addInstant(index, row.timeMs)
		}
		if previous >= 0 && rows[previous].scope != row.scope {
			acceptedMs = 0
		}
		if !row.isRefused {
			acceptedMs = row.timeMs
		}
		previous, isInterrupted = index, false
	}
	return instants
}

// getRowValue adds the row's index to a value in the alarm zone, so that a raise names its row.
func getRowValue(rows []modelRow, index int) float64 {
	if rows[index].value == alarmValue {
		return alarmValue + float64(index)/1024
	}
	return rows[index].value
}

// checkEvents requires exactly one raise for each excursion, and that the alarm is active at the time of each raise
// and inactive at that of each clear.
func checkEvents(t *rapid.T, events []Event, instants []modelInstant) {
	var last modelInstant
	if len(instants) > 0 {
		last = instants[len(instants)-1]
	}
	raiseCounts := make([]int, last.excursion+1)
	for _, event := range events {
		isRaised, excursion := event.Kind == EventRaised, 0
		if isRaised {
			// The raise has the value of a row in its run, which can precede the end of the on delay.
			row := int((event.Alarm.Raise.Value - alarmValue) * 1024)
			if index := slices.IndexFunc(instants, func(i modelInstant) bool {
				return i.row >= row && i.isActive
			}); index >= 0 {
				excursion = instants[index].excursion
			}
			raiseCounts[excursion]++
		}
		if event.Kind == EventCorrected && !slices.ContainsFunc(instants, func(i modelInstant) bool {
			return i.timeMs == event.EffectiveMs && i.isActive
		}) {
			t.Fatalf("the correction to %d contradicts the readings", event.EffectiveMs-startMs)
		}
		if event.Kind <= EventCleared && !slices.ContainsFunc(instants, func(i modelInstant) bool {
			return i.timeMs == event.EffectiveMs && i.isActive == isRaised && (!isRaised || i.excursion == excursion)
		}) {
			t.Fatalf("%v at %d contradicts the readings", event.Kind, event.EffectiveMs-startMs)
		}
	}
	for excursion, count := range raiseCounts[1:] {
		if count != 1 {
			t.Fatalf("excursion %d of %d has %d alarms, expected 1", excursion+1, last.excursion, count)
		}
	}
}
