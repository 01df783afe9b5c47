//go:build !amd64

package slow

import "twinsync.example/twinsync/internal/codec/internal/numeric"

func (g *gaussian) project(x *numeric.Vector, out *projection) { projectGeneric(g, x, out) }

func (g *gaussian) update(gain *numeric.Vector, step, shrinkage, growth float32) {
	updateGeneric(g, gain, step, shrinkage, growth)
}

func (g *gaussian) adaptLoadings(loadings, gain *numeric.Vector, step, rate float32) {
	adaptLoadingsGeneric(g, loadings, gain, step, rate)
}
