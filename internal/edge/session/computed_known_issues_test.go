package session

import (
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestResultThatWaitsForALateInputSurvivesACrash(t *testing.T) {
	hasResult := func(hasCrash bool) bool {
		h := newComputingHarness(t, "a - b")
		for timeMs := int64(100); timeMs <= 2000; timeMs += 100 {
			h.check(h.writeScan(inputSample{timeMs: timeMs, value: 5},
				inputSample{timeMs: timeMs, channel: 1, value: 2}))
		}
		h.check(h.writeScan(inputSample{timeMs: 2100, value: 9}, inputSample{timeMs: 2200, value: 5}))
		if h.check(h.sender.spool.PrepareSync(h.now).Run()); hasCrash {
			h.start(h.sender.spool.Schema().Channels)
		}
		expect.Equal(t, "the newest time of a", h.sender.GetNewestTimeMs(0), epochMs+2200)
		for _, timeMs := range []int64{2100, 2200} {
			h.check(h.writeScan(inputSample{timeMs: timeMs, channel: 1, value: 2}))
		}
		h.sender.FlushComputed(h.now)
		return slices.Contains(h.listComputed(0), "2100 good 7")
	}
	expect.Equal(t, "whether the result exists without a crash", hasResult(false), true)
	expect.Failure(t, !hasResult(true), "the result of the saved inputs at 2100 ms is missing")
}

// Both inputs have the same samples, at irregular times. Those of b from 6 s to 8 s arrive at 8.5 s.
func TestFirstLongDelayOfAnIrregularInputGivesNoWrongResult(t *testing.T) {
	listWrongResults := func(delayEndMs int64) []string {
		var samples []deliveredSample
		for scan, timeMs := 0, int64(100); timeMs < 8000; scan++ {
			sample := inputSample{timeMs, 0, schema.Value(scan), schema.Good}
			samples = append(samples, deliveredSample{sample, timeMs})
			if sample.channel = 1; timeMs < 6000 {
				samples = append(samples, deliveredSample{sample, timeMs})
			} else {
				samples = append(samples, deliveredSample{sample, max(timeMs, delayEndMs)})
			}
			timeMs += []int64{100, 450, 200, 800, 300}[scan%5]
		}
		h := newComputingHarness(t, "a - b")
		h.deliverSamples(samples)
		return slices.DeleteFunc(h.listComputed(0), func(text string) bool {
			return strings.HasSuffix(text, " good 0") || strings.HasSuffix(text, " no_data")
		})
	}
	expect.Equal(t, "the number of wrong results without a delay", len(listWrongResults(0)), 0)
	results := listWrongResults(8500)
	expect.Failure(t, len(results) > 0, "a - b has the results %q, expected 0", results)
}
