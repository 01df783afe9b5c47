package twin

import (
	"math"
	"testing"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *fixture) isFresh(deviceName, channel string) bool {
	value := f.getValue(deviceName, channel)
	return !f.site.config.IsStale(&schema.Channel{}, &value, f.nowMs)
}

func TestValueOfAnotherEraIsStaleUntilItIsMeasuredAgain(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	segment := device.startSegment(schema.High, false)
	f.runLive(segment, 1000)
	before, index := f.getValue("a", "speed"), f.index
	expect.Equal(t, "fresh in its era", f.isFresh("a", "speed"), true)

	f.era = 7
	unopened := device.startSegment(schema.High, false)
	output := f.apply(segment.encodeTimes(f.nowMs), unopened.encodeTimes(f.nowMs))
	expect.Equal(t, "rejected frames of the previous era", len(output.Rejected), 2)
	_, _, canResume := f.site.ReadBatches(index)
	expect.Equal(t, "a subscriber can resume with the previous origins", canResume, false)
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "as-of", f.getValue("a", "speed").AsOfMs, before.AsOfMs)
	expect.Equal(t, "fresh in the next era", f.isFresh("a", "speed"), false)

	segment = device.startSegment(schema.High, false)
	segment.header.Era, segment.parameters.ClockErrorMs = f.era, 500
	f.save(segment.encodeTimes(before.AsOfMs))
	expect.Equal(t, "origin of the repeated sample", f.getValue("a", "speed").OriginMs, before.AsOfMs-500)
	samples, _ := f.readHistory("a", "speed", 0, math.MaxInt64)
	expect.Equal(t, "history sample count", len(samples), 10)
}

func TestTimestampUpToMaxSkewAheadIsLive(t *testing.T) {
	f := newFixture(t, Options{})
	segment := f.addDevice("a").startSegment(schema.High, false)
	limitMs := f.nowMs + clock.MaxSkew.Milliseconds()
	f.save(segment.encodeTimes(limitMs, limitMs+1))
	value := f.getValue("a", "speed")
	expect.Equal(t, "as-of", value.AsOfMs, limitMs)
	expect.Equal(t, "origin", value.OriginMs, f.nowMs)
	expect.Equal(t, "future readings", f.site.GetStatus().FutureReadings, 3)
	f.site.View(func(view *View) { expect.Equal(t, "newest as-of", view.NewestAsOfMs(), limitMs) })
}
