package gateway

import (
	"math"
	"testing"
)

func TestSizeMeterFollowsTheLatestFrames(t *testing.T) {
	var meter sizeMeter
	if actual := meter.getError(); actual != 0 {
		t.Errorf("getError() = %v before the first frame, expected 0", actual)
	}
	for _, expected := range []float64{2, -0.5} {
		for range 8 * sizeMeterFrameCount {
			meter.recordFrame(100, 100*(1+expected))
		}
		if actual := meter.getError(); math.Abs(actual-expected) > 0.05 {
			t.Errorf("getError() = %.2f, expected %.2f", actual, expected)
		}
	}
}
