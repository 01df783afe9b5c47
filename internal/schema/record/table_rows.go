package record

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

var (
	// summaryLabel starts a row of statistics, or the first line of a logger's file.
	summaryLabel = regexp.MustCompile(`(?i)^(#( |$)|TOA5$|` + table.SummaryWords + `\b)`)
	zoneInTitle  = regexp.MustCompile(
		`(?i)(?:time ?zone|zeitzone|(?:UTC|GMT)[ _]offset)(\s*[:=,;\t]|\s)[\s:=,;"]*` +
			`((?:UTC|GMT)? *[-+−–] *[\d:]+(?:\.\d+)?|\([^)]*\)|[\w/]+)`)
)

// observeTitle takes the time zone from a line such as "# Time zone: UTC".
func (d *Decoder) observeTitle(line string) {
	if match := zoneInTitle.FindStringSubmatch(line); match != nil {
		zone := parseZone(match[2])
		if zone.location != nil || match[1] != " " && !strings.EqualFold(match[2], "local") {
			d.times.observeZone(zone)
		}
	}
}

func (f *timeFormat) observeZone(zone statedZone) {
	f.statedLocation, f.unknownZone = cmp.Or(zone.location, f.statedLocation), cmp.Or(zone.unknownZone, f.unknownZone)
}

// isAnnotation reports whether a row below the header holds units, a comment or statistics.
func (d *Decoder) isAnnotation(h *header, cells []string) bool {
	getCell := func(index int) string {
		if index < 0 || index >= len(cells) {
			return ""
		}
		return cells[index]
	}
	timeCell := getCell(h.timeColumn)
	if isNumeric(timeCell) || resemblesTime(timeCell) && !strings.HasPrefix(timeCell, "#") {
		return false
	}
	startsWithValue := len(h.bindings) > 0 && h.bindings[0].field == 0 || h.isLong() && h.tag.id == 0
	if !startsWithValue && summaryLabel.MatchString(cells[0]) {
		return true
	}
	hasNumber, hasText := false, false
	for _, b := range append(slices.Clip(h.bindings), binding{match: noMatch, field: h.tag.value}) {
		if cell := getCell(b.field); cell != "" && (b.channel >= 0 || h.isLong()) {
			isValue := isNumeric(cell)
			if b.channel >= 0 && !isValue {
				reading, _ := d.addresses.channels[b.channel].ParseText(cell, &table.NumberFormat{})
				isValue = reading.Problem == nil && cell != "-"
			}
			hasNumber, hasText = hasNumber || isValue, hasText || !isValue
		}
	}
	if h.timeColumn >= 0 {
		// A unit can be a number, as 1 is for a ratio.
		return !hasNumber || hasText && !h.hasData
	}
	// Without a time, text below the first values is a fault and not a unit.
	return !hasNumber && (!h.hasData || !hasText) && !slices.ContainsFunc(cells, d.isTimeValue)
}

// observeAnnotation takes the unit or zone of the time from a row of units, and checks the channels' units.
func (d *Decoder) observeAnnotation(h *header, cells []string) error {
	d.observeTitle(strings.Join(cells, " "))
	if h.timeColumn >= 0 && h.timeColumn < len(cells) && !h.hasData {
		h.timeUnit = cmp.Or(h.timeUnit, parseTimeUnit(cells[h.timeColumn]))
		d.times.observeZone(d.findZone(cells[h.timeColumn]))
	}
	for column, cell := range cells[:min(len(cells), len(h.fields))] {
		cell = strings.Trim(cell, "[]()")
		if !h.hasData && findUnitFamily(cell) >= 0 && !slices.Contains(h.units[column], cell) {
			h.units[column] = append(h.units[column], cell)
		}
	}
	return d.checkUnits(h)
}

func (d *Decoder) checkUnits(h *header) error {
	for _, b := range h.bindings {
		for _, unit := range h.units[b.field] {
			if err := d.checkUnit(b.channel, unit); err != nil {
				return err
			}
		}
	}
	return nil
}

// joinTimeCells undoes the split of a timestamp at its space, in a table whose separator is a space.
func (h *header) joinTimeCells(row *table.Row) {
	column := h.timeColumn
	if column < 0 || column+1 >= len(row.Cells) {
		return
	}
	// A split row that lacks a cell has the header's width.
	isSplit := h.hasSplitTime || len(row.Cells) > len(h.fields) ||
		slices.ContainsFunc(h.bindings, func(b binding) bool { return b.field == column+1 })
	if isSplit && getTimeShape(row.Cells[column]) == dateShape && getTimeShape(row.Cells[column+1]) == clockShape {
		h.hasSplitTime = true
		row.CellCount--
		row.Cells = slices.Replace(row.Cells, column, column+2, row.Cells[column]+" "+row.Cells[column+1])
	}
}

// mayDescribeRow reports whether the cell at column can affect how the row's values are read.
func (d *Decoder) mayDescribeRow(r *rawRecord, column int) bool {
	f := &r.fields[column]
	isFiltered := slices.ContainsFunc(slices.Collect(maps.Keys(d.format.Filter)), func(name string) bool {
		return hasName(f.name, name)
	})
	return f.info.timeRank > notTime || f.info.qualifier != noQualifier || isFiltered || d.isTimeName(f.name) ||
		max(f.info.calendarPart, f.info.idRank, f.info.qualityRank) >= 0 || strings.Contains(r.texts[column], ":")
}

// bindRow returns a row of values as a record. It has no bindings if it holds no channel.
func (d *Decoder) bindRow(h *header, cells []string) *rawRecord {
	cells = append(cells, make([]string, len(h.fields)-len(cells))...)
	r := &rawRecord{fields: h.fields, texts: cells, bindings: h.bindings, header: h, unused: h.unused}
	h.hasData, h.unused = true, nil
	if !h.isLong() {
		return r
	}
	id := r.texts[h.tag.id]
	found := d.addresses.findChannel(id)
	if found.channel < 0 {
		d.reportIgnored(fmt.Sprintf("tag %.80q", id))
		return r
	}
	others := slices.DeleteFunc(slices.Clone(h.unbound), func(index int) bool {
		return index == h.tag.id || index == h.tag.value || index == h.tag.quality
	})
	tagScope := &scope{fields: others, key: d.addresses.channels[found.channel].Name}
	r.bindings = []binding{{match: found, field: h.tag.value, quality: h.tag.quality, scope: tagScope}}
	return r
}
