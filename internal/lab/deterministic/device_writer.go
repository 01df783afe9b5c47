package deterministic

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

// maxTimestampErrorMs is how far from true time Write may stamp a row while cluster time is right.
// The first measurement of cluster time can have a round trip of several seconds.
const maxTimestampErrorMs = 4000

// maxFloorWait is how long after its start a device may keep right timestamps from being live.
const maxFloorWait = 3 * time.Second

// backwardStep and forwardStep are the errors of the caller's clock with repeatsTimestamps.
const backwardStep, forwardStep = 2 * time.Second, 3 * time.Second

// writerState is what the program that writes to a device knows of its rows' timestamps.
type writerState struct {
	// provisionalRows holds this start's rows from before its first mapping, whose final timestamps
	// are not known yet. provisionalOffsetMs is their timestamp minus the monotonic time.
	provisionalRows     []provisionalRow
	provisionalOffsetMs int64
	// isMapped means that recordMappedRows has seen this start's first mapping.
	isMapped bool
	// lastAcceptedMs is the timestamp of this start's last row, if that was written without a warning.
	lastAcceptedMs int64
	lastAcceptedAt time.Duration
	// hasKnownTrueTime means that a row of this start had a right timestamp, so that a wrong one must be marked.
	hasKnownTrueTime bool
	// rightHeartbeatCount counts this start's heartbeats since the last one of an era in which cluster time lagged.
	rightHeartbeatCount int
}

type provisionalRow struct {
	row         schema.RowTable
	rowAt       time.Duration
	writtenAtMs int64
}

// getTimestampError returns the error of the caller's clock. With repeatsTimestamps, that clock also
// steps back, steps forward and stops, once in every 8 seconds.
func (d *deviceProcess) getTimestampError() time.Duration {
	skew := d.Scenario.SourceSkewS.Duration() + d.actions.sourceClockOffset
	if !d.repeatsTimestamps {
		return skew
	}
	switch d.rowAt / time.Second % 8 {
	case 2:
		return skew - backwardStep
	case 4:
		return skew + forwardStep
	case 6:
		return skew - d.rowAt%time.Second
	default:
		return skew
	}
}

// writeRow writes d.row. The rows of one write share a flush.
func (d *deviceProcess) writeRow() {
	if d.source.RowNumber == 1 {
		d.sender.BeginScan(&d.source.Write.RowTable)
	}
	if d.source.RowNumber == len(d.source.Write.Times) {
		defer d.sender.EndScan(d.getNow())
	}
	if epoch := d.spool.GetEpoch(); epoch != d.lastWriteEpoch {
		d.lastWriteEpoch, d.epochLearnedMs = epoch, d.getTrueTimeMs()
	}
	qualities, values := d.selectListedSamples()
	var err error
	if d.usesOwnClock {
		d.row.Times[0], err = d.sender.Write(d.getNow(), qualities, values)
	} else {
		d.row.Times[0] += getTimeMs(d.start + d.getTimestampError())
		err = d.sender.WriteAt(d.getNow(), d.getWallMs(), d.row.Times[0], qualities, values)
	}
	isRefused := errors.Is(err, session.ErrTimestampBackward) || errors.Is(err, session.ErrTimestampFuture)
	// After a crash, a new epoch gets no live sample within a margin of the last one from before.
	isBelowFloor := errors.Is(err, session.ErrTimestampBackward) &&
		(d.hasRollback() && d.firstRowIndex > 0 && d.getNow() < maxFloorWait ||
			d.mayPrecedeReplacedDisk(d.row.Times[0]))
	mayLag := d.mayUseLaggingTime()
	// A restore can set cluster time, and so the timestamps of Write, back behind rows that were live.
	isRefusedByLag := mayLag && (errors.Is(err, session.ErrTimestampFuture) ||
		d.usesOwnClock && d.rollbackCount > 0 && d.mayPrecedeFloor(d.row.Times[0]))
	isExpected := isRefusedByLag || isBelowFloor || errors.Is(err, session.ErrTimestampBackward) && d.precedesRowAhead()
	if !isRefused || !d.repeatsTimestamps && !isExpected && !d.hasAction(ActionStepSourceClock) {
		d.recordFailure(err)
	}
	if d.Stress && strings.HasSuffix(d.sender.GetStatus(d.getNow()).Refusal, send.ErrSessionDropped.Error()) {
		d.recordFailure(errors.New("writes return ErrRefused because the gateway started a new link session"))
	}
	d.writer.lastAcceptedMs = 0
	if err == nil && d.sender.IsMapped() && slices.Max(qualities) != schema.Absent {
		d.writer.lastAcceptedMs, d.writer.lastAcceptedAt = d.row.Times[0], d.now
	}
	switch {
	case !d.usesOwnClock && !mayLag:
		// The row was sampled no later than its timestamp, and no later than the write.
		d.recordRow(&d.row, d.rowAt, min(d.row.Times[0]-d.source.Write.LeadMs, d.getTrueTimeMs()), isRefused)
	case !d.usesOwnClock || d.sender.IsMapped():
		// Against cluster time that is behind, a late row with a right timestamp looks punctual.
		d.recordRow(&d.row, d.rowAt, d.getTrueTimeMs(), isRefused)
	default:
		row := d.row
		row.Times = slices.Clone(row.Times)
		row.Qualities, row.Values = slices.Clone(row.Qualities), slices.Clone(row.Values)
		d.writer.provisionalRows = append(d.writer.provisionalRows, provisionalRow{row, d.rowAt, d.getTrueTimeMs()})
		d.writer.provisionalOffsetMs = d.sender.GetTimeMs(0)
	}
}

// precedesRowAhead reports whether P4 keeps d.row from being live: Write followed a cluster time that was ahead, and a
// rollback has set that back.
func (d *deviceProcess) precedesRowAhead() bool {
	return d.usesOwnClock && d.rollbackCount > 0 && d.getMaxClockLeadMs() > 0 && d.mayPrecedeLiveRow(d.row.Times[0])
}

// mayPrecedeLiveRow reports whether clients can have seen a row that is not earlier than timeMs, the time of the next
// row.
func (d *deviceProcess) mayPrecedeLiveRow(timeMs int64) bool {
	return precedesAcceptedRow(d.writtenRows, timeMs) || d.mayPrecedeEarlierStart(timeMs)
}

// mayPrecedeFloor reports whether timeMs can be at most the time that the site had reached when its last rollback set
// cluster time back. A witness knows only that this happened before it learned of the new epoch.
func (d *deviceProcess) mayPrecedeFloor(timeMs int64) bool {
	const reportDelayMs = 1000
	learnedMs := max(d.subscriber.epochStartTrueMs, d.epochLearnedMs) + reportDelayMs
	return d.subscriber.seenRollbackCount != d.rollbackCount || d.spool.GetEpoch() != d.subscriber.epoch ||
		timeMs <= learnedMs+d.getMaxClockLeadMs()+clock.MaxSkew.Milliseconds()
}

// mayPrecedeEarlierStart allows for the margin within which a crash leaves the time of the last live row known.
func (d *deviceProcess) mayPrecedeEarlierStart(timeMs int64) bool {
	const crashMarginMs = 2000
	return precedesAcceptedRow(d.writtenRows[:d.firstRowIndex], timeMs-crashMarginMs)
}

func precedesAcceptedRow(rows []writtenRow, timeMs int64) bool {
	return slices.ContainsFunc(rows, func(row writtenRow) bool { return !row.isRefused && row.timeMs >= timeMs })
}

func (d *deviceProcess) recordRow(row *schema.RowTable, rowAt time.Duration, sampledAtMs int64, isRefused bool) {
	errorMs := row.Times[0] - sampledAtMs
	isWrong, isDisputed := d.isTimestampWrong(errorMs), d.sender.AreTimesDisputed()
	d.writer.hasKnownTrueTime = d.writer.hasKnownTrueTime || max(errorMs, -errorMs) < 500
	if d.usesOwnClock && isWrong && (!d.clusterTime.hasLagged || d.writer.hasKnownTrueTime && !isDisputed) {
		d.recordFailure(fmt.Errorf("a row's timestamp is %d ms from true time", errorMs))
	}
	write := d.truth.GetNextWrite()
	if isRefused {
		d.truth.RecordRefused(row, errorMs)
	} else {
		d.truth.Record(row, errorMs)
	}
	d.writtenRows = append(d.writtenRows, writtenRow{
		workloadMs: rowAt.Milliseconds(), timeMs: row.Times[0], write: &write, isDisputed: isDisputed,
		isRefused: isRefused,
	})
}

// recordMappedRows records the provisional rows, once the device has corrected their timestamps.
func (d *deviceProcess) recordMappedRows() {
	if !d.sender.IsMapped() || d.writer.isMapped {
		return
	}
	for _, provisional := range d.writer.provisionalRows {
		provisional.row.Times[0] += d.sender.GetTimeMs(0) - d.writer.provisionalOffsetMs
		d.recordRow(&provisional.row, provisional.rowAt, provisional.writtenAtMs, false)
	}
	d.writer.provisionalRows, d.writer.isMapped = nil, true
	d.recordStatedEstimates()
}

// isLastRowLive reports whether the last row is live, if it was written without a warning.
func (d *deviceProcess) isLastRowLive() (isLive bool) {
	site := d.findNewestSite()
	// A timestamp that was accepted in one era can be future in the next.
	// Write's timestamps never step back, so they stay ahead if a restore sets back a cluster time that was ahead.
	mayStayAhead := d.usesOwnClock && d.rollbackCount > 0 && d.getMaxClockLeadMs() > 0 &&
		(d.writer.lastAcceptedMs > getTimeMs(d.writer.lastAcceptedAt) ||
			d.mayPrecedeEarlierStart(d.writer.lastAcceptedMs))
	// A restart looks like a rollback of the disk, after which P4 forbids a timestamp of a time that was set back.
	isSetBack := d.usesOwnClock && d.rollbackCount > 0 && d.firstRowIndex > 0 &&
		d.mayPrecedeFloor(d.writer.lastAcceptedMs) &&
		d.writer.lastAcceptedMs < getTimeMs(d.writer.lastAcceptedAt)-maxClusterTimeLagMs && d.clusterTime.hasLagged
	// The device cannot know whether a one-way frame was served, so P4 forbids an earlier timestamp in a new epoch.
	isSetBack = isSetBack || d.rollbackCount > 0 && d.writer.lastAcceptedMs < d.oneWayMs
	if isSetBack || d.mayPrecedeReplacedDisk(d.writer.lastAcceptedMs) || d.writer.lastAcceptedMs == 0 ||
		!d.isScheduled() || site == nil || mayStayAhead ||
		d.clusterTime.lastLagAt > d.writer.lastAcceptedAt {
		return true
	}
	site.View(func(view *twin.View) {
		device, isKnown := view.FindDevice(d.name)
		for channel := 0; isKnown && channel < len(device.Schema.Channels); channel++ {
			isLive = isLive || view.GetValue(device, channel).AsOfMs >= d.writer.lastAcceptedMs
		}
	})
	return isLive
}

// mayPrecedeReplacedDisk reports whether a disk that is gone can have served an as-of time after timeMs. That is any
// time up to the last rollback.
func (d *deviceProcess) mayPrecedeReplacedDisk(timeMs int64) bool {
	return d.rollbackCount > 0 && len(d.diskReplacedMs) > 0 && (d.subscriber.seenRollbackCount != d.rollbackCount ||
		timeMs <= d.subscriber.epochStartMs+clock.MaxSkew.Milliseconds())
}
