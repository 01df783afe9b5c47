package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRowsBetweenJoinedRangesAreInNoGap(t *testing.T) {
	const rangeCount, periodMs = 100, 2000
	for _, isLost := range []bool{false, true} {
		f := newFixture(t, Options{})
		device := f.addDevice("a")
		live := device.startSegment(schema.High, false)
		for range rangeCount {
			f.runLive(live, periodMs-2*tickMs)
			f.runAfterSkip(live, tickMs)
		}
		expectGaps := func(pendingCount, lostCount int64) {
			t.Helper()
			f.restoreSnapshot(f.takeSnapshot())
			lengthsMs := f.measureGaps(startMs, f.nowMs)
			expect.Equal(t, "pending milliseconds", lengthsMs[history.GapPending], pendingCount*199)
			expect.Equal(t, "lost milliseconds", lengthsMs[history.GapLost], lostCount*199)
		}
		expectGaps(rangeCount, 0)
		if isLost {
			f.save(device.encodeLoss(startMs, f.nowMs-tickMs))
			expectGaps(0, rangeCount)
			// Further ranges move the lost ones to the Store.
			for range 40 {
				f.runLive(live, 1000)
				f.runAfterSkip(live, tickMs)
			}
			expectGaps(40, rangeCount)
			continue
		}
		backfill := device.startSegment(schema.High, true)
		for count := int64(1); count <= rangeCount; count++ {
			f.save(backfill.encodeRange(startMs+count*periodMs-2*tickMs, startMs+count*periodMs)...)
			expectGaps(rangeCount-count, 0)
		}
		f.expectNothingMissing()
	}
}

// isPending reports whether a/speed has a pending gap at timeMs.
func (f *fixture) isPending(timeMs int64) bool {
	f.t.Helper()
	return f.measureGaps(timeMs, timeMs+1)[history.GapPending] > 0
}

func TestLostRowsEndAtTheNextSampleOfAChannelThatTheFrameAfterThemLacks(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a", schema.Channel{Name: "speed"}, schema.Channel{Name: "other"})
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	live.parameters.Decimated = true
	f.nowMs += 3000
	f.save(live.encodeTimes(f.nowMs-tickMs), device.encodeLoss(startMs+1000, startMs+1000))
	rows := schema.RowTable{Width: 2}
	qualities, _ := rows.AppendRow(startMs + 900)
	qualities[1] = schema.Good
	backfill := device.startSegment(schema.High, true)
	backfill.nextRows = schema.FrameRows{IsStated: true, Start: 11, End: 12}
	f.save(backfill.encodeRows(&rows))
	f.save(backfill.encodeRange(startMs+1200, f.nowMs)...)
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapLost: 200})
}

func TestChannelLacksNothingInTheLostRowsOfALaneThatItJoinedLater(t *testing.T) {
	f := newFixture(t, Options{})
	channels := []schema.Channel{{Name: "speed", Priority: schema.Low}, {Name: "other", Priority: schema.High}}
	device := f.addDevice("a", channels...)
	f.save(device.startSegment(schema.High, false).encodeRange(startMs, startMs+500)...)
	f.runLive(device.startSegment(schema.Low, false), 800)
	f.nowMs += 200
	channels[0].Priority = schema.High
	restarted := device.restart(t, channels)
	f.register(restarted)
	f.runAfterSkip(restarted.startSegment(schema.High, false), 0)
	f.save(device.encodeLoss(startMs+500, startMs+500))
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+600, startMs+1000)...)
	expect.Equal(t, "lost milliseconds", f.measureGaps(startMs, f.nowMs)[history.GapLost], 0)
}

func TestLostRowsFollowASampleThatOnlyBackfillHasBrought(t *testing.T) {
	for _, isBackfilledFirst := range []bool{false, true} {
		f := newFixture(t, Options{})
		channels := []schema.Channel{{Name: "speed"}, {Name: "other"}}
		device := f.addDevice("a", channels...)
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.nowMs += 2000
		restarted := device.restart(t, channels)
		f.register(restarted)
		live := restarted.startSegment(schema.High, false)
		saveOtherChannel := func(index uint64) {
			rows := schema.RowTable{Width: 2}
			qualities, _ := rows.AppendRow(startMs + int64(index)*tickMs)
			qualities[1] = schema.Good
			live.nextRows = schema.FrameRows{IsStated: true, Start: index, End: index + 1}
			f.save(live.encodeRows(&rows))
		}
		backfill := device.startSegment(schema.High, true).encodeRange(startMs+1000, startMs+2000)
		saveOtherChannel(20)
		if isBackfilledFirst {
			f.save(backfill...)
		}
		saveOtherChannel(25)
		if !isBackfilledFirst {
			f.save(backfill...)
		}
		f.save(restarted.encodeLoss(startMs+2100, startMs+2400))
		f.expectCompleteHistory(startMs, startMs+1900, 0.02)
	}
}
