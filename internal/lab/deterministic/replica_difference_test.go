package deterministic

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// scheduleStateLoss puts r's values, ledgers, alarms and decoders back by a second, so that it rejects every frame.
// With isPeerDown, only one peer runs for the next 3 s.
func (s *simulation) scheduleStateLoss(r *replicaProcess, isPeerDown bool) {
	var snapshot bytes.Buffer
	s.timers.add(s.now+4*time.Second, func() {
		r.require(expect.Must(r.getMachine().Twin.Snapshot())(&snapshot))
	})
	s.timers.add(s.now+5*time.Second, func() {
		r.hasInjectedFault = true
		r.require(r.getMachine().Twin.Restore(&snapshot))
		if isPeerDown {
			s.replicas[2].kill()
			s.timers.add(s.now+3*time.Second, s.replicas[2].boot)
		}
	})
}

func TestReplicaWithAWrongStateAcknowledgesNothingAndCopiesTheSite(t *testing.T) {
	for _, isPeerDown := range []bool{false, true} {
		t.Run(fmt.Sprint("peer down=", isPeerDown), func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: "storm", DeviceCount: 2, Duration: 15 * time.Second,
			}))
			s := &simulation{
				Options: Options{
					Workload: farm, Scenario: workload.Scenario{DurationS: 15, Link: linkemu.DefaultConditions()},
					Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1}, Logger: slog.New(slog.DiscardHandler),
				},
				start: never, random: rand.New(rand.NewPCG(1, 0)), deviceIndexes: map[string]int{},
			}
			s.createProcesses()
			expect.NoError(t, s.runUntil(t.Context(), "register the devices", startupTimeout, s.areDevicesAccepted))
			expect.NoError(t, s.setAlarmRules(t.Context()))
			corrupt := s.replicas[0]
			expect.Equal(t, "the corrupt replica leads", corrupt.getStatus().IsLeader, true)
			s.scheduleStateLoss(corrupt, isPeerDown)
			result, err := s.runWorkload(t.Context())
			expect.NoError(t, err, result.Err(), farm.Close())
			for _, d := range s.devices {
				expect.Equal(t, "rejections of "+d.name, d.sender.GetStatus(d.getNow()).RejectionCount, 0)
			}
			for _, r := range s.replicas {
				status := r.getStatus()
				expect.Equal(t, r.name+" is ready", status.Ready, true)
				expect.Equal(t, r.name+" has copied the site", status.OutvotedCount > 0, r == corrupt)
				r.kill()
			}
		})
	}
}
