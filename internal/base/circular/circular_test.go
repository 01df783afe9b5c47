package circular

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// TestArcIsTheShortestInAnyOrder compares with the circle minus the widest distance between neighbours.
func TestArcIsTheShortestInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		start := rapid.IntRange(0, 359).Draw(t, "start")
		var arc Arc
		var directions []int
		for index, offset := range rapid.SliceOfN(rapid.IntRange(0, 220), 1, 8).Draw(t, "offsets") {
			direction := (start + offset) % 360
			point := Arc{float64(direction), float64(direction)}
			if index == 0 {
				arc = point
			}
			arc.Include(point, 360)
			directions = append(directions, direction)
		}
		slices.Sort(directions)
		length := directions[len(directions)-1] - directions[0]
		for index := 1; index < len(directions); index++ {
			length = min(length, 360-(directions[index]-directions[index-1]))
		}
		if arc.FitsHalfCircle(360) != (length < 180) || length < 180 && arc.High-arc.Low != float64(length) {
			t.Fatalf("arc of %v is %v, expected the length %d", directions, arc, length)
		}
	})
}

func TestOppositeDirectionsFitNoHalfCircleInAnyOrder(t *testing.T) {
	for _, directions := range [][]float64{{35, 215, 0}, {0, 35, 215}, {215, 0, 35}} {
		arc := Arc{directions[0], directions[0]}
		for _, direction := range directions[1:] {
			arc.Include(Arc{direction, direction}, 360)
		}
		if arc.FitsHalfCircle(360) {
			t.Errorf("the arc of %v is %v and fits a half circle, expected that it does not", directions, arc)
		}
	}
}
