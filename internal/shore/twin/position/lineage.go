package position

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// Boot identifies one start of a device.
type Boot struct {
	InstallationID, Count uint64
	// Nonce is random. It tells two starts with one Count apart, which a rollback of the disk produces.
	Nonce uint32
}

// lineage is a sequence of starts of one installation with ascending counts.
type lineage struct {
	// firstCount is the count of its first start that registered, and newest the last one.
	firstCount uint64
	newest     Boot
}

// Lineages numbers the spools that have held a device name, in the order in which they registered. A replaced spool
// that returns and a spool that was rolled back each get a new number, so new rows always follow all earlier ones.
type Lineages []lineage

// AddBoot returns the Position.Lineage of a start that has become the owner of the name.
func (l *Lineages) AddBoot(boot Boot) uint32 {
	if count := len(*l); count > 0 {
		present := &(*l)[count-1]
		if present.newest == boot ||
			present.newest.InstallationID == boot.InstallationID && present.newest.Count < boot.Count {
			present.newest = boot
			return uint32(count)
		}
	}
	*l = append(*l, lineage{firstCount: boot.Count, newest: boot})
	return uint32(len(*l))
}

// Locate returns the position of a row in the spool of lineage number, which is at most len(l). A start from before
// that lineage belongs to the installation's earlier one, if there is any.
func (l Lineages) Locate(number uint32, bootCount, index uint64) Position {
	for earlier := int(number) - 1; earlier > 0 && bootCount < l[number-1].firstCount; earlier-- {
		if l[earlier-1].newest.InstallationID == l[number-1].newest.InstallationID {
			number = uint32(earlier)
		}
	}
	return Position{Lineage: number, BootCount: bootCount, Index: index}
}

// Append appends the encoding that ReadLineages reads.
func (l Lineages) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(l)))
	for _, entry := range l {
		dst = wire.AppendUint64(binary.AppendUvarint(dst, entry.firstCount), entry.newest.InstallationID)
		dst = binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, entry.newest.Count), entry.newest.Nonce)
	}
	return dst
}

// ReadLineages reads what Lineages.Append wrote.
func ReadLineages(reader *wire.Reader) (l Lineages) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		l = append(l, lineage{
			firstCount: reader.ReadUvarint(),
			newest:     Boot{InstallationID: reader.ReadUint64(), Count: reader.ReadUvarint(), Nonce: reader.ReadUint32()},
		})
	}
	return l
}
