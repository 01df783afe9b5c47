package eval

import (
	"math"
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestSustainedRatePaysForTheBackfillOfWidenedLanes(t *testing.T) {
	// Rates are payload in kbps. High and low take 100 each, except low in the first stormSecondCount of 95 s.
	for name, test := range map[string]struct {
		stormSecondCount                    int64
		nominal, widest, backfill, expected float64
	}{
		"steady weather": {expected: 200},
		// 75 (rate - 200) = 20 × 300 × (400 - rate) / 120
		"some lanes widened": {20, 300, 100, 300, 35000.0 / 125},
		// 75 (rate - 200) = 20 × 600
		"all lanes widened a little": {20, 700, 100, 600, 360},
		// 75 (rate - 200) = 20 × 600 + the high lanes that follow, 20 × 100
		"widening saves nothing": {20, 500, 500, 600, 200 + 14000.0/75},
	} {
		var nominal, widest, backfill [schema.PriorityCount]meter
		for second := range int64(95) {
			lowRates := [3]float64{100, 10, 100}
			if second < test.stormSecondCount {
				lowRates = [3]float64{test.nominal, test.widest, test.backfill}
			}
			for index, meters := range []*[schema.PriorityCount]meter{&nominal, &widest, &backfill} {
				meters[schema.High].addBits(1000*second, 100_000)
				meters[schema.Low].addBits(1000*second, int64(1000*lowRates[index]))
			}
		}
		actual := payloadShare * findSustainedLinkKbps(95, &nominal, &widest, &backfill)
		if math.Abs(actual-test.expected) > 0.1 {
			t.Errorf("%s: %.2f kbps of payload, expected %.2f", name, actual, test.expected)
		}
	}
}
