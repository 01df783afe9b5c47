package alarm

import (
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// zone is the position of a sample relative to a rule's thresholds.
type zone uint8

const (
	// zoneNeutral stops any delay. The sample is in the deadband, straddles a threshold or is not good.
	zoneNeutral zone = iota
	// zoneClear counts toward the off delay, and zoneAlarm toward the on delay.
	zoneClear
	zoneAlarm
)

// reading is a Sample as one rule sees it.
type reading struct {
	timeMs       int64
	value, bound float64
	scope        uint32
	// followsLoss means that the spool has lost rows before the reading.
	followsLoss bool
	zone        zone
	// straddlesSet and straddlesHold refer to the conditions of alarmrule.Compiled.
	isBad, straddlesSet, straddlesHold bool
}

func classifySample(rule *alarmrule.Compiled, kind schema.Kind, sample *Sample) reading {
	result := reading{timeMs: sample.TimeMs, scope: sample.scope, isBad: sample.Quality != schema.Good}
	if result.isBad {
		return result
	}
	canHold, canFail := rule.Hold.Evaluate(kind, sample.Value, sample.Bound)
	if !canHold {
		result.zone = zoneClear
		return result
	}
	result.straddlesHold = canFail
	canHold, canFail = rule.Set.Evaluate(kind, sample.Value, sample.Bound)
	result.straddlesSet = canHold && canFail
	if !canFail {
		result.zone = zoneAlarm
		result.value, result.bound = convertValue(kind, sample.Value), sample.Bound
	}
	return result
}

func convertValue(kind schema.Kind, value schema.Value) float64 {
	switch kind {
	case schema.Int:
		return float64(int64(value))
	case schema.Uint:
		return float64(uint64(value))
	}
	return value.Float()
}

// getDelayMs returns the time for which readings must stay in z, which is not zoneNeutral, to decide the alarm.
func getDelayMs(rule *alarmrule.Compiled, z zone) int64 {
	if z == zoneClear {
		return rule.OffDelay.Milliseconds()
	}
	return rule.OnDelay.Milliseconds()
}

// detector applies a rule's delays to consecutive readings. A reading holds until the next one, so the result
// does not depend on decimation, which sends every crossing of a guard.
type detector struct {
	isActive bool
	// isTiming means that every reading from sinceMs on demands the opposite of isActive.
	isTiming bool
	sinceMs  int64
	// scope is that of the newest reading.
	scope uint32
	// value and bound are those of the newest reading that started or continued the on delay.
	value, bound float64
}

// transition is a change of detector.isActive.
type transition struct {
	isActive     bool
	timeMs       int64
	value, bound float64
}

// getOpposingZone returns the zone that changes isActive.
func (d *detector) getOpposingZone() zone {
	if d.isActive {
		return zoneClear
	}
	return zoneAlarm
}

// advance appends the transition of a delay that ends before timeMs.
func (d *detector) advance(dst []transition, rule *alarmrule.Compiled, timeMs int64) []transition {
	if !d.isTiming {
		return dst
	}
	deadlineMs := d.sinceMs + getDelayMs(rule, d.getOpposingZone())
	if deadlineMs >= timeMs {
		return dst
	}
	d.isActive, d.isTiming = !d.isActive, false
	return append(dst, transition{d.isActive, deadlineMs, d.value, d.bound})
}

// addReading appends at most two transitions.
func (d *detector) addReading(dst []transition, rule *alarmrule.Compiled, next *reading) []transition {
	dst = d.advance(dst, rule, next.timeMs)
	d.scope = next.scope
	if next.zone != d.getOpposingZone() {
		d.isTiming = false
		return dst
	}
	if !d.isTiming {
		d.isTiming, d.sinceMs = true, next.timeMs
	}
	d.value, d.bound = next.value, next.bound
	return d.advance(dst, rule, next.timeMs+1)
}

// getCause says why the newest reading does not decide the condition that applies to the detector.
func (d *detector) getCause(newest *reading) Cause {
	switch {
	case newest.isBad:
		return CauseBadQuality
	case d.isActive && newest.straddlesHold || !d.isActive && newest.straddlesSet:
		return CauseStraddle
	}
	return CauseNone
}
