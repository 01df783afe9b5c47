package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
)

// MarkApplied must precede the store's writes for the entries up to index, as of which active is active. It shares
// their write-ahead log, so it survives whenever they do. Unlike the other methods, it belongs to the goroutine that
// applies entries.
func (l *Log) MarkApplied(index uint64, active capability.Set) error {
	if index <= l.markedIndex {
		return nil
	}
	l.markedIndex = index
	value := active.AppendTail(binary.AppendUvarint(nil, index))
	return l.disk.db.Set(getSitePrefix(keyApplied, l.Site), value, pebble.NoSync)
}

// ClearAppliedMark must accompany the discarding of a log, whose indexes another lineage uses again. It takes effect
// with the disk's next write, and no MarkApplied may be running.
func (l *Log) ClearAppliedMark() {
	l.markedIndex = 0
	l.disk.deletePrefix(getSitePrefix(keyApplied, l.Site))
}

// loadMarkedIndex fails if the store can have a format that this build lacks.
func (l *Log) loadMarkedIndex() error {
	return scanPrefix(l.disk.db, getSitePrefix(keyApplied, l.Site), nil, func(_, value []byte) (bool, error) {
		reader := wire.NewReader(value)
		l.markedIndex = reader.ReadUvarint()
		if err := l.disk.capabilities.CheckActive(capability.ReadTail(reader)); err != nil {
			return false, fmt.Errorf("site %s: %w", l.Site, err)
		}
		return false, reader.Finish()
	})
}

// DiscardUnconfirmed removes from a stopped replica's log the entries that it does not know to be committed.
// It keeps all entries of a log that has never been marked.
func (l *Log) DiscardUnconfirmed() error {
	index := max(l.Commit, l.markedIndex)
	if l.markedIndex == 0 || index >= l.Last.Index {
		return nil
	}
	term, err := l.Term(index)
	if err != nil {
		return err
	}
	l.Last = Position{Term: term, Index: index}
	l.MarkChanged()
	return nil
}
