package link_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func parsePacket(packet []byte) (link.PacketHeader, link.Body) {
	reader := wire.NewReader(packet)
	header := link.ReadPacketHeader(reader)
	return header, expect.Must(link.ParseBody(reader.ReadRest()))
}

func TestP3ParityCoversNoBlockOfAnEarlierSession(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 100, DelayMs: 100}, 1)
	f.sender.SetPolicy(send.Policy{ParityDelay: 2 * time.Second})
	old := f.openStream(link.High)
	f.runLoad([]*stream{old}, 20, 5*time.Second)
	f.run(5 * time.Second)
	f.write(old, 20)
	f.shore.Demux, f.open = receive.NewDemux(), nil
	for f.restartCount == 0 {
		f.run(link.PollInterval)
	}
	var blockEnd uint64
	parityCount := 0
	f.dropsPacket = func(packet []byte) bool {
		_, body := parsePacket(packet)
		if parity := body.Parity; parity != nil {
			if parityCount++; parity.FirstNumber+parity.BlockCount > blockEnd {
				t.Fatalf("a parity starts at block %d, but the session has %d", parity.FirstNumber, blockEnd)
			}
		}
		for _, item := range body.Blocks {
			if item.Class == link.High {
				blockEnd = max(blockEnd, item.Number+1)
			}
		}
		return false
	}
	f.run(3 * time.Second)
	f.runLoad([]*stream{f.openStream(link.High)}, 20, 10*time.Second)
	f.run(3 * time.Second)
	f.expectSaved()
	expect.Equal(t, "has sent a parity", parityCount > 0, true)
}

// A gateway of release 0.5.0 can start a session with the parity of its previous one.
func TestP3FirstParityOfASessionRestoresNothing(t *testing.T) {
	var receiver receive.Receiver
	for index, isRestored := range []bool{false, true} {
		parity := link.Parity{FirstNumber: uint64(40 + index), BlockCount: 1}
		parity.Toggle((&link.Block{Class: link.High, Number: parity.FirstNumber}).Append(nil))
		header := link.PacketHeader{IsLong: true, Number: uint64(index), Identity: link.Identity{Incarnation: 1}}
		command := expect.Must(receiver.HandleDatagram(0, parity.Append(header.Append(nil)), receive.NewDemux()))
		expect.Equal(t, "has restored a block", command != nil, isRestored)
	}
}

// injectBlock makes shore apply block in the Sender's session, as a fault of the transport would.
func (f *fixture) injectBlock(block link.Block) {
	var identity link.Identity
	f.dropsPacket = func(packet []byte) bool {
		if header, _ := parsePacket(packet); header.IsLong {
			identity = header.Identity
		}
		return false
	}
	f.write(f.openStream(link.Low), 10)
	f.run(3 * time.Second)
	packet := block.Append(link.PacketHeader{IsLong: true, Identity: identity}.Append(nil))
	command := expect.Must(new(receive.Receiver).HandleDatagram(f.now, packet, f.shore.Demux))
	_, _ = f.shore.Demux.Apply(nil, linksim.StartTimeMs+f.now.Milliseconds(), command)
}

func TestP3AcknowledgementOfAnUnsentBlockEndsTheSession(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 100, DelayMs: 100}, 1)
	f.injectBlock(link.Block{Class: link.High, Number: 20})
	f.open = nil
	f.run(2 * time.Second)
	expect.Equal(t, "restarts", f.restartCount, 1)
	expect.Equal(t, "has diverged", errors.Is(f.restartCause, send.ErrSessionDiverged), true)
	f.runLoad([]*stream{f.openStream(link.High)}, 20, 10*time.Second)
	f.run(3 * time.Second)
	f.expectSaved()
}

func TestP3RejectionOfAnUnusedHandleIsNotIgnored(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 100, DelayMs: 100}, 1)
	f.write(f.openStream(link.High), 10)
	f.run(2 * time.Second)
	// A block with a number that the Sender has formed, but whose packets are lost, rejects the next handle.
	f.dropsPacket = func(packet []byte) bool {
		_, body := parsePacket(packet)
		return slices.ContainsFunc(body.Blocks, func(b link.EncodedBlock) bool { return b.Class == link.High })
	}
	lost := f.open[0]
	f.write(lost, 10)
	f.run(200 * time.Millisecond)
	f.open = nil
	block := link.Block{Class: link.High, Number: 1, Chunks: []link.Chunk{{Handle: 1, Payload: []byte{0xff}}}}
	_, err := f.shore.Demux.Apply(nil, linksim.StartTimeMs+f.now.Milliseconds(),
		block.Append(slices.Clone(f.shore.Log[0][:1+8+1])))
	expect.Equal(t, "is malformed", err != nil, true)
	// The acknowledgement announces the rejection, and its download is still to come.
	f.dropsPart = true
	f.run(time.Second)
	f.dropsPart, f.dropsPacket = false, nil
	next := f.openStream(link.High)
	f.write(next, 10)
	f.run(5 * time.Second)
	expect.Equal(t, "is rejected", next.isRejected, true)
}
