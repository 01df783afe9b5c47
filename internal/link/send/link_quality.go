package send

import "time"

const (
	// A link is impaired if it loses maxLossShare of its bytes, which is well above any random loss that repair is
	// designed for, or if no round trip is under maxRoundTrip, which leaves High no time.
	maxLossShare = 0.35
	maxRoundTrip = 3 * time.Second
	// A window covers at least minWindowTime and minWindowPacketCount packets. impairedWindowCount windows in a row
	// outlast the overflow at the start of a fade.
	minWindowTime        = time.Second
	minWindowPacketCount = 12
	impairedWindowCount  = 3
	// maxRecoveredImpairment is the hysteresis of the return to a link.
	maxRecoveredImpairment = 0.85
	// impairmentMemory is how long a link that is not measured is assumed to stay as it was.
	impairmentMemory = time.Minute
)

// linkQuality detects a link that answers and yet delivers too little, or too late.
type linkQuality struct {
	window qualityWindow
	// validTime is when the link's last test began. Earlier packets belong to its failure.
	validTime time.Duration
	// impairment is that of the last window, which ended at windowTime. From 1 on the link is impaired.
	impairment float64
	windowTime time.Duration
	// impairedCount counts the consecutive windows with such an impairment.
	impairedCount int
}

// qualityWindow describes the packets whose fate became known in a period.
type qualityWindow struct {
	packetCount, totalBytes, lostBytes int
	// minRoundTrip is 0 before the first measurement.
	minRoundTrip time.Duration
}

// recordPacket weighs loss by bytes, because a path can drop just the packets that are large enough for data.
func (q *linkQuality) recordPacket(packet *sentPacket, isLost bool) {
	if packet.sendTime < q.validTime {
		return
	}
	q.window.packetCount++
	q.window.totalBytes += packet.size
	if isLost {
		q.window.lostBytes += packet.size
	}
}

func (q *linkQuality) recordRoundTrip(roundTrip time.Duration) {
	if q.window.minRoundTrip == 0 || roundTrip < q.window.minRoundTrip {
		q.window.minRoundTrip = roundTrip
	}
}

// update ends the window if it is complete.
func (q *linkQuality) update(now time.Duration) {
	if now-q.windowTime >= minWindowTime && q.window.packetCount >= minWindowPacketCount {
		q.endWindow(now)
	}
}

func (q *linkQuality) endWindow(now time.Duration) {
	w := q.window
	q.impairment = max(float64(w.lostBytes)/float64(w.totalBytes)/maxLossShare,
		w.minRoundTrip.Seconds()/maxRoundTrip.Seconds())
	q.window, q.windowTime = qualityWindow{}, now
	if q.impairedCount++; q.impairment < 1 {
		q.impairedCount = 0
	}
}

func (q *linkQuality) canJudgeRecovery() bool { return q.window.packetCount >= minWindowPacketCount/2 }

// judgeRecovery ends the window, and reports whether it shows a link that works.
func (q *linkQuality) judgeRecovery(now time.Duration) bool {
	q.endWindow(now)
	return q.impairment < maxRecoveredImpairment
}

// isWorseThan reports whether the link is impaired, and other is not known to be almost as bad.
func (q *linkQuality) isWorseThan(now time.Duration, other *linkQuality) bool {
	return q.impairedCount >= impairedWindowCount &&
		(now-other.windowTime > impairmentMemory || other.impairment < q.impairment*2/3)
}
