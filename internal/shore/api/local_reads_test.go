package api_test

import (
	"context"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const localStream = site + "/wtg1/a"

// localReads has a client that has read the value 1 from the first node.
type localReads struct {
	*apitest.Cluster
	t      *testing.T
	device *apitest.Device
	reader *client.Client
}

func startLocalReads(t *testing.T) *localReads {
	c := apitest.New(t)
	l := &localReads{c, t, c.AddDevice(site, "wtg1", schema.Channel{Name: "a"}), nil}
	l.reader = c.NewClient(apitest.ReadToken, c.Nodes[0].URL)
	l.write(1)
	l.expectValue(l.reader, 1)
	return l
}

// write also keeps a barrier from being due because the site is idle.
func (l *localReads) write(number float64) {
	l.Advance(time.Millisecond)
	l.device.Write(readings{"a": number})
	l.AdvanceWithoutEntry(0)
}

func (l *localReads) expectValue(reader *client.Client, expected float64) client.Value {
	l.t.Helper()
	value := expect.Must(reader.GetValues(l.t.Context(), localStream))[0]
	expect.Equal(l.t, "value", value.GetFloat(), expected)
	return value
}

// expectLocalValue repeats a read that passed a barrier because a delay of the test made the clocks disagree.
func (l *localReads) expectLocalValue(mode apitest.Mode) {
	l.t.Helper()
	expect.WaitUntil(l.t, func() bool {
		l.Nodes[0].SetMode(site, apitest.Healthy)
		l.write(2)
		l.expectValue(l.reader, 2)
		l.Nodes[0].SetMode(site, mode)
		l.write(3)
		l.write(4)
		values, err := l.reader.GetValues(l.t.Context(), localStream)
		return err == nil && values[0].GetFloat() == 2
	}, func() string { return "every read waited for a peer" })
}

func TestReadWithAPositionNeedsNoBarrier(t *testing.T) {
	l := startLocalReads(t)
	l.expectLocalValue(apitest.Lagging)
	linearizable := expect.Must(client.New(client.Options{
		URLs: []string{l.Nodes[0].URL}, Token: apitest.ReadToken, Linearizable: true,
	}))
	defer linearizable.Close()
	for _, number := range []float64{5, 6} {
		l.write(number)
		l.expectValue(linearizable, number)
	}
}

func TestReadsOnOneLANAreLinearizable(t *testing.T) {
	l := startLocalReads(t)
	l.IsOnOneLAN.Store(true)
	l.Nodes[0].SetMode(site, apitest.Lagging)
	for _, number := range []float64{2, 3, 4} {
		l.write(number)
		l.expectValue(l.reader, number)
	}
}

func TestReadWithAPositionShowsOnlyVerifiedEntriesAndWaitsForNone(t *testing.T) {
	startLocalReads(t).expectLocalValue(apitest.Unverified)
}

func TestP4ReplicaBehindThePositionPassesABarrier(t *testing.T) {
	l := startLocalReads(t)
	reader := l.NewClient(apitest.ReadToken)
	for _, node := range l.Nodes[1:] {
		node.SetMode(site, apitest.Lagging)
	}
	l.write(2)
	l.expectValue(reader, 2)
	l.Nodes[0].Stop()
	l.expectValue(reader, 2)
}

func TestP4ReadFollowsWhatOtherCallsOfItsClientHaveShown(t *testing.T) {
	for name, show := range map[string]func(context.Context, *client.Client){
		"condition": func(ctx context.Context, c *client.Client) { expect.Must(c.EvaluateCondition(ctx, "a > 0")) },
		"history": func(ctx context.Context, c *client.Client) {
			query := client.Query{Patterns: []string{localStream}, From: time.Now()}
			expect.NoError(t, c.ReadHistory(ctx, query, func(*client.Series) error { return nil }))
		},
		"subscription": func(ctx context.Context, c *client.Client) {
			_ = c.NewSubscription(localStream).Run(ctx, func(*client.Update) error { return context.Canceled })
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLocalReads(t)
			reader := l.NewClient(apitest.ReadToken)
			l.expectValue(reader, 1)
			for _, node := range l.Nodes[1:] {
				node.SetMode(site, apitest.Lagging)
			}
			l.write(2)
			show(t.Context(), reader)
			l.Nodes[0].Stop()
			l.expectValue(reader, 2)
		})
	}
}

// The node's machine is paused with its clock, and then answers before it has heard a peer.
func TestP1AgeIncludesAPauseThatTheNodesClockMissed(t *testing.T) {
	for _, pause := range []time.Duration{30 * time.Millisecond, 300 * time.Millisecond} {
		l := startLocalReads(t)
		time.Sleep(pause)
		l.Nodes[0].ClockLagMs.Store(pause.Milliseconds())
		l.Nodes[0].SetMode(site, apitest.Lagging)
		if value := l.expectValue(l.reader, 1); value.GetAge() < pause {
			t.Errorf("the age is %v after a pause of %v", value.GetAge(), pause)
		}
	}
}
