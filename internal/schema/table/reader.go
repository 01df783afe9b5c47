// Package table reads CSV files as people and spreadsheets save them: separated by commas,
// semicolons, tabs or bars, with a byte order mark, title rows, empty rows, any header case and
// either decimal mark. An ambiguous cell is an error, and every error names file, line and field.
package table

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	separators = ",;\t|"
	// maxTitleLineCount limits the lines that precede the header.
	maxTitleLineCount = 100
	maxColumnCount    = 16_384
)

// RowError reports one bad row. The Reader can continue with the next row.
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

// Reader reads one table row by row. It never reads ahead, so it suits a pipe too.
type Reader struct {
	// Columns holds the header's cells, without the empty ones at its end.
	Columns []string
	// AllowShortRows treats the cells that a row omits at its end as empty.
	AllowShortRows bool

	name       string
	lines      *LineReader
	records    *csv.Reader
	headerLine int
	line       int
	cells      []string
	numbers    numberFormat
}

// NewReader reads input up to its header: the first line with at least minColumnCount columns,
// of which one has one of keyNames. name identifies input in errors.
func NewReader(input *LineReader, name string, minColumnCount int, keyNames ...string) (*Reader, error) {
	r := &Reader{name: name, lines: input}
	for range maxTitleLineCount {
		line, err := input.ReadLine()
		r.line = input.GetLineNumber()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", name, input.GetLineNumber()+1, err)
		}
		for _, separator := range separators {
			r.Columns = splitHeader(line, separator)
			if len(r.Columns) >= minColumnCount && r.FindColumn(keyNames...) >= 0 {
				return r, r.startRecords(separator)
			}
		}
	}
	return nil, fmt.Errorf("%s: found no header row with a column %q", name, keyNames[0])
}

func newRecordReader(input io.Reader, separator rune) *csv.Reader {
	records := csv.NewReader(input)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = separator, -1, true
	records.TrimLeadingSpace = separator != '\t'
	return records
}

func splitHeader(line string, separator rune) []string {
	cells, err := newRecordReader(strings.NewReader(line), separator).Read()
	if err != nil {
		return nil
	}
	return trimCells(cells)
}

// trimCells removes the white space around each cell and the empty cells at the end.
func trimCells(cells []string) []string {
	length := 0
	for index := range cells {
		if cells[index] = strings.TrimSpace(cells[index]); cells[index] != "" {
			length = index + 1
		}
	}
	return cells[:length]
}

func (r *Reader) startRecords(separator rune) error {
	r.headerLine, r.numbers.separator = r.line, separator
	r.records = newRecordReader(r.lines, separator)
	if len(r.Columns) > maxColumnCount {
		return r.NewError(-1, fmt.Errorf("the header has more than %d columns", maxColumnCount))
	}
	seen := make(map[string]bool, len(r.Columns))
	for index, column := range r.Columns {
		if !utf8.ValidString(column) {
			return r.NewError(index, errNotUnicode)
		}
		if seen[column] && column != "" {
			return r.NewError(index, errors.New("the header has this column twice"))
		}
		seen[column] = true
	}
	return nil
}

var errNotUnicode = errors.New(`the text is not UTF-8; save the file as "CSV UTF-8"`)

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

// FindColumn is FindName for r.Columns.
func (r *Reader) FindColumn(names ...string) int { return FindName(r.Columns, names...) }

// FindName returns the index of the column that has the earliest of names, compared by
// NormalizeName, or -1.
func FindName(columns []string, names ...string) int {
	indexByName := make(map[string]int, len(columns))
	for index, column := range slices.Backward(columns) {
		indexByName[NormalizeName(column)] = index
	}
	for _, name := range names {
		if index, found := indexByName[NormalizeName(name)]; found {
			return index
		}
	}
	return -1
}

// ReadRow advances to the next row that is neither empty nor a repetition of the header.
// It returns io.EOF at the end. After any error but a *RowError the Reader is unusable.
func (r *Reader) ReadRow() error {
	for {
		r.lines.startRecord()
		cells, err := r.records.Read()
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			r.line = r.headerLine + parseError.StartLine
			return r.NewError(-1, parseError.Err)
		} else if errors.Is(err, io.EOF) {
			return io.EOF
		} else if err != nil {
			return fmt.Errorf("%s, after line %d: %w", r.name, r.line, err)
		}
		line, _ := r.records.FieldPos(0)
		cellCount := len(cells)
		r.line, r.cells = r.headerLine+line, trimCells(cells)
		if len(r.cells) == 0 || slices.Equal(r.cells, r.Columns) {
			continue
		}
		// A row that is too long or too short has lost its alignment, or has been cut off.
		if len(r.cells) > len(r.Columns) || cellCount < len(r.Columns) && !r.AllowShortRows {
			return r.NewError(-1, fmt.Errorf("the row has %d cells, but the header has %d", min(cellCount, max(len(r.cells), len(r.Columns))), len(r.Columns)))
		}
		if index := slices.IndexFunc(r.cells, func(cell string) bool { return !utf8.ValidString(cell) }); index >= 0 {
			return r.NewError(index, errNotUnicode)
		}
		return nil
	}
}

// GetText returns the current row's cell in column, or "" if column is -1.
func (r *Reader) GetText(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

// ParseNumber parses the current row's cell in column.
func (r *Reader) ParseNumber(column int) (Number, error) {
	number, err := r.numbers.parse(r.GetText(column), r.line)
	return number, r.NewError(column, err)
}

// NewError attributes err to the current row and to column, unless column is -1.
// It returns nil if err is nil.
func (r *Reader) NewError(column int, err error) error {
	if err == nil {
		return nil
	}
	rowError := &RowError{File: r.name, Line: r.line, Err: err}
	if column >= 0 {
		rowError.Field = r.Columns[column]
	}
	return rowError
}
