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

func TestTargetOfAMoveForwardsReadsWhileItCopies(t *testing.T) {
	s := startRepair(t, 1)
	target := s.hosts[3]
	target.jobLatencies = map[core.JobKind]time.Duration{core.JobTransfer: time.Minute}
	s.run(3 * time.Second)
	var result error
	s.checker.read(target, site, func(err error) { result = err })
	s.runUntil("the read was refused", time.Second, func() bool { return result != nil })
	if !errors.Is(result, core.ErrCutOff) {
		t.Errorf("the read failed with %v, expected an ErrCutOff", result)
	}
}
