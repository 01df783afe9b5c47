package legacy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// maxBootCount limits the starts that a lineage remembers, at 8 bytes each. The rows of a forgotten start get new
// positions if a rollback brings them back, and never those of other rows.
const maxBootCount = 1 << 16

// lineage is a sequence of starts of one installation, each of which continued the spool of the one before.
type lineage struct {
	installationID uint64
	// The starts before firstCount are those of the earlier lineage with the number parent, unless that is 0.
	firstCount uint64
	parent     uint32
	// boots holds its starts that a registration or a segment has named, ascending by count. It is not empty.
	boots []protocol.Boot
	// usedCounts holds the counts of those that a segment has named.
	usedCounts rangeset.Set
}

// Lineages numbers the spools that have held a device name, in the order in which they registered. A replaced spool
// that returns and a spool that was rolled back each get a new number, so new rows always follow all earlier ones.
//
// A start is identified by its random nonce, and keeps the lineage of its first segment. A lineage grows only by
// descendants of its newest start. So a row has one position, and a position one row.
type Lineages []lineage

// AddBoot returns the Position.Lineage of a start that has become the owner of the name.
func (l *Lineages) AddBoot(register *protocol.Register) uint32 {
	own, number := protocol.Boot{Count: register.BootCount, Nonce: register.BootNonce}, uint32(len(*l))
	boots := append(slices.Clone(register.EarlierBoots), own)
	if number > 0 && (*l)[number-1].installationID == register.InstallationID {
		(*l)[number-1].forgetOmittedBoots(boots)
	}
	if number == 0 || !(*l)[number-1].isContinuedBy(register.InstallationID, boots) {
		next := lineage{installationID: register.InstallationID, firstCount: own.Count}
		// A start lists no others once it was accepted, or if damage has destroyed their records.
		if len(register.EarlierBoots) == 0 {
			next.parent = cmp.Or(l.findBoot(next.installationID, own), l.findInstallation(next.installationID))
		}
		*l, number = append(*l, next), number+1
	}
	// A start that was replaced while it ran continues in the new lineage.
	(*l)[number-1].addBoot(own)
	for _, boot := range register.EarlierBoots {
		l.adoptAncestor(number, boot)
	}
	for _, boot := range register.EarlierBoots {
		if l.findBoot(register.InstallationID, boot) == 0 {
			(*l)[l.Locate(number, boot.Count, 0).Lineage-1].addBoot(boot)
		}
	}
	return number
}

// forgetOmittedBoots forgets the newest starts if they have no segment and boots, which has a start of l, omits
// their counts. The spool may or may not have had them, and no row has their positions.
func (l *lineage) forgetOmittedBoots(boots []protocol.Boot) {
	for slices.ContainsFunc(boots, l.hasBoot) {
		count := l.boots[len(l.boots)-1].Count
		if l.usedCounts.Contains(count) || count > boots[len(boots)-1].Count ||
			slices.ContainsFunc(boots, func(boot protocol.Boot) bool { return boot.Count == count }) {
			return
		}
		l.boots = l.boots[:len(l.boots)-1]
	}
}

// isContinuedBy reports whether the last of boots, which follows the others, is a start of l.
func (l *lineage) isContinuedBy(installationID uint64, boots []protocol.Boot) bool {
	newest := l.boots[len(l.boots)-1]
	// A paused gateway can deliver the registration of an earlier start late. boots can omit starts after its first, so
	// only a listed start shows that the spool continues newest.
	return l.installationID == installationID &&
		(l.hasBoot(boots[len(boots)-1]) || newest.Count < boots[0].Count || slices.Contains(boots, newest))
}

func (l *lineage) findCount(count uint64) (index int, found bool) {
	return slices.BinarySearchFunc(l.boots, count, func(boot protocol.Boot, count uint64) int {
		return cmp.Compare(boot.Count, count)
	})
}

func (l *lineage) hasBoot(boot protocol.Boot) bool {
	index, found := l.findCount(boot.Count)
	return found && l.boots[index] == boot
}

func (l *lineage) addBoot(boot protocol.Boot) {
	if index, found := l.findCount(boot.Count); !found {
		l.boots = slices.Insert(l.boots, index, boot)
		l.boots = l.boots[max(len(l.boots)-maxBootCount, 0):]
		l.usedCounts.Remove(rangeset.Range{End: l.boots[0].Count})
	}
}

// findNewest returns the number of the newest lineage for which isMatch holds, or 0.
func (l Lineages) findNewest(isMatch func(*lineage) bool) uint32 {
	for index := range slices.Backward(l) {
		if isMatch(&l[index]) {
			return uint32(index + 1)
		}
	}
	return 0
}

func (l Lineages) findInstallation(installationID uint64) uint32 {
	return l.findNewest(func(other *lineage) bool { return other.installationID == installationID })
}

// findBoot returns the newest lineage in which boot has a segment, or else the newest that has it, or 0.
func (l Lineages) findBoot(installationID uint64, boot protocol.Boot) uint32 {
	hasBoot := func(other *lineage) bool { return other.installationID == installationID && other.hasBoot(boot) }
	hasSegment := func(other *lineage) bool { return hasBoot(other) && other.usedCounts.Contains(boot.Count) }
	return cmp.Or(l.findNewest(hasSegment), l.findNewest(hasBoot))
}

// adoptAncestor records that the spool of lineage number has had boot.
func (l Lineages) adoptAncestor(number uint32, boot protocol.Boot) {
	child := &l[number-1]
	known := l[:number].findBoot(child.installationID, boot)
	if known != 0 && known < number && (child.parent == 0 || boot.Count >= child.firstCount) {
		child.parent, child.firstCount = known, boot.Count+1
	}
}

// LocateBoot returns the position of index 0 of the start of a segment from the spool of lineage number. All later
// segments of that start get the same one.
func (l Lineages) LocateBoot(number uint32, boot protocol.Boot) position.Position {
	known := l[:number].findBoot(l[number-1].installationID, boot)
	if known != 0 && l[known-1].usedCounts.Contains(boot.Count) {
		l.adoptAncestor(number, boot)
		return position.Position{Lineage: known, BootCount: boot.Count}
	}
	return l.AddSegment(l.Locate(number, boot.Count, 0).Lineage, boot)
}

// AddSegment records that boot has a segment in lineage number, and returns the position of its index 0.
func (l Lineages) AddSegment(number uint32, boot protocol.Boot) position.Position {
	l[number-1].addBoot(boot)
	l[number-1].usedCounts.AddIndex(boot.Count)
	return position.Position{Lineage: number, BootCount: boot.Count}
}

// GetFirstBootCount returns the count of the first start that registered. l must not be empty.
func (l Lineages) GetFirstBootCount() uint64 { return l[0].firstCount }

// GetNewestBootCount returns the count of the start that a registration must list to continue the lineage, or 0.
func (l Lineages) GetNewestBootCount() uint64 {
	if len(l) == 0 {
		return 0
	}
	boots := l[len(l)-1].boots
	return boots[len(boots)-1].Count
}

// GetLastSharedCount returns the count of the last start that lineage number shares with an earlier one, or 0.
func (l Lineages) GetLastSharedCount(number uint32) uint64 {
	if l[number-1].parent == 0 {
		return 0
	}
	return l[number-1].firstCount - 1
}

// Locate returns the position of a row in the spool of lineage number, which is at most len(l).
func (l Lineages) Locate(number uint32, bootCount, index uint64) position.Position {
	for number > 0 && bootCount < l[number-1].firstCount && l[number-1].parent != 0 {
		number = l[number-1].parent
	}
	return position.Position{Lineage: number, BootCount: bootCount, Index: index}
}

// Append appends the encoding that ReadLineages reads.
func (l Lineages) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(l)))
	for _, entry := range l {
		dst = wire.AppendUint64(binary.AppendUvarint(dst, entry.firstCount), entry.installationID)
		dst = protocol.AppendBoots(dst, entry.boots)
	}
	for _, entry := range l {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(entry.parent)), uint64(len(entry.usedCounts)))
		for _, counts := range entry.usedCounts {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, counts.Start), counts.End)
		}
	}
	return dst
}

// ReadLineages reads what Lineages.Append wrote.
func ReadLineages(reader *wire.Reader) Lineages {
	l := ReadLineagesWithoutParents(reader)
	for index := range l {
		l[index].parent, l[index].usedCounts = uint32(reader.ReadUvarintMax(uint64(index))), nil
		for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
			l[index].usedCounts.Add(rangeset.Range{Start: reader.ReadUvarint(), End: reader.ReadUvarint()})
		}
	}
	return l
}

// ReadLineagesWithoutParents reads those of a snapshot of version 3, each of which continues its installation's last.
func ReadLineagesWithoutParents(reader *wire.Reader) (l Lineages) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		next := lineage{
			firstCount: reader.ReadUvarint(), installationID: reader.ReadUint64(),
			boots: protocol.ReadBootsUpTo(reader, maxBootCount), usedCounts: rangeset.Set{{End: math.MaxUint64}},
		}
		if len(next.boots) == 0 {
			reader.Fail(errors.New("a lineage has no start"))
		}
		next.parent = l.findInstallation(next.installationID)
		l = append(l, next)
	}
	return l
}
