package record

import (
	"errors"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

// inputLine is a line of a Stream. number starts at 1.
type inputLine struct {
	text    string
	number  int
	arrival time.Time
	// isUnterminated means that the input has ended within the line.
	isUnterminated bool
}

func (l inputLine) getIndentation() int { return len(l.text) - len(strings.TrimLeft(l.text, " \t")) }

// HasOpenRow reports whether lines are held because a quoted cell, or a line of JSON Lines, has not ended.
func (s *Stream) HasOpenRow() bool {
	return s.splitter.HasOpenRow() || s.document != nil && s.hasLineDocument && len(s.openLines) > 1
}

// SkipOpenRow skips the first line of an open row or document as truncated, and reads the lines after it again.
func (s *Stream) SkipOpenRow() error {
	for s.document != nil {
		if err := s.skipOpenDocument(errors.New("a bracket is not closed")); err != nil {
			return err
		}
	}
	for s.HasOpenRow() {
		lines := s.openLines
		s.openLines = nil
		s.splitter.DiscardOpenRow()
		if err := s.skipRecord(lines[0].number, table.ErrOpenQuote); err != nil {
			return err
		}
		for _, line := range lines[1:] {
			if err := s.pushTableLine(line); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Stream) pushTableLine(line inputLine) error {
	if s.HasOpenRow() && !s.splitter.CanContinueOpenRow(line.text) {
		if err := s.SkipOpenRow(); err != nil {
			return err
		}
	}
	row, err := s.splitter.Push(line.text, line.number)
	if err != nil {
		return s.newError(row.Line, err)
	}
	if s.HasOpenRow() {
		if line.text != "" {
			s.openLines = append(s.openLines, line)
		}
		return nil
	}
	s.openLines = nil
	return s.pushRow(row, line)
}
