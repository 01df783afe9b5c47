package selection

import (
	"slices"

	"twinsync.example/twinsync/internal/shore/twin"
)

// ListUnregisteredStreams returns the selection on the planned devices that are not among candidates, the result of
// ListCandidates. Their channel lists are unknown, so each Channel is a pattern's glob.
func (s *Selector) ListUnregisteredStreams(planned []string, candidates []*twin.Device) (streams []twin.Stream) {
	for _, name := range planned {
		if _, isRegistered := FindDevice(candidates, name); isRegistered {
			continue
		}
		globs := slices.Clone(s.ListGlobs(name))
		slices.Sort(globs)
		for _, glob := range slices.Compact(globs) {
			streams = append(streams, twin.Stream{Device: name, Channel: string(glob)})
		}
	}
	return streams
}
