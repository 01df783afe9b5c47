//go:build faults

package endtoend_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/edge/modelcache"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// turbine replays the bounded channels of a simulated turbine, 20 times faster than real time.
type turbine struct {
	source workload.Source
	// names and indexes are those of the bounded channels.
	names   []string
	indexes []int
}

// newTurbine replaces the device's channel list.
func (s *site) newTurbine(path string) *turbine {
	farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 1, Endless: true}))
	replayed, text := &turbine{source: expect.Must(farm.OpenSource(0))}, "channel,bound,max_bound,priority\n"
	for index, channel := range farm.Devices[0].Channels {
		if channel.Bound > 0 {
			replayed.names, replayed.indexes = append(replayed.names, channel.Name), append(replayed.indexes, index)
			text += fmt.Sprintf("%s,%v,%v,%v\n", channel.Name, channel.Bound, channel.MaxBound, channel.Priority)
		}
	}
	s.requireSuccess(os.WriteFile(path, []byte(text), 0o600))
	return replayed
}

// startTurbine starts the device. The producer's readings are those of the first channel.
func (s *site) startTurbine(replayed *turbine) *producer {
	const interval = 5 * time.Millisecond
	p := s.startProducer(deviceNode, replayed.names...)
	ctx, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		var row schema.RowTable
		for dueTime := time.Now(); ctx.Err() == nil && replayed.source.Next(&row) == nil; {
			dueTime = dueTime.Add(interval)
			time.Sleep(time.Until(dueTime))
			line := fmt.Append(nil, dueTime.UnixMilli())
			for _, index := range replayed.indexes {
				line = fmt.Append(line, ",", row.Values[index].Float())
			}
			p.readings = append(p.readings, reading{dueTime.UnixMilli(), row.Values[replayed.indexes[0]].Float()})
			if _, err := p.input.Write(append(line, '\n')); err != nil {
				s.t.Errorf("write to %s: %v", p.node, err)
				return
			}
		}
	})
	p.stopStream = func() {
		cancel()
		group.Wait()
	}
	return p
}

// waitForModel returns the status of the only channel list once isExpected holds.
func (s *site) waitForModel(goal string, isExpected func(*apiv1.ModelStatus) bool) (status *apiv1.SiteStatus) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		sites, err := s.client.GetStatus(s.t.Context(), siteName)
		if err != nil {
			return err
		}
		status = sites[0]
		if len(status.Models) != 1 || !isExpected(status.Models[0]) {
			return fmt.Errorf("the models are %v, expected %s", status.Models, goal)
		}
		return nil
	})
	return status
}

func isModelUsed(model *apiv1.ModelStatus) bool { return model.ModelLaneCount > 0 }

// TestSiteTrainsItselfThroughFailoverAndRestore restores a backup from before the first model, while
// the device uses that model.
func TestSiteTrainsItselfThroughFailoverAndRestore(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.plan.Training = config.Training{MinHistory: 20 * time.Second, Effort: 0.01}
	s := startSite(planned, deploy.DeviceGroup{})
	var settings config.Device
	s.requireSuccess(config.Load(s.getPath(deviceNode, "config.yaml"), &settings))
	replayed := s.newTurbine(settings.Channels)
	stream := deviceNode + "/" + replayed.names[0]
	first := s.startTurbine(replayed)
	status := s.waitForModel("none, for lack of history", func(model *apiv1.ModelStatus) bool {
		return model.Model == "" && model.TrainingState == apiv1.TrainingState_TRAINING_STATE_WAITING
	})
	restore := s.takeBackup()

	leader := status.Models[0].TrainingNode
	s.destroyTwins(leader)
	s.waitForModel("one from another node, in use", func(model *apiv1.ModelStatus) bool {
		return isModelUsed(model) && model.TrainingNode != leader
	})
	s.startTwin(leader)
	s.waitForStatus(" ago, used by ")
	readings := first.finish()
	s.expectHistory(stream, readings)

	s.requireSuccess(os.Truncate(filepath.Join(settings.DataDirectory, modelcache.FileName), 100))
	second := s.startTurbine(replayed)
	s.waitUntilFresh(stream, "the device's restart")
	s.waitForModel("one in use despite a damaged cache", isModelUsed)

	restore()
	s.waitUntilFresh(stream, "the restore")
	status = s.waitForModel("a new one in use", isModelUsed)
	s.expectHistory(stream, append(readings, second.finish()...))
	if count := status.Counters.Divergences; count > 0 {
		t.Errorf("%d segments diverged, expected none", count)
	}
}
