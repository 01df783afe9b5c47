package twin

import (
	"iter"
	"sync"
	"unsafe"

	"twinsync.example/twinsync/internal/schema"
)

// Updates holds the LaneUpdates of a Batch, with their samples in shared arrays. The rings of ten sites keep a
// million updates, whose own slices would be most of the pointers that each garbage collection follows.
type Updates struct {
	headers []updateHeader
	// rows holds the samples of all updates, in order. Its Width is unused.
	rows schema.RowTable
}

type updateHeader struct {
	device     *Device
	parameters schema.Parameters
	priority   schema.Priority
	// The update's part of Updates.rows starts at the previous header's end.
	end rowsPosition
}

// rowsPosition holds indexes into a RowTable's Times, its Qualities and Values, and its Bounds.
type rowsPosition struct{ row, sample, bound uint32 }

func (p rowsPosition) skip(rows *schema.RowTable) rowsPosition {
	return rowsPosition{
		p.row + uint32(len(rows.Times)), p.sample + uint32(len(rows.Values)), p.bound + uint32(len(rows.Bounds)),
	}
}

// packUpdates returns a copy of updates, over which it iterates twice.
func packUpdates(updates iter.Seq[*LaneUpdate]) Updates {
	var count int
	var size, end rowsPosition
	for update := range updates {
		count++
		size = size.skip(&update.Rows)
	}
	headers := make([]updateHeader, 0, count)
	rows := schema.RowTable{
		Times: make([]int64, 0, size.row), Qualities: make([]schema.Quality, 0, size.sample),
		Values: make([]schema.Value, 0, size.sample), Bounds: make([]float64, 0, size.bound),
	}
	for update := range updates {
		end = end.skip(&update.Rows)
		headers = append(headers, updateHeader{update.Device, update.Parameters, update.Priority, end})
		rows.Times = append(rows.Times, update.Rows.Times...)
		rows.Qualities = append(rows.Qualities, update.Rows.Qualities...)
		rows.Values = append(rows.Values, update.Rows.Values...)
		rows.Bounds = append(rows.Bounds, update.Rows.Bounds...)
	}
	return Updates{headers, rows}
}

// Len returns the number of updates.
func (u *Updates) Len() int { return len(u.headers) }

// GetLane returns the Device and Priority of the update at index. It is cheaper than Get.
func (u *Updates) GetLane(index int) (*Device, schema.Priority) {
	return u.headers[index].device, u.headers[index].priority
}

// Get returns the update at index, whose slices the caller must not modify.
func (u *Updates) Get(index int) LaneUpdate {
	header := &u.headers[index]
	start, end := rowsPosition{}, header.end
	if index > 0 {
		start = u.headers[index-1].end
	}
	return LaneUpdate{
		Device: header.device, Priority: header.priority, Parameters: header.parameters,
		Rows: schema.RowTable{
			Width: len(header.device.Schema.Lanes[header.priority].Channels), Times: u.rows.Times[start.row:end.row],
			Qualities: u.rows.Qualities[start.sample:end.sample], Values: u.rows.Values[start.sample:end.sample],
			Bounds: u.rows.Bounds[start.bound:end.bound],
		},
	}
}

// All yields the updates in order.
func (u *Updates) All() iter.Seq[LaneUpdate] {
	return func(yield func(LaneUpdate) bool) {
		for index := range u.headers {
			if !yield(u.Get(index)) {
				return
			}
		}
	}
}

func (u *Updates) getSize() int {
	const sampleSize = 1 + 8 // A quality and a value.
	return len(u.headers)*int(unsafe.Sizeof(updateHeader{})) + len(u.rows.Values)*sampleSize +
		(len(u.rows.Times)+len(u.rows.Bounds))*8
}

// arena hands out storage that is valid until the entry ends. A node's sites share them, so they stay in the cache.
type arena struct {
	rows   schema.RowTable
	frames []sharedFrame
}

var arenas = sync.Pool{New: func() any { return new(arena) }}

func (w *worker) getArena() *arena {
	if w.arena == nil {
		w.arena = arenas.Get().(*arena)
	}
	return w.arena
}

func (w *worker) releaseArena() {
	if a := w.arena; a != nil {
		clear(a.frames)
		a.rows.Reset(0)
		a.frames, w.arena = a.frames[:0], nil
		arenas.Put(a)
	}
}

// allocateRows returns an empty RowTable with room for rowCount rows without bounds.
func (a *arena) allocateRows(width, rowCount int) schema.RowTable {
	sampleCount := width * rowCount
	return schema.RowTable{
		Width: width, Times: takeSlice(&a.rows.Times, rowCount), Qualities: takeSlice(&a.rows.Qualities, sampleCount),
		Values: takeSlice(&a.rows.Values, sampleCount),
	}
}

// takeSlice returns an empty slice with capacity from the unused part of slab, which it replaces if that is too short.
func takeSlice[T any](slab *[]T, capacity int) []T {
	if capacity > cap(*slab)-len(*slab) {
		*slab = make([]T, 0, max(2*cap(*slab), capacity))
	}
	start := len(*slab)
	*slab = (*slab)[:start+capacity]
	return (*slab)[start : start : start+capacity]
}
