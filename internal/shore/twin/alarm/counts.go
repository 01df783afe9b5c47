package alarm

import (
	"cmp"

	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// Counts summarizes alarms that are not normal; see AlarmCounts in the API.
type Counts struct {
	Silenced, Active, Unacknowledged, Undetermined     uint32
	CriticalActive, CriticalUnacknowledged             uint32
	CriticalReturned, SilencedActive, CriticalSilenced uint32
	// ActiveSeverity is 0 without an active alarm.
	ActiveSeverity alarmrule.Severity
}

// Add counts alarms.
func (c *Counts) Add(alarms []*Alarm) {
	for _, a := range alarms {
		isCritical := a.Severity == alarmrule.Critical
		if a.IsSilenced() {
			c.Silenced++
			c.SilencedActive += countIf(a.IsActive)
			c.CriticalSilenced += countIf(isCritical && a.IsActive)
			continue
		}
		c.CriticalReturned += countIf(isCritical && a.IsUnacknowledged && !a.IsActive)
		c.Active += countIf(a.IsActive)
		c.Unacknowledged += countIf(a.IsUnacknowledged)
		c.Undetermined += countIf(a.Cause != CauseNone)
		c.CriticalActive += countIf(isCritical && a.IsActive)
		c.CriticalUnacknowledged += countIf(isCritical && a.IsUnacknowledged)
		if a.IsActive {
			c.ActiveSeverity = max(c.ActiveSeverity, a.Severity)
		}
	}
}

func countIf(condition bool) uint32 {
	if condition {
		return 1
	}
	return 0
}

// CompareDanger orders alarms by what they say of the plant, whether or not an operator has seen them: active ones
// first, then the most severe.
func CompareDanger(a, b *Alarm) int {
	if order := cmp.Or(cmp.Compare(countIf(b.IsActive), countIf(a.IsActive)),
		cmp.Compare(b.Severity, a.Severity)); order != 0 {
		return order
	}
	return CompareUrgency(a, b)
}

// GetRuleCount returns the number of rules in force.
func (v *View) GetRuleCount() int { return len(v.rules) }
