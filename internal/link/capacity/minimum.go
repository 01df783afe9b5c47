package capacity

import "time"

// minimumWindow lets a path's base delay follow clock drift and a change of route.
const minimumWindow = 10 * time.Second

// WindowedMinimum tracks the minimum of the last one to two windows.
type WindowedMinimum struct {
	current, previous time.Duration
	rotateTime        time.Duration
	hasValue          bool
}

func (m *WindowedMinimum) Record(now, value, window time.Duration) {
	if !m.hasValue {
		*m = WindowedMinimum{value, value, now, true}
	} else if now-m.rotateTime > window {
		m.previous, m.current, m.rotateTime = m.current, value, now
	}
	m.current = min(m.current, value)
}

// GetExcess records value and returns its excess over the minimum of minimumWindow.
func (m *WindowedMinimum) GetExcess(now, value time.Duration) time.Duration {
	m.Record(now, value, minimumWindow)
	return value - m.GetValue()
}

func (m *WindowedMinimum) GetValue() time.Duration { return min(m.current, m.previous) }
