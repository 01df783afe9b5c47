package table

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const (
	// separators is ordered by preference. noSeparator reads a line as one cell.
	separators     = ",;\t| " + string(noSeparator)
	noSeparator    = '\x1f'
	maxColumnCount = 16_384
)

// ErrOpenQuote means that a quoted cell has no end.
var ErrOpenQuote = errors.New("a quotation mark is not closed")

// RowError reports a problem with one row.
type RowError struct {
	File string
	Line int
	// Field is empty if the problem concerns the whole row.
	Field string
	Err   error
}

func (e *RowError) Error() string {
	if e.Field == "" {
		return fmt.Sprintf("%s, line %d: %v", e.File, e.Line, e.Err)
	}
	return fmt.Sprintf("%s, line %d, field %q: %v", e.File, e.Line, e.Field, e.Err)
}

func (e *RowError) Unwrap() error { return e.Err }

// RowKind classifies the result of Splitter.Push.
type RowKind uint8

const (
	// NoRow is an empty row, or a line inside a quoted cell.
	NoRow RowKind = iota
	// TitleRow is a line before the first header.
	TitleRow
	// HeaderRow has replaced Splitter.Columns.
	HeaderRow
	// BodyRow is any other row.
	BodyRow
)

// Row is one row of a table.
type Row struct {
	Kind RowKind
	// Line is the number, from 1, of the row's first line.
	Line int
	// Cells is without white space around each cell, and without the empty cells at the end.
	Cells []string
	// CellCount includes the empty cells at the end.
	CellCount int
}

// Splitter turns lines into rows. It finds the separator together with the header, and accepts a new
// header anywhere, because concatenated files need not have the same columns.
type Splitter struct {
	// IsHeader reports whether cells, which were split at separator, are a header.
	IsHeader func(cells []string, separator rune) bool
	// Columns and Separator belong to the latest header. Columns is nil before the first.
	Columns   []string
	Separator rune

	// openRow holds the lines from openLine on, while a quoted cell continues in the next line.
	openRow       strings.Builder
	openLine      int
	openSeparator rune
	buffer        *bufio.Reader
}

// Push takes the line with the given number. An error other than ErrRowTooLong concerns Row.Line only.
func (s *Splitter) Push(line string, lineNumber int) (Row, error) {
	hasOddQuoteCount := strings.Count(line, `"`)%2 == 1
	opensCell := func(separator rune) bool { return hasOddQuoteCount && hasOpeningQuote(line, separator) }
	if s.openRow.Len() > 0 {
		s.openRow.WriteString("\n" + line)
		if s.openRow.Len() > MaxRowSize {
			return Row{Line: s.openLine}, ErrRowTooLong
		}
		if !hasOddQuoteCount {
			return Row{}, nil
		}
		line, lineNumber = s.openRow.String(), s.openLine
		s.openRow.Reset()
		hasOddQuoteCount = false
	} else if s.Columns != nil && opensCell(s.Separator) {
		return s.startOpenRow(line, lineNumber, s.Separator), nil
	}
	if strings.Trim(line, separators+`"`) == "" {
		return Row{}, nil
	}
	row := Row{Kind: TitleRow, Line: lineNumber}
	if s.Columns != nil {
		row.Kind = BodyRow
		row.Cells, row.CellCount = s.SplitCells(line, s.Separator)
		// A row that fits the header is no header with another separator, unless any text would fit.
		fitsHeader := row.CellCount >= len(s.Columns) && len(row.Cells) <= len(s.Columns)
		if fitsHeader && row.CellCount > 1 && s.Separator != ' ' && !s.IsHeader(row.Cells, s.Separator) {
			return row, nil
		}
	}
	for _, separator := range separators {
		cells, cellCount := s.SplitCells(line, separator)
		if len(cells) == 0 || cellCount == 1 && separator != noSeparator || !s.IsHeader(cells, separator) {
			continue
		}
		if opensCell(separator) {
			return s.startOpenRow(line, lineNumber, separator), nil
		}
		if len(cells) > maxColumnCount {
			return row, fmt.Errorf("the header has more than %d columns", maxColumnCount)
		}
		s.Columns, s.Separator = cells, separator
		return Row{Kind: HeaderRow, Line: lineNumber, Cells: cells, CellCount: cellCount}, nil
	}
	return row, nil
}

func (s *Splitter) startOpenRow(line string, lineNumber int, separator rune) Row {
	s.openRow.WriteString(line)
	s.openLine, s.openSeparator = lineNumber, separator
	return Row{Kind: NoRow}
}

// Finish reports a quoted cell that the input has left open.
func (s *Splitter) Finish() (line int, err error) {
	if s.openRow.Len() > 0 {
		return s.openLine, ErrOpenQuote
	}
	return 0, nil
}

// HasOpenRow reports whether the last line ended inside a quoted cell.
func (s *Splitter) HasOpenRow() bool { return s.openRow.Len() > 0 }

// CanContinueOpenRow reports whether line can follow the open row's lines in a well-formed table: the row stays within
// MaxRowSize, and a quotation mark that closes the cell precedes a separator or the line's end.
func (s *Splitter) CanContinueOpenRow(line string) bool {
	_, rest, _ := strings.Cut(strings.ReplaceAll(line, `""`, ""), `"`)
	rest, _, _ = strings.Cut(rest, string(s.openSeparator))
	return strings.TrimSpace(rest) == "" && s.openRow.Len()+len(line) < MaxRowSize
}

// DiscardOpenRow makes the next line start a row.
func (s *Splitter) DiscardOpenRow() { s.openRow.Reset() }

// CheckWidth reports a row that has lost its alignment with the header, or has been cut off.
func (s *Splitter) CheckWidth(row *Row, allowsShortRow bool) error {
	if len(row.Cells) > len(s.Columns) || row.CellCount < len(s.Columns) && !allowsShortRow {
		cellCount := min(row.CellCount, max(len(row.Cells), len(s.Columns)))
		return fmt.Errorf("the row has %d cells, but the header has %d", cellCount, len(s.Columns))
	}
	return nil
}

// hasOpeningQuote tells an opening quotation mark from one inside a cell, as in `5" pipe`.
func hasOpeningQuote(line string, separator rune) bool {
	return slices.ContainsFunc(strings.Split(line, string(separator)), func(cell string) bool {
		return strings.HasPrefix(strings.TrimSpace(cell), `"`) && strings.Count(cell, `"`)%2 == 1
	})
}

// SplitCells returns the cells of line without the empty ones at its end, and their count with them.
func (s *Splitter) SplitCells(line string, separator rune) (cells []string, cellCount int) {
	switch {
	case strings.Contains(line, `"`):
		// csv.NewReader reuses a bufio.Reader instead of allocating one for each line.
		if s.buffer == nil {
			s.buffer = bufio.NewReader(nil)
		}
		s.buffer.Reset(strings.NewReader(strings.TrimRight(line, " ")))
		reader := csv.NewReader(s.buffer)
		reader.Comma, reader.LazyQuotes = separator, true
		reader.TrimLeadingSpace = separator != '\t'
		cells, _ = reader.Read() // With LazyQuotes, every line that is not empty is a record.
	case separator == ' ':
		cells = strings.Fields(line)
	default:
		cells = strings.Split(line, string(separator))
	}
	length := 0
	for index := range cells {
		cells[index] = strings.TrimSpace(cells[index])
		if cells[index] != "" {
			length = index + 1
		}
	}
	return cells[:length], len(cells)
}

// NormalizeName makes names equal that differ only in letter case, or in the spaces, hyphens and
// underscores between their words.
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || character == '_' || character == '-' {
			return -1
		}
		return unicode.ToLower(character)
	}, name)
}
