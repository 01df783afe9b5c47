package api_test

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWatchIsInterruptedWithinAFrameOnlyIfThatLacksSamples(t *testing.T) {
	for lacksSamples, expectedCount := range map[bool]int{false: 1, true: 3} {
		c := apitest.New(t)
		device := c.AddDevice(site, "a", schema.Channel{Name: "speed", Interval: time.Hour})
		parameters := &device.Parameters[schema.High]
		parameters.Rows.IsStated, parameters.Omissions.IsStated = true, true
		timeMs := device.Write(readings{"speed": 0.0})
		_, progress := watchCondition(t, c, 0)
		parameters.Omissions.Channels, parameters.Rows.LacksSamples = rangeset.Set{{End: 1}}, lacksSamples
		c.Commit(site, twin.Input{Messages: []protocol.Message{device.EncodeFrame(schema.High, &schema.RowTable{
			Width: 1, Times: []int64{timeMs + 1, timeMs + 2, timeMs + 3},
			Qualities: slices.Repeat([]schema.Quality{schema.Good}, 3), Values: make([]schema.Value, 3),
		})}})
		events, _ := watchCondition(t, c, 1, progress.Cursor)
		expect.Equal(t, "events", events, slices.Repeat([]string{"a STALE", "a FALSE"}, expectedCount))
	}
}
