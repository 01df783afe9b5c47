package gateway

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	// keepaliveMemory is the time constant of a keepaliveMeter. It spans several keepalives of a device with High.
	keepaliveMemory = 5 * time.Second
	// maxKeepaliveShare leaves the rest of the link to the allocator, because High precedes keepalives.
	maxKeepaliveShare = 0.5
)

// keepalivePayload is that of every keepalive.
var keepalivePayload = new(protocol.Keepalive).Append(nil)

// keepaliveMeter measures the keepalives of idle devices, which no lane reports and no step reduces.
type keepaliveMeter struct {
	// rate is in bytes per second, as of updateTime.
	rate       float64
	updateTime time.Duration
}

func (m *keepaliveMeter) getRate(now time.Duration) float64 {
	return m.rate * math.Exp((m.updateTime-now).Seconds()/keepaliveMemory.Seconds())
}

// recordKeepalive counts twice the usual entry in a block's table, since its handle has no neighbors.
func (m *keepaliveMeter) recordKeepalive(now time.Duration) {
	size := float64(len(keepalivePayload) + 2*send.ChunkOverhead)
	m.rate, m.updateTime = m.getRate(now)+size/keepaliveMemory.Seconds(), now
}

// getLaneRate returns the part of payloadRate that keepalives leave.
func (m *keepaliveMeter) getLaneRate(now time.Duration, payloadRate float64) float64 {
	return payloadRate - min(m.getRate(now), maxKeepaliveShare*payloadRate)
}
