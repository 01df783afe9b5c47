package prefetch

import "unsafe"

//go:noescape
func loadBytes(start unsafe.Pointer, length uintptr)
