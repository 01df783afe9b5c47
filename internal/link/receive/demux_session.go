package receive

import (
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/link"
)

// Limits on one session's memory.
const (
	maxBufferedBytes = 64 << 20
	// bufferedChunkCost is charged for each waiting chunk in addition to its payload.
	bufferedChunkCost = 48
)

// demuxSession is the Demux's state for one Sender.
type demuxSession struct {
	identity link.Identity
	// serial names the session in protocol.Message.Route.
	serial  uint32
	heardMs int64
	applied [link.ClassCount]rangeset.Set
	// refused and deferred hold the blocks with shared chunks that are not applied. deferred is ordered by number.
	refused  [link.ClassCount]rangeset.Set
	deferred [link.ClassCount][]link.EncodedBlock
	flows    map[link.FlowID]*demuxFlow
	feeds    [link.FeedCount]feed
	// isBroken makes Publish drop a session whose reports were rejected. Its Sender then starts again.
	isBroken bool
	// capacityKbps is that of the Sender's last status, or 0 if it had no devices. Only acknowledgements
	// use it and the next status replaces it, so snapshots omit it.
	capacityKbps uint64
	links        sessionLinks

	// The remaining fields are derived from those above.

	// controlHandles holds, in ascending order, the bound control flows of each device.
	controlHandles map[string][]uint16
	deviceCount    uint64
	bufferedBytes  int
	// view is nil after a change.
	view *sessionView
}

// demuxFlow restores the order of one flow.
type demuxFlow struct {
	// nextIndex is the first chunk that is not delivered. waiting holds later ones, by index.
	nextIndex uint64
	waiting   []link.Chunk
	// partial holds the delivered fragments of the next message.
	partial []byte
	isBound bool
	binding link.Binding
	// isRejected discards all further chunks.
	isRejected bool
	// isCurrent marks the control flow that was bound last for its device, in any session.
	isCurrent bool
	// itemSerials holds the serial of the flow's item in each feed, or 0.
	itemSerials [link.FeedCount]uint64
}

func newDemuxSession(id link.Identity, serial uint32) *demuxSession {
	return &demuxSession{
		identity: id, serial: serial, flows: map[link.FlowID]*demuxFlow{}, controlHandles: map[string][]uint16{},
	}
}

func (f *demuxFlow) getBufferedBytes() int {
	size := len(f.partial)
	for _, item := range f.waiting {
		size += len(item.Payload) + bufferedChunkCost
	}
	return size
}

func (s *demuxSession) getView() *sessionView {
	if s.view == nil {
		s.removeObsoleteItems()
		s.view = &sessionView{
			identity: s.identity, heardMs: s.heardMs, deviceCount: s.deviceCount, capacityKbps: s.capacityKbps,
			feeds: s.feeds, links: s.links,
		}
		for class, set := range s.applied {
			s.view.applied[class], s.view.refused[class] = slices.Clone(set), slices.Clone(s.refused[class])
		}
	}
	return s.view
}

func (s *demuxSession) rejectFlow(id link.FlowID, flow *demuxFlow) {
	if flow.isRejected {
		return
	}
	s.bufferedBytes -= flow.getBufferedBytes()
	flow.isRejected = true
	flow.waiting, flow.partial = nil, nil
	s.isBroken = s.isBroken || id == link.SessionFlowID
	s.addItem(link.Rejections, id, flow, nil)
}

// indexControlFlow records a bound flow of the Control class under its device's name.
func (s *demuxSession) indexControlFlow(handle uint16, flow *demuxFlow) {
	name := flow.binding.Segment.Device
	position, _ := slices.BinarySearch(s.controlHandles[name], handle)
	s.controlHandles[name] = slices.Insert(s.controlHandles[name], position, handle)
	if flow.isCurrent {
		s.deviceCount++
	}
}

// releaseDevice stops counting a device that has connected again.
func (s *demuxSession) releaseDevice(name string) {
	for _, handle := range s.controlHandles[name] {
		if flow := s.flows[link.FlowID{Class: link.Control, Handle: handle}]; flow.isCurrent {
			flow.isCurrent, s.view = false, nil
			s.deviceCount--
		}
	}
}

func (s *demuxSession) closeFlow(id link.FlowID) {
	flow := s.flows[id]
	if flow == nil || id == link.SessionFlowID {
		return
	}
	delete(s.flows, id)
	for kind, serial := range flow.itemSerials {
		s.feeds[kind].hasObsoleteItems = s.feeds[kind].hasObsoleteItems || serial != 0
	}
	s.bufferedBytes -= flow.getBufferedBytes()
	if id.Class != link.Control || !flow.isBound {
		return
	}
	if flow.isCurrent {
		s.deviceCount--
	}
	name := flow.binding.Segment.Device
	s.controlHandles[name] = slices.DeleteFunc(s.controlHandles[name], func(handle uint16) bool {
		return handle == id.Handle
	})
	if len(s.controlHandles[name]) == 0 {
		delete(s.controlHandles, name)
	}
}
