package capacity

import "time"

// minimumWindow lets a base delay follow clock drift and a change of route.
const minimumWindow = 10 * time.Second

// WindowedMinimum tracks the minimum of the last one to two windows. The zero value is ready to use.
type WindowedMinimum struct {
	current, previous time.Duration
	rotateTime        time.Duration
	hasValue          bool
}

// Record takes a value. window must be the same in every call.
func (m *WindowedMinimum) Record(now, value, window time.Duration) {
	if !m.hasValue {
		*m = WindowedMinimum{current: value, previous: value, rotateTime: now, hasValue: true}
	} else if now-m.rotateTime > window {
		*m = WindowedMinimum{current: value, previous: m.current, rotateTime: now, hasValue: true}
	}
	m.current = min(m.current, value)
}

// GetExcess records value and returns its excess over the minimum of the last 10 to 20 s.
func (m *WindowedMinimum) GetExcess(now, value time.Duration) time.Duration {
	m.Record(now, value, minimumWindow)
	return value - m.GetValue()
}

// GetValue returns the minimum, or 0 before the first value.
func (m *WindowedMinimum) GetValue() time.Duration { return min(m.current, m.previous) }
