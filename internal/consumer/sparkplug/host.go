package sparkplug

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// DefaultHostStartTimeout allows for a host that an operator has to start after a crash.
const DefaultHostStartTimeout = 24 * time.Hour

// primaryHost follows the STATE messages of the primary host application on one connection.
type primaryHost struct {
	isOnline bool
	// timestampMs is the newest timestamp received. A host's will repeats that of its online message.
	timestampMs int64
}

// applyState ignores a message from an earlier session of the host.
func (h *primaryHost) applyState(message []byte) error {
	var state struct {
		Online    *bool  `json:"online"`
		Timestamp *int64 `json:"timestamp"`
	}
	if err := json.Unmarshal(message, &state); err != nil {
		return fmt.Errorf("STATE is not the JSON object of Sparkplug 3.0: %w", err)
	}
	if state.Online == nil || state.Timestamp == nil {
		return errors.New(`STATE lacks "online" or "timestamp"`)
	}
	if *state.Timestamp >= h.timestampMs {
		h.isOnline, h.timestampMs = *state.Online, *state.Timestamp
	}
	return nil
}

// hostSession is what the node knows of the primary host across connections and restarts.
//
// A broker that has crashed can restore a retained online STATE, and never publishes the will of that session. Such
// a STATE therefore leaves the session unconfirmed: if the next news is of another session, the host can have been
// absent all the time.
type hostSession struct {
	// TimestampMs identifies the session.
	TimestampMs int64 `json:"timestampMs"`
	// UnconfirmedAt is the time of the newest retained online STATE, and is zero for a confirmed session.
	UnconfirmedAt time.Time `json:"unconfirmedAt,omitzero"`
	// FallbackAt is when the newer element of each coverage.fallbackMs was set.
	FallbackAt time.Time `json:"fallbackAt,omitzero"`
}

// applyHostState handles a STATE message that has changed host.
func (n *edgeNode) applyHostState(host primaryHost, isRetained bool, now time.Time) {
	if host.timestampMs != n.host.TimestampMs {
		if !n.host.UnconfirmedAt.IsZero() {
			n.visitCoverages(func(c *coverage) { c.resetCheckpoints(checkpoint{deliveredMs: c.fallbackMs[0]}) })
		}
		n.host = hostSession{TimestampMs: host.timestampMs}
		n.rewind()
		// A broker need not publish the will of a host that reconnects within its keep-alive.
		if n.broker != nil && host.isOnline {
			n.logger.Info("the primary host has reconnected")
			n.publishBirths()
		}
	}
	if !host.isOnline || !isRetained {
		n.host.UnconfirmedAt = time.Time{}
		return
	}
	if n.host.UnconfirmedAt.IsZero() {
		n.host.FallbackAt = now
		n.visitCoverages(func(c *coverage) { c.fallbackMs = [2]int64{c.getResumeMs(), c.getResumeMs()} })
	}
	n.host.UnconfirmedAt = now
}

// expireFallback confirms a session after hostStartTimeout. If reconnections keep it unconfirmed, the fallback
// advances, so that it is at most two such periods old.
func (n *edgeNode) expireFallback(now time.Time) {
	switch {
	case now.Sub(n.host.UnconfirmedAt) >= n.hostStartTimeout:
		n.host.UnconfirmedAt = time.Time{}
	case now.Sub(n.host.FallbackAt) >= n.hostStartTimeout:
		n.host.FallbackAt = now
		n.visitCoverages(func(c *coverage) { c.fallbackMs = [2]int64{c.fallbackMs[1], c.getResumeMs()} })
	}
}
