package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// drainTimeout is how long the drain may go without a saved reading before it is given up.
	drainTimeout = 30 * time.Second
	// retryTimeout is how long a read after the run may keep failing.
	retryTimeout = 30 * time.Second
	// maxHistoryWorkers bounds the memory of the comparison, which holds one device per worker.
	maxHistoryWorkers = 16
)

// drain waits until every device has written its last row and holds nothing unsaved. It returns
// an error if that makes no progress for timeout; the comparison then reports what is missing.
func (r *run) drain(ctx context.Context, timeout time.Duration) error {
	var savedCount uint64
	for {
		err := localcluster.WaitUntil(ctx, timeout, func() error {
			count, err := r.site.CountDevices(func(session devicehost.Session) bool { return session.IsDrained })
			if err == nil && count < len(r.table.devices) {
				err = fmt.Errorf("%d of %d devices still hold unsaved readings", len(r.table.devices)-count,
					len(r.table.devices))
			}
			return err
		})
		if err == nil {
			return nil
		}
		status, _ := r.site.GetStatus(ctx)
		counters := status.GetCounters()
		if total := counters.GetReadings() + counters.GetBackfillReadings(); timeout > 0 && total > savedCount {
			savedCount = total
			continue
		}
		return fmt.Errorf("backfill made no progress: %w", err)
	}
}

// listSpoolReplacements returns the workload times, in milliseconds, at which an event replaced the device's disk.
func (r *run) listSpoolReplacements(deviceIndex int) (timesMs []int64) {
	for _, record := range r.site.ListEvents() {
		if (record.Action == workload.ActionWipe || record.Action == workload.ActionRollback) &&
			slices.Contains(record.SelectDevices(r.table.devices), deviceIndex) {
			timesMs = append(timesMs, record.AppliedAt.Milliseconds())
		}
	}
	return timesMs
}

func (r *run) wasSpoolReplaced(deviceIndex int, fromMs, toMs int64) bool {
	return slices.ContainsFunc(r.listSpoolReplacements(deviceIndex), func(atMs int64) bool {
		return fromMs <= r.startMs+atMs && r.startMs+atMs <= toMs
	})
}

// compareHistory checks all of history against what the devices wrote.
// Devices rotate over the replicas, so a replica that lacks history is found.
func (r *run) compareHistory(ctx context.Context) error {
	sessions, err := r.site.ReadSessions()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, device := range r.table.devices {
		r.observeLateness(index, sessions[index])
		r.historySlots <- struct{}{}
		group.Go(func() error {
			defer func() { <-r.historySlots }()
			destroyedMs := slices.Max(append(r.listSpoolReplacements(index), -1))
			truth, startIndexes, err := rebuildTruth(r.site.Workload, index, r.startMs, sessions[index], destroyedMs)
			if err == nil {
				interruptions := check.Interruptions{StartIndexes: startIndexes}
				if destroyedMs >= 0 {
					// The sessions do not say which of them had a new disk.
					interruptions.ReplacedIndexes = append(slices.Clip(startIndexes), truth.GetNextWrite().Index)
				}
				err = r.compareDevice(ctx, index, truth, interruptions)
			}
			if err != nil {
				return fmt.Errorf("compare the history of %s: %w", device.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// observeLateness notes how late the device's host made its writes, unless a fault of the device can be the cause.
func (r *run) observeLateness(deviceIndex int, sessions []devicehost.Session) {
	for _, event := range r.site.Workload.Scenario.Events {
		if slices.Contains(event.SelectDevices(r.table.devices), deviceIndex) {
			return
		}
	}
	for _, session := range sessions {
		r.maxLateMs = max(r.maxLateMs, session.MaxLateMs)
	}
}

// compareDevice also checks windows if the device ran without an interruption, so that history has all of truth.
func (r *run) compareDevice(
	ctx context.Context, deviceIndex int, truth *check.Truth, interruptions check.Interruptions,
) error {
	replica := r.servingReplicas[deviceIndex%len(r.servingReplicas)]
	var columns []check.StreamHistory
	err := retryWhileUnavailable(ctx, func() (err error) {
		columns, err = r.readHistory(ctx, replica, deviceIndex)
		return err
	})
	if err != nil {
		return err
	}
	for channel, column := range columns {
		r.checker.CheckHistory(check.Stream{Device: deviceIndex, Channel: channel}, truth, column.Samples)
	}
	r.checker.CheckGaps(deviceIndex, truth, columns, interruptions)
	if r.protection != nil && len(interruptions.StartIndexes) == 1 && len(interruptions.ReplacedIndexes) == 0 {
		return r.protection.checkWindows(ctx, replica, deviceIndex, truth)
	}
	return nil
}

// getHistoryRange covers the run, with its time resolution, and an hour after it, where no sample may be.
func (r *run) getHistoryRange() (from, to *timestamppb.Timestamp) {
	start := r.cluster.StartTime.Add(-r.site.Workload.Delivery.TimeResolution)
	return timestamppb.New(start), timestamppb.New(r.cluster.StartTime.Add(r.duration + time.Hour))
}

// readHistory returns the samples and gaps of each of a device's channels.
func (r *run) readHistory(ctx context.Context, replica, deviceIndex int) ([]check.StreamHistory, error) {
	device := r.table.devices[deviceIndex]
	request := &apiv1.StreamHistoryRequest{Streams: []string{r.table.formatStream(device.Name, "*")}}
	request.From, request.To = r.getHistoryRange()
	responses, err := r.site.Replicas[replica].StreamHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	columns := make([]check.StreamHistory, len(device.Channels))
	for err == nil && responses.Receive() {
		for _, chunk := range responses.Msg().GetChunks() {
			if stream, isKnown := r.table.findChannel(device.Name, chunk.GetChannel()); isKnown &&
				err == nil {
				column := &columns[stream.Channel]
				column.Samples, err = appendChunk(column.Samples, chunk)
				column.Gaps = appendGaps(column.Gaps, chunk)
			}
		}
	}
	return columns, errors.Join(err, closeStream(responses))
}

// closeStream returns the error that ended stream. A broken connection counts as unavailable, as it does before the
// first message; the library calls it internal.
func closeStream[Message any](stream *connect.ServerStreamForClient[Message]) error {
	err := errors.Join(stream.Err(), stream.Close())
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

func appendGaps(gaps []check.Gap, chunk *apiv1.Chunk) []check.Gap {
	for _, gap := range chunk.GetGaps() {
		gaps = append(gaps, check.Gap{
			FromMs: gap.GetFrom().AsTime().UnixMilli(), ToMs: gap.GetTo().AsTime().UnixMilli(),
			Reason:      strings.ToLower(strings.TrimPrefix(gap.GetReason().String(), "GAP_REASON_")),
			IsUncertain: gap.GetUncertain(),
		})
	}
	return gaps
}

func appendChunk(samples []check.Sample, chunk *apiv1.Chunk) ([]check.Sample, error) {
	count, bounds := len(chunk.GetTimeDeltas()), chunk.GetBounds()
	if len(chunk.GetQualities()) != count || len(chunk.GetValues()) != count ||
		len(bounds) != count && len(bounds) != 1 {
		return nil, fmt.Errorf("the columns of channel %s differ in length", chunk.GetChannel())
	}
	timeMs := int64(0)
	for index, delta := range chunk.GetTimeDeltas() {
		timeMs += delta
		samples = append(samples, check.Sample{
			AsOfMs: timeMs, Value: schema.Value(chunk.GetValues()[index]), Bound: bounds[min(index, len(bounds)-1)],
			Quality: qualities[apiv1.Quality(chunk.GetQualities()[index])],
			IsHeld:  index < len(chunk.GetHeld()) && chunk.GetHeld()[index],
		})
	}
	return samples, nil
}

// readAnnouncements gives the checker the run's part of the durable log, from any of replicas that answers.
func (r *run) readAnnouncements(ctx context.Context, replicas []int) error {
	const pageSize, pageTimeout = 10_000, 5 * time.Second
	failureCount := 0
	surge := truth.NewSurgeMeter(&r.site.Workload.Scenario, r.startMs, r.site.Workload.SurgeStart)
	request := &apiv1.ListAnnouncementsRequest{Streams: []string{r.table.formatStream("*", "*")}, PageSize: pageSize}
	for {
		var page *apiv1.ListAnnouncementsResponse
		err := retryWhileUnavailable(ctx, func() (err error) {
			pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
			defer cancel()
			page, err = r.site.Replicas[replicas[failureCount%len(replicas)]].ListAnnouncements(pageCtx, request)
			if err != nil {
				failureCount++
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("read the announcement log: %w", err)
		}
		for _, announcement := range page.GetAnnouncements() {
			surge.ObserveAnnouncement(announcement.GetTime().AsTime().UnixMilli(),
				uint8(announcement.GetOldLevel()), uint8(announcement.GetNewLevel()))
			if device, isKnown := r.table.deviceIndexes[announcement.GetDevice()]; isKnown {
				r.checker.LogAnnouncement(convertAnnouncement(device, announcement))
			}
		}
		request.PageToken, r.surgeResponseMs = page.GetNextPageToken(), surge.ResponseMs
		if request.GetPageToken() == "" {
			return nil
		}
	}
}
