//go:build !amd64

package prefetch

import "unsafe"

func loadBytes(unsafe.Pointer, uintptr) {}
