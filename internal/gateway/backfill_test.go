package gateway

import "testing"

func TestSpreadingStrideVisitsEveryDevice(t *testing.T) {
	for count := 1; count <= 1000; count++ {
		stride, isVisited := getSpreadingStride(count), map[int]bool{}
		for offset := range count {
			isVisited[offset*stride%count] = true
		}
		if len(isVisited) != count {
			t.Fatalf("stride %d visits %d of %d devices", stride, len(isVisited), count)
		}
	}
}
