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

// exchange holds a Sender with an open flow, and valid inputs of each parser.
type exchange struct {
	sender           *send.Sender
	packets, answers [][]byte
	command, state   []byte
}

func runExchange(t testing.TB) exchange {
	e := exchange{sender: send.NewSender(send.SenderOptions{RateKbps: 4000, LagLimits: schema.DefaultLagLimits()})}
	e.sender.SetPathConnected(0, true)
	segment := protocol.SegmentID{Device: "wtg1", Incarnation: 5}
	flow, err := e.sender.OpenFlow(0, link.Control, segment, 0, ignoringHandler{})
	err = cmp.Or(err, flow.Write(0, []byte("payload")))
	if err != nil {
		t.Fatal(err)
	}
	e.sender.SendStatus(protocol.GatewayStatus{Name: "gateway-1"})
	demux, receiver := receive.NewDemux(), &receive.Receiver{}
	for now := time.Second; e.command == nil; now += time.Second {
		e.sender.Poll(now, func(_ int, packet []byte) {
			e.packets = append(e.packets, packet)
			if command, _ := receiver.HandleDatagram(now, packet, demux); command != nil {
				e.command = command
			}
		})
		_, _ = demux.Apply(nil, 1000, e.command)
		demux.Send(protocol.Reply{
			Device: segment.Device, Incarnation: segment.Incarnation, Payload: []byte("directive"),
		})
		demux.Publish(1000)
		receiver.Poll(now, demux, link.ReplicaState{Ready: true}, func(answer []byte) {
			e.answers = append(e.answers, answer)
			if e.command == nil {
				err = e.sender.HandleDatagram(now, 0, answer)
			}
		})
		if err != nil || now > time.Minute {
			t.Fatalf("no command at %v: %v", now, err)
		}
	}
	e.state = demux.AppendState(nil)
	return e
}

func FuzzReceiver(f *testing.F) {
	packets := runExchange(f).packets
	for _, packet := range packets {
		f.Add(packets[len(packets)-1], packet)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		demux, receiver := receive.NewDemux(), &receive.Receiver{}
		demux.SetObjectSource(func(name string) ([]byte, bool) { return []byte(name), true })
		for index, packet := range [][]byte{first, second} {
			command, _ := receiver.HandleDatagram(time.Second, packet, demux)
			_, _ = demux.Apply(nil, 1000, command)
			demux.Publish(1000)
			receiver.Poll(time.Duration(index+2)*time.Second, demux, link.ReplicaState{}, func(answer []byte) {
				_, err := link.ParseAck(answer)
				if link.IsPart(answer) {
					_, err = link.ParsePart(answer)
				}
				if err != nil || len(answer) > link.BasePacketSize {
					t.Fatalf("the answer has %d bytes; error %v", len(answer), err)
				}
			})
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
	for _, answer := range runExchange(f).answers {
		f.Add(answer)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		sender := runExchange(t).sender
		_ = sender.HandleDatagram(time.Minute, 0, datagram)
		sender.Poll(time.Minute, func(_ int, packet []byte) {
			if len(packet) > link.MaxPacketSize {
				t.Fatalf("packet has %d bytes", len(packet))
			}
		})
	})
}
