package slow

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestKernelsMatchTheirSpecification(t *testing.T) {
	noise := signal.NewNoise(1)
	drawVector := func() (vector numeric.Vector) {
		copy(vector[:noise.Uint64()%(dimension+1)],
			noise.GetNumbers(dimension, math.Ldexp(1, int(noise.Uint64()%24)-12)))
		return vector
	}
	for range 2000 {
		actual := gaussian{mean: drawVector()}
		for row := range actual.covariance {
			actual.covariance[row] = drawVector()
		}
		x, factors := drawVector(), noise.GetNumbers(3, 10)
		expected, expectedX := actual, x
		var actualOut, expectedOut projection
		project(&actual, &x, &actualOut)
		projectGeneric(&expected, &x, &expectedOut)
		update(&actual, &actualOut.gain, factors[0], factors[1], factors[2])
		updateGeneric(&expected, &expectedOut.gain, factors[0], factors[1], factors[2])
		if noise.Uint64()%10 == 0 {
			factors[0] = float32(math.NaN())
		}
		adaptLoadings(&actual, &x, &actualOut.gain, factors[0], factors[1])
		adaptLoadingsGeneric(&expected, &expectedX, &expectedOut.gain, factors[0], factors[1])
		// The text tells 0 from -0.
		expect.Equal(t, "the results", fmt.Sprint(actual, actualOut, x), fmt.Sprint(expected, expectedOut, expectedX))
	}
}

func TestFitsLane(t *testing.T) {
	for _, test := range []struct {
		slowCount, fastCount int
		expected             bool
	}{{0, 0, false}, {1, 0, true}, {100, 1, false}, {250, 10, true}, {200, 200, false}} {
		channels := slices.Concat(slices.Repeat([]schema.Channel{{Interval: time.Second}}, test.slowCount),
			make([]schema.Channel, test.fastCount))
		expect.Equal(t, fmt.Sprintf("FitsLane with %+v", test), FitsLane(channels), test.expected)
	}
}
