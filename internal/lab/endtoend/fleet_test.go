//go:build faults

package endtoend_test

import (
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/ops/deploy"
)

const (
	fleetDeviceCount = 8
	fleetPattern     = "*/*/active_power"
)

// TestFleetChangesOnline makes every change of a shore cluster while four sites send. Each site's
// bench checks its live values and history through nodes that end up not hosting it, and its
// gateways are never reloaded. At the end no site has a majority on its first three disks.
func TestFleetChangesOnline(t *testing.T) {
	t.Parallel()
	s := newShore(t, "a", "b", "c")
	var benches sync.WaitGroup
	defer benches.Wait()
	startBench := func(site deploy.Site, seed int) {
		benches.Go(func() {
			t.Run("site "+site.Name, func(t *testing.T) {
				result := runBench(t, "--deployment", s.directory, "--site", site.Name, "--any-node", "--workload",
					"storm", "--seed", fmt.Sprint(seed),
					"--devices", fmt.Sprint(fleetDeviceCount), "--duration", "100s", "--subscribers", "3",
					"--devices-per-subscriber", "3", "--point-reads-per-s", "50")
				t.Logf("high lag: %+v; %d gaps, %d keyframes, %+v", result.Priorities.High, result.SubscriberGaps,
					result.Keyframes, result.Requests)
			})
		})
	}
	for index, site := range s.plan.Sites {
		startBench(site, index)
	}
	s.waitForValues()
	subscription, stopSubscription := followFleet(t, s.newClient(s.plan.Twins...))
	defer stopSubscription()

	start := time.Now()
	change := func(description string, edit func()) {
		edit()
		s.applyPlan()
		s.waitUntilPlaced()
		s.waitForValues()
		t.Logf("%v: %s", time.Since(start).Round(time.Second), description)
	}
	s.planSite("d")
	s.applyPlan()
	startBench(s.plan.Sites[3], 3)
	s.waitForValues()
	change("added a node", func() { s.planTwin("twin-4") })
	change("drained a node", func() { s.plan.Twins[0].Drain = true })
	change("replaced a dead machine under a new name", func() {
		s.stopNode("twin-4", syscall.SIGKILL)
		s.planTwin("twin-5")
		s.plan.Twins = slices.Delete(s.plan.Twins, 3, 4)
	})
	change("replaced a dead machine under the same name", func() {
		s.stopNode("twin-2", syscall.SIGKILL)
		s.requireSuccess(os.RemoveAll(s.getPath("twin-2", "data")))
	})
	for _, twin := range s.plan.Twins {
		change("restarted "+twin.Name, func() { s.stopNode(twin.Name, syscall.SIGTERM) })
	}
	benches.Wait()
	s.compareFinalValues(subscription)
}

// waitForValues waits until every twin returns a value of every device of every site.
func (s *shore) waitForValues() {
	s.t.Helper()
	for _, twin := range s.plan.Twins {
		connection := s.newClient(twin)
		s.requireSuccess(localcluster.WaitUntil(s.t.Context(), time.Minute, func() error {
			aggregate, err := connection.GetAggregate(s.t.Context(), fleetPattern)
			if expected := fleetDeviceCount * len(s.plan.Sites); err == nil &&
				int(aggregate.GetMemberCount()) != expected {
				err = fmt.Errorf("the aggregate at %s has %d members, expected %d", twin.Name,
					aggregate.GetMemberCount(), expected)
			}
			return err
		}))
	}
}

// followFleet subscribes to one channel of every site, present or future, and checks P4.
func followFleet(t *testing.T, connection *client.Client) (subscription *client.Subscription, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	subscription = connection.NewSubscription(fleetPattern)
	var group sync.WaitGroup
	group.Go(func() {
		newestMs := map[string]int64{}
		err := subscription.Run(ctx, func(update *client.Update) error {
			for _, row := range update.Rows {
				name := update.Site + "/" + row.Device.Name
				if row.AsOfMs < newestMs[name] {
					return fmt.Errorf("%s is as of %d after %d", name, row.AsOfMs, newestMs[name])
				}
				newestMs[name] = row.AsOfMs
			}
			return nil
		})
		if ctx.Err() == nil {
			t.Errorf("the subscription to %s ended: %v", fleetPattern, err)
		}
	})
	return subscription, func() {
		cancel()
		group.Wait()
	}
}

// compareFinalValues requires that, once the sites are silent, the subscription and each twin's
// values and aggregate agree.
func (s *shore) compareFinalValues(subscription *client.Subscription) {
	for _, twin := range s.plan.Twins {
		connection := s.newClient(twin)
		values, err := connection.GetValues(s.t.Context(), fleetPattern)
		s.requireSuccess(err)
		aggregate, err := connection.GetAggregate(s.t.Context(), fleetPattern)
		s.requireSuccess(err)
		var sum, bound float64
		for _, value := range values {
			sum, bound = sum+value.Number.Float(), bound+value.Bound
			if held, _ := subscription.FindValue(value.Stream); !held.AsOf.Equal(value.AsOf) ||
				held.Number != value.Number {
				s.t.Errorf("%s returned %+v, but the subscription holds %+v", twin.Name, value, held)
			}
		}
		const roundingTolerance = 1e-6
		if actual := aggregate.GetSum(); len(values) != fleetDeviceCount*len(s.plan.Sites) ||
			math.Abs(actual.GetValue()-sum) > roundingTolerance ||
			math.Abs(actual.GetBound()-bound) > roundingTolerance {
			s.t.Errorf("the sum at %s is {%v}, expected %v ± %v from %d values", twin.Name, actual, sum, bound,
				len(values))
		}
	}
}
