//go:build faults || browser

package endtoend_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
)

// reading is what a test has written to one channel.
type reading struct {
	timeMs int64
	value  float64
}

// producer is a `twinsync device` and the program that feeds it.
type producer struct {
	*site
	node  string
	input io.WriteCloser
	// readings holds what was written; every channel of a row has the same value.
	readings     []reading
	channelCount int
	// stopStream ends what startStream began. Until then, only the stream's goroutine writes.
	stopStream func()
}

func (s *site) startProducer(node string, channels ...string) *producer {
	reader, writer, err := os.Pipe()
	s.requireSuccess(err)
	s.startNode("device", node, reader)
	_, err = fmt.Fprintln(writer, "time,"+strings.Join(channels, ","))
	s.requireSuccess(errors.Join(err, reader.Close()))
	p := &producer{site: s, node: node, input: writer, channelCount: len(channels), stopStream: func() {}}
	s.t.Cleanup(func() { p.stopStream() })
	return p
}

func (p *producer) writeRow(timestamp time.Time, value float64) {
	p.readings = append(p.readings, reading{timestamp.UnixMilli(), value})
	if _, err := fmt.Fprintf(p.input, "%d%s\n", timestamp.UnixMilli(),
		strings.Repeat(fmt.Sprint(",", value), p.channelCount)); err != nil {
		p.t.Errorf("write to %s: %v", p.node, err)
	}
}

// startStream writes ten rows a second, with values from minimum to minimum + 100.
func (p *producer) startStream(minimum float64) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			p.writeRow(time.Now(), minimum+float64(len(p.readings)*len(p.readings)%1601)/16)
		}
	})
	p.stopStream = func() {
		cancel()
		group.Wait()
	}
}

// finish ends the input. The device then exits with status 0 once shore has saved every reading.
func (p *producer) finish() []reading {
	p.t.Helper()
	p.stopStream()
	p.requireSuccess(errors.Join(p.input.Close(), p.waitForExit(p.node)))
	return p.readings
}
