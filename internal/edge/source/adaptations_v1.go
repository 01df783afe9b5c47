package source

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// adaptationsWithoutModes is the version whose devices learned each tag's cadence at run time.
const adaptationsWithoutModes = 1

// minRestMs is the RestMs from which such a device held a tag that has a period of 100 ms.
const minRestMs = 1200

// learnedCadence holds the fields of that version: the period of a restamped tag, and the longest rest of another.
type learnedCadence struct {
	RestampMs int64 `json:"restamp_ms,omitempty"`
	RestMs    int64 `json:"rest_ms,omitempty"`
}

// migrate converts the learnedCadence of a channel whose list has declaredInterval.
func (a *adaptation) migrate(declaredInterval time.Duration) {
	if a.RestampMs > 0 {
		a.Mode, a.PeriodMs = schema.ModeCyclic.String(), a.RestampMs
		a.KeptIntervalMs, a.DeclaredIntervalMs = a.IntervalMs, declaredInterval.Milliseconds()
	} else if a.RestMs >= minRestMs {
		a.Mode = schema.ModeOnChange.String()
	}
}
