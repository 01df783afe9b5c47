package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestValueIsStaleOnceBackfillContradictsIt(t *testing.T) {
	channels := []schema.Channel{{Name: "brake", Kind: schema.Int, Interval: time.Hour}}
	for name, test := range map[string]struct {
		delayMs int64
		value   schema.Value
		isFresh bool
	}{"later change": {1000, 1, false}, "later repeat": {1000, 0, true}, "earlier sample": {-1000, 1, true}} {
		f := newFixture(t, Options{})
		saveSample := func(segment *testSegment, timeMs int64, value schema.Value) (isFresh bool) {
			f.save(segment.encodeRows(&schema.RowTable{
				Width: 1, Times: []int64{timeMs},
				Qualities: []schema.Quality{schema.Good}, Values: []schema.Value{value},
			}))
			return !f.site.config.IsStale(&schema.Channel{Interval: time.Hour}, new(f.getValue("a", "brake")), f.nowMs)
		}
		first, liveMs := f.addDevice("a", channels...), f.nowMs
		saveSample(first.startSegment(schema.High, false), liveMs, 0)
		f.nowMs += 5000
		second := first.restart(t, channels)
		f.register(second)
		expect.Equal(t, name+": fresh after backfill",
			saveSample(second.startSegment(schema.High, true), liveMs+test.delayMs, test.value), test.isFresh)
		expect.Equal(t, name+": fresh after the next sample",
			saveSample(second.startSegment(schema.High, false), f.nowMs, 1), true)
	}
}
