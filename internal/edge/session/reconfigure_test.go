package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// editChannels applies edit to a copy of the sender's channel list, and gives the sender the result.
func (h *harness) editChannels(edit func(channels []schema.Channel) []schema.Channel) {
	h.sender.SetSchema(h.now, expect.Must(schema.New(edit(slices.Clone(h.sender.spool.Schema().Channels)))))
	h.collectOutput()
}

func halveBound(index int) func([]schema.Channel) []schema.Channel {
	return func(channels []schema.Channel) []schema.Channel {
		channels[index].Bound /= 2
		return channels
	}
}

// expectAllLive expects each reading from index first on in a live frame, and no skip in the frames from firstFrame on.
func (h *harness) expectAllLive(first, firstFrame int) {
	h.t.Helper()
	var timesMs [schema.PriorityCount][]int64
	for _, frame := range h.shore.Frames[firstFrame:] {
		if !frame.Backfill {
			timesMs[frame.Priority] = append(timesMs[frame.Priority], frame.Times...)
			expect.Equal(h.t, "skip", frame.Skip, schema.SkipNone)
		}
	}
	for _, written := range h.readings[first:] {
		if !slices.Contains(timesMs[written.channel.Priority], written.timeMs) {
			h.t.Fatalf("%+v is in no live frame", written)
		}
	}
}

func TestNewChannelListSkipsNoSampleAndKeepsUnchangedLanesFresh(t *testing.T) {
	for _, allocation := range []lan.Allocation{
		{}, {WaitsForRequest: true, MaxInterval: time.Second, RequestedSpan: time.Second},
	} {
		h := newLiveHarness(t)
		h.setAllocations(allocation)
		h.run(time.Second + 120*time.Millisecond)
		first, firstFrame := len(h.readings), len(h.shore.Frames)
		h.editChannels(halveBound(1))
		for range 400 {
			h.run(stepDuration)
			h.expectLagBelow("speed", time.Second)
		}
		h.expectComplete()
		h.expectAllLive(first, firstFrame)
		h.expectKeyframeCount(4)
		expect.Equal(t, "bound", h.shore.Live["power"].Bound, 0.5)
		expect.Equal(t, "run number", h.shore.LastRegister.BootCount, 1)
	}
}

func TestChangeOfTypeKeepsHighWithinItsLagLimit(t *testing.T) {
	h := newLiveHarness(t)
	h.editChannels(func(channels []schema.Channel) []schema.Channel {
		return append(channels, schema.Channel{Name: "state", Kind: schema.Int})
	})
	h.run(5 * time.Second)
	first, firstFrame := len(h.readings), len(h.shore.Frames)
	h.editChannels(func(channels []schema.Channel) []schema.Channel {
		channels[len(channels)-1].Kind = schema.Float
		return channels
	})
	for range 400 {
		h.run(stepDuration)
		// The harness has the whole round trip on the way up.
		h.expectLagBelow("speed", 2*time.Second+oneWayDelay)
	}
	h.expectComplete()
	h.expectAllLive(first, firstFrame)
}

func TestSampleOfAnOutageBecomesLiveUnderAnotherBound(t *testing.T) {
	h := newLiveHarness(t)
	h.heartbeat.LinkUp = false
	h.run(4 * time.Second)
	latestMs := h.getTrueMs()
	h.write = nil
	h.editChannels(halveBound(3))
	h.heartbeat.LinkUp = true
	h.run(10 * time.Second)
	expect.Equal(t, "time of the live value", h.shore.Live["oil"].TimeMs, latestMs)
}

func TestChangeOfTypeBeforeTheFirstMappingRefusesNoTimestamp(t *testing.T) {
	h := newHarness(t, 1)
	h.wallLeadMs, h.write = tenYearsMs, h.writeOnTimeline
	h.start(testChannels)
	h.run(time.Second)
	h.write = nil
	h.editChannels(func(channels []schema.Channel) []schema.Channel {
		channels[2].Kind = schema.Uint
		return channels[1:]
	})
	h.connect()
	h.run(3 * time.Second)
	h.editChannels(func([]schema.Channel) []schema.Channel { return testChannels })
	h.write = h.writeOnTimeline
	h.run(5 * time.Second)
	expect.Equal(t, "refused timestamps", h.sender.counters.RefusedTimestampCount, 0)
}

func TestTimestampsOfAChannelAscendAcrossItsRemoval(t *testing.T) {
	h := newLiveHarness(t)
	h.editChannels(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
	h.editChannels(func([]schema.Channel) []schema.Channel { return testChannels })
	err := h.sender.WriteAt(h.now, h.getWallMs(), h.getTrueMs()-1000, []schema.Quality{schema.Good, 3: schema.Absent},
		make([]schema.Value, len(testChannels)))
	expect.Equal(t, "whether the timestamp is refused", errors.Is(err, ErrTimestampBackward), true)
	h.run(5 * time.Second)
	h.expectLagBelow("speed", time.Second)
}

func TestRandomChannelListsLoseNoSample(t *testing.T) {
	for seed := range uint64(30) {
		h := newHarness(t, seed)
		h.connect()
		for range 20 {
			h.run(time.Duration(h.random.IntN(200)) * stepDuration)
			switch h.random.IntN(6) {
			case 0:
				h.heartbeat.LinkUp = !h.heartbeat.LinkUp
			case 1:
				h.connect()
			default:
				channels := slices.Clone(testChannels)
				channels[h.random.IntN(4)].Priority = schema.Priority(h.random.IntN(schema.PriorityCount))
				h.random.Shuffle(4, func(a, b int) { channels[a], channels[b] = channels[b], channels[a] })
				h.editChannels(func([]schema.Channel) []schema.Channel { return channels[h.random.IntN(2):] })
			}
		}
		// Each list that was never registered costs a rejection and an upload.
		h.heartbeat.LinkUp = true
		h.run(30 * time.Second)
		h.expectComplete()
		expect.Equal(t, "HasPendingLiveValue", h.sender.HasPendingLiveValue(h.sender.spool.EndIndex()), false)
		expect.Equal(t, "losses", h.shore.Lost, nil)
	}
}

func TestChannelThatForbidsDecimationSkipsNoSampleWhenItJoinsADecimatedLane(t *testing.T) {
	h := newLiveHarness(t)
	h.editChannels(func(channels []schema.Channel) []schema.Channel {
		channels[0].ForbidsDecimation = true
		return channels
	})
	// The gateway goes on asking for decimation after the second edit.
	h.hasCredit = false
	h.setAllocations(lan.Allocation{WaitsForRequest: true, MaxInterval: 8 * time.Second})
	requestFrames := func(count int) {
		for range count {
			h.run(time.Second)
			h.request(schema.High, lan.Step{}, lan.MaxDuration)
			h.request(schema.Normal, lan.Step{Decimated: true}, lan.MaxDuration)
			h.request(schema.Low, lan.Step{}, lan.MaxDuration)
		}
	}
	requestFrames(5)
	h.run(500 * time.Millisecond)
	expect.Equal(t, "decimated before the move", h.getLastFrame(schema.Normal).Decimated, true)
	first, firstFrame := len(h.readings), len(h.shore.Frames)
	h.editChannels(func(channels []schema.Channel) []schema.Channel {
		channels[0].Priority = schema.Normal
		return channels
	})
	requestFrames(5)
	h.write = nil
	requestFrames(3)
	expect.Equal(t, "decimated after the move", h.getLastFrame(schema.Normal).Decimated, false)
	h.expectAllLive(first, firstFrame)
}

// Shore applies what a lane's frame states to all earlier rows of that lane, also to those of an earlier channel list.
func TestLaneThatWasEmptyAtTheEndOfAnOutageStatesItsSkippedRows(t *testing.T) {
	h := newLiveHarness(t)
	original := slices.Clone(h.sender.spool.Schema().Channels)
	h.hasCredit, h.heartbeat.BackfillCredit, h.heartbeat.LinkUp = false, 0, false
	h.run(12 * time.Second)
	h.editChannels(func(channels []schema.Channel) []schema.Channel {
		for index := range channels {
			channels[index].Priority = min(channels[index].Priority, schema.Normal)
		}
		return channels
	})
	h.heartbeat.LinkUp = true
	h.run(5 * time.Second)
	expect.Equal(t, "whether Low has pending rows", len(h.sender.spool.GetPending(schema.Low)) > 0, true)
	first := len(h.shore.Frames)
	h.editChannels(func([]schema.Channel) []schema.Channel { return original })
	h.run(5 * time.Second)
	for _, frame := range h.shore.Frames[first:] {
		if frame.Priority == schema.Low && !frame.Backfill && len(frame.Times) > 0 {
			expect.Equal(t, "the skip of the lane's first frame", frame.Skip, schema.SkipInterruption)
			expect.Equal(t, "whether it may omit the lane's channel", frame.Omissions.MayInclude(0), true)
			return
		}
	}
	t.Error("the lane has no live frame with rows")
}
