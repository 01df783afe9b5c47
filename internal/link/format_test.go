package link

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

func TestBlockRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := block{
			class: Class(rapid.IntRange(0, int(ClassCount)-1).Draw(t, "class")), number: rapid.Uint64Max(maxNumber).Draw(t, "number"),
			indexWidth: rapid.IntRange(0, maxIndexWidth).Draw(t, "width"), chunks: []chunk{},
		}
		for range rapid.IntRange(0, 12).Draw(t, "count") {
			b.chunks = append(b.chunks, chunk{
				handle: rapid.Uint16().Draw(t, "handle"), index: rapid.Uint64Max(1<<b.indexWidth-1).Draw(t, "index"),
				payload: bytes.Repeat([]byte{7}, rapid.IntRange(0, 200).Draw(t, "length")),
			})
		}
		slices.SortFunc(b.chunks, func(a, b chunk) int { return cmp.Compare(a.handle, b.handle) })
		if position := rapid.IntRange(-1, len(b.chunks)-1).Draw(t, "fragment"); position >= 0 {
			b.chunks[position].isFragment = true
		}
		if parsed, err := parseBlocks(b.append(nil)); err != nil || len(parsed) != 1 || !reflect.DeepEqual(parsed[0].block, b) {
			t.Fatalf("parseBlocks() = %+v, %v; expected %+v", parsed, err, b)
		}
	})
}

func TestGoldenPacket(t *testing.T) {
	b := block{class: High, number: 300, indexWidth: 2, chunks: []chunk{{handle: 3, index: 5, payload: []byte("ab")}, {handle: 9, index: 2, payload: []byte("c")}}}
	const expected = "0134122102ac02026e69616263"
	if actual := hex.EncodeToString(b.append(packetHeader{number: 0x1234}.append(nil))); actual != expected {
		t.Errorf("packet is %s, expected %s", actual, expected)
	}
}

func TestRangeSetMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set rangeSet
		expected := map[uint64]bool{}
		for _, number := range rapid.SliceOf(rapid.Uint64Max(20)).Draw(t, "numbers") {
			if isNew := set.add(number); isNew == expected[number] {
				t.Fatalf("add(%d) = %v", number, isNew)
			}
			expected[number] = true
		}
		parsed, err := parseAck((&ack{received: set}).append(nil))
		if err != nil {
			t.Fatal(err)
		}
		for number := range uint64(22) {
			if parsed.received.contains(number) != expected[number] {
				t.Fatalf("%v is wrong about %d", parsed.received, number)
			}
		}
	})
}

type ignoringHandler struct{}

func (ignoringHandler) HandleRejection(*Flow)  {}
func (ignoringHandler) HandleDirective([]byte) {}

// exchange holds a Sender with an open flow, and a valid input of each parser.
type exchange struct {
	sender                      *Sender
	packet, command, ack, state []byte
}

func runExchange(t testing.TB) exchange {
	e := exchange{sender: NewSender(SenderOptions{RateKbps: 4000, LagLimits: schema.DefaultLagLimits()})}
	e.sender.SetPathConnected(0, true)
	segment := protocol.SegmentID{Device: "wtg1", Incarnation: 5}
	flow, err := e.sender.OpenFlow(0, Control, segment, 0, ignoringHandler{})
	if err = cmp.Or(err, flow.Write(0, []byte("payload"))); err != nil {
		t.Fatal(err)
	}
	e.sender.SendStatus(protocol.GatewayStatus{Name: "gateway-1"})
	demux, receiver := NewDemux(), &Receiver{}
	for now := time.Second; e.command == nil; now += time.Second {
		if e.ack != nil {
			err = e.sender.HandleAck(now, 0, e.ack)
		}
		e.sender.Poll(now, func(_ int, packet []byte) { e.packet = packet })
		e.command, _ = receiver.HandleDatagram(now, e.packet, demux)
		_, _ = demux.Apply(nil, 1000, e.command)
		demux.Send(protocol.Reply{Device: segment.Device, Incarnation: segment.Incarnation, Payload: []byte("directive")})
		demux.Publish(1000)
		if e.ack = receiver.Poll(now, demux, ReplicaState{Ready: true}); err != nil || now > time.Minute {
			t.Fatalf("no command at %v: %v", now, err)
		}
	}
	e.state = demux.AppendState(nil)
	return e
}

func FuzzReceiver(f *testing.F) {
	f.Add(runExchange(f).packet, runExchange(f).packet)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		demux, receiver := NewDemux(), &Receiver{}
		for _, packet := range [][]byte{first, second} {
			command, _ := receiver.HandleDatagram(time.Second, packet, demux)
			_, _ = demux.Apply(nil, 1000, command)
			demux.Publish(1000)
		}
		if _, err := parseAck(receiver.Poll(2*time.Second, demux, ReplicaState{})); err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzDemux(f *testing.F) {
	f.Add(runExchange(f).state, runExchange(f).command)
	f.Fuzz(func(t *testing.T, state, command []byte) {
		demux := NewDemux()
		_ = demux.Restore(state)
		messages, _ := demux.Apply(nil, 2000, command)
		for _, message := range messages {
			demux.Reject(message)
		}
		demux.Publish(2000)
		if err := NewDemux().Restore(demux.AppendState(nil)); err != nil && len(messages) > 0 {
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
			if len(packet) > MaxPacketSize {
				t.Fatalf("packet has %d bytes", len(packet))
			}
		})
	})
}
