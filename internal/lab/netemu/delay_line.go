package netemu

import (
	"bytes"
	"context"
	"net"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

const (
	chunkSize = 64 << 10
	// maxChunkCount limits the reads that are in flight in one direction, as a TCP window does.
	maxChunkCount = 1024
)

// chunk is the result of one read, which is due at the other end at arrival.
type chunk struct {
	data    []byte
	arrival time.Time
}

// delayConnection joins accepted to the route's target, with Route.FixedDelay each way. It costs a fraction of the
// TCP stack's CPU, but has no slow start.
func (r *tcpRelay) delayConnection(accepted *net.TCPConn, route Route) {
	// The handshake takes one round trip.
	clock.Sleep(r.ctx, 2*route.FixedDelay)
	target, err := new(net.Dialer).DialContext(r.ctx, "tcp", route.Target)
	if err != nil {
		resetConnection(accepted)
		return
	}
	r.joinConnections(accepted, target, func(ctx context.Context, to, from net.Conn) {
		chunks := make(chan chunk, maxChunkCount)
		go readChunks(ctx, from, route.FixedDelay, chunks)
		for next := range chunks {
			if !clock.Sleep(ctx, time.Until(next.arrival)) || next.data == nil {
				return
			}
			if _, err := to.Write(next.data); err != nil {
				return
			}
		}
	})
}

// readChunks sends what it reads to chunks, then the end of the stream as a chunk without data, and closes chunks.
func readChunks(ctx context.Context, from net.Conn, delay time.Duration, chunks chan<- chunk) {
	defer close(chunks)
	for buffer := make([]byte, chunkSize); ; {
		size, err := from.Read(buffer)
		next := chunk{arrival: time.Now().Add(delay)}
		if err == nil {
			next.data = bytes.Clone(buffer[:size])
		}
		select {
		case chunks <- next:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}
