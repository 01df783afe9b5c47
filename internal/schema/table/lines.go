package table

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxRowSize limits a line, and a row or JSON document that spans several lines.
const MaxRowSize = 16 << 20

// ErrRowTooLong means that a row exceeds MaxRowSize.
var ErrRowTooLong = fmt.Errorf("a row exceeds %d MiB, or a quotation mark or bracket is not closed", MaxRowSize>>20)

// LineReader splits text at LF, CRLF or CR.
type LineReader struct {
	scanner *bufio.Scanner
	// afterCR means that an LF at the start of the remaining input belongs to the previous line.
	afterCR bool
	// searchedSize is the length of the remaining input's prefix that is known to have no line ending.
	searchedSize int
	// IsUnterminated means that the last line that was read had no ending.
	IsUnterminated bool
}

// NewLineReader returns a LineReader for input in the encoding that Format.Encoding describes.
func NewLineReader(input io.Reader, encoding string) (*LineReader, error) {
	decoder, err := newTextDecoder(encoding)
	if err != nil {
		return nil, err
	}
	l := &LineReader{scanner: bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(decoder)))}
	l.scanner.Buffer(nil, MaxRowSize)
	l.scanner.Split(l.splitLine)
	return l, nil
}

// splitLine ends a line at CR without waiting for a possible LF, so that a pipe is not delayed.
func (l *LineReader) splitLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if l.afterCR && len(data) > 0 && data[0] == '\n' {
		advance, data = 1, data[1:]
	}
	if index := bytes.IndexAny(data[l.searchedSize:], "\r\n"); index >= 0 {
		end := l.searchedSize + index
		l.afterCR, l.searchedSize = data[end] == '\r', 0
		return advance + end + 1, data[:end], nil
	}
	if atEOF && len(data) > 0 {
		l.searchedSize, l.IsUnterminated = 0, true
		return advance + len(data), data, nil
	}
	l.searchedSize = len(data)
	return 0, nil, nil
}

// ReadLine returns the next line without its ending, or io.EOF.
func (l *LineReader) ReadLine() (string, error) {
	if l.scanner.Scan() {
		// Concatenated files have a byte order mark each.
		return strings.TrimPrefix(l.scanner.Text(), "\ufeff"), nil
	}
	switch err := l.scanner.Err(); {
	case err == nil:
		return "", io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return "", ErrRowTooLong
	default:
		return "", err
	}
}
