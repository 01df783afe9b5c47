package device

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"twinsync.example/twinsync/internal/clock"
)

const (
	// dialTimeout allows for a gateway that runs the handshakes of a whole site at once.
	dialTimeout = 10 * time.Second
	// maxBacklogBytes exceeds what a sender keeps unsaved, all of which follows a Hello at once.
	maxBacklogBytes = 32 << 20
)

// connection is a mutual TLS connection to a gateway.
type connection struct {
	address string
	socket  *socket
	tls     *tls.Conn
}

func dialGateway(ctx context.Context, address string, config *tls.Config) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &connection{address: address, socket: &socket{Conn: plain}}
	c.tls = tls.Client(c.socket, config)
	if c.socket.raw, err = plain.(*net.TCPConn).SyscallConn(); err == nil {
		err = c.tls.HandshakeContext(ctx)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// send never blocks. On an error it closes the connection, which its reader then reports.
func (c *connection) send(data []byte) {
	if _, err := c.tls.Write(data); err != nil {
		c.close()
	}
}

func (c *connection) close() { _ = c.socket.Close() }

// socket is a TCP connection whose Write never blocks, so a frame leaves from the caller's own
// goroutine, without a wake-up, and a paused gateway cannot stall the caller.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// readAt is the monotonic time at which bytes were last read.
	readAt atomic.Int64

	mutex sync.Mutex
	// backlog holds what the kernel did not take. isDraining means that a goroutine is writing it.
	backlog    []byte
	isDraining bool
}

// transfer reads or writes a non-blocking descriptor. A raw call does not wake the runtime's
// monitor thread, whose polling costs more than the call (journal/device-runtime.md).
func transfer(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	var count int
	var errno syscall.Errno
	err := s.raw.Read(func(descriptor uintptr) bool {
		count, errno = transfer(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	s.readAt.Store(int64(clock.Now()))
	return count, nil
}

// hasUnreadBytes reports whether bytes have arrived that the reader has not been scheduled to read.
func (s *socket) hasUnreadBytes() bool {
	count := 0
	_ = s.raw.Control(func(descriptor uintptr) {
		count, _, _ = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	return count > 0
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	written := 0
	if !s.isDraining {
		// A failed write counts as no bytes: drain repeats it and handles the error.
		if err := s.raw.Write(func(descriptor uintptr) bool {
			written, _ = transfer(syscall.SYS_WRITE, descriptor, data)
			return true
		}); err != nil {
			return 0, err
		}
	}
	if written == len(data) {
		return written, nil
	}
	if s.backlog = append(s.backlog, data[written:]...); len(s.backlog) > maxBacklogBytes {
		return 0, fmt.Errorf("gateway has not read %d bytes", len(s.backlog))
	}
	if !s.isDraining {
		s.isDraining = true
		go s.drain()
	}
	return len(data), nil
}

func (s *socket) drain() {
	for {
		s.mutex.Lock()
		data := s.backlog
		s.backlog, s.isDraining = nil, len(data) > 0
		s.mutex.Unlock()
		if len(data) == 0 {
			return
		}
		// After a failed write the reader fails too, once it has read all received messages.
		if _, err := s.Conn.Write(data); err != nil {
			return
		}
	}
}

// isPeerAlert reports whether the gateway ended the connection with a TLS alert, which is how it
// refuses a certificate. crypto/tls marks such errors with this operation name only.
func isPeerAlert(err error) bool {
	operation, found := errors.AsType[*net.OpError](err)
	return found && operation.Op == "remote error"
}
