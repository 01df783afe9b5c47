package ledger

import (
	"math"
	"sort"
)

// interval holds the times after afterMs and before beforeMs. afterMs is 0 if no lower limit is known.
type interval struct{ afterMs, beforeMs int64 }

// unlimited is the interval of a channel about which no frame has said anything.
var unlimited = interval{beforeMs: math.MaxInt64}

func (i interval) isEmpty() bool { return i.beforeMs-1 <= i.afterMs }

// join returns the shortest interval that includes i and other.
func (i interval) join(other interval) interval {
	switch {
	case i.isEmpty():
		return other
	case other.isEmpty():
		return i
	}
	return interval{min(i.afterMs, other.afterMs), max(i.beforeMs, other.beforeMs)}
}

// limits holds an interval for each column of a lane. It is run-length encoded, since most lanes sample all channels at
// once, and is never modified in place. The columns beyond the last element are unlimited.
type limits []columnLimit

// columnLimit is the interval of the columns from the previous element's end up to end.
type columnLimit struct {
	end int
	interval
}

// mapColumns returns limits of width columns, each with the result of getInterval for its interval in l.
func (l limits) mapColumns(width int, getInterval func(column int, limit interval) interval) limits {
	result := make(limits, 0, max(len(l), 1))
	for column := range width {
		for len(l) > 0 && l[0].end <= column {
			l = l[1:]
		}
		limit := unlimited
		if len(l) > 0 {
			limit = l[0].interval
		}
		result = result.extend(column+1, getInterval(column, limit))
	}
	return result
}

// extend gives next to the columns from l's width up to end.
func (l limits) extend(end int, next interval) limits {
	if last := len(l) - 1; last >= 0 && l[last].interval == next {
		l[last].end = end
		return l
	}
	return append(l, columnLimit{end, next})
}

func (l limits) get(column int) interval {
	if index := sort.Search(len(l), func(index int) bool { return l[index].end > column }); index < len(l) {
		return l[index].interval
	}
	return unlimited
}

func (l limits) getWidth() int {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].end
}

// getNewestMs returns the greatest afterMs, or 0.
func (l limits) getNewestMs() (newestMs int64) {
	for _, limit := range l {
		newestMs = max(newestMs, limit.afterMs)
	}
	return newestMs
}

// endsBy reports whether l has columns, and none has a time from timeMs on.
func (l limits) endsBy(timeMs int64) bool {
	for _, limit := range l {
		if limit.beforeMs > timeMs {
			return false
		}
	}
	return len(l) > 0
}
