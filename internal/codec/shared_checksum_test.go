package codec

import (
	"encoding/binary"
	"testing"
)

func combineChecksums(checksums []uint32, isShort bool) uint32 {
	shared := SharedChecksum{IsShort: isShort}
	for _, checksum := range checksums {
		shared.AddFrame(binary.LittleEndian.AppendUint32(nil, checksum)[:getChecksumSize(isShort)])
	}
	return shared.Value
}

// The combination is linear, so an error has the same effect on any checksums as on zeros.
func TestSharedChecksumShowsEveryErrorInOneFrameAndEqualErrorsInTwo(t *testing.T) {
	for _, isShort := range []bool{false, true} {
		topShift := 8*getChecksumSize(isShort) - 16
		for shift := range topShift + 1 {
			for difference := uint32(1); difference < 1<<16; difference++ {
				if combineChecksums([]uint32{difference << shift, 0}, isShort) == 0 {
					t.Fatalf("the error %#x is lost in one step", difference<<shift)
				}
			}
		}
		checksums := make([]uint32, 1500)
		checksums[0] = 0x8000 << topShift
		for position := 1; position < len(checksums); position++ {
			checksums[position] = checksums[0]
			if combineChecksums(checksums, isShort) == 0 {
				t.Fatalf("equal errors at positions 0 and %d cancel", position)
			}
			checksums[position] = 0
		}
	}
}
