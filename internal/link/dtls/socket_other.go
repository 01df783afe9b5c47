//go:build !linux

package dtls

import "syscall"

// forbidFragmentation leaves the system's default, under which a large datagram may arrive in fragments.
func forbidFragmentation(string, string, syscall.RawConn) error { return nil }
