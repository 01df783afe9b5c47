package twin

import (
	"math"
	"math/rand/v2"
	"testing"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// getSharedReading is noise that is the same on every channel, so only the high lane predicts the others.
func getSharedReading(channel *schema.Channel, timeMs int64) schema.Value {
	if channel.Kind != schema.Float {
		return 0
	}
	return schema.FloatValue(float64(rand.NewPCG(uint64(timeMs), 1).Uint64() % 20))
}

func getSharedRows(channels []schema.Channel, fromMs, toMs int64) schema.RowTable {
	rows := schema.RowTable{Width: len(channels)}
	for timeMs := fromMs; timeMs < toMs; timeMs += tickMs {
		qualities, values := rows.AppendRow(timeMs)
		for column := range channels {
			qualities[column], values[column] = schema.Good, getSharedReading(&channels[column], timeMs)
		}
	}
	return rows
}

// referringDevice sends a low lane whose frames refer to its high lane.
type referringDevice struct {
	*testDevice
	model     testModel
	high, low *testSegment
}

func newReferringDevice(t *testing.T, f *fixture) *referringDevice {
	d := &referringDevice{testDevice: f.addUncountedDevice()}
	var run train.Run
	for priority, lane := range d.schema.Lanes {
		run[priority] = getSharedRows(lane.Channels, startMs-hourMs, startMs-hourMs+4000*tickMs)
	}
	data := expect.Must(train.Train(t.Context(), d.schema, []train.Run{run}, train.Options{Effort: 0.05}))
	d.model = testModel{expect.Must(NewModelUpload(data, ModelOrigin{})), expect.Must(codec.ParseModel(data))}
	f.saveModel(d.model)
	d.high, d.low = d.startTrainedSegment(d.model, false), d.startSegment(schema.Low, false)
	d.low.encoder.SetModel(d.model.parsed)
	return d
}

// encodeSharedReadings returns a frame of the last durationMs.
func (f *fixture) encodeSharedReadings(segment *testSegment, durationMs int64) protocol.Message {
	rows := getSharedRows(segment.channels, f.nowMs-durationMs, f.nowMs)
	return segment.encodeRows(&rows)
}

// encodeLowFrame saves the next 6 s of the high lane, and returns those of the low one.
func (d *referringDevice) encodeLowFrame(f *fixture) protocol.Message {
	const durationMs = 6000
	f.advance(durationMs)
	f.save(f.encodeSharedReadings(d.high, durationMs))
	d.high.encoder.ConfirmFrames(d.high.sequence)
	d.low.encoder.SetReference(d.high.encoder)
	return f.encodeSharedReadings(d.low, durationMs)
}

func TestFrameThatRefersToHighSurvivesRestartsAndRepairsAndIsReadAlone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	d := newReferringDevice(t, f)
	fromMs := f.nowMs
	for frame := range 20 {
		message := d.encodeLowFrame(f)
		if frame == 10 {
			f.restoreSnapshot(f.takeSnapshot())
			// The low decoder fails, and the high one's scans are gone, as if its memory were corrupt.
			high, low := f.site.devices[0].findSegment(d.high.id), f.site.devices[0].findSegment(d.low.id)
			high.decoder = codec.NewDecoder(d.high.channels, d.high.id.Hash())
			low.decoder.InjectDivergence()
		}
		f.save(message)
		stored := f.site.devices[0].findSegment(d.low.id).decoder.MakeSelfContained(message.Payload)
		if frame > 2 && len(stored) == len(message.Payload) {
			t.Fatalf("frame %d does not refer to high", frame)
		}
	}
	expect.Equal(t, "divergences", f.site.GetStatus().Divergences, 0)
	samples, gaps := f.readHistory("a", "temperature", fromMs, f.nowMs)
	expect.Equal(t, "gaps", gaps, nil)
	expect.Equal(t, "sample count", int64(len(samples)), (f.nowMs-fromMs)/tickMs)
	for _, sample := range samples {
		if math.Abs(sample.Value.Float()-getSharedReading(&d.low.channels[0], sample.TimeMs).Float()) > sample.Bound {
			t.Fatalf("sample %+v is outside its bound", sample)
		}
	}
}

func TestFrameThatOutlastsItsHighSegmentIsRejectedWithoutADivergence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	d := newReferringDevice(t, f)
	for range 4 {
		f.save(d.encodeLowFrame(f))
	}
	late, before := d.encodeLowFrame(f), f.getValue("a", "temperature")
	f.advance(tickMs)
	f.save(f.encodeSharedReadings(d.startTrainedSegment(d.model, false), tickMs))
	expect.Equal(t, "rejected", f.apply(late).Rejected, []protocol.Message{late})
	expect.Equal(t, "as-of", f.getValue("a", "temperature").AsOfMs, before.AsOfMs)
	expect.Equal(t, "divergences", f.site.GetStatus().Divergences, 0)
}
