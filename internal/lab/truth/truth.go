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

// Run describes consecutive rows of a device's source that the device wrote.
type Run struct {
	// The run holds the first RowCount rows from workload time FirstMs on. The device reported the
	// first SavedCount of them saved.
	FirstMs, RowCount, SavedCount int64
	// OffsetMs is a row's timestamp minus its workload time.
	OffsetMs int64
	// IsInterrupted means that the device may have written one more row.
	IsInterrupted bool
}

// Reader regenerates one device's rows in order.
type Reader struct {
	source workload.Source
	// next is the row that has been read but not consumed. It has no rows at the end.
	next schema.RowTable
	// nextMs is the workload time of next, or of the last row at the end.
	nextMs     int64
	isRecorded bool
	// skewMs is how far a row's timestamp is ahead of its write.
	skewMs int64
}

// OpenReader returns a Reader that is positioned at the device's first row.
func OpenReader(w *workload.Workload, deviceIndex int) (*Reader, error) {
	source, err := w.OpenSource(deviceIndex)
	if err != nil {
		return nil, err
	}
	reader := &Reader{source: source, skewMs: w.Scenario.SourceSkewS.Duration().Milliseconds()}
	return reader, reader.advance()
}

// GetEndMs returns the workload time of the last row, or false if rows remain.
func (r *Reader) GetEndMs() (int64, bool) { return r.nextMs, r.isAtEnd() }

func (r *Reader) isAtEnd() bool { return len(r.next.Times) == 0 }

func (r *Reader) advance() error {
	err := r.source.Next(&r.next)
	if errors.Is(err, io.EOF) {
		r.next.Reset(0)
		return nil
	}
	if err == nil {
		r.nextMs, r.isRecorded = r.next.Times[0], false
	}
	return err
}

// record adds the next row to truth, once.
func (r *Reader) record(truth *check.Truth, offsetMs int64) {
	if !r.isRecorded {
		r.next.Times[0], r.isRecorded = r.nextMs+offsetMs, true
		truth.Record(&r.next, r.skewMs)
	}
}

// RecordThrough records and consumes the rows up to workload time toMs.
func (r *Reader) RecordThrough(truth *check.Truth, toMs, offsetMs int64) error {
	for !r.isAtEnd() && r.nextMs <= toMs {
		r.record(truth, offsetMs)
		if err := r.advance(); err != nil {
			return err
		}
	}
	return nil
}

// Rebuild records in truth the rows of runs, which are in workload order.
func Rebuild(truth *check.Truth, w *workload.Workload, deviceIndex int, runs []Run) error {
	reader, err := OpenReader(w, deviceIndex)
	for index := 0; err == nil && index < len(runs); index++ {
		err = reader.recordRun(truth, runs[index])
	}
	return err
}

// recordRun leaves a row that is in doubt unconsumed, because the next run can begin with it.
func (r *Reader) recordRun(truth *check.Truth, run Run) error {
	for !r.isAtEnd() && r.nextMs < run.FirstMs {
		if err := r.advance(); err != nil {
			return err
		}
	}
	for index := int64(0); index < run.RowCount && !r.isAtEnd(); index++ {
		if index+1 == run.SavedCount {
			for priority := range schema.Priority(schema.PriorityCount) {
				truth.MarkSaved(priority, run.FirstMs+run.OffsetMs, r.nextMs+run.OffsetMs)
			}
		}
		r.record(truth, run.OffsetMs)
		if err := r.advance(); err != nil {
			return err
		}
	}
	if run.IsInterrupted && !r.isAtEnd() {
		r.record(truth, run.OffsetMs)
		truth.MarkInDoubt(r.nextMs + run.OffsetMs)
	}
	return nil
}
