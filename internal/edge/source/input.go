package source

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	inputName = "standard input"
	// ambiguityTimeout is how long an input may be idle in total while its records wait for a later one
	// to decide their reading. A file is never idle, and a live pipe must not be held for long.
	ambiguityTimeout = 5 * time.Second
	// lookAheadTimeout is the part of ambiguityTimeout after which 1.250 is taken as a fraction where that is usual.
	lookAheadTimeout = 500 * time.Millisecond
)

// Input reads CSV or JSON from a file or pipe. It serves one Source at a time.
type Input struct {
	reader io.Reader
	// stop, if set, is closed when the process is to end. A Source then writes every line that has left reader.
	stop <-chan struct{}
	// lines and stream are nil until a Source first runs.
	lines        chan inputLine
	stream       *record.Stream
	skippedCount int
	// hasDividedLine means that the stop has lost a line.
	hasDividedLine bool
}

// inputLine is a line, or the error that has ended the input.
type inputLine struct {
	text           string
	arrival        time.Time
	isUnterminated bool
	err            error
}

// NewInput returns an Input that starts to read from reader when a Source first runs on it.
func NewInput(reader io.Reader) *Input { return &Input{reader: reader} }

// GetSkippedCount returns the number of invalid records. Call it when no Source is running.
func (i *Input) GetSkippedCount() int { return i.skippedCount }

// readLines runs in its own goroutine, which outlasts reloads.
func (i *Input) readLines(encoding string) {
	defer close(i.lines)
	lines, err := table.NewLineReader(newStoppableReader(i.reader, i.stop), encoding)
	for err == nil {
		var text string
		if text, err = lines.ReadLine(); err == nil {
			i.lines <- inputLine{text: text, arrival: time.Now(), isUnterminated: lines.IsUnterminated}
		}
	}
	if !errors.Is(err, io.EOF) {
		i.lines <- inputLine{err: err}
	}
}

type inputAdapter struct {
	input    *Input
	decoder  *record.Decoder
	encoding string
}

func newInputAdapter(s *Source, options Options) (*inputAdapter, error) {
	decoder, err := s.newDecoder(options.Settings.Format, nil)
	return &inputAdapter{input: options.Input, decoder: decoder, encoding: options.Settings.Encoding}, err
}

func (a *inputAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	input := a.input
	emit := func(r record.Record) error {
		if r.Err != nil {
			input.skippedCount++
			writer.warn(recordWarning, "skipping a line", r.Err)
		}
		return writer.writeRecord(r)
	}
	if input.stream == nil {
		input.stream, input.lines = record.NewStream(a.decoder, inputName, emit), make(chan inputLine)
		go input.readLines(a.encoding)
	} else if err := input.stream.Resume(a.decoder, emit); err != nil {
		return err
	}
	for idleTime := time.Duration(0); ; {
		var timeout <-chan time.Time
		switch {
		case input.stream.IsLookingAhead():
			timeout = time.After(lookAheadTimeout - idleTime)
		case input.stream.GetAmbiguity() != nil && !input.stream.WaitsForNextTime() || input.stream.HasOpenRow():
			timeout = time.After(ambiguityTimeout - idleTime)
		default:
			idleTime = 0
		}
		waitStart, done := time.Now(), ctx.Done()
		if isClosed(input.stop) {
			done = nil // These lines have left the pipe, so no later process could read them.
		}
		select {
		case <-done:
			if !isClosed(input.stop) {
				return input.stream.Interrupt()
			}
		case <-timeout:
			if input.stream.IsLookingAhead() {
				if err := input.stream.EndLookAhead(); err != nil {
					return err
				}
				idleTime += time.Since(waitStart)
				continue
			}
			if !input.stream.HasOpenRow() {
				return input.stream.GetAmbiguity()
			}
			if err := input.stream.SkipOpenRow(); err != nil {
				return err
			}
			idleTime = 0
		case line, isOpen := <-input.lines:
			idleTime += time.Since(waitStart)
			if errors.Is(line.err, errInputStopped) {
				input.hasDividedLine = errors.Is(line.err, errLineDivided)
				return input.stream.Interrupt()
			}
			if !isOpen || line.err != nil {
				return cmp.Or(line.err, input.stream.Finish(), io.EOF)
			}
			push := input.stream.Push
			if line.isUnterminated {
				push = input.stream.PushUnterminated
			}
			if err := push(line.text, line.arrival); err != nil {
				return err
			}
		}
	}
}
