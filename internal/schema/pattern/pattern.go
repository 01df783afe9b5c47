// Package pattern parses and matches stream patterns: site/device/channel, where * matches any
// run of characters within one segment, and the device segment can select by labels.
package pattern

import (
	"errors"
	"fmt"
	"strings"

	"twinsync.example/twinsync/internal/schema"
)

// MaxCount limits the patterns of one request.
const MaxCount = 10_000

// MaxWildcardCount limits those of them whose device segment has a wildcard, because each is
// compared with every device.
const MaxWildcardCount = 256

// Glob is one segment of a pattern.
type Glob string

// IsLiteral reports whether g has no wildcard.
func (g Glob) IsLiteral() bool { return !strings.Contains(string(g), "*") }

// Match reports whether g matches all of name.
func (g Glob) Match(name string) bool {
	prefix, rest, hasWildcard := strings.Cut(string(g), "*")
	if !hasWildcard {
		return prefix == name
	}
	name, found := strings.CutPrefix(name, prefix)
	for found {
		var part string
		part, rest, hasWildcard = strings.Cut(rest, "*")
		if !hasWildcard {
			return strings.HasSuffix(name, part)
		}
		_, name, found = strings.Cut(name, part)
	}
	return false
}

// Pattern selects streams.
type Pattern struct {
	Site, Device, Channel Glob
}

func (p Pattern) String() string {
	return JoinStream(string(p.Site), string(p.Device), string(p.Channel))
}

// JoinStream returns a stream's name.
func JoinStream(site, device, channel string) string { return site + "/" + device + "/" + channel }

// Parse validates one pattern.
func Parse(text string) (Pattern, error) {
	segments := strings.SplitN(text, "/", 4)
	if len(segments) != 3 {
		return Pattern{},
			fmt.Errorf(`pattern %.400q must have three segments, site/device/channel, as in "fenmark/*/rotor_speed"`,
				text)
	}
	for index, segment := range segments {
		if schema.ValidateName(strings.ReplaceAll(segment, "*", "x")) != nil {
			return Pattern{}, fmt.Errorf("pattern %.400q: the %s segment must be 1 to %d bytes of printable UTF-8 text",
				text, [...]string{"site", "device", "channel"}[index], schema.MaxNameLength)
		}
	}
	p := Pattern{Glob(segments[0]), Glob(segments[1]), Glob(segments[2])}
	return p, p.validateLabels()
}

// ParseList validates the patterns of one request.
func ParseList(texts []string) ([]Pattern, error) {
	if len(texts) == 0 {
		return nil, errors.New(`streams is empty; expected at least one pattern, such as "fenmark/*/rotor_speed"`)
	}
	if len(texts) > MaxCount {
		return nil, fmt.Errorf("streams has %d patterns; the limit is %d", len(texts), MaxCount)
	}
	patterns := make([]Pattern, len(texts))
	wildcardCount := 0
	for index, text := range texts {
		var err error
		patterns[index], err = Parse(text)
		if err != nil {
			return nil, err
		}
		if !patterns[index].Device.IsLiteral() {
			wildcardCount++
		}
	}
	if wildcardCount > MaxWildcardCount {
		return nil, fmt.Errorf("streams has %d patterns with a wildcard in the device segment; the limit is %d",
			wildcardCount, MaxWildcardCount)
	}
	return patterns, nil
}
