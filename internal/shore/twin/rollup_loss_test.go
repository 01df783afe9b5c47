package twin

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// encodeConstant returns frames in which every channel has value at every stepMs of a range.
func (s *testSegment) encodeConstant(value float64, fromMs, toMs, stepMs int64) (messages []protocol.Message) {
	for timeMs := fromMs; timeMs < toMs; {
		rows := schema.RowTable{Width: len(s.channels)}
		for ; timeMs < toMs && len(rows.Times) < 50; timeMs += stepMs {
			qualities, values := rows.AppendRow(timeMs)
			for column := range s.channels {
				if qualities[column] = schema.Good; s.channels[column].Kind == schema.Float {
					values[column] = schema.FloatValue(value)
				}
			}
		}
		messages = append(messages, s.encodeRows(&rows))
	}
	return messages
}

func TestLateRowsNeverReplaceTheStatisticsOfExpiredOnes(t *testing.T) {
	t.Parallel()
	f, device := newExpiredWindow(t)
	expected := f.readWindows("speed", startMs, startMs+1, history.RollupLength)[0]
	// The second batch rewrites a file that was written after the first.
	for _, offsetMs := range []int64{0, tickMs / 2} {
		f.save(device.startSegment(schema.High, true).
			encodeConstant(5, startMs+offsetMs, startMs+4*minuteMs-tickMs/2, tickMs)...)
		for range 2 {
			window := f.readWindows("speed", startMs, startMs+1, history.RollupLength)[0]
			expect.Equal(t, "maximum", window.Maximum, expected.Maximum)
			divided := f.readWindows("speed", startMs+2*minuteMs, startMs+2*minuteMs+1, 2*time.Minute)[0]
			expect.Equal(t, "completeness of a part of the window", divided.Completeness, 0)
			f.endSegments()
			f.seal()
		}
	}
	f.maintainFor(16 * hourMs)
	expect.Equal(t, "maximum after the late rows have expired",
		f.readWindows("speed", startMs, startMs+1, history.RollupLength)[0].Maximum, expected.Maximum)
}

func TestLateRowsJoinRetainedOnesBetweenWhichTheyLie(t *testing.T) {
	t.Parallel()
	const oldMs = startMs - 3*dayMs
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	device := f.addUncountedDevice()
	f.maintainFor(13 * hourMs)
	for batch := range int64(2) {
		f.save(device.startSegment(schema.High, true).
			encodeConstant(float64(batch), oldMs+batch*tickMs, oldMs+minuteMs, 2*tickMs)...)
		f.endSegments()
		f.seal()
		expect.Equal(t, "good count",
			int64(f.readWindows("speed", oldMs, oldMs+1, time.Hour)[0].GoodCount), 300*(batch+1))
	}
}

// newWindowWithUnreadableFrames extends newExpiredWindow by sealed late rows whose file is missing, and by one more
// minute of late rows. peer has the file.
func newWindowWithUnreadableFrames(t *testing.T) (f, peer *sealingFixture, name string) {
	var replicas []*sealingFixture
	for range 2 {
		replica, device := newExpiredWindow(t)
		replica.save(device.startSegment(schema.High, true).encodeRange(startMs+5*minuteMs, startMs+6*minuteMs)...)
		replica.endSegments()
		replica.seal()
		replica.save(device.startSegment(schema.High, true).encodeRange(startMs+7*minuteMs, startMs+8*minuteMs)...)
		replica.endSegments()
		replicas = append(replicas, replica)
	}
	f, peer = replicas[0], replicas[1]
	name = f.listFiles()[0]
	expect.NoError(t, errors.Join(f.fs.Remove("sealed/site/"+name), f.files.Refresh()))
	return f, peer, name
}

func TestMissingFileOfFramesPostponesRollupsAndExpiry(t *testing.T) {
	t.Parallel()
	f, peer, name := newWindowWithUnreadableFrames(t)
	for range 4 {
		_ = f.trySeal() // A round fails while the file is missing.
		f.skipTime(5 * hourMs)
	}
	expect.NoError(t, f.files.Fetch(name, peer.files.ReadPart))
	f.maintainFor(16 * hourMs)
	expect.Equal(t, "files of frames", len(f.listFiles()), 0)
	f.expectFirstWindow(3600, 6*minuteMs-40)
}

func TestLostFileOfFramesCostsNoSealedStatistics(t *testing.T) {
	t.Parallel()
	f, _, name := newWindowWithUnreadableFrames(t)
	expect.NoError(t, f.files.SetLost([]string{name}))
	for range 5 {
		_ = f.trySeal() // A round can fail while the file is listed.
		f.skipTime(5 * hourMs)
	}
	f.seal()
	expect.Equal(t, "files of frames", len(f.listFiles()), 0)
	f.expectFirstWindow(3000, 5*minuteMs-40)
}

func TestReplicaThatCatchesUpSealsRollupsBeforeTheirFramesExpire(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	f.runLive(f.addDevice("a").startSegment(schema.High, false), minuteMs)
	f.endSegments()
	f.skipTime(2 * dayMs)
	expect.NoError(t, f.site.MaintainDevices(t.Context()))
	snapshot := f.takeSnapshot()
	f.seal()
	for range 2 {
		f.skipTime(minuteMs)
		expect.Equal(t, "the frames have expired", f.site.GetStatus().HorizonMs > startMs+dayMs, true)
		f.expectFirstWindow(600, minuteMs)
		f.restoreSnapshot(snapshot)
	}
}

func TestFramesOutliveFailedRollupsUnlessTheDiskIsFull(t *testing.T) {
	t.Parallel()
	for errno, goodCount := range map[syscall.Errno]uint64{syscall.EACCES: 600, syscall.ENOSPC: 0} {
		var isRepaired atomic.Bool
		f := newSealingFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "sealed/site/r-") && !isRepaired.Load() {
				return errno
			}
			return nil
		})), rollupOptions)
		f.runLive(f.addDevice("a").startSegment(schema.High, false), minuteMs)
		f.endSegments()
		for range 5 {
			expect.Equal(t, "the round has failed", errors.Is(f.trySeal(), errno), true)
			f.skipTime(5 * hourMs)
		}
		samples, _ := f.readHistory("a", "speed", startMs, startMs+hourMs)
		expect.Equal(t, "sample count", uint64(len(samples)), goodCount)
		if isRepaired.Store(true); goodCount > 0 {
			f.maintainFor(8 * hourMs)
			expect.Equal(t, "files of frames", len(f.listFiles()), 0)
			f.expectFirstWindow(goodCount, minuteMs)
		}
	}
}

func TestSealedRollupsOfAnUnknownDefinitionAreRefusedAndKept(t *testing.T) {
	t.Parallel()
	f, device := newExpiredWindow(t)
	expected := f.listRollupFiles()
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+5*minuteMs, startMs+6*minuteMs)...)
	// A build that derives the definition in another way has the same effect.
	speed := &f.site.devices[0].info.Schema.Channels[0]
	speed.Interval *= 2
	_, err := f.site.ReadWindows(t.Context(),
		history.Query{Device: "a", Channels: []string{"speed"}, FromMs: startMs, ToMs: startMs + 1},
		calendar.Grid{Length: time.Hour})
	f.endSegments()
	for _, err := range []error{err, f.trySeal()} {
		expect.Equal(t, "the error names the cause", err != nil && strings.Contains(err.Error(), "definition"), true)
	}
	expect.Equal(t, "files", f.listRollupFiles(), expected)
}

// repairFrom compares all expired rollups of f with those of peer, and returns how many files that has changed.
func (f *sealingFixture) repairFrom(peer *sealingFixture) (repairedCount int) {
	f.t.Helper()
	peers := []store.PeerReplica{{
		PeerManifest: expect.Must(store.ParsePeerManifest(expect.Must(peer.files.EncodeManifest()))),
		ReadPart:     peer.files.ReadPart,
	}}
	for {
		name, isRepaired, err := f.site.sealer.RepairRollups(f.t.Context(), f.site.captureSealState(), peers)
		if expect.NoError(f.t, err); name == "" {
			return repairedCount
		} else if isRepaired {
			repairedCount++
		}
	}
}

func TestReplicasTakeTheStatisticsThatTheyLackFromEachOther(t *testing.T) {
	t.Parallel()
	var replicas []*sealingFixture
	// Each replica loses one window of the first day. The last loses the second day, which has a file of its own.
	for _, lostMs := range []int64{startMs, startMs + 10*minuteMs, startMs + dayMs} {
		f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
		device := f.addUncountedDevice()
		f.skipTime(2 * dayMs)
		for _, fromMs := range []int64{startMs, startMs + 10*minuteMs, startMs + dayMs} {
			frames := device.startSegment(schema.High, true).encodeRange(fromMs, fromMs+1000)
			if fromMs == lostMs {
				frames = nil
			}
			f.save(frames...)
		}
		f.endSegments()
		f.maintainFor(2 * dayMs)
		replicas = append(replicas, f)
	}
	runRound := func() {
		for _, f := range replicas {
			f.maintainFor(2 * hourMs)
		}
	}
	expect.Equal(t, "repaired files", []int{replicas[0].repairFrom(replicas[1]), replicas[2].repairFrom(replicas[1])},
		[]int{1, 1})
	runRound()
	expect.Equal(t, "repaired files in the other direction", replicas[1].repairFrom(replicas[0]), 1)
	runRound()
	for _, f := range replicas {
		expect.Equal(t, "repaired files once they agree", f.repairFrom(replicas[0]), 0)
		expect.Equal(t, "keys of compared files", f.countKeys("c") <= 1, true)
		expect.Equal(t, "files", expect.Must(f.files.ListManifest()), expect.Must(replicas[0].files.ListManifest()))
		for _, fromMs := range []int64{startMs, startMs + 10*minuteMs, startMs + dayMs} {
			expect.Equal(t, "good count",
				f.readWindows("speed", fromMs, fromMs+1, history.RollupLength)[0].GoodCount, 10)
		}
	}
}

func TestMissingFileOfExpiredRollupsFailsNoRound(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: time.Hour, Retention: 12 * time.Hour})
	// The stream stops, so its last Summary stays in the state.
	f.runLive(f.addDevice("a").startSegment(schema.High, false), 30_000)
	f.maintainFor(8 * hourMs)
	f.skipTime(8 * hourMs)
	expect.NoError(t, errors.Join(f.fs.Remove("sealed/site/"+f.listRollupFiles()[0]), f.files.Refresh()))
	f.seal()
	expect.Equal(t, "lacking file count", len(f.files.ListLacking()), 0)
}

func TestLateRowsJoinRetainedOnesWhileTheirSpanStaysOpen(t *testing.T) {
	t.Parallel()
	const oldMs = startMs - 3*dayMs
	options := rollupOptions
	options.PartitionLength = 2 * time.Second
	// The span of the second batch has either the first batch or a row of another day when the file is written.
	for _, isShared := range []bool{true, false} {
		f := newSealingFixture(t, vfs.NewMem(), options)
		device := f.addUncountedDevice()
		f.maintainFor(13 * hourMs)
		segment := device.startSegment(schema.High, true)
		f.save(segment.encodeConstant(0, oldMs, oldMs+minuteMs, 4*tickMs)...)
		if !isShared {
			segment = device.startSegment(schema.High, true)
			f.save(segment.encodeTimes(oldMs - dayMs))
		}
		f.maintainFor(decoderTimeoutMs / 2)
		f.save(segment.encodeConstant(1, oldMs+tickMs, oldMs+minuteMs, 4*tickMs)...)
		for _, waitMs := range []int64{decoderTimeoutMs / 2, 16 * hourMs, 0} {
			expect.Equal(t, "good count", f.readWindows("speed", oldMs, oldMs+1, time.Hour)[0].GoodCount, 300)
			f.maintainFor(waitMs)
		}
	}
}

func TestRepairReplacesNoStatistics(t *testing.T) {
	t.Parallel()
	var replicas []*sealingFixture
	// The second replica has more samples, which cover the times and the values of the first's.
	for _, stepMs := range []int64{2 * tickMs, tickMs} {
		f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
		device := f.addUncountedDevice()
		f.skipTime(hourMs)
		segment := device.startSegment(schema.High, true)
		f.save(segment.encodeConstant(3000, startMs, startMs+1000, stepMs)...)
		f.save(segment.encodeConstant(float64(30*stepMs-3000), startMs+1000, startMs+minuteMs, stepMs)...)
		f.endSegments()
		f.maintainFor(2 * dayMs)
		replicas = append(replicas, f)
	}
	expect.Equal(t, "repaired file count", replicas[0].repairFrom(replicas[1]), 0)
	expect.Equal(t, "good count", replicas[0].readWindows("speed", startMs, startMs+1, time.Hour)[0].GoodCount, 300)
}

// loseFile removes a sealed file, and returns a function that puts it back.
func (f *sealingFixture) loseFile(name string) (restoreFile func()) {
	path := "sealed/site/" + name
	expect.NoError(f.t, errors.Join(f.fs.Rename(path, "lost"), f.files.Refresh(), f.files.SetLost([]string{name})))
	return func() { expect.NoError(f.t, errors.Join(f.fs.Rename("lost", path), f.files.Refresh())) }
}

func TestLostFileOfRollupsCostsNoStatisticsOfOtherRanges(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	device := f.addMeter(schema.Channel{Name: "meter", Interval: history.RollupLength})
	const rangeMs = (startMs/dayMs + 1) * dayMs
	saveWindow := func(fromMs int64) {
		f.saveReadings(device, []meterReading{{timeMs: fromMs}, {timeMs: fromMs + 9*minuteMs}}, false)
		f.endSegments()
	}
	saveWindow(rangeMs)
	f.maintainFor(hourMs + 40*minuteMs)
	restoreFile := f.loseFile(f.listRollupFiles()[0])
	// The first of these windows is next to the lost two hours, and the last ends the day.
	startsMs := []int64{rangeMs + 2*hourMs, rangeMs + 5*hourMs, rangeMs + dayMs - 10*minuteMs}
	for _, fromMs := range startsMs {
		saveWindow(fromMs)
	}
	for range 8 {
		f.skipTime(5 * hourMs)
		expect.NoError(t, f.site.MaintainDevices(t.Context()))
		_ = f.trySeal() // A round can fail while the file is lost.
	}
	expect.Equal(t, "files of frames", len(f.listFiles()), 0)
	restoreFile()
	for _, fromMs := range append(startsMs, rangeMs) {
		expect.Equal(t, "good count", f.readWindows("meter", fromMs, fromMs+1, history.RollupLength)[0].GoodCount, 2)
	}
}

func TestLostFileOfRollupsFailsNoWindowsOfOtherDays(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	device := f.addMeter(newMeterChannel(time.Minute, 0))
	const laterMs = startMs + 3*dayMs
	f.saveReadings(device, listMinuteReadings(500_000, 500_010), false)
	f.endSegments()
	f.maintainFor(2 * dayMs)
	f.loseFile(f.listRollupFiles()[0])
	// Only the lost file shows that the meter returns to its total.
	readings := listMinuteReadings(make([]float64, 241)...)
	for index := range readings {
		if readings[index].timeMs += laterMs - startMs; index > 130 {
			readings[index].value = 500_000 + float64(index)
		}
	}
	f.saveReadings(device, readings, false)
	windows := f.readWindows("meter", laterMs, laterMs+4*hourMs, time.Hour)
	expect.Equal(t, "good count", windows[0].GoodCount, 60)
	expect.Equal(t, "increases", describeIncreases(windows), []string{"none", "none", "none", "60.0±0.0"})
}
