package live

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// ListStreams returns the streams that t selects.
func (s *Site) ListStreams(t *selection.Target) ([]twin.Stream, error) {
	members, err := s.FindMembers(t)
	var streams []twin.Stream
	for _, m := range members {
		for _, channel := range m.Channels {
			streams = append(streams, twin.Stream{Device: m.Name, Channel: m.Schema.Channels[channel].Name})
		}
	}
	return streams, err
}

// ListGuardedStreams is ListStreams with the channels that have left their device's list, whose
// guards remain.
func (s *Site) ListGuardedStreams(t *selection.Target) ([]twin.Stream, error) {
	selector := selection.NewSelector(t.Patterns)
	var devices []*twin.Device
	s.Twin.View(func(view *twin.View) { devices = selector.ListCandidates(view) })
	current := selection.Target{Site: t.Site, Patterns: t.Patterns, Required: slices.Clone(t.Required)}
	var former []twin.Stream
	for _, device := range devices {
		channels := selector.MatchFormerChannels(device)
		current.Required = selection.DropMatched(current.Required, device.Name, channels)
		for _, channel := range channels {
			former = append(former, twin.Stream{Device: device.Name, Channel: channel})
		}
	}
	streams, err := s.ListStreams(&current)
	return append(streams, former...), err
}

// selected is what a request's patterns match.
type selected struct {
	members     []selection.Member
	streamCount int
	// former holds the matching former channels of the devices that are no members.
	former []twin.Stream
	// unregistered holds the result of Selector.ListUnregisteredStreams.
	unregistered []twin.Stream
}

// viewMembers resolves t's patterns, and calls read with the result in a view in which it is
// current. The matching runs outside the view, which blocks the state machine.
func (s *Site) viewMembers(
	t *selection.Target, read func(*twin.View, selected),
) error {
	if len(t.Patterns) <= maxNamedStreamCount && t.IsLiteral() && s.viewStreams(t.Patterns, read) {
		return nil
	}
	selector := selection.NewSelector(t.Patterns)
	var devices []*twin.Device
	s.View(func(view *twin.View) { devices = selector.ListCandidates(view) })
	for isCurrent := false; !isCurrent; {
		if err := selection.CheckRequired(t.Required, devices); err != nil {
			return err
		}
		found := selected{
			former:       selector.ListFormerStreams(devices),
			unregistered: selector.ListUnregisteredStreams(s.Twin.GetConfig().ListDeviceNames(), devices),
		}
		found.members, found.streamCount = selector.ListMembers(devices)
		s.View(func(view *twin.View) {
			current := selector.ListCandidates(view)
			isCurrent, devices = slices.Equal(current, devices), current
			if isCurrent {
				read(view, found)
			}
		})
	}
	return nil
}

// maxNamedStreamCount limits the time for which viewStreams blocks the state machine.
const maxNamedStreamCount = 128

// viewStreams is viewMembers for point reads, at a cost that does not depend on the site's size. It reports false, and
// does nothing, unless each of streams is the name of an existing one.
func (s *Site) viewStreams(streams []pattern.Pattern, read func(*twin.View, selected)) (exists bool) {
	if len(streams) > 1 {
		streams = slices.Clone(streams)
		slices.SortFunc(streams, func(a, b pattern.Pattern) int { return cmp.Compare(a.Device, b.Device) })
	}
	s.View(func(view *twin.View) {
		var found selected
		if found.members, found.streamCount, exists = selection.ListNamedMembers(view, streams); exists {
			read(view, found)
		}
	})
	return exists
}

// FindMembers resolves t's patterns.
func (s *Site) FindMembers(t *selection.Target) (members []selection.Member, err error) {
	err = s.viewMembers(t, func(_ *twin.View, found selected) { members = found.members })
	return members, err
}
