package sparkplug

import (
	"cmp"
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
)

// DefaultBackfillRate is a fifth of a full site's live samples.
const DefaultBackfillRate = 100_000

const (
	backfillPollInterval  = 500 * time.Millisecond
	maxBackfillRetryDelay = 30 * time.Second
	// maxBackfillCredit is how much of the time spent on queries and the mutex counts toward the rate.
	maxBackfillCredit = 500 * time.Millisecond
	// pendingRowTolerance is the accuracy of DeviceHealth.RowsPending.
	pendingRowTolerance = 1000
	// backfillBatchSize limits the samples that are published while live data waits for the mutex.
	backfillBatchSize = 500
	// backfillIdleFactor times the duration of a batch passes before the next, so a slow broker slows backfill.
	backfillIdleFactor = 9
)

// backfillState is one device's schedule.
type backfillState struct {
	retryAt    time.Time
	retryDelay time.Duration
}

// backfiller publishes the samples that live messages left out, from history.
type backfiller struct {
	publisher *sitePublisher
	client    *client.Client
	// rate limits the samples that are read, and so those that are published, per second. Those so far use it up
	// until readyAt.
	readyAt time.Time
	rate    int
	states  map[string]*backfillState
}

func newBackfiller(publisher *sitePublisher, c *client.Client, rate int) *backfiller {
	return &backfiller{publisher: publisher, client: c, rate: rate, states: map[string]*backfillState{}}
}

// run polls until ctx ends. It logs a repeated error once.
func (b *backfiller) run(ctx context.Context) {
	for previous := ""; ctx.Err() == nil; {
		hasProgress, err := b.publishRound(ctx)
		if err != nil && ctx.Err() == nil && err.Error() != previous {
			previous = err.Error()
			b.publisher.node.logger.Warn("cannot read history for backfill; retrying", "error", err)
		}
		if !hasProgress {
			clock.Sleep(ctx, backfillPollInterval)
		}
	}
}

// listDevices returns the born devices that have a missed range.
func (b *backfiller) listDevices() (devices []*device) {
	b.publisher.mutex.Lock()
	defer b.publisher.mutex.Unlock()
	for _, d := range b.publisher.node.devices {
		if d.state == born && slices.ContainsFunc(d.metrics, func(m metric) bool { return len(m.missed) > 0 }) {
			devices = append(devices, d)
		} else {
			delete(b.states, d.source.Name)
		}
	}
	return devices
}

// publishRound publishes at most one window of each device.
func (b *backfiller) publishRound(ctx context.Context) (hasProgress bool, firstErr error) {
	devices := b.listDevices()
	if len(devices) == 0 {
		return false, nil
	}
	health, err := b.client.GetFleetHealth(ctx, b.publisher.node.site)
	if err != nil {
		return false, err
	}
	hasBacklog := map[string]bool{}
	for _, d := range health.GetDevices() {
		hasBacklog[d.GetDevice()] = d.GetRowsPending() > pendingRowTolerance
	}
	for _, d := range devices {
		state := cmp.Or(b.states[d.source.Name], &backfillState{})
		b.states[d.source.Name] = state
		if hasBacklog[d.source.Name] {
			*state = backfillState{}
			continue
		}
		if time.Now().Before(state.retryAt) || ctx.Err() != nil {
			continue
		}
		isComplete, err := b.publishWindow(ctx, d)
		firstErr = cmp.Or(firstErr, err)
		if isComplete {
			hasProgress, state.retryDelay = true, 0
		} else {
			state.retryDelay = min(2*state.retryDelay+backfillPollInterval, maxBackfillRetryDelay)
			state.retryAt = time.Now().Add(state.retryDelay)
		}
	}
	return hasProgress, firstErr
}

// publishWindow publishes the oldest missed samples of d, unless some of them have yet to reach shore.
func (b *backfiller) publishWindow(ctx context.Context, d *device) (isComplete bool, err error) {
	var w *window
	b.publisher.updateNode(func() {
		w = newWindow(d)
		w.rewindCount = b.publisher.node.rewindCount
	})
	if len(w.parts) == 0 {
		return false, nil
	}
	if err := b.client.ReadHistory(ctx, w.query, w.addSeries); err != nil {
		return false, err
	}
	b.waitForRate(ctx, w.readCount-len(w.samples), 0)
	if w.hasPendingGap {
		b.waitForRate(ctx, len(w.samples), 0)
		return false, nil
	}
	slices.SortStableFunc(w.samples, func(a, b missedSample) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	for samples, isBorn := w.samples, true; isBorn && ctx.Err() == nil; {
		count := min(backfillBatchSize, len(samples))
		for count < len(samples) && samples[count].TimeMs == samples[count-1].TimeMs {
			count++
		}
		lastMs := w.query.To.UnixMilli() - 1
		if count < len(samples) {
			lastMs = samples[count-1].TimeMs
		}
		var startedAt time.Time
		b.publisher.updateNode(func() {
			// The wait for the mutex is the live data's time, not the batch's.
			startedAt = time.Now()
			isBorn = b.publisher.node.publishHistorical(d, w, samples[:count], lastMs)
		})
		b.waitForRate(ctx, count, backfillIdleFactor*time.Since(startedAt))
		samples = samples[count:]
		if len(samples) == 0 {
			return isBorn, nil
		}
	}
	return false, nil
}

func (b *backfiller) waitForRate(ctx context.Context, sampleCount int, minimum time.Duration) {
	if oldest := time.Now().Add(-maxBackfillCredit); b.readyAt.Before(oldest) {
		b.readyAt = oldest
	}
	b.readyAt = b.readyAt.Add(time.Duration(sampleCount) * time.Second / time.Duration(b.rate))
	clock.Sleep(ctx, max(time.Until(b.readyAt), minimum))
}

// publishHistorical sends samples, which complete w up to lastMs, and reports true, unless d is not born or w
// precedes a rewind.
func (n *edgeNode) publishHistorical(d *device, w *window, samples []missedSample, lastMs int64) bool {
	if d.state != born || w.rewindCount != n.rewindCount {
		return false
	}
	var list metricList
	for _, sample := range samples {
		channel := &d.source.Channels[sample.channel]
		encoded := payload.Metric{
			Alias: d.metrics[sample.channel].alias, TimestampMs: sample.TimeMs, IsHistorical: true,
			Value: payload.Value{Type: dataTypes[channel.Kind], Bits: uint64(sample.Number)},
		}
		// Both properties are stated, because a host could take a missing one from the live value.
		quality, bound := uint64(qualityGood), sample.Bound
		if sample.Quality != client.Good {
			quality, bound = qualityBad, channel.Bound
			encoded.IsNull = true
		}
		encoded.Properties = []payload.Property{newQualityProperty(quality), newBoundProperty("Bound", bound)}
		if sample.timeResolution != channel.TimeResolution {
			encoded.Properties = append(encoded.Properties, newTimeResolutionProperty(sample.timeResolution))
		}
		list.add(sample.TimeMs, encoded.Append(list.data))
	}
	n.sendMetrics(&list, d.dataTopic)
	for _, part := range w.parts {
		d.metrics[part.channel].removeMissed(min(lastMs, part.missed[len(part.missed)-1].beforeMs-1))
	}
	return true
}
