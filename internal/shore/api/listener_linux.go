package api

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the kernel's memory for a client that stops reading, which is otherwise
// up to 4 MiB. Unlike a small send buffer, it does not limit the bytes in flight.
const maxUnsentBytes = 64 << 10

type unsentLimitListener struct {
	net.Listener
}

// limitUnsentBytes returns a listener whose TCP connections queue at most about maxUnsentBytes.
func limitUnsentBytes(listener net.Listener) net.Listener { return unsentLimitListener{listener} }

func (l unsentLimitListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		// These calls fail only for a connection that is already closed, which its first read reports.
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
	return connection, err
}
