package gateway

import (
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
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

func TestScanThatFollowsItsRequestIsNoErrorOfTheReports(t *testing.T) {
	for delay, isMeasured := range map[time.Duration]bool{TickInterval: true, 7 * time.Second: false} {
		var r requester
		scanned := newLane(&r, schema.Normal, &testHello)
		scanned.request(time.Minute, 3*time.Second)
		scanned.handleFrame(time.Minute+delay, 700)
		expect.Equal(t, "whether the frame is measured", r.sizeMeter.getError() > 0, isMeasured)
	}
}
