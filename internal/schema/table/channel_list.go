package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"twinsync.example/twinsync/internal/schema"
)

// columnAliases lists the columns that tag lists have under other names. A column that matches
// alias is read as the column called name. One that matches only resemblance is refused, because
// ignoring it would probably give wrong values. Neither applies if the list has the column itself.
var columnAliases = []struct {
	name               string
	alias, resemblance *regexp.Regexp
}{
	{"channel", channelAlias, nil},
	{"unit", regexp.MustCompile(`^((eng|engineering)?units?|eu|uom|einheit)$`), nil},
	{
		"scale", regexp.MustCompile(`^(scaling|(scale|scaling)?factor|multiplier|gain|slope)$`),
		regexp.MustCompile(`s[ck]al|fa[ck]tor|multipl|divis|divid|gain|slope`),
	},
	{"offset", regexp.MustCompile(`^intercept$`), regexp.MustCompile(`offset`)},
	{
		"address", regexp.MustCompile(`^((opc|opcua)?nodeid|register|(modbus|register)address)$`),
		regexp.MustCompile(`add?ress|node|regist`),
	},
	{"word_order", regexp.MustCompile(`^byteorder$`), regexp.MustCompile(`endian|swap|(byte|word)order`)},
	{
		"unit_id",
		regexp.MustCompile(`^((modbus)?slave(id|address|no)?|modbus(id|unit|unitid)|unit(identifier|address))$`),
		regexp.MustCompile(`slave`),
	},
	{"fault_values", regexp.MustCompile(`^((fault|error|invalid|missing)values?|sentinels?)$`), nil},
}

var (
	channelAlias = regexp.MustCompile(`^(channel(s|name)?|name)$`)
	summaryLabel = regexp.MustCompile(`(?i)^` + SummaryWords + `( [\pL ]+)?:?$`)
	// numberColumns are those whose cells show the list's decimal mark.
	numberColumns = []string{"bound", "max_bound", "scale", "offset", "interval", "period"}
)

// SummaryWords matches, in lower case, the label of a spreadsheet's row of statistics.
const SummaryWords = `((sub|grand )?totals?|sum|summe|gesamt|average|avg|mean|min(imum)?|max(imum)?|count)`

// channelList is what the rows below one header share.
type channelList struct {
	name    string
	columns []string
	// indexByName is keyed by NormalizeName of each column's own name, or of the one that it is read as.
	indexByName map[string]int
	isUsed      []bool
	numbers     *NumberFormat
}

// ReadChannels reads and validates the channel list at path. encoding is as Format.Encoding.
func ReadChannels(path, encoding string) ([]schema.Channel, error) {
	rows, err := ReadChannelRows(path, encoding)
	return ListChannels(rows), err
}

// ListChannels returns the Channel of each row.
func ListChannels(rows []ChannelRow) []schema.Channel {
	var channels []schema.Channel
	for _, row := range rows {
		channels = append(channels, row.Channel)
	}
	return channels
}

// ListIgnoredColumns names the columns that have a value and that GetField has not been asked for.
// It leaves out those whose name starts with "#".
func ListIgnoredColumns(rows []ChannelRow) []string {
	var names []string
	isListed := map[string]bool{}
	for _, row := range rows {
		for index, cell := range row.row.Cells {
			name := row.list.columns[index]
			if cell != "" && !row.list.isUsed[index] && !strings.HasPrefix(name, "#") && !isListed[name] {
				names, isListed[name] = append(names, name), true
			}
		}
	}
	return names
}

// CheckOneServer refuses a column that places the channels on different servers, which no source would obey.
func CheckOneServer(rows []ChannelRow) error {
	for _, column := range []string{"host", "hostname", "ip", "ipaddress", "port", "url", "endpoint", "server",
		"broker"} {
		first := ""
		for _, row := range rows {
			index, found := row.list.indexByName[column]
			if !found || index >= len(row.row.Cells) || strings.HasPrefix(row.list.columns[index], "#") {
				continue
			}
			if cell := row.row.Cells[index]; cell != "" && cell != cmp.Or(first, cell) {
				return row.NewError(row.list.columns[index],
					fmt.Errorf("%q differs from %q, but a device reads one server; "+
						`give each server a device, or put "#" before the column's name`, cell, first))
			}
			first = cmp.Or(first, row.row.Cells[index])
		}
	}
	return nil
}

// ReadChannelRows is ReadChannels for a caller that needs further columns.
func ReadChannelRows(path, encoding string) ([]ChannelRow, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the channel list: %w", err)
	}
	defer func() { _ = file.Close() }()
	return DecodeChannelRows(file, path, encoding)
}

// ParseChannelRows parses a channel list in UTF-8. name identifies input in errors.
func ParseChannelRows(input io.Reader, name string) ([]ChannelRow, error) {
	return DecodeChannelRows(input, name, "")
}

// DecodeChannelRows is ParseChannelRows for a list in encoding.
func DecodeChannelRows(input io.Reader, name, encoding string) ([]ChannelRow, error) {
	lines, err := NewLineReader(input, encoding)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	rows, err := splitChannelRows(lines, name)
	if err != nil {
		return nil, err
	}
	// A later row can show the decimal mark of an earlier one. parse reports the errors.
	for _, row := range rows {
		for _, column := range numberColumns {
			if index, found := row.list.indexByName[NormalizeName(column)]; found && index < len(row.row.Cells) {
				_, _ = row.ParseNumber(row.row.Cells[index])
			}
		}
	}
	lineByName := map[string]int{}
	for index := range rows {
		row := &rows[index]
		if err := cmp.Or(row.checkEncoding(), row.parse()); err != nil {
			return nil, err
		}
		if line := lineByName[row.Name]; line != 0 {
			return nil, row.NewError("channel", fmt.Errorf("%q is also listed in line %d", row.Name, line))
		}
		lineByName[row.Name] = row.row.Line
	}
	markCodes(rows)
	if err := checkExpressions(rows); err != nil {
		return nil, err
	}
	return rows, nil
}

func (c *ChannelRow) checkEncoding() error {
	index := slices.IndexFunc(c.row.Cells, func(cell string) bool { return !utf8.ValidString(cell) })
	if index < 0 {
		return nil
	}
	return c.NewError(c.list.columns[index], errors.New("the text is not UTF-8; for Excel's default CSV, "+
		"set channels_encoding to windows-1252 (for init, --channels-encoding; in a trace's format.yaml, encoding)"))
}

func (c *ChannelRow) hasPriority() bool {
	_, err := schema.ParsePriority(c.GetField("priority"))
	return err == nil
}

// isSummary reports whether the row holds a spreadsheet's totals. A channel can be called "total" too.
func (c *ChannelRow) isSummary() bool {
	return summaryLabel.MatchString(cmp.Or(c.row.Cells...)) &&
		!strings.ContainsFunc(c.GetField("priority"), unicode.IsLetter)
}

// checkAnnotation refuses a row that describes no channel. Units are not skipped, since bounds in percent would be
// misread.
func (c *ChannelRow) checkAnnotation() error {
	switch bound := c.GetField("bound"); {
	case c.hasPriority():
	case bound != "" && !strings.ContainsFunc(bound, unicode.IsDigit):
		return errors.New("this looks like a row of units or comments; delete it, " +
			"and state each bound in its channel's own unit")
	case c.GetField("channel") == "":
		return errors.New("this row has no channel and no priority; if it holds totals or units, delete it")
	}
	return nil
}

func isChannelHeader(cells []string, _ rune) bool {
	names := make([]string, len(cells))
	for index, cell := range cells {
		names[index] = NormalizeName(strings.TrimPrefix(cell, "#"))
	}
	return slices.ContainsFunc(names, channelAlias.MatchString) &&
		(slices.Contains(names, "bound") || slices.Contains(names, "priority"))
}

func splitChannelRows(lines *LineReader, name string) ([]ChannelRow, error) {
	var rows []ChannelRow
	var list *channelList
	splitter, numbers := Splitter{IsHeader: isChannelHeader}, &NumberFormat{}
	for lineNumber := 1; ; lineNumber++ {
		line, err := lines.ReadLine()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, &RowError{File: name, Line: lineNumber, Err: err}
		}
		row, err := splitter.Push(line, lineNumber)
		switch {
		case err != nil:
		case row.Kind == HeaderRow:
			numbers.AssumedMark = GetAssumedMark(splitter.Separator)
			list = &channelList{name: name, columns: row.Cells, isUsed: make([]bool, len(row.Cells)), numbers: numbers}
			err = list.indexColumns()
		case row.Kind != BodyRow || len(row.Cells) == 1 && strings.HasPrefix(row.Cells[0], "#"):
		case len(rows) == schema.MaxChannelCount:
			err = fmt.Errorf("a device can have at most %d channels", schema.MaxChannelCount)
		default:
			if channel := (ChannelRow{row: row, list: list}); !channel.isSummary() {
				err = cmp.Or(splitter.CheckWidth(&channel.row, true), channel.checkAnnotation())
				rows = append(rows, channel)
			}
		}
		if err != nil {
			return nil, &RowError{File: name, Line: row.Line, Err: err}
		}
	}
	switch line, err := splitter.Finish(); {
	case err != nil:
		return nil, &RowError{File: name, Line: line, Err: err}
	case list == nil:
		return nil, fmt.Errorf("%s: found no header row with the columns channel, bound, max_bound and priority", name)
	case len(rows) == 0:
		return nil, fmt.Errorf("%s: the channel list has no rows", name)
	}
	return rows, nil
}

func (l *channelList) indexColumns() error {
	l.indexByName = map[string]int{}
	names := make([]string, len(l.columns))
	for index, column := range l.columns {
		names[index] = NormalizeName(column)
		if index == 0 {
			names[index] = strings.TrimPrefix(names[index], "#") // The header is written as a comment.
		}
		if _, exists := l.indexByName[names[index]]; exists && names[index] != "" {
			return fmt.Errorf("the header has the column %q twice", column)
		}
		l.indexByName[names[index]] = index
	}
	for _, known := range columnAliases {
		if _, exists := l.indexByName[NormalizeName(known.name)]; exists {
			continue
		}
		if index := slices.IndexFunc(names, known.alias.MatchString); index >= 0 {
			l.indexByName[NormalizeName(known.name)] = index
			continue
		}
		for index, name := range names {
			if known.resemblance != nil && known.resemblance.MatchString(name) && name[0] != '#' {
				return fmt.Errorf(
					`the column %q is unknown; rename it to %s if it means that, or put "#" before its name`,
					l.columns[index], known.name)
			}
		}
	}
	for _, name := range []string{"bound", "max_bound", "priority"} {
		if _, exists := l.indexByName[NormalizeName(name)]; !exists {
			return fmt.Errorf("the header has no column %q", name)
		}
	}
	return nil
}
