package admission

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/testutil/expect"
)

const mebibyte = 1 << 20

// fillAccount reserves memory in steps of 1 MiB until it is refused, and returns the requests that hold it.
func fillAccount(t *testing.T, c *Controller, token string, usage Usage) (requests []*Request) {
	for {
		_, r := c.StartRequest(t.Context(), token, nil)
		if err := r.Reserve(usage, "a", mebibyte); err != nil {
			expectBusy(t, err, "has used its share of the API's memory for "+usage.String())
			return requests
		}
		requests = append(requests, r)
	}
}

func TestEachTokenAndUsageLeavesAThird(t *testing.T) {
	c := New(1, 81*mebibyte)
	var counts []int
	for _, token := range []string{"x", "y"} {
		for _, usage := range []Usage{Streams, LargeReplies, Requests} {
			counts = append(counts, len(fillAccount(t, c, token, usage)))
		}
	}
	// Token x has at most 54 MiB and takes 52. Token y then has at most 19.
	expect.Equal(t, "MiB of each account", counts, []int{36, 12, 4, 12, 4, 2})
	expect.Equal(t, "refusal count", c.GetRefusalCount(), 6)
}

func TestReservationsStayWithinTheBudgetAndAreReturned(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const totalBytes = 100 * mebibyte
		c, name := New(1, totalBytes), rapid.SampledFrom([]string{"a", "b", "c"})
		requests := make([]*Request, 8)
		for index := range requests {
			_, requests[index] = c.StartRequest(t.Context(), name.Draw(t, "token"), nil)
		}
		request := rapid.SampledFrom(requests)
		t.Repeat(map[string]func(*rapid.T){
			"reserve": func(t *rapid.T) {
				usage := Usage(rapid.IntRange(0, int(LargeReplies)).Draw(t, "usage"))
				byteCount := rapid.Int64Range(0, 50).Draw(t, "MiB") * mebibyte
				_ = request.Draw(t, "request").Reserve(usage, name.Draw(t, "site"), byteCount)
			},
			"release": func(t *rapid.T) { request.Draw(t, "request").ReleaseReply(name.Draw(t, "site")) },
			"finish":  func(t *rapid.T) { request.Draw(t, "request").Finish() },
			"": func(t *rapid.T) {
				if reserved := c.GetReservedBytes(); reserved < 0 || reserved > totalBytes {
					t.Fatalf("%d bytes are reserved, of %d", reserved, totalBytes)
				}
			},
		})
		for _, r := range requests {
			r.Finish()
		}
		if reserved := c.GetReservedBytes(); reserved != 0 {
			t.Fatalf("%d bytes are reserved after the last request", reserved)
		}
	})
}

func TestReplyWaitsForMemoryOnlyInAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := New(1, 81*mebibyte), time.Now()
		reserve := func(byteCount int64) error {
			ctx, r := c.StartRequest(t.Context(), "x", nil)
			return r.ReserveReply(ctx, "a", byteCount)
		}
		holders, results := fillAccount(t, c, "x", LargeReplies), make(chan error, maxQueueFactor)
		for range maxQueueFactor {
			go func() { results <- reserve(36 * mebibyte) }()
		}
		synctest.Wait()
		expectBusy(t, reserve(3*mebibyte), "large replies")
		expect.NoError(t, reserve(0))
		expect.Equal(t, "code of a reply that never fits", connect.CodeOf(reserve(37*mebibyte)),
			connect.CodeResourceExhausted)
		expect.Equal(t, "time until the refusals", time.Since(start), 0)

		for _, r := range holders {
			r.Finish()
		}
		expect.NoError(t, <-results)
		for range maxQueueFactor - 1 {
			expectBusy(t, <-results, "large replies")
		}
		expect.Equal(t, "time until the queue's refusals", time.Since(start), memoryTimeout)
	})
}

func TestRequestsDoNotWaitForEachOthersMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start, results := New(1, 81*mebibyte), time.Now(), make(chan error)
		startRequest := func(sizes ...int64) {
			ctx, r := c.StartRequest(t.Context(), "x", nil)
			go func() {
				var err error
				for _, size := range sizes {
					err = errors.Join(err, r.ReserveReply(ctx, "a", size*mebibyte))
					time.Sleep(time.Millisecond)
				}
				r.Finish()
				results <- err
			}()
			synctest.Wait()
		}
		// The account has 36 MiB. Two requests each need the other's part, and a third is queued before both.
		startRequest(15, 30)
		startRequest(15, 30)
		startRequest(30)
		expectBusy(t, <-results, "large replies")
		expect.NoError(t, <-results, <-results)
		if elapsed := time.Since(start); elapsed > memoryTimeout/10 {
			t.Errorf("the requests took %v", elapsed)
		}
	})
}
