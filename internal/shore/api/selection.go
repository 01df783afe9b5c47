package api

import (
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin"
)

// projection is the part of one schema that a request selects. It is immutable.
type projection struct {
	// layoutID numbers a selector's projections.
	layoutID uint32
	// channels holds ascending indexes into Schema.Channels.
	channels []int
	// columns holds, for each lane, ascending indexes into its channels. positions holds the
	// index in channels of each of them.
	columns, positions [schema.PriorityCount][]int
}

func newProjection(layoutID uint32, s *schema.Schema, channels []int) *projection {
	p := &projection{layoutID: layoutID, channels: channels}
	for position, index := range channels {
		priority := s.Channels[index].Priority
		p.columns[priority] = append(p.columns[priority], s.LaneIndexes[index])
		p.positions[priority] = append(p.positions[priority], position)
	}
	return p
}

// selector matches one site's patterns against devices. It is not safe for concurrent use.
type selector struct {
	// channelsByDevice holds the patterns that name a device, and wildcards all others.
	channelsByDevice map[string][]pattern.Glob
	wildcards        []pattern.Pattern
	// projections is keyed by a schema's hash and the channel globs that apply to it.
	projections map[string]*projection
}

func newSelector(patterns []pattern.Pattern) *selector {
	s := &selector{channelsByDevice: map[string][]pattern.Glob{}, projections: map[string]*projection{}}
	for _, p := range patterns {
		if p.Device.IsLiteral() {
			s.channelsByDevice[string(p.Device)] = append(s.channelsByDevice[string(p.Device)], p.Channel)
		} else {
			s.wildcards = append(s.wildcards, p)
		}
	}
	return s
}

// listCandidates returns the devices that might be selected, ordered by name.
func (s *selector) listCandidates(view *twin.View) []*twin.Device {
	if len(s.wildcards) > 0 {
		return view.Devices()
	}
	var devices []*twin.Device
	for _, name := range slices.Sorted(maps.Keys(s.channelsByDevice)) {
		if device, found := view.FindDevice(name); found {
			devices = append(devices, device)
		}
	}
	return devices
}

// listGlobs returns the channel globs that apply to a device.
func (s *selector) listGlobs(device string) []pattern.Glob {
	globs := slices.Clip(s.channelsByDevice[device])
	for _, p := range s.wildcards {
		if p.Device.Match(device) {
			globs = append(globs, p.Channel)
		}
	}
	return globs
}

// project returns the selected channels of device, which may be none.
func (s *selector) project(device *twin.Device) *projection {
	globs := s.listGlobs(device.Name)
	key := append(make([]byte, 0, 128), device.Schema.Hash[:]...)
	for _, glob := range globs {
		key = append(append(key, glob...), '/')
	}
	if cached := s.projections[string(key)]; cached != nil {
		return cached
	}
	p := newProjection(uint32(len(s.projections)), device.Schema, matchChannels(device.Schema, globs...))
	s.projections[string(key)] = p
	return p
}

// matchChannels returns the ascending indexes of the channels that match any of globs.
func matchChannels(s *schema.Schema, globs ...pattern.Glob) []int {
	var indexes []int
	var wildcards []pattern.Glob
	for _, glob := range globs {
		if !glob.IsLiteral() {
			wildcards = append(wildcards, glob)
		} else if index, found := s.FindChannel(string(glob)); found {
			indexes = append(indexes, index)
		}
	}
	for index := 0; len(wildcards) > 0 && index < len(s.Channels); index++ {
		if slices.ContainsFunc(wildcards, func(glob pattern.Glob) bool { return glob.Match(s.Channels[index].Name) }) {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// member is a device with at least one selected channel.
type member struct {
	*twin.Device
	*projection
}

func (s *selector) listMembers(devices []*twin.Device) (members []member, streamCount int) {
	for _, device := range devices {
		if p := s.project(device); len(p.channels) > 0 {
			members, streamCount = append(members, member{device, p}), streamCount+len(p.channels)
		}
	}
	return members, streamCount
}

// checkRequired fails if a pattern matches no stream of devices, which is usually a misspelling.
// A site without any device is not an error for a pattern that names none.
func checkRequired(required []pattern.Pattern, devices []*twin.Device) error {
	for _, p := range required {
		candidates := devices
		if p.Device.IsLiteral() {
			index, found := findDevice(devices, string(p.Device))
			if !found {
				return newError(connect.CodeNotFound, "pattern %q: the site has no device %q", p, p.Device)
			}
			candidates = devices[index : index+1]
		}
		if err := checkPattern(p, candidates); err != nil {
			return err
		}
	}
	return nil
}

func checkPattern(p pattern.Pattern, devices []*twin.Device) error {
	var previous *schema.Schema
	for _, device := range devices {
		if device.Schema != previous && p.Device.Match(device.Name) {
			if previous = device.Schema; len(matchChannels(device.Schema, p.Channel)) > 0 {
				return nil
			}
		}
	}
	switch {
	case len(devices) == 0:
		return nil
	case previous == nil:
		return newError(connect.CodeNotFound, "pattern %q: no device matches %q", p, p.Device)
	}
	return newError(connect.CodeNotFound, "pattern %q: no channel matches %q", p, p.Channel)
}

// findDevice searches devices, which is ordered by name.
func findDevice(devices []*twin.Device, name string) (int, bool) {
	return slices.BinarySearchFunc(devices, name, func(device *twin.Device, name string) int { return strings.Compare(device.Name, name) })
}

// viewMembers resolves t's patterns, and calls read with the result in a view in which it is
// current. The matching runs outside the view, which blocks the state machine.
func (s *site) viewMembers(t *target, read func(view *twin.View, members []member, streamCount int)) error {
	if len(t.patterns) == 1 && s.viewStream(t.patterns[0], read) {
		return nil
	}
	selector := newSelector(t.patterns)
	var devices []*twin.Device
	s.twin.View(func(view *twin.View) { devices = selector.listCandidates(view) })
	for isCurrent := false; !isCurrent; {
		if err := checkRequired(t.required, devices); err != nil {
			return err
		}
		members, streamCount := selector.listMembers(devices)
		s.twin.View(func(view *twin.View) {
			current := selector.listCandidates(view)
			if isCurrent, devices = slices.Equal(current, devices), current; isCurrent {
				read(view, members, streamCount)
			}
		})
	}
	return nil
}

// viewStream is viewMembers for a point read. It reports false, and does nothing, unless p is the name of an existing stream.
func (s *site) viewStream(p pattern.Pattern, read func(view *twin.View, members []member, streamCount int)) (exists bool) {
	if !p.Device.IsLiteral() || !p.Channel.IsLiteral() {
		return false
	}
	s.twin.View(func(view *twin.View) {
		if device, found := view.FindDevice(string(p.Device)); found {
			channels := matchChannels(device.Schema, p.Channel)
			if exists = len(channels) > 0; exists {
				read(view, []member{{device, newProjection(0, device.Schema, channels)}}, 1)
			}
		}
	})
	return exists
}

// findMembers resolves t's patterns.
func (s *site) findMembers(t *target) (members []member, err error) {
	err = s.viewMembers(t, func(_ *twin.View, found []member, _ int) { members = found })
	return members, err
}
