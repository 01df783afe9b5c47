package twin

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// maintainWithLostFile does all maintenance for over three times the retention.
func (f *sealingFixture) maintainWithLostFile() {
	for range 8 {
		f.skipTime(5 * hourMs)
		// Both can fail while the file is lost.
		_, _ = f.site.MaintainDevices(f.t.Context()), f.trySeal()
	}
}

func (f *sealingFixture) expectNothingPreserved() {
	f.t.Helper()
	expect.Equal(f.t, "files of frames, and preserved spans, ranges and models",
		[]int{len(f.listFiles()), f.countKeys("h"), f.countKeys("H"), f.countKeys("P")}, []int{0, 0, 0, 0})
}

func TestLateRowsInTheRangeOfALostFileHaveStatisticsAfterItsRepair(t *testing.T) {
	t.Parallel()
	for _, isBackfill := range []bool{true, false} {
		f, device := newExpiredWindow(t)
		restoreFile := f.loseFile(f.listRollupFiles()[0])
		model := trainTestModel(t, 1)
		f.saveModel(model)
		segment := device.startTrainedSegment(model, isBackfill)
		f.save(segment.encodeRange(startMs+5*minuteMs, startMs+6*minuteMs)...)
		expectModelInUse(t, segment, model)
		f.saveModel(trainTestModel(t, 2))
		f.endSegments()
		// These rows are in another partition, which expires.
		f.skipTime(2 * hourMs)
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.endSegments()
		f.maintainWithLostFile()
		f.restoreSnapshot(f.takeSnapshot())
		expect.Equal(t, "files of frames, and models", []int{len(f.listFiles()), f.countKeys("p")}, []int{1, 1})
		restoreFile()
		for range 2 {
			goodCount := f.readWindows("speed", startMs, startMs+1, history.RollupLength)[0].GoodCount
			expect.Equal(t, "good count", goodCount, 3000)
			f.maintainFor(8 * hourMs)
		}
		f.expectNothingPreserved()
	}
}

func TestDisputeInTheRangeOfALostFileAppliesAfterItsRepair(t *testing.T) {
	t.Parallel()
	f, device := newExpiredWindow(t)
	restoreFile := f.loseFile(f.listRollupFiles()[0])
	// The mark lies after the file's range, so its span expires.
	segment := device.startSegment(schema.High, true)
	rows := schema.RowTable{Width: len(segment.channels)}
	qualities, values := rows.AppendRow(startMs + 15*hourMs)
	for column := range qualities {
		qualities[column], values[column] = schema.DisputeMark, 15*hourMs
	}
	f.save(segment.encodeRows(&rows))
	f.endSegments()
	f.maintainWithLostFile()
	restoreFile()
	f.maintainFor(8 * hourMs)
	expect.Equal(t, "good count", f.readWindows("speed", startMs, startMs+1, history.RollupLength)[0].GoodCount, 0)
	expect.Equal(t, "dispute count", f.countKeys("x"), 0)
}

func TestFullDiskReleasesTheLateRowsOfALostFile(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	f := newSealingFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "sealed/site/") && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})), rollupOptions)
	device := f.addUncountedDevice()
	f.runLive(device.startSegment(schema.High, false), minuteMs)
	f.endSegments()
	f.maintainFor(dayMs)
	f.loseFile(f.listRollupFiles()[0])
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+5*minuteMs, startMs+6*minuteMs)...)
	f.endSegments()
	f.maintainWithLostFile()
	expect.Equal(t, "files of frames", len(f.listFiles()), 1)
	isFull.Store(true)
	f.maintainWithLostFile()
	f.expectNothingPreserved()
}
