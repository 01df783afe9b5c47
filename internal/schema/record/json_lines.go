package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

var (
	jsonComment = regexp.MustCompile("^(#|//|```)")
	// nonFiniteToken matches a string, or the NaN and infinities that Python and printf write unquoted.
	nonFiniteToken = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\b(?i:nan|inf|infinity)\b`)
)

func quoteNonFinite(text string) string {
	return nonFiniteToken.ReplaceAllStringFunc(text, func(token string) string {
		if token[0] == '"' {
			return token
		}
		return `"NaN"`
	})
}

// parseJSON returns the object or array at the start of text, and the text after it and its comma.
func parseJSON(text string) (root any, rest string, err error) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if err = decoder.Decode(&root); err != nil {
		if quoted := quoteNonFinite(text); quoted != text {
			return parseJSON(quoted)
		}
		return nil, "", err
	} else if isScalar(root) {
		return nil, "", errors.New("expected an object or array")
	}
	return root, strings.TrimLeft(text[decoder.InputOffset():], ", \t\r\n"), nil
}

// openDocument follows a document over several lines. No token spans lines, so decoder continues after each io.EOF.
type openDocument struct {
	input   bytes.Buffer
	decoder *json.Decoder
	text    strings.Builder
	depth   int
}

// pushLine returns nil once the document has ended, and io.EOF while it is valid so far.
func (o *openDocument) pushLine(text string) error {
	text = quoteNonFinite(text) + "\n"
	o.input.WriteString(text)
	o.text.WriteString(text)
	for {
		switch token, err := o.decoder.Token(); token {
		case json.Delim('{'), json.Delim('['):
			o.depth++
		case json.Delim('}'), json.Delim(']'):
			if o.depth--; o.depth == 0 {
				return nil
			}
		default:
			if err != nil {
				return err
			}
		}
	}
}

// pushJSONLine reads the documents that end in line.
func (s *Stream) pushJSONLine(line inputLine) error {
	text := strings.TrimSpace(line.text)
	if text == "" || jsonComment.MatchString(text) {
		return nil
	}
	first := line
	if s.document != nil {
		first, s.openLines = s.openLines[0], append(s.openLines, line)
		switch err := s.document.pushLine(text); {
		case s.document.text.Len() > table.MaxRowSize:
			return s.newError(first.number, table.ErrRowTooLong)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return s.skipOpenDocument(
				fmt.Errorf("the JSON document does not continue in line %d: %w", line.number, err))
		}
		text, s.document, s.openLines = s.document.text.String(), nil, nil
	} else if s.fragmentIndentation > 0 && line.getIndentation() >= s.fragmentIndentation {
		return s.skipRecord(line.number, errors.New("the line is part of an invalid JSON document"))
	}
	s.fragmentIndentation = 0
	for text = strings.TrimLeft(text, ", "); text != ""; first.number = line.number {
		root, rest, err := parseJSON(text)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			s.document, s.openLines = &openDocument{}, []inputLine{line}
			s.document.decoder = json.NewDecoder(&s.document.input)
			if s.document.decoder.UseNumber(); errors.Is(s.document.pushLine(text), io.EOF) {
				return nil
			}
			s.document, s.openLines = nil, nil
		}
		if err != nil {
			s.fragmentIndentation = line.getIndentation() + 1
			return s.skipRecord(line.number, fmt.Errorf("parse JSON: %s", err.Error())) // It is no io.EOF of the input.
		}
		s.hasLineDocument = s.hasLineDocument || first.number == line.number
		if err := s.pushDocument(root, max(len(text)-len(rest), 1), first.number, line.arrival); err != nil {
			return err
		}
		text = rest
	}
	return nil
}

func (s *Stream) pushDocument(root any, size, lineNumber int, arrival time.Time) error {
	if s.decoder.documents != nil {
		if s.decoder.documents.add(root, size); s.onlyCollects {
			return nil
		}
	}
	r, err := s.decoder.bindJSON(root)
	if err != nil {
		return s.skipRecord(lineNumber, err)
	}
	return s.pushRecord(r, lineNumber, arrival)
}

// skipOpenDocument skips the first line of the open document, and reads the others again. An element is no document,
// since it can lack the time and quality around it, unless the document is only an array. In JSON Lines, a document
// after a line that ends with "[" is none.
func (s *Stream) skipOpenDocument(cause error) error {
	first, lines := s.openLines[0], s.openLines[1:]
	s.document, s.openLines = nil, nil
	if err := s.skipRecord(first.number, cause); err != nil || len(lines) == 0 {
		return err
	}
	if strings.TrimSpace(first.text) != "[" {
		s.fragmentIndentation = first.getIndentation() + 1
		_, _, lastErr := parseJSON(lines[len(lines)-1].text)
		hasComma := func(l inputLine) bool { return strings.Trim(l.text, ", \t") != strings.TrimSpace(l.text) }
		if lastErr != nil && !s.hasLineDocument || slices.ContainsFunc(lines[:len(lines)-1], hasComma) {
			lines = lines[len(lines)-1:]
		}
	}
	for _, line := range lines {
		if err := s.pushJSONLine(line); err != nil {
			return err
		}
	}
	return nil
}
