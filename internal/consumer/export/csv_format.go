package export

import (
	"cmp"
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"time"
)

// Options selects the format of an export.
type Options struct {
	// Format is csv, wide-csv, jsonl or parquet.
	Format string
	// HasDecimalComma makes CSV use a decimal comma, and a semicolon between cells.
	HasDecimalComma bool
	// Location is the time zone of samples in the text formats, or nil for UTC.
	Location *time.Location

	labels labelTable
}

func (o Options) newCSVWriter(output io.Writer) *csv.Writer {
	writer := csv.NewWriter(output)
	if o.HasDecimalComma {
		writer.Comma = ';'
	}
	return writer
}

// convertNumber takes the text of a number with a decimal point.
func (o Options) convertNumber(text string) string {
	if o.HasDecimalComma {
		return strings.Replace(text, ".", ",", 1)
	}
	return text
}

func (o Options) formatFloat(number float64) string {
	return o.convertNumber(strconv.FormatFloat(number, 'g', -1, 64))
}

func (o Options) formatTime(timeMs int64) string {
	return time.UnixMilli(timeMs).In(cmp.Or(o.Location, time.UTC)).Format(TimeLayout)
}
