package sparkplug

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// The delay between two searches of a device's history grows while it stays connected. It is at most busyTailDelay
// while the device has missed ranges.
const (
	minTailDelay  = 2 * time.Second
	busyTailDelay = 10 * time.Second
	maxTailDelay  = 10 * time.Minute
)

// tailSchedule says when to search a device's history next.
type tailSchedule struct {
	// checkedAt is when the device was last due, and searchedAt the start of its last complete search.
	checkedAt, searchedAt time.Time
	delay                 time.Duration
	isBorn                bool
}

// findTails looks for samples whose range no live sample ends: those of removed channels, and those that follow the
// last live value of a silent channel. They reach shore as backfill only, at any later time.
func (b *backfiller) findTails(ctx context.Context) error {
	due, now := map[string]*device{}, time.Now()
	b.publisher.updateNode(func() {
		for _, d := range b.publisher.node.devices {
			if isBorn := d.state == born; isBorn != d.tail.isBorn {
				d.tail = tailSchedule{isBorn: isBorn}
			}
			if d.state != oversized && b.publisher.node.broker != nil &&
				now.Sub(d.tail.checkedAt) >= max(d.tail.delay, minTailDelay) {
				due[d.source.Name], d.tail.checkedAt = d, now
			}
		}
	})
	if len(due) == 0 {
		return nil
	}
	health, err := b.client.GetFleetHealth(ctx, b.publisher.node.site)
	if err != nil {
		return err
	}
	healthByName := map[string]*apiv1.DeviceHealth{}
	for _, reported := range health.GetDevices() {
		healthByName[reported.GetDevice()] = reported
	}
	for _, name := range slices.Sorted(maps.Keys(due)) {
		// A device that has left the plan is not reported.
		d, reported := due[name], healthByName[name]
		// minTailDelay covers the time between a message's timestamp and its commit.
		hasNoNewRows := reported != nil && reported.GetState() != apiv1.ConnectionState_CONNECTION_STATE_CONNECTED &&
			reported.GetLastHeard().AsDuration()-minTailDelay > time.Since(d.tail.searchedAt)
		if hasNoNewRows || reported.GetRowsPending() > pendingRowTolerance {
			d.tail.delay = 0
			continue
		}
		if searchErr := b.findTail(ctx, d, reported != nil); searchErr != nil {
			err = cmp.Or(err, searchErr)
		} else {
			d.tail.searchedAt = now
		}
		d.tail.delay = min(2*d.tail.delay+minTailDelay, maxTailDelay)
	}
	return err
}

// getStartMs returns the time after which the host needs the samples of a channel of d that has never been live.
func (d *device) getStartMs(startedAt time.Time) int64 {
	var startMs int64
	for channel := range d.metrics {
		if value := &d.metrics[channel].value; !value.AsOf.IsZero() {
			startMs = max(startMs, getStartMs(value, startedAt))
		}
	}
	return cmp.Or(startMs, startedAt.UnixMilli())
}

// listChannels returns the selected channels of d that are live or have history. As in the API, a label selector
// applies to the present labels of a planned device. A removed one has none, and keeps its published channels.
func (b *backfiller) listChannels(ctx context.Context, d *device, isPlanned bool) (names []string, err error) {
	patterns, err := pattern.ParseList(b.publisher.options.Patterns)
	if err != nil {
		return nil, err
	}
	query := client.Query{Patterns: []string{pattern.JoinStream(d.source.Site, d.source.Name, "*")}}
	devices, err := b.client.ListStreams(ctx, query)
	if !isPlanned && connect.CodeOf(err) == connect.CodeNotFound {
		return nil, nil
	}
	for _, listed := range devices {
		labels := &label.Site{Devices: []label.Device{{Name: listed.GetDevice(), Labels: listed.GetLabels()}}}
		applying := slices.DeleteFunc(slices.Clone(patterns), func(p pattern.Pattern) bool {
			return p.Device.HasLabels() && (!isPlanned || len(p.ResolveLabels(labels)) == 0)
		})
		b.publisher.updateNode(func() {
			for _, channel := range listed.GetChannels() {
				if name := channel.GetName(); isSelected(applying, d.source.Site, d.source.Name, name) ||
					!isPlanned && d.findCoverage(name) != nil {
					names = append(names, name)
				}
			}
		})
	}
	return slices.Compact(names), err
}

// findTailStartMs returns the time after which findTail must search a channel, or 0 if it has never been live. On a
// born device, the windows of a lane's missed ranges find the samples up to that lane's newest live one.
func (d *device) findTailStartMs(channelName string) (afterMs int64) {
	if c := d.findCoverage(channelName); c != nil {
		afterMs = c.seenMs
	}
	if channel, isListed := d.channelByName[channelName]; isListed && d.state == born {
		for other := range d.metrics {
			if d.getLane(other) == d.getLane(channel) {
				afterMs = max(afterMs, getTimestampMs(d.metrics[other].value.AsOf))
			}
		}
	}
	return afterMs
}

// findTail leaves the saved samples after each channel's newest to backfill, unless the channel is born and fresh.
func (b *backfiller) findTail(ctx context.Context, d *device, isPlanned bool) error {
	names, err := b.listChannels(ctx, d, isPlanned)
	if err != nil {
		return err
	}
	patternsBySeenMs := map[int64][]string{}
	b.publisher.updateNode(func() {
		startMs := d.getStartMs(b.publisher.node.startedAt)
		for _, name := range names {
			if channel, isListed := d.channelByName[name]; !isListed || d.state != born || d.metrics[channel].isStale {
				seenMs := cmp.Or(d.findTailStartMs(name), startMs)
				patternsBySeenMs[seenMs] = append(patternsBySeenMs[seenMs],
					pattern.JoinStream(d.source.Site, d.source.Name, name))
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
	if isPlanned && len(lastMsByChannel) > 0 {
		if err := b.removeLiveTails(ctx, d, lastMsByChannel); err != nil {
			return err
		}
	}
	b.addTails(d, lastMsByChannel)
	b.waitForRate(ctx, readCount, 0)
	return nil
}

// removeLiveTails deletes the subscribed channels from lastMsByChannel whose live value is no older. History can be
// ahead of the subscription, which will still deliver that value and state what it has skipped.
func (b *backfiller) removeLiveTails(ctx context.Context, d *device, lastMsByChannel map[string]int64) error {
	values, err := b.client.GetValues(ctx, pattern.JoinStream(d.source.Site, d.source.Name, "*"))
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return err
	}
	liveMsByStream := map[string]int64{}
	for index := range values {
		liveMsByStream[values[index].Stream] = getTimestampMs(values[index].AsOf)
	}
	maps.DeleteFunc(lastMsByChannel, func(name string, lastMs int64) bool {
		_, isListed := d.channelByName[name]
		return isListed && liveMsByStream[pattern.JoinStream(d.source.Site, d.source.Name, name)] >= lastMs
	})
	return nil
}

// addTails leaves each channel's samples up to its time in lastMsByChannel to backfill, unless they have been seen.
func (b *backfiller) addTails(d *device, lastMsByChannel map[string]int64) {
	b.publisher.updateNode(func() {
		startMs := d.getStartMs(b.publisher.node.startedAt)
		for name, lastMs := range lastMsByChannel {
			d.addTail(name, startMs, lastMs)
		}
	})
}
