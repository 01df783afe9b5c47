package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/wire"
)

// EntryWrites holds the values that a state machine has set in its store for the entry at Index.
type EntryWrites struct {
	Index uint64
	// Pairs is (bytes key, bytes value)*, without the store's prefix.
	Pairs []byte
	// checksum dates from the entry, because Pairs can wait in memory for minutes.
	checksum uint32
}

// NewEntryWrites retains pairs.
func NewEntryWrites(index uint64, pairs []byte) EntryWrites {
	return EntryWrites{index, pairs, crc32.Checksum(pairs, castagnoli)}
}

// StateUpdate takes a replica to a later entry without applying those in between.
type StateUpdate struct {
	// Writes ascends by index.
	Writes    []EntryWrites
	Agreement Agreement
	State     []byte
}

// WriteStateUpdate encodes the StateUpdate whose State writeState produces.
func WriteStateUpdate(
	output io.Writer, writes []EntryWrites, agreement Agreement, writeState func(io.Writer) error,
) error {
	checksum := crc32.New(castagnoli)
	body := io.MultiWriter(checksum, output)
	_, err := body.Write(binary.AppendUvarint([]byte{formatVersion}, uint64(len(writes))))
	var buffer []byte
	for index := 0; index < len(writes) && err == nil; index++ {
		buffer = wire.AppendBytes(binary.AppendUvarint(buffer[:0], writes[index].Index), writes[index].Pairs)
		_, err = body.Write(binary.LittleEndian.AppendUint32(buffer, writes[index].checksum))
	}
	if err = errors.Join(err, agreement.write(body)); err != nil {
		return err
	}
	if err := writeState(body); err != nil {
		return err
	}
	_, err = output.Write(binary.LittleEndian.AppendUint32(nil, checksum.Sum32()))
	return err
}

// ParseStateUpdate verifies what WriteStateUpdate wrote. The result shares data.
func ParseStateUpdate(data []byte) (update StateUpdate, err error) {
	size := len(data) - crc32.Size
	if size < 0 || crc32.Checksum(data[:size], castagnoli) != binary.LittleEndian.Uint32(data[size:]) {
		return update, errors.New("state update: checksum mismatch")
	}
	reader := wire.NewReader(data[:size])
	reader.ExpectVersion("state update", formatVersion)
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		writes := NewEntryWrites(reader.ReadUvarint(), reader.ReadBytes())
		if reader.ReadUint32() != writes.checksum {
			reader.Fail(fmt.Errorf("writes of entry %d: checksum mismatch", writes.Index))
		}
		update.Writes = append(update.Writes, writes)
	}
	agreement := reader.ReadRaw(binary.Size(update.Agreement))
	if update.State = reader.ReadRest(); reader.Err() != nil {
		return update, fmt.Errorf("state update: %w", reader.Err())
	}
	return update, update.Agreement.read(bytes.NewReader(agreement), snapshotFileVersion)
}

// StoreWrites does to the store what the state machine would do for the entry of writes. The requirements of
// MarkApplied apply.
func (l *Log) StoreWrites(writes EntryWrites, agreement Agreement) error {
	err := l.MarkApplied(writes.Index, agreement.Capabilities)
	batch, key := l.disk.db.NewBatch(), getSitePrefix(keyStore, l.Site)
	reader, prefixLength := wire.NewReader(writes.Pairs), len(key)
	for reader.Len() > 0 && reader.Err() == nil && err == nil {
		key = append(key[:prefixLength], reader.ReadBytes()...)
		err = batch.Set(key, reader.ReadBytes(), nil)
	}
	if err = errors.Join(err, reader.Err()); err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}

// GetApplicableIndex returns the index of the last entry that is both committed and durable.
func (l *Log) GetApplicableIndex() uint64 { return min(l.Commit, l.durableIndex) }

// stateBytesPerLogByte accounts for a site that has grown since its snapshot, as a new one has.
const stateBytesPerLogByte = 4

// EstimateStateBytes estimates the size of the state after the committed entries, of which it reads about maxLogBytes
// at most.
func (l *Log) EstimateStateBytes(maxLogBytes uint64) (byteCount int64, err error) {
	if l.Snapshot.FileID != 0 {
		info, err := l.disk.fs.Stat(l.disk.getPath(l.Snapshot.FileID))
		if err != nil {
			return 0, err
		}
		byteCount = info.Size()
	}
	if l.Commit <= l.Snapshot.Index {
		return byteCount, nil
	}
	entries, err := l.Entries(l.Snapshot.Index+1, l.Commit+1, maxLogBytes)
	for _, entry := range entries {
		byteCount += stateBytesPerLogByte * int64(len(entry.GetData()))
	}
	return byteCount, err
}
