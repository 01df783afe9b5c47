//go:build linux || darwin

package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// measureSuspendedTime returns a lower bound of the time for which the machine has been suspended since its boot.
func measureSuspendedTime() time.Duration {
	var total, awake unix.Timespec
	// The calls fail only for a clock that the system lacks.
	if unix.ClockGettime(totalClockID, &total) != nil || unix.ClockGettime(awakeClockID, &awake) != nil {
		return 0
	}
	return time.Duration(total.Nano() - awake.Nano())
}
