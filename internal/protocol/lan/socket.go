package lan

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"twinsync.example/twinsync/internal/base/clock"
)

// Socket is a TCP connection whose Write never blocks, so a message leaves from the caller's own
// goroutine, without a wake-up, and a paused peer cannot stall the caller.
type Socket struct {
	net.Conn
	raw             syscall.RawConn
	maxBacklogBytes int
	readAt          atomic.Int64

	mutex sync.Mutex
	// backlog holds what the kernel did not take. isDraining means that a goroutine is writing it.
	backlog    []byte
	isDraining bool
	// isClosing means that the socket closes once the backlog is written.
	isClosing bool
}

// NewSocket wraps connection. A Write fails if the peer leaves more than maxBacklogBytes unread.
func NewSocket(connection *net.TCPConn, maxBacklogBytes int) *Socket {
	raw, _ := connection.SyscallConn() // It fails only for a nil connection.
	return &Socket{Conn: connection, raw: raw, maxBacklogBytes: maxBacklogBytes}
}

// transfer reads or writes a non-blocking descriptor. A raw call does not wake the runtime's
// monitor thread, whose polling costs more than the call (journal/measurements/device-runtime.md).
func transfer(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
			uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (s *Socket) Read(buffer []byte) (int, error) {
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

// GetReadTime returns the monotonic time at which bytes were last read.
func (s *Socket) GetReadTime() time.Duration { return time.Duration(s.readAt.Load()) }

// HasUnreadBytes reports whether bytes have arrived that the reader has not been scheduled to read.
func (s *Socket) HasUnreadBytes() bool {
	count := 0
	_ = s.raw.Control(func(descriptor uintptr) {
		count, _, _ = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	return count > 0
}

func (s *Socket) Write(data []byte) (int, error) {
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
	s.backlog = append(s.backlog, data[written:]...)
	if len(s.backlog) > s.maxBacklogBytes {
		return 0, fmt.Errorf("peer has not read %d bytes", len(s.backlog))
	}
	if !s.isDraining {
		s.isDraining = true
		go s.drain()
	}
	return len(data), nil
}

// drain stays in effect after a failed write, so that no later bytes follow a gap. The reader
// then fails too, once it has read all received messages.
func (s *Socket) drain() {
	for {
		s.mutex.Lock()
		data, isClosing := s.backlog, s.isClosing
		s.backlog, s.isDraining = nil, len(data) > 0
		s.mutex.Unlock()
		if len(data) == 0 {
			if isClosing {
				_ = s.Close()
			}
			return
		}
		if _, err := s.Conn.Write(data); err != nil {
			return
		}
	}
}

// CloseAfterBacklog closes the socket once everything written has left, or after timeout.
func (s *Socket) CloseAfterBacklog(timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosing = true
	if s.isDraining {
		time.AfterFunc(timeout, func() { _ = s.Close() })
	} else {
		_ = s.Close()
	}
}
