package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sort"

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
	// consumedEnd is the index after the last consumed row, and nextTimeMs the earliest time of a row from there on.
	consumedEnd uint64
	nextTimeMs  int64
	tags        []protocol.RowTag
}

// NewReader returns a Reader of lane.
func (s *Spool) NewReader(lane schema.Priority) *Reader {
	return &Reader{spool: s, lane: lane, rows: scanner{directory: s.directory}}
}

// findFile returns the first file that ends after index, which is below EndIndex. It starts
// after index if the rows between were deleted.
func (s *Spool) findFile(index uint64) *file {
	return s.files[sort.Search(len(s.files)-1, func(position int) bool { return s.files[position].rows.End > index })]
}

// GetSchemaAt returns the schema of the rows that Read returns from index on.
func (s *Spool) GetSchemaAt(index uint64) *schema.Schema {
	if f := s.findFile(index); f.schema != nil {
		return f.schema
	}
	return s.schema
}

// GetTimestampScopeAt returns the scope of the rows that Read returns from index on.
func (s *Spool) GetTimestampScopeAt(index uint64) uint32 { return s.findFile(index).scope }

// GetBootCountAt returns the boot count of the rows that Read returns from index on.
func (s *Spool) GetBootCountAt(index uint64) uint64 { return s.findFile(index).bootCount }

// DescribeBootAt returns the protocol.SegmentHeader.BootNonce and CleanFromCount of the rows from index on.
func (s *Spool) DescribeBootAt(index uint64) (nonce uint32, cleanFromCount uint64) {
	f := s.findFile(index)
	return f.bootNonce, f.cleanFromCount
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
	f := r.spool.findFile(requested.Start)
	r.tags = r.tags[:0]
	block.Reset(len(r.spool.GetSchemaAt(requested.Start).Lanes[r.lane].Channels))
	if f.rows.Start > requested.Start {
		deleted := rangeset.Range{Start: requested.Start, End: min(requested.End, f.rows.Start)}
		r.spool.recordMissingRows(deleted, 0, cmp.Or(f.previousTimeMs, r.spool.getEndTime(f)))
		return rangeset.Range{Start: deleted.End, End: deleted.End}, nil
	}
	if f != r.rows.file || requested.Start < r.consumedEnd {
		r.rows = scanner{directory: r.rows.directory, file: f, buffer: r.rows.buffer[:0]}
		r.hasNext = false
		r.consumedEnd = f.rows.Start
		r.nextTimeMs = r.spool.getStartTime(f)
	}
	r.rows.isStrict = !r.spool.hasPersistentError(f)
	if f.readErr != nil {
		// No row is returned, because the caller has asked for their schema and scope before.
		rows = rangeset.Range{Start: requested.Start, End: requested.Start}
		err = r.spool.reloadHeader(f, r.rows.isStrict)
	} else {
		rows, err = r.readRows(f, requested, rowLimit, block)
	}
	if r.rows.isStrict {
		r.spool.recordRead(f, err)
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
			r.spool.recordMissingRows(rangeset.Range{Start: index, End: end}, r.nextTimeMs, r.spool.getEndTime(f))
			start, index = end, end
		case r.next.index > index:
			missing := rangeset.Range{Start: index, End: min(r.next.index, end)}
			r.spool.recordMissingRows(missing, r.nextTimeMs, r.spool.getRowTime(&r.next)-1)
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
		r.nextTimeMs = r.spool.getRowTime(&r.next) + 1
	}
}

func (r *Reader) appendNext(rowSchema *schema.Schema, block *schema.RowTable) {
	r.consumeNext()
	_, isEstimate := r.spool.resolveRowTime(&r.next)
	addTag := func(isCorrection bool) {
		row := uint64(len(block.Times) - 1)
		r.tags = append(r.tags, protocol.RowTag{
			Row: row, Index: r.next.index, IsTimeEstimated: isEstimate, IsCorrection: isCorrection,
		})
	}
	if r.appendSamples(rowSchema, false, block) && isEstimate {
		addTag(false)
	}
	if len(r.next.refused) > 0 && r.appendSamples(rowSchema, true, block) {
		addTag(r.next.isCorrection)
	}
}

// appendSamples adds a row with the refused samples of next or the others, and reports whether it did.
func (r *Reader) appendSamples(rowSchema *schema.Schema, isRefused bool, block *schema.RowTable) bool {
	rowCount, timeMs := len(block.Times), r.nextTimeMs-1
	qualities, values := block.AppendRow(timeMs)
	sampled, err := r.next.decodeLane(rowSchema, r.lane, isRefused, qualities, values)
	if err != nil {
		r.spool.recordMissingRows(rangeset.Range{Start: r.next.index, End: r.consumedEnd}, timeMs, timeMs)
	}
	if err != nil || !sampled {
		sampleCount := rowCount * block.Width
		block.Times = block.Times[:rowCount]
		block.Qualities = block.Qualities[:sampleCount]
		block.Values = block.Values[:sampleCount]
	}
	return len(block.Times) > rowCount
}
