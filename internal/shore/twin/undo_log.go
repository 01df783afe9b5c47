package twin

import (
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/schema"
)

// maxUndoEntryCount bounds the undo log while no peer verifies. It is 0.6 s of a busy site.
const maxUndoEntryCount = 64

// maxUndoLag is the number of unverified entries beyond which the undo log is dropped. The replica is then replaying
// its log and serves no reader, and the copies would take gigabytes on a node with hundreds of sites.
const maxUndoLag = 4 * maxUndoEntryCount

// undoLog holds what the entries that no peer has verified yet have replaced in the View. Across zones that takes a
// round trip, for which a reader of an earlier View need not wait.
type undoLog struct {
	// entries ascends by index, and ends with the View's entry.
	entries []*undoEntry
	// unused holds trimmed entries for their buffers. A late peer needs many, and must not make this twin late too.
	unused *sync.Pool
}

// undoEntry restores the View from before the entry at index.
type undoEntry struct {
	index    uint64
	previous viewPosition
	lanes    []undoLane
	values   []Value
}

// undoLane is a lane's previous state. Its values are undoEntry.values[start:end].
type undoLane struct {
	bounds     laneBounds
	start, end int
	older      undoLink
}

// undoLink locates the undoLane of the entry at index, which changed a lane. That entry can have been trimmed.
type undoLink struct {
	index    uint64
	position int
}

// beginEntry trims the entries through verifiedIndex, and adds one for index, unless that is beyond maxUndoLag.
func (l *undoLog) beginEntry(index, verifiedIndex uint64, previous viewPosition) {
	if index > verifiedIndex+maxUndoLag {
		l.entries = nil
		return
	}
	count := max(len(l.entries)+1-maxUndoEntryCount, 0)
	for count < len(l.entries) && l.entries[count].index <= verifiedIndex {
		count++
	}
	if l.unused == nil {
		l.unused = &sync.Pool{New: func() any { return new(undoEntry) }}
	}
	for _, trimmed := range l.entries[:count] {
		l.unused.Put(trimmed)
	}
	l.entries = slices.Delete(l.entries, 0, count)
	entry := l.unused.Get().(*undoEntry)
	*entry = undoEntry{index: index, previous: previous, lanes: entry.lanes[:0], values: entry.values[:0]}
	l.entries = append(l.entries, entry)
}

// saveLane precedes the newest entry's change of a lane.
func (l *undoLog) saveLane(device *deviceView, priority schema.Priority) {
	if len(l.entries) == 0 {
		return
	}
	entry := l.entries[len(l.entries)-1]
	lane := undoLane{bounds: device.bounds[priority], start: len(entry.values), older: device.undo[priority]}
	entry.values = append(entry.values, device.values[priority]...)
	lane.end, device.undo[priority] = len(entry.values), undoLink{entry.index, len(entry.lanes)}
	entry.lanes = append(entry.lanes, lane)
}

// findEntryAfter returns the oldest entry after index, or nil.
func (l *undoLog) findEntryAfter(index uint64) *undoEntry {
	if position := slices.IndexFunc(l.entries, func(e *undoEntry) bool { return e.index > index }); position >= 0 {
		return l.entries[position]
	}
	return nil
}

// getLane returns one of device's lanes as of v's entry.
func (v *View) getLane(device *deviceView, priority schema.Priority) ([]Value, *laneBounds) {
	values, bounds := device.values[priority], &device.bounds[priority]
	for link := device.undo[priority]; link.index > v.index; {
		entry := v.undo.findEntryAfter(link.index - 1)
		lane := &entry.lanes[link.position]
		values, bounds, link = entry.values[lane.start:lane.end], &lane.bounds, lane.older
	}
	return values, bounds
}

// ViewAt is View for the entry at index. If that View is no longer held, or had other devices or another era, it passes
// the oldest later one that is.
func (p *publisher) ViewAt(index uint64, read func(*View)) {
	p.viewMutex.RLock()
	defer p.viewMutex.RUnlock()
	view := p.view
	if entry := view.undo.findEntryAfter(index); entry != nil {
		view.viewPosition = entry.previous
	}
	read(&view)
}

// MarkVerified reports that no reader needs a View from before index. It can run concurrently with any method.
func (p *publisher) MarkVerified(index uint64) { p.verifiedIndex.Store(index) }
