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

func newLimits(width int, getInterval func(column int) interval) (result limits) {
	for column := range width {
		if next, last := getInterval(column), len(result)-1; last >= 0 && result[last].interval == next {
			result[last].end++
		} else {
			result = append(result, columnLimit{column + 1, next})
		}
	}
	return result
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
