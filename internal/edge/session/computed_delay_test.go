package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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
	expect.Equal(t, "whether the result exists after a crash", hasResult(true), true)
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
	expect.Equal(t, "the wrong results after a delay", listWrongResults(8500), []string{})
}

func TestResultWaitsForAWithheldInputOrHasNoData(t *testing.T) {
	for delay, expected := range map[time.Duration]string{
		1500 * time.Millisecond: "700 held 4", time.Minute: "700 no_data",
	} {
		h := newComputingHarness(t, "a - b")
		h.check(h.writeScan(inputSample{timeMs: 100, value: 9}, inputSample{timeMs: 100, channel: 1, value: 2}))
		h.sender.SetWithheld(h.now, 1, true)
		h.check(h.writeScan(inputSample{timeMs: 400, value: 9}, inputSample{timeMs: 700, value: 9}))
		h.now += delay
		h.sender.Poll(h.now)
		h.sender.SetWithheld(h.now, 1, false)
		h.check(h.writeScan(inputSample{timeMs: 600, channel: 1, value: 5}))
		h.sender.FlushComputed(h.now)
		results := h.listComputed(0)
		expect.Equal(t, fmt.Sprint("whether ", results, " has ", expected), slices.Contains(results, expected), true)
	}
}

func TestLateChangeDisputesHeldResults(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	h.check(h.writeScan(inputSample{timeMs: 100, value: 9}, inputSample{timeMs: 100, channel: 1, value: 2}))
	h.check(h.writeScan(inputSample{timeMs: 400, value: 9}, inputSample{timeMs: 700, value: 9}))
	h.now += maxInputWait
	h.sender.Poll(h.now)
	h.check(h.writeScan(inputSample{timeMs: 600, channel: 1, value: 5}))
	expect.Equal(t, "c0", h.listComputed(0),
		[]string{"100 good 7", "400 held 7", "700 held 7", "701 dispute_mark from 600", "702 held 4"})
}

func TestLateChangeRestartsOnlyTheMeanThatHasHeldItsInput(t *testing.T) {
	h := newComputingHarness(t, "mean(a, '500ms') - b", "mean(a - b, '500ms')")
	h.check(h.writeScan(inputSample{timeMs: 100, value: 9}, inputSample{timeMs: 100, channel: 1, value: 2}))
	for _, timeMs := range []int64{400, 700, 1000} {
		h.check(h.writeScan(inputSample{timeMs: timeMs, value: 9}))
	}
	h.sender.FlushComputed(h.now)
	h.check(h.writeScan(inputSample{timeMs: 600, channel: 1, value: 5}))
	h.check(h.writeScan(inputSample{timeMs: 1300, value: 9}, inputSample{timeMs: 1300, channel: 1, value: 5}))
	for column, expected := range []string{"1300 good 4", "1300 no_data"} {
		results := h.listComputed(column)
		expect.Equal(t, "the last result", results[len(results)-1], expected)
	}
}

func TestRowsThatAreSampledInOrderAwaitNoSlowerInput(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	h.sender.SetSampledInOrder(true)
	for _, quality := range []schema.Quality{schema.Good, schema.Absent, schema.Absent} {
		h.now += 100 * time.Millisecond
		h.check(h.sender.WriteSampled(h.now, h.now, []schema.Quality{schema.Good, quality}, []schema.Value{9, 2}))
		latest := h.sender.getLatest(2)
		expect.Equal(t, "the latest result", fmt.Sprint(latest.timeMs, latest.quality, latest.value.Float()),
			fmt.Sprint(h.sender.GetTimeMs(h.now), schema.Good, 7))
	}
}

// b has a sample each second until 12 s, of which that at 2 s is 0.7 s late, and then one every 7 s.
func TestRestingInputMakesNoHighResultStale(t *testing.T) {
	h := newComputingHarness(t, "a - b", "c0 + 1", "a - b")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Priority, channels[1].Interval = schema.Normal, time.Second
	channels[3].Priority, channels[4].Priority = schema.High, schema.High
	h.start(channels)
	for timeMs := int64(100); timeMs <= 40_000; timeMs += 100 {
		h.now += 100 * time.Millisecond
		h.sender.Poll(h.now)
		h.check(h.writeScan(inputSample{timeMs: timeMs}))
		if timeMs == 2700 {
			h.check(h.writeScan(inputSample{timeMs: 2000, channel: 1}))
		} else if timeMs != 2000 && timeMs%1000 == 0 && (timeMs <= 12_000 || timeMs%7000 == 5000) {
			h.check(h.writeScan(inputSample{timeMs: timeMs, channel: 1}))
		}
		for channel := 3; channel <= 4 && timeMs > 3000; channel++ {
			if latest := h.sender.getLatest(channel); latest.timeMs < epochMs+timeMs-1100 || !latest.quality.IsGood() {
				t.Fatalf("at %d ms, channel %d has %v of %d ms", timeMs, channel,
					latest.getValue(), latest.timeMs-epochMs)
			}
		}
	}
}

// a has 1 Hz, and b a sample in every fifth scan. The next result replaces one that is 1 s old, so it has no slack.
func TestHighResultOfOneHertzAwaitsNoSlowerInput(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Minute} {
		h := newComputingHarness(t, "a - b", "c0 + 1", "a - b")
		channels := slices.Clone(h.sender.spool.Schema().Channels)
		channels[1].Priority, channels[1].Interval = schema.Normal, interval
		channels[3].Priority, channels[4].Priority = schema.High, schema.High
		h.start(channels)
		for scan := range int64(20) {
			h.now += time.Second
			h.sender.Poll(h.now)
			timeMs := 1000 * (scan + 1)
			samples := []inputSample{{timeMs: timeMs}, {timeMs: timeMs, channel: 1}}
			h.check(h.writeScan(samples[:2-min(scan%5, 1)]...))
			for channel := 3; channel <= 4 && scan >= 5; channel++ {
				latest := h.sender.getLatest(channel)
				expect.Equal(t, "the time of the latest result", latest.timeMs-epochMs, timeMs)
				expect.Equal(t, "whether it has a number", latest.quality.IsGood(), true)
			}
		}
	}
}

// The source's change of b at 600 ms was all that it had withheld.
func TestWaitForAWithheldInputEndsSoonAfterItsSample(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Interval = time.Minute
	h.start(channels)
	h.check(h.writeScan(inputSample{timeMs: 100, value: 9}, inputSample{timeMs: 100, channel: 1, value: 2}))
	h.sender.SetWithheld(h.now, 1, true)
	h.check(h.writeScan(inputSample{timeMs: 400, value: 9}, inputSample{timeMs: 1000, value: 9}))
	h.sender.SetWithheld(h.now, 1, false)
	h.check(h.writeScan(inputSample{timeMs: 600, channel: 1, value: 5}))
	expect.Equal(t, "c0", h.listComputed(0), []string{"100 good 7", "400 good 7", "600 good 4", "1000 held 4"})
}
