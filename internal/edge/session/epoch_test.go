package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDirectiveOfANewEpochAppliesWhateverItsRevision(t *testing.T) {
	h := newHarness(t, 1)
	h.shore.Epoch = 1
	h.connect()
	h.run(3 * time.Second)
	h.deliver(&lan.Directive{Payload: (&protocol.Directive{Epoch: 1, Revision: 1000}).Append(nil)})
	h.shore.Epoch = 2
	restored := h.shore.NewDirective(protocol.Directive{Status: protocol.OtherEpoch})
	if err := h.sender.Handle(h.now, h.getWallMs(), restored); err == nil {
		t.Error("the device keeps its connection, expected a new registration")
	}
	h.connect()
	h.run(3 * time.Second)
	h.deliver(h.shore.NewDirective(protocol.Directive{
		Controls: []protocol.ChannelControl{{Guards: []float64{0.5}}},
	}))
	h.run(2 * time.Second)
	expect.Equal(t, "overrides of the last frame", len(h.getLastFrame(0).Overrides), 1)
}
