package link_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// verifyFrames is the fixture's protocol.FrameVerifier. A frame from its stream's rejectSequence on fails.
func (f *fixture) verifyFrames(_, frames []protocol.Message, codes []byte, checksum uint32, _ bool) bool {
	var expected codec.SharedChecksum
	var expectedCodes codec.CodeString
	for _, frame := range frames {
		s := f.streams[frame.Segment]
		if s.rejectSequence > 0 && frame.Sequence >= s.rejectSequence {
			f.refusalCount++
			return false
		}
		body := expected.AddFrame(s.payloads[frame.Sequence])
		if s.class == link.High {
			expectedCodes.AddFrame(s.payloads[frame.Sequence])
		} else if !bytes.Equal(frame.Payload, body) {
			f.t.Fatalf("%v: the body of frame %d is wrong or out of order", s.id, frame.Sequence)
		}
	}
	expect.Equal(f.t, "shared checksum", checksum, expected.Value)
	expect.Equal(f.t, "codes", codes, expectedCodes.Data)
	for index, frame := range frames {
		frames[index].Payload = f.streams[frame.Segment].payloads[frame.Sequence]
	}
	f.sharedFrameCount += len(frames)
	return true
}

// newSharingFixture returns a fixture without loss, and 100 High streams that have saved a payload.
func newSharingFixture(t *testing.T) *fixture {
	f := newFixture(t, linkemu.Conditions{RateKbps: 1000, DelayMs: 300}, 1)
	for range 100 {
		f.write(f.openStream(link.High), 10)
	}
	f.run(10 * time.Second)
	// Copies would repair the losses that the tests make.
	f.shore.Kill(f.now, 2)
	f.run(5 * time.Second)
	return f
}

func (f *fixture) writeAll(streams []*stream, size int) {
	for _, s := range streams {
		// The body's last byte has an end mark in its middle.
		f.writePayload(s, slices.Concat(f.drawBytes(size-3), []byte{0x08}, f.drawBytes(codec.ChecksumSize)))
	}
}

// expectDelivered runs for duration, after which all payloads of streams must be delivered.
func (f *fixture) expectDelivered(streams []*stream, duration time.Duration) {
	f.t.Helper()
	f.run(duration)
	for _, s := range streams {
		expect.Equal(f.t, s.id.Device+"'s delivered count", s.deliveredCount, uint64(len(s.payloads)))
	}
}

func TestHighBlockCarriesOneChecksumAndNoIndexesOrLengths(t *testing.T) {
	f := newSharingFixture(t)
	f.writeAll(f.open, 10)
	logLength := len(f.shore.Log)
	f.expectDelivered(f.open, 400*time.Millisecond)
	expect.Equal(t, "shared frame count", f.sharedFrameCount, len(f.open))
	if size := len(f.shore.Log[logLength]); size > 100*60/8+30 {
		t.Errorf("the command of 100 codes of 60 bits has %d bytes, expected at most 780", size)
	}
}

func TestSharedBlockWaitsOneRepairForALostPredecessor(t *testing.T) {
	f := newSharingFixture(t)
	f.shore.SetConditions(f.now, linkemu.Conditions{RateKbps: 1000, DelayMs: 300, LossPercent: 100})
	f.writeAll(f.open[:10], 10)
	f.run(250 * time.Millisecond)
	f.shore.SetConditions(f.now, linkemu.Conditions{RateKbps: 1000, DelayMs: 300})
	f.writeAll(f.open, 10)
	f.run(500 * time.Millisecond)
	expect.Equal(t, "shared frame count before the repair", f.sharedFrameCount, 0)
	f.expectDelivered(f.open, 500*time.Millisecond)
	expect.Equal(t, "shared frame count", f.sharedFrameCount, 110)
}

func TestRefusedBlockCostsTheOtherFlowsOneRepair(t *testing.T) {
	f := newSharingFixture(t)
	f.open[0].rejectSequence = 1
	// The full form exceeds a packet.
	f.writeAll(f.open, 15)
	f.run(500 * time.Millisecond)
	f.writeAll(f.open, 15)
	f.expectDelivered(f.open[1:], 1200*time.Millisecond)
	expect.Equal(t, "refusal count", f.refusalCount, 1)
	f.run(3 * time.Second)
	f.expectSaved()
}

func TestSharedBlockDoesNotWaitForeverForAClosedFlow(t *testing.T) {
	f := newSharingFixture(t)
	f.shore.SetConditions(f.now, linkemu.Conditions{RateKbps: 1000, DelayMs: 300, LossPercent: 100})
	f.writeAll(f.open[:1], 10)
	f.run(250 * time.Millisecond)
	f.shore.SetConditions(f.now, linkemu.Conditions{RateKbps: 1000, DelayMs: 300})
	f.writeAll(f.open, 10)
	f.run(50 * time.Millisecond)
	f.open[0].flow.Close()
	f.expectDelivered(f.open[1:], 2*time.Second)
}
