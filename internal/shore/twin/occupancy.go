package twin

import (
	"sync"
	"time"
)

// occupancyMeter measures the use of a Scheduler's slots. It is safe for concurrent use. Each now is a monotonic time.
type occupancyMeter struct {
	slotCount int
	mutex     sync.Mutex
	// userCount goroutines hold a slot or wait for one.
	userCount int
	// usedTime is the sum over the slots, from startTime until updateTime.
	usedTime, startTime, updateTime time.Duration
}

func (m *occupancyMeter) addUsers(now time.Duration, count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceTo(now)
	m.userCount += count
}

// advanceTo requires the mutex. now can precede that of a caller who took it first.
func (m *occupancyMeter) advanceTo(now time.Duration) {
	if now > m.updateTime {
		m.usedTime += (now - m.updateTime) * time.Duration(min(m.userCount, m.slotCount))
		m.updateTime = now
	}
}

func (m *occupancyMeter) takeShare(now time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceTo(now)
	share := float64(m.usedTime) / float64(max(m.updateTime-m.startTime, 1)*time.Duration(m.slotCount))
	m.usedTime, m.startTime = 0, m.updateTime
	return share
}

// CountUncontendedSlots returns the number of slots, or 0 while a site waits for one.
func (s *Scheduler) CountUncontendedSlots() int {
	m := &s.occupancy
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.userCount > m.slotCount {
		return 0
	}
	return m.slotCount
}
