package storage

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/wire"
)

// MarkApplied must precede the store's writes for the entries up to index. It shares their write-ahead log, so it
// survives whenever they do. Unlike the other methods, it belongs to the goroutine that applies entries.
func (l *Log) MarkApplied(index uint64) error {
	if index <= l.markedIndex {
		return nil
	}
	l.markedIndex = index
	return l.disk.db.Set(getSitePrefix(keyApplied, l.Site), binary.AppendUvarint(nil, index), pebble.NoSync)
}

// ClearAppliedMark must accompany the discarding of a log, whose indexes another lineage uses again. It takes effect
// with the disk's next write, and no MarkApplied may be running.
func (l *Log) ClearAppliedMark() {
	l.markedIndex = 0
	l.disk.deletePrefix(getSitePrefix(keyApplied, l.Site))
}

func (l *Log) loadMarkedIndex() error {
	return scanPrefix(l.disk.db, getSitePrefix(keyApplied, l.Site), nil, func(_, value []byte) (bool, error) {
		reader := wire.NewReader(value)
		l.markedIndex = reader.ReadUvarint()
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
