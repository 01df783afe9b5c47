package device

import (
	"errors"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// Rows is a table with one column per entry of Config.Channels. Its Width is their number.
type Rows = schema.RowTable

// WriteRows is WriteRow for the rows of one scan whose channels have separate timestamps. They share a frame, which
// costs far fewer bits on an idle link. An invalid row ends the write, and the rows before it are taken.
func (d *Device) WriteRows(rows *Rows) error {
	return d.writeScan(rows, func(now time.Duration, timeMs int64, qualities []Quality, values []Value) error {
		return d.sender.WriteAt(now, d.wallClock(), timeMs, qualities, values)
	})
}

func (d *Device) writeScan(
	rows *Rows, writeRow func(now time.Duration, timeMs int64, qualities []Quality, values []Value) error,
) error {
	return d.write(func(now time.Duration) (err error) {
		d.sender.BeginScan()
		defer d.sender.EndScan(now)
		for index := 0; index < len(rows.Times) && !errors.Is(err, ErrInvalidRow); index++ {
			qualities, values := rows.Row(index)
			err = errors.Join(err, writeRow(now, rows.Times[index], qualities, values))
		}
		return err
	})
}
