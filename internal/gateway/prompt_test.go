package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestParityRestoresABlockThatIsLostWithItsCopy(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1, 100)
	var lostNumber uint64
	lostCount := 0
	s.dropsPacket = func(_ int, packet []byte) bool {
		for _, block := range parsePacket(packet).Blocks {
			if block.Class != link.High || lostCount == 2 {
				continue
			}
			if lostNumber == 0 {
				lostNumber = block.Number + link.MaxParityBlockCount // The first block that is seen can be a copy.
			}
			if block.Number == lostNumber {
				lostCount++
				return true
			}
		}
		return false
	}
	s.run(3 * time.Second)
	expect.Equal(t, "lost transmissions", lostCount, 2)
	s.expectLag(schema.High, 1, 400*time.Millisecond+promptParityDelay)
}
