package history

import (
	"encoding/binary"
	"sync"

	"twinsync.example/twinsync/internal/base/wire"
)

// WriteRecorder copies what the Writers of a state machine set, so that a peer can store it without applying the entry.
// It is safe for concurrent use, and a nil one records nothing.
type WriteRecorder struct {
	mutex sync.Mutex
	// pairs is (bytes key, bytes value)*, without the Store's prefix.
	pairs          []byte
	hasLocalChange bool
}

// addPair takes the value without its version byte.
func (r *WriteRecorder) addPair(key, value []byte) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pairs = binary.AppendUvarint(wire.AppendBytes(r.pairs, key), uint64(len(value))+1)
	r.pairs = append(append(r.pairs, formatVersion), value...)
}

// MarkLocalChange reports a deletion, or a write that another replica may have to make differently.
func (r *WriteRecorder) MarkLocalChange() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasLocalChange = true
}

// TakePairs returns what was set since its last call, and whether the Store has had no other change.
func (r *WriteRecorder) TakePairs() (pairs []byte, isPortable bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pairs, isPortable = r.pairs, !r.hasLocalChange
	r.pairs, r.hasLocalChange = nil, false
	return pairs, isPortable
}
