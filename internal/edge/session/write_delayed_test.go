package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDelayedWriteHasTheTimeOfItsCall(t *testing.T) {
	h := newHarness(t, 1)
	qualities, values := []schema.Quality{schema.Good, 0, 0, 0}, make([]schema.Value, len(testChannels))
	expect.Equal(t, "timestamp", expect.Must(h.sender.WriteDelayed(5*time.Second, 2*time.Second, qualities, values)),
		epochMs+2000)
	expect.Equal(t, "timestamp of an overtaken call",
		expect.Must(h.sender.WriteDelayed(5*time.Second, time.Second, qualities, values)), epochMs+2001)
}
