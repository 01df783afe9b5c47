package query

import (
	"slices"

	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// historyDevice holds the selected channels of one device.
type historyDevice struct {
	name     string
	channels []string
	recorded twin.RecordedDevice
}

func (d *historyDevice) newQuery(r TimeRange) history.Query {
	return history.Query{Device: d.name, Channels: d.channels, FromMs: r.FromMs, ToMs: r.ToMs}
}

// listHistoryDevices resolves t's patterns, in order of device name. History outlives a stream, so
// patterns also match former channels and removed devices: always if they name the stream in full,
// and otherwise if it has rows in span.
func (s *Site) listHistoryDevices(t *selection.Target, span TimeRange) ([]historyDevice, error) {
	selector := selection.NewSelector(t.Patterns)
	exact := map[twin.Stream]bool{}
	for _, p := range t.Patterns {
		exact[twin.Stream{Device: string(p.Device), Channel: string(p.Channel)}] = true
	}
	var devices []historyDevice
	var known []*twin.Device
	required := slices.Clone(t.Required)
	for _, candidate := range s.Twin.ListRecordedDevices() {
		known = append(known, candidate.Device)
		globs := selector.ListGlobs(candidate.Name)
		if len(globs) == 0 {
			continue
		}
		var current []string
		for _, index := range selector.Project(candidate.Device).Channels {
			current = append(current, candidate.Schema.Channels[index].Name)
		}
		former := selection.MatchNames(candidate.ListFormerChannels(), globs...)
		required = selection.DropMatched(required, candidate.Name, former)
		if candidate.IsRemoved {
			current, former = nil, append(current, former...)
		}
		formerStreams := historyDevice{name: candidate.Name, channels: former}
		isSaved, err := s.Twin.FindSavedChannels(formerStreams.newQuery(span))
		if err != nil {
			return nil, err
		}
		for index, name := range former {
			if isSaved[index] || exact[twin.Stream{Device: candidate.Name, Channel: name}] {
				current = append(current, name)
			}
		}
		if len(current) > 0 {
			devices = append(devices, historyDevice{candidate.Name, current, candidate})
		}
	}
	return devices, selection.CheckRequired(required, known)
}

func (s *Site) getStreamName(device *historyDevice, channel int) string {
	return pattern.JoinStream(s.Name, device.name, device.channels[channel])
}
