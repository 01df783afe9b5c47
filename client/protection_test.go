package client_test

import (
	"errors"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWatchDelayIncludesTheLagOfTheLog(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1").Write(readings{"speed": 1.0})
	errDone := errors.New("done")
	var delay time.Duration
	c.AdvanceWithoutEntry(time.Hour)
	err := c.NewClient(apitest.ReadToken).WatchCondition(t.Context(), site+"/wtg1/speed > 5",
		func(update *client.ConditionUpdate) error {
			if delay = update.Delay; update.Unavailable != nil {
				return nil
			}
			return errDone
		})
	expect.Equal(t, "an update arrived", errors.Is(err, errDone), true)
	if delay < time.Hour {
		t.Errorf("Delay is %v, although the results are those of an entry that is an hour old", delay)
	}
}
