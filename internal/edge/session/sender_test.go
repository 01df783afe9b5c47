package session

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

func TestP3EveryReadingIsSavedThroughRandomFaults(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHarness(t, seed)
			h.connect()
			for range 25 {
				injectRandomFault(h)
				h.run(time.Duration(h.random.ExpFloat64()*300) * stepDuration)
			}
			h.expectComplete()
			if len(h.shore.Lost) > 0 {
				t.Errorf("ranges %v were reported as lost", h.shore.Lost)
			}
		})
	}
}

func injectRandomFault(h *harness) {
	switch h.random.IntN(9) {
	case 0:
		h.heartbeat.LinkUp = !h.heartbeat.LinkUp
	case 1:
		h.connect()
	case 2:
		channels := slices.Clone(testChannels[:2+h.random.IntN(3)])
		channels[1].Priority = schema.Priority(h.random.IntN(schema.PriorityCount))
		h.start(channels)
		h.connect()
	case 3:
		h.sender.InjectDivergence()
	case 4:
		h.hasCredit = !h.hasCredit
	case 5:
		h.heartbeat.LinkUp = true
	default:
		h.heartbeat.Allocations[h.random.IntN(schema.PriorityCount)] = lan.Allocation{
			Step: lan.Step{
				Level: uint8(h.random.IntN(3)), Decimated: h.random.IntN(4) == 0, Shed: h.random.IntN(4) == 0,
			},
			WaitsForRequest: h.random.IntN(4) > 0,
			RequestedSpan:   time.Duration(h.random.IntN(4)) * 100 * time.Millisecond,
		}
	}
}

func TestGatewaySwitchContinuesSegmentsWithoutAGap(t *testing.T) {
	h := newLiveHarness(t)
	first := len(h.shore.Frames)
	h.connection = nil
	h.run(minHeartbeatTimeout)
	h.sender.Disconnect(h.now)
	h.run(500 * time.Millisecond)
	h.connect()
	h.run(time.Second)
	h.expectLagBelow("speed", 750*time.Millisecond)
	h.expectComplete()
	h.expectKeyframeCount(3)
	if h.countBackfillRows(first) != 0 {
		t.Errorf("%d rows were backfilled, expected none", h.countBackfillRows(first))
	}
}

func TestOutageResumesWithTheLatestSamples(t *testing.T) {
	for outage, expectedKeyframeCount := range map[time.Duration]uint64{
		6 * time.Second: 3, 11 * time.Second: 5, 10*time.Minute + time.Second: 5,
	} {
		h := newLiveHarness(t)
		h.heartbeat.LinkUp = false
		h.run(outage)
		h.heartbeat.LinkUp, h.sentFrames = true, nil
		h.run(700 * time.Millisecond)
		if first := h.sentFrames[0]; first.Class != lan.ClassHigh || first.RowCount != 1 {
			t.Errorf("the first frame after %v is %+v, expected one high row", outage, first)
		}
		h.expectLagBelow("speed", 750*time.Millisecond)
		h.expectLagBelow("oil", 5*time.Second)
		h.expectKeyframeCount(expectedKeyframeCount)
		h.expectComplete()
	}
}

func TestDivergenceCostsOneKeyframe(t *testing.T) {
	h := newLiveHarness(t)
	h.sender.InjectDivergence()
	h.run(1500 * time.Millisecond)
	h.expectLagBelow("speed", 750*time.Millisecond)
	h.expectKeyframeCount(4)
	h.expectComplete()
}

func TestP5SheddingAndWideningTravelInFrames(t *testing.T) {
	h := newLiveHarness(t)
	h.setAllocations(lan.Allocation{Step: lan.Step{Level: 3}, Reason: schema.ReasonOverload, Decision: 8})
	h.heartbeat.Allocations[schema.Low].Shed, h.hasCredit = true, false
	h.run(time.Second)
	if high := h.getLastFrame(schema.High); high.Level != 2 || high.Decision != 8 ||
		high.Reason != schema.ReasonOverload {
		t.Errorf("high frame %+v, expected its top level 2 and decision 8", high)
	}
	if low := h.getLastFrame(schema.Low); !low.Shed || len(low.Times) != 0 {
		t.Errorf("low frame %+v, expected an empty shed frame at once", low)
	}
	h.run(10 * time.Second)
	h.setAllocations(lan.Allocation{Reason: schema.ReasonRecovery, Decision: 9})
	h.run(time.Second)
	if low := h.getLastFrame(schema.Low); low.Shed || low.Decision != 9 {
		t.Errorf("low frame %+v, expected it to resume with decision 9", low)
	}
	h.expectLagBelow("oil", 5*time.Second)
	h.expectKeyframeCount(3)
	h.expectComplete()
}

func TestBackfillKeepsOneSegmentAndStaysWithinCredit(t *testing.T) {
	h := newHarness(t, 1)
	h.run(time.Hour)
	h.hasCredit = false
	h.connect()
	h.run(3 * time.Second)
	segmentNumber := h.sender.lastSegmentNumber
	for range 3 {
		h.heartbeat.BackfillCredit += 1000
		h.run(time.Minute)
	}
	if sent := h.connection.BackfillBytes; sent < 3000 || sent > 3000+2*backfillFrameSize ||
		h.sender.lastSegmentNumber != segmentNumber+1 {
		t.Errorf("%d bytes in %d segments, expected 3000 plus at most a frame, in one", sent,
			h.sender.lastSegmentNumber-segmentNumber)
	}
	h.expectComplete()
}

func TestFullSpoolIsReportedWhileLiveDataFlows(t *testing.T) {
	h := newHarness(t, 1)
	h.options.MaxBytes = spool.MinMaxBytes
	h.start(testChannels)
	h.heartbeat.Allocations[schema.Normal].Shed, h.hasCredit = true, false
	h.connect()
	h.run(5 * time.Minute)
	h.expectLagBelow("speed", 750*time.Millisecond)
	h.expectComplete()
	if len(h.shore.Lost) == 0 || h.connection.Status.SpoolLost == 0 ||
		h.isReportedLost(epochMs+250_000) {
		t.Errorf("lost ranges %v, status %+v; expected the oldest rows only", h.shore.Lost, h.connection.Status)
	}
}

func TestRefusedDeviceSendsNoFrameAndRetries(t *testing.T) {
	h := newHarness(t, 1)
	h.shore.Refusal = "name is in use"
	h.connect()
	h.run(5 * time.Second)
	if status := h.sender.GetStatus(h.now); !strings.Contains(status.Refusal, "name is in use") ||
		len(h.shore.Frames) != 0 {
		t.Fatalf("status %+v and %d frames, expected a refusal and none", status, len(h.shore.Frames))
	}
	h.shore.Refusal = ""
	h.run(3500 * time.Millisecond)
	h.expectLagBelow("speed", 750*time.Millisecond)
	if h.sender.GetRefusal() != "" {
		t.Errorf("refusal %q is left", h.sender.GetRefusal())
	}
	h.expectComplete()
}

func TestRejectedControlSegmentStartsANewIncarnation(t *testing.T) {
	h := newLiveHarness(t)
	if err := h.sender.Handle(h.now, h.getWallMs(), &lan.Reject{Segment: protocol.ControlSegment}); err == nil {
		t.Fatal("Handle() = nil, expected an error that ends the connection")
	}
	h.connect()
	h.run(2 * time.Second)
	h.expectLagBelow("speed", 750*time.Millisecond)
	h.expectComplete()
}

func TestOverridesApplyAtOnceAndLeasesExpire(t *testing.T) {
	h := newLiveHarness(t)
	h.setAllocations(lan.Allocation{WaitsForRequest: true})
	h.heartbeat.LeasesAllowed = true
	h.run(100 * time.Millisecond)
	outdated := h.shore.NewDirective(protocol.Directive{})
	h.deliver(h.shore.NewDirective(protocol.Directive{Controls: []protocol.ChannelControl{
		{Channel: 3, Guards: []float64{2, math.NaN(), 1}, LeaseBound: 0.01, LeaseExpiryMs: h.getTrueMs() + 5000},
		{Channel: 2, Guards: []float64{1}}, {Channel: 99, Guards: []float64{1}},
	}}))
	h.deliver(outdated)
	for _, step := range []struct {
		isAllowed  bool
		duration   time.Duration
		leaseBound float64
	}{
		{true, 650 * time.Millisecond, 0.01}, {false, time.Second, 0}, {true, time.Second, 0.01},
		{true, 4 * time.Second, 0},
	} {
		h.heartbeat.LeasesAllowed = step.isAllowed
		h.run(step.duration)
		expected := []schema.Override{{LeaseBound: step.leaseBound, Guards: []float64{1, 2}}}
		if actual := h.getLastFrame(schema.Low).Overrides; !equalOverrides(actual, expected) {
			t.Fatalf("at %v the overrides are %+v, expected %+v", h.now, actual, expected)
		}
	}
}

func TestNonFiniteValuesAreSensorFaults(t *testing.T) {
	h := newLiveHarness(t)
	h.write = nil
	var actual []schema.Quality
	for _, value := range []float64{5, math.NaN(), math.Inf(1), 5} {
		h.run(100 * time.Millisecond)
		_, err := h.writeAtTrueTime([]schema.Quality{schema.Good, 0, 0, 0},
			[]schema.Value{schema.FloatValue(value), 0, 0, 0})
		h.check(err)
		h.collectOutput()
		h.run(time.Second)
		actual = append(actual, h.shore.Live["speed"].Quality)
	}
	if !slices.Equal(actual, []schema.Quality{schema.Good, schema.SensorFault, schema.SensorFault, schema.Good}) {
		t.Errorf("qualities are %v", actual)
	}
	if _, err := h.writeAtTrueTime([]schema.Quality{9, 0, 0, 0},
		make([]schema.Value, 4)); !errors.Is(err, ErrInvalidRow) {
		t.Errorf("write of quality 9 = %v, expected ErrInvalidRow", err)
	}
}

// FuzzHandle gives a live sender arbitrary messages. It must not panic.
func FuzzHandle(f *testing.F) {
	f.Add(lan.Append(nil,
		&lan.Heartbeat{
			ClusterTimeLowerMs: 1 << 49, LinkUp: true, BackfillCredit: 1,
			Saved: []lan.Saved{{Segment: 1, NextSequence: 1 << 60}},
		}))
	f.Add(lan.Append(nil, &lan.Reject{Segment: 2}))
	f.Add(lan.Append(nil,
		&lan.Directive{
			Payload: (&protocol.Directive{
				Revision: 99, Controls: []protocol.ChannelControl{{Guards: []float64{1}, LeaseBound: 1e-320}},
			}).Append(nil),
		}))
	f.Fuzz(func(t *testing.T, data []byte) {
		h := newLiveHarness(t)
		for message, rest, err := new(lan.Decoder).Decode(
			data); err == nil; message, rest, err = new(lan.Decoder).Decode(rest) {
			_ = h.sender.Handle(h.now, h.getWallMs(), message)
			h.now += stepDuration
			if _, err := h.writeOnTimeline([]schema.Quality{1, 1, 1, 1}, make([]schema.Value, 4)); errors.Is(err,
				ErrInvalidRow) {
				t.Fatal(err)
			}
			h.sender.Poll(h.now)
			h.sender.SendBackfill(h.now)
		}
	})
}

// BenchmarkWriteAt spools a row of 80 channels in memory and sends it in three frames.
func BenchmarkWriteAt(b *testing.B) {
	channels := make([]schema.Channel, 80)
	qualities, values := make([]schema.Quality, len(channels)), make([]schema.Value, len(channels))
	for index := range channels {
		channels[index] = schema.Channel{
			Name: fmt.Sprint(index), Bound: 1, MaxBound: 1, Priority: schema.Priority(index % 3),
		}
		qualities[index] = schema.Good
	}
	h := newHarness(b, 1)
	h.start(channels)
	h.connect()
	h.run(3 * time.Second)
	heartbeat := h.heartbeat
	b.ReportAllocs()
	for b.Loop() {
		h.now += 100 * time.Millisecond
		heartbeat.ClusterTimeLowerMs, heartbeat.Saved = h.getTrueMs(), heartbeat.Saved[:0]
		for lane := range h.sender.lanes {
			live := h.sender.lanes[lane].live
			heartbeat.Saved = append(heartbeat.Saved, lan.Saved{Segment: live.number, NextSequence: live.nextSequence})
		}
		_, err := h.writeAtTrueTime(qualities, values)
		if err = errors.Join(err, h.sender.Handle(h.now, h.getWallMs(), &heartbeat)); h.now%time.Second == 0 {
			err = errors.Join(err, h.sender.spool.PrepareSync(h.now).Run())
		}
		h.sender.TakeOutput()
		if err != nil {
			b.Fatal(err)
		}
	}
}
