package workload

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

func TestTagsAreSampledAtTheirIntervals(t *testing.T) {
	for name, tagCount := range map[string]int{"tags-200": 200, "tags-1000": 1000} {
		w := openWorkload(t, Options{Name: name, DeviceCount: 3})
		channels := w.Devices[2].Channels
		if _, err := schema.New(channels); err != nil || len(channels) != tagCount {
			t.Fatalf("%s has %d channels, and the error %v", name, len(channels), err)
		}
		source, err := w.OpenReadings(2)
		sampleCounts := make([]time.Duration, tagCount)
		for row := new(schema.RowTable); err == nil && source.Next(row) == nil; {
			for index, quality := range row.Qualities {
				if quality == schema.Good {
					sampleCounts[index]++
				}
			}
		}
		for index, channel := range channels {
			// The first row adds one sample, unless the tag is due in it.
			if excess := sampleCounts[index] - 120*time.Second/channel.Interval; excess != 0 && excess != 1 {
				t.Errorf("%s: %s has %d samples in 120 s, and the interval %v", name, channel.Name, sampleCounts[index],
					channel.Interval)
			}
		}
	}
}

func TestRestartedTurbineContinuesItsTags(t *testing.T) {
	checkSkipTo(t, openWorkload(t, Options{Name: "tags-200"}), 10, 55_050)
}
