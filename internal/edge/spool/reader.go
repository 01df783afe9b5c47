package spool

import (
	"errors"
	"fmt"
	"io"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// Reader reads one lane's rows for backfill. Ascending reads continue where the last one ended.
type Reader struct {
	spool *Spool
	lane  schema.Priority
	rows  scanner
	// next is a row that was scanned and not consumed. It is valid if hasNext.
	next    storedRow
	hasNext bool
	// consumedEnd is the index after the last consumed row.
	consumedEnd uint64
	tags        []protocol.RowTag
}

// NewReader returns a Reader of lane.
func (s *Spool) NewReader(lane schema.Priority) *Reader {
	return &Reader{spool: s, lane: lane, rows: scanner{directory: s.log.directory}}
}

// GetSchemaAt returns the schema of the rows that Read returns from index on.
func (s *Spool) GetSchemaAt(index uint64) *schema.Schema {
	if f := s.log.findFile(index); f.schema != nil {
		return f.schema
	}
	return s.Schema()
}

// GetTimestampScopeAt returns the scope of the rows that Read returns from index on.
func (s *Spool) GetTimestampScopeAt(index uint64) uint32 { return s.log.findFile(index).scope }

// GetRunNumberAt returns the protocol.Run.Number of the rows that Read returns from index on.
func (s *Spool) GetRunNumberAt(index uint64) uint64 { return s.log.findFile(index).run.Number }

// FollowsPendingList reports whether the run of the row at index has pending rows under an earlier channel list.
func (s *Spool) FollowsPendingList(index uint64) bool {
	f := s.log.findFile(index)
	return s.hasPending(rangeset.Range{Start: f.run.FirstIndex, End: min(f.listStart, index)})
}

// GetTags returns the tags of the last Read's block. They are valid until the next Read.
func (r *Reader) GetTags() []protocol.RowTag { return r.tags }

// Read resets block to the lane's samples in the rows that it returns. Those are the first of requested, after any
// that are missing or damaged, which it reports as lost. It stops at the end of a file, at the next missing row and at
// rowLimit rows. Rows without a sample in the lane are left out of block. Refused samples get a row of their own,
// with a tag, so block can exceed rowLimit by one row.
//
// A block that the disk cannot read is an error for unreadableTimeout, and then damage.
func (r *Reader) Read(requested rangeset.Range, rowLimit int, block *schema.RowTable) (rows rangeset.Range, err error) {
	f := r.spool.log.findFile(requested.Start)
	r.tags = r.tags[:0]
	block.Reset(len(r.spool.GetSchemaAt(requested.Start).Lanes[r.lane].Channels))
	if f.rows.Start > requested.Start {
		deleted := rangeset.Range{Start: requested.Start, End: min(requested.End, f.rows.Start)}
		r.spool.recordMissingRows(deleted)
		return rangeset.Range{Start: deleted.End, End: deleted.End}, nil
	}
	if f != r.rows.file || requested.Start < r.consumedEnd {
		r.rows = scanner{directory: r.rows.directory, file: f, buffer: r.rows.buffer[:0]}
		r.hasNext = false
		r.consumedEnd = f.rows.Start
	}
	r.rows.isStrict = !r.spool.log.hasPersistentError(f)
	if f.readErr != nil {
		// No row is returned, because the caller has asked for their schema and scope before.
		rows = rangeset.Range{Start: requested.Start, End: requested.Start}
		err = r.spool.log.reloadHeader(f, r.rows.isStrict)
	} else {
		rows, err = r.readRows(f, requested, rowLimit, block)
	}
	if r.rows.isStrict {
		r.spool.log.recordRead(f, err)
	}
	if err != nil {
		return rangeset.Range{}, fmt.Errorf("read spool file %s: %w", f.name, err)
	}
	return rows, nil
}

func (r *Reader) readRows(
	f *file, requested rangeset.Range, rowLimit int, block *schema.RowTable,
) (rangeset.Range, error) {
	start, index, end := requested.Start, requested.Start, min(requested.End, f.rows.End)
	for index < end && len(block.Times) < rowLimit {
		found, err := r.seek(index)
		switch {
		case err != nil:
			return rangeset.Range{}, err
		case index > start && (!found || r.next.index > index):
			end = index
		case !found || f.schema == nil:
			r.spool.recordMissingRows(rangeset.Range{Start: index, End: end})
			start, index = end, end
		case r.next.index > index:
			missing := rangeset.Range{Start: index, End: min(r.next.index, end)}
			r.spool.recordMissingRows(missing)
			start, index = missing.End, missing.End
		default:
			r.appendNext(f.schema, block)
			index++
		}
	}
	return rangeset.Range{Start: start, End: index}, nil
}

// seek sets next to the file's first row at or after index, if there is one.
func (r *Reader) seek(index uint64) (bool, error) {
	for !r.hasNext || r.next.index < index {
		r.consumeNext()
		row, err := r.rows.readRow()
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		r.next, r.hasNext = row, true
	}
	return true, nil
}

func (r *Reader) consumeNext() {
	if r.hasNext {
		r.hasNext = false
		r.consumedEnd = r.next.index + 1
	}
}

func (r *Reader) appendNext(rowSchema *schema.Schema, block *schema.RowTable) {
	r.consumeNext()
	timeMs, isEstimate := r.next.timeMs, false
	if r.next.provisional {
		timeMs, isEstimate = r.spool.shifts.resolveTime(r.next.index, timeMs)
	}
	addTag := func(isCorrection bool, acceptedMs int64) {
		row := uint64(len(block.Times) - 1)
		r.tags = append(r.tags, protocol.RowTag{
			Row: row, Index: r.next.index, AcceptedMs: acceptedMs, IsTimeEstimated: isEstimate,
			IsCorrection: isCorrection,
		})
	}
	if r.appendSamples(rowSchema, timeMs, false, block) && isEstimate {
		addTag(false, 0)
	}
	if len(r.next.refused) > 0 && r.appendSamples(rowSchema, timeMs, true, block) {
		addTag(r.next.isCorrection, r.next.acceptedMs[r.lane])
	}
}

// appendSamples adds a row with the refused samples of next or the others, and reports whether it did.
func (r *Reader) appendSamples(rowSchema *schema.Schema, timeMs int64, isRefused bool, block *schema.RowTable) bool {
	rowCount := len(block.Times)
	qualities, values := block.AppendRow(timeMs)
	sampled, err := r.next.decodeLane(rowSchema, r.lane, isRefused, qualities, values)
	if err != nil {
		r.spool.recordMissingRows(rangeset.Range{Start: r.next.index, End: r.consumedEnd})
	}
	if err != nil || !sampled {
		sampleCount := rowCount * block.Width
		block.Times = block.Times[:rowCount]
		block.Qualities = block.Qualities[:sampleCount]
		block.Values = block.Values[:sampleCount]
	}
	return len(block.Times) > rowCount
}
