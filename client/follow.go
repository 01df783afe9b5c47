package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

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
	// searchInterval is how long a shared stream stays on its node after it has tried all for an unavailable site.
	searchInterval = 5 * time.Second
)

// streamKind describes one of the streaming methods.
type streamKind[Request, Message any] struct {
	method      failover.StreamMethod[Request, Message]
	newRequest  func(patterns []string, cursors [][]byte) *Request
	getProgress func(*Message) *apiv1.Progress
	// emptySnapshot is handled in place of a message when a site has left the plan.
	emptySnapshot *Message
	// isSharable lets many sites share a stream and its heartbeat.
	isSharable bool
	// newHandler returns the handler of a site, which shares its stream with others if isShared.
	newHandler func(site string, isShared bool) siteHandler[Message]
}

// siteHandler takes what a stream has of one site.
type siteHandler[Message any] struct {
	// handle receives each message with a lower bound of the monotonic time of its creation.
	handle func(message *Message, createdAt time.Duration) error
	// handleOutage is called once each time that every node has failed.
	handleOutage func(error) error
}

// follow handles the messages of each site that a pattern selects, now or later, until a handler or a request fails.
func (k streamKind[Request, Message]) follow(ctx context.Context, c *Client, patterns []pattern.Pattern) error {
	routes, err := c.findRoutes(ctx, patterns, false)
	if err != nil {
		return err
	}
	hasWildcard := slices.ContainsFunc(patterns, isSiteWildcard)
	group, ctx := errgroup.WithContext(ctx)
	started := map[string]bool{}
	for isFirstRound := true; ; isFirstRound = false {
		routes = slices.DeleteFunc(routes, func(r route) bool { return started[r.site] })
		for _, shared := range groupRoutes(routes, k.isSharable) {
			// The nodes learn of an added site at different times.
			f := &follower[Request, Message]{
				streamKind: k, client: c, route: mergeRoutes(shared),
				isOptional: !isFirstRound || shared[0].isDisputed && !shared[0].isNamed,
				sites:      map[string]*followedSite[Message]{},
			}
			for _, r := range shared {
				started[r.site] = true
				f.sites[r.site] = &followedSite[Message]{
					siteHandler: k.newHandler(r.site, len(shared) > 1), isUnchecked: r.isNamed,
				}
			}
			group.Go(func() error { return f.run(ctx) })
		}
		if !hasWildcard || !clock.Sleep(ctx, discoveryInterval) {
			return group.Wait()
		}
		// The running sites report a lasting failure; a transient one is retried next time.
		routes, _ = c.findRoutes(ctx, patterns, false)
	}
}

type followedSite[Message any] struct {
	siteHandler[Message]
	// cursor is nil before the first message, and after the site's removal.
	cursor           []byte
	isOutageReported bool
	// isUnchecked means that a node can still refuse one of the site's patterns as misspelled.
	isUnchecked bool
	// lastIndex and lastEntryMs are those of the last message, also after the site's removal.
	lastIndex   uint64
	lastEntryMs int64
}

// recordProgress sets Missed on the snapshot with which a site returns, which no cursor has asked for.
func (s *followedSite[Message]) recordProgress(progress *apiv1.Progress) {
	if s.cursor == nil && s.lastIndex != 0 && progress.GetSnapshot() && progress.GetMissed() == nil {
		progress.Missed = &apiv1.Missed{
			AfterIndex: s.lastIndex, From: timestamppb.New(time.UnixMilli(s.lastEntryMs)),
			ThroughIndex: progress.GetIndex(), To: timestamppb.New(time.UnixMilli(progress.GetEntryTimeMs())),
		}
	}
	s.lastIndex, s.lastEntryMs = progress.GetIndex(), progress.GetEntryTimeMs()
}

func (s *followedSite[Message]) reportOutage(cause error) error {
	if s.isOutageReported {
		return nil
	}
	s.isOutageReported = true
	return s.handleOutage(cause)
}

// follower resumes one stream of one or more sites from their cursors, on whichever node answers.
type follower[Request, Message any] struct {
	streamKind[Request, Message]
	client *Client
	route  route
	sites  map[string]*followedSite[Message]
	// isOptional means that the sites' absence is no error. hasReceived means that a node has sent one of them.
	isOptional, hasReceived bool
	// skippedCount nodes were left since searchStartedAt, because they did not serve one of the sites.
	skippedCount    int
	searchStartedAt time.Duration
	// isHandlerErr means that this side has ended the last call of receive.
	isHandlerErr bool
}

var (
	errRenew    = errors.New("the stream is due for renewal")
	errSkipNode = errors.New("another node may serve a site that this one does not")
)

func (f *follower[Request, Message]) run(ctx context.Context) error {
	ctx = f.client.restrictToSites(ctx, slices.Sorted(maps.Keys(f.sites))...)
	stream := failover.Follower[Request, Message]{
		Pool: f.route.pool, Method: f.method, Timeout: failover.SilenceTimeout, IsHedged: true,
		HasGap: func(message *Message) bool { return f.getProgress(message).GetMissed() != nil },
	}
	defer stream.Close()
	for {
		err := f.receive(ctx, &stream)
		switch {
		case errors.Is(err, errSkipNode):
			f.route.pool.SkipPreferred()
		case errors.Is(err, errRenew):
		case f.isHandlerErr:
			return err
		case connect.CodeOf(err) == connect.CodeNotFound && f.isOptional:
			if f.hasCursor() && f.continueSearch(clock.GetElapsed()) {
				f.route.pool.SkipPreferred()
				continue
			}
			remove := func(site *followedSite[Message]) error { return f.removeSite(site, err) }
			if err := f.visitSites(remove); err != nil {
				return err
			}
			// A node that is cut off from its peers never learns of a new site.
			f.route.pool.SkipPreferred()
			if !clock.Sleep(ctx, discoveryInterval) {
				return ctx.Err()
			}
		case err != nil && !failover.IsUnavailable(err):
			return err
		case stream.HasTriedAll():
			report := func(site *followedSite[Message]) error { return site.reportOutage(err) }
			if err := f.visitSites(report); err != nil {
				return err
			}
		}
	}
}

func (f *follower[Request, Message]) hasCursor() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f.sites)), func(site *followedSite[Message]) bool {
		return site.cursor != nil
	})
}

func (f *follower[Request, Message]) visitSites(visit func(*followedSite[Message]) error) error {
	for _, name := range slices.Sorted(maps.Keys(f.sites)) {
		if err := visit(f.sites[name]); err != nil {
			return err
		}
	}
	return nil
}

// receive handles the messages of one request, or of an earlier one that resumes first.
func (f *follower[Request, Message]) receive(ctx context.Context, stream *failover.Follower[Request, Message]) error {
	var cursors [][]byte
	isChecked := f.hasReceived
	for _, site := range f.sites {
		if site.cursor != nil {
			cursors = append(cursors, site.cursor)
		}
		isChecked = isChecked && !site.isUnchecked
	}
	// A node checks no pattern of a request with a cursor, so only the site can then be missing.
	f.isOptional = f.isOptional || f.route.hasOtherSites && isChecked
	sentAt := clock.GetElapsed()
	// lastOnTimeAt is when a message last arrived within maxMessageAge.
	lastOnTimeAt := sentAt
	handle := func(message *Message) error {
		progress, now := f.getProgress(message), clock.GetElapsed()
		site := f.sites[progress.GetSite()]
		if site == nil {
			return connect.NewError(connect.CodeInternal, errors.New("a node sent a site that was not requested"))
		}
		if progress.GetUnavailable() != "" {
			return f.handleUnavailable(site, progress, now)
		}
		elapsed := time.Duration(progress.GetElapsedUs()) * time.Microsecond
		createdAt := sentAt + elapsed - clock.GetDriftMargin(elapsed)
		if createdAt > now {
			// This machine's clock stood still, as in a paused VM, so sentAt is no longer a valid base for ages.
			return errRenew
		}
		site.recordProgress(progress)
		site.cursor, site.isOutageReported, f.hasReceived = progress.GetCursor(), false, true
		site.isUnchecked = false
		f.client.session.Observe(progress)
		f.client.startDiscovery(now)
		if err := site.handle(message, createdAt); err != nil {
			return err
		}
		if now-createdAt <= maxMessageAge+failover.StartRoundTripCount*f.route.pool.GetLongestRoundTrip() {
			lastOnTimeAt = now
		} else if now-lastOnTimeAt > renewalWindow {
			return errRenew
		}
		return nil
	}
	f.isHandlerErr = false
	return stream.Receive(ctx, f.newRequest(f.route.patterns, cursors), func(message *Message) error {
		err := handle(message)
		f.isHandlerErr = err != nil
		return err
	})
}

// handleUnavailable takes a shared stream's report that its node cannot read site, or has no such site. Only
// a node that is cut off does so while another could serve, so the stream tries the others before it reports that.
func (f *follower[Request, Message]) handleUnavailable(
	site *followedSite[Message], progress *apiv1.Progress, now time.Duration,
) error {
	cause := errors.New(progress.GetUnavailable())
	switch isRemoved := progress.GetRemoved(); {
	case (isRemoved && site.cursor != nil || !isRemoved && !site.isOutageReported) && f.continueSearch(now):
		return errSkipNode
	case isRemoved:
		return f.removeSite(site, connect.NewError(connect.CodeNotFound, cause))
	}
	return site.reportOutage(connect.NewError(connect.CodeUnavailable, cause))
}

// continueSearch counts the present node as skipped, unless all others have just been.
func (f *follower[Request, Message]) continueSearch(now time.Duration) bool {
	if now-f.searchStartedAt > searchInterval {
		f.skippedCount = 0
	}
	if f.skippedCount >= f.route.pool.Len()-1 {
		return false
	}
	f.skippedCount, f.searchStartedAt = f.skippedCount+1, now
	return true
}

// removeSite ends all that the handler holds of site, and reports cause as an outage.
func (f *follower[Request, Message]) removeSite(site *followedSite[Message], cause error) error {
	hasState := site.cursor != nil
	site.cursor, site.isOutageReported, site.isUnchecked = nil, true, false
	if !hasState {
		return nil
	}
	if err := site.handle(f.emptySnapshot, clock.GetElapsed()); err != nil {
		return err
	}
	return site.handleOutage(cause)
}
