package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestKeepalivesHoldTheNameOfAnIdleDevice(t *testing.T) {
	f := newFixture(t, Options{})
	owner := f.addDevice("a")
	keepalive, duplicate := owner.encodeControl(&protocol.Keepalive{}), owner.restart(t, newTestChannels())
	duplicate.register.InstallationID++
	for range 10 {
		f.nowMs += 1000
		expect.Equal(t, "reply count", len(f.apply(keepalive).Replies), 0)
		expect.Equal(t, "status", f.register(duplicate).Status, protocol.Refused)
	}
	for range 5 {
		f.nowMs += 1000
		f.register(duplicate)
	}
	expect.Equal(t, "answer to the replaced device", parseDirective(t, f.apply(keepalive).Replies[0]).Status,
		protocol.Refused)
}
