package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestP5ChannelAddedToAWidenedLaneIsAnnounced(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	segment := device.startSegment(schema.High, false)
	segment.parameters = schema.Parameters{Level: 2, Reason: schema.ReasonOverload}
	f.runLive(segment, 1000)
	channels := append(newTestChannels(),
		schema.Channel{Name: "added", Bound: 1, MaxBound: 16, Priority: schema.High},
		schema.Channel{Name: "added_nominal", Bound: 1, MaxBound: 16, Priority: schema.Low})
	f.register(device.restart(t, channels))
	batch := f.getLastBatch()
	expect.Equal(t, "announcements", batch.Announcements, []Announcement{{
		Sequence: 2, TimeMs: f.nowMs, EffectiveMs: startMs + 901, Kind: Reconfigure, Device: batch.Devices[0],
		Priority: schema.High, OldLevel: 2, NewLevel: 2, Changes: []BoundChange{{len(channels) - 2, 1, 4}},
	}})
}
