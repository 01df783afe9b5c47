//go:build linux

package main

import (
	"slices"
	"strings"
)

// raise is a raise in the journal. One from a summary of chatter has no value.
type raise struct {
	// CorrectedTime is 0 unless a later event has given the true time.
	Time, CorrectedTime timestamp
	Comment             string
	Sequence            int64
	Late                bool
	alarm               *alarm
}

// excursion holds the readings that meet a rule's condition between two possible clears.
type excursion struct {
	rows []*row
	// ends holds, for each of rows, the last time at which its reading can hold.
	ends []timestamp
	// canRaise holds if delays continue across every interruption, and mustRaise if they restart at each.
	canRaise, mustRaise bool
	// group counts the certain clears before the excursion. One raise can serve all excursions of a group.
	group int
}

func (d *deviceRecord) countSamples(r *row) (count int) {
	for name := range d.channels[r.version] {
		if _, isSampled := d.getRowReading(r, name); isSampled {
			count++
		}
	}
	return count
}

// listExcursions applies a rule that exists from created on to the written readings. It also returns the state after
// the last reading, if that is known.
func (d *deviceRecord) listExcursions(
	rule alarmRule, created timestamp,
) (excursions []*excursion, isActive, isKnown bool) {
	const zoneNeutral, zoneClear, zoneAlarm = 0, 1, 2
	current := &excursion{}
	excursions = []*excursion{current}
	startExcursion := func() {
		if len(current.rows) > 0 {
			current = &excursion{}
			excursions = append(excursions, current)
		}
	}
	var previous *row
	group := 0
	// The long run continues across interruptions, and the short one restarts.
	var longMs, shortMs timestamp
	longZone, shortZone, isCertainlyClear, wasBad := zoneNeutral, zoneNeutral, true, false
	decide := func() {
		if longZone == zoneClear && longMs >= rule.offDelayMs {
			startExcursion()
			isActive = false
		} else if longZone == zoneAlarm && longMs >= rule.onDelayMs {
			current.canRaise = true
		}
	}
	for _, r := range d.rows {
		if d.channels[r.version][rule.channel] == nil || previous != nil &&
			slices.ContainsFunc(d.runVersions[previous.run:r.run],
				func(version int) bool { return d.channels[version][rule.channel] == nil }) {
			// The alarm of a removed channel can end or stay.
			isCertainlyClear = isCertainlyClear && !current.canRaise
			startExcursion()
			isActive, shortZone = false, zoneNeutral
		}
		reading, isSampled := d.getRowReading(r, rule.channel)
		if !isSampled {
			if d.isLossy() && len(r.stored) < d.countSamples(r) {
				shortZone = zoneNeutral
			}
			continue
		}
		wasPossiblyActive := current.canRaise
		if previous != nil {
			distance := r.time - previous.time
			if distance <= 0 || previous.run != r.run || previous.isRefused() != r.isRefused() ||
				distance > getGapThresholdMs(d.channels[r.version][rule.channel]) ||
				d.hasClockSteps && (d.usesWrite || int64(distance) != (r.tick-previous.tick)*d.getSpeed()) {
				shortZone = zoneNeutral
			}
			if !wasBad && distance > 0 {
				longMs, shortMs = longMs+distance, shortMs+distance
				if count := len(current.rows); count > 0 && current.rows[count-1] == previous {
					current.ends[count-1] = r.time
				}
				decide()
			}
		}
		wasPossiblyActive = wasPossiblyActive || current.canRaise
		if previous, wasBad = r, !isFinite(reading); !wasBad {
			zone := zoneNeutral
			if reading > rule.threshold {
				current.group = group
				zone, current.rows, current.ends = zoneAlarm, append(current.rows, r), append(current.ends, r.time)
			} else if reading <= rule.threshold-rule.deadband {
				zone = zoneClear
			}
			if zone != longZone {
				longZone, longMs = zone, 0
			}
			if zone != shortZone {
				shortZone, shortMs = zone, 0
			}
			decide()
		}
		if wasPossiblyActive && !current.canRaise {
			isCertainlyClear = false
		}
		if s := r.stored[rule.channel]; s == nil || s.Bound > d.channels[r.version][rule.channel].Bound ||
			min(timestamp(r.tick), r.time) < created+500 {
			shortZone = zoneNeutral
		}
		if wasBad {
			continue
		}
		if shortZone == zoneClear && shortMs >= rule.offDelayMs {
			isCertainlyClear = true
			group++
		} else if shortZone == zoneAlarm && shortMs >= rule.onDelayMs {
			current.mustRaise, isActive = true, true
		}
	}
	return excursions, isActive, isActive || isCertainlyClear && !current.canRaise
}

// checkRaises checks that each required excursion has a raise, and each raise an excursion of its own.
func (d *deviceRecord) checkRaises(rule alarmRule, excursions []*excursion, raises []raise) {
	isCandidate := func(e *excursion, r raise) bool {
		hasTime, hasValue := false, r.alarm == nil || r.alarm.Value == "" && rule.onDelayMs > 0
		for index, row := range e.rows {
			reading, _ := d.getRowReading(row, rule.channel)
			hasTime = hasTime || r.Time == row.time || rule.onDelayMs > 0 && r.Time > row.time &&
				r.Time <= e.ends[index]
			hasValue = hasValue || r.alarm.Value != "" && isWithin(requireValue(r.alarm.Value.Float64()), reading,
				r.alarm.Bound)
		}
		return e.canRaise && hasTime && hasValue
	}
	// Timestamps can repeat, so raises are assigned by augmenting paths, to required excursions first.
	owners := make([]*excursion, len(raises))
	var assign func(e *excursion, visited map[int]bool) bool
	assign = func(e *excursion, visited map[int]bool) bool {
		for index, r := range raises {
			if !visited[index] && isCandidate(e, r) {
				if visited[index] = true; owners[index] == nil || assign(owners[index], visited) {
					owners[index] = e
					return true
				}
			}
		}
		return false
	}
	ruleKind := rule.name[strings.Index(rule.name, "_")+1:]
	isAssigned, isGroupChecked := map[*excursion]bool{}, map[int]bool{}
	for _, e := range excursions {
		if e.mustRaise && !isGroupChecked[e.group] {
			isGroupChecked[e.group] = true
			isRaised := slices.ContainsFunc(excursions, func(other *excursion) bool {
				if other.group == e.group {
					isAssigned[other] = assign(other, map[int]bool{})
				}
				return other.group == e.group && isAssigned[other]
			})
			check("ALM-3", ruleKind+" excursion not raised", d, isRaised,
				"%s from %v to %v", rule.name, e.rows[0], e.rows[len(e.rows)-1])
		}
	}
	for _, e := range excursions {
		if !isAssigned[e] {
			assign(e, map[int]bool{})
		}
	}
	for index, r := range raises {
		if at := slices.IndexFunc(excursions, func(e *excursion) bool { return isCandidate(e, r) }); check("ALM-1",
			ruleKind+" false alarm", d, at >= 0, "%s %+v %+v", rule.name, r, r.alarm) {
			e := excursions[at]
			check("ALM-3", ruleKind+" raise corrected to a time outside its excursion", d, r.CorrectedTime == 0 ||
				slices.ContainsFunc(excursions, func(other *excursion) bool {
					return other.group == e.group && isCandidate(other, raise{Time: r.CorrectedTime})
				}), "%s %+v", rule.name, r)
			check("ALM-3", ruleKind+" excursion raised twice", d, owners[index] != nil,
				"%s %+v for %v to %v", rule.name, r, e.rows[0], e.rows[len(e.rows)-1])
		}
	}
}
