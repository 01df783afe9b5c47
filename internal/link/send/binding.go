package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
)

// A device's name and incarnation are most of a binding, and a site's lanes start together. Once shore has saved the
// binding of a device's control flow, its other flows name that flow instead. Its handle is not freed before they are
// bound, so a late binding cannot name another device.

// bindFlow queues the first message of a new flow.
func (s *senderSession) bindFlow(now time.Duration, flow *Flow, binding link.Binding) {
	controlID := binding.Segment
	controlID.Number = protocol.ControlSegment
	switch control := s.controlFlows[controlID]; {
	case flow.queue.class == link.Control && binding.Segment == controlID:
		s.controlFlows[controlID] = flow
		flow.forget = func() {
			if s.controlFlows[controlID] == flow {
				delete(s.controlFlows, controlID)
			}
		}
	case control != nil && control.savedCount > 0:
		binding.Segment.Device, binding.ControlHandle = "", control.handle
		flow.control = control
		control.referenceCount++
	}
	flow.enqueue(now, binding.Append(nil))
}

// releaseControl follows the commit of the flow's binding, or shows that none will follow.
func (f *Flow) releaseControl() {
	if control := f.control; control != nil {
		f.control = nil
		control.referenceCount--
		control.releaseIfDone()
	}
}
