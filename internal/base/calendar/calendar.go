// Package calendar divides time into windows of a fixed length, or into the days and months of a time zone.
package calendar

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// MaxElapsedLength is the longest Length that counts elapsed time in any zone.
	MaxElapsedLength = time.Hour
	maxMonthCount    = 1200
	// maxOriginDay is the last day that every month has.
	maxOriginDay = 28
	dayMs        = 24 * 3600 * 1000
)

// Grid is a sequence of adjacent windows. Times are Unix milliseconds.
type Grid struct {
	// Either Length or MonthCount is 0. A Length above MaxElapsedLength is measured on the clocks of Location, so a day
	// can have 23 or 25 hours.
	Length     time.Duration
	MonthCount int
	// Origin is the start of one window. The default is the start of 1970 in Location.
	Origin time.Time
	// Location defaults to UTC.
	Location *time.Location
}

// Validate reports the first field that the other methods cannot use.
func (g Grid) Validate() error {
	switch {
	case g.MonthCount != 0 && g.Length != 0:
		return errors.New("windows have either a length or a number of months")
	case g.MonthCount < 0 || g.MonthCount > maxMonthCount:
		return fmt.Errorf("a window has 1 to %d months, not %d", maxMonthCount, g.MonthCount)
	case g.MonthCount == 0 && (g.Length <= 0 || g.Length%time.Millisecond != 0):
		return fmt.Errorf("length %v must be a positive whole number of milliseconds", g.Length)
	case g.MonthCount > 0 && g.getWallOrigin().Day() > maxOriginDay:
		return fmt.Errorf("the origin of months is on day %d in the time zone %v, and the limit is %d",
			g.getWallOrigin().Day(), g.getLocation(), maxOriginDay)
	}
	return nil
}

func (g Grid) String() string {
	if g.MonthCount > 0 {
		return fmt.Sprint(g.MonthCount, " months")
	}
	return g.Length.String()
}

// GetUsualLengthMs returns the length of a window without a change of the clocks, and of a month of 31 days.
func (g Grid) GetUsualLengthMs() int64 { return g.Length.Milliseconds() + int64(g.MonthCount)*31*dayMs }

// AlignTo returns g with an Origin that aligns short windows to the zone's offset at timeMs. That of 1970 can differ by
// a fraction of an hour.
func (g Grid) AlignTo(timeMs int64) Grid {
	if g.Origin.IsZero() && g.countsElapsedTime() {
		g.Origin = time.UnixMilli(-g.getOffsetMs(timeMs))
	}
	return g
}

func (g Grid) getLocation() *time.Location { return cmp.Or(g.Location, time.UTC) }

func (g Grid) countsElapsedTime() bool {
	return g.MonthCount == 0 && (g.Length <= MaxElapsedLength || g.Location == nil)
}

func (g Grid) getOffsetMs(timeMs int64) int64 {
	_, seconds := time.UnixMilli(timeMs).In(g.getLocation()).Zone()
	return int64(seconds) * 1000
}

// getWallOrigin returns what the zone's clocks show at Origin, as a time in UTC.
func (g Grid) getWallOrigin() time.Time {
	if g.Origin.IsZero() {
		return time.UnixMilli(0).UTC()
	}
	return time.UnixMilli(g.Origin.UnixMilli() + g.getOffsetMs(g.Origin.UnixMilli())).UTC()
}

// FindInstant returns the first instant at which the clocks of location show wall, a time in UTC, or have skipped it.
func FindInstant(wall time.Time, location *time.Location) time.Time {
	var instant time.Time
	for _, shift := range [...]time.Duration{24 * time.Hour, -24 * time.Hour} {
		_, offset := wall.Add(shift).In(location).Zone()
		candidate := wall.Add(-time.Duration(offset) * time.Second).In(location)
		if _, actual := candidate.Zone(); actual == offset {
			instant = candidate
		} else if shift < 0 && instant.IsZero() {
			instant, _ = candidate.ZoneBounds()
		}
	}
	return instant
}

// getStartMs returns the start of the window at index. The window of Origin has the index 0.
func (g Grid) getStartMs(index int64) int64 {
	if g.countsElapsedTime() {
		return cmp.Or(g.Origin, time.UnixMilli(0)).UnixMilli() + index*g.Length.Milliseconds()
	}
	wall := g.getWallOrigin().AddDate(0, int(index)*g.MonthCount, 0)
	wall = time.UnixMilli(wall.UnixMilli() + index*g.Length.Milliseconds()).UTC()
	return FindInstant(wall, g.getLocation()).UnixMilli()
}

// findIndex returns that of the window that holds timeMs.
func (g Grid) findIndex(timeMs int64) int64 {
	index := (timeMs - g.getStartMs(0)) / g.GetUsualLengthMs()
	if g.MonthCount > 0 {
		origin, instant := g.getWallOrigin(), time.UnixMilli(timeMs).UTC()
		index = int64(((instant.Year()-origin.Year())*12 + int(instant.Month()-origin.Month())) / g.MonthCount)
	}
	for g.getStartMs(index) > timeMs {
		index--
	}
	for g.getStartMs(index+1) <= timeMs {
		index++
	}
	return index
}

// Cover returns the start of the first and the end of the last window that overlaps a range, and their number, which
// includes any that a change of the clocks has skipped.
func (g Grid) Cover(fromMs, toMs int64) (startMs, endMs, count int64) {
	first, last := g.findIndex(fromMs), g.findIndex(toMs-1)
	return g.getStartMs(first), g.getStartMs(last + 1), last + 1 - first
}

// Advance returns the end of count windows, the first of which holds timeMs.
func (g Grid) Advance(timeMs, count int64) int64 { return g.getStartMs(g.findIndex(timeMs) + count) }

// ListBoundaries returns the start of each window that overlaps a range, and the end of the last.
func (g Grid) ListBoundaries(fromMs, toMs int64) []int64 {
	first := g.findIndex(fromMs)
	boundaries := make([]int64, g.findIndex(toMs-1)+2-first)
	for index := range boundaries {
		boundaries[index] = g.getStartMs(first + int64(index))
	}
	return slices.Compact(boundaries)
}
