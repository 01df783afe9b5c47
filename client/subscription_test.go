package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// update is a copy of a client.Update that outlives the handler.
type update struct {
	client.Update
	values []client.Value
}

// startStream runs a subscription until the test ends.
func startStream(t *testing.T, run func(context.Context) error) {
	finished := make(chan error, 1)
	go func() { finished <- run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-finished; !errors.Is(err, context.Canceled) {
			t.Errorf("the subscription ended with %v", err)
		}
	})
}

func send[T any](ctx context.Context, channel chan<- T, element T) error {
	select {
	case channel <- element:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// subscribe returns after the snapshot. The handler blocks until the test takes an update.
func subscribe(t *testing.T, reader *client.Client, patterns ...string) (*client.Subscription, <-chan update) {
	subscription, updates := reader.NewSubscription(patterns...), make(chan update)
	startStream(t, func(ctx context.Context) error {
		return subscription.Run(ctx, func(received *client.Update) error {
			copied := update{Update: *received}
			for _, row := range received.Rows {
				for index := range row.Len() {
					copied.values = append(copied.values, row.GetValue(index))
				}
			}
			return send(ctx, updates, copied)
		})
	})
	waitForUpdate(t, updates, func(u update) bool { return u.Snapshot })
	return subscription, updates
}

func waitForUpdate[T any](t *testing.T, updates <-chan T, isExpected func(T) bool) T {
	t.Helper()
	for timeout := time.After(expect.Timeout); ; {
		select {
		case received := <-updates:
			if isExpected(received) {
				return received
			}
		case <-timeout:
			t.Fatal("the expected update did not arrive")
		}
	}
}

func hasValues(u update) bool { return len(u.values) > 0 }

func TestP4EverySampleArrivesOnceAcrossFailovers(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	_, updates := subscribe(t, c.NewClient(apitest.ReadToken), "fenmark/*/counter", "fenmark/*/code")
	var received, expected []string
	for _, fault := range []func(){
		func() { c.Nodes[0].SetMode(site, apitest.Frozen) },
		func() { c.Nodes[1].Stop() },
		func() { c.Nodes[0].SetMode(site, apitest.Healthy); c.Nodes[2].SetMode(site, apitest.Isolated) },
	} {
		for index := range 6 {
			if index == 3 {
				fault()
			}
			// The counter rolls over, and the alarm code lasts one sample.
			counter, code := uint64(math.MaxUint64-10)+uint64(len(expected)), int64(index/5*-417)
			device.Write(readings{"counter": counter, "code": code})
			expected = append(expected, fmt.Sprint(counter), fmt.Sprint(code))
		}
		waitForUpdate(t, updates, func(u update) bool {
			expect.Equal(t, "snapshot flag", u.Snapshot, false)
			for _, value := range u.values {
				received = append(received, value.Number.Format(value.Kind))
			}
			return len(received) >= len(expected)
		})
	}
	expect.Equal(t, "samples", received, expected)
}

// describeValue omits what depends on the time of the call.
func describeValue(value *apiv1.Value) string {
	value.Age, value.Stale = nil, false
	return value.String()
}

func TestPackedValuesEqualThoseOfGetValues(t *testing.T) {
	c, random := apitest.New(t), rand.New(rand.NewPCG(1, 2))
	reader, patterns := c.NewClient(apitest.ReadToken), []string{"fenmark/wtg1/*", "fenmark/*/*e*r*"}
	devices := []*apitest.Device{c.AddDevice(site, "wtg1")}
	early, updates := subscribe(t, reader, patterns...)
	for round := range 8 {
		switch round {
		case 2:
			devices = append(devices, c.AddDevice(site, "wtg2"))
		case 5:
			channels := apitest.ListChannels()
			channels[0].Priority, channels[1].Unit = schema.Low, "K"
			devices[0].Restart(channels)
		}
		for range 4 {
			device := devices[random.IntN(len(devices))]
			row := readings{
				"speed": random.Float64(), "power": random.Float64(), "counter": random.Uint64(), "temperature": 1.0,
			}
			if random.IntN(2) == 0 {
				row["power"] = math.NaN()
				delete(row, "counter")
			}
			device.Parameters[schema.High].Level = uint8(random.IntN(3))
			device.Write(row)
			device.SetParameters(schema.Low, schema.Parameters{Shed: random.IntN(2) == 0})
		}
		statuses, err := reader.GetStatus(t.Context(), site)
		expect.NoError(t, err)
		waitForUpdate(t, updates, func(u update) bool { return u.Index == statuses[0].Replica.AppliedIndex })
		late, _ := subscribe(t, reader, patterns...)
		values, err := reader.GetValues(t.Context(), patterns...)
		expect.NoError(t, err)
		ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
		reference, err := stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: patterns})
		expect.NoError(t, err)
		expect.Equal(t, "value count", len(values), len(reference.Values))
		for index, expected := range reference.Values {
			expect.Equal(t, fmt.Sprint("value in round ", round), describeValue(values[index].GetProto()),
				describeValue(expected))
			for _, subscription := range []*client.Subscription{early, late} {
				held, _ := subscription.FindValue(expected.Stream)
				expect.Equal(t, fmt.Sprint("held value in round ", round), describeValue(held.GetProto()),
					describeValue(expected))
			}
		}
	}
}

func TestP2TimeInASocketBufferCountsTowardAge(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	_, updates := subscribe(t, c.NewClient(apitest.ReadToken), "fenmark/*/speed")
	// The handler now blocks on the first sample, so the second one waits in the socket.
	device.Write(readings{"speed": 1.0})
	time.Sleep(50 * time.Millisecond)
	timeMs := device.Write(readings{"speed": 2.0})
	const pause = 500 * time.Millisecond
	time.Sleep(pause)
	values := waitForUpdate(t, updates, func(u update) bool {
		return hasValues(u) && u.values[len(u.values)-1].AsOf.UnixMilli() == timeMs
	}).values
	if age := values[len(values)-1].GetAge(); age < pause {
		t.Errorf("age is %v, expected at least %v", age, pause)
	}
}

func TestP2HeldValuesTurnStaleWithoutAQuorum(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	device.Write(readings{"temperature": 1.0})
	subscription, updates := subscribe(t, c.NewClient(apitest.ReadToken), "fenmark/*/temperature")
	for _, node := range c.Nodes {
		node.SetMode(site, apitest.Isolated)
	}
	outage := waitForUpdate(t, updates, func(u update) bool { return u.Unavailable != nil })
	apitest.ExpectError(t, outage.Unavailable, connect.CodeUnavailable, "no quorum")
	time.Sleep(2 * time.Second)
	value := subscription.GetValue(subscription.ListDevices()[0], 0)
	expect.Equal(t, "stale flag within the lag limit", value.IsStale(), true)

	timeMs := device.Write(readings{"temperature": 2.0})
	c.Nodes[1].SetMode(site, apitest.Healthy)
	expect.Equal(t, "as-of time after the outage", waitForUpdate(t, updates, hasValues).values[0].AsOf.UnixMilli(),
		timeMs)
}

func TestP4HoldsAgainstAClusterRestoredFromBackup(t *testing.T) {
	current, restored := apitest.New(t), apitest.New(t)
	current.Commit(site, twin.Input{Epoch: 0xa})
	restored.Commit(site, twin.Input{Epoch: 0xb, IsRollback: true})
	current.Advance(time.Hour)
	timeMs := current.AddDevice(site, "wtg1").Write(readings{"exact": 2.0})
	device := restored.AddDevice(site, "wtg1")
	device.Write(readings{"exact": 1.0})
	subscription, updates := subscribe(t,
		current.NewClient(apitest.ReadToken, current.Nodes[0].URL, restored.Nodes[0].URL), "fenmark/*/exact")
	current.Nodes[0].Stop()
	snapshot := waitForUpdate(t, updates, func(u update) bool { return u.Missed != nil })
	device.Write(readings{"exact": 1.5})
	next := waitForUpdate(t, updates, func(u update) bool { return u.Index > snapshot.Index })
	held, _ := subscription.FindValue("fenmark/wtg1/exact")
	expect.Equal(t, "epoch", []any{
		snapshot.Epoch, snapshot.EpochChanged, next.EpochChanged,
	}, []any{"000000000000000b", true, false})
	expect.Equal(t, "staleness of a value of the old epoch", held.IsStale(), true)
	expect.Equal(t, "older samples and held as-of time", []int64{
		int64(len(snapshot.values) + len(next.values)), held.AsOf.UnixMilli(),
	}, []int64{0, timeMs})
}

func TestSitesOfOneSubscriptionAreIndependent(t *testing.T) {
	c := apitest.NewFleet(t, 3, map[string][]int{site: {0}, "holm": {1, 2}})
	c.AddDevice(site, "wtg1")
	device := c.AddDevice("holm", "wtg1")
	c.Nodes[0].SetMode(site, apitest.Frozen)
	reader := c.NewClient(apitest.ReadToken)
	_, updates := subscribe(t, reader, "*/*/exact")
	device.Write(readings{"exact": 1.0})
	expect.Equal(t, "stream", waitForUpdate(t, updates, hasValues).values[0].Stream, "holm/wtg1/exact")

	c.Nodes[0].SetMode(site, apitest.Healthy)
	apitest.ExpectError(t, reader.NewSubscription("holm/*/exakt").Run(t.Context(), nil), connect.CodeNotFound, "exakt")
	apitest.ExpectError(t, reader.NewSubscription("home/*/*").Run(t.Context(), nil), connect.CodeNotFound, "home")
	apitest.ExpectError(t, reader.WatchCondition(t.Context(), "exakt > 1", nil), connect.CodeNotFound, "exakt")
}

func TestWatchConditionResumesAfterFailover(t *testing.T) {
	c := apitest.New(t)
	device, updates := c.AddDevice(site, "wtg1"), make(chan *client.ConditionUpdate)
	startStream(t, func(ctx context.Context) error {
		return c.NewClient(apitest.ReadToken).WatchCondition(ctx, "temperature >= 80",
			func(u *client.ConditionUpdate) error { return send(ctx, updates, u) })
	})
	var truths []client.Truth
	collect := func(count int) {
		waitForUpdate(t, updates, func(u *client.ConditionUpdate) bool {
			for _, event := range u.Events {
				truths = append(truths, event.Truth)
			}
			return len(truths) >= count
		})
	}
	collect(1)
	for index, temperature := range []float64{70, 90, 90, 70} {
		if index == 1 {
			c.Nodes[0].SetMode(site, apitest.Frozen)
		}
		device.Write(readings{"temperature": temperature})
	}
	collect(4)
	expect.Equal(t, "truths", truths, []client.Truth{client.Undetermined, client.False, client.True, client.False})
}

// suspendedNode reports that far more time has passed than the client's clock shows.
type suspendedNode struct {
	twinsyncv1connect.UnimplementedTwinServiceHandler
	callCount atomic.Uint64
}

func (n *suspendedNode) ListSites(context.Context, *apiv1.ListSitesRequest) (*apiv1.ListSitesResponse, error) {
	return &apiv1.ListSitesResponse{}, nil
}

func (n *suspendedNode) Subscribe(
	ctx context.Context, _ *apiv1.SubscribeRequest, stream *connect.ServerStream[apiv1.SubscribeResponse],
) error {
	progress := &apiv1.Progress{Site: site, Index: n.callCount.Add(1)}
	if progress.Index == 1 {
		progress.ElapsedUs = time.Hour.Microseconds()
	}
	err := stream.Send(&apiv1.SubscribeResponse{Progress: progress})
	<-ctx.Done()
	return err
}

func TestSubscriptionRenewsAfterItsClockStoodStill(t *testing.T) {
	_, handler := twinsyncv1connect.NewTwinServiceHandler(&suspendedNode{})
	node := httptest.NewServer(handler)
	defer node.Close()
	reader, err := client.New(client.Options{URLs: []string{node.URL}})
	expect.NoError(t, err)
	err = reader.NewSubscription("fenmark/*/*").Run(t.Context(), func(u *client.Update) error {
		if u.Index == 1 {
			t.Error("an update with an impossible creation time was delivered")
		}
		return io.EOF
	})
	expect.Equal(t, "error", err, io.EOF)
}
