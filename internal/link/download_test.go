package link_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *fixture) drawBytes(size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(f.random.Uint32())
	}
	return data
}

func (f *fixture) sendDirective(s *stream, payload []byte) {
	s.expectedDirective = payload
	f.shore.Demux.Send(protocol.Reply{Device: s.id.Device, Incarnation: s.id.Incarnation, Payload: payload})
}

func (f *fixture) haveDirectivesArrived() bool {
	return !slices.ContainsFunc(f.open, func(s *stream) bool { return !bytes.Equal(s.directive, s.expectedDirective) })
}

// runWithHighTraffic writes to a new High flow every 100 ms until isDone. It returns the time taken, and
// the longest time until a payload was reported saved.
func (f *fixture) runWithHighTraffic(timeout time.Duration, isDone func() bool) (elapsed, maxSaveTime time.Duration) {
	f.t.Helper()
	const interval = 100 * time.Millisecond
	high, start := f.openStream(link.High), f.now
	for !isDone() {
		if f.now-start > timeout {
			f.t.Fatalf("not done after %v", timeout)
		}
		f.write(high, 100)
		f.run(interval)
		maxSaveTime = max(maxSaveTime, time.Duration(uint64(len(high.payloads))-high.flow.GetFirstUnsaved())*interval)
	}
	return f.now - start, maxSaveTime
}

func (f *fixture) openControlStreams(count int) (streams []*stream) {
	for range count {
		streams = append(streams, f.openStream(link.Control))
	}
	f.run(10 * time.Second)
	f.expectSaved()
	return streams
}

// lossFreeSaveTime is a round trip, the commit, an acknowledgement interval and the resolution of the test.
const lossFreeSaveTime = 900 * time.Millisecond

func TestDirectivesNeverDelayAcknowledgements(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1)
	// 3 MB that do not compress take 12 s at half of the downlink.
	for _, s := range f.openControlStreams(600) {
		f.sendDirective(s, f.drawBytes(5000))
	}
	elapsed, maxSaveTime := f.runWithHighTraffic(18*time.Second, f.haveDirectivesArrived)
	if maxSaveTime > lossFreeSaveTime {
		t.Errorf("a payload took %v to be saved during %v of directives", maxSaveTime, elapsed)
	}
}

func TestDirectiveBytesFollowThePresentState(t *testing.T) {
	f := newFixture(t, linkemu.DefaultConditions(), 1)
	streams := f.openControlStreams(600)
	startBytes := f.shore.Downlink.GetCounters(f.now, 0).OfferedBytes
	// Each of 8 commands gives every device one more guard on each of 80 channels: 14 MB in all.
	var guards []byte
	for range 8 {
		guards = append(guards, f.drawBytes(80*8)...)
		for index, s := range streams {
			f.sendDirective(s, append(fmt.Append(nil, index), guards...))
		}
		f.run(link.PollInterval)
	}
	f.runWithHighTraffic(3*time.Second, f.haveDirectivesArrived)
	if size := f.shore.Downlink.GetCounters(f.now, 0).OfferedBytes - startBytes; size > 60_000 {
		t.Errorf("the downlink carried %d bytes for a state of %d bytes that every device shares", size, len(guards))
	}
	if size, limit := len(f.shore.Demux.AppendState(nil)), len(streams)*(len(guards)+100); size > limit {
		t.Errorf("the replicated state has %d bytes, expected at most %d", size, limit)
	}
}

func TestMassRejectionIsNeverReportedSaved(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300, LossPercent: 20}, 1)
	for index := range 6000 {
		s := f.openStream(link.Class(1 + index%4))
		s.rejectSequence = uint64(min(index%10, 1))
		f.write(s, 10)
		f.write(s, 10)
	}
	f.run(20 * time.Second)
	f.expectSaved()
}

func TestObjectYieldsToAcknowledgementsAndDirectives(t *testing.T) {
	for _, test := range []struct {
		name                     string
		uplinkKbps, downlinkKbps float64
		timeout                  time.Duration
	}{
		{"fast link", 4000, 4000, 6 * time.Second},
		{"slow link", 100, 100, 85 * time.Second},
		{"slow downlink", 4000, 256, 36 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, linkemu.Conditions{RateKbps: test.uplinkKbps, DelayMs: 300}, 1)
			f.shore.Downlink.SetConditions(0, linkemu.Conditions{RateKbps: test.downlinkKbps, DelayMs: 300})
			control, expected := f.openControlStreams(1)[0], f.drawBytes(400_000)
			f.shore.Demux.SetObjectSource(func(name string) ([]byte, bool) { return expected, name == "model" })
			var object []byte
			expect.Must(f.sender.FetchObject("model", func(data []byte) { object = data }))
			var directiveTime, maxDirectiveTime time.Duration
			elapsed, maxSaveTime := f.runWithHighTraffic(test.timeout, func() bool {
				if f.haveDirectivesArrived() {
					directiveTime = f.now
					f.sendDirective(control, f.drawBytes(20))
				}
				maxDirectiveTime = max(maxDirectiveTime, f.now-directiveTime)
				return object != nil
			})
			t.Log(elapsed, maxSaveTime, maxDirectiveTime)
			// A downlink that is slower than the uplink is found by a queue, which lasts for a round trip.
			limit := lossFreeSaveTime
			if test.downlinkKbps < test.uplinkKbps {
				limit += linkemu.DefaultQueueMs * time.Millisecond
			}
			if !bytes.Equal(object, expected) || maxSaveTime > limit || maxDirectiveTime > limit {
				t.Errorf("%d bytes took %v; a payload took %v and a directive %v, expected at most %v",
					len(object), elapsed, maxSaveTime, maxDirectiveTime, limit)
			}
		})
	}
}

func TestObjectArrivesThroughLossAndReplicaFailures(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 400, DelayMs: 300, LossPercent: 10, ReorderPercent: 5}, 1)
	expected := f.drawBytes(400_000)
	var objects [][]byte
	handle := func(object []byte) { objects = append(objects, object) }
	cancel := expect.Must(f.sender.FetchObject("absent", handle))
	expect.Must(f.sender.FetchObject("model", handle))
	f.shore.Demux.SetObjectSource(func(name string) ([]byte, bool) { return expected, name == "model" })
	f.run(3 * time.Second)
	cancel()
	for replica := range linksim.ReplicaCount {
		f.run(4 * time.Second)
		f.shore.Kill(f.now, replica)
		f.run(4 * time.Second)
		f.shore.Restart(replica)
	}
	f.run(30 * time.Second)
	if len(objects) != 1 || !bytes.Equal(objects[0], expected) {
		t.Errorf("%d objects arrived, expected the model once", len(objects))
	}
}

// The model alone takes about 70 s.
func TestUrgentObjectSuspendsAnother(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 100, DelayMs: 300, LossPercent: 1}, 1)
	expected := map[string][]byte{"model": f.drawBytes(400_000), "a": f.drawBytes(5000), "b": f.drawBytes(5000)}
	f.shore.Demux.SetObjectSource(func(name string) ([]byte, bool) { return expected[name], true })
	var names []string
	newHandler := func(name string) func([]byte) {
		return func(object []byte) {
			expect.Equal(t, name+" is intact", bytes.Equal(object, expected[name]), true)
			names = append(names, name)
		}
	}
	expect.Must(f.sender.FetchObject("model", newHandler("model")))
	f.run(40 * time.Second)
	expect.Must(f.sender.FetchUrgentObject("a", newHandler("a")))
	expect.Must(f.sender.FetchUrgentObject("b", newHandler("b")))
	f.run(10 * time.Second)
	expect.Equal(t, "objects after 50 s", names, []string{"a", "b"})
	f.run(45 * time.Second)
	expect.Equal(t, "objects after 95 s", names, []string{"a", "b", "model"})
}

// At half of the link's rate the object takes 36 s.
func TestJitterDoesNotThrottleAnObject(t *testing.T) {
	var slowSeeds []uint64
	for seed := range uint64(4) {
		f := newFixture(t, linkemu.Conditions{RateKbps: 187, DelayMs: 100, JitterMs: 300, LossPercent: 5}, seed)
		expected := f.drawBytes(400_000)
		f.shore.Demux.SetObjectSource(func(string) ([]byte, bool) { return expected, true })
		var object []byte
		expect.Must(f.sender.FetchObject("model", func(data []byte) { object = data }))
		f.run(3 * time.Minute)
		if object == nil {
			slowSeeds = append(slowSeeds, seed)
			continue
		}
		expect.Equal(t, "object is intact", bytes.Equal(object, expected), true)
	}
	if len(slowSeeds) > 0 {
		t.Errorf("with the seeds %v the object has not arrived after 3 minutes", slowSeeds)
	}
}

func TestStallIsReportedWithoutTheLog(t *testing.T) {
	f := newFixture(t, linkemu.DefaultConditions(), 1)
	for _, isStalled := range []bool{false, true, false} {
		f.shore.DropsProposals = isStalled
		for range send.StallTimeout/time.Second + 5 {
			f.sender.SendStatus(protocol.GatewayStatus{})
			f.run(time.Second)
		}
		expect.Equal(t, "the gateway's verdict", f.sender.IsStalled(), isStalled)
		expect.Equal(t, "shore's verdict", f.shore.IsStalled(f.now, 0), isStalled)
	}
}

func TestBacklogOfHighIsNoStall(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 100, DelayMs: 300}, 1)
	high := f.openStream(link.High)
	f.run(2 * time.Second)
	// Small payloads leave no room for a report at the end of a packet.
	for range 8000 {
		f.write(high, 24)
	}
	for range send.StallTimeout/time.Second + 3 {
		f.sender.SendStatus(protocol.GatewayStatus{})
		f.run(time.Second)
		expect.Equal(t, "the link is stalled", f.sender.IsStalled(), false)
	}
}

func TestLateDirectiveDoesNotReachTheNextFlowOfItsHandle(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 400, DelayMs: 300}, 1)
	streams := f.openControlStreams(2)
	// The large directive delays the batch until the first flow's handle has been used again.
	f.sendDirective(streams[0], []byte("for the closed flow"))
	f.sendDirective(streams[1], f.drawBytes(200_000))
	f.run(time.Second)
	streams[0].flow.Close()
	f.open = f.open[1:]
	f.run(3 * time.Second)
	f.openStream(link.Control)
	f.run(20 * time.Second)
	f.expectSaved()
}
