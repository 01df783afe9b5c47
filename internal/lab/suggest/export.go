package suggest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

var longExportColumns = []string{"stream", "time", "value", "bound", "unit", "quality"}

func isLongExport(columns []string) bool {
	return slices.Equal(columns[:min(len(columns), len(longExportColumns))], longExportColumns)
}

// splitWideColumns returns the stream and the unit of a value column and the bound column after it.
func splitWideColumns(value, bound string) (stream, unit string, isValid bool) {
	for index := len(value); index > 0; index = strings.LastIndex(value[:index], " [") {
		if stream, suffix := value[:index], value[index:]; bound == stream+" bound"+suffix {
			return stream, strings.TrimSuffix(strings.TrimPrefix(suffix, " ["), "]"), strings.Count(stream, "/") == 2
		}
	}
	return "", "", false
}

func isWideExport(columns []string) bool {
	if len(columns) < 3 || columns[0] != "time" {
		return false
	}
	_, _, isValid := splitWideColumns(columns[1], columns[2])
	return isValid
}

// exportReader reads the formats csv and wide-csv of `twinsync history`, also as a spreadsheet saves them.
type exportReader struct {
	recordings *Recordings
	splitter   table.Splitter
	numbers    table.NumberFormat
}

// readExport reads input and reports true if its first line is the header of an export.
func (r *Recordings) readExport(input io.Reader, path string, format table.Format) (isExport bool, err error) {
	lines, err := table.NewLineReader(input, format.Encoding)
	if err != nil {
		return false, err
	}
	reader := exportReader{recordings: r, numbers: table.NewNumberFormat(format.DecimalMark)}
	reader.splitter.IsHeader = func(cells []string, _ rune) bool { return isLongExport(cells) || isWideExport(cells) }
	for lineNumber := 1; ; lineNumber++ {
		line, err := lines.ReadLine()
		if errors.Is(err, io.EOF) {
			return reader.splitter.Columns != nil, nil
		}
		var row table.Row
		if err == nil {
			row, err = reader.splitter.Push(line, lineNumber)
		}
		if row.Kind == table.TitleRow {
			return false, nil
		}
		if err == nil && row.Kind == table.BodyRow {
			err = reader.addRow(row.Cells)
		}
		if err != nil {
			return true, &table.RowError{File: path, Line: lineNumber, Err: err}
		}
	}
}

func (e *exportReader) addRow(cells []string) error {
	columns := e.splitter.Columns
	cells = append(cells, make([]string, max(len(columns)-len(cells), 0))...)
	e.numbers.AssumedMark = table.GetAssumedMark(e.splitter.Separator)
	if isLongExport(columns) {
		return e.addSample(cells[0], cells[4], cells[1], cells[2], cells[3])
	}
	for index := 1; index+1 < len(columns); index += 2 {
		stream, unit, isValid := splitWideColumns(columns[index], columns[index+1])
		if name, _, _ := strings.Cut(columns[index], " ["); !isValid && strings.HasSuffix(name, " held") {
			break
		} else if !isValid {
			return fmt.Errorf("the column %q is not followed by its bound", columns[index])
		}
		if err := e.addSample(stream, unit, cells[0], cells[index], cells[index+1]); err != nil {
			return err
		}
	}
	return nil
}

// addSample ignores gaps and samples without a number, which have no bound.
func (e *exportReader) addSample(stream, unit, timeText, valueText, boundText string) error {
	if boundText == "" || boundText == "uncertain" {
		return nil
	}
	segments := strings.Split(table.UnescapeFormula(stream), "/")
	if len(segments) != 3 {
		return fmt.Errorf("the stream %q is not SITE/DEVICE/CHANNEL", stream)
	}
	sampleTime, timeErr := time.Parse(time.RFC3339, timeText)
	boundText, _, _ = strings.Cut(boundText, " time_") // The estimate's mark or the resolution follows.
	bound, boundErr := e.numbers.Parse(boundText)
	value, valueErr := e.numbers.Parse(valueText)
	channel, err := e.recordings.getChannel(
		record.Tag{Address: segments[2], Name: segments[2], Unit: table.UnescapeFormula(unit)})
	if err = cmp.Or(timeErr, boundErr, valueErr, err); err != nil {
		return err
	}
	if !channel.isExported || bound.Float() < channel.exportBound {
		channel.isExported, channel.exportBound = true, bound.Float()
	}
	return e.recordings.addSample(channel, segments[0]+"/"+segments[1], sample{sampleTime.UnixMilli(), value, true})
}
