package query

import (
	"testing"
)

func FuzzParsePageToken(f *testing.F) {
	f.Add(
		(&PageToken{site: "site", device: "device", channel: "channel", timeMs: -1, endMs: 1e12, sequence: 3}).encode())
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parsePageToken(text); err == nil {
			if again, err := parsePageToken(parsed.encode()); err != nil || again != parsed {
				t.Fatalf("token %+v parses again as %+v, %v", parsed, again, err)
			}
		}
	})
}
