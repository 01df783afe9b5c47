package selection

import (
	"slices"

	"twinsync.example/twinsync/internal/schema/pattern"
)

// MatchNames returns the channel names that match any of globs.
func MatchNames(names []string, globs ...pattern.Glob) (matches []string) {
	for _, name := range names {
		if slices.ContainsFunc(globs, func(glob pattern.Glob) bool { return glob.Match(name) }) {
			matches = append(matches, name)
		}
	}
	return matches
}

// DropMatched removes, in place, the patterns that match one of a device's channel names.
func DropMatched(patterns []pattern.Pattern, device string, channels []string) []pattern.Pattern {
	if len(channels) == 0 {
		return patterns
	}
	return slices.DeleteFunc(patterns, func(p pattern.Pattern) bool {
		return p.Device.Match(device) && slices.ContainsFunc(channels, p.Channel.Match)
	})
}
