// Package alarm is the deterministic alarm state machine of one site. It takes frames, commands and cluster
// time as arguments, and returns the events of the journal. docs/alarms.md describes its behaviour.
//
// A point is one rule on one stream. Consecutive readings on one side of the rule's thresholds are a run, and a run
// that lasts for its delay is a decision: the alarm is active there, or inactive. Frames can arrive in any order, so
// a point orders its decisions by position, and raises each sequence of active ones once.
// See journal/decisions/alarms.md.
package alarm

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Frame holds all decoded rows of one lane, whatever their timestamps. Bounds must be set in Rows.
type Frame struct {
	Schema     *schema.Schema
	Priority   schema.Priority
	Rows       *schema.RowTable
	Parameters *schema.Parameters
	Tags       []protocol.RowTag
	// Within a TimestampScope, the timestamps of a channel ascend unless the device has refused them.
	TimestampScope uint32
	Positions      position.Frame
	// Ledger is that of the lane, and includes the frame.
	Ledger Ledger
	// SenderStart precedes the rows of the device's newest start, if its spool is a copy of an earlier lineage's.
	// UnexpectedRows covers the rows of the frame that an earlier spool has lost or never had.
	SenderStart    position.Position
	UnexpectedRows position.Range
	// ReturnedRows is the same for a sender that continues their lineage, as a start on an older copy of the disk can.
	ReturnedRows position.Range
	// PendingRows covers the rows of a backfill frame that were pending until it came.
	PendingRows position.Range
	// IsLive means that the frame updates live values, so Schema is the device's present channel list.
	IsLive bool
	// TimeMs is the cluster time of the log entry.
	TimeMs int64
}

// Sample is one reading of a stream.
type Sample struct {
	TimeMs  int64
	Value   schema.Value
	Bound   float64
	Quality schema.Quality
}

// getFloatBound returns the bound of the sample's value as a float64, which rounds integers from 2^53 on.
func (s *Sample) getFloatBound(kind schema.Kind) float64 {
	if magnitude := math.Abs(s.Value.ToFloat(kind)); kind != schema.Float && magnitude >= 1<<53 {
		return (math.Nextafter(magnitude, math.Inf(1)) - magnitude) / 2
	}
	return s.Bound
}

// LiveValue is the newest sample of a stream.
type LiveValue struct {
	Sample
	// OriginMs is the lower bound of its cluster time.
	OriginMs int64
	IsShed   bool
	// End follows the newest row that the lane has covered. TimestampScope is that row's, if HasTimestampScope.
	TimestampScope    uint32
	HasTimestampScope bool
	End               position.Position
}

func (f *Frame) getSample(row, column int) Sample {
	rows, cell := f.Rows, row*f.Rows.Width+column
	return Sample{rows.Times[row], rows.Values[cell], rows.Bounds[cell], rows.Qualities[cell]}
}

func (f *Frame) getOriginMs(timeMs int64) int64 {
	return min(timeMs-int64(f.Parameters.ClockErrorMs), f.TimeMs)
}

// getNewestMs returns the latest timestamp that is not in the future, or 0.
func (f *Frame) getNewestMs() (newestMs int64) {
	for _, timeMs := range f.Rows.Times {
		if !clock.IsFuture(timeMs, f.TimeMs) {
			newestMs = max(newestMs, timeMs)
		}
	}
	return newestMs
}

// findAcceptedMs returns the timestamp of the first untagged sample in column from startRow on, or 0.
func (f *Frame) findAcceptedMs(startRow, column int) int64 {
	for row := startRow; row < len(f.Rows.Times); row++ {
		if sample := f.getSample(row, column); sample.Quality != schema.Absent && f.findTag(row) == nil {
			return sample.TimeMs
		}
	}
	return 0
}

// findRowIndexes returns the indexes in f.Rows, from first up to end, that can lie in rows. They can exceed the table.
func (f *Frame) findRowIndexes(rows position.Range) (first, end int) {
	// A position has at most one row, and a second one that is tagged.
	first = len(f.Rows.Times) - len(f.Tags) - int(f.Positions.End.Index-rows.Start.Index)
	return first, len(f.Tags) + int(rows.End.Index-f.Positions.Start.Index)
}

// findTag returns the tag of row, or nil.
func (f *Frame) findTag(row int) *protocol.RowTag {
	index, found := slices.BinarySearchFunc(f.Tags, row, func(tag protocol.RowTag, row int) int {
		return int(tag.Row) - row
	})
	if !found {
		return nil
	}
	return &f.Tags[index]
}

// Ledger holds the state of one lane's rows. Each range that it is asked for lies in one run.
type Ledger interface {
	// GetEnd returns the position after the newest row that a frame has covered.
	GetEnd() position.Position
	// IsSaved reports whether each of rows is saved at nominal bounds, or has no sample in the lane.
	IsSaved(rows position.Range) bool
	// HasLost reports whether the device's spool lacks one of rows that is not saved.
	HasLost(rows position.Range) bool
	// HasOneList reports whether all of rows have one channel list, so that no channel changes its lane in them.
	HasOneList(rows position.Range) bool
}
