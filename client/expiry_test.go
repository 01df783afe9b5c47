package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// watchCondition returns after the first snapshot. The handler blocks until the test takes an update.
func watchCondition(t *testing.T, reader *client.Client, text string) <-chan *client.ConditionUpdate {
	updates := make(chan *client.ConditionUpdate)
	startStream(t, func(ctx context.Context) error {
		return reader.WatchCondition(ctx, text, func(u *client.ConditionUpdate) error { return send(ctx, updates, u) })
	})
	waitForUpdate(t, updates, func(u *client.ConditionUpdate) bool { return u.Snapshot })
	return updates
}

// waitForCause returns the first update with cause for stream.
func waitForCause(
	t *testing.T, updates <-chan *client.ConditionUpdate, stream string, cause client.Cause,
) *client.ConditionUpdate {
	t.Helper()
	return waitForUpdate(t, updates, func(u *client.ConditionUpdate) bool {
		return slices.ContainsFunc(u.Events, func(event client.ConditionResult) bool {
			return event.Stream == stream && event.Cause == cause
		})
	})
}

func TestContradictedValueExpiresWithoutASnapshot(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1", schema.Channel{Name: "brake", Kind: schema.Int, Interval: time.Hour},
		schema.Channel{Name: "mode", Kind: schema.Int, Interval: time.Hour})
	timeMs := device.Write(readings{"brake": int64(0), "mode": int64(7)})
	reader := c.NewClient(apitest.ReadToken)
	subscription, updates := subscribe(t, reader, "fenmark/*/*")
	results := watchCondition(t, reader, "fenmark/*/brake > 0")
	c.Advance(time.Second)
	c.Commit(site, twin.Input{Messages: []protocol.Message{device.EncodeBackfill(10, schema.High, &schema.RowTable{
		Width: 2, Times: []int64{timeMs + 500}, Qualities: []schema.Quality{schema.Good, schema.Good},
		Values: []schema.Value{1, 7},
	})}})
	isStale := func(channel string) bool {
		value, _ := subscription.FindValue("fenmark/wtg1/" + channel)
		return !clock.IsAgeKnown(value.GetAge())
	}
	expect.Equal(t, "the watch's snapshot flag",
		waitForCause(t, results, "fenmark/wtg1/brake", client.Stale).Snapshot, false)
	waitForUpdate(t, updates, func(u update) bool {
		expect.Equal(t, "snapshot flag", u.Snapshot, false)
		return isStale("brake")
	})
	expect.Equal(t, "mode is stale", isStale("mode"), false)
	device.Write(readings{"brake": int64(1)})
	expect.Equal(t, "snapshot flag", waitForUpdate(t, updates, hasValues).Snapshot, false)
	expect.Equal(t, "brake is stale after a sample", isStale("brake"), false)
}

func TestDeviceWithoutASelectedChannelLeavesTheSubscription(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1", schema.Channel{Name: "oil", Interval: time.Hour})
	device.Write(readings{"oil": 60.0})
	subscription, updates := subscribe(t, c.NewClient(apitest.ReadToken), "fenmark/*/oil")
	device.Restart([]schema.Channel{{Name: "gear_oil"}})
	waitForUpdate(t, updates, func(u update) bool { return len(u.Removed) == 1 })
	_, isHeld := subscription.FindValue("fenmark/wtg1/oil")
	expect.Equal(t, "the removed channel is held", isHeld, false)
	device.Restart([]schema.Channel{{Name: "oil"}})
	waitForUpdate(t, updates, hasDevices)
	expect.Equal(t, "device count after the channel's return", len(subscription.ListDevices()), 1)
}

func TestWatchReportsADeviceThatLeavesThePlan(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1").Write(readings{"speed": 12.0})
	results := watchCondition(t, c.NewClient(apitest.ReadToken), "fenmark/*/speed > 13")
	c.CommitConfig(site, twin.SiteConfig{Revision: 1, RemovedDevices: []string{"wtg1"}})
	waitForCause(t, results, "fenmark/wtg1/speed", client.Removed)
}

func TestRemovedSiteDoesNotEndTheOtherSites(t *testing.T) {
	c := apitest.NewFleet(t, 2, map[string][]int{site: {0, 1}, "second": {0, 1}})
	device := c.AddDevice(site, "wtg1")
	c.AddDevice("second", "wtg1")
	reader := c.NewClient(apitest.ReadToken)
	_, updates := subscribe(t, reader, "fenmark/*/speed", "second/*/speed")
	waitForUpdate(t, updates, func(u update) bool { return u.Snapshot })
	results := watchCondition(t, reader, "*/*/speed > 13")
	waitForUpdate(t, results, func(u *client.ConditionUpdate) bool { return u.Snapshot })
	c.RemoveSite("second")
	c.Nodes[0].Stop()
	waitForCause(t, results, "second/wtg1/speed", client.Removed)
	waitForUpdate(t, results, func(u *client.ConditionUpdate) bool { return u.Site == site && u.Unavailable == nil })
	waitForUpdate(t, updates, func(u update) bool { return u.Site == "second" && len(u.Removed) == 1 })
	device.Write(readings{"speed": 20.0})
	waitForUpdate(t, updates, hasValues)
}

func TestSubscriptionTakesANewLagLimit(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		c := apitest.NewFleet(t, 2, map[string][]int{site: {0, 1}})
		c.AddDevice(site, "wtg1").Write(readings{"exact": 1.0})
		subscription, updates := subscribe(t, c.NewClient(apitest.ReadToken), "fenmark/*/exact")
		if isResumed {
			c.Nodes[0].SetMode(site, apitest.Frozen)
		}
		c.CommitConfig(site, twin.SiteConfig{LagLimits: schema.LagLimits{2 * time.Second, 30 * time.Second, time.Hour}})
		waitForUpdate(t, updates, func(update) bool {
			value, _ := subscription.FindValue("fenmark/wtg1/exact")
			return value.GetProto().StaleAfter.AsDuration() == 30*time.Second
		})
	}
}

func TestResumedWatchRefusesAnotherUnit(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1", schema.Channel{Name: "power", Unit: "kW"})
	ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
	defer cancel()
	changeUnit := sync.OnceFunc(func() {
		for _, node := range c.Nodes {
			node.SetMode(site, apitest.Isolated)
		}
		device.Restart([]schema.Channel{{Name: "power", Unit: "MW"}})
		c.RunIdle(15 * time.Second)
		c.Nodes[2].SetMode(site, apitest.Healthy)
	})
	err := c.NewClient(apitest.ReadToken).WatchCondition(ctx, "fenmark/*/power > 5000",
		func(*client.ConditionUpdate) error { changeUnit(); return nil })
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, `"MW" and "kW"`)
}

func TestWatchRefusesAnotherUnitOnAnotherSite(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}, "second": {0}})
	c.AddDevice(site, "wtg1", schema.Channel{Name: "power", Unit: "kW"}).Write(readings{"power": 6000.0})
	ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
	defer cancel()
	addDevice := sync.OnceFunc(func() {
		c.AddDevice("second", "wtg1", schema.Channel{Name: "power", Unit: "MW"}).Write(readings{"power": 6.0})
	})
	err := c.NewClient(apitest.ReadToken).WatchCondition(ctx, "*/*/power > 5000",
		func(*client.ConditionUpdate) error { addDevice(); return nil })
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, `"MW" and "kW"`)
}

func TestWatchFollowsPlannedDevices(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	results := watchCondition(t, c.NewClient(apitest.ReadToken), "fenmark/*/spe* > 13")
	setPlan := func(revision uint64, devices ...string) {
		c.CommitConfig(site, twin.SiteConfig{Revision: revision, Devices: apitest.ListPlannedDevices(devices...)})
	}
	setPlan(1, "wtg1", "wtg2", "wtg3")
	waitForCause(t, results, "fenmark/wtg2/spe*", client.Stale)
	c.Nodes[0].Stop()
	c.AddDevice(site, "wtg2")
	waitForCause(t, results, "fenmark/wtg2/spe*", client.Removed)
	setPlan(2, "wtg1", "wtg2")
	waitForCause(t, results, "fenmark/wtg3/spe*", client.Removed)
}
