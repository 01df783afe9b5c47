package codec

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

var isUpdating = flag.Bool("update", false, "rewrite the files in testdata")

// These tests must pass on every CPU and GOAMD64 level.

func TestGoldenSegment(t *testing.T) {
	checkGolden(t, "testdata/segment.golden", sendMixedSegment(t, 42, 200))
}

func TestGoldenTrainedSegments(t *testing.T) {
	site := sendMixedSite(t, loadGoldenModel(t), 42, false)
	checkGolden(t, "testdata/trained_high.golden", site.lanes[schema.High])
	checkGolden(t, "testdata/trained_normal.golden", site.lanes[schema.Normal])
}

const goldenModelPath = "testdata/site.model"

// readGoldenModel returns a stored model, because training need not give the same bits on every CPU.
var readGoldenModel = sync.OnceValues(func() ([]byte, error) {
	if *isUpdating {
		data, err := trainTestModel(1, siteSignal{gain: 1}, siteSignal{gain: 12})
		return data, errors.Join(err, os.WriteFile(goldenModelPath, data, 0o600))
	}
	return os.ReadFile(goldenModelPath)
})

func loadGoldenModel(t failer) *Model {
	data, err := readGoldenModel()
	return parseTestModel(t, data, err)
}

// checkGolden pins the frames, one per line, and the digest of the decoder's final state.
// The frames' checksums pin the decoded values.
func checkGolden(t *testing.T, goldenPath string, s *segment) {
	var lines []string
	for _, frame := range s.stored {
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
