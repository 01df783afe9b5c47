package deterministic

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runMassDivergence corrupts the predictors of 20 devices, which pauses the rebuilds of decoders, and then a decoder of
// another device on each of replicaCount replicas. reason is why the last replica is not ready 9 s later, or "".
func runMassDivergence(t *testing.T, replicaCount int) (reason string, _ error) {
	const divergedCount = 20
	farm := expect.Must(workload.Open(workload.Options{
		Name: "normal", DeviceCount: divergedCount + 2, Duration: 20 * time.Second,
	}))
	s := &simulation{
		Options: Options{
			Workload: farm, Scenario: workload.Scenario{DurationS: 20, Link: linkemu.DefaultConditions()},
			Logger: slog.New(slog.DiscardHandler), SkipHistory: true,
		},
		start: never, random: rand.New(rand.NewPCG(1, 0)), deviceIndexes: map[string]int{},
	}
	s.createProcesses()
	expect.NoError(t, s.runUntil(t.Context(), "register the devices", startupTimeout, s.areDevicesAccepted))
	s.timers.add(s.now+4*time.Second, func() {
		for _, d := range s.devices[:divergedCount] {
			d.InjectDivergence()
		}
	})
	s.timers.add(s.now+6*time.Second, func() {
		// These clients read the twins directly, and not through the API, which waits for a peer's digest.
		s.subscriber.replicaIndex, s.reader.nextAt, s.reader.requestCount = 2, never, 0
		for index, r := range s.replicas[:replicaCount] {
			r.hasInjectedFault = true
			r.require(r.getMachine().Twin.InjectDivergence(s.devices[divergedCount+index].name))
		}
	})
	s.timers.add(s.now+15*time.Second, func() { reason = s.replicas[2].getStatus().Reason })
	result, err := s.runWorkload(t.Context())
	return reason, errors.Join(err, result.Err(), farm.Close())
}

func TestSiteServesWhenManyDevicesAndTwoReplicasDiverge(t *testing.T) {
	t.Parallel()
	expect.Equal(t, "reason with one corrupt replica", expect.Must(runMassDivergence(t, 1)), "")
	reason, err := runMassDivergence(t, 2)
	expect.Failure(t, strings.Contains(reason, "no other replica has decided"), "%s; %v", reason, err)
}
