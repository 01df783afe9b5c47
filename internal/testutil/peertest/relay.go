package peertest

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// RelayMode is what a Relay does with its connections.
type RelayMode uint8

const (
	// Forward passes both directions on.
	Forward RelayMode = iota
	// DropResponses discards what the server sends, as a network does before a connection times out.
	DropResponses
	// Refuse closes every connection.
	Refuse
	// DropAll discards both directions.
	DropAll
)

// Relay forwards TCP connections on loopback.
type Relay struct {
	Address string
	// Delay, in nanoseconds, applies to each direction.
	Delay       atomic.Int64
	mutex       sync.Mutex
	mode        RelayMode
	connections []net.Conn
}

// StartRelay forwards to target until the test ends.
func StartRelay(t testing.TB, target string) *Relay {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &Relay{Address: listener.Addr().String()}
	t.Cleanup(func() {
		_ = listener.Close()
		r.SetMode(Refuse)
	})
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			r.connect(client, target)
		}
	}()
	return r
}

func (r *Relay) connect(client net.Conn, target string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.mode != Refuse {
		if server, err := net.Dial("tcp", target); err == nil {
			r.connections = append(r.connections, client, server)
			go r.copyData(server, client, false)
			go r.copyData(client, server, true)
			return
		}
	}
	_ = client.Close()
}

func (r *Relay) copyData(to, from net.Conn, isResponse bool) {
	writes := make(chan func(), 1024)
	defer close(writes)
	go func() {
		for write := range writes {
			write()
		}
		_ = to.Close()
	}()
	for buffer := make([]byte, 1<<16); ; {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		r.mutex.Lock()
		isDropped := r.mode == DropAll || isResponse && r.mode == DropResponses
		r.mutex.Unlock()
		if !isDropped {
			data, dueAt := slices.Clone(buffer[:size]), time.Now().Add(time.Duration(r.Delay.Load()))
			writes <- func() {
				time.Sleep(time.Until(dueAt))
				_, _ = to.Write(data) // The other direction ends the connection.
			}
		}
	}
}

// SetMode applies to the present connections and to later ones.
func (r *Relay) SetMode(mode RelayMode) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.mode = mode; mode == Refuse {
		for _, connection := range r.connections {
			_ = connection.Close()
		}
		r.connections = nil
	}
}
