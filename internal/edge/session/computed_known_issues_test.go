package session

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// b is in each scan for 2 s, and then rests. A stall of b gives the device the same samples.
func TestInputThatRestsAfterEveryScanMakesNoHighResultStale(t *testing.T) {
	getAgeMs := func(interval time.Duration) int64 {
		h := newComputingHarness(t, "a - b")
		channels := slices.Clone(h.sender.spool.Schema().Channels)
		channels[1].Priority, channels[1].Interval, channels[2].Priority = schema.Normal, interval, schema.High
		h.start(channels)
		for timeMs := int64(100); timeMs <= 6000; timeMs += 100 {
			h.now += 100 * time.Millisecond
			h.sender.Poll(h.now)
			samples := []inputSample{{timeMs: timeMs}, {timeMs: timeMs, channel: 1}}
			h.check(h.writeScan(samples[:2-min(timeMs/2100, 1)]...))
		}
		return epochMs + 6000 - h.sender.getLatest(2).timeMs
	}
	expect.Equal(t, "whether the result is fresh with an interval", getAgeMs(7*time.Second) < 2000, true)
	ageMs := getAgeMs(0)
	expect.Failure(t, ageMs >= 2000, "the result is %d ms old", ageMs)
}

// b changes while the device is stopped, and its source keeps no message. If b rests, the device gets the same samples.
func TestResultIgnoresASlowInputThatHasChangedUnseen(t *testing.T) {
	runWithSlowInput(t, func(t *testing.T, h *slowInputHarness) {
		h.start(h.sender.spool.Schema().Channels)
		result := h.computeResult()
		expect.Failure(t, result == "900 held 5", "the result %q has the former value of b", result)
	})
}

// Until the last sample, these are also two scans with a timestamp per tag.
func TestFirstChangesOfAFastScanAreNotMixed(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for _, sample := range []inputSample{
		{timeMs: 100}, {timeMs: 100, channel: 1}, {timeMs: 980, value: 1},
		{timeMs: 1000, channel: 1, value: 7}, {timeMs: 1000, value: 7},
	} {
		h.check(h.writeScan(sample))
	}
	results := h.listComputed(0)
	expect.Failure(t, slices.Contains(results, "1000 good -6"), "the results are %v", results)
}

// b rises by 1 every 100 ms, and is polled every 300 ms. A b that rests until 400 ms gives the device the same samples.
func TestResultBetweenTwoPollsOfAnInputIsNotGood(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	h.check(h.writeScan(inputSample{timeMs: 100, value: 9}, inputSample{timeMs: 100, channel: 1, value: 1}))
	h.check(h.writeScan(inputSample{timeMs: 200, value: 9}))
	h.check(h.writeScan(inputSample{timeMs: 400, value: 9}, inputSample{timeMs: 400, channel: 1, value: 4}))
	results := h.listComputed(0)
	expect.Failure(t, slices.Contains(results, "200 good 8"), "the results are %v", results)
}

// b follows a by 200 ms: every second at first, as in a scan, and then at irregular times.
func TestDifferenceOfAFollowerIsSeenOnceItsChangesAreIrregular(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	const regularCount, changeCount = 8, 40
	var timeMs int64
	for index := range changeCount {
		spacingMs := int64(1000)
		if index >= regularCount {
			spacingMs = []int64{300, 2600, 900, 1700}[index%4]
		}
		timeMs += spacingMs
		for channel, lagMs := range []int64{0, 200} {
			h.check(h.writeScan(inputSample{timeMs: timeMs + lagMs, channel: channel, value: schema.Value(index)}))
		}
	}
	results := h.listComputed(0)
	lastResults := results[len(results)-10:]
	isSeen := slices.ContainsFunc(lastResults, func(text string) bool { return strings.HasSuffix(text, " 1") })
	expect.Failure(t, !isSeen, "no difference of 1 is among the last results %q", lastResults)
}
