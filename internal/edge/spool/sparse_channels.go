package spool

import (
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// allChannels includes the indexes of any channel list.
var allChannels = rangeset.Range{End: schema.MaxChannelCount}

// addSparseChannels adds channels to e.sparseChannels.
func (e *extent) addSparseChannels(channels ...rangeset.Range) {
	for _, added := range channels {
		if e.sparseChannels.CountWithin(added) < added.Count() {
			e.sparseChannels = slices.Clone(e.sparseChannels)
			e.sparseChannels.Add(added)
			e.sparseChannels.LimitLength(protocol.MaxChannelRangeCount)
		}
	}
}

// appendLoss appends the statement of e, which is lost. Its rows need not have had a sample of e.sparseChannels, so
// those get an uncertain extent of their own.
func (e *extent) appendLoss(dst []protocol.Extent) []protocol.Extent {
	channels := e.Channels
	if len(channels) == 0 {
		channels = rangeset.Set{allChannels}
	}
	certain, uncertain := e.Extent, e.Extent
	if certain.Channels = subtractChannels(channels, e.sparseChannels); e.IsUncertain ||
		slices.Equal(certain.Channels, channels) {
		certain.Channels = slices.Clone(e.Channels)
		return append(dst, certain)
	}
	// Only the uncertain set may be widened.
	certain.Channels = certain.Channels[:min(len(certain.Channels), protocol.MaxChannelRangeCount)]
	uncertain.Channels, uncertain.IsUncertain = subtractChannels(channels, certain.Channels), true
	uncertain.Channels.LimitLength(protocol.MaxChannelRangeCount)
	if len(certain.Channels) > 0 {
		dst = append(dst, certain)
	}
	return append(dst, uncertain)
}

func subtractChannels(channels, excluded rangeset.Set) rangeset.Set {
	rest := slices.Clone(channels)
	for _, removed := range excluded {
		rest.Remove(removed)
	}
	return rest
}
