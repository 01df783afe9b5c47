package record

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// maxHeldSize limits the text that waits for a later row to decide how it is read.
	maxHeldSize = 64 << 20
	// maxZeroLookAheadSize limits it for the status code 0, which every record of an OPC UA export has.
	maxZeroLookAheadSize = 1 << 20
	// An input has no header if this many lines, or this many that start with a digit, precede it.
	maxTitleCount, maxNumericTitleCount = 5000, 100
)

// ErrNoChannel is wrapped by the error for an input that has no value of any channel.
var ErrNoChannel = errors.New("the input names no channel")

var errUnterminated = errors.New("the input ends within this cell, which may be truncated; " +
	"if it is complete, add a line ending")

// jsonStart tells JSON from a title such as "[Data]".
var jsonStart = regexp.MustCompile(`^\s*(\{\s*($|["}])|\[\s*($|[\[{]))`)

// quotedThousands finds a cell such as "1.500". Whatever quotes it can quote a decimal comma too.
var quotedThousands = regexp.MustCompile(`"[^"\d,]*[1-9]\d{0,2}\.\d{3}([^"\d,][^",]*)?"`)

// Stream reads one input line by line: JSON documents or a table, either of them after any title.
//
// A record with two readings is held, with all that follow it, until another record decides the reading.
// Nothing that is undecided is emitted, except with defaultMark after EndLookAhead.
type Stream struct {
	decoder *Decoder
	name    string
	emit    func(Record) error

	lineNumber int
	// isJSON means that a JSON document has come before any header.
	isJSON bool
	// openLines holds the lines of a row or JSON document that has not ended.
	openLines []inputLine
	// document is nil unless a JSON document is open. hasLineDocument means that one has had a line of its own.
	document        *openDocument
	hasLineDocument bool
	// fragmentIndentation, unless 0, is the least indentation of the remaining lines of an invalid document.
	fragmentIndentation int
	// onlyCollects means that JSON documents only go to Options.Documents.
	onlyCollects bool

	splitter table.Splitter
	// header is nil before the first header row.
	header                        *header
	titleCount, numericTitleCount int
	// firstTitles holds the first few lines, for the message that there is no header.
	firstTitles   []string
	hasNonUnicode bool
	// These mean that there was a record, one that held a channel, and one that was emitted.
	hasRecord, hasMatch, hasOutput bool
	// isFiltered means that Format.Filter has excluded a row that holds a channel. That makes a message valid.
	isFiltered, isMessage bool

	// held is empty, or starts with a record that heldErr keeps from being read.
	held     []*rawRecord
	heldErr  error
	heldSize int
	// defaultMark becomes the decoder's assumedMark at the end of the look-ahead, from assumptionLine on.
	defaultMark    byte
	assumptionLine int
}

// NewStream returns a Stream that passes each record to emit. name identifies the input in errors.
func NewStream(decoder *Decoder, name string, emit func(Record) error) *Stream {
	s := &Stream{decoder: decoder, name: name, emit: emit, defaultMark: '.'}
	s.splitter.IsHeader = func(cells []string, separator rune) bool {
		return s.decoder.isHeader(cells, separator, s.header)
	}
	return s
}

// Resume continues the input with another channel list or format. It fails if records are held.
func (s *Stream) Resume(decoder *Decoder, emit func(Record) error) error {
	previous := s.decoder
	s.decoder, s.emit = decoder, emit
	if decoder.format.DecimalMark == "" {
		decoder.numbers = previous.numbers
	}
	if decoder.format.DateOrder == "" {
		decoder.times.dates = previous.times.dates
	}
	decoder.times.statedLocation, decoder.times.sequences = previous.times.statedLocation, previous.times.sequences
	decoder.qualities, decoder.ids = previous.qualities, idTracker{
		isRowNumber: previous.ids.isRowNumber, hasSeveralTimes: previous.ids.hasSeveralTimes,
		assumesRowNumbers: previous.ids.assumesRowNumbers,
	}
	decoder.hasFraction = previous.hasFraction
	decoder.qualities.goodValues = decoder.format.GoodQuality
	decoder.times.unknownZone, decoder.assumedMark = previous.times.unknownZone, previous.assumedMark
	if decoder.format.TimeFormat == previous.format.TimeFormat &&
		decoder.format.TimeField == previous.format.TimeField {
		decoder.times.numberKind = previous.times.numberKind
	}
	for _, index := range previous.addresses.selection {
		channel := &previous.addresses.channels[index]
		// Another filter may select another machine.
		if found, exists := decoder.addresses.exact[channel.Address]; exists &&
			maps.Equal(decoder.format.Filter, previous.format.Filter) {
			decoder.addresses.channels[found.channel].Origins = channel.Origins
		}
	}
	if s.heldErr != nil || s.header == nil {
		return s.heldErr
	}
	previousHeader := s.header
	if err := s.startHeader(); err != nil {
		return s.newError(s.lineNumber, err)
	}
	s.header.hasData, s.header.hasTime = previousHeader.hasData, previousHeader.hasTime
	s.header.units = previousHeader.units
	if s.header.timeColumn == previousHeader.timeColumn {
		s.header.timeUnit = previousHeader.timeUnit
	}
	if err := decoder.checkUnits(s.header); err != nil {
		return s.newError(s.lineNumber, err)
	}
	return nil
}

// ReadAll pushes every line of input, which has Format.Encoding, and finishes the Stream.
func (s *Stream) ReadAll(input io.Reader, arrival time.Time) error {
	lines, err := table.NewLineReader(input, s.decoder.format.Encoding)
	for err == nil {
		var line string
		if line, err = lines.ReadLine(); errors.Is(err, io.EOF) {
			return s.Finish()
		} else if err != nil {
			return s.newError(s.lineNumber+1, err)
		}
		err = s.Push(line, arrival)
	}
	return err
}

// pushMessage reads a complete payload, in which a JSON document may span lines in any way.
func (s *Stream) pushMessage(payload []byte, arrival time.Time) error {
	s.isMessage = true
	text := strings.Trim(string(payload), "\ufeff\x00 \t\r\n")
	s.isJSON = strings.HasPrefix(text, "{") || strings.HasPrefix(text, "[")
	if s.isJSON && s.decoder.format.Encoding == "" {
		if root, rest, err := parseJSON(text); err == nil && rest == "" {
			return cmp.Or(s.pushDocument(root, len(text), 1, arrival), s.flushHeld())
		}
	}
	if s.isJSON || strings.ContainsAny(text, "\r\n") {
		s.isJSON = jsonStart.MatchString(text) || !strings.ContainsAny(text, "\r\n")
		return s.ReadAll(bytes.NewReader(payload), arrival)
	}
	r, err := s.decoder.bindBareValue(text)
	if err != nil {
		return s.newError(1, err)
	}
	if err := s.pushRecord(r, 1, arrival); err != nil {
		return err
	}
	return s.flushHeld()
}

// Push takes the next line. After an error the Stream is unusable. A problem of a single record is
// emitted as Record.Err instead.
func (s *Stream) Push(line string, arrival time.Time) error { return s.pushLine(line, arrival, false) }

// PushUnterminated is Push for a last line without a line ending, whose last cell may be truncated.
func (s *Stream) PushUnterminated(line string, arrival time.Time) error {
	return s.pushLine(line, arrival, true)
}

func (s *Stream) pushLine(line string, arrival time.Time, isUnterminated bool) error {
	s.lineNumber++
	if !s.isJSON && s.header == nil {
		s.isJSON = jsonStart.MatchString(line)
	}
	if s.heldErr != nil {
		s.heldSize += len(line)
	}
	if s.heldSize > maxZeroLookAheadSize && errors.Is(s.heldErr, errUndecidedZero) {
		s.decoder.qualities.assumesOPCUA = true
		if err := s.emitHeld(); err != nil {
			return err
		}
	}
	if s.heldSize > maxHeldSize {
		if err := s.flushHeld(); err != nil {
			return err
		}
	}
	if s.isJSON {
		return s.pushJSONLine(inputLine{line, s.lineNumber, arrival, isUnterminated})
	}
	return s.pushTableLine(inputLine{line, s.lineNumber, arrival, isUnterminated})
}

// GetAmbiguity returns why records are held, or nil.
func (s *Stream) GetAmbiguity() error { return s.heldErr }

// IsLookingAhead reports whether records are held that EndLookAhead may release.
func (s *Stream) IsLookingAhead() bool { return s.heldErr != nil && s.assumptionLine == 0 }

// EndLookAhead reads 1.250 as a fraction in the held and all later records that allow it, until the input shows its
// decimal mark. It reads the status code 0 as good likewise, and an id as a row number.
// It does nothing unless IsLookingAhead.
func (s *Stream) EndLookAhead() error {
	if !s.IsLookingAhead() {
		return nil
	}
	s.decoder.qualities.assumesOPCUA, s.decoder.ids.assumesRowNumbers = true, true
	if err := s.emitHeld(); err != nil || s.heldErr == nil {
		return err
	}
	s.decoder.assumedMark, s.assumptionLine = s.defaultMark, s.held[0].line
	return s.emitHeld()
}

// WaitsForNextTime reports whether the held records share their time with the first. Only a row with another time can
// decide their ids, however long that takes.
func (s *Stream) WaitsForNextTime() bool { return errors.Is(s.heldErr, errUndecidedID) }

// Interrupt is EndLookAhead before a stop or a reload. It skips the records of WaitsForNextTime.
func (s *Stream) Interrupt() error {
	err := s.EndLookAhead()
	for err == nil && s.WaitsForNextTime() {
		if err = s.emit(Record{Line: s.held[0].line, Err: s.heldErr}); err == nil {
			s.held = s.held[1:]
			err = s.emitHeld()
		}
	}
	return err
}

// flushHeld emits the held records, or returns why they are undecided.
func (s *Stream) flushHeld() error {
	if err := s.EndLookAhead(); err != nil {
		return err
	}
	return s.heldErr
}

// Finish reports what the end of the input leaves unread.
func (s *Stream) Finish() error {
	if err := s.SkipOpenRow(); err != nil {
		return err
	}
	switch err := s.flushHeld(); {
	case err != nil:
		return err
	case s.titleCount > 0 && !s.isJSON && s.header == nil,
		s.hasRecord && !s.hasMatch && (!s.isMessage || !s.isFiltered):
		return s.newNoChannelError()
	}
	return nil
}

func (s *Stream) newNoChannelError() error {
	message := fmt.Sprintf("; expected one of the addresses %.80q", s.decoder.addresses.listAddresses())
	if s.header == nil && !s.isJSON {
		message += fmt.Sprintf(" in a header row, but the input starts with %.200q", s.firstTitles)
	}
	if filter := s.decoder.format.Filter; len(filter) > 0 {
		message += fmt.Sprint(" in a record that matches the filter ", filter)
	}
	if s.hasNonUnicode {
		message += "; the text is not UTF-8: " + encodingAdvice
	}
	return fmt.Errorf("%s: %w%s", s.name, ErrNoChannel, message)
}

func (s *Stream) newError(line int, err error) error {
	rowError := &table.RowError{File: s.name, Line: line, Err: err}
	if cause, isFieldError := errors.AsType[*fieldError](err); isFieldError {
		rowError.Field, rowError.Err = cause.name, cause.err
	}
	if errors.Is(err, table.ErrWrongAssumption) && s.assumptionLine > 0 {
		rowError.Err = fmt.Errorf("%w in lines %d to %d; set decimal_mark", rowError.Err, s.assumptionLine, line-1)
	}
	return rowError
}

// skipRecord emits err, unless it is one that later records would repeat or that casts doubt on them.
func (s *Stream) skipRecord(line int, err error) error {
	_, needsSetting := errors.AsType[*SettingError](err)
	// The rest of the input can complete a proposal.
	if needsSetting && !s.hasOutput && (s.decoder.documents == nil || !s.isJSON) ||
		errors.Is(err, table.ErrContradiction) || errors.Is(err, table.ErrRowTooLong) {
		return s.newError(line, err)
	}
	return s.emit(Record{Line: line, Err: s.newError(line, err)})
}

// pushRow takes a result of the Splitter. last is the row's last line.
func (s *Stream) pushRow(row table.Row, last inputLine) error {
	line := last.text
	switch {
	case row.Kind == table.TitleRow:
		return s.pushTitle(line)
	case row.Kind == table.HeaderRow:
		s.decoder.ids.restartNumbering()
		if err := s.startHeader(); err != nil {
			return s.newError(row.Line, err)
		}
		return nil
	case len(row.Cells) == 0:
		return nil
	case s.decoder.isAnnotation(s.header, row.Cells):
		if err := s.decoder.observeAnnotation(s.header, row.Cells); err != nil {
			return s.newError(row.Line, err)
		}
		s.decoder.reportIgnored(fmt.Sprintf("row %.80q", strings.Join(row.Cells, string(s.splitter.Separator))))
		return nil
	}
	if s.splitter.Separator == ' ' {
		s.header.joinTimeCells(&row)
	}
	// Between spaces, the cell that a short row lacks can be any.
	if err := s.splitter.CheckWidth(&row, s.decoder.isTrace && s.splitter.Separator != ' '); err != nil {
		return s.skipRecord(row.Line, err)
	}
	r := s.decoder.bindRow(s.header, row.Cells)
	if column := row.CellCount - 1; last.isUnterminated && !strings.HasSuffix(line, `"`) && len(r.bindings) > 0 &&
		column == len(s.header.fields)-1 {
		bindings := slices.DeleteFunc(slices.Clone(r.bindings), func(b binding) bool { return b.field == column })
		if isValue := len(bindings) < len(r.bindings); isValue || s.decoder.mayDescribeRow(r, column) {
			if err := s.skipRecord(row.Line, r.newError(column, errUnterminated)); err != nil || !isValue {
				return err
			}
		}
		r.bindings, s.hasMatch = bindings, true
	}
	hasQuotedThousands := strings.Contains(line, `"`) && quotedThousands.MatchString(line)
	r.allowsAssumedMark = (s.splitter.Separator == ',' || s.splitter.Separator == ' ') && !hasQuotedThousands
	return s.pushRecord(r, row.Line, last.arrival)
}

func (s *Stream) pushTitle(line string) error {
	s.decoder.observeTitle(line)
	s.hasNonUnicode = s.hasNonUnicode || !utf8.ValidString(line)
	s.titleCount++
	if line[0] >= '0' && line[0] <= '9' {
		s.numericTitleCount++
	}
	if s.titleCount <= 2 {
		s.firstTitles = append(s.firstTitles, line)
	}
	if s.titleCount > maxTitleCount || s.numericTitleCount > maxNumericTitleCount {
		return s.newNoChannelError()
	}
	return nil
}

func (s *Stream) startHeader() (err error) {
	s.header, err = s.decoder.newHeader(s.splitter.Columns)
	return err
}

// pushRecord emits r, or holds it. A held record is parsed at once too, for what it shows.
func (s *Stream) pushRecord(r *rawRecord, line int, arrival time.Time) error {
	r.line, r.arrival = line, arrival
	r.allowsAssumedMark = r.allowsAssumedMark || r.header == nil
	s.hasRecord = true
	earlierCount := s.decoder.countDecisions()
	if s.decoder.qualities.observeStatusCodes(r); s.decoder.countDecisions() > earlierCount {
		if err := s.emitHeld(); err != nil {
			return err
		}
	}
	earlierCount = s.decoder.countDecisions()
	isSelected, err := s.decoder.isSelected(r)
	if isSelected && len(r.bindings) > 0 {
		err = s.decoder.checkOrigins(r)
	}
	if err != nil {
		return s.newError(line, err)
	}
	if !isSelected || len(r.bindings) == 0 {
		s.isFiltered = s.isFiltered || !isSelected && len(r.bindings) > 0
		s.decoder.reportUnused(r)
		return nil
	}
	s.hasMatch = true
	if err := s.decoder.checkID(r); err != nil && s.decoder.ignoresPossibleRoles {
		return s.skipRecord(line, err) // An upgrade must not end the input.
	} else if err != nil {
		return s.newError(line, err)
	}
	if s.held = append(s.held, r); s.heldErr != nil {
		if _, _, err := s.decoder.parseFields(r); errors.Is(err, table.ErrContradiction) {
			return s.newError(line, err)
		}
		if s.decoder.countDecisions() == earlierCount {
			return nil
		}
	}
	return s.emitHeld()
}

func (s *Stream) emitHeld() error {
	for ; len(s.held) > 0; s.held = s.held[1:] {
		r := s.held[0]
		samples, err := s.decoder.decode(r)
		if disprovedErr := s.decoder.qualities.disprovedErr; disprovedErr != nil {
			s.decoder.qualities.disprovedErr = nil
			if err := s.skipRecord(r.line, disprovedErr); err != nil {
				return err
			}
		}
		switch {
		case isAmbiguous(err):
			s.heldErr = s.newError(r.line, err)
			return nil
		case err != nil:
			err = s.skipRecord(r.line, err)
		default:
			s.hasOutput = true
			err = s.emit(Record{Samples: samples, Line: r.line, Arrival: r.arrival})
		}
		if err != nil {
			return err
		}
	}
	s.held = nil
	s.heldErr, s.heldSize = nil, 0
	return nil
}
