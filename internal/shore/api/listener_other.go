//go:build !linux

package api

import "net"

// limitUnsentBytes has an effect only on Linux.
func limitUnsentBytes(listener net.Listener) net.Listener { return listener }
