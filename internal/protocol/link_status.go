package protocol

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

const (
	// DefaultLinkName names the link of a site that has only one.
	DefaultLinkName = "primary"
	// MaxLinkCount limits the links of a site.
	MaxLinkCount = 4
	// MaxLinkBytes keeps sums of byte counts far from overflow.
	MaxLinkBytes = 1 << 56
)

// LinkState is what a gateway does with one of its links.
type LinkState uint8

const (
	// LinkConnecting means that the gateway has just started to use the link, and has had no answer yet.
	LinkConnecting LinkState = iota
	// LinkActive carries the session.
	LinkActive
	// LinkAssisting carries what the active link cannot carry in time.
	LinkAssisting
	// LinkStandby answers probes and carries nothing else.
	LinkStandby
	// LinkRecovering answers, but has not worked well for long enough to be used again.
	LinkRecovering
	// LinkDown does not answer.
	LinkDown
	// LinkExhausted has used up a budget, and carries nothing until the next period.
	LinkExhausted
)

func (s LinkState) String() string {
	return [...]string{"connecting", "active", "assisting", "standby", "recovering", "down", "exhausted"}[s]
}

// LinkStatus is a gateway's report of one link. Bytes count both directions, from the IP header inward.
type LinkStatus struct {
	Name  string
	State LinkState
	// IsMinDelayRefuted means that a round trip was shorter than twice the link's declared least delay.
	IsMinDelayRefuted bool
	// CapacityKbps is this gateway's share of the estimated capacity, and ByteRate its recent bytes per second.
	CapacityKbps, ByteRate uint64
	// SessionBytes counts this gateway's bytes in its session. On a link with a budget it runs a few seconds ahead.
	SessionBytes uint64
	// DailyBudget and MonthlyBudget are in bytes. 0 means no limit.
	DailyBudget, MonthlyBudget uint64
	// Usage covers all gateways. The link's end on shore replaces the gateway's estimate by the site's total.
	Usage LinkUsage
}

// HasBudget reports whether the link's bytes are limited.
func (s *LinkStatus) HasBudget() bool { return s.DailyBudget > 0 || s.MonthlyBudget > 0 }

func (s *LinkStatus) listCounters() []*uint64 {
	return []*uint64{&s.CapacityKbps, &s.ByteRate, &s.SessionBytes, &s.DailyBudget, &s.MonthlyBudget}
}

func appendLinkStatuses(dst []byte, links []LinkStatus) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(links)))
	for _, status := range links {
		dst = wire.AppendBool(append(wire.AppendString(dst, status.Name), byte(status.State)), status.IsMinDelayRefuted)
		for _, counter := range status.listCounters() {
			dst = binary.AppendUvarint(dst, *counter)
		}
		dst = status.Usage.Append(dst)
	}
	return dst
}

func readLinkStatuses(reader *wire.Reader) (links []LinkStatus) {
	for range reader.ReadUvarintMax(MaxLinkCount) {
		status := LinkStatus{
			Name: reader.ReadString(), State: LinkState(reader.ReadUvarintMax(uint64(LinkExhausted))),
			IsMinDelayRefuted: reader.ReadBool(),
		}
		for _, counter := range status.listCounters() {
			*counter = reader.ReadUvarintMax(MaxLinkBytes)
		}
		status.Usage = ReadLinkUsage(reader)
		links = append(links, status)
	}
	return links
}
