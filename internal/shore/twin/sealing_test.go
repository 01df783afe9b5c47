package twin

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// sealingFixture is a fixture whose Store has sealed files.
type sealingFixture struct {
	*fixture
	fs    vfs.FS
	files *store.SealedFiles
	// snapshotIndex is that of the last durable snapshot.
	snapshotIndex uint64
}

func newSealingFixture(t testing.TB, fs vfs.FS, options Options) *sealingFixture {
	f := &sealingFixture{fs: fs, fixture: &fixture{
		t: t, store: openStore(t, pebble.Options{FS: fs}), options: options, nowMs: startMs,
	}}
	expect.NoError(t, store.SyncDirectory(fs, "."))
	f.addSealedFiles()
	return f
}

func (f *sealingFixture) addSealedFiles() {
	f.files = store.NewSealedFiles(store.SealedOptions{
		DB: f.store.DB, Prefix: f.store.Prefix,
		SealedDirectory:   store.SealedDirectory{FS: f.fs, Directory: "sealed/site"},
		ReadSnapshotIndex: func() (uint64, error) { return f.snapshotIndex, nil },
	})
	f.store.Sealed = f.files
	f.site = New("site", f.store, f.options)
}

// trySeal does all that is due as of the last entry.
func (f *sealingFixture) trySeal() error {
	f.snapshotIndex = f.index
	return errors.Join(f.site.SealHistory(f.t.Context()), f.site.SealHistory(f.t.Context()))
}

func (f *sealingFixture) seal() {
	f.t.Helper()
	expect.NoError(f.t, f.trySeal())
}

// listFiles returns the files of frames in the directory, and any that is not complete.
func (f *sealingFixture) listFiles() []string {
	return slices.DeleteFunc(expect.Must(f.files.ListDirectory()), isRollupFile)
}

func isRollupFile(name string) bool {
	return strings.HasPrefix(name, "r-") && strings.HasSuffix(name, ".sst")
}

// listRollupFiles returns those of the manifest.
func (f *sealingFixture) listRollupFiles() []string {
	return slices.DeleteFunc(expect.Must(f.files.ListManifest()), func(name string) bool { return !isRollupFile(name) })
}

// roundStatistics removes the differences that the order of additions makes, which sealing changes.
func roundStatistics(windows []history.Window) {
	for index := range windows {
		w := &windows[index]
		for _, number := range []*float64{&w.Mean.Value, &w.Mean.Bound, &w.Deviation.Value, &w.Deviation.Bound} {
			*number = math.Round(*number*1e5 + 0.123)
		}
	}
}

// countKeys returns the number of keys in a table of the Store.
func (f *fixture) countKeys(table string) (count int) {
	for _, pair := range f.dumpStore() {
		if strings.HasPrefix(pair, string(f.store.Prefix)+table) {
			count++
		}
	}
	return count
}

// endSegments closes every span, and waits until its partition can be sealed.
func (f *fixture) endSegments() {
	for _, device := range f.site.devices {
		for len(device.segments) > 0 {
			f.site.ingester.workers[0].removeSegment(device, device.segments[0])
		}
	}
	f.advance(2 * f.options.PartitionLength.Milliseconds())
}

func TestSealingChangesNoAnswerAndNoFileDependsOnItsTime(t *testing.T) {
	t.Parallel()
	options, log := Options{PartitionLength: 4 * time.Minute}, generateLog(t, 1)
	plain := newFixture(t, options)
	eager, late := newSealingFixture(t, vfs.NewMem(), options), newSealingFixture(t, vfs.NewMem(), options)
	expected := plain.observeLog(log, func() {})
	expect.Equal(t, "outputs", eager.observeLog(log, eager.seal), expected)
	late.replayLog(log)
	expect.Equal(t, "reads of partly sealed history", eager.hashReads(), plain.hashReads())
	for _, f := range []*fixture{plain, eager.fixture, late.fixture} {
		f.endSegments()
	}
	for _, f := range []*sealingFixture{eager, late} {
		f.seal()
		expect.Equal(t, "keys of frames and of the queue", f.countKeys("f")+f.countKeys("u"), 0)
		expect.Equal(t, "file count", len(f.listFiles()), 7)
		expect.Equal(t, "reads of sealed history", f.hashReads(), plain.hashReads())
	}
	expect.Equal(t, "files", eager.listFiles(), late.listFiles())
	expect.Equal(t, "files of rollups", eager.listRollupFiles(), late.listRollupFiles())
}

func TestEveryRangeOfALongSealedChainReadsBack(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: 3 * time.Hour, Limiter: history.NewLimiter(4)})
	live := f.addDevice("a").startSegment(schema.High, false)
	f.runLive(live, 2*hourMs+hourMs/2)
	for range 1000 {
		f.runLive(live, tickMs)
	}
	endMs := f.nowMs
	expected, _ := f.readHistory("a", "power", startMs, endMs)
	f.endSegments()
	f.seal()
	expect.Equal(t, "keys of frames", f.countKeys("f"), 0)
	for fromMs := int64(startMs); fromMs < endMs; fromMs += 410_000 {
		for _, toMs := range []int64{fromMs + tickMs, min(fromMs+hourMs/2, endMs)} {
			samples, _ := f.readHistory("a", "power", fromMs, toMs)
			expect.Equal(t, "samples", samples, expected[(fromMs-startMs)/tickMs:(toMs-startMs)/tickMs])
		}
	}
}

func TestHistoryOfAnEarlierReleaseIsSealedIntoTheSameFiles(t *testing.T) {
	t.Parallel()
	options, log := Options{PartitionLength: 4 * time.Minute}, generateLog(t, 2)
	fs := vfs.NewMem()
	// Without sealed files, a Site queues no span.
	upgraded := &sealingFixture{fs: fs, fixture: &fixture{t: t, options: options}}
	upgraded.store = openStore(t, pebble.Options{FS: fs})
	upgraded.site = New("site", upgraded.store, options)
	current := newSealingFixture(t, vfs.NewMem(), options)
	for _, f := range []*sealingFixture{upgraded, current} {
		f.replayLog(log)
		device := f.addDevice("many")
		for range 600 {
			f.save(device.startSegment(schema.High, true).encodeTimes(f.nowMs))
		}
		f.endSegments()
	}
	expected, snapshot := upgraded.hashReads(), upgraded.takeSnapshot()
	upgraded.addSealedFiles()
	upgraded.restoreSnapshot(snapshot)
	upgraded.seal()
	current.seal()
	expect.Equal(t, "keys of frames", upgraded.countKeys("f"), 0)
	expect.Equal(t, "files", upgraded.listFiles(), current.listFiles())
	expect.Equal(t, "reads", upgraded.hashReads(), expected)
}

// The files hold snapshots and Stores as earlier releases wrote them, with their codec versions and checksums.
func TestStoresOfEarlierReleasesReadTheSameOnceSealed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"unweighted_rollups", "pending_rows"} {
		var stored struct {
			Snapshot []byte
			Store    [][2][]byte
		}
		expect.NoError(t, json.Unmarshal(expect.Must(os.ReadFile("testdata/"+name+".json")), &stored))
		f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: time.Minute})
		for _, pair := range stored.Store {
			expect.NoError(t, f.store.DB.Set(pair[0], pair[1], nil))
		}
		f.restoreSnapshot(stored.Snapshot)
		f.index, f.nowMs = f.site.index, f.site.timeMs
		f.endSegments()
		device := f.site.ListRecordedDevices()[0]
		channel := device.Schema.Channels[0].Name
		expectedSamples, expectedGaps := f.readHistory(device.Name, channel, 0, math.MaxInt64)
		f.seal()
		samples, gaps := f.readHistory(device.Name, channel, 0, math.MaxInt64)
		expect.Equal(t, "there are samples", len(samples) > 0, true)
		expect.Equal(t, "samples", samples, expectedSamples)
		expect.Equal(t, "gaps", gaps, expectedGaps)
		expect.Equal(t, "keys of frames", f.countKeys("f"), 0)
	}
}

func TestSealingStepsBackOverABadCheckpoint(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: 15 * time.Minute})
	live := f.addDevice("a").startSegment(schema.High, false)
	f.runLive(live, hourMs/2)
	f.seal()
	f.runLive(live, hourMs/2)
	endMs := f.nowMs
	f.endSegments()
	iterator, damagedCount := expect.Must(f.store.DB.NewIter(nil)), 0
	for iterator.SeekGE(f.store.NewKey('f')); bytes.HasPrefix(iterator.Key(), f.store.NewKey('f')); iterator.Next() {
		if value := iterator.Value(); bytes.HasSuffix(iterator.Key(), make([]byte, 4)) {
			expect.NoError(t, f.store.DB.Set(iterator.Key(), value[:len(value)-1], nil))
			damagedCount++
		}
	}
	expect.NoError(t, iterator.Close())
	expect.Equal(t, "several checkpoints are bad", damagedCount > 3, true)
	f.seal()
	expect.Equal(t, "keys of frames", f.countKeys("f"), 0)
	f.expectCompleteHistory(startMs, endMs, 0.02)
}

func TestBackfillIntoASealedRangeAddsAFile(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: time.Minute})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	live.parameters.Level = 2
	f.runLive(live, 30_000)
	f.endSegments()
	f.seal()
	f.expectCompleteHistory(startMs, startMs+30_000, 0.08)

	backfill := device.startSegment(schema.High, true)
	f.save(backfill.encodeRange(startMs, startMs+10_000)...)
	f.advance(segmentTimeoutMs / 2)
	f.seal()
	expect.Equal(t, "file count", len(f.listFiles()), 2)
	// The idle segment continues from its span, although that is sealed.
	f.save(backfill.encodeRange(startMs+10_000, startMs+30_000)...)
	f.endSegments()
	f.seal()
	expect.Equal(t, "file count and keys of frames", []int{len(f.listFiles()), f.countKeys("f")}, []int{3, 0})
	f.expectCompleteHistory(startMs, startMs+30_000, 0.02)
}

func TestNothingIsSealedThatTheLogAfterTheSnapshotNeeds(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: time.Minute})
	backfill := f.addDevice("a").startSegment(schema.High, true)
	f.save(backfill.encodeRange(startMs-20_000, startMs-10_000)...)
	f.advance(2 * decoderTimeoutMs)
	snapshot := f.takeSnapshot()
	f.seal()
	f.log = nil
	f.save(backfill.encodeRange(startMs-10_000, startMs)...)
	for range 4 {
		f.advance(segmentTimeoutMs)
		expect.NoError(t, f.site.SealHistory(t.Context()))
	}
	f.restoreSnapshot(snapshot)
	f.replayLog(f.log)
	f.expectCompleteHistory(startMs-20_000, startMs, 0.02)
}

func TestSealerLeavesAReplacedStoreAlone(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: time.Minute})
	f.runLive(f.addDevice("a").startSegment(schema.High, false), 1000)
	f.endSegments()
	before := f.hashStore()
	expect.NoError(t, f.files.ReplaceStore(func() error { return nil }))
	f.seal()
	expect.Equal(t, "store before the state is restored", f.hashStore(), before)
	f.restoreSnapshot(f.takeSnapshot())
	f.seal()
	expect.Equal(t, "keys of frames", f.countKeys("f"), 0)
}

// newUnsealedHistory returns two partitions that are due, of which the first has expired. All is synced.
func newUnsealedHistory(t *testing.T, fs vfs.FS) (f *sealingFixture, snapshot []byte) {
	f = newSealingFixture(t, fs, Options{PartitionLength: time.Minute, Retention: time.Hour})
	device := f.addDevice("a")
	for index := range 3 {
		f.runLive(device.startSegment(schema.High, false), 20_000)
		f.endSegments()
		if index == 0 {
			// The partition expires only after its rollups are sealed.
			f.advance(hourMs / 2)
			f.seal()
			f.advance(hourMs)
		}
	}
	expect.NoError(t, f.store.DB.LogData(nil, pebble.Sync))
	return f, f.takeSnapshot()
}

func TestSealingSurvivesACrashAndAPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	recorder := newCrashRecorder()
	f, snapshot := newUnsealedHistory(t, recorder.fs)
	expected := f.hashReads()
	crashes := recorder.recordCrashes(f.seal)
	expect.Equal(t, "file count", len(f.listFiles()), 2)
	t.Log("crash count", len(crashes))
	for _, crashed := range crashes {
		restarted := newSealingFixture(t, crashed, f.options)
		restarted.index, restarted.nowMs = f.index, f.nowMs
		restarted.restoreSnapshot(snapshot)
		expect.NoError(t, restarted.files.Refresh())
		expect.Equal(t, "lacking file count", len(restarted.files.ListLacking()), 0)
		expect.Equal(t, "reads after the crash", restarted.hashReads(), expected)
		restarted.seal()
		expect.Equal(t, "files", restarted.listFiles(), f.listFiles())
		expect.Equal(t, "keys of frames", restarted.countKeys("f"), 0)
		expect.Equal(t, "reads after sealing again", restarted.hashReads(), expected)
	}
}

func TestSealingSurvivesAFullDiskAtEveryWrite(t *testing.T) {
	t.Parallel()
	for writeCount := int64(0); ; writeCount++ {
		fs, remainingCount := newFillingFS()
		f, _ := newUnsealedHistory(t, fs)
		expected := f.hashReads()
		remainingCount.Store(writeCount)
		err := f.trySeal()
		if remainingCount.Swap(math.MaxInt64) >= 0 {
			expect.NoError(t, err)
			expect.Equal(t, "some write has failed", writeCount > 0, true)
			return
		}
		expect.Equal(t, "the error is ENOSPC", errors.Is(err, syscall.ENOSPC), true)
		expect.Equal(t, "reads on the full disk", f.hashReads(), expected)
		f.seal()
		expect.Equal(t, "file count and keys of frames", []int{len(f.listFiles()), f.countKeys("f")}, []int{2, 0})
		expect.Equal(t, "reads", f.hashReads(), expected)
	}
}

func TestScrubFindsADamagedFileWhoseReadsFailUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	f, _ := newUnsealedHistory(t, vfs.NewMem())
	peer, _ := newUnsealedHistory(t, vfs.NewMem())
	f.seal()
	peer.seal()
	names := f.listFiles()
	expect.NoError(t, f.fs.Remove("sealed/site/"+names[0]))
	file := expect.Must(f.fs.OpenReadWrite("sealed/site/"+names[1], vfs.WriteCategoryUnspecified))
	expect.Must(file.WriteAt([]byte("damage"), 300))
	expect.NoError(t, file.Close())
	var err error
	for range 12 {
		f.advance(60_000)
		peer.advance(60_000)
		err = errors.Join(err, f.trySeal())
	}
	expect.Equal(t, "the scrub has failed", errors.Is(err, store.ErrFileUnavailable), true)
	expect.Equal(t, "lacking files", f.files.ListLacking(), names)
	for _, name := range names {
		query := history.Query{Device: "a", Channels: []string{"speed"}, FromMs: startMs, ToMs: f.nowMs}
		err := f.site.ReadHistory(t.Context(), query, func(history.Page) error { return nil })
		expect.Equal(t, "the read has failed", errors.Is(err, store.ErrFileUnavailable), true)
		expect.NoError(t, f.files.Fetch(name, peer.files.ReadPart))
	}
	expect.Equal(t, "lacking file count", len(f.files.ListLacking()), 0)
	expect.Equal(t, "reads", f.hashReads(), peer.hashReads())
}

func TestSealedSpanOutlivesTheModelOfAnEarlierSpan(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: 2 * time.Hour, Retention: 6 * time.Hour})
	first, second := trainTestModel(t, 1), trainTestModel(t, 2)
	device := f.addDevice("a")
	f.saveModel(first)
	segment := device.startTrainedSegment(first, false)
	f.runLive(segment, 60_000)
	expectModelInUse(t, segment, first)
	f.saveModel(second)
	segment.encoder.SetModel(nil)
	f.runLive(segment, hourMs)
	endMs := f.nowMs
	f.endSegments()
	f.seal()
	for _, err := f.site.ReadModel(first.Hash); err == nil; _, err = f.site.ReadModel(first.Hash) {
		f.advance(60_000)
	}
	horizonMs := f.site.GetStatus().HorizonMs
	expect.Equal(t, "the horizon is in the first run", horizonMs < startMs+hourMs/3, true)
	f.expectCompleteHistory(horizonMs, endMs, 0.02)
}

func TestUndecodableSpanStaysInPebbleAndHoldsUpNoOtherPartition(t *testing.T) {
	t.Parallel()
	f, _ := newUnsealedHistory(t, vfs.NewMem())
	iterator := expect.Must(f.store.DB.NewIter(nil))
	iterator.SeekGE(f.store.NewKey('f'))
	damaged := append([]byte(nil), iterator.Value()...)
	damaged[len(damaged)-1]++
	expect.NoError(t, errors.Join(f.store.DB.Set(iterator.Key(), damaged, nil), iterator.Close()))
	expect.Equal(t, "sealing has failed", f.trySeal() != nil, true)
	expect.Equal(t, "file count and queued spans", []int{len(f.listFiles()), f.countKeys("u")}, []int{1, 1})
}
