package uaclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

const (
	// minEarlyRoundTrip is the round trip from which a check accompanies each Publish request. Waiting for it delays
	// the next request, so it is only for servers whose values would be stale after a further round trip.
	minEarlyRoundTrip = 350 * time.Millisecond
	// maxIdleItemCount limits the items of high priority that such a check reads although they have not just changed.
	maxIdleItemCount = 32
	// earlyCheckMargin covers the jitter of the network and of the server's publishing.
	earlyCheckMargin = 40 * time.Millisecond
)

// getEarlyDelay returns how long after a Publish request a Read is likely to follow the server's response.
func (c *Client) getEarlyDelay() time.Duration {
	return c.options.PublishingInterval + earlyCheckMargin
}

// startEarlyCheck precedes a round on a distant server, whose values would otherwise wait for a second round trip. It
// reads the metadata of the items of commonGroup that have changed in the last two rounds, have a high priority or have
// been polled, or returns nil.
func (c *Client) startEarlyCheck(ctx context.Context) *valueCheck {
	idleOrdinal := c.roundOrdinals[0]
	c.roundOrdinals = [2]uint64{c.roundOrdinals[1], c.lastOrdinal}
	if time.Duration(c.minReadDuration.Load()) < minEarlyRoundTrip || len(c.checks) > maxCommonCheckCount {
		return nil
	}
	check := &valueCheck{poll: &poll{}, startedAt: time.Now().Add(c.getEarlyDelay())}
	caches, hasPollResult := map[*typeCache]bool{}, c.valuePoll.isDone()
	for _, item := range c.session.Items {
		m := item.metadata
		if item.IgnoresUnit || !IsGood(m.Status) {
			m.property = nil
		}
		isExpected := item.lastOrdinal > idleOrdinal || item.HasHighPriority && item.priority < maxIdleItemCount
		if item.IsPolled() {
			isExpected = hasPollResult
		}
		if isExpected && item.checkGroup == commonGroup && (m.property != nil || item.hasStructure) {
			check.items, check.previous = append(check.items, item), append(check.previous, m)
			check.units, caches[m.types] = append(check.units, nodeUnit{property: m.property}), true
		}
	}
	if len(check.items) == 0 {
		return nil
	}
	check.start(context.WithoutCancel(ctx), func(ctx context.Context, _ *poll) error {
		clock.Sleep(ctx, time.Until(check.startedAt))
		return c.runValueCheck(ctx, check, slices.Collect(maps.Keys(caches)))
	})
	return check
}

// adoptEarlyCheck follows the round. A server has sent its last message at least a one-way trip before the arrival, so
// it runs a Read later than that if the Read has left at most a round trip before the arrival.
func (c *Client) adoptEarlyCheck(check *valueCheck) {
	if check == nil {
		return
	} else if time.Since(check.startedAt) > time.Duration(c.minReadDuration.Load()) || time.Until(check.startedAt) > 0 {
		stopPoll(&check.poll)
		return
	}
	check.lastOrdinal, check.isSkipped = c.lastOrdinal, make([]bool, len(check.items))
	c.checks = append(c.checks, check)
	for index, item := range check.items {
		m := check.previous[index]
		check.isSkipped[index] = c.unchecked[item] == nil || item.checkGroup != commonGroup ||
			slices.ContainsFunc(c.unchecked[item], func(change *Change) bool {
				return change.types != m.types || change.hasCheckedUnit() && change.unitProperty != m.property
			})
		if !check.isSkipped[index] {
			item.requestedOrdinal = c.lastOrdinal
		}
	}
}
