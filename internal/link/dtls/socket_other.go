//go:build !linux

package dtls

import (
	"errors"
	"net"
	"syscall"
)

// configureSocket leaves the system's default, under which a large datagram may arrive in fragments.
func configureSocket(_ string, _ syscall.RawConn, dscp int) error {
	if dscp != 0 {
		return errors.New("dscp is supported only on Linux")
	}
	return nil
}

// newReplySocket leaves the source address of answers to the system.
func newReplySocket(socket *net.UDPConn) (net.PacketConn, error) { return socket, nil }
