package record

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

var (
	// repeatSuffix is what pandas appends to a repeated name, as in "Quality.1".
	repeatSuffix = regexp.MustCompile(`\.\d+$`)
	// rowNumberName matches a column that numbers the rows.
	rowNumberName = regexp.MustCompile(`(?i)^(|id|index|idx|record|row|n[or]\.?|unnamed: 0)$`)
)

// repeatedColumns holds the columns of one role in a header that has them for each tag, as in
// "Time, wind, Time, power".
type repeatedColumns struct {
	indexes []int
	// step leads from a value to its columns, and is -1 or 1.
	step int
}

func getBaseName(name string) string {
	return strings.TrimRight(table.NormalizeName(name), ".0123456789")
}

// listColumns returns the unbound columns that hasRole accepts, and those of them whose name repeats.
func (h *header) listColumns(hasRole func(*nameInfo) bool) (indexes, repeated []int) {
	counts := map[string]int{}
	for _, index := range h.unbound {
		if f := h.fields[index]; hasRole(f.info) {
			indexes = append(indexes, index)
			counts[getBaseName(f.name)]++
		}
	}
	return indexes, slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
		return counts[getBaseName(h.fields[index].name)] == 1
	})
}

// listRepeatedTimes returns the columns of the surest times that repeat.
func (h *header) listRepeatedTimes() []int {
	ranks := []timeRank{plainTime, sampleTime, possibleTime}
	if !slices.ContainsFunc(h.unbound, func(index int) bool { return h.fields[index].info.timeRank > receiptTime }) {
		ranks = append(ranks, receiptTime)
	}
	for _, rank := range ranks {
		if indexes, repeated := h.listColumns(func(n *nameInfo) bool { return n.timeRank == rank }); len(repeated) > 0 {
			return indexes
		}
	}
	return nil
}

// columnLayout tells the values of a header from the repeated columns that describe them.
type columnLayout struct {
	*header
	isBound, isRepeated map[int]bool
}

// findRepeatedColumns returns the repeated qualities, statuses and flags, and the repeated times.
// It sets h.ambiguities.
func (h *header) findRepeatedColumns(isBound map[int]bool, ignoresQualities bool) ([]repeatedColumns, repeatedColumns) {
	groups := []repeatedColumns{{indexes: h.listRepeatedTimes()}}
	for _, role := range []qualifier{noQualifier, validFlag, invalidFlag, statusText, statusCode} {
		_, indexes := h.listColumns(func(n *nameInfo) bool {
			return !ignoresQualities && n.qualifier == role && (role != noQualifier || n.isRecordQuality())
		})
		groups = append(groups, repeatedColumns{indexes: indexes})
	}
	layout := columnLayout{h, isBound, map[int]bool{}}
	for _, group := range groups {
		for _, index := range group.indexes {
			layout.isRepeated[index] = true
		}
	}
	for position := range groups {
		group, isTime := &groups[position], position == 0
		if len(group.indexes) == 0 {
			continue
		}
		column, advice := h.bindings[len(h.bindings)-1].field, ""
		ambiguity, problem := columnAmbiguity{}, "may belong to the value before or after it"
		if group.step = layout.chooseStep(group.indexes, isTime); group.step == 0 {
			group.step, ambiguity.equalIndexes = -1, group.indexes
		} else if channels := layout.listAmbiguousChannels(group); isTime || len(channels) == 0 {
			continue
		} else {
			column, problem = channels[0], "may belong to one value or to all values before or after it"
			for _, channel := range channels {
				ambiguity.goodIndexes = append(ambiguity.goodIndexes, group.listOwnColumns(channel)...)
			}
		}
		if !isTime {
			advice = ", or set quality_field to " + table.NoField
		}
		name := h.fields[group.indexes[0]].name
		ambiguity.err = &SettingError{fmt.Sprintf("each column %q %s; name them as in %q%s",
			name, problem, h.fields[column].name+" "+name, advice)}
		h.ambiguities = append(h.ambiguities, ambiguity)
	}
	return groups[1:], groups[0]
}

// findValue returns the next column of values from column in the direction of step, or -1.
func (l columnLayout) findValue(column, step int) int {
	for column += step; column >= 0 && column < len(l.fields); column += step {
		switch f := l.fields[column]; {
		case l.isBound[column]:
			return column
		case l.isRepeated[column], f.info.qualifier != noQualifier, f.info.isRecordQuality():
		case f.info.timeRank > possibleTime, column == l.timeColumn, rowNumberName.MatchString(f.name):
		default:
			return column
		}
	}
	return -1
}

// chooseStep returns the repeatedColumns.step of indexes, or 0 if either side fits.
func (l columnLayout) chooseStep(indexes []int, isTime bool) int {
	first, last := indexes[0], slices.Max(indexes)
	// A tag can have a qualifier's name, such as Status or U, unless that name repeats.
	qualifiers, repeated := l.listColumns(func(n *nameInfo) bool {
		return n.qualifier != noQualifier &&
			(!isTime || n.qualifier != machineQualifier && n.qualifier != zoneQualifier)
	})
	tags := slices.DeleteFunc(qualifiers, func(index int) bool { return slices.Contains(repeated, index) })
	startsWithValue := l.findValue(first, -1) >= 0 || len(tags) > 0 && tags[0] < first
	endsWithValue := l.findValue(last, 1) >= 0 || len(tags) > 0 && slices.Max(tags) > last
	startsWithChannel, endsWithChannel := l.bindings[0].field < first, l.bindings[len(l.bindings)-1].field > last
	switch {
	case startsWithChannel, startsWithValue && !endsWithValue, startsWithValue && !isTime && !endsWithChannel:
		return 1
	case endsWithValue && !startsWithValue, isTime && endsWithChannel:
		return -1
	// Two times around several values belong to the row, which takes its first time as it does under two names.
	case isTime && !startsWithValue && len(indexes) == 2 && l.findValue(first, 1) < l.findValue(last, -1):
		return -1
	}
	return 0
}

// listAmbiguousChannels returns the column of each channel that group may or may not describe. Another value
// separates it from its column of group, in a header in which such a column also describes a single value.
func (l columnLayout) listAmbiguousChannels(group *repeatedColumns) (columns []int) {
	values := l.listSingleValues(group)
	for _, b := range l.bindings {
		if values != nil && !slices.Contains(values, b.field) && len(group.listOwnColumns(b.field)) > 0 {
			columns = append(columns, b.field)
		}
	}
	return columns
}

// listSingleValues returns the value next to each column of group, or nil if each of those has another beside it.
func (l columnLayout) listSingleValues(group *repeatedColumns) []int {
	var values []int
	for _, index := range group.indexes {
		values = append(values, l.findValue(index, -group.step))
	}
	for _, value := range values {
		if other := l.findValue(value, -group.step); other < 0 || slices.Contains(values, other) {
			return values
		}
	}
	return nil
}

// listOwnColumns returns the nearest run of adjacent columns on the side that belongs to the value at column.
func (c repeatedColumns) listOwnColumns(column int) []int {
	var own []int
	position, _ := slices.BinarySearch(c.indexes, column)
	for position += min(c.step, 0); position >= 0 && position < len(c.indexes); position += c.step {
		if len(own) > 0 && c.indexes[position] != own[len(own)-1]+c.step {
			break
		}
		own = append(own, c.indexes[position])
	}
	slices.Sort(own)
	return own
}
