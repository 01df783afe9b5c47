package sparkplug

import (
	"slices"
	"time"
)

// DefaultHostKeepAlive is the MQTT keep-alive of common client libraries.
const DefaultHostKeepAlive = time.Minute

const (
	// willDelay covers the broker's timer, and the delivery of a host's will.
	willDelay = 10 * time.Second
	// checkpointCount checkpoints span the detection time, so a rewind goes at most a quarter further.
	checkpointCount = 5
)

// getDetectionTime returns how long a host can be gone before the publisher hears of it. Sparkplug data has QoS 0 and
// no acknowledgement, so only a message that is older has certainly been delivered.
func getDetectionTime(hostKeepAlive time.Duration) time.Duration {
	return hostKeepAlive*3/2 + willDelay
}

// checkpoint is what had been published of one metric at some time.
type checkpoint struct {
	deliveredMs int64
	missed      []missedRange
}

// takeCheckpoints records every metric's coverage, if that is due at now.
func (n *edgeNode) takeCheckpoints(now time.Time) {
	if !n.hasBackfill || now.Sub(n.checkpointAt) < n.getCheckpointInterval() {
		return
	}
	n.checkpointAt = now
	n.visitCoverages(func(c *coverage) {
		copy(c.checkpoints[:], c.checkpoints[1:])
		c.checkpoints[checkpointCount-1] = checkpoint{c.deliveredMs, slices.Clone(c.missed)}
	})
	n.expireFallback(now)
}

func (n *edgeNode) getCheckpointInterval() time.Duration {
	return n.detectionTime / (checkpointCount - 1)
}

func (n *edgeNode) visitCoverages(visit func(*coverage)) {
	for _, d := range n.devices {
		for c := range d.listCoverages() {
			visit(c)
		}
	}
	for _, coverages := range n.restored {
		for index := range coverages {
			visit(&coverages[index])
		}
	}
}

// rewind follows a sign that the host has lost messages. All that was published since the oldest checkpoint, live or
// historical, counts as missed again from each device's next birth.
func (n *edgeNode) rewind() {
	n.rewindCount++
	n.visitCoverages(func(c *coverage) {
		oldest := c.checkpoints[0]
		c.deliveredMs, c.missed = oldest.deliveredMs, slices.Clone(oldest.missed)
		c.isIncomplete = c.seenMs != c.deliveredMs
		c.resetCheckpoints(oldest)
		c.rewindLateChanges()
	})
}

// getResumeMs returns the time up to which the host has every sample, by the oldest checkpoint.
func (c *coverage) getResumeMs() int64 {
	oldest := c.checkpoints[0]
	if len(oldest.missed) > 0 {
		return oldest.missed[0].afterMs
	}
	return oldest.deliveredMs
}

func (c *coverage) resetCheckpoints(state checkpoint) {
	for index := range c.checkpoints {
		c.checkpoints[index] = state
	}
}
