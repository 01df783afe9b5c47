package codec

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNoFrameOfManyDivergedDecodersPasses(t *testing.T) {
	channels := []schema.Channel{{Kind: schema.Uint}}
	var rows schema.RowTable
	frame := NewEncoder(channels, testIdentity).Encode(nil, &rows, schema.Parameters{})
	for difference := entropy.Checksum(1); difference <= 1<<18; difference++ {
		decoder := NewDecoder(channels, testIdentity)
		decoder.corrupt(difference)
		if _, err := decoder.Decode(frame, &rows); err == nil {
			t.Fatalf("the frame passes with the divergence %d", difference)
		}
	}
}

// The file is the third release's segment.golden.
func TestSegmentWithShortChecksumsDecodes(t *testing.T) {
	channels := sendMixedSegment(t, 42, 0).channels
	frames, digest, _ := strings.Cut(string(expect.Must(os.ReadFile("testdata/short_checksum.golden"))), "state ")
	decoder := NewDecoder(channels, testIdentity)
	for frame := range strings.FieldsSeq(frames) {
		expect.Must(decoder.Decode(expect.Must(hex.DecodeString(frame)), new(schema.RowTable)))
		decoder = expect.Must(RestoreDecoder(channels, decoder.AppendState(nil)))
	}
	expect.Equal(t, "digest of the state", fmt.Sprintf("%x\n", sha256.Sum256(decoder.AppendState(nil))), digest)
}
