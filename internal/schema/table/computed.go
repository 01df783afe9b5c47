package table

import (
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
)

// These hold columns that tell a source how to read a channel, each with the text that changes nothing.
var (
	scalingCells = [][2]string{{"scale", "1"}, {"offset", "0"}}
	sourceCells  = append([][2]string{{"address", ""}, {"topic", ""}, {"fault_values", ""}}, scalingCells...)
)

// findSetColumn returns the first of columns whose cell is neither empty nor neutral. It marks none as used.
func (c *ChannelRow) findSetColumn(columns [][2]string) (name string) {
	for _, column := range columns {
		index, found := c.list.indexByName[NormalizeName(column[0])]
		if found && index < len(c.row.Cells) && c.row.Cells[index] != "" && c.row.Cells[index] != column[1] {
			return column[0]
		}
	}
	return ""
}

// checkExpressions also sets each row's States, and the Kind of the computed channels without a type. A list without
// an expression keeps its encoding.
func checkExpressions(rows []ChannelRow) error {
	if !slices.ContainsFunc(rows, func(row ChannelRow) bool { return row.IsComputed() }) {
		return nil
	}
	for index := range rows {
		row := &rows[index]
		if column := row.findSetColumn(sourceCells); column != "" && row.IsComputed() {
			return row.NewError(column, errors.New("a channel with an expression is not read from the source; "+
				`empty this cell, or put "#" before the name of the column expression`))
		}
		if row.findSetColumn(scalingCells) == "" { // The states are raw numbers.
			row.States = row.GetField("states")
		}
	}
	program, err := expression.Compile(ListChannels(rows))
	if mistake, isMistake := errors.AsType[*expression.Error](err); isMistake {
		return rows[mistake.Channel].NewError("expression", mistake.Err)
	}
	for _, output := range program.Outputs {
		if row := &rows[output.Channel]; !row.HasType && row.MaxBound == 0 && output.IsWhole {
			row.Kind = schema.Int
		}
	}
	return nil
}

// ListMeasuredRows returns the rows that a source has to read.
func ListMeasuredRows(rows []ChannelRow) []ChannelRow {
	return slices.DeleteFunc(slices.Clone(rows), func(row ChannelRow) bool { return row.IsComputed() })
}
