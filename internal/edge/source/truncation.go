package source

import (
	"io"
	"time"
)

const (
	// writeBlockSize divides the size of what a buffered writer has written when it is killed.
	writeBlockSize = 4096
	// maxFinalWait is how long after its last bytes a complete input ends at most.
	maxFinalWait = time.Second
)

// meteredReader tells a file without a last line ending from the output of a writer that was killed within a line.
type meteredReader struct {
	reader io.Reader
	size   int64
	// lastWait is the duration of the last Read.
	lastWait time.Duration
}

func (r *meteredReader) Read(buffer []byte) (int, error) {
	start := time.Now()
	count, err := r.reader.Read(buffer)
	r.size, r.lastWait = r.size+int64(count), time.Since(start)
	return count, err
}

// mayBeTruncated is valid at the end of the input.
func (r *meteredReader) mayBeTruncated() bool {
	return r.size%writeBlockSize == 0 || r.lastWait > maxFinalWait
}
