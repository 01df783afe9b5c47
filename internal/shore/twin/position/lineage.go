package position

import (
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// lineage is a sequence of starts of one installation, each of which continued the spool of the one before.
type lineage struct {
	installationID uint64
	// firstCount is the count of its first start. newest is the last one that registered.
	firstCount uint64
	newest     protocol.Boot
}

// Lineages numbers the spools that have held a device name, in the order in which they registered. A replaced spool
// that returns and a spool that was rolled back each get a new number, so new rows always follow all earlier ones.
type Lineages []lineage

// AddBoot returns the Position.Lineage of a start that has become the owner of the name.
func (l *Lineages) AddBoot(register *protocol.Register) uint32 {
	boot := protocol.Boot{Count: register.BootCount, Nonce: register.BootNonce}
	next := lineage{installationID: register.InstallationID, firstCount: boot.Count, newest: boot}
	if count := len(*l); count > 0 && (*l)[count-1].installationID == next.installationID {
		present := &(*l)[count-1]
		isRival := func(other protocol.Boot) bool { return other.Count == present.newest.Count && other != present.newest }
		if present.newest.Count <= boot.Count && !isRival(boot) && !slices.ContainsFunc(register.EarlierBoots, isRival) {
			present.newest = boot
			return uint32(count)
		}
		// The starts after the last accepted one can have followed the rollback.
		if len(register.EarlierBoots) > 0 {
			next.firstCount = register.EarlierBoots[0].Count + 1
		}
	}
	*l = append(*l, next)
	return uint32(len(*l))
}

// GetFirstBootCount returns the count of the first start that registered. l must not be empty.
func (l Lineages) GetFirstBootCount() uint64 { return l[0].firstCount }

// Locate returns the position of a row in the spool of lineage number, which is at most len(l). A start from before
// that lineage belongs to the installation's earlier one, if there is any.
func (l Lineages) Locate(number uint32, bootCount, index uint64) Position {
	for earlier := int(number) - 1; earlier > 0 && bootCount < l[number-1].firstCount; earlier-- {
		if l[earlier-1].installationID == l[number-1].installationID {
			number = uint32(earlier)
		}
	}
	return Position{Lineage: number, BootCount: bootCount, Index: index}
}

// Append appends the encoding that ReadLineages reads.
func (l Lineages) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(l)))
	for _, entry := range l {
		dst = wire.AppendUint64(binary.AppendUvarint(dst, entry.firstCount), entry.installationID)
		dst = binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, entry.newest.Count), entry.newest.Nonce)
	}
	return dst
}

// ReadLineages reads what Lineages.Append wrote.
func ReadLineages(reader *wire.Reader) (l Lineages) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		l = append(l, lineage{
			firstCount: reader.ReadUvarint(), installationID: reader.ReadUint64(),
			newest: protocol.Boot{Count: reader.ReadUvarint(), Nonce: reader.ReadUint32()},
		})
	}
	return l
}
