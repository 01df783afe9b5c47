package history

import "twinsync.example/twinsync/internal/base/wire"

// ListQueuedDevices returns the set of devices for which Reader.RebuildRollups has work.
func (a *Archive) ListQueuedDevices() (map[string]bool, error) {
	prefix, isQueued := a.newKey(tableRebuildQueue), map[string]bool{}
	err := iterate(a.store.DB.NewIter, getPrefixRange(prefix), func(key []byte, _ *wire.Reader) error {
		reader := wire.NewReader(key[len(prefix):])
		isQueued[reader.ReadString()] = true
		return reader.Err()
	})
	return isQueued, err
}
