package link_test

import (
	"cmp"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

type ignoringHandler struct{}

func (ignoringHandler) HandleRejection(*send.Flow) {}
func (ignoringHandler) HandleDirective([]byte)     {}

// exchange holds a Sender with an open flow, and a valid input of each parser.
type exchange struct {
	sender                      *send.Sender
	packet, command, ack, state []byte
}

func runExchange(t testing.TB) exchange {
	e := exchange{sender: send.NewSender(send.SenderOptions{RateKbps: 4000, LagLimits: schema.DefaultLagLimits()})}
	e.sender.SetPathConnected(0, true)
	segment := protocol.SegmentID{Device: "wtg1", Incarnation: 5}
	flow, err := e.sender.OpenFlow(0, link.Control, segment, 0, ignoringHandler{})
	if err = cmp.Or(err, flow.Write(0, []byte("payload"))); err != nil {
		t.Fatal(err)
	}
	e.sender.SendStatus(protocol.GatewayStatus{Name: "gateway-1"})
	demux, receiver := receive.NewDemux(), &receive.Receiver{}
	for now := time.Second; e.command == nil; now += time.Second {
		if e.ack != nil {
			err = e.sender.HandleAck(now, 0, e.ack)
		}
		e.sender.Poll(now, func(_ int, packet []byte) { e.packet = packet })
		e.command, _ = receiver.HandleDatagram(now, e.packet, demux)
		_, _ = demux.Apply(nil, 1000, e.command)
		demux.Send(protocol.Reply{Device: segment.Device, Incarnation: segment.Incarnation, Payload: []byte("directive")})
		demux.Publish(1000)
		if e.ack = receiver.Poll(now, demux, link.ReplicaState{Ready: true}); err != nil || now > time.Minute {
			t.Fatalf("no command at %v: %v", now, err)
		}
	}
	e.state = demux.AppendState(nil)
	return e
}

func FuzzReceiver(f *testing.F) {
	f.Add(runExchange(f).packet, runExchange(f).packet)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		demux, receiver := receive.NewDemux(), &receive.Receiver{}
		for _, packet := range [][]byte{first, second} {
			command, _ := receiver.HandleDatagram(time.Second, packet, demux)
			_, _ = demux.Apply(nil, 1000, command)
			demux.Publish(1000)
		}
		if _, err := link.ParseAck(receiver.Poll(2*time.Second, demux, link.ReplicaState{})); err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzDemux(f *testing.F) {
	f.Add(runExchange(f).state, runExchange(f).command)
	f.Fuzz(func(t *testing.T, state, command []byte) {
		demux := receive.NewDemux()
		_ = demux.Restore(state)
		messages, _ := demux.Apply(nil, 2000, command)
		for _, message := range messages {
			demux.Reject(message)
		}
		demux.Publish(2000)
		if err := receive.NewDemux().Restore(demux.AppendState(nil)); err != nil && len(messages) > 0 {
			t.Fatal(err)
		}
	})
}

func FuzzSender(f *testing.F) {
	f.Add(runExchange(f).ack)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		sender := runExchange(t).sender
		_ = sender.HandleAck(time.Minute, 0, datagram)
		sender.Poll(time.Minute, func(_ int, packet []byte) {
			if len(packet) > link.MaxPacketSize {
				t.Fatalf("packet has %d bytes", len(packet))
			}
		})
	})
}
