package twin

import (
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The gateway's report of the overload can be lost, or wait behind frames of High.
func TestDegradedFrameRevokesLeasesWithoutAReport(t *testing.T) {
	for _, parameters := range []schema.Parameters{{Level: 1}, {Decimated: true}, {Shed: true}} {
		f := newFixture(t, Options{})
		f.addDevice("a")
		segment := f.addDevice("b").startSegment(schema.Low, false)
		f.reportCapacity(true)
		f.execute(&Command{Operation: RequestLease, Streams: []Stream{speedStream}, Bound: 0.01, Duration: time.Minute})
		f.runLive(segment, 500)
		expect.Equal(t, "state at nominal bounds", f.site.ListLeases()[0].State, LeaseActive)
		segment.parameters = parameters
		output := f.apply(segment.encodeTimes())
		expect.Equal(t, "state", f.site.ListLeases()[0].State, LeaseRevoked)
		expect.Equal(t, "reply count", len(output.Replies), 1)
	}
}

func TestRemovalOfALeasedChannelAnnouncesTheEndOfItsLease(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a", newTwoChannels()...)
	segment := device.startSegment(schema.High, false)
	segment.parameters.Overrides = []schema.Override{{Channel: fastColumn, LeaseBound: 0.1}}
	f.saveColumnSample(segment, fastColumn, startMs, 0)
	f.register(device.restart(t, newTwoChannels()[:fastColumn]))
	stored := f.listAnnouncements(AnnouncementQuery{ToMs: math.MaxInt64})
	expect.Equal(t, "kinds", listKinds(stored), []AnnouncementKind{LeaseStart, LeaseEnd})
	end := stored[len(stored)-1]
	expect.Equal(t, "changes", end.Changes, []BoundChange{{fastColumn, 0.1, 1}})
	expect.Equal(t, "channel", end.Device.Schema.Channels[fastColumn].Name, "fast")
}

func TestChannelListWithTheBoundOfALeaseAnnouncesTheEndOfThatLease(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a", newTwoChannels()...)
	segment := device.startSegment(schema.High, false)
	segment.parameters.Overrides = []schema.Override{{Channel: fastColumn, LeaseBound: 0.1}}
	f.saveColumnSample(segment, fastColumn, startMs, 0)
	channels := newTwoChannels()
	channels[fastColumn].Bound = 0.1
	f.register(device.restart(t, channels))
	stored := f.listAnnouncements(AnnouncementQuery{ToMs: math.MaxInt64})
	expect.Equal(t, "kinds", listKinds(stored), []AnnouncementKind{LeaseStart, Reconfigure})
	expect.Equal(t, "changes", stored[len(stored)-1].Changes, []BoundChange{{fastColumn, 0.1, 0.1}})
}
