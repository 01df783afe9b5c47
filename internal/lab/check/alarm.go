package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/schema"
)

// AlarmRule is the condition "value > Threshold" with its delays. A reading of at most ClearThreshold is clear.
type AlarmRule struct {
	Threshold, ClearThreshold float64
	OnDelayMs, OffDelayMs     int64
}

// AlarmTransition is a journal event that raises or clears an alarm.
type AlarmTransition struct {
	TimeMs   int64
	IsRaised bool
	// IsActive is the alarm's state after the event. A late alarm does not change it.
	IsActive bool
}

// AlarmJournal is what the site has recorded for one rule on one stream.
type AlarmJournal struct {
	Rule AlarmRule
	// Every excursion that starts from GuardedFromMs on must have an alarm.
	GuardedFromMs int64
	// Transitions is in the journal's order.
	Transitions []AlarmTransition
}

// LogAlarms makes CheckHistory compare journal with the stream's readings, whose times must ascend.
func (c *Checker) LogAlarms(stream Stream, journal AlarmJournal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.alarms[stream] = append(c.alarms[stream], journal)
}

// alarmReading is a reading as a rule sees it.
type alarmReading struct {
	timeMs           int64
	isAbove, isClear bool
	// isBeforeHole means that the next reading is overdue, which can restart a delay.
	isBeforeHole bool
}

func listAlarmReadings(truth *Truth, channel int, rule AlarmRule) (readings []alarmReading) {
	for written := range truth.listReadings(channel, math.MinInt64, math.MaxInt64) {
		number, isGood := written.value.Float(), written.quality == schema.Good
		switch truth.Channels[channel].Kind {
		case schema.Int:
			number = float64(int64(written.value))
		case schema.Uint:
			number = float64(uint64(written.value))
		}
		if last, interval := len(readings)-1, truth.Channels[channel].Interval; last >= 0 && interval > 0 {
			readings[last].isBeforeHole = written.timeMs-readings[last].timeMs > (interval + interval/4).Milliseconds()
		}
		readings = append(readings, alarmReading{
			timeMs: written.timeMs, isAbove: isGood && number > rule.Threshold,
			isClear: isGood && number <= rule.ClearThreshold,
		})
	}
	return readings
}

// omitDestroyedReadings returns readings without the optional ones that history, which ascends in time, lacks.
func omitDestroyedReadings(readings []alarmReading, truth *Truth, history []Sample) (received []alarmReading) {
	for _, reading := range readings {
		_, found := slices.BinarySearchFunc(history, reading.timeMs, func(sample Sample, timeMs int64) int {
			return cmp.Compare(sample.AsOfMs, timeMs)
		})
		if found || !truth.optional.contains(reading.timeMs) {
			received = append(received, reading)
		} else if len(received) > 0 {
			received[len(received)-1].isBeforeHole = true
		}
	}
	return received
}

// holdsThroughout reports whether test holds for each reading in force from fromMs through toMs.
func holdsThroughout(readings []alarmReading, fromMs, toMs int64, test func(alarmReading) bool) bool {
	index := sort.Search(len(readings), func(index int) bool { return readings[index].timeMs > fromMs }) - 1
	if index < 0 {
		return false
	}
	for ; index < len(readings) && readings[index].timeMs <= toMs; index++ {
		if !test(readings[index]) {
			return false
		}
	}
	return true
}

func isAbove(reading alarmReading) bool { return reading.isAbove }
func isClear(reading alarmReading) bool { return reading.isClear }

// listExcursions returns each time from the start of an on delay that elapses to the end of the next off delay.
// With stopsAtHoles, no delay elapses across a hole.
func listExcursions(readings []alarmReading, rule AlarmRule, stopsAtHoles bool) (excursions []interval) {
	isActive := false
	for _, reading := range readings {
		test, delayMs := isAbove, rule.OnDelayMs
		if isActive {
			test, delayMs = isClear, rule.OffDelayMs
		}
		endMs := reading.timeMs + delayMs
		if !test(reading) || endMs > readings[len(readings)-1].timeMs ||
			!holdsThroughout(readings, reading.timeMs, endMs, func(held alarmReading) bool {
				return test(held) && (!stopsAtHoles || !held.isBeforeHole || held.timeMs == endMs)
			}) {
			continue
		}
		isActive = !isActive
		if isActive {
			excursions = append(excursions, interval{reading.timeMs, math.MaxInt64})
		} else {
			excursions[len(excursions)-1].toMs = endMs
		}
	}
	return excursions
}

func (list intervals) overlaps(other interval) bool {
	return slices.ContainsFunc(list, func(i interval) bool { return i.fromMs <= other.toMs && other.fromMs <= i.toMs })
}

// checkAlarms requires that the readings justify each transition, that no run of readings above the threshold
// raises two alarms, and that each excursion raises one or meets an active one.
func (c *Checker) checkAlarms(
	stream Stream, truth *Truth, history []Sample, journal *AlarmJournal,
) (excursionCount int64) {
	rule, name := journal.Rule, lazyStreamName{c, stream}
	readings := listAlarmReadings(truth, stream.Channel, rule)
	// The truth can differ from what the site received where a fault has destroyed or interrupted a write.
	isUncertain := func(fromMs, toMs int64) bool {
		return truth.optional.overlaps(interval{fromMs, toMs}) || truth.inDoubt.overlaps(interval{fromMs, toMs})
	}
	var reported intervals
	activeIndex := -1
	for _, event := range journal.Transitions {
		test, fromMs := isClear, event.TimeMs-rule.OffDelayMs
		if event.IsRaised {
			test, fromMs = isAbove, event.TimeMs-rule.OnDelayMs
			reported = append(reported, interval{event.TimeMs, event.TimeMs})
		}
		if !holdsThroughout(readings, fromMs, event.TimeMs, test) && !isUncertain(fromMs, event.TimeMs) {
			c.reportViolation(&c.violations.AlarmViolations, "the readings of %s do not justify %+v under %+v", name,
				event, rule)
		}
		if event.IsActive && activeIndex < 0 {
			activeIndex = len(reported) - 1
			reported[activeIndex].toMs = math.MaxInt64
		} else if !event.IsActive && activeIndex >= 0 {
			reported[activeIndex].toMs, activeIndex = event.TimeMs, -1
		}
	}
	slices.SortFunc(reported, func(a, b interval) int { return cmp.Compare(a.fromMs, b.fromMs) })
	for index := 1; index < len(reported); index++ {
		if fromMs, toMs := reported[index-1].fromMs, reported[index].fromMs; !isUncertain(fromMs, toMs) &&
			holdsThroughout(readings, fromMs, toMs, isAbove) {
			c.reportViolation(&c.violations.AlarmViolations, "one excursion of %s raised alarms at %d and %d under %+v",
				name, fromMs, toMs, rule)
		}
	}
	longerExcursions := listExcursions(readings, rule, false)
	receivedExcursions := listExcursions(omitDestroyedReadings(readings, truth, history), rule, true)
	for _, excursion := range listExcursions(readings, rule, true) {
		// The site can also hold a reading across a short hole, and then raise the same excursion earlier.
		for _, longer := range longerExcursions {
			if longer.fromMs < excursion.fromMs && excursion.fromMs < longer.toMs {
				excursion.fromMs = longer.fromMs
			}
		}
		if excursion.fromMs < journal.GuardedFromMs || isUncertain(excursion.fromMs, excursion.toMs) {
			continue
		}
		excursionCount++
		// If a fault destroyed the readings that ended the previous excursion, the site sees one, with one alarm.
		for _, received := range receivedExcursions {
			if received.fromMs < excursion.fromMs && excursion.fromMs < received.toMs {
				excursion.fromMs = received.fromMs
			}
		}
		if !reported.overlaps(excursion) {
			c.reportViolation(&c.violations.AlarmViolations,
				"the excursion of %s from %d to %d raised no alarm under %+v",
				name, excursion.fromMs, excursion.toMs, rule)
		}
	}
	return excursionCount
}
