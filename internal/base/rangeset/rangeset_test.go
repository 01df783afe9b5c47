package rangeset

import (
	"testing"

	"pgregory.net/rapid"
)

const modelSize = 40

func drawRanges(t *rapid.T) (set Set, model [modelSize]bool) {
	for range rapid.IntRange(0, 12).Draw(t, "operationCount") {
		r := Range{rapid.Uint64Range(0, modelSize).Draw(t, "start"), rapid.Uint64Range(0, modelSize).Draw(t, "end")}
		isAdded := rapid.Bool().Draw(t, "isAdded")
		if isAdded {
			set.Add(r)
		} else {
			set.Remove(r)
		}
		for index := r.Start; index < r.End; index++ {
			model[index] = isAdded
		}
	}
	return set, model
}

func TestRangesMatchABitSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		set, model := drawRanges(t)
		excluded, excludedModel := drawRanges(t)
		for position, r := range set {
			if r.Count() == 0 || position > 0 && set[position-1].End >= r.Start {
				t.Fatalf("%v is not canonical", set)
			}
		}
		var expectedCount uint64
		var expectedFirst Range
		for index := range uint64(modelSize) {
			if set.Contains(index) != model[index] {
				t.Fatalf("%v.Contains(%d) != %v", set, index, model[index])
			}
			if model[index] && !excludedModel[index] {
				expectedCount++
				if expectedCount == 1 {
					expectedFirst = Range{index, index}
				}
				if expectedFirst.End == index {
					expectedFirst.End++
				}
			}
		}
		if first, _ := set.FindFirstOutside(excluded); first != expectedFirst ||
			set.CountOutside(excluded) != expectedCount {
			t.Fatalf("%v outside %v: first %v, count %d; expected %v, %d", set, excluded, first,
				set.CountOutside(excluded), expectedFirst, expectedCount)
		}
		set.LimitLength(2)
		for index := range uint64(modelSize) {
			if len(set) > 2 || model[index] && !set.Contains(index) {
				t.Fatalf("LimitLength left %v, which is too long or lacks %d", set, index)
			}
		}
	})
}
