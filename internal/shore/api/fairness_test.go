package api_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOneTokensCommandsLeaveResultsForAnother(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
	c.AddDevice(site, "wtg1")
	getCode := func(token, requestID string) any {
		return postJSON(t, c.Nodes[0], token, "AddGuard",
			fmt.Sprintf(`{"streams": ["fenmark/wtg1/speed"], "threshold": 1, "requestId": %q}`, requestID))["code"]
	}
	expect.Equal(t, "the first command", getCode(apitest.ControlToken, "first"), nil)
	var input twin.Input
	for index := range 70_000 {
		input.Commands = append(input.Commands, (&twin.Command{
			Operation: twin.ReleaseLease, Issuer: "control", RequestID: fmt.Sprint(index), IssuedMs: c.NowMs(),
		}).Append(nil))
	}
	c.Commit(site, input)
	expect.Equal(t, "a further command", getCode(apitest.ControlToken, "further"), "resource_exhausted")
	expect.Equal(t, "a repeated command", getCode(apitest.ControlToken, "first"), nil)
	expect.Equal(t, "another token's command", getCode(apitest.AdminToken, "other"), nil)
	c.RunIdle(11 * time.Minute)
	expect.Equal(t, "a command after 11 minutes", getCode(apitest.ControlToken, "further"), nil)
}

func TestCommandAboveTheSizeOfALogEntryIsRefused(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
	channels := make([]schema.Channel, 1000)
	for index := range channels {
		channels[index].Name = fmt.Sprintf("c%0119d", index)
	}
	for index := range 9 {
		c.AddDevice(site, fmt.Sprint("wtg", index), channels...)
	}
	_, err := c.NewClient(apitest.ControlToken).AddGuard(t.Context(), 1, "fenmark/*/*")
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "select fewer")
}

func TestOneTokenLeavesHistoryStreamsOnEverySite(t *testing.T) {
	c, query := newTwoSites(t)
	for name, count := range map[string]int32{site: 64, "holm": 16} {
		startStalledClients(t, c.Nodes[0], count, "StreamHistory", "application/json",
			fmt.Appendf(nil, `{"streams": ["%s/*/*"], "from": %q}`, name, query.From.Format(time.RFC3339)))
	}
	request := &apiv1.StreamHistoryRequest{Streams: []string{"holm/*/*"}, From: timestamppb.New(query.From)}
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	apitest.ExpectError(t, receiveError(stub.StreamHistory(ctx, request)), connect.CodeUnavailable, "busy")
	ctx, stub = c.Nodes[0].NewStub(apitest.ControlToken)
	expect.NoError(t, receiveError(stub.StreamHistory(ctx, request)))
}

func TestConnectionsWithoutATokenEvictOnlyEachOther(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}}, func(_ int, options *api.Options) {
		options.AnonymousConnectionLimit = 2
	})
	device := c.AddDevice(site, "wtg1")
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	stream := expect.Must(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"fenmark/wtg1/speed"}}))
	receiveUntil(t, stream, func(*apiv1.SubscribeResponse) bool { return true })
	var connections []net.Conn
	for range 3 {
		connection := expect.Must(net.Dial("tcp", strings.TrimPrefix(c.Nodes[0].URL, "http://")))
		t.Cleanup(func() { expect.NoError(t, connection.Close()) })
		connections = append(connections, connection)
	}
	// The server's read timeout would close it after 30 s.
	expect.NoError(t, connections[0].SetReadDeadline(time.Now().Add(20*time.Second)))
	_, err := connections[0].Read(make([]byte, 1))
	expect.Equal(t, "error of the oldest connection", err, io.EOF)
	device.Write(readings{"speed": 1.0})
	receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool { return len(message.Values) > 0 })
}

// blockingBackend blocks each subscription while it builds a message, until ctx ends.
type blockingBackend struct {
	api.Backend
	api.Replica
	ctx          context.Context
	blockedCount *atomic.Int32
}

func (b blockingBackend) GetReplica(site string) (_ api.Replica, found bool) {
	b.Replica, found = b.Backend.GetReplica(site)
	return b, found
}

func (b blockingBackend) NowMs() (int64, bool) {
	b.blockedCount.Add(1)
	<-b.ctx.Done()
	return 0, false
}

func TestSubscriptionsOfOneTokenUseHalfOfTheCores(t *testing.T) {
	var blockedCount atomic.Int32
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}}, func(_ int, options *api.Options) {
		options.Backend = blockingBackend{Backend: options.Backend, ctx: t.Context(), blockedCount: &blockedCount}
	})
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	startSubscriptions := func(token string, count, expectedCount int32) {
		ctx, stub := c.Nodes[0].NewStub(token)
		for range count {
			calls.Go(func() {
				_ = receiveError(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"*/*/*"}}))
			})
		}
		expect.WaitUntil(t, func() bool { return blockedCount.Load() == expectedCount }, func() string {
			return fmt.Sprint(blockedCount.Load(), " subscriptions are computing, expected ", expectedCount)
		})
	}
	coreCount := int32(max(runtime.GOMAXPROCS(0)/2, 1))
	startSubscriptions(apitest.ReadToken, coreCount+50, coreCount)
	startSubscriptions(apitest.ControlToken, 1, coreCount+1)
}
