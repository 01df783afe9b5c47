package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestStartOnARepairedDiskReplacesOneThatCouldNotStoreItsCount(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	// The third is a late registration from the read-only disk, and the last one is from a copy of the disk.
	for _, start := range []struct {
		count      uint64
		isAccepted bool
	}{{5000, true}, {9000, true}, {7000, false}, {2, true}, {2, false}} {
		device = device.restart(t, newTestChannels())
		device.register.BootCount, device.register.Runs = start.count, device.register.Runs[:1]
		device.beginRun()
		expect.Equal(t, "acceptance", f.register(device).Status == protocol.Accepted, start.isAccepted)
	}
}
