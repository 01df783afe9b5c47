//go:build faults

package endtoend_test

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/edge/modelcache"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
)

// startWaveStream writes 50 rows a second of a signal that a model predicts well.
func (p *producer) startWaveStream() {
	const interval = 20 * time.Millisecond
	ctx, cancel := context.WithCancel(p.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for timestamp := time.Now().Truncate(interval).Add(interval); ctx.Err() == nil; timestamp = timestamp.Add(interval) {
			time.Sleep(time.Until(timestamp))
			phase := float64(timestamp.Sub(p.start) / interval)
			p.writeRow(timestamp, math.Round(900*math.Sin(phase/3)+500*math.Sin(phase*0.9)+300*math.Sin(phase*1.7)))
		}
	})
	p.stopStream = func() {
		cancel()
		group.Wait()
	}
}

// waitForModel returns the status of the only channel list once isExpected holds.
func (s *site) waitForModel(goal string, isExpected func(*apiv1.ModelStatus) bool) (status *apiv1.SiteStatus) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		sites, err := s.client.GetStatus(s.t.Context(), siteName)
		if err != nil {
			return err
		}
		if status = sites[0]; len(status.Models) != 1 || !isExpected(status.Models[0]) {
			return fmt.Errorf("the models are %v, expected %s", status.Models, goal)
		}
		return nil
	})
	return status
}

func isModelUsed(model *apiv1.ModelStatus) bool { return model.ModelLaneCount == 1 }

// TestSiteTrainsItselfThroughFailoverAndRestore restores a backup from before the first model, while
// the device uses that model.
func TestSiteTrainsItselfThroughFailoverAndRestore(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.plan.Training = config.Training{MinHistory: 20 * time.Second, Effort: 0.1}
	s := startSite(planned, deploy.DeviceGroup{})
	first := s.startProducer(deviceNode, "speed")
	first.startWaveStream()
	status := s.waitForModel("none, for lack of history", func(model *apiv1.ModelStatus) bool {
		return model.Model == "" && model.TrainingState == apiv1.TrainingState_TRAINING_STATE_WAITING
	})
	restore := s.takeBackup()

	leader := status.Models[0].TrainingNode
	s.stopNode(leader, syscall.SIGKILL)
	s.waitForModel("one from another node, in use", func(model *apiv1.ModelStatus) bool {
		return isModelUsed(model) && model.TrainingNode != leader
	})
	s.destroyTwins(leader)
	s.startTwin(leader)
	s.waitForStatus("used by 1 of 1 lanes")
	readings := first.finish()
	s.expectHistory(speedStream, readings)

	var settings config.Device
	s.requireSuccess(config.Load(s.getPath(deviceNode, "config.yaml"), &settings))
	s.requireSuccess(os.Truncate(filepath.Join(settings.DataDirectory, modelcache.FileName), 100))
	second := s.startProducer(deviceNode, "speed")
	second.startWaveStream()
	s.waitUntilFresh(speedStream, "the device's restart")
	s.waitForModel("one in use despite a damaged cache", isModelUsed)

	restore()
	s.waitUntilFresh(speedStream, "the restore")
	status = s.waitForModel("a new one in use", isModelUsed)
	s.expectHistory(speedStream, append(readings, second.finish()...))
	if count := status.Counters.Divergences; count > 0 {
		t.Errorf("%d segments diverged, expected none", count)
	}
}
