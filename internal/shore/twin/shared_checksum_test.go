package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// applyShared applies one entry with the messages earlier, and then frames with one checksum, if they are verified.
func (f *fixture) applyShared(earlier []protocol.Message, frames ...protocol.Message) (isVerified bool) {
	f.t.Helper()
	var checksum codec.SharedChecksum
	var codes codec.CodeString
	bodies := slices.Clone(frames)
	for index := range bodies {
		bodies[index].Payload = checksum.AddFrame(frames[index].Payload)
		// The tests' devices start their high segment first.
		if frames[index].Segment.Number == 1 {
			codes.AddFrame(frames[index].Payload)
			bodies[index].Payload = nil
		}
	}
	readLink := func(verify protocol.FrameVerifier) ([]protocol.Message, []protocol.GatewayStatus) {
		if isVerified = verify(earlier, bodies, codes.Data, checksum.Value, false); isVerified {
			expect.Equal(f.t, "completed frames", bodies, frames)
			return slices.Concat(earlier, bodies), nil
		}
		return earlier, nil
	}
	output := f.applyInput(Input{ReadLink: readLink})
	expect.Equal(f.t, "rejected", output.Rejected, nil)
	// The log gets what a link without shared checksums would have delivered.
	logged := &f.log[len(f.log)-1]
	logged.ReadLink, logged.Messages = nil, earlier
	if isVerified {
		logged.Messages = slices.Concat(earlier, frames)
	}
	return isVerified
}

// sharingSite is a fixture whose devices, "a" first, each have a running high segment.
type sharingSite struct {
	*fixture
	segments []*testSegment
}

func newSharingSite(t *testing.T) sharingSite {
	s := sharingSite{fixture: newFixture(t, Options{Parallelism: 4})}
	for _, name := range []string{"a", "b", "c"} {
		s.segments = append(s.segments, s.addDevice(name).startSegment(schema.High, false))
	}
	s.save(s.encodeFrames()...)
	return s
}

// encodeFrames advances the time by 5 s, and returns each segment's frame of that time.
func (s sharingSite) encodeFrames() (frames []protocol.Message) {
	s.nowMs += 5000
	for _, segment := range s.segments {
		frames = append(frames, segment.encodeRange(s.nowMs-5000, s.nowMs)...)
	}
	return frames
}

func (s sharingSite) saveShared() {
	s.t.Helper()
	expect.Equal(s.t, "verified", s.applyShared(nil, s.encodeFrames()...), true)
}

// expectStateOfOwnChecksums compares the site with one that got the same frames with their own checksums.
func (s sharingSite) expectStateOfOwnChecksums() {
	s.t.Helper()
	other := newFixture(s.t, Options{})
	other.replayLog(s.log)
	expect.Equal(s.t, "Store", s.hashStore(), other.hashStore())
	expect.Equal(s.t, "snapshots are equal", slices.Equal(s.takeSnapshot(), other.takeSnapshot()), true)
}

func TestFramesWithASharedChecksumAreStoredLikeOthers(t *testing.T) {
	s := newSharingSite(t)
	for range 150 {
		// The predecessors are in the same entry.
		earlier := s.encodeFrames()
		expect.Equal(t, "verified", s.applyShared(earlier, s.encodeFrames()...), true)
		s.saveShared()
	}
	expect.Equal(t, "local repairs", s.site.GetStatus().LocalRepairs, 0)
	s.expectCompleteHistory(startMs, s.nowMs, 0.02)
	s.expectStateOfOwnChecksums()
}

func TestReplicaDivergenceUnderASharedChecksumIsRepairedLocally(t *testing.T) {
	s := newSharingSite(t)
	for round := range 4 {
		for s.saveShared(); round%2 == 1 && !s.site.devices[0].segments[0].span.IsFull(); {
			s.saveShared()
		}
		expect.NoError(t, s.site.InjectDivergence("a"), s.site.InjectDivergence("c"))
		s.saveShared()
		expect.Equal(t, "local repairs", s.site.GetStatus().LocalRepairs, uint64(round+1))
	}
	s.expectCompleteHistory(startMs, s.nowMs, 0.02)
	s.expectStateOfOwnChecksums()
}

// No stored frame follows the bad checkpoint, so only an earlier checkpoint shows that it is bad.
func TestSharedChecksumRepairsABadCheckpoint(t *testing.T) {
	s := newSharingSite(t)
	target := s.site.devices[0].segments[0]
	for !target.span.IsFull() {
		s.saveShared()
	}
	expect.NoError(t, s.site.InjectDivergence("a"))
	w := s.site.ingester.workers[0]
	w.closeSpan(s.site.devices[0], target)
	w.continueSpan(target, history.SpanID{Index: s.index + 1}, target.decoder)
	s.saveShared()
	expect.Equal(t, "local repairs", s.site.GetStatus().LocalRepairs, 1)
	s.expectCompleteHistory(startMs, s.nowMs, 0.02)
}

func TestDeviceDivergenceUnderASharedChecksumEndsOnlyItsSegment(t *testing.T) {
	for _, divergedIndexes := range [][]int{{0}, {2}, {0, 2}} {
		t.Run(fmt.Sprint(divergedIndexes), func(t *testing.T) {
			s := newSharingSite(t)
			s.saveShared()
			for _, index := range divergedIndexes {
				s.segments[index].encoder.InjectDivergence()
			}
			before, frames := s.getValue("b", "speed"), s.encodeFrames()
			expect.Equal(t, "verified", s.applyShared(nil, frames...), false)
			expect.Equal(t, "value", s.getValue("b", "speed"), before)
			s.expectStateOfOwnChecksums()

			var diverged []protocol.Message
			for _, index := range divergedIndexes {
				diverged = append(diverged, frames[index])
			}
			expect.Equal(t, "rejected", s.apply(frames...).Rejected, diverged)
			expect.Equal(t, "as-of", s.getValue("b", "speed").AsOfMs, s.nowMs-tickMs)
			expect.Equal(t, "local repairs", s.site.GetStatus().LocalRepairs, 0)
		})
	}
}

func TestSharedChecksumOfFramesThatAreNotNextIsRefused(t *testing.T) {
	s := newSharingSite(t)
	saved := s.encodeFrames()
	s.save(saved[0])
	next := s.encodeFrames()
	unknown := saved[1]
	unknown.Segment.Number++
	for name, frames := range map[string][]protocol.Message{
		"duplicate": saved, "gap": next, "unknown segment": {saved[2], unknown}, "frame twice": {saved[1], saved[1]},
	} {
		expect.Equal(t, name, s.applyShared(nil, frames...), false)
	}
	s.save(slices.Concat(saved, next)...)
	expect.Equal(t, "local repairs", s.site.GetStatus().LocalRepairs, 0)
	s.expectStateOfOwnChecksums()
}

func TestSharedFrameThatRefersToHighSurvivesACorruptReference(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	d := newReferringDevice(t, f)
	fromMs := f.nowMs
	for range 4 {
		f.save(d.encodeLowFrame(f))
	}
	expect.Equal(t, "verified", f.applyShared(nil, d.encodeLowFrame(f)), true)
	frame := d.encodeLowFrame(f)
	f.site.devices[0].findSegment(d.high.id).decoder = codec.NewDecoder(d.high.channels, d.high.id.Hash())
	expect.Equal(t, "verified with a corrupt reference", f.applyShared(nil, frame), true)
	expect.Equal(t, "local repairs", f.site.GetStatus().LocalRepairs, 1)
	samples, _ := f.readHistory("a", "temperature", fromMs, f.nowMs)
	expect.Equal(t, "sample count", int64(len(samples)), (f.nowMs-fromMs)/tickMs)
}

// BenchmarkRefusal measures the stall of a site whose block, of the size that 200 kbps give it, fails on every replica.
func BenchmarkRefusal(b *testing.B) {
	for priority, laneCount := range []int{50, 25} {
		b.Run(schema.Priority(priority).String(), func(b *testing.B) {
			f := newFarm(b, laneCount, Options{})
			f.run(15*time.Minute, 50)
			var frames []protocol.Message
			for lanes := range slices.Chunk(f.encodeFrames(8), schema.PriorityCount) {
				frames = append(frames, lanes[priority])
			}
			frames[0].Payload[len(frames[0].Payload)-1]++
			for b.Loop() {
				f.site.ingester.rebuilds.fruitlessCount = 0
				expect.Equal(b, "verified", f.applyShared(nil, frames...), false)
			}
		})
	}
}
