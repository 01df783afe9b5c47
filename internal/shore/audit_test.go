package shore

import (
	"sync/atomic"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSilentPeerDelaysNoCopyFromAnother(t *testing.T) {
	var copies peerCopies
	var silentCount, healthyCount atomic.Int64
	timeout := make(chan struct{})
	byPeer := map[string]func() error{
		"silent":  func() error { silentCount.Add(1); <-timeout; return nil },
		"healthy": func() error { healthyCount.Add(1); return nil },
	}
	expect.WaitUntil(t, func() bool {
		copies.startCopies(byPeer)
		return healthyCount.Load() >= 3
	}, func() string { return "the healthy peer is not asked again" })
	close(timeout)
	copies.Wait()
	expect.Equal(t, "requests to the silent peer", silentCount.Load(), 1)
}
