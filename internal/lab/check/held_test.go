package check

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOnlyAWidenedSampleMayAddTheHeldFlag(t *testing.T) {
	channel := &schema.Channel{Bound: 1}
	for name, test := range map[string]struct {
		written          schema.Quality
		bound            float64
		isHeld, expected bool
	}{
		"held":                      {schema.Held, 1, true, true},
		"held, unflagged":           {schema.Held, 1, false, false},
		"held, unflagged, widened":  {schema.Held, 2, false, false},
		"measured, flagged":         {schema.Good, 1, true, false},
		"measured, flagged widened": {schema.Good, 2, true, true},
	} {
		sample := Sample{Bound: test.bound, Quality: schema.Good, IsHeld: test.isHeld}
		expect.Equal(t, name, sample.matchesReading(channel, test.written, 0), test.expected)
	}
}
