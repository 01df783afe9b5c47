package link

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"
)

func TestLinkIsDownWhileAReplicaIsOutdated(t *testing.T) {
	s := NewSender(SenderOptions{RateKbps: 4000})
	acknowledge := func(pathIndex int, knowsSeries bool) {
		t.Helper()
		message := ack{replica: ReplicaState{Ready: true}, identity: s.session.identity, knowsSeries: knowsSeries}
		message.received.add(s.paths[pathIndex].nextNumber - 1)
		if err := s.HandleAck(time.Second, pathIndex, message.append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	s.SetPathConnected(0, true)
	s.SetPathConnected(1, true)
	s.Poll(0, func(int, []byte) {})
	acknowledge(0, true)
	acknowledge(1, false)
	if s.SetPathConnected(1, true); s.IsUp(time.Second) {
		t.Error("the link is up although replica 1 was outdated and has only reconnected")
	}
	if acknowledge(1, true); !s.IsUp(time.Second) {
		t.Error("the link is down although every replica is upgraded")
	}
}

func TestOtherCapacityIsAnOutboxOffsetWithoutDataToOlderGateways(t *testing.T) {
	const capacityKbps = 150
	data := (&ack{otherCapacityKbps: capacityKbps}).append(nil)
	if expected := binary.AppendUvarint(new(ack).append(nil), capacityKbps); !bytes.Equal(data, expected) {
		t.Errorf("the acknowledgement is %x, expected %x", data, expected)
	}
	if parsed, err := parseAck(data); err != nil || parsed.otherCapacityKbps != capacityKbps {
		t.Errorf("parseAck = %+v, %v; expected otherCapacityKbps %d", parsed, err, capacityKbps)
	}
	data = (&ack{otherCapacityKbps: capacityKbps, outboxOffset: 7, outboxData: []byte{1}}).append(nil)
	if parsed, err := parseAck(data); err != nil || parsed.otherCapacityKbps != 0 || parsed.outboxOffset != 7 {
		t.Errorf("parseAck = %+v, %v; expected outboxOffset 7 and no capacity", parsed, err)
	}
}
