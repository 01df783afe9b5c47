package deterministic

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// A start's rows get estimated times among the samples of the start before it, and the disk is then replaced twice.
func TestRowsOfADiskThatIsReplacedTwiceMarkNoDeliveredSample(t *testing.T) {
	t.Parallel()
	result, err := RunRandom(t.Context(), Options{Seed: 78000311})
	expect.Failure(t, result.GapViolations > 0, "%.600v", err)
}
