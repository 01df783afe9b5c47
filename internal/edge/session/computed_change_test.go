package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// deliverChanges replaces the inputs with the punctual changes of a controller with a scan of scanMs. It writes each
// scan as one row, or tag by tag in any order.
func (r *oracleRun) deliverChanges(random *rand.Rand, scanMs int64, isTagByTag bool) {
	start, shares := r.now, [3]float64{random.Float64(), random.Float64(), random.Float64()}
	r.inputs = [3][]deliveredSample{}
	for scan := range int64(oracleScanCount) {
		timeMs := scanMs * (scan + 1)
		r.pollUntil(start + time.Duration(timeMs)*time.Millisecond)
		qualities, values := make([]schema.Quality, 3), make([]schema.Value, 3)
		for position, channel := range random.Perm(3) {
			if scan == 0 || random.Float64() < shares[channel] {
				qualities[channel], values[channel] = schema.Good, schema.Value(random.IntN(10))
				r.inputs[channel] = append(r.inputs[channel],
					deliveredSample{inputSample{timeMs, channel, values[channel], schema.Good}, timeMs})
			}
			if (isTagByTag || position == 2) && hasAnySample(qualities, []int{0, 1, 2}) {
				r.check(r.sender.WriteAt(r.now, r.getWallMs(), epochMs+timeMs, qualities, values))
				clear(qualities)
			}
		}
	}
	r.pollUntil(r.now + time.Minute)
}

// Only c0 and c2 count. The others read them, and so have their results of the previous scan until its end.
func TestNoResultOfPunctualChangesContradictsTheOracle(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 3))
		r := newOracleRun(t, random, 0)
		r.deliverChanges(random, []int64{50, 100, 200}[seed%3], seed%2 == 0)
		for _, index := range []int{0, 2} {
			for _, result := range r.readResults(index) {
				if expected := r.evaluateAt(index, result.timeMs); result.quality.IsGood() &&
					result.value.Float() != expected {
					t.Errorf("seed %d: c%d at %d ms is %v %v, expected %v", seed, index, result.timeMs, result.quality,
						result.value.Float(), expected)
				}
			}
		}
	}
}

// The samples of a at 900 ms and of b at 1000 ms look like one scan, until a has another at 1000 ms.
func TestSecondSampleWithinAScanDisputesItsResult(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for _, sample := range []inputSample{
		{timeMs: 100}, {timeMs: 100, channel: 1}, {timeMs: 900, value: 1},
		{timeMs: 1000, channel: 1, value: 7}, {timeMs: 1000, value: 7},
	} {
		h.check(h.writeScan(sample))
	}
	expect.Equal(t, "c0", h.listComputed(0),
		[]string{"100 good 0", "1000 held -6", "1001 dispute_mark from 1000", "1002 good 0"})
}

// b has had a spacing of 100 ms, so its sample is no part of the scan that a has begun 100 ms earlier.
func TestChangesThatAreAKnownSpacingApartAreSeparateScans(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for _, sample := range []inputSample{
		{timeMs: 100}, {timeMs: 100, channel: 1}, {timeMs: 200, channel: 1}, {timeMs: 600, channel: 1},
		{timeMs: 900, value: 1}, {timeMs: 1000, channel: 1, value: 7}, {timeMs: 1000, value: 7},
	} {
		h.check(h.writeScan(sample))
	}
	results := h.listComputed(0)
	expect.Equal(t, "the last results", results[len(results)-2:], []string{"900 held 1", "1000 good 0"})
}

// A poll that takes longer than its interval has a and b in one row, or in two.
func TestSlowPollIsNoPauseOfItsSource(t *testing.T) {
	for delay, expected := range map[time.Duration]schema.Quality{
		300 * time.Millisecond: schema.Good, 1100 * time.Millisecond: schema.NoData,
	} {
		h := newComputingHarness(t, "a - b")
		h.sender.SetSampledInOrder(true)
		qualities, values := []schema.Quality{schema.Good, schema.Good}, []schema.Value{9, 2}
		for range 3 {
			h.now += 100 * time.Millisecond
			h.check(h.sender.WriteSampled(h.now, h.now, qualities, values))
		}
		h.now, qualities[1] = h.now+delay, schema.Absent
		h.check(h.sender.WriteSampled(h.now, h.now, qualities, values))
		h.sender.FlushComputed(h.now)
		expect.Equal(t, "the quality after "+delay.String(), h.sender.getLatest(2).quality, expected)
	}
}

// a and b are equal in each scan of 1 s, in which b follows by 100 ms. Scan 12 has a second sample of a.
func TestExtraSampleSplitsNoLaterScan(t *testing.T) {
	for _, extraMs := range []int64{3, 40, 150, 900} {
		var samples []deliveredSample
		var expected []string
		for scan := range int64(30) {
			timeMs, value := 1000*(scan+1), schema.Value(scan)
			samples = append(samples, deliveredSample{inputSample{timeMs, 0, value, schema.Good}, timeMs},
				deliveredSample{inputSample{timeMs + 100, 1, value, schema.Good}, timeMs + 100})
			if scan == 12 {
				samples = append(samples,
					deliveredSample{inputSample{timeMs + extraMs, 0, value, schema.Good}, timeMs + extraMs})
			} else if scan >= 17 {
				expected = append(expected, fmt.Sprint(timeMs+100, " 0"))
			}
		}
		h := newComputingHarness(t, "a - b")
		h.deliverSamples(samples)
		results := h.listComputed(0)
		actual := fmt.Sprint(results[len(results)-len(expected):])
		actual = strings.NewReplacer("good ", "", "held ", "").Replace(actual)
		expect.Equal(t, fmt.Sprint("the results after an extra sample at ", extraMs), actual, fmt.Sprint(expected))
	}
}

// The scans are those of TestExtraSampleSplitsNoLaterScan, and every sixth has a second sample of a.
func TestExtraSamplesGiveNoGoodResultOfTwoScans(t *testing.T) {
	for _, extraMs := range []int64{3, 50, 150, 400} {
		var samples []deliveredSample
		for scan := range int64(40) {
			timeMs, value := 1000*(scan+1), schema.Value(scan)
			samples = append(samples, deliveredSample{inputSample{timeMs, 0, value, schema.Good}, timeMs},
				deliveredSample{inputSample{timeMs + 100, 1, value, schema.Good}, timeMs + 100})
			if scan%6 == 0 && (scan > 0 || extraMs == 150) {
				samples = append(samples,
					deliveredSample{inputSample{timeMs + extraMs, 0, value, schema.Good}, timeMs + extraMs})
			}
		}
		h := newComputingHarness(t, "a - b")
		h.deliverSamples(samples)
		const warmUpCount = 8
		mixed := slices.DeleteFunc(h.listComputed(0)[warmUpCount:], func(text string) bool {
			return !strings.HasSuffix(text, " good 1")
		})
		expect.Equal(t, fmt.Sprint("the mixed results with extra samples at ", extraMs), mixed, []string{})
	}
}
