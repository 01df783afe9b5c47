package shore

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSessionGetsNoLoadByTheReportOfAFormerProcess(t *testing.T) {
	var m loadMonitor
	load, reportTimes := link.Load{Level: 1}, map[string]time.Duration{"gateway": time.Minute}
	m.loadsBySite.Store(&map[string]siteLoad{"held": {load, reportTimes, false}, "active": {load, reportTimes, true}})
	expect.Equal(t, "an earlier session's load", m.getLoad("held", "gateway", time.Second), load)
	expect.Equal(t, "a later session's load", m.getLoad("held", "gateway", time.Hour), link.Load{})
	expect.Equal(t, "that after the activation", m.getLoad("active", "gateway", time.Hour), load)
	expect.Equal(t, "another gateway's load", m.getLoad("active", "other", time.Second), link.Load{})
}
