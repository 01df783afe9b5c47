package prometheus_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const fleetSiteCount = 40

// sharedRounds lets barriers pass only in rounds that all sites share.
type sharedRounds struct {
	api.Backend
	mutex        sync.Mutex
	waitingCount int
	round        chan struct{}
}

type roundReplica struct {
	api.Replica
	rounds *sharedRounds
}

func (s *sharedRounds) GetReplica(site string) (api.Replica, bool) {
	replica, found := s.Backend.GetReplica(site)
	return roundReplica{replica, s}, found
}

func (r roundReplica) Barrier(ctx context.Context) error {
	s := r.rounds
	s.mutex.Lock()
	round := s.round
	if s.waitingCount++; s.waitingCount == fleetSiteCount {
		close(round)
		s.waitingCount, s.round = 0, make(chan struct{})
	}
	s.mutex.Unlock()
	select {
	case <-round:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestInstantQueryOfSmallSitesSharesItsBarriers(t *testing.T) {
	hosts := map[string][]int{}
	for index := range fleetSiteCount {
		hosts[fmt.Sprint("site", index)] = []int{0}
	}
	c := apitest.NewFleet(t, 1, hosts, func(_ int, options *api.Options) {
		options.Backend = &sharedRounds{Backend: options.Backend, round: make(chan struct{})}
	})
	for site := range hosts {
		c.AddDevice(site, "wtg1", schema.Channel{Name: "a", Interval: time.Hour}).Write(apitest.Readings{"a": 1.0})
	}
	c.AdvanceWithoutEntry(0)
	expect.Equal(t, "sum", queryAt(t, c, `sum(twinsync_value{channel="a"})`, c.NowMs()), "40")
}
