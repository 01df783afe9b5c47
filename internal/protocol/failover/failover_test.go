package failover

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestCallRepeatsAFailedNodeWhileAnotherIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, start := NewPool(nil, []string{"http://electing", "http://paused"}), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := Call(ctx, pool, SilenceTimeout, func(stub Stub, ctx context.Context, request *int) (*int, error) {
			if stub == pool.stubs[1] {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			if time.Since(start) < time.Second {
				return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
			}
			return request, nil
		}, new(0))
		expect.NoError(t, err)
	})
}
