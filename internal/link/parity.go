package link

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"

	"twinsync.example/twinsync/internal/base/wire"
)

const (
	// MaxParityBlockCount limits Parity.BlockCount.
	MaxParityBlockCount = 8
	// MaxParityOverhead is the most by which an encoded Parity exceeds its longest block.
	MaxParityOverhead = 1 + 8 + 1 + 2 + 4 + 2
)

// Parity restores one of BlockCount consecutive High blocks from FirstNumber on, given the others as they were first
// sent. It holds the exclusive or of their sizes, of their checksums and of their bytes.
type Parity struct {
	FirstNumber, BlockCount uint64
	size                    uint64
	checksum                uint32
	data                    []byte
}

// Toggle adds an encoded block to the parity, or removes one that it has.
func (p *Parity) Toggle(block []byte) {
	p.data = append(p.data, make([]byte, max(len(block)-len(p.data), 0))...)
	subtle.XORBytes(p.data, p.data[:len(block)], block)
	p.size, p.checksum = p.size^uint64(len(block)), p.checksum^crc32.ChecksumIEEE(block)
}

// GetBlock returns the only block that remains after the others were removed. It returns nil if one of those was in
// another form than the one that was added.
func (p *Parity) GetBlock() []byte {
	if p.size > uint64(len(p.data)) || crc32.ChecksumIEEE(p.data[:p.size]) != p.checksum {
		return nil
	}
	return p.data[:p.size]
}

// Append appends the element to dst.
func (p *Parity) Append(dst []byte) []byte {
	dst = append(binary.AppendUvarint(append(dst, parityMarker), p.FirstNumber), byte(p.BlockCount))
	dst = binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, p.size), p.checksum)
	return wire.AppendBytes(dst, p.data)
}

func readParity(reader *wire.Reader) *Parity {
	return &Parity{
		FirstNumber: reader.ReadUvarintMax(MaxNumber), BlockCount: reader.ReadUvarintMax(MaxParityBlockCount),
		size: reader.ReadUvarint(), checksum: reader.ReadUint32(), data: append([]byte(nil), reader.ReadBytes()...),
	}
}
