package record

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// Tag is a column of a wide table, or a tag of a long one.
type Tag struct {
	// Address is the text in the input, and Name that text without a unit in brackets.
	Address, Name, Unit string
}

// DiscoverTags lists what can be a channel in a table that has a time column, in the input's order.
// name identifies input in errors.
func DiscoverTags(input io.Reader, name string, format table.Format) ([]Tag, error) {
	decoder, err := NewDecoder(Options{Format: format, IsTrace: true})
	if err != nil {
		return nil, err
	}
	lines, err := table.NewLineReader(input, format.Encoding)
	if err != nil {
		return nil, err
	}
	d := discovery{decoder: decoder, indexByAddress: map[string]int{}}
	d.splitter.IsHeader = d.isHeader
	for lineNumber := 1; len(d.tags) <= schema.MaxChannelCount; lineNumber++ {
		line, err := lines.ReadLine()
		if errors.Is(err, io.EOF) && len(d.tags) > 0 {
			return d.tags, nil
		} else if errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%s: found no CSV header with a time column and a channel; "+
				"if the time has an unusual name, set time_field", name)
		}
		var row table.Row
		if err == nil {
			row, err = d.splitter.Push(line, lineNumber)
		}
		if err != nil {
			return nil, &table.RowError{File: name, Line: lineNumber, Err: err}
		}
		d.addRow(row)
	}
	return nil, fmt.Errorf("%s has more than %d channels", name, schema.MaxChannelCount)
}

type discovery struct {
	decoder        *Decoder
	splitter       table.Splitter
	tags           []Tag
	indexByAddress map[string]int
	// idColumn is -1 in a wide table.
	idColumn int
	// isBelowHeader means that the next row can hold the units.
	isBelowHeader bool
}

func (d *discovery) isTime(column string, index int) bool {
	name := cleanColumnName(column, index)
	info := d.decoder.describeName(name)
	return d.decoder.isExplicitTime(name) || info.calendarPart >= 0 || index == 0 && info.timeRank > notTime
}

func (d *discovery) isHeader(cells []string, separator rune) bool {
	if len(cells) < 2 || slices.ContainsFunc(cells, isNumeric) || slices.ContainsFunc(cells, d.decoder.isTimeValue) {
		return false
	}
	for index, cell := range cells {
		if d.isTime(cell, index) && (separator != ' ' || index == 0) {
			// A row of units such as "s" or "min" would otherwise pass.
			return !d.isBelowHeader || d.decoder.isExplicitTime(cell)
		}
	}
	return false
}

func (d *discovery) addRow(row table.Row) {
	switch {
	case row.Kind == table.HeaderRow:
		d.addHeader(row.Cells)
		d.isBelowHeader = true
	case row.Kind != table.BodyRow:
	case d.idColumn >= 0:
		if d.idColumn < len(row.Cells) {
			d.addTag(row.Cells[d.idColumn])
		}
		d.isBelowHeader = false
	case d.isBelowHeader:
		d.isBelowHeader = false
		if !slices.ContainsFunc(row.Cells, isNumeric) && !slices.ContainsFunc(row.Cells, d.decoder.isTimeValue) {
			d.addUnits(row.Cells)
		}
	}
}

func (d *discovery) addHeader(columns []string) {
	fields, indexes := make([]field, len(columns)), make([]int, len(columns))
	for index, column := range columns {
		fields[index].info, indexes[index] = d.decoder.describeName(cleanColumnName(column, index)), index
	}
	tag := findTagFields(fields, indexes, false)
	d.idColumn = -1
	if tag.id >= 0 && tag.value >= 0 {
		d.idColumn = tag.id
		return
	}
	for index, column := range columns {
		parts := tagColumn.FindStringSubmatch(column)
		isAttribute := parts != nil && d.decoder.describeName(parts[2]).valueRank < 0 &&
			slices.ContainsFunc(columns, func(other string) bool {
				otherParts := tagColumn.FindStringSubmatch(other)
				return other == parts[1] || other != column && otherParts != nil && otherParts[1] == parts[1]
			})
		switch {
		case isAttribute, d.isTime(column, index), index == tag.quality:
		case fields[index].info.qualifier == machineQualifier:
		case parts != nil && slices.Contains(valueNames, table.NormalizeName(parts[2])) && parts[2] != "value":
			d.addTag(parts[1])
		default:
			d.addTag(column)
		}
	}
}

func (d *discovery) addTag(address string) {
	if _, exists := d.indexByAddress[address]; !exists && address != "" {
		d.indexByAddress[address] = len(d.tags)
		name, unit := splitUnit(address)
		d.tags = append(d.tags, Tag{Address: address, Name: name, Unit: unit})
	}
}

func (d *discovery) addUnits(cells []string) {
	for column, cell := range cells[:min(len(cells), len(d.splitter.Columns))] {
		if index, found := d.indexByAddress[d.splitter.Columns[column]]; found && d.tags[index].Unit == "" {
			d.tags[index].Unit = cell
			if _, unit := splitUnit("unit " + cell); unit != "" {
				d.tags[index].Unit = unit
			}
		}
	}
}

// NewTagChannel returns a channel that reads tag without scaling.
func NewTagChannel(tag Tag) Channel {
	return Channel{Channel: schema.Channel{Name: tag.Name, Unit: tag.Unit}, Address: tag.Address, scale: 1}
}
