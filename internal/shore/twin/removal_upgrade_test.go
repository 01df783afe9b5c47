package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Such a log has no alarm command of the present version.
func TestLogOfAnEarlierReleaseKeepsTheRegistrationOfARemovedDevice(t *testing.T) {
	f := newFixture(t, Options{})
	f.applyInput(Input{Removals: [][]byte{(&Removal{Generation: 2, Devices: []string{"a"}}).Append(nil)}})
	expect.Equal(t, "status", f.register(newTestDevice(t, "a", newTestChannels())).Status, protocol.Accepted)
}
