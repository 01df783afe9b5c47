package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// slowInputHarness has the input b with an interval of a minute, whose sample is 2 at 100 ms. c0 is a - 2 * b.
type slowInputHarness struct {
	*harness
	timeMs int64
}

func runWithSlowInput(t *testing.T, test func(*testing.T, *slowInputHarness)) {
	for _, formula := range []string{"a - c1", "a - b * 2"} {
		t.Run(formula, func(t *testing.T) {
			h := &slowInputHarness{harness: newComputingHarness(t, formula, "b * 2"), timeMs: 100}
			channels := slices.Clone(h.sender.spool.Schema().Channels)
			channels[1].Interval = time.Minute
			h.start(channels)
			h.check(h.writeScan(inputSample{timeMs: 100, channel: 1, value: 2}))
			expect.Equal(t, "the first result", h.computeResult(), "500 held 5")
			test(t, h)
		})
	}
}

// computeResult writes 9 to a, 400 ms after its last sample.
func (h *slowInputHarness) computeResult() string {
	h.timeMs += 400
	h.check(h.writeScan(inputSample{timeMs: h.timeMs, value: 9}))
	h.sender.FlushComputed(h.now)
	results := h.listComputed(0)
	return results[len(results)-1]
}

func TestSkippedSampleWithAnotherValueEndsAnInputUntilItsNextSample(t *testing.T) {
	runWithSlowInput(t, func(t *testing.T, h *slowInputHarness) {
		expect.Equal(t, "the effect of the same value", h.sender.SkipSample(1, schema.Good, 2), false)
		expect.Equal(t, "the result after the same value", h.computeResult(), "900 held 5")
		expect.Equal(t, "the effect of another value", h.sender.SkipSample(1, schema.Good, 3), true)
		expect.Equal(t, "the result after another value", h.computeResult(), "1300 no_data")
		h.sender.SkipSample(1, schema.Absent, 0)
		h.sender.SkipSample(1, schema.Good, 2)
		expect.Equal(t, "the result after an old retained message", h.computeResult(), "1700 no_data")
		h.check(h.writeScan(inputSample{timeMs: 1800, channel: 1, value: 4}))
		expect.Equal(t, "the result after a sample", h.computeResult(), "2100 held 1")
	})
}

func TestInputWithALostSampleCountsOnceItIsRepeated(t *testing.T) {
	runWithSlowInput(t, func(t *testing.T, h *slowInputHarness) {
		h.sender.SkipSample(1, schema.Absent, 0)
		expect.Equal(t, "the result after the loss", h.computeResult(), "900 no_data")
		h.sender.SkipSample(1, schema.Good, 2)
		expect.Equal(t, "the result after a repeat without a timestamp", h.computeResult(), "1300 held 5")
		h.sender.SkipSample(1, schema.Absent, 0)
		h.sender.spool.GetRepeatFilter().StartSession()
		err := h.writeScan(inputSample{timeMs: 100, channel: 1, value: 2})
		expect.Equal(t, "whether the row was repeated", errors.Is(err, ErrRepeated), true)
		expect.Equal(t, "the result after a repeat with a timestamp", h.computeResult(), "1700 held 5")
	})
}

func TestSlowInputCountsAfterSeveralRestarts(t *testing.T) {
	runWithSlowInput(t, func(t *testing.T, h *slowInputHarness) {
		for _, expected := range []string{"900 held 5", "1300 held 5", "1700 held 5"} {
			h.start(h.sender.spool.Schema().Channels)
			expect.Equal(t, "the result", h.computeResult(), expected)
		}
	})
}
