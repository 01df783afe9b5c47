//go:build faults

package endtoend_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestTwoDamagedLogEndsAreReportedAndRefilled(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	s.waitUntilPlaced()
	s.waitUntilReady(s.plan.Twins[2])
	s.stopNode("twin-3", syscall.SIGTERM)
	for range 3 {
		s.waitUntilFresh(speedStream, "the previous value")
	}
	for _, twin := range []string{"twin-1", "twin-2"} {
		s.stopNode(twin, syscall.SIGTERM)
		path := slices.Max(expect.Must(filepath.Glob(s.getPath(twin, "data", "db", "*.log"))))
		// Whatever the log's length, Pebble takes what remains for an unfinished write.
		s.requireSuccess(os.Truncate(path, 5))
	}
	s.startTwins()
	s.waitForLog("twin-1", "the database is damaged")
	s.waitForLog("twin-2", "the database is damaged")

	s.stopNode("twin-3", syscall.SIGKILL)
	s.runOperatorCommand("recover", "twin-3", siteName)
	s.startTwin("twin-3")
	s.waitUntilFresh(speedStream, "the recovery")
	s.expectHistory(speedStream, p.finish())
}
