package device

import (
	"errors"

	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/edge/spool"
)

// Errors of a write that took nothing. Test for them with errors.Is.
var (
	// ErrInvalidRow means an unknown or repeated channel, a number that does not fit its channel,
	// or a timestamp outside the years 1970 to 9999.
	ErrInvalidRow = session.ErrInvalidRow
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("device is closed")
)

// Warnings: errors of a write that took the samples. Do not write them again.
var (
	// ErrTimestampBackward means that a sample is not later than its channel's previous one. It
	// reaches history and does not become the live value.
	ErrTimestampBackward = session.ErrTimestampBackward
	// ErrTimestampFuture means that the timestamp is ahead of shore's clock. The samples reach
	// history and do not become live values.
	ErrTimestampFuture = session.ErrTimestampFuture
	// ErrBeyondRetention means that a timestamp is older than the site's retention. Its clock may be wrong.
	// Shore keeps the samples for the retention after their arrival. It can concern a write
	// from before shore was reached.
	ErrBeyondRetention = session.ErrBeyondRetention
	// ErrRepeated means that Config.SkipRepeats left out samples that the device has already taken.
	ErrRepeated = session.ErrRepeated
	// ErrSpoolFull means that the oldest unsaved readings were dropped to stay within the spool's
	// size or retention. History shows them as a gap.
	ErrSpoolFull = spool.ErrFull
	// ErrSpoolWrite means that the disk failed or is full. The samples are sent live if possible,
	// and are lost otherwise.
	ErrSpoolWrite = spool.ErrWrite
	// ErrSpoolDamaged means that unsaved readings were in a spool file that is truncated, corrupted
	// or deleted. History shows them as a gap.
	ErrSpoolDamaged = spool.ErrDamaged
	// ErrRefused means that a gateway or shore refuses the device, for example because another
	// device has its name. The samples wait in the spool, and the device keeps trying.
	ErrRefused = session.ErrRefused
)

// IsWarning reports whether err, from a write, means that the samples were taken in spite of it.
func IsWarning(err error) bool {
	return err != nil && !errors.Is(err, ErrInvalidRow) && !errors.Is(err, ErrClosed)
}
