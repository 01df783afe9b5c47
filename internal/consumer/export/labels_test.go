package export

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEachFormatHasTheLabels(t *testing.T) {
	c := apitest.New(t)
	query := client.Query{Patterns: []string{"*/*/*"}, From: time.UnixMilli(c.NowMs())}
	for _, name := range []string{"wtg1", "wtg2"} {
		c.AddDevice(apitest.Site, name, schema.Channel{Name: "power"}).Write(apitest.Readings{"power": 2.5})
	}
	c.SetLabels(map[string]label.Set{"fenmark/wtg1": {"feeder": "=A"}})
	query.To = time.UnixMilli(c.NowMs() + 1)
	c.Advance(time.Hour)
	reader, ignoreProgress := c.NewClient(apitest.ReadToken), func(float64, int64) {}
	for _, isWindowed := range []bool{false, true} {
		export := func(format string) string {
			var output bytes.Buffer
			if options := (Options{Format: format}); isWindowed {
				windows := client.WindowQuery{Query: query, Length: time.Hour}
				expect.NoError(t, WriteWindows(t.Context(), reader, windows, options, &output, ignoreProgress))
			} else {
				expect.NoError(t, Write(t.Context(), reader, query, options, &output, ignoreProgress))
			}
			return output.String()
		}
		lines := strings.Split(strings.TrimSpace(export("csv")), "\n")
		for index, cell := range map[int]string{0: "label_feeder", 1: "'=A", len(lines) - 1: ""} {
			cells := strings.Split(lines[index], ",")
			expect.Equal(t, "the cells after the fixed ones", cells[strings.Count(lines[0], ","):], []string{cell})
		}
		expect.Contains(t, export("jsonl"), `"labels":{"feeder":"=A"}}`)
		type labelColumn struct {
			Labels string `parquet:"labels,optional"`
		}
		file := strings.NewReader(export("parquet"))
		rows := expect.Must(parquet.Read[labelColumn](file, file.Size()))
		expect.Equal(t, "labels", []string{rows[0].Labels, rows[len(rows)-1].Labels}, []string{`{"feeder":"=A"}`, "{}"})
	}
}
