// Package console prints what the reader commands receive, as text tables or as JSON Lines.
package console

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/consumer/export"
	"twinsync.example/twinsync/internal/schema/table"
)

// Printer writes results to one output. Its first error is sticky, and Flush returns it.
type Printer struct {
	buffer *bufio.Writer
	table  *tabwriter.Writer
	isJSON bool
	err    error
}

// NewPrinter returns a Printer that writes one JSON object per line if isJSON is set.
func NewPrinter(output io.Writer, isJSON bool) *Printer {
	buffer := bufio.NewWriter(output)
	return &Printer{buffer: buffer, table: tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0), isJSON: isJSON}
}

// Flush aligns and writes what has been printed.
func (p *Printer) Flush() error {
	p.err = cmp.Or(p.err, p.table.Flush(), p.buffer.Flush())
	return p.err
}

// printText prints a row of cells in text mode only.
func (p *Printer) printText(cells ...string) {
	if !p.isJSON {
		fmt.Fprintln(p.table, strings.TrimRight(strings.Join(cells, "\t"), "\t"))
	}
}

// printRow prints message in JSON mode, and otherwise cells.
func (p *Printer) printRow(message proto.Message, cells ...string) {
	p.printText(cells...)
	if !p.isJSON {
		return
	}
	text, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
	if err == nil {
		// This removes the whitespace that protojson varies between builds.
		err = json.NewEncoder(p.buffer).Encode(json.RawMessage(text))
	}
	p.err = cmp.Or(p.err, err)
}

// formatEnum turns TRUTH_TRUE into "true", and an unspecified value into "".
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(value.String(), prefix), "UNSPECIFIED"))
}

func formatTime(timestamp *timestamppb.Timestamp) string {
	if timestamp == nil {
		return "-"
	}
	return timestamp.AsTime().Format(export.TimeLayout)
}

func formatDuration(duration *durationpb.Duration) string {
	if duration == nil {
		return "-"
	}
	if !clock.IsAgeKnown(duration.AsDuration()) {
		return "unknown"
	}
	return duration.AsDuration().Round(time.Millisecond).String()
}

func formatNumber(number float64) string {
	if magnitude := math.Abs(number); magnitude >= 1e-6 && magnitude < 1e15 {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return strconv.FormatFloat(number, 'g', -1, 64)
}

// formatEstimate shows three digits of the bound and as many decimals of the value. Whatever
// rounding moves the value is added to the bound, so the printed interval contains the given one.
func formatEstimate(value, bound float64) string {
	if bound == 0 {
		return formatNumber(value)
	}
	decimalCount := 2 - math.Floor(math.Log10(bound))
	scale := math.Pow(10, decimalCount)
	if math.Abs(decimalCount) > 15 || math.Abs(value)*scale > 1e12 {
		return formatNumber(value) + " ± " + formatNumber(bound)
	}
	units := math.Round(value * scale)
	boundUnits := math.Ceil((bound + math.Abs(value-units/scale)) * scale)
	format := func(units float64) string {
		return strconv.FormatFloat(units/scale, 'f', int(max(decimalCount, 0)), 64)
	}
	return format(units) + " ± " + format(boundUnits)
}

// formatNames lists a few names and counts the rest.
func formatNames(names []string) string {
	const shownCount = 3
	if len(names) <= shownCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shownCount], ", "), len(names)-shownCount)
}

// ambiguousAgePattern matches a duration that can mean the future, or months.
var ambiguousAgePattern = regexp.MustCompile(`\+|(^|-)[0-9.]+M$`)

// ParseTime reads a timestamp with a zone, a date, "now", or a duration that counts back from now. "" is the zero time.
// With a location, a time of day needs no zone. Without one, a date starts at midnight UTC.
func ParseTime(text string, now time.Time, location *time.Location) (time.Time, error) {
	text = strings.TrimSpace(text)
	if text == "" {
		return time.Time{}, nil
	}
	if strings.EqualFold(text, "now") {
		return now, nil
	}
	if age, err := duration.Parse(strings.TrimPrefix(strings.ToLower(text), "now-")); err == nil {
		if ambiguousAgePattern.MatchString(text) {
			return time.Time{}, fmt.Errorf("time %q is ambiguous: a duration counts back from now, in m (minutes), "+
				"h or d, as in 90m or 30d", text)
		}
		return now.Add(-age.Abs()), nil
	}
	var dates table.DateFormat
	timestamp, err := dates.Parse(text)
	switch {
	case err != nil || !timestamp.HasDate:
	case timestamp.Zone == "" && (location != nil || !timestamp.HasClock):
		return calendar.FindInstant(timestamp.Wall, cmp.Or(location, time.UTC)), nil
	case timestamp.Zone != "":
		if instants, err := timestamp.ListInstants(cmp.Or(location, time.UTC)); err == nil {
			return instants[0], nil
		}
	}
	return time.Time{}, fmt.Errorf("time %q must have a date, a time of day and a zone, as in 2027-01-07T12:00:00Z, "+
		"or be a date, as in 2027-01-07, or now, or a duration before now, as in 90m or 7d", text)
}

// NewProgressBar returns a function that draws the progress of an export on a terminal.
// A share of 1 ends the line.
func NewProgressBar(terminal io.Writer) func(share float64, recordCount int64) {
	const width, redrawInterval = 30, 100 * time.Millisecond
	var drawnAt time.Time
	return func(share float64, recordCount int64) {
		if share < 1 && time.Since(drawnAt) < redrawInterval {
			return
		}
		share, drawnAt = min(max(share, 0), 1), time.Now()
		fmt.Fprintf(terminal, "\r[%-*s] %3.0f%%  %d records", width, strings.Repeat("#", int(share*width)),
			math.Floor(share*100), recordCount)
		if share == 1 {
			fmt.Fprintln(terminal)
		}
	}
}
