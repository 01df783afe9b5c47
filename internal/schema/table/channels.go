package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

var kindNames = []string{schema.Float: "float", schema.Int: "int", schema.Uint: "uint"}

// ChannelRow is one row of a channel list.
type ChannelRow struct {
	schema.Channel
	// HasType is false if the row has no type. Kind is then Int if max_bound is 0, else Float.
	HasType bool
	// Fields holds the cells of the row, keyed by NormalizeName of their column.
	Fields map[string]string
	// position holds the file and the line. All rows of a file share numbers.
	position RowError
	numbers  *numberFormat
}

// GetField returns the row's cell in the column called name, or "" if there is no such column.
func (c *ChannelRow) GetField(name string) string { return c.Fields[NormalizeName(name)] }

// ParseField returns the finite number in the column called name, or fallback for an empty cell.
func (c *ChannelRow) ParseField(name string, fallback float64) (float64, error) {
	text := c.GetField(name)
	if text == "" {
		return fallback, nil
	}
	number, err := c.numbers.parse(text, c.position.Line)
	if err == nil && !number.IsFinite() {
		err = fmt.Errorf("%q is not a finite number", text)
	}
	return number.Float(), c.NewError(name, err)
}

// NewError attributes err to the row and to the column called name. It returns nil if err is nil.
func (c *ChannelRow) NewError(name string, err error) error {
	if err == nil {
		return nil
	}
	return &RowError{File: c.position.File, Line: c.position.Line, Field: name, Err: err}
}

// ReadChannels reads and validates the channel list at path.
func ReadChannels(path string) ([]schema.Channel, error) {
	rows, err := ReadChannelRows(path)
	return ListChannels(rows), err
}

// ListChannels returns the Channel of each row.
func ListChannels(rows []ChannelRow) []schema.Channel {
	var channels []schema.Channel
	for _, row := range rows {
		channels = append(channels, row.Channel)
	}
	return channels
}

// ListNames returns the channel name of each row.
func ListNames(rows []ChannelRow) []string {
	var names []string
	for _, row := range rows {
		names = append(names, row.Name)
	}
	return names
}

// ReadChannelRows is ReadChannels for a caller that needs further columns.
func ReadChannelRows(path string) ([]ChannelRow, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the channel list: %w", err)
	}
	defer func() { _ = file.Close() }()
	return ParseChannelRows(file, path)
}

// ParseChannelRows parses a channel list. The columns channel, bound, max_bound and priority are
// required; unit, type, interval, period, counter and decimate are optional. name
// identifies input in errors.
func ParseChannelRows(input io.Reader, name string) ([]ChannelRow, error) {
	reader, err := NewReader(NewLineReader(input), name, 2, "channel")
	if err != nil {
		return nil, err
	}
	if err := checkChannelColumns(reader); err != nil {
		return nil, err
	}
	reader.AllowShortRows = true
	var rows []ChannelRow
	lineByName := map[string]int{}
	for {
		if err := reader.ReadRow(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		row, err := parseChannelRow(reader)
		switch {
		case err != nil:
			return nil, err
		case lineByName[row.Name] != 0:
			return nil, row.NewError("channel", fmt.Errorf("%q is also listed in line %d", row.Name, lineByName[row.Name]))
		case len(rows) == schema.MaxChannelCount:
			return nil, row.NewError("", fmt.Errorf("a device can have at most %d channels", schema.MaxChannelCount))
		}
		lineByName[row.Name] = reader.line
		rows = append(rows, row)
	}
	if len(rows) == 0 {
		return nil, fmt.Errorf("%s: the channel list has no rows", name)
	}
	return rows, nil
}

func checkChannelColumns(reader *Reader) error {
	for _, name := range []string{"bound", "max_bound", "priority"} {
		if reader.FindColumn(name) < 0 {
			return reader.NewError(-1, fmt.Errorf("the header has no column %q", name))
		}
	}
	seen := map[string]bool{}
	for index, column := range reader.Columns {
		key := NormalizeName(column)
		if seen[key] && key != "" {
			return reader.NewError(index, errors.New("the header has this column twice"))
		}
		seen[key] = true
	}
	return nil
}

func parseChannelRow(reader *Reader) (ChannelRow, error) {
	row := ChannelRow{Fields: map[string]string{}, position: RowError{File: reader.name, Line: reader.line}, numbers: &reader.numbers}
	for index, cell := range reader.cells {
		if cell != "" {
			row.Fields[NormalizeName(reader.Columns[index])] = cell
		}
	}
	row.Name, row.Unit = row.GetField("channel"), row.GetField("unit")
	var boundErr, maxBoundErr, priorityErr error
	row.Bound, boundErr = row.ParseField("bound", -1)
	row.MaxBound, maxBoundErr = row.ParseField("max_bound", row.Bound)
	row.Priority, priorityErr = schema.ParsePriority(row.GetField("priority"))
	err := cmp.Or(row.NewError("channel", schema.ValidateName(row.Name)), boundErr, maxBoundErr, row.NewError("priority", priorityErr))
	switch {
	case err != nil:
		return row, err
	case row.Bound < 0:
		return row, row.NewError("bound", fmt.Errorf("%q is not a number of at least 0; 0 means exact", row.GetField("bound")))
	case row.MaxBound < row.Bound:
		return row, row.NewError("max_bound", fmt.Errorf("%v is less than bound %v", row.MaxBound, row.Bound))
	}
	if err := cmp.Or(row.parseType(), row.parseInterval(), row.parsePeriod(), row.parseDecimation()); err != nil {
		return row, err
	}
	return row, row.NewError("", row.Validate())
}

func (c *ChannelRow) parseType() error {
	text := c.GetField("type")
	if c.HasType = text != ""; !c.HasType {
		if c.MaxBound == 0 {
			c.Kind = schema.Int
		}
		return nil
	}
	kind := slices.Index(kindNames, strings.TrimSuffix(strings.ToLower(text), "64"))
	if kind < 0 {
		return c.NewError("type", fmt.Errorf("%q is not float, int or uint", text))
	}
	c.Kind = schema.Kind(kind)
	return nil
}

// parseInterval accepts a Go duration, or a number of seconds.
func (c *ChannelRow) parseInterval() error {
	const maxInterval = 366 * 24 * time.Hour
	text := c.GetField("interval")
	interval, err := time.ParseDuration(strings.NewReplacer(" ", "", ",", ".", "min", "m").Replace(strings.ToLower(text)))
	seconds := interval.Seconds()
	if err != nil {
		seconds, err = c.ParseField("interval", 0)
	}
	if err != nil || seconds < 0 || seconds > maxInterval.Seconds() {
		return c.NewError("interval", fmt.Errorf("%q is not a number of seconds or a duration such as 500ms, of at most a year", text))
	}
	c.Interval = time.Duration(seconds*1000+0.5) * time.Millisecond
	return nil
}

// parsePeriod accepts a number above 0, or 0 or "none" for a channel that is not circular.
func (c *ChannelRow) parsePeriod() error {
	text := c.GetField("period")
	if text == "" {
		return nil
	}
	c.Period = schema.NotPeriodic
	if strings.EqualFold(text, "none") {
		return nil
	}
	period, err := c.ParseField("period", 0)
	if err != nil || period < 0 {
		return c.NewError("period", fmt.Errorf(
			"%q is not the period of a circular quantity, such as 360, or none; the time between samples goes in interval", text))
	}
	if period > 0 {
		c.Period = period
	}
	return nil
}

// MatchChannels returns, for each column, the index of the channel that it names: exactly, or else
// alone by NormalizeName. The index is -1 for a column that names none.
func MatchChannels(columns, channelNames []string) []int {
	exact, normalized := map[string]int{}, map[string][]int{}
	for index, name := range channelNames {
		exact[name] = index
		normalized[NormalizeName(name)] = append(normalized[NormalizeName(name)], index)
	}
	indexes := make([]int, len(columns))
	for position, column := range columns {
		if index, found := exact[column]; found {
			indexes[position] = index
		} else if candidates := normalized[NormalizeName(column)]; len(candidates) == 1 {
			indexes[position] = candidates[0]
		} else {
			indexes[position] = -1
		}
	}
	return indexes
}
