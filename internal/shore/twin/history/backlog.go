package history

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// maxRunCount limits the runs of a Backlog, and so its size to 256 bytes per channel.
const maxRunCount = 16

// unlimitedFrameMs is the frameMs of a frame that states a skip. A lane can resume in several frames, so the advance
// of one says nothing about the length of the skip.
const unlimitedFrameMs = math.MaxInt32

// Backlog holds the times in which one lane's live frames can have skipped samples that backfill has not
// brought yet. Such a frame is decimated or states a skip. It relies on the device backfilling every row of that
// frame, oldest first; see journal/pending-history.md. The zero value is empty.
type Backlog struct {
	// runs is in order of creation.
	runs []skipRun
	// backfilledMs holds the time of each channel's newest backfilled sample under backfillSchema.
	backfillSchema *schema.Schema
	backfilledMs   []int64
	// lost holds the device's newest lost ranges, whose report can precede the frame that skipped their rows.
	lost []timeRange
}

// skipRun covers consecutive decimated frames of one segment, or one frame that states a skip.
type skipRun struct {
	schema *schema.Schema
	// segment is the identity of the segment while its next frame can extend the run, and otherwise 0.
	segment uint64
	// newestMs is the time of the lane's newest row, and frameMs the most by which one frame advanced it.
	newestMs, frameMs int64
	// columns is indexed like the lane's channels.
	columns []skipRange
	// isInherited means that another incarnation of the device has registered since, whose spool may lack the rows.
	isInherited bool
	// precedesLoss means that the run ends at a lost range, so backfill need not bring a sample at its end.
	precedesLoss bool
}

// skipRange lies between two samples of a channel, at afterMs and lastMs. It is empty once afterMs reaches
// lastMs. lastMs is 0 until the channel has a sample. afterMs is 0 if the channel's first live sample follows a
// skip, until backfill brings an earlier one.
type skipRange struct{ afterMs, lastMs int64 }

func (r skipRange) isOpen() bool { return r.afterMs < r.lastMs }

func (r skipRange) lacksStart() bool { return r.afterMs == 0 && r.isOpen() }

// LiveFrame is a frame of a live segment.
type LiveFrame struct {
	Span       *Span
	Rows       *schema.RowTable
	Parameters *schema.Parameters
	// IsReplaced means that the segment updates no live values.
	IsReplaced bool
	// GetAsOfMs returns the time of a column's newest sample before the frame, or 0 if it is unknown.
	GetAsOfMs func(column int) int64
	// IsFuture selects the rows that the device will not backfill in order of time.
	IsFuture func(timeMs int64) bool
}

// IsEmpty reports whether no sample is pending.
func (b *Backlog) IsEmpty() bool { return len(b.runs) == 0 }

// AddLiveFrame records what frame can have skipped. Call Writer.WriteLostSkips next.
func (b *Backlog) AddLiveFrame(frame LiveFrame) {
	span, parameters := frame.Span, frame.Parameters
	index := slices.IndexFunc(b.runs, func(run skipRun) bool { return run.segment == span.identity })
	followsSkip := parameters.Skip != schema.SkipNone
	// A frame that states a skip is a run of its own, so that the frames around it keep their frameMs.
	if index >= 0 && (followsSkip || !parameters.Decimated) {
		b.runs[index].segment, index = 0, -1
	}
	if parameters.Decimated || followsSkip {
		if index < 0 {
			index, b.runs = len(b.runs), append(b.runs, newSkipRun(frame))
		}
		var backfilledMs []int64
		if b.backfillSchema == span.Schema {
			backfilledMs = b.backfilledMs
		}
		b.runs[index].extend(frame, backfilledMs)
		if followsSkip {
			b.runs[index].segment, b.runs[index].frameMs = 0, unlimitedFrameMs
			if !frame.IsReplaced {
				b.runs = slices.Insert(b.runs, index, b.runs[index].newLeadingRun(frame, backfilledMs))
			}
		}
	}
	b.compactRuns()
}

func newSkipRun(frame LiveFrame) skipRun {
	run := skipRun{
		schema: frame.Span.Schema, segment: frame.Span.identity, columns: make([]skipRange, frame.Rows.Width),
	}
	for column := range run.columns {
		asOfMs := frame.GetAsOfMs(column)
		run.columns[column], run.newestMs = skipRange{asOfMs, asOfMs}, max(run.newestMs, asOfMs)
	}
	return run
}

// newLeadingRun returns what frame, which states a skip and has made r, can have skipped before each channel's first
// live sample. backfilledMs may be nil.
func (r *skipRun) newLeadingRun(frame LiveFrame, backfilledMs []int64) skipRun {
	leading := skipRun{
		schema: r.schema, newestMs: r.newestMs, frameMs: unlimitedFrameMs, columns: make([]skipRange, len(r.columns)),
	}
	for column, skipped := range r.columns {
		if frame.GetAsOfMs(column) != 0 {
			continue
		}
		leading.columns[column].lastMs = skipped.afterMs
		if backfilledMs != nil {
			leading.columns[column].afterMs = backfilledMs[column]
		}
	}
	return leading
}

// extend includes the samples of frame. backfilledMs may be nil.
func (r *skipRun) extend(frame LiveFrame, backfilledMs []int64) {
	previousMs := r.newestMs
	for row, timeMs := range frame.Rows.Times {
		if frame.IsFuture(timeMs) {
			continue
		}
		r.newestMs = max(r.newestMs, timeMs)
		qualities, _ := frame.Rows.Row(row)
		for column, quality := range qualities {
			skipped := &r.columns[column]
			if quality == schema.Absent || timeMs <= skipped.lastMs {
				continue
			}
			if skipped.lastMs == 0 {
				// A channel's first sample is an event, so decimation skipped none before it.
				skipped.afterMs = timeMs
			}
			if !skipped.isOpen() && backfilledMs != nil {
				// A lane resumes with samples that backfill can have brought already.
				skipped.afterMs = max(skipped.afterMs, backfilledMs[column])
			}
			skipped.lastMs = timeMs
		}
	}
	r.frameMs = max(r.frameMs, r.newestMs-previousMs)
}

// AddBackfillFrame clears the times up to each sample of rows. A row with one of tags, or for which isFuture
// holds, has a timestamp that is out of order and proves nothing.
func (b *Backlog) AddBackfillFrame(
	span *Span, rows *schema.RowTable, tags []protocol.RowTag, isFuture func(timeMs int64) bool,
) {
	if b.backfillSchema != span.Schema {
		b.backfillSchema, b.backfilledMs = span.Schema, make([]int64, rows.Width)
	}
	for row, timeMs := range rows.Times {
		if len(tags) > 0 && tags[0].Row == uint64(row) {
			tags = tags[1:]
			continue
		}
		if isFuture(timeMs) {
			continue
		}
		qualities, _ := rows.Row(row)
		for column, quality := range qualities {
			if quality != schema.Absent {
				b.backfilledMs[column] = max(b.backfilledMs[column], timeMs)
			}
		}
		for index := range b.runs {
			if run := &b.runs[index]; run.schema == span.Schema && (timeMs <= run.newestMs || run.precedesLoss) {
				run.clearThrough(timeMs, qualities)
			}
		}
	}
	b.compactRuns()
}

func (r *skipRun) clearThrough(timeMs int64, qualities []schema.Quality) {
	for column, quality := range qualities {
		if skipped := &r.columns[column]; quality != schema.Absent && (timeMs <= skipped.lastMs || r.precedesLoss) {
			skipped.afterMs = max(skipped.afterMs, min(timeMs, skipped.lastMs))
		}
	}
}

// compactRuns removes the finished runs, and joins others while there are more than maxRunCount.
func (b *Backlog) compactRuns() {
	b.runs = slices.DeleteFunc(b.runs, func(run skipRun) bool {
		return !slices.ContainsFunc(run.columns, skipRange.isOpen)
	})
	for range len(b.runs) - maxRunCount {
		b.mergeClosestRuns()
	}
}

// mergeClosestRuns joins the two neighbouring runs of one channel list that are closest in time. The time
// between them is then pending too, until backfill reaches the later one.
func (b *Backlog) mergeClosestRuns() {
	closest, closestMs := 0, int64(math.MaxInt64)
	for index := 1; index < len(b.runs); index++ {
		earlier, later := &b.runs[index-1], &b.runs[index]
		distanceMs := int64(math.MinInt64)
		for _, skipped := range later.columns {
			distanceMs = max(distanceMs, skipped.afterMs-earlier.newestMs)
		}
		if slices.ContainsFunc(earlier.columns, skipRange.lacksStart) {
			// Joining gives up the time before the first live sample, so these runs are the last choice.
			distanceMs = math.MaxInt64 - 1
		}
		if earlier.schema == later.schema && distanceMs < closestMs {
			closest, closestMs = index, distanceMs
		}
	}
	if closest == 0 {
		return
	}
	earlier, later := &b.runs[closest-1], &b.runs[closest]
	for column, first := range earlier.columns {
		if second := &later.columns[column]; first.isOpen() && second.isOpen() {
			if first.lacksStart() {
				first.afterMs = first.lastMs
			}
			if second.lacksStart() {
				second.afterMs = second.lastMs
			}
			*second = skipRange{min(first.afterMs, second.afterMs), max(first.lastMs, second.lastMs)}
		} else if first.isOpen() {
			*second = first
		}
	}
	later.newestMs, later.frameMs = max(earlier.newestMs, later.newestMs), max(earlier.frameMs, later.frameMs)
	later.precedesLoss = later.precedesLoss || earlier.precedesLoss
	b.runs = slices.Delete(b.runs, closest-1, closest)
}

// Expire forgets the runs that end before horizonMs.
func (b *Backlog) Expire(horizonMs int64) {
	b.runs = slices.DeleteFunc(b.runs, func(run skipRun) bool { return run.newestMs < horizonMs })
}

// MarkInherited records that another incarnation of the device has registered.
func (b *Backlog) MarkInherited() {
	for index := range b.runs {
		b.runs[index].isInherited = true
	}
}

// AppendPending appends the pending ranges of the channel called name. priority is that of the Backlog's lane, and
// checkpointMs the time of the device's checkpoint. An inherited run that the checkpoint has passed is in no spool.
// It stays in the Backlog, so that backfill still clears it if the former spool returns.
func (b *Backlog) AppendPending(
	dst []PendingRange, priority schema.Priority, name string, checkpointMs int64,
) []PendingRange {
	for _, run := range b.runs {
		isLost := run.precedesLoss || run.isInherited && run.newestMs < checkpointMs
		if column, found := findColumn(run.schema, priority, name); found {
			if skipped := run.columns[column]; skipped.lastMs-skipped.afterMs > 1 && !skipped.lacksStart() {
				dst = append(dst, PendingRange{skipped.afterMs + 1, skipped.lastMs - 1, run.frameMs, isLost})
			}
		}
	}
	return dst
}

// Append appends the encoding that ReadBacklog reads.
func (b *Backlog) Append(dst []byte) []byte {
	dst = wire.AppendBool(dst, b.backfillSchema != nil)
	if b.backfillSchema != nil {
		dst = append(dst, b.backfillSchema.Hash[:]...)
		previousMs := int64(0)
		for _, timeMs := range b.backfilledMs {
			dst, previousMs = binary.AppendVarint(dst, timeMs-previousMs), timeMs
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(b.lost)))
	for _, lost := range b.lost {
		dst = lost.append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(b.runs)))
	for _, run := range b.runs {
		dst = wire.AppendUint64(append(dst, run.schema.Hash[:]...), run.segment)
		dst = binary.AppendVarint(binary.AppendVarint(dst, run.newestMs), run.frameMs)
		dst = wire.AppendBool(wire.AppendBool(dst, run.isInherited), run.precedesLoss)
		for _, skipped := range run.columns {
			dst = binary.AppendVarint(dst, run.newestMs-skipped.afterMs)
			dst = binary.AppendVarint(dst, run.newestMs-skipped.lastMs)
		}
	}
	return dst
}

// ReadBacklog reads the Backlog of the lane with priority. schemas must hold its channel lists.
func ReadBacklog(reader *wire.Reader, schemas []*schema.Schema, priority schema.Priority) (b Backlog) {
	readSchema := func() (channels *schema.Schema, width int) {
		hash := schema.ReadHash(reader)
		index := slices.IndexFunc(schemas, func(candidate *schema.Schema) bool { return candidate.Hash == hash })
		if index < 0 {
			reader.Fail(fmt.Errorf("schema %x of a backlog is unknown", hash))
			return nil, 0
		}
		return schemas[index], len(schemas[index].Lanes[priority].Channels)
	}
	if reader.ReadBool() {
		channels, width := readSchema()
		b.backfillSchema, b.backfilledMs = channels, make([]int64, width)
		timeMs := int64(0)
		for column := range width {
			timeMs += reader.ReadVarint()
			b.backfilledMs[column] = timeMs
		}
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		b.lost = append(b.lost, readTimeRange(reader))
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		channels, width := readSchema()
		run := skipRun{
			schema: channels, segment: reader.ReadUint64(), newestMs: reader.ReadVarint(), frameMs: reader.ReadVarint(),
			isInherited: reader.ReadBool(), precedesLoss: reader.ReadBool(),
		}
		for range width {
			run.columns = append(run.columns,
				skipRange{run.newestMs - reader.ReadVarint(), run.newestMs - reader.ReadVarint()})
		}
		b.runs = append(b.runs, run)
	}
	return b
}
