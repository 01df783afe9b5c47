package link_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLaneIsBoundByItsDevicesControlFlow(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 1000, DelayMs: 300}, 1)
	control := f.openStream(link.Control)
	f.run(3 * time.Second)
	logLength := len(f.shore.Log)
	f.write(f.openStream(link.Low), 10)
	f.run(3 * time.Second)
	f.expectSaved()
	if bytes.Contains(slices.Concat(f.shore.Log[logLength:]...), []byte(control.id.Device)) {
		t.Errorf("the lane's binding has the name %q, expected a handle", control.id.Device)
	}
}

// The fixture fails on a payload that is delivered under another segment.
func TestLateBindingDoesNotNameTheNextUserOfAHandle(t *testing.T) {
	f := newFixture(t, linkemu.Conditions{RateKbps: 1000, DelayMs: 300}, 1)
	control := f.openStream(link.Control)
	f.run(3 * time.Second)
	lane := f.openStream(link.Low)
	f.write(lane, 10)
	// The lane's blocks are lost while the control flow closes and another opens.
	f.dropsPacket = func(packet []byte) bool { return bytes.Contains(packet, lane.payloads[0]) }
	f.run(100 * time.Millisecond)
	control.flow.Close()
	f.run(3 * time.Second)
	f.openStream(link.Control)
	f.run(3 * time.Second)
	expect.Equal(t, "delivered count during the loss", lane.deliveredCount, 0)
	f.dropsPacket = nil
	f.expectDelivered([]*stream{lane}, 5*time.Second)
}
