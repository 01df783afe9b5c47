package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestFirstSampleOfAReplacedSpoolFollowsAnInterruption(t *testing.T) {
	f, channels := newFixture(t, Options{}), []schema.Channel{{Name: "brake", Interval: 24 * time.Hour}}
	listSkips := func(device *testDevice) (skips []schema.Skip) {
		segment := device.startSegment(schema.High, false)
		for range 2 {
			f.nowMs += tickMs
			index := f.site.index
			f.save(segment.encodeNumber(f.nowMs, 1))
			batches, _, _ := f.site.ReadBatches(index)
			skips = append(skips, batches[0].Updates.Get(0).Parameters.Skip)
		}
		return skips
	}
	first := f.addDevice("a", channels...)
	expect.Equal(t, "skips of the first spool", listSkips(first), []schema.Skip{schema.SkipNone, schema.SkipNone})
	second := first.restart(t, channels)
	second.register.InstallationID, second.register.BootCount = 8, 1
	for f.register(second).Status != protocol.Accepted {
		f.nowMs += 1000
	}
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "skips of the second spool", listSkips(second),
		[]schema.Skip{schema.SkipInterruption, schema.SkipNone})

	f.applyInput(Input{Capabilities: capability.RoughLosses})
	third := second.restart(t, channels)
	third.register.InstallationID, third.register.BootCount = 9, 1
	for f.register(third).Status != protocol.Accepted {
		f.nowMs += 1000
	}
	third = third.restart(t, []schema.Channel{{Name: "brake", Interval: time.Hour}})
	third.register.InstallationID = 9
	for f.register(third).Status != protocol.Accepted {
		f.nowMs += 1000
	}
	expect.Equal(t, "skips of the third spool, after a change of its list", listSkips(third),
		[]schema.Skip{schema.SkipInterruption, schema.SkipNone})
}
