package export

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	twinsyncv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// exportExample exports a zero, a fault and a gap of a float channel, and two integers.
func exportExample(t *testing.T, format string) *bytes.Buffer {
	c := apitest.New(t)
	device := c.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "a,\"b\"", Unit: "=1+1", Interval: time.Second},
		schema.Channel{Name: "i", Kind: schema.Int, Interval: time.Hour, TimeResolution: 50 * time.Millisecond},
		schema.Channel{Name: "u", Kind: schema.Uint, Interval: time.Hour})
	from := time.UnixMilli(device.Write(apitest.Readings{`a,"b"`: 0.0, "i": int64(-5), "u": uint64(math.MaxUint64)}))
	c.Advance(time.Minute)
	to := time.UnixMilli(device.Write(apitest.Readings{`a,"b"`: math.NaN()}) + 1)
	var output bytes.Buffer
	var shares []float64
	expect.NoError(t,
		Write(t.Context(), c.NewClient(apitest.ReadToken),
			client.Query{Patterns: []string{"*/*/*"}, From: from, To: to}, Options{Format: format}, &output,
			func(share float64, _ int64) { shares = append(shares, share) }))
	expect.Equal(t, "index of the report of completion", slices.Index(shares, 1), len(shares)-1)
	return &output
}

// listLines returns the sorted lines of text, with T for each time.
func listLines(text string) []string {
	text = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z`).ReplaceAllString(strings.TrimSpace(text), "T")
	return slices.Sorted(strings.SplitSeq(text, "\n"))
}

func TestCSV(t *testing.T) {
	expect.Equal(t, "lines", listLines(exportExample(t, "CSV").String()), listLines(`
stream,time,value,bound,unit,quality,gap_end,time_resolution_ms,gap_uncertain,held,disputed_value,disputed_since
"fenmark/wtg1/a,""b""",T,0,0,'=1+1,good,,0,,false,,
"fenmark/wtg1/a,""b""",T,,,'=1+1,gap_no_data,T,0,false,false,,
"fenmark/wtg1/a,""b""",T,,,'=1+1,sensor_fault,,0,,false,,
fenmark/wtg1/i,T,-5,0,,good,,50,,false,,
fenmark/wtg1/u,T,18446744073709551615,0,,good,,0,,false,,`))
}

func TestWideCSV(t *testing.T) {
	expect.Equal(t, "lines", listLines(exportExample(t, "wide-csv").String()), listLines(`
time,"fenmark/wtg1/a,""b"" [=1+1]","fenmark/wtg1/a,""b"" bound [=1+1]",`+
		`fenmark/wtg1/i,fenmark/wtg1/i bound,fenmark/wtg1/u,fenmark/wtg1/u bound
T,0,0,-5,0 time_resolution_ms=50,18446744073709551615,0
T,gap_no_data,,,,,
T,sensor_fault,,,,,`))
}

func TestJSONLines(t *testing.T) {
	expect.Equal(t, "lines", listLines(exportExample(t, "jsonl").String()), listLines(`
{"stream":"fenmark/wtg1/a,\"b\"","time":"T","value":0,"bound":0,"unit":"=1+1","quality":"good"}
{"stream":"fenmark/wtg1/a,\"b\"","time":"T","unit":"=1+1","quality":"gap_no_data","gap_end":"T"}
{"stream":"fenmark/wtg1/a,\"b\"","time":"T","unit":"=1+1","quality":"sensor_fault"}
{"stream":"fenmark/wtg1/i","time":"T","int_value":"-5","bound":0,"unit":"","quality":"good","time_resolution_ms":50}
{"stream":"fenmark/wtg1/u","time":"T","int_value":"18446744073709551615","bound":0,"unit":"","quality":"good"}`))
}

func formatOptional[T any](pointer *T) string {
	if pointer == nil {
		return " null"
	}
	return fmt.Sprint(" ", *pointer)
}

func TestParquet(t *testing.T) {
	data := exportExample(t, "parquet").Bytes()
	rows, err := parquet.Read[parquetRow](bytes.NewReader(data), int64(len(data)))
	expect.NoError(t, err)
	var text strings.Builder
	for _, row := range rows {
		fmt.Fprintln(&text,
			row.Quality+formatOptional(row.Value)+formatOptional(row.IntValue)+formatOptional(row.UintValue)+
				formatOptional(row.Bound), row.GapEnd != nil, row.TimeResolutionMs)
	}
	expect.Equal(t, "rows", listLines(text.String()), listLines(`
good 0 null null 0 false 0
gap_no_data null null null null true 0
sensor_fault null null null null false 0
good null -5 null 0 false 50
good null null 18446744073709551615 0 false 0`))
}

func TestEveryFormatShowsHeldAndDisputedSamples(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(apitest.Site, "a", schema.Channel{Name: "i", Kind: schema.Int, Interval: time.Hour})
	held := apitest.Readings{"i": schema.QualifiedValue{Quality: schema.Held, Value: 7}}
	fromMs, disputedMs := device.Write(held), device.Write(held)
	markMs := c.NowMs() + 1
	mark := schema.QualifiedValue{Quality: schema.DisputeMark, Value: schema.Value(markMs - disputedMs)}
	c.Commit(apitest.Site, twin.Input{Messages: device.EncodeRow(markMs, apitest.Readings{"i": mark})})
	exportSamples := func(format string) []byte {
		var output bytes.Buffer
		query := client.Query{Patterns: []string{"*/*/*"}, From: time.UnixMilli(fromMs), To: time.UnixMilli(markMs + 1)}
		expect.NoError(t,
			Write(t.Context(), c.NewClient(apitest.ReadToken), query, Options{Format: format}, &output,
				func(float64, int64) {}))
		return output.Bytes()
	}
	since := Options{}.formatTime(disputedMs)
	for format, parts := range map[string][]string{
		"csv":      {",7,0,,good,,0,,true,,\n", ",,,,disputed,,0,,true,7,\n", ",,,,disputed,,0,,false,," + since},
		"wide-csv": {"a/i bound,fenmark/a/i held\n", ",7,0,true\n", ",disputed,,true\n", ",disputed,,false\n"},
		"jsonl": {
			`"good","held":true}`, `"disputed","held":true,"disputed_value":"7"}`, `"disputed_since":"` + since,
		},
	} {
		for _, part := range parts {
			if output := exportSamples(format); !bytes.Contains(output, []byte(part)) {
				t.Errorf("%s lacks %q:\n%s", format, part, output)
			}
		}
	}
	data := exportSamples("parquet")
	var rows []string
	for _, row := range expect.Must(parquet.Read[parquetRow](bytes.NewReader(data), int64(len(data)))) {
		rows = append(rows, fmt.Sprint(row.IsHeld)+formatOptional(row.DisputedValue)+formatOptional(row.DisputedSince))
	}
	expect.Equal(t, "rows", rows, []string{"true null null", "true 7 null", fmt.Sprint("false null ", disputedMs)})
}

func TestEveryFormatMarksAnUncertainGap(t *testing.T) {
	series := &client.Series{
		Gaps: []*twinsyncv1.Gap{{Uncertain: new(true)}, {}}, Samples: []client.HistorySample{{TimeMs: 1}},
	}
	series.Samples[0].Quality = client.Good
	exportSeries := func(format string) []byte {
		var output bytes.Buffer
		target := encoders[format](&output, Options{})
		expect.NoError(t, encodeSeries(target, series, deviceLabels{}), target.close())
		return output.Bytes()
	}
	markByFormat := map[string]string{"csv": ",true", "wide-csv": ",uncertain", "jsonl": `"gap_uncertain":true`}
	for format, mark := range markByFormat {
		expect.Equal(t, "the number of marks in "+format, bytes.Count(exportSeries(format), []byte(mark)), 1)
	}
	data := exportSeries("parquet")
	var marks []bool
	for _, row := range expect.Must(parquet.Read[parquetRow](bytes.NewReader(data), int64(len(data)))) {
		marks = append(marks, row.IsGapUncertain)
	}
	expect.Equal(t, "the marks in parquet", marks, []bool{true, false, false})
}

// A search of the earlier rows would compare 10^12 cells, and exceed the test's timeout.
func TestWideCSVTakesLinearTimeInTheReadingsOfOneTime(t *testing.T) {
	const rowCount = 1_000_000
	var output bytes.Buffer
	target := newWideEncoder(&output, Options{})
	for index := range 2 * rowCount {
		if err := target.encode(&record{stream: []string{"a", "b"}[index/rowCount], label: "x"}); err != nil {
			t.Fatal(err)
		}
	}
	expect.NoError(t, target.close())
	expect.Equal(t, "row count", bytes.Count(output.Bytes(), []byte(",x,,x,\n")), rowCount)
}

func TestParquetHasOnlyEncodingsThatEveryReaderHas(t *testing.T) {
	windows, _ := exportWindows(t, Options{Format: "parquet"}, 3)
	for _, output := range []*bytes.Buffer{exportExample(t, "parquet"), windows} {
		file := expect.Must(parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len())))
		for _, column := range file.Metadata().RowGroups[0].Columns {
			for _, encoding := range column.MetaData.Encoding {
				if !slices.Contains([]string{"PLAIN", "RLE", "RLE_DICTIONARY"}, encoding.String()) {
					t.Errorf("column %v has the encoding %v", column.MetaData.PathInSchema, encoding)
				}
			}
		}
	}
}
