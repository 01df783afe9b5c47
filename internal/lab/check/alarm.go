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
	// isBeforeHole means that the next reading is overdue, which can restart a delay. isBeforeLoss means that a fault
	// has destroyed it, which must.
	isBeforeHole, isBeforeLoss bool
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

// omitDestroyedReadings returns readings without the uncertain ones that history, which ascends in time, lacks.
func omitDestroyedReadings(readings []alarmReading, truth *Truth, history []Sample) (received []alarmReading) {
	for _, reading := range readings {
		_, found := slices.BinarySearchFunc(history, reading.timeMs, func(sample Sample, timeMs int64) int {
			return cmp.Compare(sample.AsOfMs, timeMs)
		})
		if found || !truth.optional.contains(reading.timeMs) && !truth.inDoubt.contains(reading.timeMs) {
			received = append(received, reading)
		} else if len(received) > 0 {
			received[len(received)-1].isBeforeLoss = true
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

// holeRule says which delays a hole in the readings restarts. The site may restart either one, or hold the reading.
type holeRule struct{ stopsOnDelay, stopsOffDelay bool }

// listExcursions returns each time from the start of an on delay that elapses to the end of the next off delay.
func listExcursions(readings []alarmReading, rule AlarmRule, holes holeRule) (excursions []interval) {
	isActive := false
	for _, reading := range readings {
		test, delayMs := isAbove, rule.OnDelayMs
		if isActive {
			test, delayMs = isClear, rule.OffDelayMs
		}
		stopsAtHoles := holes.stopsOnDelay && !isActive || holes.stopsOffDelay && isActive
		endMs := reading.timeMs + delayMs
		if !test(reading) || endMs > readings[len(readings)-1].timeMs ||
			!holdsThroughout(readings, reading.timeMs, endMs, func(held alarmReading) bool {
				isBroken := held.isBeforeLoss || stopsAtHoles && held.isBeforeHole
				return test(held) && (!isBroken || held.timeMs == endMs)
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

// alarmCheck compares one journal with one stream's readings.
type alarmCheck struct {
	*Checker
	*AlarmJournal
	name     lazyStreamName
	truth    *Truth
	readings []alarmReading
}

// isUncertain reports whether a fault can have destroyed or interrupted a write, so that the truth differs from what
// the site has received.
func (c *alarmCheck) isUncertain(times interval) bool {
	return c.truth.optional.overlaps(times) || c.truth.inDoubt.overlaps(times)
}

func (c *alarmCheck) fail(format string, arguments ...any) {
	c.reportViolation(&c.violations.AlarmViolations, "the alarm of %s under %+v: "+format,
		append([]any{c.name, c.Rule}, arguments...)...)
}

// checkAlarms requires that the readings justify each transition, that each excursion raises
// exactly one alarm, and that the final state is right.
func (c *Checker) checkAlarms(
	stream Stream, truth *Truth, history []Sample, journal *AlarmJournal,
) (excursionCount int64) {
	check := alarmCheck{
		Checker: c, AlarmJournal: journal, name: lazyStreamName{c, stream}, truth: truth,
		readings: listAlarmReadings(truth, stream.Channel, journal.Rule),
	}
	// The narrowest excursions start as late and end as early as the site can see them.
	narrowest := intervals(listExcursions(check.readings, journal.Rule, holeRule{stopsOnDelay: true}))
	check.checkTransitions(narrowest)
	received := check.listReceivedReadings(history)
	// The widest ones start as early and end as late, since the site can hold a reading across a hole or not.
	widest := intervals(listExcursions(received, journal.Rule, holeRule{stopsOffDelay: true}))
	isActive := len(journal.Transitions) > 0 && journal.Transitions[len(journal.Transitions)-1].IsActive
	end := interval{math.MaxInt64, math.MaxInt64}
	for _, excursion := range listExcursions(check.readings, journal.Rule, holeRule{true, true}) {
		fromMs := excursion.fromMs
		for _, wider := range widest {
			if wider.fromMs < excursion.fromMs && excursion.fromMs < wider.toMs {
				fromMs = wider.fromMs
			}
		}
		if fromMs < journal.GuardedFromMs || check.isUncertain(excursion) {
			continue
		}
		excursionCount++
		if !journal.hasRaise(min(fromMs, findUnclearedStartMs(received, excursion.fromMs)), excursion) {
			check.fail("the excursion from %d to %d raised none", excursion.fromMs, excursion.toMs)
		} else if excursion.toMs == math.MaxInt64 && narrowest.overlaps(end) && !isActive {
			check.fail("it is not active, although the excursion from %d has not ended", excursion.fromMs)
		}
	}
	if isActive && !widest.overlaps(end) && !check.mayHideExcursion(received) {
		check.fail("it is still active after the last excursion")
	}
	return excursionCount
}

func (c *alarmCheck) checkTransitions(narrowest intervals) {
	var raisedMs []int64
	for _, event := range c.Transitions {
		test, fromMs := isClear, event.TimeMs-c.Rule.OffDelayMs
		if event.IsRaised {
			test, fromMs = isAbove, event.TimeMs-c.Rule.OnDelayMs
			raisedMs = append(raisedMs, event.TimeMs)
		}
		if !holdsThroughout(c.readings, fromMs, event.TimeMs, test) && !c.isUncertain(interval{fromMs, event.TimeMs}) {
			c.fail("the readings do not justify %+v", event)
		}
	}
	slices.Sort(raisedMs)
	for index := 1; index < len(raisedMs); index++ {
		fromMs, toMs := raisedMs[index-1], raisedMs[index]
		isOneExcursion := holdsThroughout(c.readings, fromMs, toMs, isAbove) ||
			slices.ContainsFunc(narrowest, func(i interval) bool { return i.fromMs <= fromMs && toMs <= i.toMs })
		if isOneExcursion && !c.isUncertain(interval{fromMs, toMs}) {
			c.fail("one excursion raised it at %d and at %d", fromMs, toMs)
		}
	}
}

// listReceivedReadings returns the readings as the site has them. It lacks destroyed ones, and need not see that one is
// clear without its guards.
func (c *alarmCheck) listReceivedReadings(history []Sample) []alarmReading {
	received := omitDestroyedReadings(c.readings, c.truth, history)
	for index := range received {
		received[index].isClear = received[index].isClear && received[index].timeMs >= c.GuardedFromMs
	}
	return received
}

// mayHideExcursion reports whether destroyed readings are followed by others, among which no off delay elapses.
// The site then cannot know that the alarm has ended.
func (c *alarmCheck) mayHideExcursion(received []alarmReading) bool {
	var clearUntilMs int64
	for index, reading := range slices.Backward(received) {
		isLast := index == len(received)-1
		if reading.isBeforeLoss && !isLast {
			return true
		}
		if isLast || !received[index+1].isClear || reading.isBeforeHole {
			clearUntilMs = reading.timeMs
		}
		if reading.isClear && clearUntilMs-reading.timeMs >= c.Rule.OffDelayMs {
			return false
		}
	}
	return false
}

// findUnclearedStartMs returns the time since which the site has received no clear reading before timeMs, if a
// reading since then is destroyed, or else timeMs. The site cannot have cleared an alarm that it raised since then.
func findUnclearedStartMs(received []alarmReading, timeMs int64) int64 {
	startMs, hasLoss := timeMs, false
	for _, reading := range slices.Backward(received) {
		if reading.timeMs >= timeMs {
			continue
		}
		if reading.isClear {
			break
		}
		hasLoss = hasLoss || reading.isBeforeLoss
		if hasLoss {
			startMs = reading.timeMs
		}
	}
	return startMs
}

// hasRaise reports whether an alarm was raised from fromMs to the end of excursion, and not cleared before its start.
func (j *AlarmJournal) hasRaise(fromMs int64, excursion interval) bool {
	for _, event := range j.Transitions {
		if !event.IsRaised && event.TimeMs <= excursion.fromMs {
			fromMs = max(fromMs, event.TimeMs)
		}
	}
	return slices.ContainsFunc(j.Transitions, func(event AlarmTransition) bool {
		return event.IsRaised && fromMs <= event.TimeMs && event.TimeMs <= excursion.toMs
	})
}
