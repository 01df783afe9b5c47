package session

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// listSkips returns what the frames of the high lane state, from index first of shore's frames on. It fails if a
// frame follows a skip without stating it, or if backfill does not repeat the rows of one that does.
func (h *harness) listSkips(first int) (skips []schema.Skip) {
	h.t.Helper()
	var writtenMs, backfilledMs []int64
	for _, written := range h.readings {
		if written.channel.Priority == schema.High {
			writtenMs = append(writtenMs, written.timeMs)
		}
	}
	for _, frame := range h.shore.Frames {
		if frame.Priority == schema.High && frame.Backfill {
			backfilledMs = append(backfilledMs, frame.Times...)
		}
	}
	nextIndex := 0
	for index, frame := range h.shore.Frames {
		if frame.Priority != schema.High || frame.Backfill {
			continue
		}
		if frame.Skip != schema.SkipNone && index >= first {
			skips = append(skips, frame.Skip)
		}
		for _, timeMs := range frame.Times {
			rowIndex := slices.Index(writtenMs, timeMs)
			if rowIndex > nextIndex && frame.Skip == schema.SkipNone && !frame.Decimated {
				h.t.Fatalf("frame %d follows %d skipped rows and states no skip", index, rowIndex-nextIndex)
			}
			if frame.Skip != schema.SkipNone && !slices.Contains(backfilledMs, timeMs) {
				h.t.Fatalf("backfill does not repeat the row at %d of frame %d, which states a skip", timeMs, index)
			}
			nextIndex = max(nextIndex, rowIndex+1)
		}
	}
	return skips
}

func (h *harness) cutLink(duration time.Duration) {
	h.heartbeat.LinkUp = false
	h.run(duration)
	h.heartbeat.LinkUp = true
}

func (h *harness) allocateFor(allocation lan.Allocation, duration time.Duration) {
	h.setAllocations(allocation)
	h.run(duration)
	h.setAllocations(lan.Allocation{})
}

func TestFrameStatesTheSkipBeforeIt(t *testing.T) {
	interruption := []schema.Skip{schema.SkipInterruption}
	for name, test := range map[string]struct {
		inject   func(h *harness)
		expected []schema.Skip
	}{
		"outage within holdTime":           {func(h *harness) { h.cutLink(500 * time.Millisecond) }, nil},
		"short outage":                     {func(h *harness) { h.cutLink(1200 * time.Millisecond) }, interruption},
		"outage beyond outageFrameTimeout": {func(h *harness) { h.cutLink(12 * time.Second) }, interruption},
		"change of gateway":                {(*harness).connect, nil},
		"shedding": {func(h *harness) {
			h.allocateFor(lan.Allocation{Step: lan.Step{Shed: true}}, 3*time.Second)
		}, []schema.Skip{schema.SkipShedding}},
		"restart that is ready before its first row": {func(h *harness) {
			h.start(testChannels)
			h.connect()
			h.write = nil
			h.run(3 * time.Second)
			h.write = h.writeAtTrueTime
		}, interruption},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLiveHarness(t)
			first := len(h.shore.Frames)
			test.inject(h)
			h.run(3 * time.Second)
			h.expectComplete()
			expect.Equal(t, "skips", h.listSkips(first), test.expected)
		})
	}
}

func TestNoSkipIsUnstatedUnderRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		h, random := newHarness(t, seed), rand.New(rand.NewPCG(seed, 2))
		h.connect()
		for range 12 {
			duration := time.Duration(random.IntN(300)) * stepDuration
			switch random.IntN(4) {
			case 0:
				h.cutLink(duration)
			case 1:
				h.allocateFor(lan.Allocation{Step: lan.Step{Shed: true}}, duration)
			case 2:
				h.allocateFor(lan.Allocation{WaitsForRequest: true}, duration)
			case 3:
				h.connect()
				h.run(duration)
			}
		}
		h.expectComplete()
		h.listSkips(0)
	}
}

func TestBackfillDoesNotPassAnUnsavedLiveRow(t *testing.T) {
	h := newLiveHarness(t)
	h.cutLink(1500 * time.Millisecond)
	// The frames from before the outage are still unsaved when the device is ready again.
	h.uplink = nil
	h.connection.Status.BackfillPending = 1
	sentBytes := h.sender.backfillSent
	h.run(200 * time.Millisecond)
	expect.Equal(t, "backfill bytes", h.sender.backfillSent, sentBytes)
}

func TestBackfillFrameStatesALossThatShoreHasNotSaved(t *testing.T) {
	h := newLiveHarness(t)
	h.heartbeat.LinkUp = false
	h.run(5 * time.Second)
	// The damage takes one row from among those that wait for backfill.
	directory := spooltest.NewDirectory(h.fs, "")
	for name, size := range expect.Must(directory.List()) {
		if data := make([]byte, size); strings.HasSuffix(name, ".spool") {
			expect.Must(directory.ReadAt(name, data, 0))
			data[bytes.Index(data, wire.AppendUint64(nil, uint64(h.readings[len(h.readings)-60].value)))] ^= 1
			h.check(directory.Overwrite(name, data, 0, true))
		}
	}
	lostMs := h.readings[len(h.readings)-60].timeMs
	index := (lostMs - h.readings[0].timeMs) / 100
	h.expectComplete()
	var lost []int64
	for _, stated := range h.shore.Lost {
		lost = append(lost, int64(stated.Start), int64(stated.GetRows().End), stated.MinMs, stated.MaxMs)
	}
	expect.Equal(t, "indexes and times of the losses", lost, []int64{index, index + 1, lostMs - 100, lostMs + 100})
	for _, frame := range h.shore.Frames {
		if frame.Backfill && frame.Priority == schema.High {
			expect.Equal(t, "whether the frame states a skip", frame.Skip != schema.SkipNone,
				frame.Times[0] == lostMs+100)
			expect.Equal(t, "whether it spans the loss", frame.Times[0] < lostMs && slices.Max(frame.Times) > lostMs,
				false)
		}
	}
}

func TestRestartIsReportedUnlessTheSpoolWasClosed(t *testing.T) {
	h := newLiveHarness(t)
	for _, expected := range []protocol.RunEnd{protocol.RunClosed, protocol.RunInterrupted, protocol.RunClosed} {
		if expected == protocol.RunClosed {
			h.check(h.sender.spool.Close(h.now))
		}
		h.start(testChannels)
		h.connect()
		h.run(3 * time.Second)
		runs := h.shore.LastRegister.Runs
		expect.Equal(t, "end of the previous run", runs[len(runs)-1].ParentEnd, expected)
	}
}

func TestEveryCrashOfAnOutageIsReported(t *testing.T) {
	const crashCount = 100
	h := newHarness(t, 1)
	for range crashCount {
		h.run(time.Second)
		h.start(testChannels)
	}
	h.connect()
	h.run(3 * time.Second)
	expect.Equal(t, "run count", len(h.shore.LastRegister.Runs), crashCount+1)
	for _, run := range h.shore.LastRegister.Runs {
		expect.Equal(t, "end of the previous run", run.ParentEnd, protocol.RunInterrupted)
	}
}

func TestBackfillWaitsForTheSamplesThatALaneResumesWith(t *testing.T) {
	h := newLiveHarness(t)
	h.setAllocations(lan.Allocation{WaitsForRequest: true})
	h.cutLink(1500 * time.Millisecond)
	first := len(h.shore.Frames)
	h.run(3 * time.Second)
	expect.Equal(t, "backfilled rows before the first request", h.countBackfillRows(first), 0)
	h.expectComplete()
}
