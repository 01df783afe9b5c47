package bench

import (
	"math"
	"math/rand/v2"
	"slices"
)

// zipfTable draws indexes with Zipf-distributed popularity. Unlike rand.Zipf it allows any
// exponent from 0 on. It is immutable.
type zipfTable struct {
	// cumulative holds the total weight of the ranks up to each rank.
	cumulative []float64
	// indexes maps a rank to an index, so that the popular streams are spread over the devices.
	indexes []int
}

func newZipfTable(count int, exponent float64, seed uint64) *zipfTable {
	table := &zipfTable{indexes: rand.New(rand.NewPCG(seed, 0)).Perm(count)}
	total := 0.0
	for rank := range count {
		total += math.Pow(float64(rank+1), -exponent)
		table.cumulative = append(table.cumulative, total)
	}
	return table
}

func (z *zipfTable) drawIndex(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z.cumulative, random.Float64()*z.cumulative[len(z.cumulative)-1])
	return z.indexes[rank]
}
