package history

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

const tableAlarmEvents = 'j'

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

// DeleteAlarmEvents deletes the events before sequence end. It writes nothing if there are none.
func (a *Archive) DeleteAlarmEvents(end uint64) error {
	hasEvent := false
	err := a.ReadAlarmEvents(1, end-1, func(*wire.Reader) bool {
		hasEvent = true
		return false
	})
	if err != nil || !hasEvent {
		return err
	}
	writer := a.NewWriter()
	writer.err = writer.getBatch().DeleteRange(a.newAlarmKey(0), a.newAlarmKey(end), nil)
	return writer.Commit()
}
