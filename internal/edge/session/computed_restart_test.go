package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLateChangeDisputesHeldResultsOfAnotherChannelList(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	h.check(h.writeScan(inputSample{timeMs: 100, value: 9}, inputSample{timeMs: 100, channel: 1, value: 2}))
	h.check(h.writeScan(inputSample{timeMs: 400, value: 9}, inputSample{timeMs: 700, value: 9}))
	h.sender.FlushComputed(h.now)
	h.check(h.sender.spool.PrepareSync(h.now).Run())
	h.start(append(slices.Clone(h.sender.spool.Schema().Channels), schema.Channel{Name: "added", Expression: "a"}))
	h.check(h.writeScan(inputSample{timeMs: 600, channel: 1, value: 5}))
	expect.Equal(t, "whether c0 has a dispute", slices.Contains(h.listComputed(0), "701 dispute_mark from 600"), true)
}

func TestRepeatedSampleCountsThroughAnotherComputedChannel(t *testing.T) {
	h := newComputingHarness(t, "a - c2", "b * 2", "c1 + 1")
	retained := inputSample{timeMs: 100, channel: 1, value: 2}
	h.check(h.writeScan(retained, inputSample{timeMs: 100, value: 5}))
	h.start(h.sender.spool.Schema().Channels)
	expect.Equal(t, "whether the row was repeated", errors.Is(h.writeScan(retained), ErrRepeated), true)
	h.check(h.writeScan(inputSample{timeMs: 900, value: 9}))
	h.sender.FlushComputed(h.now)
	h.check(h.writeScan(inputSample{timeMs: 1000, value: 9}, inputSample{timeMs: 1000, channel: 1, value: 3}))
	expect.Equal(t, "c0", h.listComputed(0), []string{"100 good 0", "900 held 4", "1000 good 2"})
	expect.Equal(t, "c1", h.listComputed(1), []string{"100 good 4", "1000 good 6"})
}

func TestRepeatedSampleCountsAfterTheEndOfItsEarlierScope(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	retained := inputSample{timeMs: 100, channel: 1, value: 2}
	h.check(h.writeScan(retained, inputSample{timeMs: 100, value: 5}))
	h.start(h.sender.spool.Schema().Channels)
	// adoptEarlierSamples and discardSamplesBefore leave this.
	*h.sender.getLatest(1) = latestSample{timeMs: epochMs + retained.timeMs}
	expect.Equal(t, "whether the row was repeated", errors.Is(h.writeScan(retained), ErrRepeated), true)
	h.check(h.writeScan(inputSample{timeMs: 900, value: 9}))
	h.sender.FlushComputed(h.now)
	expect.Equal(t, "c0", h.listComputed(0), []string{"100 good 3", "900 held 7"})
}

// b is sent once and not repeated. The second start has another channel list.
func TestSlowInputCountsAfterARestartUntilItsNextSampleIsDue(t *testing.T) {
	for lastScanMs, expected := range map[int64][]string{
		100: {"900 no_data", "60100 no_data"}, 500: {"900 held 5", "60100 no_data"},
	} {
		h := newComputingHarness(t, "a - c1", "b * 2")
		channels := slices.Clone(h.sender.spool.Schema().Channels)
		channels[1].Interval = time.Minute
		h.start(channels)
		h.check(h.writeScan(inputSample{timeMs: 100, channel: 1, value: 2}, inputSample{timeMs: lastScanMs, value: 5}))
		h.sender.FlushComputed(h.now)
		h.start(append(channels, schema.Channel{Name: "added", Expression: "a"}))
		h.now += time.Minute
		for _, timeMs := range []int64{900, 60_100} {
			h.check(h.writeScan(inputSample{timeMs: timeMs, value: 9}))
			h.sender.FlushComputed(h.now)
		}
		results := h.listComputed(0)
		expect.Equal(t, "the last results of c0", results[len(results)-2:], expected)
	}
}

func TestSkippedSampleWithAnotherValueEndsARestoredInput(t *testing.T) {
	for _, formula := range []string{"a - c1", "a - b * 2"} {
		h := newComputingHarness(t, formula, "b * 2")
		channels := slices.Clone(h.sender.spool.Schema().Channels)
		channels[1].Interval = time.Minute
		h.start(channels)
		h.check(h.writeScan(inputSample{timeMs: 100, channel: 1, value: 2}, inputSample{timeMs: 500, value: 5}))
		h.sender.FlushComputed(h.now)
		h.start(channels)
		writeFastInput := func(timeMs int64) {
			h.check(h.writeScan(inputSample{timeMs: timeMs, value: 9}))
			h.sender.FlushComputed(h.now)
		}
		restored := h.sender.computed.repeated[1].Value
		h.sender.SkipSample(1, schema.Good, restored)
		writeFastInput(900)
		h.sender.SkipSample(1, schema.Good, restored+1)
		writeFastInput(1300)
		h.start(channels)
		h.sender.SkipSample(1, schema.NoData, 0) // The source repeats its effect.
		writeFastInput(1700)
		results := h.listComputed(0)
		expect.Equal(t, formula, results[len(results)-3:], []string{"900 held 5", "1300 no_data", "1700 no_data"})
	}
}
