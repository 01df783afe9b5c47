package gateway

import (
	"log/slog"
	"slices"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
)

// linkLog holds the conditions of the link as they were last logged.
type linkLog struct {
	// mtuDeficit is link.MaxMTU minus the path MTU.
	mtuDeficit int
	isStalled  bool
	links      []protocol.LinkStatus
}

// updateStates logs the links whose state differs from that in the last list. A site's only link has the log of IsUp.
func (l *linkLog) updateStates(logger *slog.Logger, links []protocol.LinkStatus) {
	for _, status := range links {
		var previous protocol.LinkStatus
		if index := slices.IndexFunc(l.links, func(old protocol.LinkStatus) bool {
			return old.Name == status.Name
		}); index >= 0 {
			previous = l.links[index]
		}
		if status.IsMinDelayRefuted && !previous.IsMinDelayRefuted {
			logger.Warn("a round trip took less than twice min_delay, which is ignored", "link", status.Name)
		}
		switch {
		case status.State == previous.State:
		case status.State == protocol.LinkExhausted:
			logger.Error("a link has used up its budget", "link", status.Name, "day_bytes", status.Usage.DayBytes,
				"month_bytes", status.Usage.MonthBytes)
		case len(links) > 1:
			logger.Info("a link changed its state", "link", status.Name, "state", status.State.String())
		}
	}
	if links != nil {
		l.links = links
	}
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
