package clusterdriver

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/core"
)

func TestRefusedReadSaysWhetherAPeerIsReady(t *testing.T) {
	s, _, _, third := startSite(t, 1)
	waitForRefusal := func(isPeerReady bool) {
		s.runUntil("the expected refusal", 10*time.Second, func() bool {
			var result error
			s.checker.read(third, site, func(err error) { result = err })
			return result != nil && errors.Is(result, core.ErrPeerReady) == isPeerReady
		})
	}
	s.crash(third)
	third.fs = vfs.NewCrashableMem()
	s.start(third)
	waitForRefusal(true)
	s.setIsolated(third, true)
	waitForRefusal(false)
}
