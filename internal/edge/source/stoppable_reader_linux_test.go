package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// stopAtFirstScan returns the samples of a process that reads before from a pipe and is stopped at its first scan, and
// the text that remains in the pipe once after has been written too.
func stopAtFirstScan(t *testing.T, before, after string) (samples []sample, remainder string) {
	reader, writer, err := os.Pipe()
	expect.NoError(t, err)
	defer func() { _ = reader.Close() }()
	fmt.Fprint(writer, before)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	input := NewInput(reader)
	input.stop = ctx.Done()
	s, r := newSource(t, Options{Input: input}, inputChannels)
	r.onScan = func(*assembler.Scan) { cancel() }
	expect.NoError(t, s.Run(ctx, r))
	fmt.Fprint(writer, after)
	expect.NoError(t, writer.Close())
	return r.getSamples("count"), string(expect.Must(io.ReadAll(reader)))
}

func TestStopWritesEachLineOrLeavesItInThePipe(t *testing.T) {
	const line = `{"time": 1799323200, "count": 1500}` + "\n"
	for _, lineCount := range []int{1, 50, 200} { // The last exceeds one read, which ends within a line.
		samples, remainder := stopAtFirstScan(t, strings.Repeat(line, lineCount), line)
		if remainder != strings.Repeat(line, lineCount+1-len(samples)) {
			t.Errorf("%d of %d lines are written, and %d bytes remain", len(samples), lineCount+1, len(remainder))
		}
	}
}

func TestStopWritesNoUnfinishedLine(t *testing.T) {
	samples, _ := stopAtFirstScan(t, "time,count\n1799323200,1500\n1799323201,15", "00\n")
	expect.Equal(t, "the samples", samples, []sample{{noonMs, "1500"}})
}

func TestStopWithinALineIsAnError(t *testing.T) {
	reader, writer, err := os.Pipe()
	expect.NoError(t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	fmt.Fprint(writer, "time,count\n1799323200,1500\n1799323201,15")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := NewNode("", reader, nil)
	node.input.stop = ctx.Done()
	s, r := newSource(t, Options{Input: node.input}, inputChannels)
	r.onScan = func(*assembler.Scan) { cancel() }
	err = node.finishInput(ctx, nil, s.Run(ctx, r))
	expect.Equal(t, "whether the line is reported", errors.Is(err, errLineDivided), true)
}
