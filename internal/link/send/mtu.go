package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// mtuState is a state of RFC 8899, section 5.2. The DTLS handshake is the confirmation of the base size.
type mtuState uint8

const (
	// mtuSearching probes sizes between confirmedSize and failedSize.
	mtuSearching mtuState = iota
	// mtuSearchComplete keeps confirmedSize until raiseTime or a black hole.
	mtuSearchComplete
)

const (
	// maxProbeCount is MAX_PROBES of RFC 8899: the losses that rule a size out.
	maxProbeCount = 3
	// mtuRaiseInterval is PMTU_RAISE_TIMER of RFC 8899.
	mtuRaiseInterval = 10 * time.Minute
	// mtuResolution ends a search. 16 more bytes per packet would save under 0.3% of the link.
	mtuResolution = 16
	// blackHoleEpisodeCount consecutive losses of large packets, each followed by a small packet that
	// arrives, mean a black hole. At 20% random loss that is chance once in 600 such packets, and a wrong
	// verdict costs one round trip at the base size.
	blackHoleEpisodeCount = 4
)

// mtuDiscovery finds the largest packet that the link carries, by packetization layer path MTU
// discovery (RFC 8899). Sizes exclude link.PacketOverhead. One size serves all replicas, so that any
// block can go to any of them; a path with a smaller MTU is detected once it is the primary.
type mtuDiscovery struct {
	state mtuState
	// confirmedSize has arrived, and limits every packet but a probe. failedSize is taken not to arrive.
	confirmedSize, failedSize int
	// probeSize has been lost probeCount times. isProbeInFlight means that one more try awaits its result.
	probeSize, probeCount int
	isProbeInFlight       bool
	raiseTime             time.Duration

	// lostSizes holds a size for each episode of loss since a packet of at least that size arrived.
	// witnessTime is when the small packet of the last episode was sent.
	lostSizes   []int
	witnessTime time.Duration
	// pendingLostSize is the smallest size above the base that was sent after witnessTime and lost, or 0.
	pendingLostSize int
}

func newMTUDiscovery() mtuDiscovery {
	m := mtuDiscovery{confirmedSize: link.BasePacketSize}
	m.becomeSearching(link.MaxPacketSize)
	return m
}

// becomeSearching tries firstSize, the likely result, before it bisects.
func (m *mtuDiscovery) becomeSearching(firstSize int) {
	*m = mtuDiscovery{
		state: mtuSearching, confirmedSize: m.confirmedSize, failedSize: firstSize + 1, probeSize: firstSize,
	}
}

// advanceSearch follows a change of confirmedSize or failedSize.
func (m *mtuDiscovery) advanceSearch(now time.Duration) {
	m.probeSize, m.probeCount = (m.confirmedSize+m.failedSize)/2, 0
	if m.failedSize-m.confirmedSize <= mtuResolution {
		m.state, m.raiseTime = mtuSearchComplete, now+mtuRaiseInterval
	}
}

// takeProbeSize returns the size of the probe that is due, or 0.
func (m *mtuDiscovery) takeProbeSize(now time.Duration) int {
	if m.state == mtuSearchComplete && now >= m.raiseTime && m.confirmedSize < link.MaxPacketSize {
		m.becomeSearching(link.MaxPacketSize)
	}
	if m.state != mtuSearching || m.isProbeInFlight {
		return 0
	}
	m.isProbeInFlight = true
	return m.probeSize
}

// packetFate is what became of a packet.
type packetFate uint8

const (
	fateReceived packetFate = iota
	// fateLost means that a later packet arrived on the same path.
	fateLost
	// fateUnknown means that the path went silent or its connection ended.
	fateUnknown
)

// recordProbe takes the result of a probe of size.
func (m *mtuDiscovery) recordProbe(now time.Duration, size int, fate packetFate) {
	if m.state != mtuSearching || size != m.probeSize {
		return
	}
	m.isProbeInFlight = false
	switch fate {
	case fateReceived:
		m.confirmedSize = size
		m.advanceSearch(now)
	case fateLost:
		m.probeCount++
		if m.probeCount == maxProbeCount {
			m.failedSize = size
			m.advanceSearch(now)
		}
	case fateUnknown:
	}
}

// recordLoss takes a lost packet other than a probe.
func (m *mtuDiscovery) recordLoss(sendTime time.Duration, size int) {
	isRelevant := size > link.BasePacketSize && size <= m.confirmedSize && sendTime > m.witnessTime
	if isRelevant && (m.pendingLostSize == 0 || size < m.pendingLostSize) {
		m.pendingLostSize = size
	}
}

// recordArrival takes a received packet, after the losses that preceded it on its path. It reports whether it
// has detected a black hole.
func (m *mtuDiscovery) recordArrival(sendTime time.Duration, size int) bool {
	if m.pendingLostSize > 0 {
		m.lostSizes = append(m.lostSizes, m.pendingLostSize)
		m.pendingLostSize, m.witnessTime = 0, sendTime
	}
	m.lostSizes = slices.DeleteFunc(m.lostSizes, func(lostSize int) bool { return lostSize <= size })
	if len(m.lostSizes) < blackHoleEpisodeCount {
		return false
	}
	previousSize := m.confirmedSize
	m.confirmedSize = link.BasePacketSize
	m.becomeSearching(previousSize)
	return true
}
