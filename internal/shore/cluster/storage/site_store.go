package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/shore/store"
)

// GetStore returns the store for the state machine of l's replica. A read can outlast its barrier by minutes, so
// NewIter fails after DisableStore instead of finding the store empty. Open iterators keep their data.
func (l *Log) GetStore() store.Store {
	result := l.disk.GetStore(l.Site)
	result.DB = guardedDatabase{l.disk.db, l}
	return result
}

// DisableStore must precede a deletion of the store. It may run on any goroutine.
func (l *Log) DisableStore() {
	l.isStoreDisabled.Store(true)
	l.disk.GetSealedFiles(l.Site).Invalidate()
}

type guardedDatabase struct {
	*pebble.DB
	log *Log
}

func (d guardedDatabase) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	iterator, err := d.DB.NewIter(options)
	if err == nil && d.log.isStoreDisabled.Load() {
		_ = iterator.Close() // it has read nothing
		return nil, fmt.Errorf("%w of site %s", store.ErrDisabled, d.log.Site)
	}
	return iterator, err
}
