package record

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"twinsync.example/twinsync/internal/schema/table"
)

// tagColumn is a column that describes the tag in its prefix, such as "wind Quality".
var tagColumn = regexp.MustCompile(`(?i)^(.+?)[ ._/-]+` +
	`(valuey?|(?:quality|status)(?:[ _]?code)?|valid(?:ity)?|(?:(?:source|sample)[ _]?)?(?:time|timestamp|ts))$`)

// header is the layout of the rows below one header row. A wide table has a column for each channel.
// A long table has a row for each sample, with the tag in a column.
type header struct {
	fields []field
	// bindings is empty for a long table, whose tag has an id and a value.
	bindings []binding
	tag      tagFields
	// unbound holds the fields that can be the time.
	unbound []int
	// unused goes to the first row of values; see rawRecord.
	unused []unusedField
	// timeColumn is the first column with the name of a time, or -1.
	timeColumn int
	// idColumn is the result of findIDColumn.
	idColumn int
	// timeUnit is what a row of units states for timeColumn, or 0.
	timeUnit time.Duration
	// units holds, by column, the members of unitFamilies that rows of units have stated.
	units map[int][]string
	// ambiguities holds the repeated columns of which it is not known which values they describe.
	ambiguities []columnAmbiguity
	// roles holds each column's result of findColumnRole. hasFraction means that an error column has had a fraction.
	roles       []table.Role
	hasFraction []bool
	// hasData and hasTime mean that a row has had values, and a time.
	hasData, hasTime bool
	// hasSplitTime means that the separator has split a row's timestamp; see joinTimeCells.
	hasSplitTime bool
}

func (h *header) isLong() bool { return len(h.bindings) == 0 && h.tag.id >= 0 && h.tag.value >= 0 }

// cleanColumnName removes the comment sign with which some exports start their header.
func cleanColumnName(cell string, index int) string {
	if index == 0 {
		return strings.TrimLeft(cell, "#% ")
	}
	return cell
}

// findColumnChannel also accepts a column such as "wind Value" for the channel wind.
func (d *Decoder) findColumnChannel(name string) match {
	found := d.addresses.findChannel(name)
	if found.channel >= 0 {
		return found
	}
	if parts := tagColumn.FindStringSubmatch(name); parts != nil && d.describeName(parts[2]).valueRank >= 0 {
		return d.addresses.findChannel(parts[1])
	}
	return noMatch
}

func (d *Decoder) isTimeName(name string) bool {
	if d.format.TimeField == "" {
		return d.describeName(name).timeRank > possibleTime
	}
	names := strings.Split(table.NormalizeName(d.format.TimeField), "+")
	return slices.Contains(names, table.NormalizeName(name)) || strings.EqualFold(d.format.TimeField, name)
}

// isExplicitTime reports whether a field is the time even if it is also a channel, which "scan_time" is not.
func (d *Decoder) isExplicitTime(name string) bool {
	return d.isTimeName(name) && (d.format.TimeField != "" || d.describeName(name).timeRank == plainTime)
}

// isHeader reports whether cells name channels, or the parts of a long table. current is the header in
// force, or nil. A header of other columns counts too if it ends current's rows.
func (d *Decoder) isHeader(cells []string, separator rune, current *header) bool {
	if !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && cell[0] > '9' }) && current != nil ||
		slices.ContainsFunc(cells, func(cell string) bool { return !isNumeric(cell) && d.isTimeValue(cell) }) {
		return false
	}
	var hasChannel, hasTimeName, hasID, hasValue, hasNumber bool
	for index, cell := range cells {
		name := cleanColumnName(cell, index)
		switch {
		case d.findColumnChannel(name).channel >= 0 || d.addresses.findChannel(cell).channel >= 0:
			hasChannel = true
		case isNumeric(name):
			hasNumber = true
		default:
			info := d.describeName(name)
			hasID, hasValue = hasID || info.idRank >= 0, hasValue || info.valueRank >= 0
			hasTimeName = hasTimeName || d.isTimeName(name)
		}
	}
	switch {
	case separator == ' ':
		// Any sentence is a row of words.
		first := d.describeName(cleanColumnName(cells[0], 0))
		return hasChannel && (first.timeRank > notTime || first.calendarPart == yearPart)
	case hasID && hasValue && !hasNumber, hasChannel && hasTimeName:
		return true
	case hasChannel:
		return !hasNumber && (current == nil || !current.isLong())
	}
	return hasTimeName && !hasNumber && len(cells) > 1 && current != nil && current.hasData
}

// isTimeValue tells a time from an address that resembles one, such as "1min_10m".
func (d *Decoder) isTimeValue(cell string) bool {
	return resemblesTime(cell) && getTimeShape(cell) != otherShape && d.addresses.findChannel(cell).channel < 0
}

// newHeader assigns the columns to channels.
func (d *Decoder) newHeader(columns []string) (*header, error) {
	h := &header{timeColumn: -1, units: map[int][]string{}}
	var bindings []binding
	for index, column := range columns {
		name, found := column, d.addresses.findChannel(column)
		if found.channel < 0 {
			name = cleanColumnName(column, index)
			found = d.findColumnChannel(name)
		}
		h.fields = append(h.fields, field{name: name, info: d.describeName(name)})
		if found.channel >= 0 {
			bindings = append(bindings, binding{match: found, field: index})
		}
	}
	h.bindings = keepClosestMatches(bindings)
	columnByChannel := map[int]int{}
	for _, b := range h.bindings {
		if other, exists := columnByChannel[b.channel]; exists {
			return nil, fmt.Errorf("the header has the channel %q twice, as %q and %q",
				d.addresses.channels[b.channel].Name, columns[other], columns[b.field])
		}
		columnByChannel[b.channel] = b.field
	}
	d.assignOtherColumns(h, columnByChannel)
	h.idColumn = d.findIDColumn(h)
	for _, index := range h.unbound {
		f := &h.fields[index]
		if !utf8.ValidString(f.name) && len(h.bindings) < len(d.addresses.selection) {
			return nil, fmt.Errorf("the column %q is not UTF-8; %s", f.name, encodingAdvice)
		}
		isTagField := h.isLong() && (index == h.tag.id || index == h.tag.value)
		isOwnColumn := slices.ContainsFunc(h.bindings, func(b binding) bool {
			return b.field == index || b.quality == index
		})
		if !isTagField && !isOwnColumn && index != h.tag.quality && !d.isTimeName(f.name) && f.name != "" {
			h.unused = append(h.unused, unusedField{index: index, kind: "column", address: f.name})
		}
	}
	return h, nil
}

const encodingAdvice = "for Excel's default CSV, set encoding to windows-1252"

// assignOtherColumns gives each binding its quality and time columns.
func (d *Decoder) assignOtherColumns(h *header, columnByChannel map[int]int) {
	isBound := map[int]bool{}
	for _, column := range columnByChannel {
		isBound[column] = true
	}
	h.roles, h.hasFraction = make([]table.Role, len(h.fields)), make([]bool, len(h.fields))
	ownColumns, isSeen := map[int][]int{}, map[string]bool{}
	for index := range h.fields {
		f := &h.fields[index]
		role, subject := d.rules.findColumnRole(f.name)
		if h.roles[index] = role; isVerdictRole(role) && subject != "" {
			if d.addErrorColumn(ownColumns, f, index, subject) {
				continue
			}
			h.roles[index] = "" // It describes a value that is not read.
		} else if subject, _ := splitErrorSuffix(f.name); !isBound[index] && role == "" &&
			d.addErrorColumn(ownColumns, f, index, subject) {
			continue
		}
		if parts := tagColumn.FindStringSubmatch(f.name); parts != nil && !isBound[index] {
			if found := d.addresses.findChannel(parts[1]); found.channel >= 0 {
				f.info, ownColumns[found.channel] = d.describeName(parts[2]), append(ownColumns[found.channel], index)
				continue
			}
		}
		if base := repeatSuffix.ReplaceAllString(f.name, ""); isSeen[base] && !isBound[index] {
			f.info = d.describeName(base)
		}
		isSeen[f.name] = true
		isTime := d.isTimeName(f.name) && (!isBound[index] || d.isExplicitTime(f.name))
		if !isBound[index] || isTime {
			h.unbound = append(h.unbound, index)
		}
		if h.timeColumn < 0 && (isTime || index == 0 && !isBound[0] && f.info.timeRank > notTime) {
			h.timeColumn = index
		}
	}
	h.tag = findTagFields(h.fields, h.unbound, false)
	boundErrorColumns := d.markErrorColumns(h, isBound)
	if len(h.bindings) == 0 {
		return
	}
	repeated, times := h.findRepeatedColumns(isBound, d.format.QualityField == table.NoField)
	shared := &scope{fields: slices.DeleteFunc(slices.Clone(h.unbound), func(index int) bool {
		return slices.ContainsFunc(repeated, func(c repeatedColumns) bool { return slices.Contains(c.indexes, index) })
	})}
	h.tag.quality = findRole(h.fields, shared.fields, recordQualityCount,
		func(n *nameInfo) int { return n.qualityRank })
	repeated, shared.fields = append(repeated, times), append(shared.fields, boundErrorColumns...)
	for position := range h.bindings {
		b := &h.bindings[position]
		b.quality, b.scope = h.tag.quality, shared
		own := ownColumns[b.channel]
		for _, columns := range repeated {
			own = append(own, columns.listOwnColumns(b.field)...)
		}
		if len(own) > 0 {
			b.scope = &scope{fields: own, parent: shared, key: h.fields[b.field].name}
			if quality := findTagFields(h.fields, own, false).quality; quality >= 0 {
				b.quality = quality
			}
		}
	}
}
