package link

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// MaxSliceHeaderSize is the most that a Slice adds to its data.
const MaxSliceHeaderSize = 2 + binary.MaxVarintLen64 + 3*2

// Slice holds consecutive bytes of an encoded block. A block cannot be formed again, so one that
// exceeds the path's MTU is sent in slices, which the Receiver joins.
type Slice struct {
	Class  Class
	Number uint64
	// BlockSize is the length of the encoded block, and Offset that of Data within it.
	BlockSize, Offset int
	Data              []byte
}

// Append appends the slice, with its marker, to a packet.
func (s *Slice) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, sliceMarker, byte(s.Class)), s.Number)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.BlockSize)), uint64(s.Offset))
	return wire.AppendBytes(dst, s.Data)
}

func readSlice(reader *wire.Reader) Slice {
	s := Slice{
		Class: Class(reader.ReadUvarintMax(uint64(ClassCount - 1))), Number: reader.ReadUvarintMax(MaxNumber),
		BlockSize: int(reader.ReadUvarintMax(MaxBlockSize)),
	}
	s.Offset = int(reader.ReadUvarintMax(uint64(s.BlockSize)))
	s.Data = reader.ReadRaw(int(reader.ReadUvarintMax(uint64(s.BlockSize - s.Offset))))
	return s
}
