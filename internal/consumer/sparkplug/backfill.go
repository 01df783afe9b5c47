package sparkplug

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
)

// DefaultBackfillRate is a fifth of a full site's live samples.
const DefaultBackfillRate = 100_000

const (
	backfillPollInterval  = 500 * time.Millisecond
	maxBackfillRetryDelay = 30 * time.Second
	// staleBirthInterval is the least time between two births of a stale device, whose samples can keep arriving late.
	staleBirthInterval = 10 * time.Second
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
	// deferred holds the names of the channels that wait until retryAt, after a pending gap or an error.
	deferred   map[string]bool
	retryAt    time.Time
	retryDelay time.Duration
	// mayRetry means that the previous window excluded deferred.
	mayRetry bool
	// windowLengthMs is the length of the next window, if it exceeds windowMs.
	windowLengthMs int64
}

func (s *backfillState) deferChannel(name string) {
	if len(s.deferred) == 0 {
		s.retryDelay = min(2*s.retryDelay+backfillPollInterval, maxBackfillRetryDelay)
		s.retryAt, s.deferred = time.Now().Add(s.retryDelay), map[string]bool{}
	}
	s.deferred[name] = true
}

// backfiller publishes the samples that live messages left out, from history.
type backfiller struct {
	publisher *sitePublisher
	client    *client.Client
	// rate limits the samples that are read, and so those that are published, per second. Those so far use it up
	// until readyAt.
	readyAt time.Time
	rate    int
	// slowdown is the node's as of the last batch.
	slowdown slowdown
	states   map[string]*backfillState
}

func newBackfiller(publisher *sitePublisher, c *client.Client, rate int) *backfiller {
	return &backfiller{publisher: publisher, client: c, rate: rate, states: map[string]*backfillState{}}
}

// run polls until ctx ends. It logs a repeated error once.
func (b *backfiller) run(ctx context.Context) {
	for previous := ""; ctx.Err() == nil; {
		hasProgress, err := b.publishRound(ctx)
		err = cmp.Or(err, b.findTails(ctx))
		if err != nil && ctx.Err() == nil && err.Error() != previous {
			previous = err.Error()
			b.publisher.node.logger.Warn("cannot read history for backfill; retrying", "error", err)
		}
		if !hasProgress {
			clock.Sleep(ctx, backfillPollInterval)
		}
	}
}

// listDevices returns the devices that have a missed range and can be born.
func (b *backfiller) listDevices() (devices []*device) {
	b.publisher.mutex.Lock()
	defer b.publisher.mutex.Unlock()
	now := time.Now()
	for _, d := range b.publisher.node.devices {
		hasMissed := false
		for c := range d.listCoverages() {
			c.retryLateChanges(now)
			hasMissed = hasMissed || len(c.missed) > 0
		}
		if hasMissed && b.publisher.node.broker != nil && d.state != oversized &&
			(d.state == born || time.Since(d.staleBirthAt) >= staleBirthInterval) {
			devices = append(devices, d)
		} else {
			delete(b.states, d.source.Name)
		}
	}
	return devices
}

// publishRound publishes one window of each fresh device, and all that are complete of each stale one.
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
		hasBacklog[d.GetDevice()] = d.GetRowsPending() > pendingRowTolerance &&
			d.GetState() != apiv1.ConnectionState_CONNECTION_STATE_DISCONNECTED
	}
	for _, d := range devices {
		state := cmp.Or(b.states[d.source.Name], &backfillState{})
		b.states[d.source.Name], d.tail.delay = state, min(d.tail.delay, busyTailDelay)
		if hasBacklog[d.source.Name] {
			*state = backfillState{}
			continue
		}
		for isBornForBackfill := true; isBornForBackfill && ctx.Err() == nil; {
			hasAdvanced, err := b.publishWindow(ctx, d, state)
			hasProgress, firstErr = hasProgress || hasAdvanced, cmp.Or(firstErr, err)
			b.publisher.updateNode(func() {
				d.isBornForBackfill = d.isBornForBackfill && hasAdvanced
				isBornForBackfill = d.isBornForBackfill
			})
		}
	}
	return hasProgress, firstErr
}

// publishWindow publishes the oldest missed samples of d, but for the channels of which some have yet to reach shore.
func (b *backfiller) publishWindow(ctx context.Context, d *device, state *backfillState) (hasProgress bool, err error) {
	// A round can outlast retryDelay, so the other channels get a window before each retry.
	if state.mayRetry && !time.Now().Before(state.retryAt) {
		state.deferred, state.windowLengthMs = nil, 0
	}
	state.mayRetry = len(state.deferred) > 0
	var w *window
	b.publisher.updateNode(func() {
		w = newWindow(d, max(state.windowLengthMs, windowMs), state.deferred)
		w.rewindCount = b.publisher.node.rewindCount
	})
	if len(w.parts) == 0 {
		return false, nil
	}
	err = b.client.ReadHistory(ctx, w.query, w.addSeries)
	if w.isOfRemovedChannel && connect.CodeOf(err) == connect.CodeNotFound {
		err = nil
	}
	b.addTails(d, w.lastMsByChannel)
	w.samples = slices.DeleteFunc(w.samples, func(sample missedSample) bool {
		return err != nil || w.parts[sample.channel.Name].hasPendingGap
	})
	b.waitForRate(ctx, w.readCount-len(w.samples), 0)
	switch {
	case errors.Is(err, errWindowTooLong):
		state.windowLengthMs = w.firstSampleMs - w.query.From.UnixMilli()
		return true, nil
	case err != nil || w.readCount >= sparseSampleCount:
		state.windowLengthMs = 0
	default:
		state.windowLengthMs = min(2*max(state.windowLengthMs, windowMs), maxWindowMs)
	}
	for name, part := range w.parts {
		if err != nil || part.hasPendingGap {
			state.deferChannel(name)
			delete(w.parts, name)
		}
	}
	if len(state.deferred) == 0 {
		state.retryDelay = 0
	}
	return err == nil && b.publishSamples(ctx, d, w), err
}

// publishSamples publishes w in batches, and reports whether it completed.
func (b *backfiller) publishSamples(ctx context.Context, d *device, w *window) bool {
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
			b.slowdown = b.publisher.node.slowdown
		})
		b.waitForRate(ctx, count, backfillIdleFactor*time.Since(startedAt))
		samples = samples[count:]
		if len(samples) == 0 {
			return isBorn
		}
	}
	return false
}

func (b *backfiller) waitForRate(ctx context.Context, sampleCount int, minimum time.Duration) {
	if oldest := time.Now().Add(-maxBackfillCredit); b.readyAt.Before(oldest) {
		b.readyAt = oldest
	}
	b.readyAt = b.readyAt.Add(time.Duration(sampleCount) * time.Second / time.Duration(b.slowdown.limitRate(b.rate)))
	clock.Sleep(ctx, max(time.Until(b.readyAt), minimum))
}
