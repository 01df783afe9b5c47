package alarm

import (
	"cmp"

	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// sortKey orders the readings of one stream as their device wrote them. A frame states only the range of its rows.
// That orders timestamp scopes, and within a scope accepted timestamps ascend.
type sortKey struct {
	// end follows the reading's row, in the same scope. It is the next position if isRefused, and zero for a reading
	// of an earlier release.
	end position.Position
	// acceptedMs is the reading's timestamp or, if the device has refused that, the last accepted one of the scope.
	acceptedMs int64
	scope      uint32
	// revision is that of the rule that has evaluated the reading. It orders only the decisions of one reading.
	revision  uint32
	isRefused bool
	// isScopeUnknown marks a new point's first reading, which only its timestamp orders within the start of end.
	isScopeUnknown bool
	// isEstimated means that the start ended before it had measured its clock.
	// After a rollback, its other readings can have measured times, with which an estimate does not compare.
	isEstimated bool
}

func (k *sortKey) compare(other *sortKey) int {
	switch {
	case k.end.Lineage == 0 || other.end.Lineage == 0:
		return cmp.Compare(k.acceptedMs, other.acceptedMs)
	case k.scope != other.scope && !k.isScopeUnknown && !other.isScopeUnknown || !k.end.SharesBoot(other.end),
		k.isEstimated != other.isEstimated:
		return k.end.Compare(other.end)
	case k.acceptedMs != other.acceptedMs:
		return cmp.Compare(k.acceptedMs, other.acceptedMs)
	}
	return cmp.Compare(k.getRefusedIndex(), other.getRefusedIndex())
}

func (k *sortKey) getRefusedIndex() uint64 {
	if k.isRefused {
		return k.end.Index
	}
	return 0
}

// reading is what a run needs of its neighbours. Timestamps are positive, so the zero value is no reading.
type reading struct {
	sortKey
	timeMs int64
	isBad  bool
	// These are of the channel list that the reading was written under. staleAfterMs is 0 in a state of version 2.
	intervalMs, staleAfterMs int64
}

func (r *reading) exists() bool { return r.timeMs != 0 }

// precedes reports whether r is no reading, or one before key.
func (r *reading) precedes(key *sortKey) bool { return !r.exists() || r.compare(key) < 0 }

// zone is the side of a rule's thresholds on which a sample lies.
type zone uint8

const (
	// zoneBad suspends a delay. The sample is not good, does not match the rule, or is held against it.
	zoneBad zone = iota
	// zoneNeutral restarts any delay. The sample is in the deadband or straddles a threshold.
	zoneNeutral
	// zoneClear counts toward the off delay, and zoneAlarm toward the on delay.
	zoneClear
	zoneAlarm
)

// classification is a Sample as one rule sees it.
type classification struct {
	zone zone
	// straddlesSet and straddlesHold refer to the conditions of alarmrule.Compiled.
	straddlesSet, straddlesHold bool
	// isHeld means that the zone is zoneBad only because the rule requires measured values.
	isHeld bool
}

func (e *evaluation) classify(sample *Sample) classification {
	if e.isExcluded {
		return classification{zone: zoneNeutral}
	}
	return e.classifyByRule(e.rule, sample)
}

func (e *evaluation) classifyByRule(r *rule, sample *Sample) classification {
	if !sample.Quality.IsGood() || r.findMismatch(e.written) != CauseNone {
		return classification{zone: zoneBad}
	}
	if r.Set.RejectsHeld(sample.Quality) {
		return classification{zone: zoneBad, isHeld: true}
	}
	canHold, canFail := r.Hold.Evaluate(e.written.Kind, sample.Value, sample.Bound)
	if !canHold {
		return classification{zone: zoneClear}
	}
	result := classification{zone: zoneNeutral, straddlesHold: canFail}
	canHold, canFail = r.Set.Evaluate(e.written.Kind, sample.Value, sample.Bound)
	result.straddlesSet = canHold && canFail
	if !canFail {
		result.zone = zoneAlarm
	}
	return result
}

// getCause says why the sample does not decide the condition that applies to an alarm in the state isActive.
func (c classification) getCause(isActive bool) Cause {
	switch {
	case c.isHeld:
		return CauseHeld
	case c.zone == zoneBad:
		return CauseBadQuality
	case isActive && c.straddlesHold || !isActive && c.straddlesSet:
		return CauseStraddle
	}
	return CauseNone
}

// getDelayMs returns the time for which readings must stay in z, zoneClear or zoneAlarm, to decide the alarm.
func getDelayMs(rule *alarmrule.Compiled, z zone) int64 {
	if z == zoneClear {
		return rule.OffDelay.Milliseconds()
	}
	return rule.OnDelay.Milliseconds()
}
