package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

const inputName = "standard input"

// Input reads CSV, or JSON Lines if its first line starts with "{". It serves one Source at a time.
type Input struct {
	reader io.Reader
	start  sync.Once
	// results is closed after finalError is set.
	results      chan inputResult
	finalError   error
	skippedCount int
}

// inputResult is a record, or the reason why a line is skipped.
type inputResult struct {
	record record
	err    error
}

// NewInput returns an Input that starts to read from reader when a Source first runs on it.
func NewInput(reader io.Reader) *Input {
	return &Input{reader: reader, results: make(chan inputResult)}
}

// GetSkippedCount returns the number of invalid lines. Call it when no Source is running.
func (i *Input) GetSkippedCount() int { return i.skippedCount }

// readAll runs in its own goroutine, because a read of standard input cannot be cancelled.
func (i *Input) readAll(addresses []string, timeField string) {
	defer close(i.results)
	lines := table.NewLineReader(i.reader)
	for {
		line, err := lines.PeekLine()
		switch line = strings.TrimSpace(line); {
		case err != nil:
			i.finalError = err
		case line == "":
			_, _ = lines.ReadLine() // PeekLine has returned this line.
			continue
		case line[0] == '{':
			i.finalError = i.readJSONLines(lines, timeField)
		default:
			i.finalError = i.readCSV(lines, addresses, timeField)
		}
		return
	}
}

func (i *Input) readJSONLines(lines *table.LineReader, timeField string) error {
	for {
		line, err := lines.ReadLine()
		if err != nil {
			return err
		}
		if strings.TrimSpace(line) == "" {
			continue
		}
		r, err := parseJSONRecord([]byte(line), timeField)
		if err != nil {
			err = &table.RowError{File: inputName, Line: lines.GetLineNumber(), Err: err}
		}
		i.results <- inputResult{r, err}
	}
}

func (i *Input) readCSV(lines *table.LineReader, addresses []string, timeField string) error {
	reader, err := table.NewReader(lines, inputName, 1, addresses...)
	if err != nil {
		return err
	}
	timeColumn := reader.FindColumn(listTimeNames(timeField)...)
	if timeColumn < 0 && timeField != "" {
		return reader.NewError(-1, fmt.Errorf("the header has no column %q, which source.time_field names", timeField))
	}
	mayHaveUnnamedTime := timeColumn < 0 && table.MatchChannels(reader.Columns, addresses)[0] < 0
	for {
		err := reader.ReadRow()
		if _, isRowError := errors.AsType[*table.RowError](err); isRowError {
			i.results <- inputResult{err: err}
			continue
		} else if err != nil {
			return err
		}
		if mayHaveUnnamedTime {
			// Taking the time of arrival would present old readings as fresh.
			if _, err := table.ParseTimestamp(reader.GetText(0), time.Local); err == nil {
				return reader.NewError(0, errors.New(`the column holds timestamps; name it "time", or set source.time_field`))
			}
			mayHaveUnnamedTime = false
		}
		r, err := parseCSVRecord(reader)
		if err != nil {
			return err
		}
		if timeColumn >= 0 {
			r.timeName = reader.Columns[timeColumn]
			r.timeMs, err = parseRecordTime(r.readings[timeColumn], reader.GetText(timeColumn))
		}
		i.results <- inputResult{r, reader.NewError(timeColumn, err)}
	}
}

// parseCSVRecord converts the current row. It fails if the decimal mark is ambiguous, because any
// number of this or a later row could then be wrong by a factor of 1000.
func parseCSVRecord(reader *table.Reader) (record, error) {
	r := record{names: reader.Columns, readings: make([]reading, len(reader.Columns))}
	for column := range reader.Columns {
		if reader.GetText(column) == "" {
			continue
		}
		number, err := reader.ParseNumber(column)
		if errors.Is(err, table.ErrDecimalMark) {
			return record{}, err
		}
		r.readings[column] = newReading(number, err)
	}
	return r, nil
}

type inputAdapter struct {
	input     *Input
	mapper    recordMapper
	timeField string
}

func newInputAdapter(options Options) (*inputAdapter, error) {
	a := &inputAdapter{input: options.Input, timeField: options.Settings.TimeField}
	for index := range options.Channels {
		row := &options.Channels[index]
		if err := a.mapper.addChannel(row, index, getAddress(row)); err != nil {
			return nil, err
		}
	}
	return a, nil
}

func (a *inputAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	a.input.start.Do(func() { go a.input.readAll(slices.Clone(a.mapper.addresses), a.timeField) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case result, isOpen := <-a.input.results:
			if !isOpen {
				return a.input.finalError
			}
			if result.err == nil && !a.mapper.setReadings(result.record, writer) {
				result.err = fmt.Errorf("no channel has any of the addresses %.40q", result.record.names[:min(maxLoggedNameCount, len(result.record.names))])
			}
			if result.err != nil {
				a.input.skippedCount++
				writer.warn(recordWarning, "skipping a line", result.err)
			} else if err := writer.writeRecord(result.record.timeMs); err != nil {
				return err
			}
		}
	}
}
