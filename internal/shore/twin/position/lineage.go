package position

import (
	"encoding/binary"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// lineage is a sequence of starts of one installation, each of which continued the spool of the one before.
type lineage struct {
	installationID uint64
	firstCount     uint64
	// recent holds its last starts that registrations have named, the newest last.
	recent []protocol.Boot
}

// Lineages numbers the spools that have held a device name, in the order in which they registered. A replaced spool
// that returns and a spool that was rolled back each get a new number, so new rows always follow all earlier ones.
type Lineages []lineage

// AddBoot returns the Position.Lineage of a start that has become the owner of the name.
func (l *Lineages) AddBoot(register *protocol.Register) uint32 {
	boots := append(slices.Clone(register.EarlierBoots),
		protocol.Boot{Count: register.BootCount, Nonce: register.BootNonce})
	next := lineage{installationID: register.InstallationID, firstCount: register.BootCount}
	if count := len(*l); count > 0 && (*l)[count-1].installationID == next.installationID {
		present := &(*l)[count-1]
		newest := present.recent[len(present.recent)-1]
		// A paused gateway can deliver the registration of an earlier start late.
		if slices.Contains(present.recent, boots[len(boots)-1]) {
			return uint32(count)
		}
		// boots can omit starts after its first, so only a listed start shows that the spool continues newest.
		if newest.Count < boots[0].Count || slices.Contains(boots, newest) {
			present.addBoots(boots)
			return uint32(count)
		}
		// The disk was rolled back to the first of boots, or to a later one that shore knows of.
		for index, boot := range register.EarlierBoots {
			if index == 0 || slices.Contains(present.recent, boot) {
				next.firstCount = boot.Count + 1
			}
		}
	}
	next.addBoots(boots)
	*l = append(*l, next)
	return uint32(len(*l))
}

func (l *lineage) addBoots(boots []protocol.Boot) {
	l.recent = slices.DeleteFunc(l.recent, func(boot protocol.Boot) bool { return boot.Count >= boots[0].Count })
	l.recent = append(l.recent, boots...)
	l.recent = l.recent[max(len(l.recent)-protocol.MaxEarlierBootCount, 0):]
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
		dst = protocol.AppendBoots(dst, entry.recent)
	}
	return dst
}

// ReadLineages reads what Lineages.Append wrote.
func ReadLineages(reader *wire.Reader) (l Lineages) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		next := lineage{
			firstCount: reader.ReadUvarint(), installationID: reader.ReadUint64(), recent: protocol.ReadBoots(reader),
		}
		if len(next.recent) == 0 {
			reader.Fail(errors.New("a lineage has no start"))
		}
		l = append(l, next)
	}
	return l
}
