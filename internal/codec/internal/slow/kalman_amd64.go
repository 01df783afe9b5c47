package slow

import (
	"golang.org/x/sys/cpu"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// Without AVX, the assembly jumps to the generic functions. A branch in Go would cost each sample another call.
var hasAVX = cpu.X86.HasAVX //nolint:unused // The assembly reads it.

//go:noescape
func project(state *gaussian, x *numeric.Vector, out *projection)

//go:noescape
func update(state *gaussian, gain *numeric.Vector, step, shrinkage, growth float32)

//go:noescape
func adaptLoadings(state *gaussian, loadings, gain *numeric.Vector, step, rate float32)
