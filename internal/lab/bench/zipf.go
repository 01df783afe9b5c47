package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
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

func (z *zipfTable) getWeight() float64 { return z.cumulative[len(z.cumulative)-1] }

// split divides the indexes into consecutive ranges with the lengths counts, which are not 0. It returns a table for
// each range, whose indexes start at 0 and keep their weights.
func (z *zipfTable) split(counts []int) []*zipfTable {
	var parts []*zipfTable
	var starts []int
	for index := range counts {
		parts, starts = append(parts, &zipfTable{}), append(starts, sumElements(counts[:index]))
	}
	totals, previous := make([]float64, len(counts)), 0.0
	for rank, index := range z.indexes {
		partIndex := sort.SearchInts(starts, index+1) - 1
		part := parts[partIndex]
		totals[partIndex], previous = totals[partIndex]+z.cumulative[rank]-previous, z.cumulative[rank]
		part.cumulative = append(part.cumulative, totals[partIndex])
		part.indexes = append(part.indexes, index-starts[partIndex])
	}
	return parts
}
