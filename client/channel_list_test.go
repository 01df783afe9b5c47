package client_test

import (
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func hasDevices(u update) bool { return len(u.Devices) > 0 }

func TestP4HeldValueIncludesTheLastRowOfAReplacedChannelList(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1", schema.Channel{Name: "exact"})
	device.Write(readings{"exact": 50.0})
	subscription, updates := subscribe(t, c.NewClient(apitest.ReadToken), "fenmark/*/*")
	c.Advance(time.Second)
	timeMs := c.NowMs()
	device.Restart([]schema.Channel{{Name: "added"}, {Name: "exact"}},
		device.EncodeRow(timeMs, readings{"exact": 60.0})...)
	held := subscription.GetValue(waitForUpdate(t, updates, hasDevices).Devices[0], 1)
	expect.Equal(t, "the held number and time", []any{held.Number.Float(), held.AsOf.UnixMilli()}, []any{60.0, timeMs})
}

func TestHeldValueIsDroppedAtAFinerTimeResolution(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1", schema.Channel{Name: "exact", TimeResolution: time.Second})
	device.Write(readings{"exact": 50.0})
	subscription, updates := subscribe(t, c.NewClient(apitest.ReadToken), "fenmark/*/*")
	device.Restart([]schema.Channel{{Name: "exact"}})
	held := subscription.GetValue(waitForUpdate(t, updates, hasDevices).Devices[0], 0)
	expect.Equal(t, "the held quality", held.Quality, client.NoData)
}
