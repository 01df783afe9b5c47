package commission

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// columns holds those that a channel list can get. The first requiredColumnCount are written even if empty.
var columns = strings.Split(
	"channel,unit,bound,max_bound,priority,type,mode,interval,counter,address,member,topic,unit_id,data_type,"+
		"fault_values,#note", ",")

const requiredColumnCount = 5

// tag is one row of the channel list.
type tag struct {
	// path holds the names that lead to the tag in its source.
	path []string
	// cells is keyed by column.
	cells   map[string]string
	samples []record.Sample
	// isOptional means that the source may not have the tag, which is then left out.
	isOptional bool
}

// newTag returns an exact channel of the priority normal.
func newTag(path []string, cells map[string]string) *tag {
	cells["bound"], cells["max_bound"], cells["priority"] = "0", "0", schema.Normal.String()
	cells["unit"] = replaceCharacters(cells["unit"], "")
	return &tag{path: path, cells: cells}
}

func (t *tag) hasGoodSample() bool {
	return slices.ContainsFunc(t.samples, func(sample record.Sample) bool { return sample.Quality == schema.Good })
}

// replaceCharacters replaces the control characters of a source's text, and those in forbidden.
func replaceCharacters(text, forbidden string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) || strings.ContainsRune(forbidden, character) {
			return '_'
		}
		return character
	}, strings.ToValidUTF8(text, ""))
}

// assignNames joins each path to a valid and unique channel name. A long path keeps its end.
func assignNames(tags []*tag) {
	const maxLength = schema.MaxNameLength - len("_200000")
	isUsed := map[string]bool{}
	for _, t := range tags {
		base := strings.Join(t.path, ".")
		base = cmp.Or(strings.Trim(replaceCharacters(base[max(len(base)-maxLength, 0):], "/*"), "=+-@#. "), "value")
		name := base
		for count := 2; isUsed[table.NormalizeName(name)]; count++ {
			name = fmt.Sprint(base, "_", count)
		}
		t.cells["channel"], isUsed[table.NormalizeName(name)] = name, true
	}
}

// formatChannelList leaves out the optional columns that no tag has.
func formatChannelList(tags []*tag) []byte {
	header := slices.DeleteFunc(slices.Clone(columns), func(column string) bool {
		return slices.Index(columns, column) >= requiredColumnCount &&
			!slices.ContainsFunc(tags, func(t *tag) bool { return t.cells[column] != "" })
	})
	rows := [][]string{header}
	for _, t := range tags {
		var row []string
		for _, column := range header {
			row = append(row, table.EscapeFormula(t.cells[column]))
		}
		rows = append(rows, row)
	}
	var text bytes.Buffer
	_ = csv.NewWriter(&text).WriteAll(rows) // A buffer does not fail.
	return text.Bytes()
}
