package api_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func renamePower(device *apitest.Device) {
	channels := apitest.ListChannels()
	for index := range channels {
		if channels[index].Name == "power" {
			channels[index].Name = "active_power"
		}
	}
	device.Restart(channels)
}

func TestRenamedChannelIsNotLeftOutSilently(t *testing.T) {
	c := apitest.New(t)
	renamed := c.AddDevice(site, "a")
	renamed.Write(readings{"power": 3000.0})
	renamePower(renamed)
	c.AddDevice(site, "b").Write(readings{"power": 100.0})
	reader := c.NewClient(apitest.ReadToken)
	describe := func(results []client.ConditionResult) (texts []string) {
		for _, result := range results {
			if result.Cause == client.Removed {
				texts = append(texts, fmt.Sprint(result.Stream, " ", result.Truth))
			}
		}
		return append(texts, fmt.Sprint(len(results), " results"))
	}
	expected := []string{"fenmark/a/power TRUTH_UNDETERMINED", "2 results"}
	const condition = "fenmark/*/power > 2000"
	expect.Equal(t, "results", describe(expect.Must(reader.EvaluateCondition(t.Context(), condition))), expected)
	err := reader.WatchCondition(t.Context(), condition, func(update *client.ConditionUpdate) error {
		expect.Equal(t, "snapshot", describe(update.Events), expected)
		return context.Canceled
	})
	expect.Equal(t, "end of the watch", err, context.Canceled)
	aggregate := expect.Must(reader.GetAggregate(t.Context(), "fenmark/*/power"))
	expect.Equal(t, "aggregate", fmt.Sprint(aggregate.BadMembers, aggregate.Stale), "[fenmark/a/power] true")
	all := expect.Must(reader.EvaluateCondition(t.Context(), "fenmark/a/* > 0 rpm"))
	expect.Equal(t, "results of a device that is still covered", len(all), len(apitest.ListChannels()))
}

func TestGuardOfARenamedChannelCanBeRemoved(t *testing.T) {
	for _, pattern := range []string{"fenmark/a/power", "fenmark/*/power", "fenmark/a/*"} {
		c := apitest.New(t)
		device, controller := c.AddDevice(site, "a"), c.NewClient(apitest.ControlToken)
		expect.Must(controller.AddGuard(t.Context(), 5, "fenmark/a/power"))
		renamePower(device)
		expect.Equal(t, "guard count", len(expect.Must(controller.ListGuards(t.Context(), pattern))), 1)
		expect.Must(controller.RemoveGuard(t.Context(), 5, pattern))
		expect.Equal(t, "guard count after the removal", len(expect.Must(controller.ListGuards(t.Context()))), 0)
	}
}

func TestRemovedDeviceLeavesLiveViewsAndKeepsItsHistory(t *testing.T) {
	c := apitest.New(t)
	query := client.Query{Patterns: []string{"fenmark/*/power"}, From: time.UnixMilli(c.NowMs())}
	removed, kept := c.AddDevice(site, "a"), c.AddDevice(site, "b")
	removed.Write(readings{"power": 3000.0})
	reader := c.NewClient(apitest.ControlToken)
	expect.Must(reader.AddGuard(t.Context(), 5, "fenmark/a/power"))

	subscription, snapshots := reader.NewSubscription(query.Patterns...), make(chan int, 8)
	go func() {
		// It ends with the test's context.
		_ = subscription.Run(t.Context(), func(update *client.Update) error {
			if update.Snapshot {
				snapshots <- len(update.Removed)
			}
			return nil
		})
	}()
	expect.Receive(t, snapshots)
	setRemoved := func(generation uint64, names ...string) {
		c.CommitConfig(site, twin.SiteConfig{Revision: generation, RemovedDevices: names})
	}
	setRemoved(2, "a")
	setRemoved(1)
	expect.Equal(t, "removed devices of the next snapshot", expect.Receive(t, snapshots), 1)
	expect.Equal(t, "subscribed devices", len(subscription.ListDevices()), 1)
	// A gateway that has not reloaded still carries the device.
	removed.Write(readings{"power": 3001.0})
	kept.Write(readings{"power": 100.0})

	aggregate := expect.Must(reader.GetAggregate(t.Context(), query.Patterns...))
	expect.Equal(t, "members", fmt.Sprint(aggregate.MemberCount, aggregate.BadMembers), "1 []")
	_, err := reader.GetValues(t.Context(), "fenmark/a/*")
	expect.Equal(t, "code of a live read", connect.CodeOf(err), connect.CodeNotFound)
	expect.Equal(t, "guard count", len(expect.Must(reader.ListGuards(t.Context()))), 0)
	expect.Equal(t, "device count", expect.Must(reader.GetStatus(t.Context(), site))[0].DeviceCount, 1)
	c.Advance(time.Millisecond)
	var devices []string
	expect.NoError(t, reader.ReadHistory(t.Context(), query, func(series *client.Series) error {
		devices = append(devices, slices.Repeat([]string{series.Device}, len(series.Samples))...)
		return nil
	}))
	expect.Equal(t, "device of each sample", devices, []string{"a", "a", "b"})

	setRemoved(3)
	expect.Receive(t, snapshots)
	value, _ := subscription.FindValue("fenmark/a/power")
	expect.Equal(t, "value after the device's return", math.Abs(value.Number.Float()-3001) <= value.Bound, true)
}
