package slow

import (
	"golang.org/x/sys/cpu"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

//go:noescape
func projectAVX(state *gaussian, x *numeric.Vector, out *projection)

//go:noescape
func updateAVX(state *gaussian, gain *numeric.Vector, step, shrinkage, growth float32)

//go:noescape
func adaptLoadingsAVX(state *gaussian, loadings, gain *numeric.Vector, step, rate, limit float32)

func (g *gaussian) project(x *numeric.Vector, out *projection) {
	if cpu.X86.HasAVX {
		projectAVX(g, x, out)
	} else {
		projectGeneric(g, x, out)
	}
}

func (g *gaussian) update(gain *numeric.Vector, step, shrinkage, growth float32) {
	if cpu.X86.HasAVX {
		updateAVX(g, gain, step, shrinkage, growth)
	} else {
		updateGeneric(g, gain, step, shrinkage, growth)
	}
}

func (g *gaussian) adaptLoadings(loadings, gain *numeric.Vector, step, rate float32) {
	if cpu.X86.HasAVX {
		adaptLoadingsAVX(g, loadings, gain, step, rate, maxLoading)
	} else {
		adaptLoadingsGeneric(g, loadings, gain, step, rate)
	}
}
