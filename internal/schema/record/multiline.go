package record

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

var jsonComment = regexp.MustCompile("^(#|//|```)")

// inputLine is a line of a Stream. number starts at 1.
type inputLine struct {
	text    string
	number  int
	arrival time.Time
}

func (l inputLine) getIndentation() int { return len(l.text) - len(strings.TrimLeft(l.text, " \t")) }

// isWholeDocument reports whether the line is an object or array, with no comma after it.
func (l inputLine) isWholeDocument() bool {
	text := strings.TrimSpace(l.text)
	return strings.ContainsAny(text[:1], "{[") && strings.ContainsAny(text[len(text)-1:], "}]") &&
		len(updateBracketStack(nil, text)) == 0
}

// HasOpenRow reports whether lines are held because a quoted cell has not ended.
func (s *Stream) HasOpenRow() bool { return s.splitter.HasOpenRow() }

// SkipOpenRow skips the first line of an open row as truncated, and reads the lines after it as rows.
func (s *Stream) SkipOpenRow() error {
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
	return s.pushRow(row, line.text, line.arrival)
}

// pushJSONLine joins the lines of an indented document. A line that is cut off elsewhere is skipped alone.
func (s *Stream) pushJSONLine(line inputLine) error {
	text := strings.TrimSpace(line.text)
	if text == "" || jsonComment.MatchString(text) {
		return nil
	}
	if len(s.openBrackets) > 0 && s.startsNextDocument(line) {
		if err := s.skipOpenDocument(line); err != nil {
			return err
		}
	}
	continues := strings.ContainsAny(text[len(text)-1:], "{[") || text[0] == '[' && strings.HasSuffix(text, ",")
	if len(s.openBrackets) > 0 || continues {
		s.openLines, s.openBrackets = append(s.openLines, line), updateBracketStack(s.openBrackets, text)
		if s.documentSize += len(text); s.documentSize > table.MaxRowSize {
			return s.newError(s.openLines[0].number, table.ErrRowTooLong)
		}
		if len(s.openBrackets) > 0 {
			return nil
		}
		var document strings.Builder
		for _, part := range s.openLines {
			document.WriteString(strings.TrimSpace(part.text))
		}
		text, line.number = document.String(), s.openLines[0].number
		s.openLines, s.documentSize = nil, 0
	}
	r, err := s.decoder.bindJSON(strings.TrimSuffix(text, ","))
	if err != nil {
		return s.skipRecord(line.number, err)
	}
	return s.pushRecord(r, line.number, line.arrival)
}

// startsNextDocument reports whether line opens an object or array where the open document's syntax allows no value.
// A line with more indentation than the document's first is a part of it, and can lack its time and quality.
func (s *Stream) startsNextDocument(line inputLine) bool {
	previous := strings.TrimSpace(s.openLines[len(s.openLines)-1].text)
	last := previous[len(previous)-1]
	allowsValue := last == ':' || last == '[' || last == ',' && s.openBrackets[len(s.openBrackets)-1] == '['
	return !allowsValue && strings.ContainsAny(strings.TrimSpace(line.text)[:1], "{[") &&
		line.getIndentation() <= s.openLines[0].getIndentation()
}

// skipOpenDocument skips the truncated document that next follows. In JSON Lines, the document after a line that ends
// with "[" has been taken for an array element, and is read now.
func (s *Stream) skipOpenDocument(next inputLine) error {
	first, last := s.openLines[0], s.openLines[len(s.openLines)-1]
	hasDocument := len(s.openLines) == 2 && last.isWholeDocument() && next.isWholeDocument() &&
		last.getIndentation() == next.getIndentation()
	s.openLines, s.openBrackets, s.documentSize = nil, nil, 0
	if hasDocument {
		next = last
	}
	err := s.skipRecord(first.number, fmt.Errorf("a bracket is not closed before line %d", next.number))
	if err != nil || !hasDocument {
		return err
	}
	return s.pushJSONLine(last)
}
