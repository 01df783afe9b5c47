package prometheus_test

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var (
	deviceCount = flag.Int("devices", 600, "the number of devices of BenchmarkLongRange")
	dayCount    = flag.Int("days", 1, "the number of days of BenchmarkLongRange")
)

// BenchmarkLongRange reads one channel of all devices, from a store in memory. Each lane has three rows and
// one span per rollup window, which gives that channel as many rollup and index keys as at 10 Hz.
func BenchmarkLongRange(b *testing.B) {
	c := apitest.NewFleet(b, 1, map[string][]int{apitest.Site: {0}})
	var devices []*apitest.Device
	for index := range *deviceCount {
		devices = append(devices, c.AddDevice(apitest.Site, fmt.Sprint("wtg", index),
			schema.Channel{Name: "power", Bound: 0.5, MaxBound: 1, Interval: apitest.Interval, Priority: schema.High},
			schema.Channel{Name: "b", Priority: schema.Normal}, schema.Channel{Name: "c", Priority: schema.Low}))
	}
	startMs := getNextWindowStart(c)
	endMs := startMs + int64(*dayCount)*86_400_000
	for windowMs := startMs; windowMs < endMs; windowMs += 600_000 {
		c.Advance(time.Duration(windowMs+600_000-c.NowMs()) * time.Millisecond)
		var input twin.Input
		for index, device := range devices {
			rows := schema.RowTable{Width: 1}
			for _, timeMs := range []int64{windowMs, windowMs + 300_000, windowMs + 599_900} {
				qualities, values := rows.AppendRow(timeMs)
				qualities[0], values[0] = schema.Good, schema.FloatValue(float64((timeMs+int64(index)*7)%2999)*1.01)
			}
			device.StartSegments()
			for priority := range schema.Priority(schema.PriorityCount) {
				input.Messages = append(input.Messages, device.EncodeFrame(priority, &rows))
			}
		}
		c.Commit(apitest.Site, input)
	}
	for _, step := range []string{"1d", "1h", "10m"} {
		for _, function := range []string{"", "avg_over_time", "max_over_time", "increase"} {
			expression := `twinsync_value{channel="power"}`
			if function != "" {
				expression = fmt.Sprintf("%s(%s[%s])", function, expression, step)
			}
			b.Run(step+"/"+function, func(b *testing.B) {
				for b.Loop() {
					status, body := postRaw(b, c.Nodes[0], apitest.ReadToken, "query_range", url.Values{
						"query": {expression}, "start": {formatTime(startMs)}, "end": {formatTime(endMs)},
						"step": {step},
					})
					expect.Equal(b, "status", status, http.StatusOK)
					expect.Equal(b, "series", bytes.Count(body, []byte(`"metric"`)), *deviceCount)
				}
			})
		}
	}
}
