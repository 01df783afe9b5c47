package clock

import "time"

// Era identifies one uninterrupted run of cluster time. Each start of all shore nodes begins a new
// one, because nothing has measured how long they were down, and so does a step. Differences of cluster
// time are durations only within an era. The zero value means that cluster time is unknown.
type Era uint32

// Interval bounds a remote clock: at the local monotonic time At, it read from Lower to Upper.
type Interval struct {
	At, Lower, Upper time.Duration
}

// NewInterval returns the interval of a remote clock whose reading timeMs, truncated to a
// millisecond, was at most maxDelay old at now.
func NewInterval(now time.Duration, timeMs int64, maxDelay time.Duration) Interval {
	lower := time.Duration(timeMs) * time.Millisecond
	return Interval{At: now, Lower: lower, Upper: lower + maxDelay + time.Millisecond}
}

// Extrapolate returns the interval at the monotonic time at, which may precede At.
func (i Interval) Extrapolate(at time.Duration) Interval {
	elapsed := at - i.At
	margin := GetDriftMargin(elapsed)
	return Interval{At: at, Lower: i.Lower + elapsed - margin, Upper: i.Upper + elapsed + margin}
}

// Intersect combines i with a later measurement whose bounds both hold. If the two are disjoint, the
// remote clock has stepped, and measured replaces i.
func (i Interval) Intersect(measured Interval) Interval {
	i = i.Extrapolate(measured.At)
	if i.Lower > measured.Upper || i.Upper < measured.Lower {
		return measured
	}
	return Interval{At: i.At, Lower: max(i.Lower, measured.Lower), Upper: min(i.Upper, measured.Upper)}
}

// CompensateDelay combines i with a later reading of a clock that never decreases, which took an
// unknown time to arrive. A reading below i.Lower was delayed by at least the difference.
func (i Interval) CompensateDelay(received Interval) Interval {
	delay := max(i.Extrapolate(received.At).Lower-received.Lower, 0)
	return Interval{At: received.At, Lower: received.Lower + delay, Upper: received.Upper + delay}
}

// Contains reports whether a clock that reads timeMs agrees with the interval, within Tolerance.
func (i Interval) Contains(timeMs int64) bool {
	return (i.Lower-Tolerance).Milliseconds() <= timeMs && timeMs <= (i.Upper+Tolerance).Milliseconds()
}

// GetMidpointMs returns the best estimate of the remote clock on a symmetric path.
func (i Interval) GetMidpointMs() int64 { return (i.Lower + (i.Upper-i.Lower)/2).Milliseconds() }

// IsFuture reports whether timeMs is more than MaxSkew ahead of a clock that reads at most upperMs.
func IsFuture(timeMs, upperMs int64) bool { return timeMs > upperMs+MaxSkew.Milliseconds() }
