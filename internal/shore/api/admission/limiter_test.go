package admission

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// newContext returns the context of a request by token.
func newContext(t *testing.T, token string) context.Context {
	ctx, _ := New(1, 1<<30).StartRequest(t.Context(), token, nil)
	return ctx
}

func TestOneTokenLeavesSlotsForAnother(t *testing.T) {
	l := NewLimiter("subscriptions", SlotCounts{Token: 4, Site: 5, Node: 6})
	expect.Must(l.Acquire(newContext(t, "x"), "a", 4, 0))
	_, err := l.Acquire(newContext(t, "x"), "a", 1, 0)
	expectBusy(t, err, "busy with other subscriptions")
	expect.Must(l.Acquire(newContext(t, "y"), "a", 1, 0))
}

func expectBusy(t *testing.T, err error, expectedText string) {
	t.Helper()
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v, expected unavailable with %q", err, expectedText)
	}
}

func TestSitesTakeTurnsWhateverTheirBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, order := NewLimiter("reads", SlotCounts{1, 1, 1}), make(chan string, 8)
		for site := range strings.SplitSeq("aaaaabbc", "") {
			go func() {
				release := expect.Must(l.Admit(newContext(t, "x"), site, 1))
				time.Sleep(time.Millisecond)
				order <- site
				release()
			}()
			synctest.Wait()
		}
		var sites string
		for range cap(order) {
			sites += <-order
		}
		expect.Equal(t, "order of sites", sites, "abcabaaa")
	})
}

func TestFailedWaitReturnsItsSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := NewLimiter("reads", SlotCounts{2, 2, 3}), time.Now()
		release := expect.Must(l.Admit(newContext(t, "x"), "a", 2))
		for _, site := range []string{"a", "b"} {
			_, err := l.Admit(newContext(t, "x"), site, 2)
			expectBusy(t, err, "busy with other reads: no slot was free after a wait of 5s")
		}
		expect.Equal(t, "time waited", time.Since(start), 2*admissionTimeout)
		release()
		for site, slotCount := range map[string]int64{"a": 1, "b": 2} {
			_, err := l.Acquire(newContext(t, "x"), site, slotCount, 0)
			expect.NoError(t, err)
		}
	})
}

func TestFullQueueRefusesOnlyItsSiteAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := NewLimiter("reads", SlotCounts{1, 1, 0}), time.Now()
		release := expect.Must(l.Admit(newContext(t, "x"), "a", 1))
		ctx, cancel := context.WithCancel(newContext(t, "x"))
		for range maxWaitingCount {
			go func() { _, _ = l.Admit(ctx, "a", 1) }()
		}
		synctest.Wait()
		_, err := l.Admit(ctx, "a", 1)
		expectBusy(t, err, "10000 others of this token are waiting")
		_, err = l.Admit(ctx, "b", 1)
		expect.NoError(t, err)

		cancel()
		synctest.Wait()
		release()
		_, err = l.Admit(newContext(t, "x"), "a", 1)
		expect.NoError(t, err)
		expect.Equal(t, "time waited", time.Since(start), 0)
	})
}
