package device

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// WriteRowSampled is WriteRow for samples whose age is known, such as those of a slow poll. sampled
// comes from time.Now, plus or minus a duration. Only its monotonic reading is used, so the
// timestamp is right even if the wall clock is wrong.
func (d *Device) WriteRowSampled(sampled time.Time, qualities []Quality, values []Value) error {
	return d.write(func(now time.Duration) error {
		return d.sender.WriteSampled(now, min(clock.Convert(sampled), now), qualities, values)
	})
}

// GetTimestamp returns the timestamp that WriteRowSampled would give to sampled now.
func (d *Device) GetTimestamp(sampled time.Time) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.UnixMilli(d.sender.GetTimeMs(clock.Convert(sampled)))
}

// HasClusterTime reports whether the device has measured cluster time, so that the result of GetTimestamp is final.
func (d *Device) HasClusterTime() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sender.IsMapped()
}
