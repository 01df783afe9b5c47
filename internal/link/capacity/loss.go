package capacity

import "time"

// packetCounts describes the packets of an interval whose fate is known.
type packetCounts struct {
	// The bytes are those of all paths.
	receivedBytes, lostBytes int
	// The counts are those of the primary path. A run is a sequence of consecutive losses.
	packetCount, lostCount, runCount int
}

func (c *packetCounts) add(other packetCounts) {
	c.receivedBytes += other.receivedBytes
	c.lostBytes += other.lostBytes
	c.packetCount += other.packetCount
	c.lostCount += other.lostCount
	c.runCount += other.runCount
}

// getReceivedShare returns the share of the bytes that arrived.
func (c *packetCounts) getReceivedShare() float64 {
	if c.lostBytes == 0 {
		return 1
	}
	return float64(c.receivedBytes) / float64(c.receivedBytes+c.lostBytes)
}

const (
	// lossMemoryRuns is the number of runs that the loss rate averages, which gives it an error of a fifth.
	lossMemoryRuns = 25
	// maxLossMemory, in packets, limits that on a link that loses almost nothing.
	maxLossMemory = 2500
)

// Loss describes the random loss of the link: what it drops while it is not saturated.
type Loss struct {
	// rate is the share of packets that are lost.
	rate float64
	// burstTime is the mean time from the first to the last loss of a run.
	burstTime time.Duration
	// furtherCount is the mean number of losses that follow the first of a run.
	furtherCount float64
	// runRate is the number of runs per packet, and weight the number of packets that both rates average.
	runRate, weight float64
}

// newLoss assumes the 1% of the link's specification, with the weight of one loss.
func newLoss() Loss { return Loss{rate: 0.01, runRate: 0.01, weight: 100} }

func (l *Loss) addPacket(packet Packet) {
	var lostCount, runCount float64
	if packet.IsLost {
		lostCount = 1
		if packet.RunTime == 0 {
			runCount = 1
			l.burstTime -= l.burstTime / lossMemoryRuns
			l.furtherCount -= l.furtherCount / lossMemoryRuns
		} else {
			l.furtherCount += 1.0 / lossMemoryRuns
		}
		l.burstTime += packet.RunTime / lossMemoryRuns
	}
	l.weight = min(l.weight+1, lossMemoryRuns/l.runRate, maxLossMemory)
	l.rate += (lostCount - l.rate) / l.weight
	l.runRate += (runCount - l.runRate) / l.weight
}

// replace forgets the past after a step of the random loss, which counts shows.
func (l *Loss) replace(counts packetCounts) {
	l.weight = float64(counts.packetCount)
	l.rate, l.runRate = float64(counts.lostCount)/l.weight, float64(counts.runCount)/l.weight
}

// getCrossedShare returns the share of counts that passed the bottleneck, if its queue dropped all that
// the random loss does not explain.
func (l *Loss) getCrossedShare(counts packetCounts) float64 {
	return min(counts.getReceivedShare()/(1-min(l.rate, maxRandomLoss)), 1)
}

// isExceeded reports whether counts has minRuns more runs than three times those that l predicts.
func (l *Loss) isExceeded(counts packetCounts, minRuns int) bool {
	return float64(counts.runCount-minRuns) >= 3*l.runRate*float64(counts.packetCount)
}

// lossWatch detects a lasting rise of the loss by a cumulative sum of its runs beyond the expected ones.
type lossWatch struct {
	// start is the last point at which excessRuns was 0, and counts describes the packets since.
	start      point
	counts     packetCounts
	excessRuns float64
}

// addPoint reports whether the loss has risen. The counts of added must be final.
func (w *lossWatch) addPoint(added point) bool {
	allowedRate := min(max(2*w.start.loss.runRate, minOverflow), maxRandomLoss*(1-maxRandomLoss))
	w.excessRuns += float64(added.counts.runCount) - allowedRate*float64(added.counts.packetCount)
	w.counts.add(added.counts)
	if w.excessRuns <= 0 || w.start.sendTime == 0 {
		*w = lossWatch{start: added}
	}
	return w.excessRuns >= testRunCount
}
