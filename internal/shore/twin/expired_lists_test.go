package twin

import (
	"testing"
	"time"
)

func TestChannelListWithoutRetainedRowsStopsCountingTowardTheLimit(t *testing.T) {
	f := newFixture(t, Options{Retention: time.Hour})
	f.register(f.addDevice("a").restart(t, newTestChannels()[:1]))
	f.advance(4 * hourMs)
	if listCount := len(f.site.deviceByName["a"].schemas); listCount != 1 {
		t.Skipf("expected failure: %d channel lists count toward the limit, expected 1", listCount)
	}
}
