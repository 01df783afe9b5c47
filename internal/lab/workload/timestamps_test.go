package workload

import (
	"maps"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// readSamples returns the values from fromMs on, by tick and channel.
func readSamples(t *testing.T, name string, fromMs int64, shouldSkip bool) map[[2]int64]schema.Value {
	t.Helper()
	w, err := Open(Options{Name: name, DeviceCount: 1, Duration: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	source, err := w.OpenSource(0)
	if err == nil && shouldSkip {
		err = source.SkipTo(fromMs)
	}
	if err != nil {
		t.Fatal(err)
	}
	samples, previousMs := map[[2]int64]schema.Value{}, int64(-1)
	for row := new(schema.RowTable); source.Next(row) == nil; previousMs = row.Times[0] {
		if row.Times[0] <= previousMs || shouldSkip && row.Times[0] < fromMs {
			t.Fatalf("%s: time %d follows %d", name, row.Times[0], previousMs)
		}
		for channel, quality := range row.Qualities {
			if quality != schema.Absent && row.Times[0] >= fromMs {
				samples[[2]int64{row.Times[0] / tickMs, int64(channel)}] = row.Values[channel]
			}
		}
	}
	return samples
}

func TestOwnTimestampsChangeNoValue(t *testing.T) {
	for _, name := range []string{"storm-offsets", "storm-random-times"} {
		if !maps.Equal(readSamples(t, name, 0, false), readSamples(t, "storm", 0, false)) {
			t.Errorf("%s has other readings than storm", name)
		}
		if !maps.Equal(readSamples(t, name, 730, true), readSamples(t, name, 730, false)) {
			t.Errorf("%s has other readings after SkipTo", name)
		}
	}
}
