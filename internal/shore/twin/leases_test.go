package twin

import (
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
