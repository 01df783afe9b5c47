// Package selection resolves stream patterns to the devices and channels of one site.
package selection

import (
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/twin"
)

// Target is one site's part of a request.
type Target struct {
	Site     string
	Patterns []pattern.Pattern
	// Required holds the patterns that select no other site, so they must match a stream here.
	Required []pattern.Pattern
	// HasOtherSites means that the request has other targets.
	HasOtherSites bool
	// Labels is the argument of ResolveLabels. MemberHash identifies the devices that label selectors have got from it.
	Labels     *label.Site
	MemberHash uint64
	// unresolved holds the request's patterns if Patterns differs from them.
	unresolved []pattern.Pattern
}

// ProjectionCache finds the projection of each of a log's updates without matching a pattern.
type ProjectionCache struct {
	Selector *Selector
	byID     []*Projection
}

// Project returns the selected channels of device, which may be none.
func (c *ProjectionCache) Project(device *twin.Device) *Projection {
	if missing := int(device.ID) + 1 - len(c.byID); missing > 0 {
		c.byID = append(c.byID, make([]*Projection, missing)...)
	}
	if c.byID[device.ID] == nil {
		c.byID[device.ID] = c.Selector.Project(device)
	}
	return c.byID[device.ID]
}

// Projection is the part of one schema that a request selects. It is immutable.
type Projection struct {
	// LayoutID numbers a selector's projections.
	LayoutID uint32
	// Channels holds ascending indexes into Schema.Channels.
	Channels []int
	// Columns holds, for each lane, ascending indexes into its channels. positions holds the
	// index in channels of each of them.
	Columns, Positions [schema.PriorityCount][]int
}

// NewProjection returns the projection of s on channels, which are ascending indexes.
func NewProjection(layoutID uint32, s *schema.Schema, channels []int) *Projection {
	p := &Projection{LayoutID: layoutID, Channels: channels}
	for position, index := range channels {
		priority := s.Channels[index].Priority
		p.Columns[priority] = append(p.Columns[priority], s.LaneIndexes[index])
		p.Positions[priority] = append(p.Positions[priority], position)
	}
	return p
}

// Selector matches one site's patterns against devices. It is not safe for concurrent use.
type Selector struct {
	// channelsByDevice holds the patterns that name a device, and wildcards all others.
	channelsByDevice map[string][]pattern.Glob
	wildcards        []pattern.Pattern
	// projections is keyed by a schema's hash and the channel globs that apply to it.
	projections map[string]*Projection
}

// NewSelector returns a selector of the streams that match any of patterns.
func NewSelector(patterns []pattern.Pattern) *Selector {
	s := &Selector{channelsByDevice: map[string][]pattern.Glob{}, projections: map[string]*Projection{}}
	for _, p := range patterns {
		if p.Device.IsLiteral() {
			s.channelsByDevice[string(p.Device)] = append(s.channelsByDevice[string(p.Device)], p.Channel)
		} else {
			s.wildcards = append(s.wildcards, p)
		}
	}
	return s
}

// ListCandidates returns the devices that might be selected, ordered by name.
func (s *Selector) ListCandidates(view *twin.View) []*twin.Device {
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

// ListGlobs returns the channel globs that apply to a device.
func (s *Selector) ListGlobs(device string) []pattern.Glob {
	globs := slices.Clip(s.channelsByDevice[device])
	for _, p := range s.wildcards {
		if p.Device.Match(device) {
			globs = append(globs, p.Channel)
		}
	}
	return globs
}

// Project returns the selected channels of device, which may be none.
func (s *Selector) Project(device *twin.Device) *Projection {
	globs := s.ListGlobs(device.Name)
	key := append(make([]byte, 0, 128), device.Schema.Hash[:]...)
	for _, glob := range globs {
		key = append(append(key, glob...), '/')
	}
	if cached := s.projections[string(key)]; cached != nil {
		return cached
	}
	p := NewProjection(uint32(len(s.projections)), device.Schema, MatchChannels(device.Schema, globs...))
	s.projections[string(key)] = p
	return p
}

// MatchChannels returns the ascending indexes of the channels that match any of globs.
func MatchChannels(s *schema.Schema, globs ...pattern.Glob) []int {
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

// Member is a device with at least one selected channel.
type Member struct {
	*twin.Device
	*Projection
}

// ListMembers returns the devices that have a selected channel, and the number of selected streams.
func (s *Selector) ListMembers(devices []*twin.Device) (members []Member, streamCount int) {
	for _, device := range devices {
		if p := s.Project(device); len(p.Channels) > 0 {
			members, streamCount = append(members, Member{device, p}), streamCount+len(p.Channels)
		}
	}
	return members, streamCount
}

// CheckRequired fails if a pattern matches no stream of devices, which is usually a misspelling.
// A site without any device is not an error for a pattern that names none.
func CheckRequired(required []pattern.Pattern, devices []*twin.Device) error {
	for _, p := range required {
		candidates := devices
		if p.Device.IsLiteral() {
			index, found := FindDevice(devices, string(p.Device))
			if !found {
				return apierror.New(connect.CodeNotFound, "pattern %q: the site has no device %q", p, p.Device)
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
			previous = device.Schema
			if len(MatchChannels(device.Schema, p.Channel)) > 0 {
				return nil
			}
		}
	}
	switch {
	case len(devices) == 0:
		return nil
	case previous == nil:
		return apierror.New(connect.CodeNotFound, "pattern %q: no device matches %q", p, p.Device)
	}
	return apierror.New(connect.CodeNotFound, "pattern %q: no channel matches %q", p, p.Channel)
}

// FindDevice searches devices, which is ordered by name.
func FindDevice(devices []*twin.Device, name string) (int, bool) {
	return slices.BinarySearchFunc(devices, name, func(device *twin.Device, name string) int {
		return strings.Compare(device.Name, name)
	})
}

// IsLiteral reports whether each of t's patterns names one stream.
func (t *Target) IsLiteral() bool {
	return !slices.ContainsFunc(t.Patterns, func(p pattern.Pattern) bool {
		return !p.Device.IsLiteral() || !p.Channel.IsLiteral()
	})
}

// CountStreams returns the number of site's streams that t selects now. Without any wildcard,
// it counts the patterns instead, which needs no view.
func (t *Target) CountStreams(site *twin.Site) (streamCount int64) {
	if t.IsLiteral() {
		return int64(len(t.Patterns))
	}
	selector := NewSelector(t.Patterns)
	var devices []*twin.Device
	site.View(func(view *twin.View) { devices = selector.ListCandidates(view) })
	selectsAll := slices.ContainsFunc(t.Patterns, func(p pattern.Pattern) bool {
		return p.Device == "*" && p.Channel == "*"
	})
	for _, device := range devices {
		if selectsAll {
			streamCount += int64(len(device.Schema.Channels))
		} else {
			streamCount += int64(len(selector.Project(device).Channels))
		}
	}
	return streamCount
}
