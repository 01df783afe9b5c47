package history

import (
	"cmp"

	"twinsync.example/twinsync/internal/schema"
)

// maxChannelDelayMs is how far the timestamps of a channel's skipped samples are taken to trail those of its lane. It
// keeps a channel that stopped long ago from reading as pending ever since.
const maxChannelDelayMs = 60_000

// AppendShedTimes appends the times of the samples that a shed lane leaves in the spool. asOfMs is the time of the live
// value of channel.
func (m *MissingRows) AppendShedTimes(
	dst []MissingTimes, channel *schema.Channel, asOfMs int64, lane *LaneState,
) []MissingTimes {
	firstMs := cmp.Or(lane.CheckpointMs, lane.TimeMs)
	if newestMs := m.getNewestMs(); newestMs != 0 {
		firstMs = newestMs - maxChannelDelayMs
		if column, found := findColumn(m.schema, lane.Priority, channel.Name); found {
			asOfMs = max(asOfMs, m.lastMs[column])
		}
		if asOfMs == 0 {
			firstMs = newestMs + 1
		}
	}
	firstMs = max(firstMs, asOfMs+max(channel.Interval.Milliseconds(), 1))
	return appendUnlessEmpty(dst, MissingTimes{FirstMs: firstMs, LastMs: lane.TimeMs})
}

// AppendLaggingTimes appends the time from a fresh value of channel at asOfMs to nowMs, if the lane trails laterMs, the
// time of later rows in another lane, by enough for a gap.
func (m *MissingRows) AppendLaggingTimes(
	dst []MissingTimes, channel *schema.Channel, asOfMs, laterMs, nowMs int64,
) []MissingTimes {
	if laterMs-m.getNewestMs() <= NewDefinition(channel, 0).gapThresholdMs {
		return dst
	}
	return appendUnlessEmpty(dst, MissingTimes{FirstMs: asOfMs + 1, LastMs: nowMs, IsLabel: true, IsInTransit: true})
}

// writeCrashTimes stores each channel's time around r, which has no known row, if r spans a crash.
func (w *Writer) writeCrashTimes(device string, priority schema.Priority, r *missingRange) {
	if !r.isUncertain() {
		return
	}
	queuedStartsMs := map[int64]bool{}
	for column, channel := range r.schema.Lanes[priority].Channels {
		times := r.columns[column]
		if !times.hasPrevious && r.followsDestroyedRows() {
			w.WriteMissingTimes(device, channel.Name,
				newLeadingLabel(times.joinedMs, cmp.Or(times.afterMs, times.beforeMs, r.savedMs)))
		}
		// If the next run's timestamps start earlier, the sample after afterMs does not follow the downtime.
		hasSteppedBack := 0 < times.beforeMs && times.beforeMs < times.afterMs
		if !times.hasPrevious || times.afterMs == 0 || hasSteppedBack {
			continue
		}
		firstMs := times.afterMs + 1
		// A channel that has joined the lane can have later samples in its former one, so its range makes no gap.
		w.WriteMissingTimes(device, channel.Name, MissingTimes{
			FirstMs: firstMs, LastMs: max(r.getBeforeMs(column)-1, firstMs), IsUncertain: true,
			EndsAtSample: times.beforeMs == 0, IsLabel: times.joinedMs != 0, rows: r.rows, priority: priority,
		})
		if startMs := GetRollupStart(firstMs); !queuedStartsMs[startMs] {
			queuedStartsMs[startMs] = true
			w.queueRebuild(device, timeRange{minMs: firstMs, maxMs: firstMs})
		}
	}
}
