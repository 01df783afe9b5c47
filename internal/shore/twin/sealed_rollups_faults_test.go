package twin

import (
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newUnsealedRollups returns a site with a file of rollups that backfill has changed, and with live rollups that are
// due. All is synced.
func newUnsealedRollups(t *testing.T, fs vfs.FS) (f *sealingFixture, snapshot []byte) {
	f = newSealingFixture(t, fs, rollupOptions)
	device := f.addDevice("a")
	widened := device.startSegment(schema.High, false)
	widened.parameters.Level = 2
	f.runLive(widened, 70_000)
	f.endSegments()
	f.seal()
	f.save(device.startSegment(schema.High, true).encodeRange(startMs, startMs+70_000)...)
	f.runLive(device.startSegment(schema.High, false), 70_000)
	f.endSegments()
	expect.NoError(t, f.store.DB.LogData(nil, pebble.Sync))
	return f, f.takeSnapshot()
}

func TestSealingOfRollupsSurvivesACrashAndAPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	recorder := newCrashRecorder()
	f, snapshot := newUnsealedRollups(t, recorder.fs)
	expected, replaced, index, nowMs := f.hashReads(), f.listRollupFiles(), f.index, f.nowMs
	crashes := recorder.recordCrashes(f.seal)
	names := f.listRollupFiles()
	expect.Equal(t, "a file was replaced, and one added", len(names) == 2 && names[0] != replaced[0], true)
	for _, crashed := range crashes {
		restarted := newSealingFixture(t, crashed, f.options)
		restarted.index, restarted.nowMs = index, nowMs
		restarted.restoreSnapshot(snapshot)
		expect.NoError(t, restarted.files.Refresh())
		expect.Equal(t, "lacking file count", len(restarted.files.ListLacking()), 0)
		expect.Equal(t, "reads after the crash", restarted.hashReads(), expected)
		restarted.seal()
		expect.Equal(t, "files", restarted.listRollupFiles(), names)
		expect.Equal(t, "keys of live rollups", restarted.countKeys("R"), 0)
		expect.Equal(t, "reads after sealing again", restarted.hashReads(), expected)
	}
}

func TestSealingOfRollupsSurvivesAFullDiskAtEveryWrite(t *testing.T) {
	t.Parallel()
	for writeCount := int64(0); ; writeCount++ {
		fs, remainingCount := newFillingFS()
		f, _ := newUnsealedRollups(t, fs)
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
		expect.Equal(t, "file count and keys of live rollups", []int{len(f.listRollupFiles()), f.countKeys("R")},
			[]int{2, 0})
		expect.Equal(t, "reads", f.hashReads(), expected)
	}
}
