package table

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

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

// getStates returns the column states, unless the channel is scaled: the states are raw numbers.
func (c *ChannelRow) getStates() string {
	if c.findSetColumn(scalingCells) != "" {
		return ""
	}
	return c.GetField("states")
}

// compileRows also sets each row's States.
func compileRows(rows []ChannelRow) (*expression.Program, error) {
	for index := range rows {
		rows[index].States = rows[index].getStates()
	}
	return expression.Compile(ListChannels(rows))
}

// markCodes sets the States of the rows that are codes. It leaves out the last names of a text that is too long.
func markCodes(rows []ChannelRow) {
	for index := range rows {
		row := &rows[index]
		candidate := row.Channel
		if candidate.States = row.getStates(); len(candidate.States) > schema.MaxStatesLength {
			end := strings.LastIndexAny(candidate.States[:schema.MaxStatesLength], schema.StateSeparators)
			candidate.States = candidate.States[:end+1]
		}
		if candidate.IsCode() {
			row.Channel = candidate
		}
	}
}

// checkExpressions also sets the Kind of the computed channels without a type.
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
	}
	program, err := compileRows(rows)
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

// CheckAmbiguity fails if a device would give a channel of rows only faults; see expression.Program.Ambiguity.
func CheckAmbiguity(rows []ChannelRow) error {
	program, err := compileRows(slices.Clone(rows))
	if err != nil {
		return err
	}
	return program.Ambiguity
}

// ListMeasuredRows returns the rows that a source has to read.
func ListMeasuredRows(rows []ChannelRow) []ChannelRow {
	return slices.DeleteFunc(slices.Clone(rows), func(row ChannelRow) bool { return row.IsComputed() })
}

// RuleChannel is the computed channel of a planned rule whose condition is an expression.
type RuleChannel struct {
	Name       string `yaml:"name"`
	Expression string `yaml:"expression"`
}

// AppendRuleChannels returns a copy of rows, which are not empty, with a row for each of channels. Each has the highest
// priority of its inputs.
func AppendRuleChannels(rows []ChannelRow, channels ...RuleChannel) ([]ChannelRow, error) {
	if len(channels) == 0 {
		return rows, nil
	}
	listedCount, rows := len(rows), slices.Clone(rows)
	for _, channel := range channels {
		if slices.ContainsFunc(rows, func(row ChannelRow) bool { return row.Name == channel.Name }) {
			return nil, fmt.Errorf("the rule needs a channel called %q, and the list has one; rename the rule",
				channel.Name)
		}
		rows = append(rows, ChannelRow{list: rows[0].list, Channel: schema.Channel{
			Name: channel.Name, Expression: cmp.Or(channel.Expression, " "), Priority: schema.Low,
		}})
	}
	program, err := compileRows(rows)
	if err != nil {
		return nil, err
	}
	completed := program.CompleteChannels()
	for _, output := range program.Outputs {
		row := &rows[output.Channel]
		if output.Channel < listedCount {
			continue
		} else if !output.IsWhole {
			return nil, fmt.Errorf("%q is a number, and not true or false", row.Expression)
		}
		for _, input := range output.Inputs {
			row.Kind, row.Priority = schema.Int, min(row.Priority, rows[input].Priority)
		}
		if completed[output.Channel].Interval == 0 {
			row.Interval = findRuleInterval(rows, output.Inputs, row.Priority)
		}
	}
	return rows, nil
}

// findRuleInterval returns the shortest interval of inputs, for a channel of priority. An input of a lower priority
// without one stays fresh for its own lag limit, so it counts with the interval that gives the channel that limit.
func findRuleInterval(rows []ChannelRow, inputs []int, priority schema.Priority) time.Duration {
	limits, shortest := schema.DefaultLagLimits(), time.Duration(math.MaxInt64)
	for _, index := range inputs {
		interval := rows[index].Interval
		if own := rows[index].Priority; interval == 0 && own != priority {
			interval = limits[own] - limits[priority]/2
		}
		shortest = min(shortest, interval)
	}
	return shortest
}
