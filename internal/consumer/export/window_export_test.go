package export

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// exportWindows exports count windows of 10 minutes, of which the last has the only sample.
func exportWindows(t *testing.T, options Options, count int) (output *bytes.Buffer, lastStart time.Time) {
	c := apitest.New(t)
	timeMs := c.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "=power", Unit: "kW"}).
		Write(apitest.Readings{"=power": 2.5})
	c.Advance(time.Hour)
	lastStart, output = time.UnixMilli(timeMs), new(bytes.Buffer)
	if count > 2 {
		lastStart = lastStart.Truncate(10 * time.Minute)
	}
	query := client.WindowQuery{Length: 10 * time.Minute, Timezone: "+08:00", Origin: lastStart, Query: client.Query{
		Patterns: []string{"*/*/*"}, From: lastStart.Add(time.Duration(1-count) * 10 * time.Minute),
		To: lastStart.Add(time.Millisecond),
	}}
	var shares []float64
	expect.NoError(t, WriteWindows(t.Context(), c.NewClient(apitest.ReadToken), query, options, output,
		func(share float64, _ int64) { shares = append(shares, share) }))
	expect.Equal(t, "the last progress", shares[len(shares)-1], 1)
	return output, lastStart.In(time.FixedZone("", 8*3600))
}

func TestWindowsAsCSVWithADecimalComma(t *testing.T) {
	output, start := exportWindows(t, Options{Format: "csv", HasDecimalComma: true}, 2)
	lines := strings.Split(output.String(), "\n")
	expect.Equal(t, "the empty window", strings.Split(lines[1], ";")[7:],
		strings.Split(";;;;;0;0;0;no_value;false;0;;;;;;", ";"))
	expect.Equal(t, "the other", strings.Split(lines[2], ";")[:12], []string{
		"fenmark", "wtg1", "'=power", "kW", start.Format(TimeLayout), start.Add(10 * time.Minute).Format(TimeLayout),
		start.Format(time.DateTime), "2,5", "0", "2,5", "2,5", "0",
	})
	expect.Equal(t, "the width", strings.Count(lines[0], ";"), strings.Count(lines[2], ";"))
}

func TestWindowsAsJSONLines(t *testing.T) {
	output, start := exportWindows(t, Options{Format: "jsonl"}, 2)
	lines := strings.Split(output.String(), "\n")
	expect.Equal(t, "whether the first has no mean", strings.Contains(lines[0], `"mean":null`), true)
	expect.Equal(t, "the second", strings.Split(lines[1], ",")[0], `{"start":"`+start.Format(TimeLayout)+`"`)
	expect.Equal(t, "whether it has a mean", strings.Contains(lines[1], `"channel":"=power","unit":"kW","mean":2.5`),
		true)
}

func TestParquetHasMoreWindowsThanOneReply(t *testing.T) {
	const count = 310_000
	output, start := exportWindows(t, Options{Format: "parquet"}, count)
	records := expect.Must(parquet.Read[windowRecord](bytes.NewReader(output.Bytes()), int64(output.Len())))
	expect.Equal(t, "the record count", len(records), count)
	for index, r := range records {
		if r.FromMs != start.UnixMilli()+int64(index+1-count)*600_000 || (r.Mean != nil) != (index == count-1) {
			t.Fatalf("record %d is %+v", index, r)
		}
	}
	expect.Equal(t, "the last mean", *records[count-1].Mean, 2.5)
}

func TestExportsHaveDeviationIncreaseAndStates(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "energy", Kind: schema.Int, IsCounter: true},
		schema.Channel{Name: "state", States: "Stopped=0;Running=2"})
	device.Write(apitest.Readings{"energy": int64(10), "state": 0.0})
	c.Advance(time.Second)
	timeMs := device.Write(apitest.Readings{"energy": int64(17), "state": 2.0})
	c.Advance(time.Minute)
	start := time.UnixMilli(timeMs).Add(-time.Minute)
	export := func(format string) []byte {
		var output bytes.Buffer
		query := client.WindowQuery{Length: time.Hour, Origin: start, Query: client.Query{
			Patterns: []string{"*/*/*"}, From: start, To: start.Add(time.Hour),
		}}
		expect.NoError(t, WriteWindows(t.Context(), c.NewClient(apitest.ReadToken), query, Options{Format: format},
			&output, func(float64, int64) {}))
		return output.Bytes()
	}
	data := export("parquet")
	records := expect.Must(parquet.Read[windowRecord](bytes.NewReader(data), int64(len(data))))
	energy, state := records[0], records[1]
	expect.Equal(t, "increase", []float64{*energy.Increase, *energy.IncreaseBound}, []float64{7, 0})
	expect.Equal(t, "the deviation is positive", *energy.Deviation > 0, true)
	expect.Equal(t, "last state", state.States[1], stateRecord{"Running", 2, 0.25})
	expect.Equal(t, "seconds", state.States[0].Seconds+state.States[1].Seconds+*state.UnknownStateSeconds, 3600)
	expect.Equal(t, "a code has a statistic", state.Mean != nil || state.Deviation != nil, false)
	expect.Equal(t, "CSV has the states", bytes.Contains(export("csv"), []byte("|Running=0.25,")), true)
}
