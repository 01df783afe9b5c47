package shore

import "sync"

// maxUnverifiedCount bounds an acknowledgementQueue while no peer agrees. Dropping an entry only delays its
// acknowledgement, because that of each later entry includes it.
const maxUnverifiedCount = 1024

// acknowledgementQueue holds the link's acknowledgements of the entries that no peer has verified yet. It is safe for
// concurrent use.
type acknowledgementQueue struct {
	mutex   sync.Mutex
	entries []unverifiedEntry
}

type unverifiedEntry struct {
	index   uint64
	publish func()
}

func (q *acknowledgementQueue) addEntry(index uint64, publish func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = append(q.entries[max(len(q.entries)+1-maxUnverifiedCount, 0):], unverifiedEntry{index, publish})
}

func (q *acknowledgementQueue) publishThrough(index uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.entries) > 0 && q.entries[0].index <= index; q.entries = q.entries[1:] {
		q.entries[0].publish()
	}
}

func (q *acknowledgementQueue) discardAll() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = nil
}
