package core

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

const (
	// journalMarginCount entries precede a peer's last digest, because its crash can lose their unsynced writes.
	journalMarginCount = 128
	// Beyond these sizes, of one replica's journal and of all on the node, a returning peer replays its log.
	maxJournalBytes, maxNodeJournalBytes = 128 << 20, 512 << 20
	// journalRecordBytes approximates the memory of a journalRecord besides its pairs.
	journalRecordBytes = 64
)

// journalRecord is the outcome of one entry.
type journalRecord struct {
	storage.EntryWrites
	digest uint64
	// isPortable is false if the state was not agreed, or if another replica may have to write something else.
	isPortable bool
}

// writeJournal keeps in memory what the latest entries have written to the store, and for a peer that is down, all that
// this one lacks.
type writeJournal struct {
	replica *replica
	// records holds every entry after startIndex that the state machine has got.
	records    []journalRecord
	startIndex uint64
	byteCount  int
	peers      map[string]journalPeer
}

type journalPeer struct {
	// matchedIndex is that of the last entry after which the peer has had the same digest, and so the same writes.
	matchedIndex uint64
	// pending is a digest of the peer that is ahead of the records, or zero.
	pending stateDigest
}

// reset follows each replacement of the replica's state by one at index.
func (j *writeJournal) reset(index uint64) {
	j.replica.node.stateSender.refuseTransfers(j.replica)
	j.trimThrough(j.getEndIndex())
	j.records, j.startIndex, j.peers = nil, index, map[string]journalPeer{}
}

func (j *writeJournal) getEndIndex() uint64 {
	if len(j.records) == 0 {
		return j.startIndex
	}
	return j.records[len(j.records)-1].Index
}

// countThrough returns the number of records up to and including index.
func (j *writeJournal) countThrough(index uint64) int {
	count, _ := slices.BinarySearchFunc(j.records, index+1, func(record journalRecord, index uint64) int {
		return cmp.Compare(record.Index, index)
	})
	return count
}

func (j *writeJournal) addBytes(byteCount int) {
	j.byteCount += byteCount
	j.replica.node.journalBytes += byteCount
}

func (j *writeJournal) trimThrough(index uint64) {
	count := j.countThrough(index)
	for _, record := range j.records[:count] {
		j.addBytes(-journalRecordBytes - len(record.Pairs))
	}
	clear(j.records[:count])
	j.records, j.startIndex = j.records[count:], max(j.startIndex, index)
}

// addRecords takes those of an apply job.
func (j *writeJournal) addRecords(records []journalRecord) {
	for _, record := range records {
		j.records = append(j.records, record)
		if j.addBytes(journalRecordBytes + len(record.Pairs)); !record.isPortable {
			j.trimThrough(record.Index)
		}
	}
	n, endIndex := j.replica.node, j.getEndIndex()
	neededIndex := endIndex
	for name, state := range j.peers {
		state = j.resolvePending(state)
		j.peers[name] = state
		if state.matchedIndex >= j.startIndex && endIndex-state.matchedIndex <= n.options.RetainedEntryCount {
			neededIndex = min(neededIndex, state.matchedIndex)
		}
	}
	j.trimThrough(neededIndex - min(neededIndex, journalMarginCount))
	if j.byteCount > maxJournalBytes || n.journalBytes > maxNodeJournalBytes {
		j.trimThrough(endIndex)
	}
}

// observeDigest takes the newest digest in a message of p.
func (j *writeJournal) observeDigest(p *peer, digest stateDigest) {
	if state := j.peers[p.name]; state.pending.index == 0 {
		state.pending = digest
		j.peers[p.name] = j.resolvePending(state)
	}
}

func (j *writeJournal) resolvePending(state journalPeer) journalPeer {
	if state.pending.index > j.getEndIndex() {
		return state
	}
	if count := j.countThrough(state.pending.index); count > 0 {
		if record := j.records[count-1]; record.Index == state.pending.index && record.digest == state.pending.value {
			state.matchedIndex = max(state.matchedIndex, record.Index)
		}
	}
	return journalPeer{matchedIndex: state.matchedIndex}
}

// findFirstLacked returns the index after which the sender of request needs the writes, and whether the journal has
// them. They include those that it has stored but this replica has not verified, which a replay would overwrite too.
func (j *writeJournal) findFirstLacked(p *peer, request stateRequest) (afterIndex uint64, isCovered bool) {
	matchedIndex := j.peers[p.name].matchedIndex
	afterIndex = min(matchedIndex, request.storedIndex)
	return afterIndex, request.snapshotIndex <= matchedIndex && afterIndex >= j.startIndex
}

func (j *writeJournal) listWritesAfter(index uint64) (writes []storage.EntryWrites) {
	for _, record := range j.records[j.countThrough(index):] {
		if len(record.Pairs) > 0 {
			writes = append(writes, record.EntryWrites)
		}
	}
	return writes
}
