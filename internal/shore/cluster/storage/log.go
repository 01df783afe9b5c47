package storage

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
)

const (
	// Up to cacheBytes of durable entries stay in memory, for applying and for followers that lag a little. At most
	// cachedCommittedCount of them are committed, so that a site with small entries takes little memory.
	cacheBytes, cachedCommittedCount = 2 << 20, 128
	// entryOverheadBytes approximates the memory of an entry besides its data.
	entryOverheadBytes = 160
)

// Log is one replica's Raft log. A change is visible at once and durable after the disk's next
// write. It provides the reading methods of raft.Storage.
type Log struct {
	// A caller that assigns to Metadata calls MarkChanged, unless the change may be lost.
	Metadata
	// CleanStop is what was stored when the disk was opened.
	CleanStop CleanStop
	Site      string

	disk        *Disk
	secondVoter secondVoter
	// cache holds a suffix of the log that includes every entry after durableIndex.
	cache       []*raftpb.Entry
	cachedBytes int
	// The entries up to durableIndex are in the database; those up to sealedIndex will be after
	// the write in flight.
	durableIndex, sealedIndex uint64
	changed, isWriting        bool
	// markedIndex is that of the highest MarkApplied so far, which can exceed the stored commit index.
	markedIndex        uint64
	markedCapabilities capability.Set
	// replayedIndex is that of the last MarkApplied unless that has raised markedIndex, and otherwise 0.
	replayedIndex   uint64
	isStoreDisabled atomic.Bool
}

// MarkChanged includes Metadata in the disk's next write.
func (l *Log) MarkChanged() {
	if !l.changed {
		l.changed, l.disk.changedLogs = true, append(l.disk.changedLogs, l)
	}
}

// IsWriting reports whether the disk's write in flight includes this log.
func (l *Log) IsWriting() bool { return l.isWriting }

// HasChanges reports whether the disk's next write includes this log.
func (l *Log) HasChanges() bool { return l.changed }

func (l *Log) getKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(getSitePrefix(keyLog, l.Site), index)
}

// getCacheStart returns the index of cache[0].
func (l *Log) getCacheStart() uint64 { return l.Last.Index + 1 - uint64(len(l.cache)) }

// Append replaces the log from the first of entries on. Keys after the new end stay in the
// database until they are overwritten.
func (l *Log) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].GetIndex()
	if start := l.getCacheStart(); first <= l.Last.Index {
		kept := max(first, start) - start
		l.cachedBytes -= getSize(l.cache[kept:]...)
		l.cache = slices.Clip(l.cache[:kept]) // Raft may still hold the replaced entries' slice
		l.durableIndex, l.sealedIndex = min(l.durableIndex, first-1), min(l.sealedIndex, first-1)
	}
	for _, entry := range entries {
		value := make([]byte, 0, 1+binary.MaxVarintLen64+len(entry.GetData()))
		value = binary.AppendUvarint(append(value, byte(entry.GetType())), entry.GetTerm())
		l.disk.set(l.getKey(entry.GetIndex()), append(value, entry.GetData()...))
		l.Last = Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		if entry.GetType() != raftpb.EntryNormal {
			l.LastChangeIndex = entry.GetIndex()
		}
	}
	l.cache = append(l.cache, entries...)
	l.cachedBytes += getSize(entries...)
	l.disk.spans.addBytes(l.Site, getSize(entries...))
	l.MarkChanged()
}

// Reset discards every entry and continues the log after snapshot.
func (l *Log) Reset(snapshot Snapshot) {
	l.disk.deletePrefix(getSitePrefix(keyInstall, l.Site))
	l.disk.deletePrefix(getSitePrefix(keyLog, l.Site))
	l.Snapshot = snapshot
	l.Truncated = snapshot.Position
	l.Last = snapshot.Position
	l.CurrentTerm = max(l.CurrentTerm, snapshot.Term)
	l.Commit = snapshot.Index
	l.LastChangeIndex = 0
	l.cache = nil
	l.cachedBytes = 0
	l.durableIndex = 0
	l.sealedIndex = 0
	l.MarkChanged()
}

// Truncate discards the entries up to index, which must not exceed Snapshot.Index.
func (l *Log) Truncate(index uint64) error {
	if index <= l.Truncated.Index {
		return nil
	}
	term, err := l.Term(index)
	if err != nil {
		return err
	}
	l.disk.deleteRange(l.getKey(l.Truncated.Index+1), l.getKey(index+1))
	l.Truncated = Position{Term: term, Index: index}
	l.MarkChanged()
	return nil
}

func (l *Log) markDurable() {
	l.durableIndex, l.isWriting = l.sealedIndex, false
	for len(l.cache) > 0 && l.getCacheStart() <= l.durableIndex &&
		(l.cachedBytes > cacheBytes || l.getCacheStart()+cachedCommittedCount <= l.Commit) {
		l.cachedBytes -= getSize(l.cache[0])
		l.cache = l.cache[1:]
	}
}

func getSize(entries ...*raftpb.Entry) int {
	size := 0
	for _, entry := range entries {
		size += entryOverheadBytes + len(entry.GetData())
	}
	return size
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.Truncated.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.Last.Index, nil }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch start := l.getCacheStart(); {
	case index == l.Truncated.Index:
		return l.Truncated.Term, nil
	case index == l.Last.Index:
		return l.Last.Term, nil
	case index > l.Truncated.Index && index >= start && index < l.Last.Index:
		return l.cache[index-start].GetTerm(), nil
	}
	entries, err := l.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// Entries implements raft.Storage: it returns a prefix of [low, high) of about maxSize bytes, and
// at least one entry.
func (l *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.Truncated.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.Last.Index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var size uint64
	next, start := low, l.getCacheStart()
	add := func(entry *raftpb.Entry) bool {
		size += uint64(getSize(entry))
		if size > maxSize && len(entries) > 0 {
			high = next
		} else {
			entries, next = append(entries, entry), next+1
		}
		return next < high
	}
	if low < start {
		err := scanPrefix(l.disk.db, getSitePrefix(keyLog, l.Site), binary.BigEndian.AppendUint64(nil, low),
			func(key, value []byte) (bool, error) {
				reader := wire.NewReader(slices.Clone(value))
				entry := &raftpb.Entry{
					Index: new(next), Type: raftpb.EntryType(reader.ReadUint8()).Enum(),
					Term: new(reader.ReadUvarint()), Data: reader.ReadRest(),
				}
				return binary.BigEndian.Uint64(key) == next && add(entry) && next < start, reader.Err()
			})
		if err != nil {
			return nil, fmt.Errorf("read log entry %d of site %s: %w", next, l.Site, err)
		}
		if next < min(start, high) {
			err := fmt.Errorf("log entry %d of site %s is missing", next, l.Site)
			l.disk.reportDamage(err)
			return nil, err
		}
	}
	for next < high {
		add(l.cache[next-start])
	}
	return entries, nil
}
