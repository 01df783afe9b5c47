package table

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxRowSize limits a line, and a row whose quoted cells span several lines.
const MaxRowSize = 1 << 20

var errRowTooLong = fmt.Errorf("a row exceeds %d bytes, or a quotation mark is not closed", MaxRowSize)

// LineReader splits text at LF, CRLF or CR. The text is UTF-8 unless a byte order mark says otherwise.
type LineReader struct {
	scanner *bufio.Scanner
	// afterCR means that an LF at the start of the remaining input belongs to the previous line.
	afterCR bool
	// pending is the unread part of the current line and its LF. recordSize counts the bytes
	// since startRecord.
	pending    []byte
	buffer     []byte
	recordSize int
	lineNumber int
}

// NewLineReader returns a LineReader for input.
func NewLineReader(input io.Reader) *LineReader {
	l := &LineReader{scanner: bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))}
	l.scanner.Buffer(nil, MaxRowSize)
	l.scanner.Split(l.splitLine)
	return l
}

// splitLine ends a line at CR without waiting for a possible LF, so that a pipe is not delayed.
func (l *LineReader) splitLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if l.afterCR && len(data) > 0 && data[0] == '\n' {
		advance, data = 1, data[1:]
	}
	if end := bytes.IndexAny(data, "\r\n"); end >= 0 {
		l.afterCR = data[end] == '\r'
		return advance + end + 1, data[:end], nil
	}
	if atEOF && len(data) > 0 {
		return advance + len(data), data, nil
	}
	return 0, nil, nil
}

// PeekLine returns the next line without its ending, and leaves it unread.
func (l *LineReader) PeekLine() (string, error) {
	if err := l.fillPending(); err != nil {
		return "", err
	}
	return string(l.pending[:len(l.pending)-1]), nil
}

// ReadLine returns the next line without its ending, or io.EOF.
func (l *LineReader) ReadLine() (string, error) {
	line, err := l.PeekLine()
	l.pending = nil
	return line, err
}

// Read returns at most one line, ended by LF.
func (l *LineReader) Read(destination []byte) (int, error) {
	if err := l.fillPending(); err != nil {
		return 0, err
	}
	size := copy(destination, l.pending)
	l.pending = l.pending[size:]
	// The CSV reader skips empty lines without returning, so they do not count.
	if size > 1 || l.recordSize > 0 {
		l.recordSize += size
	}
	if l.recordSize > MaxRowSize {
		return 0, errRowTooLong
	}
	return size, nil
}

// GetLineNumber returns the number, from 1, of the line that was last read or peeked.
func (l *LineReader) GetLineNumber() int { return l.lineNumber }

func (l *LineReader) startRecord() { l.recordSize = 0 }

func (l *LineReader) fillPending() error {
	if len(l.pending) > 0 {
		return nil
	}
	if l.scanner.Scan() {
		l.buffer = append(append(l.buffer[:0], l.scanner.Bytes()...), '\n')
		l.pending = l.buffer
		l.lineNumber++
		return nil
	}
	switch err := l.scanner.Err(); {
	case err == nil:
		return io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return errRowTooLong
	default:
		return err
	}
}
