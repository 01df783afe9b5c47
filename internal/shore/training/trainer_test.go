package training

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const startMs = 1_800_000_000_000

// fixture is a site with one device that has two high channels at 10 Hz.
type fixture struct {
	t        *testing.T
	site     *twin.Site
	channels *schema.Schema
	index    uint64
	nowMs    int64
	segment  protocol.SegmentID
	encoder  *codec.Encoder
	sequence uint64
	// offsetMs is the delay of the second channel's timestamps.
	offsetMs int64
}

func newFixture(t *testing.T) *fixture {
	db := expect.Must(pebble.Open("store", &pebble.Options{FS: vfs.NewMem()}))
	t.Cleanup(func() { expect.NoError(t, db.Close()) })
	f := &fixture{
		t: t, nowMs: startMs,
		site: twin.New("site", store.Store{DB: db, Prefix: []byte("site/")}, twin.Options{Retention: 3 * time.Hour}),
	}
	f.register(0.01)
	return f
}

// register restarts the device with a channel list that has bound.
func (f *fixture) register(bound float64) {
	f.channels = expect.Must(schema.New([]schema.Channel{
		{Name: "speed", Bound: bound, MaxBound: 8 * bound}, {Name: "power", Bound: bound, MaxBound: 8 * bound},
	}))
	f.segment, f.sequence = protocol.SegmentID{Device: "a", Incarnation: f.segment.Incarnation + 1}, 0
	register := protocol.Register{
		CodecVersion: codec.Version, InstallationID: 1, BootCount: f.segment.Incarnation, SchemaHash: f.channels.Hash,
	}
	f.apply(twin.Input{Messages: []protocol.Message{
		{Segment: f.segment, Payload: register.Append(nil)},
		{Segment: f.segment, Payload: (&protocol.SchemaUpload{Schema: f.channels}).Append(nil)},
	}})
	f.segment.Number = 1
	f.encoder = codec.NewEncoder(f.channels.Channels, f.segment.Hash())
}

func (f *fixture) apply(input twin.Input) {
	f.index++
	input.Index, input.TimeMs = f.index, f.nowMs
	expect.Equal(f.t, "rejected count", len(expect.Must(f.site.Apply(input)).Rejected), 0)
}

// saveRows saves one frame a second for duration, with noise of up to amplitude.
func (f *fixture) saveRows(duration time.Duration, amplitude float64, level uint8) {
	for range duration / time.Second {
		rows := schema.RowTable{Width: 2}
		for endMs := f.nowMs + 1000; f.nowMs < endMs; f.nowMs += 100 {
			qualities, values := rows.AppendRow(f.nowMs)
			for column := range rows.Width {
				if column > 0 && f.offsetMs > 0 {
					qualities, values = rows.AppendRow(f.nowMs + f.offsetMs)
				}
				step := float64(f.nowMs-startMs) / 100
				reading := amplitude * math.Sin(step*step+float64(column))
				qualities[column], values[column] = schema.Good, schema.FloatValue(reading)
			}
		}
		var payload []byte
		if f.sequence == 0 {
			payload = (&protocol.SegmentHeader{}).Append(nil)
		}
		payload = f.encoder.Encode(payload, &rows, schema.Parameters{Level: level})
		f.apply(twin.Input{Messages: []protocol.Message{{Segment: f.segment, Sequence: f.sequence, Payload: payload}}})
		f.sequence++
	}
}

// newTrainer returns the trainer of a node that has just become the leader.
func (f *fixture) newTrainer(options Options) *Trainer {
	options.Node, options.Logger = "twin-1", slog.New(slog.DiscardHandler)
	options.MinHistory, options.Effort = 10*time.Minute, 0.01
	return New(f.site, func(command []byte) { f.apply(twin.Input{ModelCommands: [][]byte{command}}) }, options)
}

// stepTrainer runs the trainer and its jobs at the site's time, until they have nothing to do.
func (f *fixture) stepTrainer(trainer *Trainer) {
	now := time.Duration(f.nowMs-startMs) * time.Millisecond
	for trainer.Step(now); len(trainer.commands) > 0 || trainer.GetJob() != nil; trainer.Step(now) {
		if job := trainer.GetJob(); job != nil {
			job.Run(f.t.Context())
			job.Finish(now)
		}
	}
}

// pollNewTrainer runs the first two polls of a new trainer.
func (f *fixture) pollNewTrainer(options Options) twin.ModelStatus {
	trainer := f.newTrainer(options)
	for range 2 {
		trainer.pollTime = 0
		f.stepTrainer(trainer)
	}
	return f.site.ListModels()[0]
}

func (f *fixture) selectRuns(scanBudget int) (tables []schema.RowTable) {
	history := expect.Must(surveyHistory(f.t.Context(), f.site, &f.site.ListModels()[0]))
	for _, run := range expect.Must(selectRuns(f.t.Context(), f.site, f.channels, history, scanBudget)) {
		tables = append(tables, run[schema.High])
	}
	return tables
}

func TestTrainerWaitsForHistoryAndRetrainsAfterAStorm(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.saveRows(9*time.Minute, 0.1, 0)
	status := f.pollNewTrainer(Options{})
	expect.Equal(t, "is waiting", status.Training.State == twin.TrainingWaiting && status.Hash == 0, true)

	f.saveRows(11*time.Minute, 0.1, 0)
	status = f.pollNewTrainer(Options{IsDisabled: true})
	expect.Equal(t, "is disabled", status.Training.State == twin.TrainingDisabled && status.Hash == 0, true)
	first := f.pollNewTrainer(Options{})
	expect.Equal(t, "is trained", first.Training.State == twin.TrainingIdle && first.Hash != 0, true)

	f.saveRows(11*time.Minute, 0.1, 0)
	expect.Equal(t, "model after the same weather", f.pollNewTrainer(Options{}).Hash, first.Hash)
	f.saveRows(11*time.Minute, 100, 0)
	expect.Equal(t, "is retrained after a storm", f.pollNewTrainer(Options{}).Hash != first.Hash, true)
}

func TestNewLeaderDelaysATrainingThatWasInterrupted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.saveRows(11*time.Minute, 0.1, 0)
	running := twin.Training{SchemaHash: f.channels.Hash, State: twin.TrainingRunning, Node: "twin-2"}
	f.apply(twin.Input{ModelCommands: [][]byte{running.Append(nil)}})
	status := f.pollNewTrainer(Options{})
	expect.Equal(t, "reason", status.Training.Reason, "interrupted on twin-2")
	expect.Equal(t, "model", status.Hash, 0)
}

func TestSelectionPrefersExpensiveRowsAndSkipsWidenedOnes(t *testing.T) {
	t.Parallel()
	for _, offsetMs := range []int64{0, 30} {
		f := newFixture(t)
		f.offsetMs = offsetMs
		f.saveRows(2*time.Hour, 0.1, 0)
		stormMs := f.nowMs
		f.saveRows(20*time.Minute, 100, 0)
		widenedMs := f.nowMs
		f.saveRows(20*time.Minute, 100, 2)
		scanCount := 0
		stormCount := 0
		longestCount := 0
		for _, table := range f.selectRuns(10_000) {
			scanCount, longestCount = scanCount+len(table.Times), max(longestCount, len(table.Times))
			for _, timeMs := range table.Times {
				if timeMs >= widenedMs {
					t.Fatalf("offset %d ms: the row at %d is widened", offsetMs, timeMs)
				} else if timeMs >= stormMs {
					stormCount++
				}
			}
		}
		if scanCount < 10_000 || scanCount > 11_100 || stormCount < 4000 || longestCount < 900 {
			t.Errorf("offset %d ms: %d of %d scans are from the storm, and the longest run has %d",
				offsetMs, stormCount, scanCount, longestCount)
		}
	}
}
