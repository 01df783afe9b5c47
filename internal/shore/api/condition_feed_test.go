package api_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestConditionHoldsAgainWhenSheddingEndsWithoutASample(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a", schema.Channel{Name: "speed", Interval: time.Hour})
	device.Write(readings{"speed": 14.0})
	_, first := watchCondition(t, c, 0)
	device.SetParameters(schema.High, schema.Parameters{Shed: true})
	device.SetParameters(schema.High, schema.Parameters{})
	events, _ := watchCondition(t, c, 1, first.Cursor)
	expect.Equal(t, "events", events, []string{"a STALE", "a TRUE"})
}

func TestConditionSeesSamplesInTheEntryThatChangesTheChannelList(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a")
	_, first := watchCondition(t, c, 0)
	device.Restart(apitest.ListChannels()[1:], device.EncodeRow(c.NowMs(), readings{"speed": 14.0})...)
	events, _ := watchCondition(t, c, 1, first.Cursor)
	expect.Equal(t, "events", events, []string{"a TRUE", "a REMOVED"})
}

func TestWatchResumesAfterDowntimeOfAllReplicas(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a")
	_, first := watchCondition(t, c, 0)
	device.Write(readings{"speed": 14.0})
	c.Advance(time.Hour)
	events, last := watchCondition(t, c, 1, first.Cursor)
	expect.Equal(t, "events", events, []string{"a TRUE", "a STALE"})
	expect.Equal(t, "snapshot flag", last.Snapshot, false)
}

func TestClientAcceptsAGapOnlyIfNoReplicaHoldsItsCursor(t *testing.T) {
	for name, test := range map[string]struct {
		prepareLastNode func(*apitest.Node)
		expected        []string
	}{
		"running":   {func(*apitest.Node) {}, []string{"TRUTH_TRUE", "TRUTH_FALSE"}},
		"restarted": {func(node *apitest.Node) { node.RestoreSnapshot(site) }, []string{"missed", "TRUTH_FALSE"}},
		"stopped":   {(*apitest.Node).Stop, []string{"missed", "TRUTH_FALSE"}},
	} {
		c := apitest.New(t)
		device := c.AddDevice(site, "a")
		c.Nodes[1].SetMode(site, apitest.Isolated)
		c.Nodes[2].SetMode(site, apitest.Isolated)
		ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
		defer cancel()
		var events []string
		errFinished := errors.New("the last event has arrived")
		err := c.NewClient(apitest.ReadToken).WatchCondition(ctx, "fenmark/a/speed > 13.2",
			func(update *client.ConditionUpdate) error {
				if update.Missed != nil {
					events = append(events, "missed")
				} else if update.Snapshot {
					c.Nodes[0].Stop()
					device.Write(readings{"speed": 14.0})
					device.Write(readings{"speed": 12.0})
					c.Nodes[1].SetMode(site, apitest.Healthy)
					c.Nodes[2].SetMode(site, apitest.Healthy)
					c.Nodes[1].RestoreSnapshot(site)
					test.prepareLastNode(c.Nodes[2])
					return nil
				}
				for _, event := range update.Events {
					events = append(events, event.Truth.String())
					if event.Truth == client.False {
						return errFinished
					}
				}
				return nil
			})
		expect.Equal(t, "error", err, errFinished)
		expect.Equal(t, "events if the last node is "+name, events, test.expected)
	}
}

// A cursor holds a watch's whole state, so equal cursors imply equal later events.
func TestWatchStateEqualsASnapshotAfterEveryEntry(t *testing.T) {
	c, random := apitest.New(t), rand.New(rand.NewPCG(1, 2))
	channelLists := [][]schema.Channel{
		apitest.ListChannels(), apitest.ListChannels()[:2], apitest.ListChannels()[1:],
		{{Name: "power"}, {Name: "speed", Unit: "rpm", Priority: schema.Low, Interval: time.Minute}},
		{{Name: "speed", Unit: "Hz"}, {Name: "power", Priority: schema.Low}},
	}
	devices := []*apitest.Device{c.AddDevice(site, "a"), c.AddDevice(site, "b")}
	c.AddDevice(site, "unchanged")
	const text = "fenmark/*/speed > 13.2 rpm"
	_, resumed := watchConditionText(t, c, text, 0)
	for step := range 400 {
		c.Advance(time.Duration(1+random.IntN(700)) * time.Millisecond)
		device := devices[random.IntN(len(devices))]
		encodeRow := func() []protocol.Message {
			return device.EncodeRow(c.NowMs()-random.Int64N(2500), readings{
				"speed": []float64{12, 13.2, 14, math.NaN()}[random.IntN(4)],
			})
		}
		switch action := random.IntN(8); {
		case action == 0:
			device.Restart(channelLists[random.IntN(len(channelLists))], encodeRow()...)
		case action < 4:
			priority := []schema.Priority{schema.High, schema.Low}[random.IntN(2)]
			parameters := schema.Parameters{Shed: action == 1, Decimated: random.IntN(2) == 0}
			if random.IntN(2) == 0 {
				parameters.Overrides = []schema.Override{{Guards: []float64{13.2}}}
			}
			device.SetParameters(priority, parameters)
		default:
			c.Commit(site, twin.Input{Messages: encodeRow()})
		}
		_, resumed = watchConditionText(t, c, text, step%2, resumed.Cursor)
		c.Nodes[2].RestoreSnapshot(site)
		_, started := watchConditionText(t, c, text, 2)
		expect.Equal(t, fmt.Sprint("snapshot flag of step ", step), resumed.Snapshot, false)
		expect.Equal(t, fmt.Sprint("cursor of step ", step), resumed.Cursor, started.Cursor)
	}
}
