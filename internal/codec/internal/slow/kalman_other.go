//go:build !amd64

package slow

import "twinsync.example/twinsync/internal/codec/internal/numeric"

func project(g *gaussian, x *numeric.Vector, out *projection) { projectGeneric(g, x, out) }

func update(g *gaussian, gain *numeric.Vector, step, shrinkage, growth float32) {
	updateGeneric(g, gain, step, shrinkage, growth)
}

func adaptLoadings(g *gaussian, loadings, gain *numeric.Vector, step, rate float32) {
	adaptLoadingsGeneric(g, loadings, gain, step, rate)
}
