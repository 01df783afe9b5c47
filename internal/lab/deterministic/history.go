package deterministic

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// skipCheckStride, times the device count, is the number of skips per history read. A read decodes a whole span.
const skipCheckStride = 6

// writtenRow identifies a row that a device wrote. Its source regenerates the samples.
type writtenRow struct {
	workloadMs, timeMs int64
	// write is nil for the copy of a provisional row at an estimated time.
	write *check.Write
	// isSaved means that the device was told so in savedEpoch.
	isSaved    bool
	savedEpoch protocol.Epoch
	// isDisputed means that the device stamped the row by a cluster time that it knew to be wrong, or by an estimate.
	isDisputed bool
	// isRefused means that the write returned an error for its timestamp.
	isRefused bool
}

// checkHistory compares all history with what the devices wrote. It reads the replicas round-robin, so
// that one that rejoined without its history is found; newest replaces one that does not serve.
func (s *simulation) checkHistory(ctx context.Context, newest *twin.Site) error {
	errs := make([]error, len(s.devices))
	s.runParallel(len(s.devices), func(deviceIndex int) {
		site := newest
		if replica := s.replicas[deviceIndex%len(s.replicas)]; replica.isServing() {
			site = replica.getMachine().Twin
		}
		errs[deviceIndex] = s.checkDeviceHistory(ctx, site, deviceIndex)
	})
	return errors.Join(errs...)
}

// deviceHistory is all that history holds of one device.
type deviceHistory struct {
	streams   []check.StreamHistory
	estimated estimatedSamples
	// unmarkedTimes holds the times of the samples that are not in estimated.
	unmarkedTimes map[int64]bool
	// skipGaps holds, by channel, the gaps in which a reading may lie.
	skipGaps map[int][]history.Gap
	// pendingErr describes a pending gap, if there is one.
	pendingErr error
}

func (d *deviceProcess) readHistory(ctx context.Context, site *twin.Site) (deviceHistory, error) {
	// A wrong clock, and an estimate, can place a row years before or after the run.
	query := history.Query{Device: d.name, FromMs: 1, ToMs: d.getTrueTimeMs()}
	for _, row := range d.writtenRows {
		query.ToMs = max(query.ToMs, row.timeMs)
	}
	query.ToMs += time.Minute.Milliseconds()
	result := deviceHistory{
		estimated: estimatedSamples{}, unmarkedTimes: map[int64]bool{}, skipGaps: map[int][]history.Gap{},
	}
	for _, channel := range d.schema.Channels {
		query.Channels = append(query.Channels, channel.Name)
		result.streams = append(result.streams,
			check.StreamHistory{Samples: make([]check.Sample, 0, len(d.writtenRows))})
	}
	err := site.ReadHistory(ctx, query, func(page history.Page) error {
		stream := &result.streams[page.Channel]
		for _, gap := range page.Gaps {
			if gap.Reason == history.GapPending {
				result.pendingErr = fmt.Errorf("history of %s/%s is pending from %d to %d",
					d.name, query.Channels[page.Channel], gap.FromMs, gap.ToMs)
			}
			if d.canExplainSkip(gap) || gap.Reason == history.GapBeyondRetention {
				result.skipGaps[page.Channel] = append(result.skipGaps[page.Channel], gap)
			}
			stream.Gaps = append(stream.Gaps, check.Gap{
				FromMs: gap.FromMs, ToMs: gap.ToMs, Reason: gap.Reason.String(), IsUncertain: gap.IsUncertain,
			})
		}
		for _, sample := range page.Samples {
			next := check.Sample{
				AsOfMs: sample.TimeMs, Value: sample.Value, Bound: sample.Bound, Quality: sample.Quality.GetReported(),
				IsHeld: sample.Quality.IsHeld(),
			}
			stream.Samples = append(stream.Samples, next)
			if sample.IsTimeEstimated {
				result.estimated.add(page.Channel, next)
			} else {
				result.unmarkedTimes[sample.TimeMs] = true
			}
		}
		return nil
	})
	return result, err
}

func (s *simulation) checkDeviceHistory(ctx context.Context, site *twin.Site, deviceIndex int) error {
	device := s.devices[deviceIndex]
	if device.isRunning {
		device.markSaved()
	}
	stored, err := device.readHistory(ctx, site)
	if err != nil {
		return err
	}
	if stored.pendingErr != nil {
		return fmt.Errorf("%w, although the device has sent every row", stored.pendingErr)
	}
	if s.ChecksWindows {
		if err := device.checkWindows(ctx, site, stored.streams); err != nil {
			return err
		}
	}
	for _, row := range device.writtenRows {
		if device.damagedRows[row.workloadMs] {
			device.truth.MarkDamaged(row.timeMs)
		}
	}
	if err := device.recordEstimatedRows(stored.estimated); err != nil {
		return err
	}
	if err := device.markExpiredRows(site.GetStatus().HorizonMs, stored.streams); err != nil {
		return err
	}
	device.markDestroyedRows(site.GetEpoch())
	device.requireSavedRows(site.GetEpoch())
	written, err := s.rebuildTruth(deviceIndex)
	if err != nil {
		return err
	}
	for channel, stream := range stored.streams {
		s.checker.CheckHistory(check.Stream{Device: deviceIndex, Channel: channel}, written, stream.Samples)
	}
	// The runs that release their truth are too large for this.
	if s.keepsTruth() {
		for index, hash := range device.actions.listHashes {
			if !site.HasChannelList(hash) {
				device.interruptions.UnknownLists = append(device.interruptions.UnknownLists, uint8(index+1))
			}
		}
		site.View(func(view *twin.View) { device.interruptions.PresentMs = view.TimeMs() })
		s.checker.CheckGaps(deviceIndex, written, stored.streams, device.interruptions)
	}
	return device.checkEstimateMarks(&stored)
}

// checkEstimateMarks requires that history marks the times of the disputed rows as estimates, and no others.
func (d *deviceProcess) checkEstimateMarks(stored *deviceHistory) error {
	disputedTimes, knownTimes := map[int64]bool{}, map[int64]bool{}
	for _, row := range d.writtenRows {
		disputedTimes[row.timeMs] = disputedTimes[row.timeMs] || row.isDisputed
		knownTimes[row.timeMs] = knownTimes[row.timeMs] || !row.isDisputed
	}
	for _, row := range d.writtenRows {
		if stored.unmarkedTimes[row.timeMs] && !knownTimes[row.timeMs] {
			return fmt.Errorf("history of %s does not mark the time %d as an estimate", d.name, row.timeMs)
		}
		if stored.estimated[row.timeMs] != nil && !disputedTimes[row.timeMs] {
			return fmt.Errorf("history of %s marks the known time %d as an estimate", d.name, row.timeMs)
		}
	}
	return nil
}

// markExpiredRows lets history lack the rows before horizonMs, and removes the gaps before it from streams.
func (d *deviceProcess) markExpiredRows(horizonMs int64, streams []check.StreamHistory) error {
	if horizonMs == 0 {
		return nil
	}
	if ageMs := d.getTrueTimeMs() - horizonMs; d.Retention == 0 || ageMs < d.Retention.Milliseconds() {
		return fmt.Errorf("history that is %d ms old has expired, with Retention %v", ageMs, d.Retention)
	}
	d.truth.MarkExpired(horizonMs)
	for index := range streams {
		streams[index].Gaps = slices.DeleteFunc(streams[index].Gaps, func(gap check.Gap) bool {
			return gap.ToMs <= horizonMs
		})
	}
	return nil
}

// markDestroyedRows lets history lack a row from before a replacement of the disk only if the row is neither saved in
// epoch, the final one, nor on the final disk. It marks all other undamaged rows as intact.
func (d *deviceProcess) markDestroyedRows(epoch protocol.Epoch) {
	isOnDisk := map[int64]bool{}
	for _, row := range d.disk.rows {
		isOnDisk[row.workloadMs] = true
	}
	for _, run := range d.provisionalRuns {
		for _, row := range run.rows {
			delete(isOnDisk, row.rowAt.Milliseconds()) // The disk can lack the correction of the row's time.
		}
	}
	for _, row := range d.writtenRows {
		switch {
		case row.write == nil:
		case row.isSaved && row.savedEpoch == epoch:
			d.truth.MarkIntact(*row.write)
		case d.damagedRows[row.workloadMs]:
		case isOnDisk[row.workloadMs] || d.countReplacementsAfter(*row.write) == 0:
			d.truth.MarkIntact(*row.write)
		default:
			d.truth.MarkOptional(row.timeMs, row.timeMs)
		}
	}
}

func (d *deviceProcess) countReplacementsAfter(write check.Write) int {
	earlierCount, _ := slices.BinarySearch(d.interruptions.ReplacedIndexes, write.Index+1)
	return len(d.interruptions.ReplacedIndexes) - earlierCount
}

// requireSavedRows marks the rows that history must hold even if the device's disk was destroyed: those saved in
// the final epoch. Marks are times, so they leave out a timestamp that an unsaved row has too.
func (d *deviceProcess) requireSavedRows(epoch protocol.Epoch) {
	isUnsaved := map[int64]bool{}
	var timesMs []int64
	for _, row := range d.writtenRows {
		timesMs = append(timesMs, row.timeMs)
		if !row.isSaved || row.savedEpoch != epoch {
			isUnsaved[row.timeMs] = true
		}
	}
	slices.Sort(timesMs)
	firstIndex := 0
	for index, timeMs := range timesMs {
		if isUnsaved[timeMs] {
			firstIndex = index + 1
			continue
		}
		for priority := range schema.Priority(schema.PriorityCount) {
			d.truth.MarkSaved(priority, timesMs[firstIndex], timeMs)
		}
	}
}

// canExplainSkip reports whether a skipped reading may lie in gap. It is pending, unless a fault has destroyed it.
func (d *deviceProcess) canExplainSkip(gap history.Gap) bool {
	return gap.Reason == history.GapPending || gap.IsUncertain && len(d.diskReplacedMs) > 0 ||
		gap.Reason == history.GapLost && len(d.damagedRows)+len(d.diskReplacedMs) > 0
}

// isExpired reports whether gap is beyond retention, also by the true time.
func (d *deviceProcess) isExpired(gap history.Gap) bool {
	return gap.Reason == history.GapBeyondRetention && d.Retention > 0 &&
		d.getTrueTimeMs()-gap.ToMs >= d.Retention.Milliseconds()
}

// mayHaveEstimates reports whether history can have rows with estimated times, which the truth gets only after the run.
func (d *deviceProcess) mayHaveEstimates() bool {
	return slices.ContainsFunc(d.provisionalRuns, func(run provisionalRun) bool {
		return run.isUnmapped || d.countReplacementsAfter(run.first) > 0
	})
}

// checkPartialHistory checks stored, which site returned during the run: each sample describes a reading, and
// each reading before a stream's live value is a sample or lies in a gap that explains its absence.
func (d *deviceProcess) checkPartialHistory(site *twin.Site, stored *deviceHistory) {
	isOutOfOrder := d.findUnorderedTimes()
	mayHaveEstimates := d.mayHaveEstimates()
	site.View(func(view *twin.View) {
		device, isKnown := view.FindDevice(d.name)
		for index := 0; isKnown && index < len(device.Schema.Channels); index++ {
			stream := d.findStream(device.Schema, index)
			isSampled := map[int64]bool{}
			for _, sample := range stored.streams[stream.Channel].Samples {
				isSampled[sample.AsOfMs] = true
				if stored.estimated[sample.AsOfMs] == nil {
					d.checker.CheckHistorySample(stream, sample)
				}
			}
			if mayHaveEstimates {
				continue
			}
			d.checker.CheckSkippedHistory(stream, 0, view.GetValue(device, index).AsOfMs, func(timeMs int64) bool {
				// A gap can start one interval after a sample, although the next reading came earlier.
				containsTime := func(gap history.Gap) bool {
					sampleMs := gap.FromMs - device.Schema.Channels[index].Interval.Milliseconds()
					return timeMs < gap.ToMs && (gap.FromMs <= timeMs || isSampled[sampleMs] && sampleMs < timeMs)
				}
				return isSampled[timeMs] || isOutOfOrder[timeMs] ||
					slices.ContainsFunc(stored.skipGaps[stream.Channel], containsTime)
			})
		}
	})
}

// findUnorderedTimes returns the times of the rows that are not between those of all accepted rows before and after
// them, as after a restart with an earlier clock. Their positions do not tell a site these times.
func (d *deviceProcess) findUnorderedTimes() map[int64]bool {
	timesMs, latestMs, earliestMs := map[int64]bool{}, int64(math.MinInt64), int64(math.MaxInt64)
	for _, row := range d.writtenRows {
		if row.timeMs <= latestMs {
			timesMs[row.timeMs] = true
		} else if !row.isRefused {
			latestMs = row.timeMs
		}
	}
	for _, row := range slices.Backward(d.writtenRows) {
		if row.timeMs >= earliestMs {
			timesMs[row.timeMs] = true
		} else if !row.isRefused {
			earliestMs = row.timeMs
		}
	}
	return timesMs
}

// checkSkip reads, for some decimated values, the history since the stream's previous value.
func (u *subscriber) checkSkip(site *twin.Site, stream check.Stream, timeMs int64) {
	afterMs, hasSkipped := u.client.GetSkip()
	if !hasSkipped || u.replicas[u.replicaIndex].lacksFiles() {
		return
	}
	u.skipCount++
	if u.skipCount%(skipCheckStride*len(u.devices)+1) != 1 {
		return
	}
	device := u.devices[stream.Device]
	query := history.Query{
		Device: device.name, Channels: []string{device.schema.Channels[stream.Channel].Name},
		FromMs: afterMs, ToMs: timeMs,
	}
	var reported []history.Gap
	u.replicas[u.replicaIndex].require(site.ReadHistory(context.Background(), query, func(page history.Page) error {
		for _, sample := range page.Samples {
			reported = append(reported, history.Gap{FromMs: sample.TimeMs, ToMs: sample.TimeMs + 1})
		}
		for _, gap := range page.Gaps {
			if device.canExplainSkip(gap) || device.isExpired(gap) {
				reported = append(reported, gap)
			}
		}
		return nil
	}))
	u.checker.CheckSkippedHistory(stream, afterMs, timeMs, func(timeMs int64) bool {
		return slices.ContainsFunc(reported, func(gap history.Gap) bool {
			return gap.FromMs <= timeMs && timeMs < gap.ToMs
		})
	})
}

// rebuildTruth returns all that a device wrote. Its live truth keeps only what clients can still receive.
func (s *simulation) rebuildTruth(deviceIndex int) (*check.Truth, error) {
	device := s.devices[deviceIndex]
	if s.keepsTruth() {
		return device.truth, nil
	}
	var runs []truth.Run
	offsetMs := getTimeMs(s.start + s.Scenario.SourceSkewS.Duration())
	for _, written := range device.writtenRows {
		if len(runs) == 0 || runs[len(runs)-1].FirstMs != written.workloadMs {
			runs = append(runs, truth.Run{FirstMs: written.workloadMs, OffsetMs: offsetMs})
		}
		runs[len(runs)-1].RowCount++
	}
	rebuilt := device.truth.CopyMarks()
	_, err := truth.Rebuild(rebuilt, s.Workload, deviceIndex, runs)
	return rebuilt, err
}
