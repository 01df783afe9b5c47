package source

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"
)

// A stop waits for the rest of a line that has partly been read: byteTimeout for each byte, and lineEndTimeout in all.
const byteTimeout, lineEndTimeout = time.Second, 5 * time.Second

var (
	errInputStopped = errors.New("the input has been stopped")
	errLineDivided  = fmt.Errorf("%w within a line whose rest did not arrive, so that line is lost", errInputStopped)
)

// stoppableReader ends with errInputStopped at the first line ending after stop is closed. It leaves all later bytes
// in a pipe, for the next process.
type stoppableReader struct {
	reader            io.Reader
	waitUntilReadable func() error
	stop              <-chan struct{}
	isWithinLine      bool
	// lineDeadline is zero until Read has noticed the stop.
	lineDeadline time.Time
}

func newStoppableReader(reader io.Reader, stop <-chan struct{}) *stoppableReader {
	if poll := newFilePoller(reader); poll != nil {
		return &stoppableReader{reader: reader, waitUntilReadable: poll, stop: stop}
	}
	buffered := bufio.NewReader(reader)
	return &stoppableReader{reader: buffered, stop: stop, waitUntilReadable: func() error {
		_, err := buffered.Peek(1)
		return err
	}}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// Read must not be called again after an error.
func (r *stoppableReader) Read(buffer []byte) (int, error) {
	ready := make(chan error, 1)
	go func() { ready <- r.waitUntilReadable() }()
	select {
	case err := <-ready:
		ready <- err
	case <-r.stop:
	}
	var timeout <-chan time.Time
	if isClosed(r.stop) {
		if r.lineDeadline.IsZero() {
			r.lineDeadline = time.Now().Add(lineEndTimeout)
		}
		if !r.isWithinLine {
			return 0, errInputStopped
		} else if time.Now().After(r.lineDeadline) {
			return 0, errLineDivided
		}
		buffer, timeout = buffer[:min(len(buffer), 1)], time.After(byteTimeout)
	}
	select {
	case <-timeout:
		return 0, errLineDivided
	case err := <-ready:
		if err != nil {
			return 0, err
		}
	}
	count, err := r.reader.Read(buffer)
	if text := bytes.TrimRight(buffer[:count], "\x00"); len(text) > 0 { // UTF-16 has a zero byte in a line ending.
		r.isWithinLine = !bytes.ContainsAny(text[len(text)-1:], "\r\n")
	}
	return count, err
}
