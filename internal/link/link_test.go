package link_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// stream is a segment with what was written to it and what came back.
type stream struct {
	id             protocol.SegmentID
	class          link.Class
	flow           *send.Flow
	payloads       [][]byte
	deliveredCount uint64
	// rejectSequence, if not 0, is the payload that the twin cannot decode.
	rejectSequence uint64
	isRejected     bool
	// directive is the last that arrived, and expectedDirective the last that shore sent.
	directive, expectedDirective []byte
}

func (s *stream) HandleRejection(*send.Flow) { s.isRejected = true }

func (s *stream) HandleDirective(payload []byte) {
	s.directive = bytes.Clone(payload)
}

// fixture checks at every step that delivery is exact and in order, and that it precedes "saved".
type fixture struct {
	t            *testing.T
	now          time.Duration
	random       *rand.Rand
	sender       *send.Sender
	shore        *linksim.Shore
	streams      map[protocol.SegmentID]*stream
	open         []*stream
	restartCount int
	restartCause error
	// These count the frames that verifyFrames has accepted, and its refusals.
	sharedFrameCount, refusalCount int
	lastDatagrams                  [linksim.ReplicaCount][]byte
	// dropsPacket, unless it is nil, selects packets that the uplink loses.
	dropsPacket func(packet []byte) bool
	// dropsPart makes the downlink lose the parts of downloads.
	dropsPart bool
}

func newFixture(t *testing.T, conditions linkemu.Conditions, seed uint64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), streams: map[protocol.SegmentID]*stream{}}
	f.sender = send.NewSender(send.SenderOptions{
		RateKbps: int(conditions.RateKbps), LagLimits: schema.DefaultLagLimits(),
	})
	f.sender.SetDeviceCount(f.now, 1)
	f.shore = linksim.NewShore(conditions, seed, f.deliver)
	f.shore.VerifyFrames = f.verifyFrames
	f.shore.AddGateway(f)
	return f
}

func (f *fixture) SetReplicaConnected(index int, isConnected bool) {
	f.sender.SetPathConnected(index, isConnected)
}

func (f *fixture) HandleDatagram(now time.Duration, index int, datagram []byte) error {
	if f.dropsPart && link.IsPart(datagram) {
		return nil
	}
	f.lastDatagrams[index] = datagram
	err := f.sender.HandleDatagram(now, index, datagram)
	if errors.Is(err, send.ErrSessionDropped) {
		f.restartCount, f.restartCause = f.restartCount+1, err
		return nil
	}
	return err
}

func (f *fixture) deliver(message protocol.Message) {
	s := f.streams[message.Segment]
	if s.rejectSequence > 0 && message.Sequence >= s.rejectSequence {
		f.shore.Demux.Reject(message)
		return
	}
	if message.Sequence != s.deliveredCount || !bytes.Equal(message.Payload, s.payloads[message.Sequence]) {
		f.t.Fatalf("%v: payload %d is wrong or out of order; expected %d", s.id, message.Sequence, s.deliveredCount)
	}
	s.deliveredCount++
}

func (f *fixture) openStream(class link.Class) *stream {
	id := protocol.SegmentID{Device: fmt.Sprint("device", len(f.streams)), Incarnation: f.random.Uint64()}
	// A lane belongs to the device of an open control stream, if there is one.
	for _, other := range f.open {
		if class != link.Control && other.class == link.Control {
			id = other.id
			id.Number = uint32(len(f.streams))
		}
	}
	s := &stream{class: class, id: id}
	flow, err := f.sender.OpenFlow(f.now, class, s.id, 0, s)
	if err != nil {
		f.t.Fatal(err)
	}
	s.flow, f.streams[s.id] = flow, s
	f.open = append(f.open, s)
	return s
}

func (f *fixture) write(s *stream, size int) { f.writePayload(s, f.drawBytes(size)) }

func (f *fixture) writePayload(s *stream, payload []byte) {
	s.payloads = append(s.payloads, payload)
	if err := s.flow.WriteShared(f.now, payload); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) run(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += link.PollInterval {
		if err := f.shore.Step(f.now); err != nil {
			f.t.Fatal(err)
		}
		f.sender.Poll(f.now, func(path int, packet []byte) {
			if len(packet) > link.MaxPacketSize {
				f.t.Fatalf("packet has %d bytes", len(packet))
			}
			if f.dropsPacket == nil || !f.dropsPacket(packet) {
				f.shore.Send(f.now, 0, path, packet)
			}
		})
		for _, s := range f.open {
			if saved := s.flow.GetFirstUnsaved(); saved > s.deliveredCount {
				f.t.Fatalf("%v: %d payloads are reported saved, but %d were delivered", s.id, saved, s.deliveredCount)
			}
		}
		clusterTime, _ := f.sender.GetClusterTime(f.now)
		if lowerMs := clusterTime.Lower.Milliseconds(); lowerMs > linksim.StartTimeMs+f.now.Milliseconds() {
			f.t.Fatalf("the lower bound %d of cluster time is in the future at %v", lowerMs, f.now)
		}
	}
}

func (f *fixture) expectSaved() {
	f.t.Helper()
	if !f.haveDirectivesArrived() {
		f.t.Error("a device lacks its last directive, or has another's")
	}
	for _, s := range f.open {
		if mustReject := s.rejectSequence > 0 &&
			s.rejectSequence < uint64(len(s.payloads)); mustReject != s.isRejected {
			f.t.Errorf("%v: rejected is %v, expected %v", s.id, s.isRejected, mustReject)
		} else if !mustReject && s.flow.GetFirstUnsaved() != uint64(len(s.payloads)) {
			f.t.Errorf("%v: %d of %d payloads are saved", s.id, s.flow.GetFirstUnsaved(), len(s.payloads))
		}
	}
}

// applyRandomAction writes, opens or closes a flow, replays a command or restores the Demux.
func (f *fixture) applyRandomAction() {
	index := f.random.IntN(len(f.open))
	switch draw := f.random.IntN(200); {
	case draw < 6:
		f.open[index].flow.Close()
		f.open = slices.Delete(f.open, index, index+1)
		f.openStream(link.Class(f.random.IntN(int(link.ClassCount)))).rejectSequence = uint64(max(f.random.IntN(100)-80,
			0))
	case draw < 8:
		f.write(f.open[index], f.random.IntN(20_000))
	case draw < 14 && len(f.shore.Log) > 0:
		command := f.shore.Log[f.random.IntN(len(f.shore.Log))]
		if messages, err := f.shore.Demux.Apply(nil, linksim.StartTimeMs+f.now.Milliseconds(),
			command); len(messages) > 0 || err != nil {
			f.t.Fatalf("a replayed command gave %d messages and error %v", len(messages), err)
		}
	case draw == 14:
		state := f.shore.Demux.AppendState(nil)
		f.shore.Demux = receive.NewDemux()
		if err := f.shore.Demux.Restore(state); err != nil || !bytes.Equal(f.shore.Demux.AppendState(nil), state) {
			f.t.Fatalf("the restored state differs; error %v", err)
		}
	case draw < 30 && f.open[index].class == link.Control && f.open[index].deliveredCount > 0 &&
		f.open[index].rejectSequence == 0:
		f.sendDirective(f.open[index], f.drawBytes(1+f.random.IntN(3000)))
	default:
		f.write(f.open[index], f.random.IntN(60))
	}
}

func TestP3PayloadsAreSavedInOrderThroughRandomFaults(t *testing.T) {
	for seed := range uint64(30) {
		conditions := linkemu.Conditions{
			RateKbps:         2000,
			DelayMs:          300,
			JitterMs:         20,
			LossPercent:      []float64{1, 5, 20}[seed%3],
			LossBurst:        float64(1 + seed%4),
			DuplicatePercent: 5,
			ReorderPercent:   5,
		}
		f := newFixture(t, conditions, seed)
		for index := range 30 {
			f.openStream(link.Class(index) % link.ClassCount)
		}
		for range 8 {
			faulty, replica := conditions, f.random.IntN(linksim.ReplicaCount)
			faulty.UplinkDown, faulty.DownlinkDown = f.random.IntN(5) == 0, f.random.IntN(5) == 0
			faulty.MTUBytes = []int{0, 0, 0, 1420, 900, link.BaseMTU}[f.random.IntN(6)]
			f.shore.SetConditions(f.now, faulty)
			f.sender.SetPolicy(send.Policy{CopyCount: f.random.IntN(send.MaxCopyCount + 1)})
			for step := range 400 {
				if step == 100 {
					f.shore.Kill(f.now, replica)
				}
				f.applyRandomAction()
				f.applyRandomAction()
				f.run(link.PollInterval)
			}
			f.shore.Restart(replica)
		}
		f.shore.SetConditions(f.now, conditions)
		f.run(30 * time.Second)
		f.expectSaved()
		if f.sharedFrameCount == 0 {
			t.Errorf("seed %d: no frame shared a checksum", seed)
		}
	}
}

func TestLargestPayloadAndLargeDirectiveArrive(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300, LossPercent: 5}, 1)
	s := f.openStream(link.Control)
	f.write(s, protocol.MaxPayloadSize)
	if err := s.flow.Write(f.now, make([]byte, protocol.MaxPayloadSize+1)); err == nil {
		t.Error("Write accepted a payload above the limit")
	}
	f.run(10 * time.Second)
	f.expectSaved()
	f.sendDirective(s, f.drawBytes(protocol.MaxPayloadSize))
	f.shore.Demux.Send(protocol.Reply{Device: s.id.Device, Incarnation: s.id.Incarnation + 1, Payload: []byte{9}})
	f.run(15 * time.Second)
	f.expectSaved()
}

func TestSenderStartsAgainAfterItsSessionIsDropped(t *testing.T) {
	f := newFixture(t, linkemu.DefaultConditions(), 1)
	old := f.openStream(link.High)
	f.write(old, 10)
	f.run(3 * time.Second)
	f.shore.Demux = receive.NewDemux()
	f.write(old, 10)
	f.run(3 * time.Second)
	if f.restartCount != 1 || old.flow.GetFirstUnsaved() != 1 {
		t.Fatalf("the Sender restarted %d times and saved %d payloads; expected 1 and 1", f.restartCount,
			old.flow.GetFirstUnsaved())
	}
	f.open = nil
	f.write(f.openStream(link.High), 10)
	f.run(3 * time.Second)
	f.expectSaved()
}

func TestP3AcknowledgementOfAnEarlierSessionSavesNothing(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1)
	f.write(f.openStream(link.High), 10)
	f.run(3 * time.Second)
	old := f.lastDatagrams
	f.shore.Demux, f.open = receive.NewDemux(), nil
	f.run(3 * time.Second)
	f.sender.SendStatus(protocol.GatewayStatus{Name: "gateway-1"})
	f.run(3 * time.Second)
	f.dropsPacket = func([]byte) bool { return true }
	f.write(f.openStream(link.High), 10)
	f.run(100 * time.Millisecond)
	for path, datagram := range old {
		expect.Equal(t, "the identity is omitted", expect.Must(link.ParseAck(datagram)).OmitsIdentity, true)
		expect.NoError(t, f.HandleDatagram(f.now, path, datagram))
	}
	expect.Equal(t, "saved payloads", f.open[0].flow.GetFirstUnsaved(), 0)
}

func TestClosedFlowsLeaveNoState(t *testing.T) {
	f := newFixture(t, linkemu.DefaultConditions(), 1)
	for range 2000 {
		s := f.openStream(link.Backfill)
		f.write(s, 100)
		f.run(2 * link.PollInterval)
		s.flow.Close()
		f.open = nil
	}
	f.run(5 * time.Second)
	if size := len(f.shore.Demux.AppendState(nil)); size > 100 {
		t.Errorf("the state has %d bytes after every flow was closed", size)
	}
}

func TestVersionMismatchIsNamedAtBothEnds(t *testing.T) {
	var receiver receive.Receiver
	demux := receive.NewDemux()
	_, shoreError := receiver.HandleDatagram(time.Second, []byte{link.Version + 1, 0, 0}, demux)
	var ack []byte
	receiver.Poll(time.Second, demux, link.ReplicaState{}, func(datagram []byte) { ack = datagram })
	ack[0]++
	siteError := newFixture(t, linkemu.DefaultConditions(), 1).sender.HandleDatagram(0, 0, ack)
	for _, err := range []error{shoreError, siteError} {
		if !bytes.Contains(fmt.Append(nil, err), []byte("link protocol version 6 is not supported")) {
			t.Errorf("error %v does not name the version", err)
		}
	}
}

func TestUploadIsPartialOnlyWhileItsGatewayDeliversIt(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1)
	f.write(f.openStream(link.Control), 1<<20)
	isPartial := func(delay time.Duration) bool {
		return f.shore.Demux.HasPartialUpload(linksim.StartTimeMs + (f.now + delay).Milliseconds())
	}
	f.run(2 * time.Second)
	expect.Equal(t, "is partial now and later", []bool{isPartial(0), isPartial(time.Minute)}, []bool{true, false})
	for f.open[0].deliveredCount == 0 && f.now < time.Minute {
		f.run(100 * time.Millisecond)
	}
	expect.Equal(t, "is partial after the delivery", isPartial(0), false)
}
