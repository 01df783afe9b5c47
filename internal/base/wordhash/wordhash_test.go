package wordhash

import "testing"

// With 64-bit products, a flipped sign bit stays one bit, which a flip in the next word can cancel.
func TestNoTwoFlippedBitsCollide(t *testing.T) {
	const wordCount = 8
	flipsByHash := map[Hash][2]int{}
	for first := range 64 * wordCount {
		for second := first; second < 64*wordCount; second++ {
			var words [wordCount]uint64
			words[first/64] |= 1 << (first % 64)
			words[second/64] |= 1 << (second % 64)
			hash := New(words[0])
			for _, word := range words[1:] {
				hash = hash.Add(word)
			}
			if other, found := flipsByHash[hash]; found {
				t.Fatalf("the bits %v and %v give the same hash", other, [2]int{first, second})
			}
			flipsByHash[hash] = [2]int{first, second}
		}
	}
}
