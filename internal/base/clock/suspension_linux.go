package clock

import "golang.org/x/sys/unix"

const totalClockID, awakeClockID = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC
