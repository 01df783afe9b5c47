package export

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var deviceCount = flag.Int("devices", 60, "the number of devices of BenchmarkMonthToParquet")

// BenchmarkMonthToParquet exports 30 days of sealed statistics of five channels, each with four random samples per
// window. One process is both the twin and its client. The time is scaled to 600 devices.
func BenchmarkMonthToParquet(b *testing.B) {
	const windowMs, windowCount = 600_000, 30 * 144
	c := apitest.NewFleet(b, 1, map[string][]int{apitest.Site: {0}})
	var channels []schema.Channel
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		channels = append(channels, schema.Channel{Name: name, Bound: 0.01, MaxBound: 1, Interval: 150 * time.Second})
	}
	var devices []*apitest.Device
	for index := range *deviceCount {
		devices = append(devices, c.AddDevice(apitest.Site, fmt.Sprint("wtg", index), channels...))
	}
	random, startMs := rand.New(rand.NewPCG(1, 1)), (c.NowMs()/windowMs+1)*windowMs
	for index := range int64(windowCount) {
		c.Advance(time.Duration(startMs+(index+1)*windowMs-c.NowMs()) * time.Millisecond)
		var input twin.Input
		for _, device := range devices {
			rows := schema.RowTable{Width: len(channels)}
			for row := range int64(4) {
				qualities, values := rows.AppendRow(startMs + index*windowMs + row*windowMs/4)
				for column := range values {
					qualities[column], values[column] = schema.Good, schema.FloatValue(100*random.Float64())
				}
			}
			input.Messages = append(input.Messages, device.EncodeFrame(schema.High, &rows))
		}
		c.Commit(apitest.Site, input)
	}
	c.SealRollups()
	query := client.WindowQuery{Length: 10 * time.Minute, Query: client.Query{
		Patterns: []string{"*/*/*"}, From: time.UnixMilli(startMs), To: time.UnixMilli(startMs + windowCount*windowMs),
	}}
	reader := c.NewClient(apitest.ReadToken)
	for b.Loop() {
		var recordCount int64
		expect.NoError(b, WriteWindows(b.Context(), reader, query, Options{Format: "parquet"}, io.Discard,
			func(_ float64, count int64) { recordCount = count }))
		expect.Equal(b, "record count", int(recordCount), len(devices)*len(channels)*windowCount)
	}
	b.ReportMetric(b.Elapsed().Seconds()*600/float64(b.N*len(devices)), "s/farm")
}
