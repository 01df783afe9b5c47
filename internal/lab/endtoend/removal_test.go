//go:build faults

package endtoend_test

import (
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
)

func TestDeviceDeletedFromThePlanLeavesLiveViewsAndKeepsHistory(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	p.writeRow(time.Now(), 12)
	readings := p.finish()
	s.waitForStatus("1 devices, 1 streams")
	// One twin's reload is enough, although the others keep the earlier plan.
	applyNames := func(twinName string, names ...string) {
		s.plan.Sites[0].Devices[0].Names = names
		s.requireSuccess(config.Save(s.getPath(deploy.PlanName), &s.plan))
		_, err := deploy.Apply(s.directory, nil)
		s.requireSuccess(err)
		s.requireSuccess(s.processes[twinName].Process.Signal(syscall.SIGHUP))
	}
	applyNames("twin-2", "other")
	s.waitForStatus("0 devices, 0 streams")
	s.requireSuccess(findText(s.runCommand("get", speedStream), `the site has no device "pump"`))
	s.expectHistory(speedStream, readings)
	s.requireSuccess(findText(s.runCommand("history", siteName+"/*/*", "--from", "1h"), speedStream))

	applyNames("twin-3", "other", "pump")
	s.waitForStatus("1 devices, 1 streams")
}
