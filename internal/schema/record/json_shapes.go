package record

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// headerPath matches a path in an object or array that describes the whole record.
var headerPath = regexp.MustCompile(`(?i)(^|\.)(head(ers?)?|hdr|meta(data)?|info|context|envelope|source|origin|` +
	`tags|labels|attributes|properties)(\.|$)`)

func isScalar(node any) bool {
	switch node.(type) {
	case map[string]any, []any:
		return false
	}
	return true
}

// convertPair returns the element [time, value] of a series as an object, and any other element unchanged.
func convertPair(element any) any {
	pair, _ := element.([]any)
	if len(pair) != 2 || !isScalar(pair[0]) || !isScalar(pair[1]) || !resemblesTime(fmt.Sprint(pair[0])) {
		return element
	}
	return map[string]any{"time": pair[0], "value": pair[1]}
}

// extractRows removes an array of times from members, with every array of the same length, and returns
// them as one object for each time.
func (b *jsonBinder) extractRows(members map[string]any) []any {
	rowCount := 0
	for key, member := range members {
		if column, _ := member.([]any); len(column) > 0 && isScalar(column[0]) &&
			b.describeName(strings.TrimSuffix(key, "s")).timeRank > notTime && resemblesTime(fmt.Sprint(column[0])) {
			rowCount = max(rowCount, len(column))
		}
	}
	rows := make([]any, rowCount)
	for index := range rows {
		rows[index] = map[string]any{}
	}
	for key, member := range members {
		column, _ := member.([]any)
		if rowCount == 0 || len(column) != rowCount || !slices.ContainsFunc(column, isScalar) {
			continue
		}
		delete(members, key)
		if singular := strings.TrimSuffix(key, "s"); b.describeName(singular).timeRank == plainTime {
			key = singular
		} else if strings.EqualFold(key, "qualities") {
			key = "quality"
		}
		for index, cell := range column {
			rows[index].(map[string]any)[key] = cell
		}
	}
	// A scalar such as "wind_quality" describes each row's wind.
	for key, member := range members {
		parts := b.describeName(key).tagParts
		if parts == nil || !isScalar(member) || b.describeName(parts[2]).qualityRank < 0 ||
			b.addresses.findChannel(key).channel >= 0 {
			continue
		}
		for _, row := range rows {
			cells := row.(map[string]any)
			if _, exists := cells[parts[1]]; !exists {
				break
			}
			cells[key] = member
		}
	}
	return rows
}
