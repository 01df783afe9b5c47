package send

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestReplacedStatusKeepsItsHealthChanges(t *testing.T) {
	s := &Sender{session: newSenderSession(1)}
	changes := []protocol.HealthChange{{Device: "a"}, {Device: "b"}}
	for _, change := range changes {
		s.SendStatus(protocol.GatewayStatus{HealthChanges: []protocol.HealthChange{change}})
	}
	expect.Equal(t, "unsent changes", s.session.status.HealthChanges, changes)
}
