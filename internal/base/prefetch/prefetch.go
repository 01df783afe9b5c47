// Package prefetch lets independent cache misses overlap. It has an effect only on amd64.
package prefetch

import "unsafe"

// LoadSlice starts loading elements into the cache. It never faults, even on an empty slice.
func LoadSlice[T any](elements []T) {
	start := unsafe.SliceData(elements)
	loadBytes(unsafe.Pointer(start), uintptr(len(elements))*unsafe.Sizeof(*start))
}

// Load starts loading what pointer refers to, which may be nil.
func Load[T any](pointer *T) { loadBytes(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }
