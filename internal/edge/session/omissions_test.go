package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// writeAlarm writes one sample of the channel "alarm", whose timestamp the device may refuse.
func (h *harness) writeAlarm(timeMs int64, quality schema.Quality, value schema.Value) {
	_ = h.sender.WriteAt(h.now, h.getWallMs(), timeMs, []schema.Quality{0, 0, quality, 0},
		[]schema.Value{0, 0, value, 0})
	h.collectOutput()
}

func TestSampleThatReturnsWithinOneTimestampIsANewReading(t *testing.T) {
	for _, between := range []schema.Quality{schema.Good, schema.SensorFault} {
		h := newHarness(t, 1)
		h.writeAlarm(epochMs, schema.Good, 1)
		h.writeAlarm(epochMs, schema.Good, 1)
		h.writeAlarm(epochMs, between, 0)
		h.writeAlarm(epochMs, schema.Good, 1)
		h.writeAlarm(epochMs, schema.Good, 1)
		reader := h.sender.spool.NewReader(schema.Normal)
		expect.Must(reader.Read(rangeset.Range{End: 5}, 5, new(schema.RowTable)))
		var taggedIndexes []uint64
		for _, tag := range reader.GetTags() {
			taggedIndexes = append(taggedIndexes, tag.Index)
		}
		expect.Equal(t, "tagged rows", taggedIndexes, []uint64{2, 3, 4})
	}
}

func TestFramesNameOnlyTheChannelWithARefusedSample(t *testing.T) {
	for name, test := range map[string]struct {
		offsetMs int64
		expected []rangeset.Set
	}{
		"backward": {-1000, []rangeset.Set{{{Start: 1, End: 2}}}},
		"future":   {60_000, []rangeset.Set{{{Start: 1, End: 2}}}},
		"copy":     {0, nil},
	} {
		h := newLiveHarness(t)
		h.write = nil
		h.run(time.Second)
		h.writeAlarm(h.getTrueMs(), schema.Good, 7)
		h.writeAlarm(h.getTrueMs()+test.offsetMs, schema.Good, 7)
		first := len(h.shore.Frames)
		h.write = h.writeAtTrueTime
		h.run(3 * time.Second)
		var named []rangeset.Set
		for _, frame := range h.shore.Frames[first:] {
			if len(frame.Omissions.Channels) > 0 {
				named = append(named, frame.Omissions.Channels)
			}
		}
		expect.Equal(t, name+": named channels", named, test.expected)
	}
}

func TestEveryResumedFrameAfterARefusalAdmitsOmissionsOfAllChannels(t *testing.T) {
	h := newLiveHarness(t)
	h.heartbeat.LinkUp = false
	h.run(3 * time.Second)
	h.write = nil
	h.writeAlarm(h.getTrueMs()+1, schema.Good, 7)
	h.writeAlarm(epochMs, schema.Good, 8)
	for range 5 {
		h.run(100 * time.Millisecond)
		expect.Must(h.writeAtTrueTime([]schema.Quality{0, schema.Good, 0, 0}, make([]schema.Value, len(testChannels))))
	}
	first := len(h.shore.Frames)
	h.heartbeat.LinkUp = true
	h.run(3 * time.Second)
	var mayOmitPower []bool
	for _, frame := range h.shore.Frames[first:] {
		if frame.Priority == schema.Normal && !frame.Backfill && frame.Skip != schema.SkipNone {
			mayOmitPower = append(mayOmitPower, frame.Omissions.MayInclude(0))
		}
	}
	expect.Equal(t, "the resumed frames may omit power", mayOmitPower, []bool{true, true})
}

// The new epoch lacks the frames that the lane has sent, and the as-of floor can keep any channel from resuming.
func TestLaneThatResumesInANewEpochWithoutANewRowAdmitsOmissions(t *testing.T) {
	h := newHarness(t, 1)
	h.shore.Epoch = 1
	h.connect()
	h.run(6 * time.Second)
	h.write = nil
	h.run(3 * time.Second)
	h.shore.Epoch = 2
	restored := h.shore.NewDirective(protocol.Directive{Status: protocol.OtherEpoch})
	expect.Equal(t, "whether the connection ends", h.sender.Handle(h.now, h.getWallMs(), restored) != nil, true)
	first := len(h.shore.Frames)
	h.connect()
	h.run(3 * time.Second)
	var mayOmitAlarm []bool
	for _, frame := range h.shore.Frames[first:] {
		if frame.Priority == schema.Normal && !frame.Backfill && len(frame.Times) > 0 {
			mayOmitAlarm = append(mayOmitAlarm, frame.Omissions.MayInclude(1))
		}
	}
	expect.Equal(t, "the resumed frames may omit alarm", mayOmitAlarm, []bool{true})
}
