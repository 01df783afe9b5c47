package duration

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestParseAcceptsDays(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"30d": 720 * time.Hour, "1.5d": 36 * time.Hour, "1d12h": 36 * time.Hour, "-7d": -168 * time.Hour,
		"1.5h": 90 * time.Minute, "100ms": 100 * time.Millisecond, "0": 0,
	} {
		if actual, err := Parse(text); actual != expected || err != nil {
			t.Errorf("Parse(%q) = %v, %v; expected %v", text, actual, err, expected)
		}
	}
}

func TestParseNamesTheUnits(t *testing.T) {
	for _, text := range []string{"", "30", "d", "1M", "1y", "1..d", "30days", "200000d"} {
		if actual, err := Parse(text); err == nil || !strings.Contains(err.Error(), "m (minutes), h or d") {
			t.Errorf("Parse(%q) = %v, %v; expected an error that lists the units", text, actual, err)
		}
	}
}

func TestParseInvertsFormat(t *testing.T) {
	units := []time.Duration{time.Nanosecond, time.Millisecond, time.Second, time.Minute, time.Hour, Day}
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.Int64Range(-100_000, 100_000).Draw(t, "count")
		value := time.Duration(count) * rapid.SampledFrom(units).Draw(t, "unit")
		if actual, err := Parse(Format(value)); actual != value || err != nil {
			t.Fatalf("%v is formatted as %q, which parses as %v, %v", value, Format(value), actual, err)
		}
	})
}
