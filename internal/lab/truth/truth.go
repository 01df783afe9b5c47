// Package truth regenerates what devices wrote, for the checker. Sources are deterministic, so the
// readings need not be stored or travel; a list of Runs says which rows were written.
package truth

import (
	"errors"
	"io"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// Run describes consecutive writes of a device.
type Run struct {
	// The run holds the first RowCount rows that were due from workload time FirstMs on. The device
	// reported the first SavedCount of them saved.
	FirstMs, RowCount, SavedCount int64
	// OffsetMs is a row's timestamp minus its workload time.
	OffsetMs int64
	// IsInterrupted means that the device may have made one more write.
	IsInterrupted bool
}

// Reader regenerates one device's writes in order.
type Reader struct {
	feed workload.Feed
	// next has been read but not consumed. It has no rows at the end.
	next workload.Write
	// lastMs is the workload time of the last row of next, or of the last row of all at the end.
	lastMs     int64
	isRecorded bool
	// skewMs is how far a row's timestamp is ahead of its write.
	skewMs int64
}

// OpenReader returns a Reader that is positioned at the device's first write.
func OpenReader(w *workload.Workload, deviceIndex int) (*Reader, error) {
	feed, err := w.OpenFeed(deviceIndex)
	if err != nil {
		return nil, err
	}
	reader := &Reader{feed: feed, skewMs: w.Scenario.SourceSkewS.Duration().Milliseconds()}
	return reader, reader.advance()
}

// GetEndMs returns the workload time of the last row, or false if rows remain.
func (r *Reader) GetEndMs() (int64, bool) { return r.lastMs, r.isAtEnd() }

func (r *Reader) isAtEnd() bool { return len(r.next.Times) == 0 }

func (r *Reader) advance() error {
	err := r.feed.NextWrite(&r.next)
	if errors.Is(err, io.EOF) {
		r.next.Reset(0)
		return nil
	}
	if err == nil {
		r.lastMs, r.isRecorded = r.next.Times[len(r.next.Times)-1], false
	}
	return err
}

// record adds the next write to truth, once, and gives its rows their timestamps.
func (r *Reader) record(truth *check.Truth, offsetMs int64) {
	if r.isRecorded {
		return
	}
	for index := range r.next.Times {
		r.next.Times[index] += offsetMs
	}
	r.isRecorded = true
	truth.Record(&r.next.RowTable, r.skewMs+r.next.LeadMs)
}

// RecordThrough records and consumes the writes that are due up to workload time toMs.
func (r *Reader) RecordThrough(truth *check.Truth, toMs, offsetMs int64) error {
	for !r.isAtEnd() && r.next.DueMs <= toMs {
		r.record(truth, offsetMs)
		if err := r.advance(); err != nil {
			return err
		}
	}
	return nil
}

// Rebuild records in truth the rows of runs, which are in workload order, and returns each run's first write index.
func Rebuild(truth *check.Truth, w *workload.Workload, deviceIndex int, runs []Run) (startIndexes []uint32, err error) {
	reader, err := OpenReader(w, deviceIndex)
	for index := 0; err == nil && index < len(runs); index++ {
		startIndexes = append(startIndexes, truth.GetNextWrite().Index)
		err = reader.recordRun(truth, runs[index])
	}
	return startIndexes, err
}

// recordRun leaves a write that is in doubt unconsumed, because the next run can begin with it.
func (r *Reader) recordRun(truth *check.Truth, run Run) error {
	for !r.isAtEnd() && r.next.DueMs < run.FirstMs {
		if err := r.advance(); err != nil {
			return err
		}
	}
	for rowCount, firstMs := int64(0), int64(0); rowCount < run.RowCount && !r.isAtEnd(); {
		r.record(truth, run.OffsetMs)
		if rowCount == 0 {
			firstMs = r.next.Times[0]
		}
		if index := run.SavedCount - 1 - rowCount; index >= 0 && index < int64(len(r.next.Times)) {
			for priority := range schema.Priority(schema.PriorityCount) {
				truth.MarkSaved(priority, firstMs, r.next.Times[index])
			}
		}
		rowCount += int64(len(r.next.Times))
		if err := r.advance(); err != nil {
			return err
		}
	}
	if run.IsInterrupted && !r.isAtEnd() {
		r.record(truth, run.OffsetMs)
		for _, timeMs := range r.next.Times {
			truth.MarkInDoubt(timeMs)
		}
	}
	return nil
}
