package failover

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/testutil/expect"
)

type (
	subscribeStream   = connect.ServerStream[apiv1.SubscribeResponse]
	subscribeHandler  func(context.Context, *subscribeStream) error
	subscribeFollower = Follower[apiv1.SubscribeRequest, apiv1.SubscribeResponse]
)

// newHedgedFollower returns a follower of one node per handler.
func newHedgedFollower(t *testing.T, handlers ...subscribeHandler) *subscribeFollower {
	var urls []string
	for _, handler := range handlers {
		const procedure = twinsyncv1connect.TwinServiceSubscribeProcedure
		server := httptest.NewServer(connect.NewServerStreamHandlerSimple(procedure,
			func(ctx context.Context, _ *apiv1.SubscribeRequest, stream *subscribeStream) error {
				return handler(ctx, stream)
			}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	follower := &subscribeFollower{
		Pool: NewPool(http.DefaultClient, urls), Method: Stub.Subscribe, Timeout: SilenceTimeout, IsHedged: true,
	}
	t.Cleanup(follower.Close)
	return follower
}

func TestSilentStreamResumesWhileTheNextNodeIsSilentToo(t *testing.T) {
	hedgeStarted, hedgeEnded := make(chan struct{}), make(chan struct{})
	follower := newHedgedFollower(t, func(ctx context.Context, stream *subscribeStream) error {
		select {
		case <-hedgeStarted:
			_ = stream.Send(&apiv1.SubscribeResponse{}) // The follower's result shows a failure.
		case <-ctx.Done():
		}
		<-ctx.Done()
		return nil
	}, func(ctx context.Context, _ *subscribeStream) error {
		close(hedgeStarted)
		<-ctx.Done()
		close(hedgeEnded)
		return nil
	})
	errFirstHandler := errors.New("the handler of the first request got a message")
	err := follower.Receive(t.Context(), &apiv1.SubscribeRequest{}, func(*apiv1.SubscribeResponse) error {
		<-hedgeEnded
		return errFirstHandler
	})
	expect.Equal(t, "the silence is an unavailable error", IsUnavailable(err), true)
	follower.Timeout = 10 * time.Second
	// Ages count from a stream's own request, which only its own handler knows.
	err = follower.Receive(t.Context(), &apiv1.SubscribeRequest{}, func(*apiv1.SubscribeResponse) error {
		return errors.New("the handler of the second request got a message")
	})
	if !errors.Is(err, errFirstHandler) {
		t.Errorf("Receive returned %v, expected %v", err, errFirstHandler)
	}
	expect.Equal(t, "the preferred node", follower.Pool.getPreferred(), 0)
}

func TestRefusingNodeIsRepeatedBeforeEverySilentOneHasTimedOut(t *testing.T) {
	var requestCount atomic.Int32
	staySilent := func(ctx context.Context, _ *subscribeStream) error {
		<-ctx.Done()
		return nil
	}
	follower := newHedgedFollower(t, func(ctx context.Context, stream *subscribeStream) error {
		if requestCount.Add(1) == 1 {
			return connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
		}
		return errors.Join(stream.Send(&apiv1.SubscribeResponse{}), staySilent(ctx, stream))
	}, staySilent, staySilent, staySilent)
	errReceived := errors.New("a message has arrived")
	var err error
	for _, timeout := range []time.Duration{10 * time.Second, time.Millisecond, 10 * time.Second} {
		follower.Timeout = timeout
		err = follower.Receive(t.Context(), &apiv1.SubscribeRequest{}, func(*apiv1.SubscribeResponse) error {
			return errReceived
		})
	}
	if !errors.Is(err, errReceived) {
		t.Errorf("the third call of Receive returned %v, expected %v", err, errReceived)
	}
}

func TestRefusalEndsTheSilentStreams(t *testing.T) {
	follower := newHedgedFollower(t, func(ctx context.Context, _ *subscribeStream) error {
		<-ctx.Done()
		return nil
	}, func(context.Context, *subscribeStream) error {
		return connect.NewError(connect.CodeNotFound, errors.New("no such site"))
	})
	for _, expected := range []connect.Code{connect.CodeUnavailable, connect.CodeNotFound} {
		err := follower.Receive(t.Context(), &apiv1.SubscribeRequest{}, nil)
		expect.Equal(t, "the error's code", connect.CodeOf(err), expected)
		follower.Timeout = 10 * time.Second
	}
	expect.Equal(t, "the open streams", len(follower.attempts), 0)
}

func TestStreamTriesEveryHostBeforeANodeThatForwards(t *testing.T) {
	for first, expected := range map[int][]int{0: {0, 1, 2, 3, 4}, 2: {2, 0, 1, 3, 4}, 3: {3, 0, 1, 2, 4}} {
		pool := NewPool(nil, []string{"http://a", "http://b", "http://c", "http://d", "http://e"})
		pool.HostCount = 3
		pool.preferred.Store(int32(first))
		var order []int
		follower := Follower[int, int]{Pool: pool, Timeout: time.Minute}
		follower.Method = func(stub Stub, _ context.Context, _ *int) (*connect.ServerStreamForClient[int], error) {
			order = append(order, slices.Index(pool.stubs, stub))
			return nil, errors.New("connection refused")
		}
		for !follower.HasTriedAll() {
			expect.Equal(t, "unavailable", IsUnavailable(follower.Receive(t.Context(), nil, nil)), true)
		}
		expect.Equal(t, "the order of the nodes", order, expected)
	}
}
