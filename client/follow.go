package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
)

const (
	// A message's age counts from the request's send time, so a slow start and the drift margin make every
	// later message seem older. If all messages of one renewalWindow seem older than maxMessageAge and the
	// round trips of a start, a new request resets that error.
	renewalWindow = 5 * time.Second
	maxMessageAge = 50 * time.Millisecond
)

// runPerSite calls run concurrently for each site that a pattern selects, now or later, until
// one call fails. Sites have separate connections, so none can delay another.
func (c *Client) runPerSite(
	ctx context.Context, patterns []pattern.Pattern, run func(context.Context, route) error,
) error {
	routes, err := c.findRoutes(ctx, patterns)
	if err != nil {
		return err
	}
	hasWildcard := slices.ContainsFunc(patterns, func(p pattern.Pattern) bool { return !p.Site.IsLiteral() })
	group, ctx := errgroup.WithContext(ctx)
	started := map[string]bool{}
	for isFirstRound := true; ; isFirstRound = false {
		for _, r := range routes {
			if !started[r.site] {
				// The nodes learn of an added site at different times.
				started[r.site], r.isOptional = true, !isFirstRound
				group.Go(func() error { return run(c.restrictToSite(ctx, r.site), r) })
			}
		}
		if !hasWildcard {
			return group.Wait()
		}
		if !clock.Sleep(ctx, discoveryInterval) {
			return group.Wait()
		}
		// The running sites report a lasting failure; a transient one is retried next time.
		routes, _ = c.findRoutes(ctx, patterns)
	}
}

// follower resumes one site's subscription from its cursor, on whichever node answers.
type follower[Request, Message any] struct {
	method      failover.StreamMethod[Request, Message]
	newRequest  func(cursors [][]byte) *Request
	getProgress func(*Message) *apiv1.Progress
	// emptySnapshot is handled in place of a message when the site has left the plan.
	emptySnapshot *Message
	// handle receives each message with a lower bound of the monotonic time of its creation.
	handle func(message *Message, createdAt time.Duration) error
	// handleOutage is called once each time that every node has failed.
	handleOutage func(error) error
}

var errRenew = errors.New("the stream is due for renewal")

func (f *follower[Request, Message]) run(ctx context.Context, r route) error {
	stream := failover.Follower[Request, Message]{Pool: r.pool, Method: f.method, Timeout: failover.SilenceTimeout}
	stream.HasGap = func(message *Message) bool { return f.getProgress(message).GetMissed() != nil }
	var cursors [][]byte
	isOutageReported := false
	for {
		// A node checks no pattern of a request with a cursor, so only the site can then be missing.
		r.isOptional = r.isOptional || r.hasOtherSites && cursors != nil
		var handlerErr error
		sentAt := clock.GetElapsed()
		// lastOnTimeAt is when a message last arrived within maxMessageAge.
		lastOnTimeAt := sentAt
		err := stream.Receive(ctx, f.newRequest(cursors), func(message *Message) error {
			progress, now := f.getProgress(message), clock.GetElapsed()
			elapsed := time.Duration(progress.GetElapsedUs()) * time.Microsecond
			createdAt := sentAt + elapsed - clock.GetDriftMargin(elapsed)
			if createdAt > now {
				// This machine's clock stood still, as in a paused VM, so sentAt is no longer a valid base for ages.
				return errRenew
			}
			cursors, isOutageReported = [][]byte{progress.GetCursor()}, false
			r.client.session.Observe(progress)
			r.client.startDiscovery(now)
			handlerErr = f.handle(message, createdAt)
			if handlerErr != nil {
				return handlerErr
			}
			if now-createdAt <= maxMessageAge+failover.StartRoundTripCount*r.pool.GetLongestRoundTrip() {
				lastOnTimeAt = now
			} else if now-lastOnTimeAt > renewalWindow {
				return errRenew
			}
			return nil
		})
		switch {
		case handlerErr != nil:
			return handlerErr
		case connect.CodeOf(err) == connect.CodeNotFound && r.isOptional:
			if cursors != nil {
				if err := f.reportRemoval(err); err != nil {
					return err
				}
			}
			cursors, isOutageReported = nil, true
			if !clock.Sleep(ctx, discoveryInterval) {
				return ctx.Err()
			}
		case err != nil && !errors.Is(err, errRenew) && !failover.IsUnavailable(err):
			return err
		case stream.HasTriedAll() && !isOutageReported:
			isOutageReported = true
			if err := f.handleOutage(err); err != nil {
				return err
			}
		}
	}
}

// reportRemoval ends all that the handler holds of the site, and reports cause as an outage.
func (f *follower[Request, Message]) reportRemoval(cause error) error {
	if err := f.handle(f.emptySnapshot, clock.GetElapsed()); err != nil {
		return err
	}
	return f.handleOutage(cause)
}
