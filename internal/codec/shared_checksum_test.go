package codec

import (
	"encoding/binary"
	"testing"
)

func combineChecksums(checksums []uint16) (shared SharedChecksum) {
	for _, checksum := range checksums {
		shared.AddFrame(binary.LittleEndian.AppendUint16(nil, checksum))
	}
	return shared
}

// The combination is linear, so an error has the same effect on any checksums as on zeros.
func TestSharedChecksumShowsEveryErrorInOneFrameAndEqualErrorsInTwo(t *testing.T) {
	for difference := 1; difference < 1<<16; difference++ {
		if combineChecksums([]uint16{uint16(difference), 0}) == 0 {
			t.Fatalf("the error %#x is lost in one step", difference)
		}
	}
	checksums := make([]uint16, 1500)
	checksums[0] = 0x8000
	for position := 1; position < len(checksums); position++ {
		checksums[position] = checksums[0]
		if combineChecksums(checksums) == 0 {
			t.Fatalf("equal errors at positions 0 and %d cancel", position)
		}
		checksums[position] = 0
	}
}
