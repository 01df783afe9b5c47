package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestChannelListWithoutRetainedRowsStopsCountingTowardTheLimit(t *testing.T) {
	f := newFixture(t, Options{Retention: time.Hour})
	f.register(f.addDevice("a").restart(t, newTestChannels()[:1]))
	f.advance(4 * hourMs)
	listCount := len(f.site.deviceByName["a"].schemas)
	expect.Failure(t, listCount != 1, "%d channel lists count toward the limit, expected 1", listCount)
}
