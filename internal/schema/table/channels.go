package table

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/schema"
)

// KindNames holds the values of the type column.
var KindNames = []string{schema.Float: "float", schema.Int: "int", schema.Uint: "uint"}

// ChannelRow is one row of a channel list.
type ChannelRow struct {
	schema.Channel
	// HasType is false if the row has no type. Kind is then Int if max_bound is 0, else Float. A computed channel is
	// also Float unless its results are always integers.
	HasType bool
	// Description is for people, and no part of the device's schema.
	Description string
	row         Row
	list        *channelList
}

// GetField returns the row's cell in the column called name, or "" if there is no such column.
// A column that is never requested counts as ignored; see ListIgnoredColumns.
func (c *ChannelRow) GetField(name string) string {
	index, found := c.list.indexByName[NormalizeName(name)]
	if !found {
		return ""
	}
	c.list.isUsed[index] = true
	if index >= len(c.row.Cells) {
		return ""
	}
	return UnescapeFormula(c.row.Cells[index])
}

// ReplaceInField returns a copy of the row with replacement for each placeholder in the column called name.
func (c *ChannelRow) ReplaceInField(name, placeholder, replacement string) ChannelRow {
	result := *c
	if index, found := c.list.indexByName[NormalizeName(name)]; found && index < len(c.row.Cells) {
		result.row.Cells = slices.Clone(c.row.Cells)
		result.row.Cells[index] = strings.ReplaceAll(c.row.Cells[index], placeholder, replacement)
	}
	return result
}

// ParseNumber parses text with the decimal mark of the channel list.
func (c *ChannelRow) ParseNumber(text string) (Number, error) {
	number, err := c.list.numbers.Parse(text)
	if ambiguity, isAmbiguous := errors.AsType[*AmbiguityError](err); isAmbiguous {
		err = fmt.Errorf("%s; write one of these", ambiguity.Problem)
	}
	return number, err
}

// MayHaveDecimalComma reports whether the channel list's numbers and separator allow a decimal comma.
func (c *ChannelRow) MayHaveDecimalComma() bool {
	numbers := c.list.numbers
	return numbers.decimalMark == ',' || !numbers.IsDecided() && numbers.AssumedMark == 0
}

// ParseField is ParseExactField, rounded to a float64.
func (c *ChannelRow) ParseField(name string, fallback float64) (float64, error) {
	number, err := c.ParseExactField(name, fallback)
	return number.Float(), err
}

// ParseExactField returns the finite number in the column called name, or fallback for an empty cell.
func (c *ChannelRow) ParseExactField(name string, fallback float64) (Number, error) {
	text := c.GetField(name)
	if text == "" {
		return NewFloat(fallback), nil
	}
	number, err := c.ParseNumber(text)
	if err == nil && !number.IsFinite() {
		err = fmt.Errorf("%q is not a finite number", text)
	}
	return number, c.NewError(name, err)
}

// NewError attributes err to the row and to the column called name. It returns nil if err is nil.
func (c *ChannelRow) NewError(name string, err error) error {
	if err == nil {
		return nil
	}
	return &RowError{File: c.list.name, Line: c.row.Line, Field: name, Err: err}
}

// parse fills in the Channel.
func (c *ChannelRow) parse() error {
	c.Name, c.Unit = c.GetField("channel"), c.GetField("unit")
	c.Description = strings.Join(strings.Fields(c.GetField("description")), " ")
	// A spreadsheet's formula starts with "=".
	c.Expression = strings.TrimPrefix(c.GetField("expression"), "=")
	var boundErr, maxBoundErr, priorityErr error
	c.Bound, boundErr = c.ParseField("bound", -1)
	c.MaxBound, maxBoundErr = c.ParseField("max_bound", c.Bound)
	c.Priority, priorityErr = schema.ParsePriority(c.GetField("priority"))
	nameErr := c.NewError("channel", schema.ValidateName(c.Name))
	switch err := cmp.Or(nameErr, boundErr, maxBoundErr, c.NewError("priority", priorityErr)); {
	case err != nil:
		return err
	case c.Bound < 0:
		return c.NewError("bound", fmt.Errorf("%q is not a number of at least 0; 0 means exact", c.GetField("bound")))
	case c.MaxBound < c.Bound:
		return c.NewError("max_bound", fmt.Errorf("%v is less than bound %v", c.MaxBound, c.Bound))
	}
	err := cmp.Or(c.parseType(), c.parseInterval(), c.parsePeriod(), c.parseDecimation())
	if err != nil {
		return err
	}
	return c.NewError("", c.Validate())
}

// ParseMode reads the column mode, which counts as ignored for a source that does not call it.
func (c *ChannelRow) ParseMode() (schema.Mode, error) {
	mode, err := schema.ParseMode(c.GetField("mode"))
	if err != nil {
		err = fmt.Errorf(`%w; if the column means something else, put "#" before its name`, err)
	}
	return mode, c.NewError("mode", err)
}

var typeSynonyms = strings.NewReplacer("64", "", "double", "float", "integer", "int")

func (c *ChannelRow) parseType() error {
	text := c.GetField("type")
	c.HasType = text != ""
	if !c.HasType {
		if c.MaxBound == 0 && !c.IsComputed() {
			c.Kind = schema.Int
		}
		return nil
	}
	name := typeSynonyms.Replace(strings.ToLower(text))
	kind := slices.Index(KindNames, name)
	if kind < 0 {
		return c.NewError("type", fmt.Errorf("%q is not float, int or uint", text))
	}
	c.Kind = schema.Kind(kind)
	return nil
}

var intervalSpellings = strings.NewReplacer(" ", "", ",", ".", "min", "m")

// parseInterval accepts a duration, or a number of seconds.
func (c *ChannelRow) parseInterval() error {
	const maxInterval = 366 * 24 * time.Hour
	text := c.GetField("interval")
	interval, err := duration.Parse(intervalSpellings.Replace(strings.ToLower(text)))
	seconds := interval.Seconds()
	if err != nil {
		seconds, err = c.ParseField("interval", 0)
	}
	if err != nil || seconds < 0 || seconds > maxInterval.Seconds() {
		return c.NewError("interval",
			fmt.Errorf("%q is not a number of seconds or a duration such as 500ms, of at most a year", text))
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
		return c.NewError("period", fmt.Errorf("%q is not the period of a circular quantity, such as 360, or none; "+
			"the time between samples goes in interval", text))
	}
	if period > 0 {
		c.Period = period
	}
	return nil
}
