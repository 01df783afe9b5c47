package client_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWatchIsUnavailableWhileCommitsLag(t *testing.T) {
	// The value is fresh for 2 s.
	for name, test := range map[string]struct{ age, lag time.Duration }{
		"old entry": {0, 1100 * time.Millisecond}, "stale value": {1500 * time.Millisecond, 810 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := apitest.New(t)
			device := c.AddDevice(site, "wtg1")
			device.Write(readings{"speed": 1.0})
			c.Advance(test.age)
			c.AdvanceWithoutEntry(test.lag)
			errDone := errors.New("done")
			var outage error
			err := c.NewClient(apitest.ReadToken).WatchCondition(t.Context(), site+"/wtg1/speed > 5",
				func(update *client.ConditionUpdate) error {
					if update.Unavailable != nil {
						outage = update.Unavailable
						device.Write(readings{"speed": 9.0})
						return nil
					}
					expect.Equal(t, "first result", update.Events[0].Truth, client.True)
					return errDone
				})
			expect.Equal(t, "an update arrived", errors.Is(err, errDone), true)
			apitest.ExpectError(t, outage, connect.CodeUnavailable, "commits lag")
		})
	}
}

func TestWatchIsUnavailableWhileItsMessagesArriveLate(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	errDone := errors.New("done")
	var outage error
	err := c.NewClient(apitest.ReadToken).WatchCondition(t.Context(), site+"/wtg1/speed > 5",
		func(update *client.ConditionUpdate) error {
			switch {
			case update.Snapshot:
				// The next heartbeats wait in the connection's buffer.
				time.Sleep(1500 * time.Millisecond)
			case update.Unavailable != nil:
				outage = update.Unavailable
			case update.Delay > time.Second:
				t.Errorf("a heartbeat with a delay of %v was delivered", update.Delay)
			default:
				return errDone
			}
			return nil
		})
	expect.Equal(t, "the watch has continued", errors.Is(err, errDone), true)
	apitest.ExpectError(t, outage, connect.CodeUnavailable, "late")
}

// The client needs 300 ms for each silent node, so only the timer can report the outage before it has tried all.
func TestWatchIsUnavailableWhileItStillSearchesForANode(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
	c.AddDevice(site, "wtg1").Write(readings{"speed": 12.0})
	urls := c.ListURLs()
	for range 30 {
		silent := expect.Must((&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
		t.Cleanup(func() { expect.NoError(t, silent.Close()) })
		urls = append(urls, "http://"+silent.Addr().String())
	}
	updates := watchCondition(t, c.NewClient(apitest.ReadToken, urls...), "fenmark/*/speed > 13")
	c.Nodes[0].Stop()
	outage := waitForUpdate(t, updates, func(u *client.ConditionUpdate) bool { return u.Unavailable != nil })
	expect.Contains(t, outage.Unavailable.Error(), "its results")
}
