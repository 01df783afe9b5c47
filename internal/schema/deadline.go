package schema

import "twinsync.example/twinsync/internal/base/clock"

// GetDeadlineMs returns the cluster time from which a sample of channel is stale. originMs is the lower bound of the
// sample's cluster time.
func (l *LagLimits) GetDeadlineMs(channel *Channel, originMs int64) int64 {
	return clock.GetDeadlineMs(originMs, channel.StaleAfter(*l))
}
