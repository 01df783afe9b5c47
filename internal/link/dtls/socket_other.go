//go:build !linux

package dtls

import (
	"net"
	"syscall"
)

// forbidFragmentation leaves the system's default, under which a large datagram may arrive in fragments.
func forbidFragmentation(string, string, syscall.RawConn) error { return nil }

// newReplySocket leaves the source address of answers to the system.
func newReplySocket(socket *net.UDPConn) (net.PacketConn, error) { return socket, nil }
