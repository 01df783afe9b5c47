package check

import (
	"iter"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// never is the time of an event that has not happened. It is earlier than every real time.
const never = math.MinInt64

// recentRowCount is the number of newest rows that a search tries first.
const recentRowCount = 32

// row is one written row. It is immutable once recorded.
type row struct {
	timeMs      int64
	sampledAtMs int64
	qualities   []schema.Quality
	values      []schema.Value
	origin      writeOrigin
}

// writeOrigin describes the write of a row.
type writeOrigin struct {
	// index counts the device's earlier writes.
	index uint32
	// isRefused means that the writer got an error for a timestamp that is backward or in the future.
	isRefused bool
	// estimate identifies the shift that gave the row its time, or is 0 if that time was measured.
	estimate uint8
	// listIndex selects the element of window.lists that the row was written under.
	listIndex uint8
}

// reading is one written sample.
type reading struct {
	timeMs      int64
	sampledAtMs int64
	quality     schema.Quality
	isHeld      bool
	value       schema.Value
	origin      writeOrigin
}

func (r *row) getReading(channel int) reading {
	quality := r.qualities[channel]
	return reading{r.timeMs, r.sampledAtMs, quality.GetBase(), quality.IsHeld(), r.values[channel], r.origin}
}

func (r *reading) getFlaggedQuality() schema.Quality {
	if r.isHeld {
		return schema.Held
	}
	return r.quality
}

// window is an immutable view of a device's rows, so clients read it without a lock.
type window struct {
	// rows is ordered by timeMs. Several rows can have one time.
	rows []row
	// released holds, per channel, the readings that were removed from rows and that a client can still receive.
	released [][]reading
	// firstSampledAtMs holds, per channel, when its first reading was taken, or never.
	firstSampledAtMs []int64
	// isUnordered means that a timestamp has gone backward, so rows was not written in its order.
	isUnordered bool
	// lists holds Truth.Channels and then each argument of Truth.ChangeChannels.
	lists [][]schema.Channel
}

// findRows returns the rows whose time is timeMs.
func (w *window) findRows(timeMs int64) []row {
	start := w.findIndex(timeMs)
	end := start
	for end < len(w.rows) && w.rows[end].timeMs == timeMs {
		end++
	}
	return w.rows[start:end]
}

// findIndex returns the index of the first row whose time is at least timeMs.
func (w *window) findIndex(timeMs int64) int {
	// Live values are recent, and rows that a search from the middle visits are not in the cache.
	first := 0
	if recent := len(w.rows) - recentRowCount; recent > 0 && w.rows[recent].timeMs < timeMs {
		first = recent
	}
	return first + sort.Search(len(w.rows)-first, func(index int) bool { return w.rows[first+index].timeMs >= timeMs })
}

type interval struct{ fromMs, toMs int64 }

type intervals []interval

func (list intervals) contains(timeMs int64) bool {
	return slices.ContainsFunc(list, func(i interval) bool { return i.fromMs <= timeMs && timeMs <= i.toMs })
}

func (list intervals) overlaps(other interval) bool {
	return slices.ContainsFunc(list, func(i interval) bool { return i.fromMs <= other.toMs && other.fromMs <= i.toMs })
}

// add appends an interval, or extends the last one if the two overlap.
func (list *intervals) add(fromMs, toMs int64) {
	if last := len(*list) - 1; last >= 0 && (*list)[last].fromMs <= fromMs && fromMs <= (*list)[last].toMs {
		(*list)[last].toMs = max((*list)[last].toMs, toMs)
		return
	}
	*list = append(*list, interval{fromMs, toMs})
}

// Truth holds what one device wrote. One goroutine modifies it; clients read it concurrently.
type Truth struct {
	Name     string
	Channels []schema.Channel

	counts                     readingCounts
	writeCount                 uint32
	window                     atomic.Pointer[window]
	endMs                      atomic.Int64
	saved                      [schema.PriorityCount]intervals
	optional, inDoubt, damaged intervals
	// intactWrites holds the write indexes given to MarkIntact.
	intactWrites map[uint32]bool
	// horizonMs is the argument of MarkExpired, or never.
	horizonMs int64
}

// NewTruth returns the empty record of a device.
func NewTruth(name string, channels []schema.Channel) *Truth {
	t := &Truth{Name: name, Channels: channels, counts: readingCounts{}, intactWrites: map[uint32]bool{}}
	t.horizonMs = never
	t.window.Store(&window{
		lists:            [][]schema.Channel{channels},
		released:         make([][]reading, len(channels)),
		firstSampledAtMs: slices.Repeat([]int64{never}, len(channels)),
	})
	t.endMs.Store(math.MaxInt64)
	return t
}

// Record copies the rows of block, whose columns are t.Channels. clockErrorMs is the amount by
// which their timestamps are ahead of the clients' clock; it is 0 for a device with a correct clock.
func (t *Truth) Record(block *schema.RowTable, clockErrorMs int64) {
	t.recordRows(block, clockErrorMs, false)
}

// RecordRefused is Record for rows whose write returned an error for a timestamp that is backward or in the future.
func (t *Truth) RecordRefused(block *schema.RowTable, clockErrorMs int64) {
	t.recordRows(block, clockErrorMs, true)
}

// Write identifies a write by the number of earlier ones, and by its channel list.
type Write struct {
	Index     uint32
	listIndex uint8
}

// GetNextWrite identifies the write that Record gets next.
func (t *Truth) GetNextWrite() Write {
	return Write{t.writeCount, uint8(len(t.window.Load().lists) - 1)}
}

// SkipWrites leaves the next count writes to RecordEstimated.
func (t *Truth) SkipWrites(count int) { t.writeCount += uint32(count) }

// RecordEstimated records the one row of block, whose time is the result of the device's estimate number
// estimate, from 1, as that of write. The write can have a row
// with another time already. Nothing changes if it has one with this time.
func (t *Truth) RecordEstimated(block *schema.RowTable, write Write, estimate uint8) {
	isRecorded := slices.ContainsFunc(t.window.Load().findRows(block.Times[0]), func(other row) bool {
		return other.origin.index == write.Index
	})
	if !isRecorded {
		t.insertRows(block, 0, writeOrigin{index: write.Index, listIndex: write.listIndex, estimate: estimate})
	}
}

func (t *Truth) recordRows(block *schema.RowTable, clockErrorMs int64, isRefused bool) {
	write := t.GetNextWrite()
	t.insertRows(block, clockErrorMs, writeOrigin{index: write.Index, listIndex: write.listIndex, isRefused: isRefused})
	t.SkipWrites(len(block.Times))
}

// insertRows adds the rows of block, the first of which has origin.
func (t *Truth) insertRows(block *schema.RowTable, clockErrorMs int64, origin writeOrigin) {
	next := *t.window.Load()
	for index, timeMs := range block.Times {
		qualities, values := block.Row(index)
		added := row{timeMs, timeMs - clockErrorMs, slices.Clone(qualities), slices.Clone(values), origin}
		origin.index++
		if count := len(next.rows); count == 0 || next.rows[count-1].timeMs <= timeMs {
			next.rows = append(next.rows, added)
		} else {
			next.rows = slices.Insert(slices.Clip(next.rows), next.findIndex(timeMs+1), added)
			next.isUnordered = true
		}
		next.recordFirstSamples(&added)
		t.counts.addRow(&added, t.Channels)
	}
	t.window.Store(&next)
}

func (w *window) recordFirstSamples(added *row) {
	isShared := true
	for channel, quality := range added.qualities {
		if quality == schema.Absent || w.firstSampledAtMs[channel] != never {
			continue
		}
		if isShared {
			w.firstSampledAtMs, isShared = slices.Clone(w.firstSampledAtMs), false
		}
		w.firstSampledAtMs[channel] = added.sampledAtMs
	}
}

// ChangeChannels states that later rows are written under channels, which differs from t.Channels only in priorities,
// and in that a removed channel has no name.
func (t *Truth) ChangeChannels(channels []schema.Channel) {
	next := *t.window.Load()
	next.lists = append(slices.Clip(next.lists), channels)
	t.window.Store(&next)
}

// findPriority returns the lane in which the device wrote a reading that sample describes. A widened sample can
// describe readings of one time in several lanes, of which the lowest priority is the first to be widened.
func (t *Truth) findPriority(channel int, sample *Sample) schema.Priority {
	var priorities []schema.Priority
	if window := t.window.Load(); len(window.lists) > 1 {
		for _, candidate := range window.findRows(sample.AsOfMs) {
			if !candidate.origin.isRefused &&
				sample.matchesReading(&t.Channels[channel], candidate.qualities[channel], candidate.values[channel]) {
				priorities = append(priorities, window.lists[candidate.origin.listIndex][channel].Priority)
			}
		}
	}
	if priorities != nil {
		return slices.Max(priorities)
	}
	return t.Channels[channel].Priority
}

// getStaleAfter returns the longest lag limit that a site can apply to the channel's reading at timeMs: that of its
// own channel list or of a later one.
func (t *Truth) getStaleAfter(channel int, timeMs int64, limits schema.LagLimits) (longest time.Duration) {
	window := t.window.Load()
	lists := window.lists
	if len(lists) > 1 {
		if rows := window.findRows(timeMs); len(rows) > 0 {
			lists = lists[rows[0].origin.listIndex:]
		}
	}
	for _, channels := range lists {
		longest = max(longest, channels[channel].StaleAfter(limits))
	}
	return longest
}

// MarkEnd states that the device's workload ends at endMs, so its lag is not sampled afterwards.
func (t *Truth) MarkEnd(endMs int64) { t.endMs.Store(endMs) }

// MarkSaved states that the device was told that a lane's readings from fromMs to toMs,
// inclusive, are saved.
func (t *Truth) MarkSaved(priority schema.Priority, fromMs, toMs int64) {
	t.saved[priority].add(fromMs, toMs)
}

// MarkOptional states that readings from fromMs to toMs, inclusive, may be absent from history
// or be there at a widened bound: a fault destroyed the device's copy.
// A reading that is also marked saved is still required.
func (t *Truth) MarkOptional(fromMs, toMs int64) { t.optional.add(fromMs, toMs) }

// MarkIntact states that history must hold write at nominal bounds, even if another write makes its time optional.
func (t *Truth) MarkIntact(write Write) { t.intactWrites[write.Index] = true }

// MarkExpired states that history may lack the readings before horizonMs, which are beyond retention.
func (t *Truth) MarkExpired(horizonMs int64) { t.horizonMs = horizonMs }

// MarkDamaged states that the device's copy of the row at timeMs is destroyed, and that the device will report so.
func (t *Truth) MarkDamaged(timeMs int64) {
	t.optional.add(timeMs, timeMs)
	t.damaged.add(timeMs, timeMs)
}

// MarkInDoubt states that the row at timeMs may not have been written: a kill interrupted the write.
func (t *Truth) MarkInDoubt(timeMs int64) { t.inDoubt.add(timeMs, timeMs) }

// CopyMarks returns a Truth with the marks of t and no rows, in which to record them again.
func (t *Truth) CopyMarks() *Truth {
	empty := NewTruth(t.Name, t.Channels)
	empty.saved = t.saved
	empty.optional = t.optional
	empty.inDoubt = t.inDoubt
	empty.damaged = t.damaged
	empty.horizonMs = t.horizonMs
	empty.intactWrites = t.intactWrites
	return empty
}

// listReadings yields a channel's readings from fromMs to toMs, inclusive.
func (t *Truth) listReadings(channel int, fromMs, toMs int64) iter.Seq[reading] {
	return func(yield func(reading) bool) {
		window := t.window.Load()
		visit := func(written reading) bool {
			return written.quality == schema.Absent || written.timeMs < fromMs || written.timeMs > toMs ||
				yield(written)
		}
		more := !slices.ContainsFunc(window.released[channel], func(written reading) bool { return !visit(written) })
		for index := window.findIndex(fromMs); more && index < len(window.rows) &&
			window.rows[index].timeMs <= toMs; index++ {
			more = visit(window.rows[index].getReading(channel))
		}
	}
}
