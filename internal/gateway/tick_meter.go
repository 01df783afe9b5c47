package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

// tickMeterTickCount is the number of ticks that tickMeter averages.
const tickMeterTickCount = 4

// tickMeter measures the share of the link's rate that the pacer cannot make up for after late ticks.
type tickMeter struct {
	tickTime    time.Duration
	unusedShare float64
}

func (m *tickMeter) recordTick(now time.Duration) {
	unusedShare := 1 - link.MaxBurstTime.Seconds()/max(now-m.tickTime, link.MaxBurstTime).Seconds()
	m.unusedShare += (unusedShare - m.unusedShare) / tickMeterTickCount
	m.tickTime = now
}
