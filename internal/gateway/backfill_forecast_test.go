package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestHistoryForecastFollowsBacklogAndFill(t *testing.T) {
	const percentSize = 1000
	c, now := &Core{devices: []*device{{}}}, time.Duration(0)
	setPending := func(d *device, sampleCount int) {
		d.heardTime, d.status = now, lan.Status{
			PendingSampleCount: uint64(sampleCount),
			Health:             protocol.Health{Version: "v", SpoolFillPercent: uint64(sampleCount / percentSize)},
		}
	}
	for _, step := range []struct {
		name                    string
		secondCount, sampleRate int
		otherSampleCount        int
		expected                protocol.HistoryForecast
	}{
		{name: "nothing is pending", secondCount: 500},
		{name: "a storm starts", secondCount: 100, sampleRate: 10},
		{name: "it stays", secondCount: 1900, sampleRate: 10, expected: protocol.HistoryForecast{LossS: 8000}},
		{name: "backfill starts", secondCount: 5, sampleRate: -20, expected: protocol.HistoryForecast{LossS: 8572}},
		{name: "it goes on", secondCount: 45, sampleRate: -20, expected: protocol.HistoryForecast{CompletionS: 950}},
		{
			name: "a device brings its backlog", secondCount: 1, sampleRate: -20, otherSampleCount: 60_000,
			expected: protocol.HistoryForecast{CompletionS: 3949},
		},
		{name: "it leaves", secondCount: 199, sampleRate: -20, expected: protocol.HistoryForecast{CompletionS: 750}},
		{name: "backfill stalls", secondCount: 150, expected: protocol.HistoryForecast{LossS: 13964}},
		{name: "it ends", secondCount: 15, sampleRate: -1000},
	} {
		var actual protocol.HistoryForecast
		for range step.secondCount {
			now += time.Second
			c.devices = c.devices[:1]
			setPending(c.devices[0], int(c.devices[0].status.PendingSampleCount)+step.sampleRate)
			if step.otherSampleCount > 0 {
				c.devices = append(c.devices, &device{})
				setPending(c.devices[1], step.otherSampleCount)
			}
			actual = c.forecastHistory(now)
		}
		expect.Equal(t, step.name, actual, step.expected)
	}
}
