package subscription

import (
	"reflect"
	"testing"

	"twinsync.example/twinsync/internal/shore/api/live"
)

func FuzzParseCursor(f *testing.F) {
	f.Add((&cursor{site: "site", Position: live.Position{Index: 7, TimeMs: 1e12}, state: []byte{0, 3, 2}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseCursor(data, 0); err == nil {
			parsed.isOutdated = false
			if again, err := parseCursor(parsed.encode(), 0); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Fatalf("cursor %+v parses again as %+v, %v", parsed, again, err)
			}
		}
	})
}
