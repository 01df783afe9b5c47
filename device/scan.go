package device

import (
	"errors"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/edge/session"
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

// WriteRowsSampled is WriteRowSampled for the rows of one scan. Their Times are milliseconds on any clock that
// showed originMs at origin, which comes from time.Now.
func (d *Device) WriteRowsSampled(origin time.Time, originMs int64, rows *Rows) error {
	return d.writeScan(rows, func(now time.Duration, timeMs int64, qualities []Quality, values []Value) error {
		return d.sender.WriteSampled(now, convertRowTime(origin, originMs, timeMs), qualities, values)
	})
}

// CorrectRowsSampled is WriteRowsSampled for samples that were written wrongly since Open. In history, each replaces
// its channel's sample with the same timestamp, if there is one.
func (d *Device) CorrectRowsSampled(origin time.Time, originMs int64, rows *Rows) error {
	return d.writeScan(rows, func(now time.Duration, timeMs int64, qualities []Quality, values []Value) error {
		return d.sender.WriteCorrection(now, convertRowTime(origin, originMs, timeMs), qualities, values)
	})
}

// SetTimesEstimated states whether the timestamps of the following writes are estimates, which history then marks.
func (d *Device) SetTimesEstimated(isEstimated bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sender.SetTimesEstimated(isEstimated)
}

func init() {
	session.SetDeviceWithheld = func(device any, channel int, isWithheld bool) {
		d := device.(*Device)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.sender.SetWithheld(clock.Now(), channel, isWithheld)
	}
	session.SetDeviceSampledInOrder = func(device any, isInOrder bool) {
		d := device.(*Device)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.sender.SetSampledInOrder(isInOrder)
	}
	session.SkipDeviceSample = func(device any, channel int, quality Quality, value Value) bool {
		d := device.(*Device)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.sender.SkipSample(channel, quality, value)
	}
}

func convertRowTime(origin time.Time, originMs, timeMs int64) time.Duration {
	return clock.Convert(origin) + time.Duration(timeMs-originMs)*time.Millisecond
}

func (d *Device) writeScan(
	rows *Rows, writeRow func(now time.Duration, timeMs int64, qualities []Quality, values []Value) error,
) error {
	return d.write(func(now time.Duration) (err error) {
		d.sender.BeginScan(rows)
		defer d.sender.EndScan(now)
		for index := 0; index < len(rows.Times) && !errors.Is(err, ErrInvalidRow); index++ {
			qualities, values := rows.Row(index)
			err = errors.Join(err, writeRow(now, rows.Times[index], qualities, values))
		}
		return err
	})
}
