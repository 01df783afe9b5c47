package twin

import (
	"cmp"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/schema"
)

// expiredReadings describes a device's samples that arrived with a time before the horizon. It is
// not replicated, because replicas can differ in Options.Retention.
type expiredReadings struct {
	count uint64
	// newestMs is the time of the newest one, and savedMs the cluster time at which the last arrived.
	newestMs, savedMs int64
}

// countExpiredReadings counts the samples of w.rows whose time is before the horizon, which suggests a wrong clock.
func (w *worker) countExpiredReadings(device *deviceState) {
	// A site has no horizon until it has run for its retention.
	horizonMs := cmp.Or(w.ingester.retention.horizonMs, w.ingester.timeMs-w.ingester.retentionMs)
	for row, timeMs := range w.rows.Times {
		if timeMs >= horizonMs {
			continue
		}
		qualities, _ := w.rows.Row(row)
		if device.expired.count == 0 || timeMs > device.expired.newestMs {
			device.expired.newestMs = timeMs
		}
		device.expired.count += countSamples(qualities)
		device.expired.savedMs = w.ingester.timeMs
	}
}

func countSamples(qualities []schema.Quality) (count uint64) {
	for _, quality := range qualities {
		if quality != schema.Absent {
			count++
		}
	}
	return count
}

// describe returns the Refusal that reports e to operators.
func (e *expiredReadings) describe(device string, retentionMs int64) Refusal {
	reason := fmt.Sprintf("%d readings up to %s were older than the retention of %s on arrival: check their clock",
		e.count, time.UnixMilli(e.newestMs).UTC().Format(time.RFC3339),
		duration.Format(time.Duration(retentionMs)*time.Millisecond))
	return Refusal{Device: device, Reason: reason, TimeMs: e.savedMs}
}
