package link

import (
	"encoding/binary"
	"hash/crc32"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// MaxUsageCount limits the links whose usage shore keeps, so that a link's count survives its removal for a while.
const MaxUsageCount = 2 * protocol.MaxLinkCount

// BudgetUsage tells a Sender what all gateways have spent of one link's budget.
type BudgetUsage struct {
	// NameHash is HashName of the link's name.
	NameHash uint32
	Total    protocol.LinkUsage
	// SessionBytes is the Sender's last protocol.LinkStatus.SessionBytes that Total includes.
	SessionBytes uint64
}

// HashName returns the short form of a link's name in acknowledgements.
func HashName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

func appendUsage(dst []byte, list []BudgetUsage) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(list)))
	for _, usage := range list {
		dst = usage.Total.Append(binary.LittleEndian.AppendUint32(dst, usage.NameHash))
		dst = binary.AppendUvarint(dst, usage.SessionBytes)
	}
	return dst
}

func readUsage(reader *wire.Reader) (list []BudgetUsage) {
	for range reader.ReadUvarintMax(MaxUsageCount) {
		list = append(list, BudgetUsage{
			NameHash: reader.ReadUint32(), Total: protocol.ReadLinkUsage(reader),
			SessionBytes: reader.ReadUvarintMax(protocol.MaxLinkBytes),
		})
	}
	return list
}
