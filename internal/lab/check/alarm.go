package check

import (
	"math"
	"slices"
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
	// MaxRecordedMs is the latest time at which the site can have recorded the event.
	MaxRecordedMs int64
	// IsActive is the alarm's state after the event. A late alarm need not change it.
	IsActive bool
	// MayBeRepeat means that the journal marks the raise as a possible repeat.
	MayBeRepeat bool
	// HasValue means that the event is a raise that states its reading, as Value and Bound.
	HasValue     bool
	Value, Bound float64
}

// AlarmCorrection is a journal event that gives the raise at RaisedMs its true time.
type AlarmCorrection struct {
	RaisedMs, TimeMs int64
	// HasValue means that the alarm still shows that raise, now with Value and Bound.
	HasValue     bool
	Value, Bound float64
}

// AlarmJournal is what the site has recorded for one rule on one stream.
type AlarmJournal struct {
	Rule AlarmRule
	// Edits follow Rule, in their order.
	Edits []AlarmEdit
	// Every excursion that starts from GuardedFromMs on must have an alarm.
	GuardedFromMs int64
	// Transitions is in the journal's order. IsRemoved means that a removal of the alarm follows the last one.
	Transitions []AlarmTransition
	IsRemoved   bool
	// Corrections is in the journal's order.
	Corrections []AlarmCorrection
	// DiskChangeIndexes holds the write indexes at which a replacement of the device's disk, or a copy that has
	// returned, leaves the order of rows unknown.
	DiskChangeIndexes []uint32
}

// LogAlarms makes CheckHistory compare journal with the stream's readings, in the order of their writes.
func (c *Checker) LogAlarms(stream Stream, journal AlarmJournal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.alarms[stream] = append(c.alarms[stream], journal)
}

// alarmCheck compares one journal with one stream's readings. The readings bound what a site does from two sides: it
// may end a delay that the true readings allow, and must end one that the readings which it has received prove.
type alarmCheck struct {
	*Checker
	*AlarmJournal
	name     lazyStreamName
	readings []ruleReading
	// raises and clears hold the end of the on and the off delay for each reading.
	raises, clears []delayEnd
	// revisionReadings holds each reading once for each revision of the rule. It is nil without edits.
	revisionReadings [][]ruleReading
}

func (c *alarmCheck) setReadings(readings []ruleReading, rule *AlarmRule) {
	c.readings = readings
	c.raises = listDelayEnds(readings, rule.OnDelayMs, func(r *ruleReading) bool { return r.isAbove })
	c.clears = listDelayEnds(readings, rule.OffDelayMs, func(r *ruleReading) bool { return r.isClear })
}

func (c *alarmCheck) fail(format string, arguments ...any) {
	c.reportViolation(&c.violations.AlarmViolations, "the alarm of %s under %+v and the edits %v: "+format,
		append([]any{c.name, c.Rule, c.Edits}, arguments...)...)
}

// checkAlarms requires that the readings justify each transition, that each excursion raises
// exactly one alarm, and that the final state is right.
func (c *Checker) checkAlarms(
	stream Stream, truth *Truth, history []Sample, journal *AlarmJournal,
) (excursionCount int64) {
	check := alarmCheck{Checker: c, AlarmJournal: journal, name: lazyStreamName{c, stream}}
	check.setReadings(c.listRuleReadings(truth, stream.Channel, history, journal), &journal.Rule)
	if len(journal.Edits) > 0 {
		check.applyEdits(truth, stream.Channel, history)
	}
	raises := check.locateTransitions()
	check.applyCorrections(raises, len(truth.optional) > 0)
	check.checkEditRepeats(raises)
	check.checkRepeats(raises, truth.optional)
	check.checkFinalState()
	return check.checkExcursions(raises)
}

// locatedRaise is a raise of the journal, with the indexes of the readings that can have caused it. There are several
// if timestamps repeat.
type locatedRaise struct {
	timeMs      int64
	indexes     []int
	mayBeRepeat bool
}

// locateTransitions returns the raises that the readings justify. A clear that only one reading can have caused
// becomes certain.
func (c *alarmCheck) locateTransitions() (raises []locatedRaise) {
	for transitionIndex, event := range c.Transitions {
		ends := c.clears
		if event.IsRaised {
			ends = c.raises
		}
		indexes := locateDelayEnd(ends, event.TimeMs)
		isWithinBound := func(index int) bool { return math.Abs(c.readings[index].number-event.Value) <= event.Bound }
		switch {
		case len(indexes) == 0 && !event.IsRaised && c.isClearOfExclusion(transitionIndex):
		case len(indexes) == 0, event.HasValue && !slices.ContainsFunc(indexes, isWithinBound):
			c.fail("the readings do not justify %+v", event)
		case event.IsRaised:
			raises = append(raises, locatedRaise{event.TimeMs, indexes, event.MayBeRepeat})
		case len(indexes) == 1 && !c.readings[indexes[0]].isReevaluated:
			c.clears[indexes[0]].isCertain = true
		}
	}
	return raises
}

// locateDelayEnd returns the indexes of those of ends that are possible at timeMs.
func locateDelayEnd(ends []delayEnd, timeMs int64) (indexes []int) {
	for index, end := range ends {
		if end.possible.fromMs <= timeMs && timeMs <= end.possible.toMs {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// numberCertainPeriods is numberPeriods for the clears and exclusions that every site must have found.
func (c *alarmCheck) numberCertainPeriods() []int {
	return c.numberPeriods(func(index int) bool {
		return c.clears[index].isCertain || c.readings[index].isExcluded && c.readings[index].isCertain
	})
}

// numberPeriods returns, for each reading, the number of earlier ones for which endsPeriod holds.
func (c *alarmCheck) numberPeriods(endsPeriod func(index int) bool) []int {
	periods := make([]int, len(c.readings))
	for index := 1; index < len(periods); index++ {
		periods[index] = periods[index-1]
		if endsPeriod(index - 1) {
			periods[index]++
		}
	}
	return periods
}

func (c *alarmCheck) mayClear(index int) bool {
	return c.clears[index].isPossible() || c.readings[index].isBeforeRemoval
}

// checkRepeats requires a possible clear between any two raises. A raise that is marked as a possible repeat needs none
// if its excursion touches destroyedTimes or one of DiskChangeIndexes, since only those leave the order of rows
// unknown.
func (c *alarmCheck) checkRepeats(raises []locatedRaise, destroyedTimes intervals) {
	periods := c.numberPeriods(func(index int) bool { return c.mayClear(index) || c.readings[index].isExcluded })
	touchesFault := func(index int) bool {
		first, _ := slices.BinarySearch(periods, periods[index])
		end, _ := slices.BinarySearch(periods, periods[index]+1)
		times, writes := c.findRanges(first-1, end)
		isWithin := func(index uint32) bool { return writes.fromMs < int64(index) && int64(index) <= writes.toMs }
		return destroyedTimes.overlaps(times) ||
			len(destroyedTimes) > 0 && slices.ContainsFunc(c.DiskChangeIndexes, isWithin)
	}
	raises = slices.DeleteFunc(slices.Clone(raises), func(raise locatedRaise) bool {
		return raise.mayBeRepeat && slices.ContainsFunc(raise.indexes, touchesFault)
	})
	candidates := make([][]int, len(raises))
	for index, raise := range raises {
		for _, readingIndex := range raise.indexes {
			candidates[index] = append(candidates[index], periods[readingIndex])
		}
	}
	for _, index := range listUnmatched(candidates) {
		c.fail("it was raised again at %d, within one excursion", raises[index].timeMs)
	}
}

// findRanges returns the times and the write indexes of the readings from first to last, inclusive. An index beyond the
// readings leaves that end open.
func (c *alarmCheck) findRanges(first, last int) (times, writes interval) {
	times, writes = interval{math.MaxInt64, math.MinInt64}, interval{math.MaxInt64, math.MinInt64}
	for _, r := range c.readings[max(first, 0):min(last+1, len(c.readings))] {
		times = interval{min(times.fromMs, r.timeMs), max(times.toMs, r.timeMs)}
		writes = interval{min(writes.fromMs, int64(r.writeIndex)), max(writes.toMs, int64(r.writeIndex))}
	}
	if first < 0 {
		times.fromMs, writes.fromMs = math.MinInt64, math.MinInt64
	}
	if last >= len(c.readings) {
		times.toMs, writes.toMs = math.MaxInt64, math.MaxInt64
	}
	return times, writes
}

// checkExcursions requires a raise of its own between any two certain clears that have a certain raise between them.
func (c *alarmCheck) checkExcursions(raises []locatedRaise) (excursionCount int64) {
	periods := c.numberCertainPeriods()
	raisesByPeriod := map[int][]int{}
	for index, raise := range raises {
		for _, readingIndex := range raise.indexes {
			raisesByPeriod[periods[readingIndex]] = append(raisesByPeriod[periods[readingIndex]], index)
		}
	}
	var firstIndexes []int
	var candidates [][]int
	for index, end := range c.raises {
		if last := len(firstIndexes) - 1; end.isCertain && (last < 0 || periods[firstIndexes[last]] != periods[index]) {
			firstIndexes, candidates = append(firstIndexes, index), append(candidates, raisesByPeriod[periods[index]])
		}
	}
	for _, index := range listUnmatched(candidates) {
		c.fail("the excursion at %d raised none", c.raises[firstIndexes[index]].possible.fromMs)
	}
	return int64(len(firstIndexes))
}

// checkFinalState compares the journal's last state with the last delay that is certain to have ended, unless a
// later one can have reversed it. Only a removal of the channel justifies one of the alarm.
func (c *alarmCheck) checkFinalState() {
	if len(c.Transitions) == 0 {
		return
	}
	if c.IsRemoved && !slices.ContainsFunc(c.readings, func(r ruleReading) bool { return r.isBeforeRemoval }) {
		c.fail("it was removed, although its channel never left the channel list")
		return
	}
	isActive := c.Transitions[len(c.Transitions)-1].IsActive && !c.IsRemoved
	if len(c.Edits) > 0 && c.Edits[len(c.Edits)-1].Rule == nil {
		if isActive {
			c.fail("it is still active, although its rule no longer selects the stream")
		}
		return
	}
	for index := range slices.Backward(c.readings) {
		switch {
		case isActive && c.raises[index].isPossible(),
			!isActive && (c.mayClear(index) || c.readings[index].isExcluded):
			return
		case isActive && c.clears[index].isCertain:
			c.fail("it is still active, although the excursion had ended at %d", c.readings[index].timeMs)
			return
		case !isActive && c.raises[index].isCertain:
			c.fail("it is not active, although the excursion at %d has not ended", c.readings[index].timeMs)
			return
		}
	}
}

// listUnmatched gives each element of candidates a different one of its numbers, as far as possible, and returns the
// indexes of those that get none. It finds a maximum bipartite matching by augmenting paths.
func listUnmatched(candidates [][]int) (unmatched []int) {
	owners, isVisited := map[int]int{}, map[int]bool{}
	var assign func(index int) bool
	assign = func(index int) bool {
		for _, number := range candidates[index] {
			if isVisited[number] {
				continue
			}
			isVisited[number] = true
			if owner, isOwned := owners[number]; !isOwned || assign(owner) {
				owners[number] = index
				return true
			}
		}
		return false
	}
	for index := range candidates {
		if clear(isVisited); !assign(index) {
			unmatched = append(unmatched, index)
		}
	}
	return unmatched
}
