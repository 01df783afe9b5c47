package gateway

import (
	"log/slog"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
)

// linkLog holds the conditions of the link as they were last logged.
type linkLog struct {
	// mtuDeficit is link.MaxMTU minus the path MTU.
	mtuDeficit int
	isStalled  bool
}

// update logs what has changed since its last call.
func (l *linkLog) update(logger *slog.Logger, sender *send.Sender) {
	if mtu, isFinal := sender.GetMTU(); isFinal && link.MaxMTU-mtu != l.mtuDeficit {
		l.mtuDeficit = link.MaxMTU - mtu
		if l.mtuDeficit > 0 {
			logger.Warn("the path to shore drops large packets; sending smaller ones", "mtu_bytes", mtu)
		} else {
			logger.Info("the path to shore carries packets of the full size", "mtu_bytes", mtu)
		}
	}
	if isStalled := sender.IsStalled(); isStalled != l.isStalled {
		l.isStalled = isStalled
		if isStalled {
			logger.Error("the link is stalled: replicas answer, but save nothing", "timeout", send.StallTimeout)
		} else {
			logger.Info("the link's stall has ended")
		}
	}
}
