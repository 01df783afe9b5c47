package ledger

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// The reference model gives the gaps from the rows themselves, the set of saved ones and the set of lost ones.

// modelRow is a row as the device wrote it. Its samples share timeMs.
type modelRow struct {
	runNumber, index uint64
	timeMs           int64
	isRefused        bool
	// The next three are indexed like the channel list. isKnown means that shore must know of the sample by now.
	isSampled, isDelivered, isKnown [modelChannelCount]bool
	// isSaved is indexed by lane.
	isSaved [schema.PriorityCount]bool
	// isLost means that the device has reported so, and isDestroyed that a power loss has taken the row.
	isLost, isDestroyed bool
}

// modelGap is a sample that history lacks.
type modelGap struct {
	timeMs int64
	isLost bool
}

// listModelGaps returns the samples of channel that must lie in missing times.
func listModelGaps(rows []*modelRow, channel int) (gaps []modelGap) {
	for _, row := range rows {
		if row.isSampled[channel] && row.isKnown[channel] && !row.isDelivered[channel] {
			gaps = append(gaps, modelGap{row.timeMs, row.isLost || row.isDestroyed})
		}
	}
	return gaps
}

// listCompleteTimes returns the times between consecutive accepted samples of channel, in one run, that history has
// with only saved rows of lane between them. rows is in the order of writing.
func listCompleteTimes(rows []*modelRow, channel int, lane schema.Priority) (complete []interval) {
	var previous *modelRow
	for _, row := range rows {
		if previous != nil && (previous.runNumber != row.runNumber || !row.isSaved[lane]) {
			previous = nil
		}
		if !row.isSampled[channel] || row.isRefused || !row.isSaved[lane] {
			continue
		}
		if previous != nil {
			complete = append(complete, interval{previous.timeMs, row.timeMs})
		}
		previous = row
	}
	return complete
}

// isReported reports whether times has gap with its reason. A pending reason may precede a lost one, and a capacity
// can leave the reason uncertain.
func isReported(times []history.MissingTimes, gap modelGap) bool {
	return slices.ContainsFunc(times, func(missing history.MissingTimes) bool {
		return missing.FirstMs <= gap.timeMs && gap.timeMs <= missing.LastMs && !missing.IsLabel &&
			(missing.IsLost == gap.isLost || gap.isLost && !missing.IsUncertain ||
				missing.IsLost && missing.IsUncertain)
	})
}

// listSampleTimes returns, ascending, the times of the samples of channel that history has.
func listSampleTimes(rows []*modelRow, channel int) (timesMs []int64) {
	for _, row := range rows {
		if row.isDelivered[channel] {
			timesMs = append(timesMs, row.timeMs)
		}
	}
	slices.Sort(timesMs)
	return timesMs
}

// hasModelReason reports whether gap has the reason of one of times that holds missing. A certain loss has precedence
// over the uncertain ones, and also replaces those that it overlaps.
func hasModelReason(gap history.Gap, missing modelGap, times []history.MissingTimes) bool {
	// The rows of decimated frames need not have had a sample of the channel.
	isUncertain := func(loss history.MissingTimes) bool { return loss.IsUncertain || loss.FrameMs > 0 }
	hasCertainLoss := func(firstMs, lastMs int64) bool {
		return slices.ContainsFunc(times, func(other history.MissingTimes) bool {
			return other.IsLost && !isUncertain(other) && other.FirstMs <= lastMs && firstMs <= other.LastMs
		})
	}
	return slices.ContainsFunc(times, func(holder history.MissingTimes) bool {
		switch {
		case missing.timeMs < holder.FirstMs || holder.LastMs < missing.timeMs:
			return false
		case !holder.IsLost:
			return !holder.IsUncertain && gap.Reason == history.GapPending
		case gap.IsUncertain:
			return gap.Reason == history.GapLost && isUncertain(holder) &&
				!hasCertainLoss(missing.timeMs, missing.timeMs)
		}
		return gap.Reason == history.GapLost && hasCertainLoss(holder.FirstMs, holder.LastMs)
	})
}
