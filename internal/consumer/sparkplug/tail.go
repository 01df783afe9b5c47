package sparkplug

import (
	"cmp"
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// The delay between two searches of a stale device's history grows while it stays connected.
const (
	minTailDelay = 2 * time.Second
	maxTailDelay = 10 * time.Minute
)

// tailSchedule says when to search a stale device's history next.
type tailSchedule struct {
	dueAt time.Time
	delay time.Duration
}

// findTails looks for samples that follow the live values of stale devices. A device that restarts during an outage
// and then reads nothing sends its last rows as backfill only, so no live sample ends their range.
func (b *backfiller) findTails(ctx context.Context) error {
	due := map[string]*device{}
	b.publisher.updateNode(func() {
		for _, d := range b.publisher.node.devices {
			if d.state == born || d.state == oversized || b.publisher.node.broker == nil {
				d.tail = tailSchedule{}
			} else if !time.Now().Before(d.tail.dueAt) {
				due[d.source.Name], d.tail.dueAt = d, time.Now().Add(minTailDelay)
			}
		}
	})
	if len(due) == 0 {
		return nil
	}
	health, err := b.client.GetFleetHealth(ctx, b.publisher.node.site)
	for _, reported := range health.GetDevices() {
		switch d := due[reported.GetDevice()]; {
		case d == nil:
		case reported.GetState() != apiv1.ConnectionState_CONNECTION_STATE_CONNECTED ||
			reported.GetRowsPending() > pendingRowTolerance:
			d.tail.delay = 0
		default:
			err = cmp.Or(err, b.findTail(ctx, d))
			d.tail.delay = min(2*d.tail.delay+minTailDelay, maxTailDelay)
			d.tail.dueAt = time.Now().Add(d.tail.delay)
		}
	}
	return err
}

// findTail leaves the saved samples after each metric's newest to backfill.
func (b *backfiller) findTail(ctx context.Context, d *device) error {
	patternsBySeenMs := map[int64][]string{}
	b.publisher.updateNode(func() {
		for channel := range d.metrics {
			if m := &d.metrics[channel]; m.seenMs != 0 {
				patternsBySeenMs[m.seenMs] = append(patternsBySeenMs[m.seenMs],
					pattern.JoinStream(d.source.Site, d.source.Name, m.channelName))
			}
		}
	})
	lastMsByChannel, readCount := map[string]int64{}, 0
	for seenMs, patterns := range patternsBySeenMs {
		query := client.Query{Patterns: patterns, From: time.UnixMilli(seenMs + 1)}
		if err := b.client.ReadHistory(ctx, query, func(series *client.Series) error {
			if count := len(series.Samples); count > 0 {
				lastMsByChannel[series.Channel], readCount = series.Samples[count-1].TimeMs, readCount+count
			}
			return nil
		}); err != nil {
			return err
		}
	}
	b.publisher.updateNode(func() {
		for channel := range d.metrics {
			if m := &d.metrics[channel]; lastMsByChannel[m.channelName] > m.seenMs {
				m.seenMs, m.expectsSkip = lastMsByChannel[m.channelName], true
				m.markMissed()
			}
		}
	})
	b.waitForRate(ctx, readCount, 0)
	return nil
}
