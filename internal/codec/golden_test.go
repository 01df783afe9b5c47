package codec

import (
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

const goldenPath = "testdata/segment.golden"

var isUpdating = flag.Bool("update", false, "rewrite "+goldenPath)

// TestGoldenSegment pins the frames, one per line, and the digest of the decoder's final state.
// The frames' checksums pin the decoded values. It must pass on every CPU and GOAMD64 level.
func TestGoldenSegment(t *testing.T) {
	s := sendMixedSegment(t, 42, 200)
	var lines []string
	for _, frame := range s.frames {
		lines = append(lines, hex.EncodeToString(frame))
	}
	lines = append(lines, fmt.Sprintf("state %x", sha256.Sum256(s.decoder.AppendState(nil))), "")
	if *isUpdating {
		if err := os.WriteFile(goldenPath, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	golden, err := os.ReadFile(goldenPath)
	if err != nil {
		t.Fatal(err)
	}
	expected := strings.Split(string(golden), "\n")
	for index, line := range lines {
		if index >= len(expected) || line != expected[index] {
			t.Fatalf("line %d of %s differs from %s", index+1, goldenPath, line)
		}
	}
}
