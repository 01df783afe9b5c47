package twin

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestP1ValueIsWithinItsBound(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	expect.Equal(t, "value before the first frame", f.getValue("a", "speed"), Value{})
	segment := device.startSegment(schema.High, false)
	segment.parameters.ClockErrorMs = 40
	f.runLive(segment, 1000)

	value := f.getValue("a", "speed")
	expect.Equal(t, "value", value, Value{
		Value: value.Value, Bound: 0.02, AsOfMs: startMs + 900, OriginMs: startMs + 860, Quality: schema.Good,
	})
	if deviation := math.Abs(
		value.Value.Float() - getReading(&segment.channels[0], value.AsOfMs).Float()); deviation > value.Bound {
		t.Errorf("deviation %v exceeds bound %v", deviation, value.Bound)
	}
	expect.Equal(t, "counter", f.getValue("a", "counter").Value, getReading(&segment.channels[2], value.AsOfMs))
	expect.Equal(t, "quality in another lane", f.getValue("a", "temperature").Quality, schema.Absent)
	rows := f.getLastBatch().Updates.Get(0).Rows
	expect.Equal(t, "last published value", rows.Values[9*rows.Width], value.Value)
	expect.Equal(t, "readings", f.site.GetStatus().Readings, 30)
}

func TestP4OnlyLaterSamplesBecomeLive(t *testing.T) {
	f := newFixture(t, Options{})
	segment := f.addDevice("a").startSegment(schema.High, false)
	f.nowMs += 1000
	rows := schema.RowTable{Width: 3}
	qualities, _ := rows.AppendRow(startMs + 500)
	qualities[0] = schema.SensorFault
	f.save(segment.encodeRows(&rows))
	expect.Equal(t, "as-of of a channel that was not sampled", f.getValue("a", "power").AsOfMs, 0)

	const futureMs = startMs + 10*365*24*hourMs
	f.save(segment.encodeTimes(startMs+400, futureMs, startMs+300))
	expect.Equal(t, "speed", f.getValue("a", "speed"), Value{
		Bound: 0.02, AsOfMs: startMs + 500, OriginMs: startMs + 500, Quality: schema.SensorFault,
	})
	expect.Equal(t, "as-of of power", f.getValue("a", "power").AsOfMs, startMs+400)
	published := f.getLastBatch().Updates.Get(0).Rows
	expect.Equal(t, "published times", published.Times, []int64{startMs + 400})
	expect.Equal(t, "published qualities", published.Qualities,
		[]schema.Quality{schema.Absent, schema.Good, schema.Good})
	status := f.site.GetStatus()
	expect.Equal(t, "late and future readings", [2]uint64{status.LateReadings, status.FutureReadings}, [2]uint64{4, 3})

	f.save(segment.encodeTimes(startMs + 600))
	expect.Equal(t, "as-of after a future timestamp", f.getValue("a", "speed").AsOfMs, startMs+600)
	samples, _ := f.readHistory("a", "speed", 0, math.MaxInt64)
	expect.Equal(t, "history sample count", len(samples), 5)
}

func TestDuplicateIsDroppedAndGapEndsSegment(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.nowMs += 60_000
	frames := device.startSegment(schema.High, false).encodeRange(startMs, startMs+25_000)
	f.save(frames[0], frames[1], frames[0], frames[1])
	expect.Equal(t, "updates", f.getLastBatch().Updates.Len(), 2)
	expect.Equal(t, "rejected at a gap", f.apply(frames[3], frames[2], frames[4]).Rejected,
		[]protocol.Message{frames[3], frames[2], frames[4]})
	expect.Equal(t, "as-of", f.getValue("a", "speed").AsOfMs, startMs+9900)

	// A second gateway delivers the ended segment from its start.
	f.save(frames[:3]...)
	expect.Equal(t, "as-of after an ended segment returns", f.getValue("a", "speed").AsOfMs, startMs+9900)
	f.expectCompleteHistory(startMs, startMs+15_000, 0.02)
	status := f.site.GetStatus()
	expect.Equal(t, "duplicates, rejections and divergences", [3]uint64{
		status.DuplicateFrames, status.RejectedFrames, status.Divergences,
	}, [3]uint64{2, 3, 0})
}

func TestReplacedSegmentEntersHistoryOnly(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.nowMs += 60_000
	old := device.startSegment(schema.High, false)
	f.save(old.encodeTimes(startMs))
	f.save(device.startSegment(schema.High, false).encodeTimes(startMs + 100))
	old.parameters.Level = 1
	f.save(old.encodeTimes(startMs + 200))
	expect.Equal(t, "as-of", f.getValue("a", "speed").AsOfMs, startMs+100)
	expect.Equal(t, "announcements", f.getLastBatch().Announcements, nil)
	f.expectCompleteHistory(startMs, startMs+300, 0.04)
}

func TestIdleSegmentsExpireButLiveOnesStay(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live, backfill := device.startSegment(schema.High, false), device.startSegment(schema.High, true)
	f.save(live.encodeTimes(startMs), backfill.encodeTimes(startMs-300))
	f.advance(decoderTimeoutMs + sweepIntervalMs)
	expect.Equal(t, "decoders after the decoder timeout", f.site.GetStatus().DecoderCount, 1)
	f.save(backfill.encodeTimes(startMs-200), backfill.encodeTimes(startMs-100))
	expect.Equal(t, "local repairs", f.site.GetStatus().LocalRepairs, 0)

	f.advance(24 * hourMs)
	expect.Equal(t, "rejected frames of a forgotten segment", len(f.apply(backfill.encodeTimes(startMs-400)).Rejected),
		1)
	f.save(live.encodeTimes(f.nowMs))
	expect.Equal(t, "as-of after an outage", f.getValue("a", "speed").AsOfMs, f.nowMs)
	f.expectCompleteHistory(startMs-300, startMs+100, 0.02)
}

func TestSegmentCountIsBounded(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.save(live.encodeTimes(startMs))
	for index := range int64(3 * maxSegmentCount) {
		f.save(device.startSegment(schema.High, true).encodeTimes(startMs - (index+1)*tickMs))
	}
	expect.Equal(t, "segments", len(f.site.devices[0].segments), maxSegmentCount)
	expect.Equal(t, "decoders", f.site.GetStatus().DecoderCount, 2)
	f.save(live.encodeTimes(startMs + tickMs))
	f.expectCompleteHistory(startMs-3*maxSegmentCount*tickMs, startMs+tickMs, 0.02)
}

func TestRingHoldsRecentBatches(t *testing.T) {
	f := newFixture(t, Options{})
	_, wake, _ := f.site.ReadBatches(0)
	for range 200 {
		f.advance(tickMs)
	}
	select {
	case <-wake:
	default:
		t.Error("wake is not closed after an entry")
	}
	batches, _, ok := f.site.ReadBatches(100)
	if !ok || len(batches) != 100 || batches[0].Index != 101 {
		t.Errorf("ReadBatches(100) returned %d batches and ok %v, expected 100 from index 101", len(batches), ok)
	}
	_, _, ok = f.site.ReadBatches(90)
	expect.Equal(t, "ok for an evicted index", ok, false)
	f.restoreSnapshot(f.takeSnapshot())
	_, _, ok = f.site.ReadBatches(199)
	expect.Equal(t, "ok before a restored snapshot", ok, false)
}

func TestRingIsBoundedInBytes(t *testing.T) {
	var batches ring
	batches.reset(0)
	updates := Updates{rows: schema.RowTable{Values: make([]schema.Value, 1<<20), Bounds: make([]float64, 1<<20)}}
	for index := range uint64(20) {
		batches.push(&Batch{Index: index + 1, Updates: updates})
	}
	expect.Equal(t, "batches of 17 MiB", len(batches.items), ringByteLimit/(17<<20))
}

func TestStoreWriteErrorIsReturned(t *testing.T) {
	disk := vfs.NewMem()
	db, err := pebble.Open("store", &pebble.Options{FS: disk, Logger: silentLogger{pebble.DefaultLogger}})
	expect.NoError(t, errors.Join(err, db.Close()))
	site := New("site", openStore(t, pebble.Options{FS: disk, ReadOnly: true}), Options{})
	lost := newTestDevice(t, "a", newTestChannels()).encodeControl(&protocol.LostRange{FromMs: 1, ToMs: 2})
	for _, input := range []Input{{Index: 1, Messages: []protocol.Message{lost}}, {Index: 2}} {
		if _, err := site.Apply(input); !errors.Is(err, pebble.ErrReadOnly) {
			t.Errorf("entry %d returned error %v, expected %v", input.Index, err, pebble.ErrReadOnly)
		}
	}
}

// One worker releases the decoders, and others rebuild them from the Store in the same entry.
func TestSegmentsContinueInTheEntryThatReleasesTheirDecoders(t *testing.T) {
	f := newFixture(t, Options{Parallelism: 8})
	for round := range 10 {
		var frames []protocol.Message
		for index := range 16 {
			backfill := f.addDevice(fmt.Sprint(round, "-", index)).startSegment(schema.High, true)
			f.save(backfill.encodeTimes(startMs - hourMs))
			frames = append(frames, backfill.encodeRange(startMs-60_000, startMs)...)
		}
		f.nowMs += decoderTimeoutMs
		f.save(frames...)
	}
}

func TestLiveSampleAfterOneThatTheTwinRefusedFollowsAnInterruption(t *testing.T) {
	for name, offsetMs := range map[string]int64{"late": -500, "future": 5000} {
		f := newFixture(t, Options{})
		live := f.addDevice("a").startSegment(schema.High, false)
		f.runLive(live, 1000)
		f.save(live.encodeTimes(f.nowMs + offsetMs))
		f.restoreSnapshot(f.takeSnapshot())
		for _, expected := range []schema.Skip{schema.SkipInterruption, schema.SkipNone} {
			f.nowMs += tickMs
			f.save(live.encodeTimes(f.nowMs))
			expect.Equal(t, "skip after a "+name+" row", f.getLastBatch().Updates.Get(0).Parameters.Skip, expected)
		}
	}
}
