//go:build !linux && !darwin

package clock

import "time"

// measureSuspendedTime returns 0. On Windows, Now includes suspensions.
func measureSuspendedTime() time.Duration { return 0 }
