package receive

import (
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
)

// usageLedger holds the bytes of each of a site's links, over all gateways and their restarts. The link that was
// reported last comes last. Receivers read it, so it is replaced, never modified.
type usageLedger []ledgerEntry

type ledgerEntry struct {
	name      string
	hasBudget bool
	usage     protocol.LinkUsage
}

// sessionLinks holds the links of a session's last report. It is replaced, never modified.
type sessionLinks []sessionLink

type sessionLink struct {
	name     string
	isActive bool
	// bytes is the protocol.LinkStatus.SessionBytes that the ledger includes.
	bytes uint64
}

func (s sessionLinks) getBytes(name string) uint64 {
	if index := slices.IndexFunc(s, func(item sessionLink) bool { return item.name == name }); index >= 0 {
		return s[index].bytes
	}
	return 0
}

// getActiveName returns "" unless the session has several links and one of them is active.
func (s sessionLinks) getActiveName() string {
	if index := slices.IndexFunc(s, func(item sessionLink) bool { return item.isActive }); index >= 0 && len(s) > 1 {
		return s[index].name
	}
	return ""
}

// addReport charges the bytes that statuses add to previous, and sets each status's Usage to the new total. A
// gateway's own estimate restores what a rollback of the ledger has lost.
func (l usageLedger) addReport(
	timeMs int64, previous sessionLinks, statuses []protocol.LinkStatus,
) (ledger usageLedger, links sessionLinks) {
	ledger = slices.Clone(l)
	for index := range statuses {
		status := &statuses[index]
		var usage protocol.LinkUsage
		if found := slices.IndexFunc(ledger, func(entry ledgerEntry) bool {
			return entry.name == status.Name
		}); found >= 0 {
			usage = ledger[found].usage
			ledger = slices.Delete(ledger, found, found+1)
		}
		addedBytes := max(int64(status.SessionBytes)-int64(previous.getBytes(status.Name)), 0)
		status.Usage = usage.MoveTo(timeMs).Add(addedBytes).Merge(status.Usage)
		ledger = append(ledger, ledgerEntry{status.Name, status.HasBudget(), status.Usage})
		isActive := status.State == protocol.LinkActive
		links = append(links, sessionLink{status.Name, isActive, status.SessionBytes})
	}
	return ledger[max(len(ledger)-link.MaxUsageCount, 0):], links
}

// listBudgetUsage returns link.Ack.Usage for a session. One without links may be about to report a new budget.
func (l usageLedger) listBudgetUsage(links sessionLinks) (list []link.BudgetUsage) {
	for _, entry := range l {
		isReported := slices.ContainsFunc(links, func(item sessionLink) bool { return item.name == entry.name })
		if len(links) == 0 || entry.hasBudget && isReported {
			list = append(list, link.BudgetUsage{
				NameHash: link.HashName(entry.name), Total: entry.usage, SessionBytes: links.getBytes(entry.name),
			})
		}
	}
	return list
}

func (l usageLedger) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(l)))
	for _, entry := range l {
		dst = entry.usage.Append(wire.AppendBool(wire.AppendString(dst, entry.name), entry.hasBudget))
	}
	return dst
}

func readUsageLedger(reader *wire.Reader) (ledger usageLedger) {
	for range reader.ReadUvarintMax(link.MaxUsageCount) {
		ledger = append(ledger, ledgerEntry{reader.ReadString(), reader.ReadBool(), protocol.ReadLinkUsage(reader)})
	}
	return ledger
}

func (s sessionLinks) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	for _, item := range s {
		dst = binary.AppendUvarint(wire.AppendBool(wire.AppendString(dst, item.name), item.isActive), item.bytes)
	}
	return dst
}

func readSessionLinks(reader *wire.Reader) (links sessionLinks) {
	for range reader.ReadUvarintMax(protocol.MaxLinkCount) {
		links = append(links,
			sessionLink{reader.ReadString(), reader.ReadBool(), reader.ReadUvarintMax(protocol.MaxLinkBytes)})
	}
	return links
}
