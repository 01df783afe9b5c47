package export

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// maxWideStreamCount fills the 16,384 columns of a spreadsheet, at two per stream.
	maxWideStreamCount = 8191
	// maxWideRecordCount limits the memory of a wide table, which is complete before its first row
	// can be written, to about 500 MB.
	maxWideRecordCount = 5_000_000
)

// wideCell is one stream's part of a row.
type wideCell struct {
	timeMs       int64
	column       int
	value, bound string
	isHeld       bool
}

// wideEncoder writes CSV with a row per time, and a value and a bound column per stream and unit.
// After all of those, each stream with a held sample has a column for that flag.
type wideEncoder struct {
	Options
	output  io.Writer
	header  []string
	columns map[[2]string]int
	cells   []wideCell
	// heldNames maps the value column of a stream with a held sample to the name of its flag's column.
	heldNames map[int]string
}

func newWideEncoder(output io.Writer, options Options) encoder {
	return &wideEncoder{
		Options: options, output: output, header: []string{"time"}, columns: map[[2]string]int{},
		heldNames: map[int]string{},
	}
}

func (e *wideEncoder) encode(r *record) error {
	key := [2]string{r.stream, r.unit}
	formatName := func(suffix string) string {
		if r.unit != "" {
			suffix += " [" + r.unit + "]"
		}
		return table.EscapeFormula(r.stream + suffix)
	}
	if e.columns[key] == 0 {
		e.columns[key] = len(e.header)
		e.header = append(e.header, formatName(""), formatName(" bound"))
	}
	if r.IsHeld && e.heldNames[e.columns[key]] == "" {
		e.heldNames[e.columns[key]] = formatName(" held")
	}
	if len(e.columns) > maxWideStreamCount || len(e.cells) == maxWideRecordCount {
		return fmt.Errorf("wide-csv takes at most %d streams and %d samples; select less, or use csv",
			maxWideStreamCount, maxWideRecordCount)
	}
	cell := wideCell{timeMs: r.TimeMs, column: e.columns[key], value: r.label, isHeld: r.IsHeld}
	if r.Quality == client.Good {
		cell.value, cell.bound = e.convertNumber(r.Number.Format(r.kind)), e.formatFloat(r.Bound)
	}
	if r.Quality == client.Good && r.IsTimeEstimated {
		cell.bound += " time_estimated"
	}
	if r.Quality == client.Good && r.timeResolutionMs > 0 {
		cell.bound += fmt.Sprintf(" time_resolution_ms=%d", r.timeResolutionMs)
	}
	if r.isGap() && r.isGapUncertain {
		cell.bound = "uncertain"
	}
	e.cells = append(e.cells, cell)
	return nil
}

func (e *wideEncoder) close() error {
	slices.SortStableFunc(e.cells, func(a, b wideCell) int { return cmp.Compare(a.timeMs, b.timeMs) })
	heldColumns := map[int]int{}
	for _, column := range slices.Sorted(maps.Keys(e.heldNames)) {
		heldColumns[column], e.header = len(e.header), append(e.header, e.heldNames[column])
	}
	writer := e.newCSVWriter(e.output)
	// An error of Write is sticky, and Error reports it.
	_ = writer.Write(e.header)
	// rowCounts holds the rows of the present time that each column has filled.
	rowCounts := make([]int, len(e.header))
	for cells := e.cells; len(cells) > 0; {
		var rows [][]string
		clear(rowCounts)
		timeMs := cells[0].timeMs
		// A stream with several readings of one time takes a row for each.
		for ; len(cells) > 0 && cells[0].timeMs == timeMs; cells = cells[1:] {
			cell := &cells[0]
			index := rowCounts[cell.column]
			rowCounts[cell.column]++
			if index == len(rows) {
				rows = append(rows, make([]string, len(e.header)))
				rows[index][0] = e.formatTime(timeMs)
			}
			rows[index][cell.column], rows[index][cell.column+1] = cell.value, cell.bound
			if column, hasFlag := heldColumns[cell.column]; hasFlag {
				rows[index][column] = strconv.FormatBool(cell.isHeld)
			}
		}
		for _, row := range rows {
			_ = writer.Write(row)
		}
	}
	writer.Flush()
	return writer.Error()
}
