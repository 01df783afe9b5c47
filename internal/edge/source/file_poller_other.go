//go:build !linux

package source

import "io"

func newFilePoller(io.Reader) func() error { return nil }
