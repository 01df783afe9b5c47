package twin

import (
	"cmp"
	"slices"
	"unsafe"

	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// The ring keeps a Batch until either limit is exceeded. 480,000 readings a second take about
// 7 MB a second.
const (
	ringDurationMs = 10_000
	ringByteLimit  = 96 << 20
	// maxRingStepMs limits how much one entry ages the others. No subscriber can read while the
	// cluster is down or paused, so that time must not evict its position.
	maxRingStepMs = 1000
)

// ring holds the newest Batches, from which subscribers resume.
type ring struct {
	// items holds every Batch after floorIndex, in order.
	items      []ringItem
	floorIndex uint64
	byteCount  int
	// wake is closed and replaced at every change.
	wake chan struct{}
}

type ringItem struct {
	batch *Batch
	// elapsedMs is the sum of the limited steps of cluster time since the ring's reset.
	elapsedMs int64
	byteCount int
}

// reset empties the ring, which then continues after index.
func (r *ring) reset(index uint64) {
	if r.wake != nil {
		close(r.wake)
	}
	*r = ring{floorIndex: index, wake: make(chan struct{})}
}

func (r *ring) push(batch *Batch) {
	item := ringItem{batch: batch, byteCount: batch.estimateSize()}
	if len(r.items) > 0 {
		previous := &r.items[len(r.items)-1]
		item.elapsedMs = previous.elapsedMs + min(batch.TimeMs-previous.batch.TimeMs, maxRingStepMs)
	}
	r.items, r.byteCount = append(r.items, item), r.byteCount+item.byteCount
	for len(r.items) > 1 && (r.byteCount > ringByteLimit || item.elapsedMs-r.items[0].elapsedMs > ringDurationMs) {
		r.floorIndex, r.byteCount = r.items[0].batch.Index, r.byteCount-r.items[0].byteCount
		r.items[0], r.items = ringItem{}, r.items[1:]
	}
	close(r.wake)
	r.wake = make(chan struct{})
}

func (b *Batch) estimateSize() int {
	size := int(unsafe.Sizeof(*b)) + b.Updates.getSize() + cap(b.AlarmEvents)*int(unsafe.Sizeof(alarm.Event{}))
	size += cap(b.Expired) * int(unsafe.Sizeof(ExpiredValue{}))
	for index := range b.Announcements {
		size += int(unsafe.Sizeof(Announcement{})) +
			cap(b.Announcements[index].Changes)*int(unsafe.Sizeof(BoundChange{}))
	}
	for index := range b.Restated {
		size += int(unsafe.Sizeof(LaneValues{})) + cap(b.Restated[index].Values)*int(unsafe.Sizeof(Value{}))
	}
	return size
}

// ReadBatches returns the Batches after afterIndex: one per entry, even an empty one. wake is
// closed when there is more to read. If ok is false, some of them are no longer held, and the
// caller must start again from a View.
func (p *publisher) ReadBatches(afterIndex uint64) (batches []*Batch, wake <-chan struct{}, ok bool) {
	p.viewMutex.RLock()
	defer p.viewMutex.RUnlock()
	if afterIndex < p.ring.floorIndex {
		return nil, p.ring.wake, false
	}
	start, found := slices.BinarySearchFunc(p.ring.items, afterIndex, func(item ringItem, index uint64) int {
		return cmp.Compare(item.batch.Index, index)
	})
	if found {
		start++
	}
	batches = make([]*Batch, len(p.ring.items)-start)
	for index := range batches {
		batches[index] = p.ring.items[start+index].batch
	}
	return batches, p.ring.wake, true
}
