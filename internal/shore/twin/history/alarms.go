package history

import (
	"encoding/binary"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/store"
)

const (
	tableAlarmEvents = 'j'
	tableAlarmIndex  = 'i'
	// AlarmBlockSize is the number of sequences that are indexed together. It is a power of 2.
	AlarmBlockSize = 1 << 13
)

func (a *Archive) newAlarmKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(a.newKey(tableAlarmEvents), sequence)
}

// WriteAlarmEvent stores one encoded event of the alarm journal.
func (w *Writer) WriteAlarmEvent(sequence uint64, data []byte) {
	w.setValue(w.archive.newAlarmKey(sequence), data)
}

// ReadAlarmEvents calls visit with the events from sequence first through last, until it returns false.
func (a *Archive) ReadAlarmEvents(first, last uint64, visit func(*wire.Reader) bool) error {
	if first > last {
		return nil
	}
	keys := keyRange{lower: a.newAlarmKey(first), upper: a.newAlarmKey(last + 1)}
	return iterate(a.store.DB.NewIter, keys, func(_ []byte, value *wire.Reader) error {
		if !visit(value) {
			return errStopIteration
		}
		return nil
	})
}

// DiscardAlarmEvents deletes the events after sequence, and their part of the index.
func (w *Writer) DiscardAlarmEvents(sequence uint64) {
	a := w.archive
	w.deleteRange(a.newAlarmKey(sequence+1), store.GetPrefixEnd(a.newKey(tableAlarmEvents)))
	w.deleteRange(a.newAlarmBlockKey(sequence+1), store.GetPrefixEnd(a.newKey(tableAlarmIndex)))
}

func (w *Writer) deleteRange(lower, upper []byte) {
	w.Recorder.MarkLocalChange()
	w.err = errors.Join(w.err, w.getBatch().DeleteRange(lower, upper, nil))
}

// FindAlarmEvent returns the sequence of the first stored event from first through last, or last+1.
func (a *Archive) FindAlarmEvent(first, last uint64) (sequence uint64, err error) {
	sequence = last + 1
	if first > last {
		return sequence, nil
	}
	keys := keyRange{lower: a.newAlarmKey(first), upper: a.newAlarmKey(last + 1)}
	err = iterate(a.store.DB.NewIter, keys, func(key []byte, _ *wire.Reader) error {
		sequence = binary.BigEndian.Uint64(key[len(key)-8:])
		return errStopIteration
	})
	return sequence, err
}

// DeleteAlarmEvents deletes the events before sequence end. It writes nothing if there are none.
func (a *Archive) DeleteAlarmEvents(end uint64) error {
	if first, err := a.FindAlarmEvent(1, end-1); err != nil || first == end {
		return err
	}
	writer := a.NewWriter()
	writer.deleteRange(a.newAlarmKey(0), a.newAlarmKey(end))
	writer.deleteRange(a.newAlarmBlockKey(0), a.newAlarmBlockKey(end))
	return writer.Commit()
}

// AlarmStream is the subject of alarm events. Both names are empty for the site, and Channel for a device.
type AlarmStream struct{ Device, Channel string }

// newAlarmBlockKey returns the key that marks the block of sequence as indexed. It is the prefix of the block's rows.
func (a *Archive) newAlarmBlockKey(sequence uint64) []byte {
	return slices.Clip(binary.BigEndian.AppendUint64(a.newKey(tableAlarmIndex), sequence/AlarmBlockSize))
}

// GetAlarmBlockEnd returns the last sequence of the block of sequence.
func GetAlarmBlockEnd(sequence uint64) uint64 { return sequence | (AlarmBlockSize - 1) }

// WriteAlarmIndex stores the ascending sequences of each stream within the block of sequence.
func (a *Archive) WriteAlarmIndex(sequence uint64, sequences map[AlarmStream][]uint64) error {
	writer, prefix := a.NewWriter(), a.newAlarmBlockKey(sequence)
	writer.setValue(prefix, nil)
	var value []byte
	for stream, list := range sequences {
		value = binary.AppendUvarint(value[:0], uint64(len(list)))
		previous := sequence - sequence%AlarmBlockSize
		for _, next := range list {
			value, previous = binary.AppendUvarint(value, next-previous), next
		}
		writer.setValue(wire.AppendString(wire.AppendString(prefix, stream.Device), stream.Channel), value)
	}
	return writer.Commit()
}

// IsAlarmBlockIndexed reports whether WriteAlarmIndex has stored the block of sequence.
func (a *Archive) IsAlarmBlockIndexed(sequence uint64) (isIndexed bool, err error) {
	key := a.newAlarmBlockKey(sequence)
	err = iterate(a.store.DB.NewIter, keyRange{lower: key, upper: append(key, 0)}, func([]byte, *wire.Reader) error {
		isIndexed = true
		return nil
	})
	return isIndexed, err
}

// ReadAlarmIndex returns, in ascending order, the sequences of the streams that includes accepts, within the indexed
// block of sequence. It reads only the rows of devices, unless that is nil. rowCount counts the rows that it read.
func (a *Archive) ReadAlarmIndex(
	sequence uint64, devices []string, includes func(device, channel string) bool,
) (sequences []uint64, rowCount int, err error) {
	prefix := a.newAlarmBlockKey(sequence)
	ranges := []keyRange{{lower: append(prefix, 0), upper: store.GetPrefixEnd(prefix)}}
	if devices != nil {
		ranges = ranges[:0]
	}
	for _, device := range devices {
		ranges = append(ranges, getPrefixRange(wire.AppendString(prefix, device)))
	}
	for _, keys := range ranges {
		err = errors.Join(err, iterate(a.store.DB.NewIter, keys, func(key []byte, value *wire.Reader) error {
			rowCount++
			if names := wire.NewReader(key[len(prefix):]); !includes(names.ReadString(), names.ReadString()) {
				return nil
			}
			next := sequence - sequence%AlarmBlockSize
			for range value.ReadCount() {
				next += value.ReadUvarint()
				sequences = append(sequences, next)
			}
			return nil
		}))
	}
	slices.Sort(sequences)
	return sequences, rowCount, err
}
