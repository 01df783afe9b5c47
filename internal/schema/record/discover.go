package record

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// Tag is a column of a wide table, or a tag of a long one.
type Tag struct {
	// Address is the text in the input, and Name that text without a unit in brackets.
	Address, Name, Unit string
}

// DiscoverTags lists what can be a channel in JSON documents, or in a table that has a time column, in the input's
// order. name identifies input in errors.
func DiscoverTags(input io.Reader, name string, format table.Format) ([]Tag, error) {
	decoder, err := NewDecoder(Options{Format: format, IsTrace: true, Ignore: func(string) {}})
	if err != nil {
		return nil, err
	}
	lines, err := table.NewLineReader(input, format.Encoding)
	if err != nil {
		return nil, err
	}
	d := discovery{decoder: decoder, indexByAddress: map[string]int{}}
	d.splitter.IsHeader, decoder.discoverField = d.isHeader, d.addField
	documents := NewStream(decoder, name, func(Record) error { return nil })
	for lineNumber := 1; len(d.tags) <= schema.MaxChannelCount; lineNumber++ {
		line, err := d.readLine(lines)
		var row table.Row
		switch {
		case errors.Is(err, io.EOF) && len(d.tags) > 0:
			return d.tags, nil
		case errors.Is(err, io.EOF):
			return nil, fmt.Errorf("%s: found no JSON number, and no CSV header with a time column and a channel; "+
				"if the time has an unusual name, set time_field", name)
		case err != nil:
		case documents.isJSON || d.splitter.Columns == nil && jsonStart.MatchString(line):
			if err := documents.Push(line, time.Time{}); err != nil {
				return nil, err
			}
		default:
			row, err = d.splitter.Push(line, lineNumber)
		}
		if err != nil {
			return nil, &table.RowError{File: name, Line: lineNumber, Err: err}
		}
		d.addRow(row)
	}
	return nil, fmt.Errorf("%s has more than %d channels", name, schema.MaxChannelCount)
}

// lookAheadLineCount covers a row of units and some empty rows between a header and its first values.
const lookAheadLineCount = 8

type discovery struct {
	decoder  *Decoder
	splitter table.Splitter
	// nextLines follows the current line, and readErr follows nextLines.
	nextLines      []string
	readErr        error
	tags           []Tag
	indexByAddress map[string]int
	// idColumn is -1 in a wide table.
	idColumn int
	// isBelowHeader means that the next row can hold the units.
	isBelowHeader bool
}

func (d *discovery) readLine(lines *table.LineReader) (line string, err error) {
	for len(d.nextLines) <= lookAheadLineCount && d.readErr == nil {
		if line, d.readErr = lines.ReadLine(); d.readErr == nil {
			d.nextLines = append(d.nextLines, line)
		}
	}
	if len(d.nextLines) == 0 {
		return "", d.readErr
	}
	line, d.nextLines = d.nextLines[0], d.nextLines[1:]
	return line, nil
}

// addField adds a JSON field that holds a reading. One without a required time, such as the sequence number of an
// envelope, would make each document invalid.
func (d *discovery) addField(r *rawRecord, unused unusedField) {
	if !unused.hasTime && d.decoder.format.RequiresTime() {
		return
	}
	if text := r.texts[unused.index]; isNumeric(text) || text == "true" || text == "false" {
		if d.addTag(unused.address); unused.unit != "" && unused.address != "" {
			d.tags[d.indexByAddress[unused.address]].Unit = unused.unit
		}
	}
}

// findTimeColumns returns the columns of a header that the decoder takes as the time, by their names or by the first
// row of values below them.
func (d *discovery) findTimeColumns(columns []string, separator rune) (indexes []int) {
	r := &rawRecord{header: &header{}}
	candidates := make([]int, len(columns))
	for index, column := range columns {
		name := cleanColumnName(column, index)
		info := d.decoder.describeName(name)
		if d.decoder.isExplicitTime(name) || info.calendarPart >= 0 || index == 0 && info.timeRank > notTime {
			indexes = append(indexes, index)
		}
		r.fields, candidates[index] = append(r.fields, field{name: name, info: info}), index
	}
	// Any sentence is a row of words.
	if len(indexes) > 0 || len(d.tags) > 0 || separator == ' ' {
		return indexes
	}
	for _, line := range d.nextLines {
		cells, _ := d.splitter.SplitCells(line, separator)
		if !slices.ContainsFunc(cells, isNumeric) {
			continue
		}
		// A title is shorter than the rows.
		if len(cells) <= len(columns) {
			r.texts = slices.Concat(cells, make([]string, len(columns)-len(cells)))
			indexes, _ = d.decoder.selectTimeFields(r, candidates) // Reading the rows reports the error.
		}
		break
	}
	return indexes
}

func (d *discovery) isHeader(cells []string, separator rune) bool {
	if len(cells) < 2 || slices.ContainsFunc(cells, isNumeric) || slices.ContainsFunc(cells, d.decoder.isTimeValue) {
		return false
	}
	for _, index := range d.findTimeColumns(cells, separator) {
		if separator != ' ' || index == 0 {
			// A row of units such as "s" or "min" would otherwise pass.
			return !d.isBelowHeader || d.decoder.isExplicitTime(cells[index])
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
	timeColumns := d.findTimeColumns(columns, d.splitter.Separator)
	for index, column := range columns {
		parts := tagColumn.FindStringSubmatch(column)
		isAttribute := parts != nil && d.decoder.describeName(parts[2]).valueRank < 0 &&
			slices.ContainsFunc(columns, func(other string) bool {
				otherParts := tagColumn.FindStringSubmatch(other)
				return other == parts[1] || other != column && otherParts != nil && otherParts[1] == parts[1]
			})
		switch {
		case isAttribute, slices.Contains(timeColumns, index), index == tag.quality:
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
		if index, found := d.indexByAddress[d.splitter.Columns[column]]; found && d.tags[index].Unit == "" &&
			cell != "-" {
			d.tags[index].Unit = cell
			if _, unit := splitUnit("unit " + cell); unit != "" {
				d.tags[index].Unit = unit
			}
		}
	}
}

// HasBareValue reports whether a line of payloads is a good reading without a name, as a channel's own topic can have.
func HasBareValue(payloads []byte, format table.Format) bool {
	format.TimeFormat = table.TimeArrival
	decoder, err := NewDecoder(Options{Format: format, Channels: []Channel{NewTagChannel(Tag{Address: "\x00"})}})
	isGood := func(r Record) bool { return len(r.Samples) > 0 && r.Samples[0].Quality == schema.Good }
	lines := append(bytes.Split(payloads, []byte("\n")), payloads)
	return err == nil && slices.ContainsFunc(lines, func(line []byte) bool {
		return slices.ContainsFunc(decoder.DecodeMessage("", line, time.Time{}, true), isGood)
	})
}

// ListIdentities returns, for each of tags, the sorted values that each field which can name a machine has had beside
// that tag in payloads.
func ListIdentities(payloads []byte, format table.Format, tags []Tag) []map[string][]string {
	identities, channels := make([]map[string][]string, len(tags)), make([]Channel, len(tags))
	for index, tag := range tags {
		identities[index], channels[index] = map[string][]string{}, NewTagChannel(tag)
	}
	decoder, err := NewDecoder(Options{Format: format, Channels: channels})
	if err != nil {
		return identities // Recording the tags reports it.
	}
	decoder.discoverOrigin = func(channel int, origin Origin) {
		texts := identities[channel][origin.Key]
		if index, found := slices.BinarySearch(texts, origin.Text); !found {
			identities[channel][origin.Key] = slices.Insert(texts, index, origin.Text)
		}
	}
	decoder.DecodeMessage("", payloads, time.Time{}, true)
	return identities
}

// IsMachineName reports whether a field's name or path has a word such as "turbine" or "device".
func IsMachineName(name string) bool { return machineWord.MatchString(name) }

// NewTagChannel returns a channel that reads tag without scaling.
func NewTagChannel(tag Tag) Channel {
	return Channel{
		Channel: schema.Channel{Name: tag.Name, Unit: tag.Unit}, Address: tag.Address,
		scale: table.NewInt(1), offset: table.NewInt(0),
	}
}
