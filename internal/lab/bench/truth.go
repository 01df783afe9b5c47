package bench

import (
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// truthLead is how far the truth runs ahead of the devices.
	truthLead = 500 * time.Millisecond
	// truthMargin is how much older than every subscriber's values a point read's value may be.
	truthMargin     = 10 * time.Second
	releaseInterval = 2 * time.Second
	// keptOutageTime is the start of an outage whose readings all stay in memory: about 3 GB for 600 turbines.
	keptOutageTime = 5 * time.Minute
)

// rowReader regenerates one device's rows. Sources are deterministic, so the readings need not
// travel from the device hosts; their ledgers say which rows were written.
type rowReader struct {
	source  workload.Source
	startMs int64
	// next is the row that has been read but not consumed. It has no rows at the end.
	next schema.Block
	// lastMs is the workload time of the newest row that was read.
	lastMs     int64
	isRecorded bool
}

func openRowReader(w *workload.Workload, deviceIndex int, startMs int64) (*rowReader, error) {
	source, err := w.OpenSource(deviceIndex)
	if err != nil {
		return nil, err
	}
	reader := &rowReader{source: source, startMs: startMs}
	return reader, reader.advance()
}

func (r *rowReader) isAtEnd() bool { return len(r.next.Times) == 0 }

func (r *rowReader) advance() error {
	err := r.source.Next(&r.next)
	if errors.Is(err, io.EOF) {
		r.next.Reset(0)
		return nil
	}
	if err == nil {
		r.lastMs, r.isRecorded = r.next.Times[0], false
		r.next.Times[0] += r.startMs
	}
	return err
}

// record adds the next row to truth, once.
func (r *rowReader) record(truth *check.Truth) {
	if !r.isRecorded {
		truth.Record(&r.next, 0)
		r.isRecorded = true
	}
}

// readThrough records and consumes the rows up to workload time toMs.
func (r *rowReader) readThrough(truth *check.Truth, toMs int64) error {
	for !r.isAtEnd() && r.lastMs <= toMs {
		r.record(truth)
		if err := r.advance(); err != nil {
			return err
		}
	}
	return nil
}

// liveTruth keeps a sliding window of every device's readings for the checker.
type liveTruth struct {
	checker *check.Checker
	startMs int64
	// throughMs is the Unix time up to which all readings are recorded.
	throughMs atomic.Int64

	mutex       sync.Mutex
	truths      []*check.Truth
	readers     []*rowReader
	lastRelease time.Time
	scenario    *workload.Scenario
	// linkUpMs is the Unix time of the last release at which the uplink was up.
	linkUpMs int64
}

func newLiveTruth(w *workload.Workload, startMs int64) (*liveTruth, error) {
	live := &liveTruth{startMs: startMs, scenario: &w.Scenario, linkUpMs: startMs}
	for index, device := range w.Devices {
		reader, err := openRowReader(w, index, startMs)
		if err != nil {
			return nil, err
		}
		live.truths, live.readers = append(live.truths, check.NewTruth(device.Name, device.Channels)), append(live.readers, reader)
	}
	live.checker = check.New(live.truths, check.Options{StartMs: startMs, EndMs: startMs + w.Scenario.DurationS.Duration().Milliseconds()})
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
	for index, reader := range l.readers {
		if err := reader.readThrough(l.truths[index], throughMs-l.startMs); err != nil {
			return err
		}
		if reader.isAtEnd() {
			l.truths[index].MarkEnd(l.startMs + reader.lastMs)
		}
	}
	l.throughMs.Store(throughMs)
	if now.Sub(l.lastRelease) >= releaseInterval {
		l.checker.ReleaseTruth(truthMargin.Milliseconds())
		l.releaseOutage(now.UnixMilli())
		l.lastRelease = now
	}
	return nil
}

// releaseOutage frees the readings of a long outage, after which a lane resumes with its latest samples.
func (l *liveTruth) releaseOutage(nowMs int64) {
	if !l.scenario.GetLinkAt(time.Duration(nowMs-l.startMs) * time.Millisecond).UplinkDown {
		l.linkUpMs = nowMs
	}
	for _, truth := range l.truths {
		truth.ReleaseSuperseded(l.linkUpMs+keptOutageTime.Milliseconds(), nowMs-truthMargin.Milliseconds())
	}
}

// rebuildTruth returns all that one device wrote, according to its sessions. Its unsaved readings
// up to workload time destroyedMs were on a disk that a fault replaced.
func rebuildTruth(w *workload.Workload, deviceIndex int, startMs int64, sessions []devicehost.Session, destroyedMs int64) (*check.Truth, error) {
	truth := check.NewTruth(w.Devices[deviceIndex].Name, w.Devices[deviceIndex].Channels)
	reader, err := openRowReader(w, deviceIndex, startMs)
	if err != nil {
		return nil, err
	}
	truth.MarkOptional(math.MinInt64, startMs+destroyedMs)
	for _, session := range sessions {
		if session.IsStarted {
			if err := reader.replaySession(truth, session); err != nil {
				return nil, err
			}
		}
	}
	return truth, nil
}

// replaySession records a session's rows. It leaves the row that is in doubt unconsumed, because
// the next session can begin with it.
func (r *rowReader) replaySession(truth *check.Truth, session devicehost.Session) error {
	for !r.isAtEnd() && r.lastMs < session.FirstMs {
		if err := r.advance(); err != nil {
			return err
		}
	}
	for index := int64(0); index < session.WrittenCount && !r.isAtEnd(); index++ {
		if index+1 == session.SavedCount {
			for priority := range schema.Priority(schema.PriorityCount) {
				truth.MarkSaved(priority, r.startMs+session.FirstMs, r.next.Times[0])
			}
		}
		if err := r.readThrough(truth, r.lastMs); err != nil {
			return err
		}
	}
	if !session.IsFinished && !r.isAtEnd() {
		r.record(truth)
		truth.MarkInDoubt(r.next.Times[0])
	}
	return nil
}
