package twin

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	// startMs is a multiple of one hour.
	startMs = 1_800_000_000_000
	tickMs  = 100
	hourMs  = 3600_000
)

func newTestChannels() []schema.Channel {
	const interval = tickMs * time.Millisecond
	return []schema.Channel{
		{Name: "speed", Unit: "rpm", Bound: 0.02, MaxBound: 0.08, Priority: schema.High, Interval: interval},
		{Name: "temperature", Unit: "degC", Bound: 0.1, MaxBound: 1.6, Priority: schema.Low, Interval: interval},
		{Name: "power", Unit: "kW", Bound: 0.5, MaxBound: 1, Priority: schema.High, Interval: interval},
		{Name: "counter", Priority: schema.High, Kind: schema.Uint, Interval: interval},
	}
}

// getReading returns the true reading of channel at timeMs.
func getReading(channel *schema.Channel, timeMs int64) schema.Value {
	if channel.Kind != schema.Float {
		return schema.Value(1<<60 + timeMs/1000)
	}
	phase := float64(timeMs-startMs)/1700 + float64(len(channel.Name))
	return schema.FloatValue(12 + 3*math.Sin(phase) + 0.3*math.Sin(phase*7.3))
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openStore(t testing.TB, options pebble.Options) store.Store {
	t.Helper()
	options.Logger, options.FormatMajorVersion = silentLogger{pebble.DefaultLogger}, pebble.FormatNewest
	db, err := pebble.Open("store", &options)
	expect.NoError(t, err)
	t.Cleanup(func() { expect.NoError(t, db.Close()) })
	return store.Store{DB: db, Prefix: []byte("site/")}
}

// fixture is a Site with a log that the test writes.
type fixture struct {
	era     clock.Era
	t       testing.TB
	store   store.Store
	options Options
	site    *Site
	index   uint64
	nowMs   int64
	// isAlwaysParallel spreads even small entries over all workers.
	isAlwaysParallel bool
	// isReleased makes devices send the messages of 23608a3.
	isReleased bool
	// log holds every applied entry.
	log []Input
}

func newFixture(t testing.TB, options Options) *fixture {
	f := &fixture{
		t: t, store: openStore(t, pebble.Options{FS: vfs.NewMem()}), options: options, nowMs: startMs,
		isAlwaysParallel: true,
	}
	f.site = New("site", f.store, options)
	return f
}

func (f *fixture) applyInput(input Input) Output {
	f.t.Helper()
	f.index++
	if f.isAlwaysParallel {
		f.site.ingester.workerBytes = 1
	}
	input.Index, input.TimeMs = f.index, f.nowMs
	input.Era = f.era
	if len(f.log) > 0 {
		input.Capabilities |= f.log[len(f.log)-1].Capabilities
	}
	f.log = append(f.log, input)
	output, err := f.site.Apply(input)
	expect.NoError(f.t, err)
	return output
}

func (f *fixture) apply(messages ...protocol.Message) Output {
	f.t.Helper()
	return f.applyInput(Input{Messages: messages})
}

// save applies messages and expects none to be rejected.
func (f *fixture) save(messages ...protocol.Message) {
	f.t.Helper()
	expect.Equal(f.t, "rejected message count", len(f.apply(messages...).Rejected), 0)
}

// advance applies empty entries for durationMs.
func (f *fixture) advance(durationMs int64) {
	for endMs := f.nowMs + durationMs; f.nowMs < endMs; f.apply() {
		f.nowMs = min(f.nowMs+30_000, endMs)
	}
}

func (f *fixture) takeSnapshot() []byte {
	write, err := f.site.Snapshot()
	expect.NoError(f.t, err)
	var buffer bytes.Buffer
	expect.NoError(f.t, write(&buffer))
	return buffer.Bytes()
}

// restoreSnapshot replaces the Site, as a restart of the process does.
func (f *fixture) restoreSnapshot(snapshot []byte) {
	f.site = New("site", f.store, f.options)
	expect.NoError(f.t, f.site.Restore(bytes.NewReader(snapshot)))
}

func (f *fixture) getLastBatch() *Batch {
	batches, _, _ := f.site.ReadBatches(f.index - 1)
	return batches[0]
}

func (f *fixture) getValue(deviceName, channel string) (value Value) {
	f.site.View(func(view *View) {
		device, _ := view.FindDevice(deviceName)
		index, _ := device.Schema.FindChannel(channel)
		value = view.GetValue(device, index)
	})
	return value
}

func (f *fixture) readHistory(
	deviceName, channel string, fromMs, toMs int64,
) (samples []history.Sample, gaps []history.Gap) {
	f.t.Helper()
	query := history.Query{Device: deviceName, Channels: []string{channel}, FromMs: fromMs, ToMs: toMs}
	expect.NoError(f.t, f.site.ReadHistory(f.t.Context(), query, func(page history.Page) error {
		samples, gaps = append(samples, page.Samples...), append(gaps, page.Gaps...)
		return nil
	}))
	return samples, gaps
}

// expectCompleteHistory expects a sample of a/speed at every tick of a range, within its bound,
// which is at most maxBound.
func (f *fixture) expectCompleteHistory(fromMs, toMs int64, maxBound float64) {
	f.t.Helper()
	samples, gaps := f.readHistory("a", "speed", fromMs, toMs)
	expect.Equal(f.t, "gaps", gaps, nil)
	expect.Equal(f.t, "sample count", int64(len(samples)), (toMs-fromMs)/tickMs)
	channel := &newTestChannels()[0]
	for index, sample := range samples {
		deviation := math.Abs(sample.Value.Float() - getReading(channel, sample.TimeMs).Float())
		if sample.TimeMs != fromMs+int64(index)*tickMs || deviation > sample.Bound || sample.Bound > maxBound {
			f.t.Fatalf("sample %d is %+v, with deviation %v", index, sample, deviation)
		}
	}
}

// testDevice is one incarnation of a device.
type testDevice struct {
	name         string
	incarnation  uint64
	register     protocol.Register
	schema       *schema.Schema
	segmentCount uint32
}

// newLegacyDevice returns a device of the first two releases, which stated neither runs nor rows.
func newLegacyDevice(t testing.TB, name string, channels []schema.Channel) *testDevice {
	parsed, err := schema.New(channels)
	expect.NoError(t, err)
	register := protocol.Register{CodecVersion: codec.Version, InstallationID: 7, BootCount: 1, SchemaHash: parsed.Hash}
	return &testDevice{name: name, incarnation: 1, register: register, schema: parsed}
}

// newTestDevice returns a device that writes one row per tick from startMs on, so a row's index follows from its time.
func newTestDevice(t testing.TB, name string, channels []schema.Channel) *testDevice {
	device := newLegacyDevice(t, name, channels)
	device.beginRun()
	return device
}

// restart returns the next incarnation, with channels.
func (d *testDevice) restart(t testing.TB, channels []schema.Channel) *testDevice {
	next := newLegacyDevice(t, d.name, channels)
	next.incarnation, next.register.BootCount = d.incarnation+1, d.register.BootCount+1
	next.register.BootNonce = d.register.BootNonce
	if d.hasRuns() {
		next.register.Runs = slices.Clone(d.register.Runs)
		next.beginRun()
	}
	return next
}

// restartOnOtherCopy returns the next incarnation, on a copy of the disk that lacks the present run.
func (d *testDevice) restartOnOtherCopy(t testing.TB) *testDevice {
	next := d.restart(t, d.schema.Channels)
	next.register.BootCount--
	next.register.Runs = next.register.Runs[:len(next.register.Runs)-2]
	next.beginRun()
	return next
}

func (d *testDevice) hasRuns() bool { return len(d.register.Runs) > 0 }

func (d *testDevice) getRun() *protocol.Run { return &d.register.Runs[len(d.register.Runs)-1] }

// beginRun appends a run to those that the device lists. Its first registration sets FirstIndex, unless that is set.
func (d *testDevice) beginRun() {
	run := protocol.Run{
		ID: protocol.RunID(
			d.register.InstallationID<<48 + d.incarnation<<32 + d.register.BootCount,
		),
		Number: d.register.BootCount,
		Lists:  []protocol.RunList{{SchemaHash: d.schema.Hash}},
	}
	if d.hasRuns() {
		run.ParentID = d.getRun().ID
	}
	d.register.Runs = append(d.register.Runs, run)
}

// alignRuns follows a test's change of the installation or the boot count.
func (d *testDevice) alignRuns() {
	isOther := func(run protocol.Run) bool { return uint64(run.ID>>48) != d.register.InstallationID }
	if d.hasRuns() && (isOther(*d.getRun()) || d.getRun().Number != d.register.BootCount) {
		d.register.Runs = slices.DeleteFunc(d.register.Runs, func(run protocol.Run) bool {
			return isOther(run) || run.Number >= d.register.BootCount
		})
		d.beginRun()
	}
}

// newExtent returns the extent of a device's rows from firstMs to lastMs, inclusive.
func newExtent(firstMs, lastMs int64) protocol.Extent {
	end := getRowIndex(lastMs + 1)
	return protocol.Extent{Start: getRowIndex(firstMs), Ends: [...]uint64{end, end, end}, MinMs: firstMs, MaxMs: lastMs}
}

// encodePending states that the rows from firstMs to lastMs, inclusive, are pending.
func (d *testDevice) encodePending(firstMs, lastMs int64) protocol.Message {
	pending := newExtent(firstMs, lastMs)
	return d.encodeControl(&protocol.Extents{Rows: pending.GetRows(), List: []protocol.Extent{pending}})
}

func (d *testDevice) encodeControl(control protocol.Control) protocol.Message {
	d.alignRuns()
	return protocol.Message{
		Segment: protocol.SegmentID{Device: d.name, Incarnation: d.incarnation}, Payload: control.Append(nil),
	}
}

func parseDirective(t testing.TB, reply protocol.Reply) protocol.Directive {
	t.Helper()
	directive, err := protocol.ParseDirective(reply.Payload)
	expect.NoError(t, err)
	return directive
}

// register sends a Register, and the schema if it is requested. It returns the last Directive.
func (f *fixture) register(device *testDevice) protocol.Directive {
	f.t.Helper()
	device.alignRuns()
	if device.hasRuns() && device.getRun().FirstIndex == 0 && device.register.BootCount > 1 {
		run := device.getRun()
		run.FirstIndex, run.Lists[0].FirstIndex = getRowIndex(f.nowMs), getRowIndex(f.nowMs)
		device.register.Extents.Rows.End = run.FirstIndex
	}
	directive := parseDirective(f.t, f.apply(device.encodeControl(&device.register)).Replies[0])
	if directive.Status == protocol.SendSchema {
		directive = parseDirective(f.t,
			f.apply(device.encodeControl(&protocol.SchemaUpload{Schema: device.schema})).Replies[0])
	}
	return directive
}

func (f *fixture) addDevice(name string, channels ...schema.Channel) *testDevice {
	f.t.Helper()
	if len(channels) == 0 {
		channels = newTestChannels()
	}
	device := newLegacyDevice(f.t, name, channels)
	if f.isReleased {
		device.register.BootNonce = 1
	} else {
		device.beginRun()
	}
	expect.Equal(f.t, "status", f.register(device).Status, protocol.Accepted)
	return device
}

// addUncountedDevice adds a device whose frames state no rows, for timestamps from which no index follows.
func (f *fixture) addUncountedDevice() *testDevice {
	f.t.Helper()
	device := newLegacyDevice(f.t, "a", newTestChannels())
	expect.Equal(f.t, "status", f.register(device).Status, protocol.Accepted)
	return device
}

// getRowIndex returns the index of a device's first row from timeMs on.
func getRowIndex(timeMs int64) uint64 { return uint64(max(timeMs-startMs+tickMs-1, 0) / tickMs) }

// testSegment encodes one segment.
type testSegment struct {
	id         protocol.SegmentID
	header     protocol.SegmentHeader
	channels   []schema.Channel
	encoder    *codec.Encoder
	sequence   uint64
	parameters schema.Parameters
	// nextRows, if it IsStated, is what the next frame of a device covers.
	nextRows schema.FrameRows
}

func (d *testDevice) startSegment(priority schema.Priority, isBackfill bool) *testSegment {
	d.segmentCount++
	id := protocol.SegmentID{Device: d.name, Incarnation: d.incarnation, Number: d.segmentCount}
	channels := d.schema.Lanes[priority].Channels
	header := protocol.SegmentHeader{Priority: priority, Backfill: isBackfill, SchemaHash: d.schema.Hash}
	started := &testSegment{id: id, header: header, channels: channels, encoder: codec.NewEncoder(channels, id.Hash())}
	started.parameters.Rows.IsStated = d.register.BootNonce != 0 || d.hasRuns()
	started.parameters.Omissions.IsStated = d.hasRuns() && !isBackfill
	if started.parameters.Rows.IsStated && isBackfill {
		started.header.BootCount = d.register.BootCount
	}
	return started
}

// countRows sets the rows that the next frame covers.
func (s *testSegment) countRows(timesMs []int64) {
	covered := &s.parameters.Rows
	covered.Start = covered.End
	if s.nextRows.IsStated {
		*covered, s.nextRows = s.nextRows, schema.FrameRows{}
	} else if len(timesMs) > 0 {
		if s.header.Backfill || s.sequence == 0 || s.parameters.Skip != schema.SkipNone {
			covered.Start = getRowIndex(timesMs[0])
		}
		covered.End = max(getRowIndex(timesMs[len(timesMs)-1])+1, covered.Start)
	}
}

func (s *testSegment) encodeRows(rows *schema.RowTable) protocol.Message {
	var payload []byte
	if s.sequence == 0 {
		payload = s.header.Append(nil)
	}
	if s.parameters.Rows.IsStated {
		s.countRows(rows.Times)
	}
	s.sequence++
	return protocol.Message{
		Segment: s.id, Sequence: s.sequence - 1, Payload: s.encoder.Encode(payload, rows, s.parameters),
	}
}

// encodeTimes returns a frame with the true readings at timesMs.
func (s *testSegment) encodeTimes(timesMs ...int64) protocol.Message {
	rows := schema.RowTable{Width: len(s.channels)}
	for _, timeMs := range timesMs {
		qualities, values := rows.AppendRow(timeMs)
		for column := range s.channels {
			qualities[column], values[column] = schema.Good, getReading(&s.channels[column], timeMs)
		}
	}
	return s.encodeRows(&rows)
}

// encodeRange returns frames of at most 5 seconds with every tick of a range.
func (s *testSegment) encodeRange(fromMs, toMs int64) (messages []protocol.Message) {
	for fromMs < toMs {
		var timesMs []int64
		for ; fromMs < toMs && len(timesMs) < 50; fromMs += tickMs {
			timesMs = append(timesMs, fromMs)
		}
		messages = append(messages, s.encodeTimes(timesMs...))
	}
	return messages
}

// runLive saves every tick from now for durationMs, in real time.
func (f *fixture) runLive(segment *testSegment, durationMs int64) {
	f.t.Helper()
	for endMs := f.nowMs + durationMs; f.nowMs < endMs; {
		fromMs := f.nowMs
		f.nowMs = min(fromMs+5000, endMs)
		f.save(segment.encodeRange(fromMs, f.nowMs)...)
	}
}
