package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// editList restarts device with channels, once all its rows are saved.
func (f *fixture) editList(device *testDevice, channels []schema.Channel) (*testDevice, protocol.Directive) {
	next := device.restart(f.t, channels)
	directive := f.register(next)
	if directive.Status == protocol.Accepted {
		f.saveCheckpoint(next)
	}
	return next, directive
}

// reachListLimit edits the list of device until the site refuses that, and returns the last accepted incarnation.
func (f *fixture) reachListLimit(device *testDevice) *testDevice {
	channels := newTestChannels()
	for len(channels) < schema.MaxChannelCount {
		channels = append(channels, schema.Channel{Name: fmt.Sprint("filler", len(channels)), Priority: schema.Low})
	}
	for count := 0; ; count++ {
		channels[len(channels)-1].Unit = fmt.Sprint("unit", count)
		next, directive := f.editList(device, slices.Clone(channels))
		if directive.Status != protocol.Accepted {
			expect.Equal(f.t, "accepted lists", count, schema.MaxTotalChannelCount/schema.MaxChannelCount)
			return device
		}
		device = next
	}
}

func TestChannelListWithoutRetainedRowsStopsCountingTowardTheLimit(t *testing.T) {
	// The plan's retention is one hour. The second replica keeps history for longer.
	for _, retention := range []time.Duration{time.Hour, 100 * time.Hour} {
		t.Run(retention.String(), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, Options{Retention: retention})
			f.commitConfig(SiteConfig{Revision: 1, RetentionMs: hourMs})
			device := f.addDevice("a")
			live := device.startSegment(schema.High, false)
			live.parameters.Level = 1
			f.runLive(live, 1000)
			f.save(device.startSegment(schema.High, true).encodeRange(startMs, f.nowMs)...)
			device, _ = f.editList(device, newTestChannels()[:1])
			f.advance(hourMs / 2)
			device = f.reachListLimit(device)
			edited := newTestChannels()
			edited[0].Unit = "Hz"
			f.advance(2 * hourMs)
			_, directive := f.editList(device, edited)
			expect.Equal(t, "status within the margin", directive.Status, protocol.Refused)

			// A rebuilt rollup of these rows names the first list, whose index the edit takes.
			fromMs := f.nowMs
			f.nowMs += 1000
			f.save(device.startSegment(schema.High, true).encodeRange(fromMs, f.nowMs)...)
			listUnits := func() (units []string) {
				query := history.Query{Device: "a", Channels: []string{"speed"}, FromMs: fromMs, ToMs: fromMs + hourMs}
				for _, series := range expect.Must(f.site.ReadWindows(t.Context(), query,
					calendar.Grid{Length: history.RollupLength})) {
					units = append(units, fmt.Sprint(series.Windows[0].GoodCount, " ", series.Definition.Unit))
				}
				return units
			}
			expect.Equal(t, "first window", listUnits(), []string{"10 rpm"})
			f.advance(hourMs / 2)
			expect.Equal(t, "lists of the site", len(f.site.schemas), 1)
			f.restoreSnapshot(f.takeSnapshot())
			_, directive = f.editList(device, edited)
			expect.Equal(t, "status after the retention", directive.Status, protocol.Accepted)
			expect.Equal(t, "first list", f.site.deviceByName["a"].schemas[0].Channels[0].Unit, "Hz")
			expect.Equal(t, "first window after the edit", listUnits(), []string{"10 rpm"})

			f.expectGaps("speed", startMs+1000,
				history.Gap{FromMs: startMs, ToMs: startMs + 1000, Reason: history.GapBeyondRetention})
			expect.NoError(t, f.site.maintainDevice(t.Context(), "a"),
				f.site.ListAnnouncements(AnnouncementQuery{ToMs: f.nowMs}, func(Announcement) bool { return true }))
		})
	}
}

func TestChannelListOfPendingRowsDoesNotExpire(t *testing.T) {
	f := newFixture(t, Options{Retention: time.Hour})
	f.commitConfig(SiteConfig{Revision: 1, RetentionMs: hourMs})
	first := f.addDevice("a")
	f.nowMs += 1000
	f.save(first.encodePending(startMs, f.nowMs-tickMs))
	f.register(first.restart(t, newTestChannels()[:1]))
	f.advance(4 * hourMs)
	f.site.expireChannelLists(f.site.deviceByName["a"], f.site.uptimeMs)
	expect.Equal(t, "whether the site has the list", f.site.HasChannelList(first.schema.Hash), true)
}
