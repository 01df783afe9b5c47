package record

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// repeatSuffix is what pandas appends to a repeated name, as in "Quality.1".
var repeatSuffix = regexp.MustCompile(`\.\d+$`)

// repeatedColumns holds the columns of one role in a header that has them for each tag, as in
// "Time, wind, Time, power".
type repeatedColumns struct {
	indexes        []int
	precedesValues bool
}

// listRepeatedColumns returns the unbound columns that hasRole accepts, if they repeat a name.
func (h *header) listRepeatedColumns(hasRole func(*nameInfo) bool) []int {
	var indexes []int
	isSeen := map[string]bool{}
	for _, index := range h.unbound {
		if f := h.fields[index]; hasRole(f.info) {
			indexes = append(indexes, index)
			isSeen[strings.TrimRight(table.NormalizeName(f.name), ".0123456789")] = true
		}
	}
	if len(isSeen) == len(indexes) {
		return nil
	}
	return indexes
}

// findRepeatedTimes returns the surest times that repeat. They precede their values if one precedes the first channel.
func (h *header) findRepeatedTimes() repeatedColumns {
	ranks := []timeRank{plainTime, sampleTime, possibleTime}
	if !slices.ContainsFunc(h.unbound, func(index int) bool { return h.fields[index].info.timeRank > receiptTime }) {
		ranks = append(ranks, receiptTime)
	}
	for _, rank := range ranks {
		if indexes := h.listRepeatedColumns(func(n *nameInfo) bool { return n.timeRank == rank }); indexes != nil {
			return repeatedColumns{indexes, indexes[0] < h.bindings[0].field}
		}
	}
	return repeatedColumns{}
}

// findRepeatedQualities returns the repeated qualities, statuses and flags. They follow their values unless no value
// stands before the first.
func (h *header) findRepeatedQualities(isBound map[int]bool) ([]repeatedColumns, error) {
	var groups []repeatedColumns
	attributes := h.findRepeatedTimes().indexes
	for _, role := range []qualifier{noQualifier, validFlag, invalidFlag, statusText, statusCode} {
		indexes := h.listRepeatedColumns(func(n *nameInfo) bool {
			return n.qualifier == role && (role != noQualifier || n.isRecordQuality())
		})
		if indexes != nil {
			groups, attributes = append(groups, repeatedColumns{indexes: indexes}), append(attributes, indexes...)
		}
	}
	// findValue returns the value column next to the attributes around column, in the direction of step, or -1.
	findValue := func(column, step int) int {
		for slices.Contains(attributes, column) {
			column += step
		}
		if column < 0 || column >= len(h.fields) {
			return -1
		}
		if n := h.fields[column].info; !isBound[column] && (n.timeRank > possibleTime || column == h.timeColumn ||
			n.qualifier == machineQualifier) {
			return -1
		}
		return column
	}
	for position, group := range groups {
		before, after := findValue(group.indexes[0], -1), findValue(slices.Max(group.indexes), 1)
		if before >= 0 && group.indexes[0] < h.bindings[0].field && isBound[after] {
			name := h.fields[group.indexes[0]].name
			return nil, fmt.Errorf("each column %q may belong to the value before or after it; name them as in %q",
				name, h.fields[after].name+" "+name)
		}
		groups[position].precedesValues = before < 0
	}
	return groups, nil
}

// listOwnColumns returns the nearest run of adjacent columns on the side that belongs to the value at column.
func (c repeatedColumns) listOwnColumns(column int) []int {
	var own []int
	position, _ := slices.BinarySearch(c.indexes, column)
	step := 1
	if c.precedesValues {
		position, step = position-1, -1
	}
	for ; position >= 0 && position < len(c.indexes); position += step {
		if len(own) > 0 && c.indexes[position] != own[len(own)-1]+step {
			break
		}
		own = append(own, c.indexes[position])
	}
	slices.Sort(own)
	return own
}
