package source

import "sync"

// These limit Input.queued. They hold 15 s of 4,000 lines or 2 MB a second.
const maxQueuedLineCount, maxQueuedBytes = 1 << 16, 32 << 20

// startReadAhead takes lines while the device restarts, since a line that waits in the pipe gets a late arrival time.
// No Source may read from i until stop has returned.
func (i *Input) startReadAhead() (stop func()) {
	if i.lines != nil && i.queued == nil {
		i.queued = make(chan inputLine, maxQueuedLineCount)
	}
	var worker sync.WaitGroup
	done := make(chan struct{})
	worker.Go(func() {
		for len(i.queued) < cap(i.queued) && i.queuedBytes < maxQueuedBytes {
			select {
			case line, isOpen := <-i.lines:
				if !isOpen {
					return
				}
				i.queued <- line
				i.queuedBytes += len(line.text)
			case <-done:
				return
			}
		}
	})
	return sync.OnceFunc(func() {
		close(done)
		worker.Wait()
	})
}

// getLines returns the channel that has the next line.
func (i *Input) getLines() <-chan inputLine {
	if len(i.queued) > 0 {
		return i.queued
	}
	i.queuedBytes = 0
	return i.lines
}
