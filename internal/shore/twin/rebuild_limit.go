package twin

import "sync"

// A replica rebuilds at most maxFruitlessRebuildCount decoders in vain in each period of uptime. That is more than the
// lanes of a few devices. A block counts as at most maxBlockRebuildCount, since one device can fail it. The period
// exceeds the time for which the frames of devices that diverge together keep arriving.
const (
	maxFruitlessRebuildCount = 16
	maxBlockRebuildCount     = 4
	rebuildPeriodMs          = 5000
)

// rebuildLimiter keeps the rebuilds of failed decoders from adding up to a pause of the site. It is no replicated
// state: a replica with intact decoders gets the same results with and without a rebuild. One that trusts a corrupt
// decoder gets another digest than its peers, and copies their state. See journal/decisions/mass-divergence.md.
type rebuildLimiter struct {
	mutex sync.Mutex
	// fruitlessCount counts the decoders since the uptime periodStartMs whose frame has failed after their rebuild too.
	fruitlessCount int
	periodStartMs  int64
}

// isPaused reports whether a frame that fails at uptimeMs counts as its device's fault without a rebuild.
func (l *rebuildLimiter) isPaused(uptimeMs int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isInPeriod(uptimeMs) && l.fruitlessCount >= maxFruitlessRebuildCount
}

func (l *rebuildLimiter) recordFruitless(uptimeMs int64, decoderCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.fruitlessCount == 0 || !l.isInPeriod(uptimeMs) {
		l.fruitlessCount, l.periodStartMs = 0, uptimeMs
	}
	l.fruitlessCount += min(decoderCount, maxBlockRebuildCount)
}

// isInPeriod is false for the earlier uptime of a restored snapshot.
func (l *rebuildLimiter) isInPeriod(uptimeMs int64) bool {
	return l.periodStartMs <= uptimeMs && uptimeMs < l.periodStartMs+rebuildPeriodMs
}
