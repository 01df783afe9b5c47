package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestMaintenanceVisitsOnlyDevicesWithWork(t *testing.T) {
	f := newFixture(t, Options{Retention: time.Hour})
	expectDue := func(names ...string) {
		t.Helper()
		expect.Equal(t, "due devices", f.site.listDueDevices(expect.Must(f.site.archive.ListQueuedDevices())), names)
		expect.NoError(t, f.site.MaintainDevices(t.Context()))
	}
	live, late := f.addDevice("live").startSegment(schema.High, false), f.addDevice("late")
	f.runLive(live, 2000)
	expectDue()

	f.save(late.startSegment(schema.High, true).encodeRange(startMs, startMs+1000)...)
	f.advance(2 * decoderTimeoutMs)
	expectDue("late")
	expectDue()

	f.advance(2 * hourMs)
	expectDue("live", "late")
	expectDue()
}
