package twin

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDisputeChangesTheQualityOfHeldSamplesInEveryRead(t *testing.T) {
	for _, disputedCount := range []int64{3, 1500} {
		t.Run(fmt.Sprint(disputedCount, " seconds"), func(t *testing.T) {
			const sampleCount = 2000
			f := newFixture(t, Options{})
			live := f.addDevice("a", schema.Channel{Name: "state", Kind: schema.Int, Interval: time.Second}).
				startSegment(schema.High, false)
			encodeSample := func(quality schema.Quality, value int64) protocol.Message {
				rows := schema.RowTable{Width: 1}
				qualities, values := rows.AppendRow(f.nowMs)
				qualities[0], values[0] = quality, schema.Value(value)
				return live.encodeRows(&rows)
			}
			countSamples := func() (goodCount, badCount int64) {
				for _, window := range f.readWindows("state", startMs, f.nowMs+1, 10*time.Minute) {
					goodCount, badCount = goodCount+int64(window.GoodCount), badCount+int64(window.BadCount)
				}
				return goodCount, badCount
			}
			firstMs := f.nowMs
			for range sampleCount {
				f.save(encodeSample(schema.Held, 7))
				f.nowMs += 1000
			}
			goodCount, _ := countSamples()
			expect.Equal(t, "good samples before the dispute", goodCount, sampleCount)
			f.save(encodeSample(schema.DisputeMark, 1000*disputedCount))
			f.restoreSnapshot(f.takeSnapshot())
			expect.Equal(t, "live quality", f.getValue("a", "state").Quality, schema.DisputeMark)

			goodCount, badCount := countSamples()
			expect.Equal(t, "good samples", goodCount, sampleCount-disputedCount)
			expect.Equal(t, "bad samples", badCount, disputedCount+1)
			// The range of this read ends before the mark.
			disputedMs := firstMs + 1000*(sampleCount-disputedCount)
			samples, _ := f.readHistory("a", "state", disputedMs-1000, disputedMs+1)
			expect.Equal(t, "qualities", []schema.Quality{samples[0].Quality, samples[1].Quality},
				[]schema.Quality{schema.Held, schema.Disputed})
			expect.Equal(t, "disputed number", samples[1].Value, 7)
		})
	}
}
