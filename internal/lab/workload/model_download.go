package workload

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// minDownloadShare is the share of the link below which a download counts as stalled.
const minDownloadShare = 0.05

// GetDeliveryTimeout returns the time within which the initial link must have carried models to a gateway.
func (s *Scenario) GetDeliveryTimeout(models map[schema.Hash][]byte) time.Duration {
	size := 0
	for _, data := range models {
		size += len(data)
	}
	return Seconds(8 * float64(size) / (1000 * s.Link.RateKbps * minDownloadShare)).Duration()
}
