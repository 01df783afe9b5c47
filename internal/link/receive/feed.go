package receive

import (
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/link"
)

// feed is the replicated state of one link.DownloadKind of a session: at most one item per open flow.
// A gateway confirms nothing through the log, because the size is bounded by the flows.
type feed struct {
	lastSerial uint64
	// items is ordered by serial. Views share it, so it is only appended to or replaced.
	items []link.FeedItem
	// hasObsoleteItems means that an item's flow has closed or has a later item.
	hasObsoleteItems bool
}

// addItem makes payload the state of flow in the feed of kind.
func (s *demuxSession) addItem(kind link.DownloadKind, id link.FlowID, flow *demuxFlow, payload []byte) {
	f := &s.feeds[kind]
	f.lastSerial++
	f.hasObsoleteItems = f.hasObsoleteItems || flow.itemSerials[kind] != 0
	f.items = append(f.items, link.FeedItem{Serial: f.lastSerial, Flow: id, Payload: payload})
	flow.itemSerials[kind] = f.lastSerial
	s.view = nil
}

// removeObsoleteItems runs once per log entry, so that a directive for every device costs one pass.
func (s *demuxSession) removeObsoleteItems() {
	for kind := range s.feeds {
		f := &s.feeds[kind]
		if !f.hasObsoleteItems {
			continue
		}
		f.hasObsoleteItems = false
		f.items = slices.DeleteFunc(slices.Clone(f.items), func(item link.FeedItem) bool {
			flow := s.flows[item.Flow]
			return flow == nil || flow.itemSerials[kind] != item.Serial
		})
	}
}

// buildBatch returns the next items after afterSerial, up to about link.MaxBatchSize.
func (f *feed) buildBatch(sessionID int64, afterSerial uint64) link.Batch {
	// itemOverhead is the most that an item's serial, flow and length take.
	const itemOverhead = 16
	items := f.items[sort.Search(len(f.items), func(index int) bool { return f.items[index].Serial > afterSerial }):]
	batch := link.Batch{SessionID: sessionID, AfterSerial: afterSerial, LastSerial: f.lastSerial, Items: items}
	size := 0
	for index, item := range items {
		if size >= link.MaxBatchSize {
			batch.Items, batch.LastSerial = items[:index], item.Serial-1
			break
		}
		size += len(item.Payload) + itemOverhead
	}
	return batch
}
