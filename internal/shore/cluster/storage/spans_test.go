package storage

import (
	"fmt"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOnlyLargeSitesGetTablesOfTheirOwn(t *testing.T) {
	var tracker spanTracker
	for index := range 1000 {
		tracker.addBytes(fmt.Sprint("site", index), 1000)
	}
	tracker.addBytes("site500", 1<<20)
	tracker.updateBoundaries(1 << 20)
	for start, expected := range map[string]string{
		"lsite1\x00a": "lsite500\x00", "lsite500\x00": "lsite500\x01", "lsite501\x00a": "m",
		"ssite500\x00a": "ssite500\x01", "ssite6\x00a": "t",
	} {
		_, end, err := tracker.getPolicy([]byte(start))
		expect.NoError(t, err)
		expect.Equal(t, fmt.Sprintf("the end of the span at %q", start), string(end), expected)
	}
}
