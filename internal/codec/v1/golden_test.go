package v1_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// listGoldenChannels returns the channels of the segments in testdata.
func listGoldenChannels() (channels []schema.Channel) {
	for _, bound := range []float64{0.5, 0.25, 0.5, 2, 0.01} {
		channels = append(channels, schema.Channel{Bound: bound, MaxBound: 16 * bound})
	}
	return append(channels, schema.Channel{Kind: schema.Uint}, schema.Channel{})
}

// The files hold frames that version 1 encoded, one per line, and the digest of the final state.
// The frames' checksums pin the decoded values.
func TestGoldenSegmentsDecodeAcrossCheckpoints(t *testing.T) {
	for _, path := range []string{"testdata/segment.golden", "testdata/released.golden"} {
		golden, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		frames, expectedDigest, _ := strings.Cut(string(golden), "state ")
		channels := listGoldenChannels()
		decoder := codec.NewDecoder(channels, 0x1234567890abcdef)
		for index, line := range strings.Fields(frames) {
			frame, err := hex.DecodeString(line)
			if err == nil {
				_, err = decoder.Decode(frame, new(schema.RowTable))
			}
			if err == nil && index%3 == 0 {
				decoder, err = codec.RestoreDecoder(channels, decoder.AppendState(nil))
			}
			if err != nil {
				t.Fatalf("%s: frame %d: %v", path, index, err)
			}
		}
		if digest := fmt.Sprintf("%x\n", sha256.Sum256(decoder.AppendState(nil))); digest != expectedDigest {
			t.Errorf("%s: the state's digest is %q, expected %q", path, digest, expectedDigest)
		}
	}
}
