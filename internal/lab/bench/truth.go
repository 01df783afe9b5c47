package bench

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
)

const (
	// truthLead is how far the truth runs ahead of the devices.
	truthLead       = 500 * time.Millisecond
	releaseInterval = 2 * time.Second
)

// liveTruth keeps a sliding window of every device's readings for the checker.
type liveTruth struct {
	checker *check.Checker
	startMs int64
	// throughMs is the Unix time up to which all readings are recorded.
	throughMs atomic.Int64

	mutex       sync.Mutex
	truths      []*check.Truth
	readers     []*truth.Reader
	lastRelease time.Time
	scenario    *workload.Scenario
}

func newLiveTruth(
	w *workload.Workload, startMs int64, wasSpoolReplaced func(device int, fromMs, toMs int64) bool,
	onViolation func(description string),
) (*liveTruth, error) {
	live := &liveTruth{startMs: startMs, scenario: &w.Scenario}
	for index, device := range w.Devices {
		reader, err := truth.OpenReader(w, index)
		if err != nil {
			return nil, err
		}
		live.truths = append(live.truths, check.NewTruth(device.Name, device.Channels))
		live.readers = append(live.readers, reader)
	}
	live.checker = check.New(live.truths, check.Options{
		StartMs: startMs, EndMs: startMs + w.Scenario.DurationS.Duration().Milliseconds(),
		WasSpoolReplaced: wasSpoolReplaced, OnViolation: onViolation,
		IsDeviceOffline: truth.NewOfflineSchedule(&w.Scenario, w.Devices, startMs).IsDeviceOffline,
	})
	return live, nil
}

// catchUp records every reading that a device can have written by now. Clients call it before
// they check values, so the check does not depend on how the goroutines are scheduled.
func (l *liveTruth) catchUp(now time.Time) error {
	if now.UnixMilli() <= l.throughMs.Load() {
		return nil
	}
	return l.advance(now)
}

// advance records the readings up to truthLead after now, and frees those that no client needs.
func (l *liveTruth) advance(now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	throughMs := max(now.Add(truthLead).UnixMilli(), l.throughMs.Load())
	offsetMs := l.startMs + l.scenario.SourceSkewS.Duration().Milliseconds()
	for index, reader := range l.readers {
		if err := reader.RecordThrough(l.truths[index], throughMs-l.startMs, offsetMs); err != nil {
			return err
		}
		if endMs, isAtEnd := reader.GetEndMs(); isAtEnd {
			l.truths[index].MarkEnd(l.startMs + endMs)
		}
	}
	l.throughMs.Store(throughMs)
	if now.Sub(l.lastRelease) >= releaseInterval {
		truth.Release(l.checker, l.scenario, l.startMs, now.Sub(time.UnixMilli(l.startMs)))
		l.lastRelease = now
	}
	return nil
}

// rebuildTruth returns all that one device wrote, according to its sessions. Its unsaved readings
// up to workload time destroyedMs were on a disk that a fault replaced.
func rebuildTruth(
	w *workload.Workload, deviceIndex int, startMs int64, sessions []devicehost.Session, destroyedMs int64,
) (rebuilt *check.Truth, startIndexes []uint32, err error) {
	rebuilt = check.NewTruth(w.Devices[deviceIndex].Name, w.Devices[deviceIndex].Channels)
	offsetMs := startMs + w.Scenario.SourceSkewS.Duration().Milliseconds()
	rebuilt.MarkOptional(math.MinInt64, offsetMs+destroyedMs)
	var runs []truth.Run
	for _, session := range sessions {
		if session.IsStarted {
			runs = append(runs, truth.Run{
				FirstMs: session.FirstMs, RowCount: session.WrittenCount, SavedCount: session.SavedCount,
				OffsetMs: offsetMs, IsInterrupted: !session.IsFinished,
			})
		}
	}
	startIndexes, err = truth.Rebuild(rebuilt, w, deviceIndex, runs)
	return rebuilt, startIndexes, err
}
