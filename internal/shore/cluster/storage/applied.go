package storage

import (
	"cmp"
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
		// An entry that is applied again can undo the writes of later ones.
		l.replayedIndex = index
		return l.disk.db.Set(l.getReplayedKey(), binary.AppendUvarint(nil, index), pebble.NoSync)
	}
	if l.replayedIndex != 0 {
		l.replayedIndex = 0
		if err := l.disk.db.Delete(l.getReplayedKey(), pebble.NoSync); err != nil {
			return err
		}
	}
	l.markedIndex, l.markedCapabilities = index, active
	value := active.AppendTail(binary.AppendUvarint(nil, index))
	return l.disk.db.Set(getSitePrefix(keyApplied, l.Site), value, pebble.NoSync)
}

func (l *Log) getReplayedKey() []byte { return append(getSitePrefix(keyApplied, l.Site), 'r') }

// GetStoredIndex returns an index through which the store has the writes of every entry, of which none was undone. Like
// MarkApplied, it belongs to the goroutine that applies entries.
func (l *Log) GetStoredIndex() uint64 {
	if !l.markedCapabilities.Has(capability.FastForward) {
		return l.Snapshot.Index // An earlier release can have begun a replay, and does not record that.
	}
	return max(cmp.Or(l.replayedIndex, l.markedIndex), l.Snapshot.Index+1) - 1
}

// ClearAppliedMark must accompany the discarding of a log, whose indexes another lineage uses again. It takes effect
// with the disk's next write, and no MarkApplied may be running.
func (l *Log) ClearAppliedMark() {
	l.markedIndex, l.replayedIndex, l.markedCapabilities = 0, 0, 0
	l.disk.deletePrefix(getSitePrefix(keyApplied, l.Site))
}

// loadMarkedIndex fails if the store can have a format that this build lacks.
func (l *Log) loadMarkedIndex() error {
	return scanPrefix(l.disk.db, getSitePrefix(keyApplied, l.Site), nil, func(suffix, value []byte) (bool, error) {
		reader := wire.NewReader(value)
		if len(suffix) > 0 {
			l.replayedIndex = reader.ReadUvarint()
			return false, reader.Finish()
		}
		l.markedIndex, l.markedCapabilities = reader.ReadUvarint(), capability.ReadTail(reader)
		if err := l.disk.capabilities.CheckActive(l.markedCapabilities); err != nil {
			return false, fmt.Errorf("site %s: %w", l.Site, err)
		}
		return true, reader.Finish()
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
