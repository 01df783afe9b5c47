package twin

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/modeltest"
)

type testModel struct {
	*ModelUpload
	parsed *codec.Model
}

// trainTestModel returns another model of newTestChannels for each variant.
func trainTestModel(t *testing.T, variant int64) testModel {
	data := modeltest.Train(t, expect.Must(schema.New(newTestChannels())), startMs-variant*hourMs, getReading)
	return testModel{expect.Must(NewModelUpload(data, ModelOrigin{})), expect.Must(codec.ParseModel(data))}
}

// saveModel applies each part twice, and returns the replies.
func (f *fixture) saveModel(model testModel) (replies []protocol.Reply) {
	for {
		part, isNeeded := f.site.AppendNextModelPart(nil, model.ModelUpload)
		if !isNeeded {
			return replies
		}
		replies = append(replies, f.applyInput(Input{ModelCommands: [][]byte{part, part}}).Replies...)
	}
}

// startTrainedSegment returns a segment of the high lane whose encoder is offered model.
func (d *testDevice) startTrainedSegment(model testModel, isBackfill bool) *testSegment {
	segment := d.startSegment(schema.High, isBackfill)
	segment.encoder.SetModel(model.parsed)
	return segment
}

func expectModelInUse(t *testing.T, segment *testSegment, model testModel) {
	t.Helper()
	if hash, _ := segment.encoder.GetModelHash(); hash != model.Hash {
		t.Fatalf("the encoder uses model %v, expected %v", hash, model.Hash)
	}
}

func TestSavedModelIsAnnouncedAndDecodesAfterARestart(t *testing.T) {
	t.Parallel()
	f, model := newFixture(t, Options{}), trainTestModel(t, 1)
	device := f.addDevice("a")
	f.addDevice("b", newTestChannels()[:2]...)
	replies := f.saveModel(model)
	expect.Equal(t, "reply count", len(replies), 1)
	expect.Equal(t, "directive", parseDirective(t, replies[0]).ModelHash, uint64(model.Hash))
	expect.Equal(t, "new device", f.register(newTestDevice(t, "c", newTestChannels())).ModelHash, uint64(model.Hash))

	segment := device.startTrainedSegment(model, false)
	f.runLive(segment, 60_000)
	expectModelInUse(t, segment, model)
	f.restoreSnapshot(f.takeSnapshot())
	expect.NoError(t, f.site.InjectDivergence("a"))
	f.runLive(segment, 700_000)
	expect.Equal(t, "local repairs", f.site.GetStatus().LocalRepairs, 1)
	f.restoreSnapshot(f.takeSnapshot())
	f.expectCompleteHistory(startMs, f.nowMs, 0.02)
	for _, status := range f.site.ListModels() {
		if status.Schema.Hash == model.SchemaHash {
			expect.Equal(t, "lanes with the model", status.ModelLaneCount, 1)
		}
	}
}

func TestPartialModelContinuesAfterARestart(t *testing.T) {
	t.Parallel()
	f, model := newFixture(t, Options{}), trainTestModel(t, 1)
	f.addDevice("a")
	half := len(model.data) / 2
	f.site.controller.applyModelPart(
		&modelPart{hash: model.Hash, size: len(model.data), data: model.data[:half]}, false)
	f.restoreSnapshot(f.takeSnapshot())
	part, _ := f.site.AppendNextModelPart(nil, model.ModelUpload)
	expect.Equal(t, "next part repeats the start", bytes.Contains(part, model.data[:half]), false)
	f.saveModel(model)
	expect.Equal(t, "stored model", expect.Must(f.site.ReadModel(model.Hash)), model.data)
}

func TestDamagedModelIsNotSaved(t *testing.T) {
	t.Parallel()
	f, model := newFixture(t, Options{}), trainTestModel(t, 1)
	f.addDevice("a")
	damaged := bytes.Clone(model.data)
	damaged[len(damaged)-1]++
	f.site.controller.applyModelPart(&modelPart{hash: model.Hash, size: len(damaged), data: damaged}, false)
	f.applyInput(Input{ModelCommands: [][]byte{nil, {modelCommandVersion, kindModelPart}}})
	expect.Equal(t, "model", f.site.ListModels()[0].Hash, 0)
	expect.Equal(t, "malformed count", f.site.GetStatus().MalformedMessages, 3)
}

// After a restart the Store holds the models of entries that are yet to be applied again.
func TestModelIsUnknownBeforeItsLogPosition(t *testing.T) {
	t.Parallel()
	f, model := newFixture(t, Options{}), trainTestModel(t, 1)
	device := f.addDevice("a")
	snapshot := f.takeSnapshot()
	f.saveModel(model)
	f.restoreSnapshot(snapshot)
	segment := device.startTrainedSegment(model, true)
	frames := segment.encodeRange(startMs-60_000, startMs)
	expectModelInUse(t, segment, model)
	expect.Equal(t, "has rejections", len(f.apply(frames...).Rejected) > 0, true)
}

func TestUnreadableModelStopsTheReplicaAndRejectsNothing(t *testing.T) {
	t.Parallel()
	f, model := newFixture(t, Options{}), trainTestModel(t, 1)
	device := f.addDevice("a")
	f.saveModel(model)
	writer := f.site.archive.NewWriter()
	writer.DeleteModel(model.Hash)
	expect.NoError(t, writer.Commit())
	f.restoreSnapshot(f.takeSnapshot())
	frames := device.startTrainedSegment(model, true).encodeRange(startMs-60_000, startMs)
	_, err := f.site.Apply(Input{Index: f.index + 1, TimeMs: f.nowMs, Messages: frames})
	expect.Equal(t, "is ErrModelUnreadable", errors.Is(err, history.ErrModelUnreadable), true)
}

func TestReplacedModelIsKeptWhileASegmentOrASpanNeedsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{Retention: 10 * time.Hour})
	first, second := trainTestModel(t, 1), trainTestModel(t, 2)
	device := f.addDevice("a")
	f.saveModel(first)
	segment := device.startTrainedSegment(first, false)
	f.runLive(segment, 60_000)
	f.saveModel(second)

	f.advance(12 * hourMs)
	f.restoreSnapshot(f.takeSnapshot())
	resumeMs := f.nowMs
	f.runLive(segment, 60_000)
	expectModelInUse(t, segment, first)
	f.runLive(device.startTrainedSegment(second, false), 60_000)

	f.advance(3 * hourMs)
	f.restoreSnapshot(f.takeSnapshot())
	f.expectCompleteHistory(resumeMs, resumeMs+120_000, 0.02)
	frames := device.startTrainedSegment(first, true).encodeRange(f.nowMs-60_000, f.nowMs)
	expect.Equal(t, "rejects the retired model", len(f.apply(frames...).Rejected) > 0, true)

	f.advance(8 * hourMs)
	_, err := f.site.ReadModel(first.Hash)
	expect.Equal(t, "is deleted beyond retention", err != nil, true)
	expect.Equal(t, "current model", expect.Must(f.site.ReadModel(second.Hash)), second.data)
}

func TestRowsInTheFarFutureExpireAndFreeTheirModel(t *testing.T) {
	t.Parallel()
	const futureMs = startMs + 50*365*24*hourMs
	f := newFixture(t, Options{Retention: 3 * time.Hour})
	first := trainTestModel(t, 1)
	device := f.addDevice("a")
	f.saveModel(first)
	segment := device.startTrainedSegment(first, true)
	f.save(segment.encodeRange(futureMs, futureMs+60_000)...)
	expectModelInUse(t, segment, first)
	f.saveModel(trainTestModel(t, 2))
	for _, step := range []struct{ durationMs, sampleCount int64 }{{3 * hourMs, 600}, {3 * hourMs, 0}} {
		f.advance(step.durationMs)
		samples, _ := f.readHistory("a", "speed", futureMs, futureMs+60_000)
		expect.Equal(t, "sample count", int64(len(samples)), step.sampleCount)
		_, err := f.site.ReadModel(first.Hash)
		expect.Equal(t, "whether the model is deleted", err != nil, step.sampleCount == 0)
	}
	expect.NoError(t, f.site.maintainDevice(t.Context(), "a"))
	frames := expect.Must(f.store.DB.NewIter(&pebble.IterOptions{
		LowerBound: f.store.NewKey('f'), UpperBound: f.store.NewKey('g'),
	}))
	expect.Equal(t, "whether frames are stored", frames.First(), false)
	expect.NoError(t, frames.Close())
}
