package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRollbackReusesNoAnnouncementSequence(t *testing.T) {
	f := newFixture(t, Options{})
	f.applyInput(Input{Epoch: firstEpoch})
	device, channels := f.addDevice("a"), newTestChannels()
	announce := func() uint64 {
		channels[0].Bound /= 2
		device = device.restart(t, channels)
		f.apply(device.encodeControl(&device.register),
			device.encodeControl(&protocol.SchemaUpload{Schema: device.schema}))
		return f.getLastBatch().Announcements[0].Sequence
	}
	backup := f.takeSnapshot()
	lostSequence := announce()
	f.restoreSnapshot(backup)
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "the sequence has risen", announce() > lostSequence, true)
}
