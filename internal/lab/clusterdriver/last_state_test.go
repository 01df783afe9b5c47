package clusterdriver

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOnlyAReplicaThatHasCaughtUpShowsItsLastState(t *testing.T) {
	s, survivor, restarted, wiped := startSite(t, 1)
	s.crash(restarted, wiped)
	s.run(time.Minute)
	expect.NoError(t, survivor.driver.CheckLastState(s.getLocalTime(survivor), site))
	expect.Equal(t, "may read locally", survivor.driver.MayReadLocally(s.getLocalTime(survivor), site), false)

	s.setIsolated(restarted, true)
	wiped.fs = vfs.NewCrashableMem()
	s.start(restarted, wiped)
	s.run(3 * time.Second)
	for _, h := range []*host{restarted, wiped} {
		if err := h.driver.CheckLastState(s.getLocalTime(h), site); !errors.Is(err, core.ErrUnavailable) {
			t.Errorf("%s answered %v, expected a refusal", h.name, err)
		}
	}
	clear(s.blocked)
	s.waitForConvergence()
	s.run(time.Second)
	for _, h := range s.hosts {
		expect.NoError(t, h.driver.CheckLastState(s.getLocalTime(h), site))
		expect.Equal(t, "may read locally", h.driver.MayReadLocally(s.getLocalTime(h), site), true)
	}
}
