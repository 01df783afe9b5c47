package api

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/api/subscription"
)

// anySite, which is no site's name, is the queue and the account of requests that span sites.
const anySite = "*"

// removalReason does not tell a caller whether a site outside its scope exists.
const removalReason = "the site has left the plan, or the caller's sites"

var errSelectionChanged = errors.New("other devices have the selected labels")

// getQueueName returns the site under which a request about targets queues.
func getQueueName(targets []*selection.Target) string {
	if len(targets) > 1 {
		return anySite
	}
	return targets[0].Site
}

// streamLimits bounds the resources that the open calls of one kind hold.
type streamLimits struct {
	slots       *admission.Limiter
	sendTimeout time.Duration
}

// newStreamLimits allows one token tokenCount streams of one site. The site takes a quarter more,
// for other tokens, and the node half more, for other sites.
func newStreamLimits(activity string, tokenCount int64, sendTimeout time.Duration) streamLimits {
	counts := admission.SlotCounts{Token: tokenCount, Site: tokenCount * 5 / 4, Node: tokenCount * 3 / 2}
	return streamLimits{admission.NewLimiter(activity, counts), sendTimeout}
}

// serveStream runs a server-streaming method: it takes one of site's slots, ends the stream at
// shutdown, and gives serve a send function that is safe for concurrent use.
func serveStream[Message any](
	ctx context.Context, s *Server, limits streamLimits, site string, stream *connect.ServerStream[Message],
	serve func(ctx context.Context, send func(*Message) error) error,
) error {
	release, err := limits.slots.Acquire(ctx, site, 1, 0)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	openStreams := s.metrics.openStreams.WithLabelValues(path.Base(stream.Conn().Spec().Procedure))
	openStreams.Inc()
	defer openStreams.Dec()

	c := getCaller(ctx)
	var mutex sync.Mutex
	var guard streamGuard
	err = serve(ctx, func(message *Message) error {
		mutex.Lock()
		defer mutex.Unlock()
		if err := guard.check(c); err != nil {
			return err
		}
		if limits == s.subscriptions {
			if err := c.admission.AcquireFeedSlot(ctx); err != nil {
				return err
			}
		}
		// Without deadline support, the subscriber is merely never disconnected.
		_ = http.NewResponseController(c.admission.GetWriter()).SetWriteDeadline(time.Now().Add(limits.sendTimeout))
		return stream.Send(message)
	})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		s.logger.Warn("disconnected a client that stopped reading", "token", c.principal.Name,
			"address", stream.Conn().Peer().Addr, "timeout", limits.sendTimeout)
	}
	if err != nil && s.lifetime.Err() != nil {
		return newShutdownError()
	}
	return err
}

// verifyBeforeSending returns a send function for messages that are read from local after this call.
func verifyBeforeSending[Message any](
	ctx context.Context, local *localSite, send func(*Message) error,
) func(*Message) error {
	verify := local.BeginRead()
	return func(message *Message) error {
		if err := verify(ctx); err != nil {
			return err
		}
		return send(message)
	}
}

// relay merges the subscriptions of all sites that a request selects into one stream. Each site
// has its own goroutine and cursor, so one that is busy or unavailable holds up no other.
type relay[Request, Message any] struct {
	server      *Server
	patterns    []string
	requestHash uint64
	// newFeed serves a site from a local replica.
	newFeed func(*localSite, *selection.Target) subscription.Feed[Message]
	// The memory per selected stream: of a snapshot until it is sent, and of the feed's state.
	snapshotBytesPerStream, stateBytesPerStream int64
	// method and newRequest forward a site to another node.
	method     failover.StreamMethod[Request, Message]
	newRequest func(cursors [][]byte) *Request
	// newMessage returns a message that holds only progress; getProgress is its inverse.
	newMessage  func(*apiv1.Progress) *Message
	getProgress func(*Message) *apiv1.Progress
	// checkMessage, if it is set, can end the stream before a site's message is sent.
	checkMessage func(*Message) error
	// heartbeat, if it is set, is shared by the sites. Otherwise each sends its own.
	heartbeat *subscription.SharedHeartbeat
}

func (r *relay[Request, Message]) serve(
	ctx context.Context, cursors [][]byte, stream *connect.ServerStream[Message],
) error {
	// A site without a device that has the selected labels can get one later.
	c := getCaller(ctx)
	patterns := r.server.omitRemovedSites(c, r.patterns, len(cursors) > 0)
	targets, err := r.server.splitBySite(ctx, patterns)
	if err == nil && len(cursors) == 0 {
		err = r.server.checkSelectors(c, patterns)
	}
	if err != nil {
		return err
	}
	cursorBySite, err := subscription.GroupCursors(cursors, r.requestHash)
	if err != nil {
		return err
	}
	return serveStream(ctx, r.server, r.server.subscriptions, getQueueName(targets), stream,
		func(ctx context.Context, send func(*Message) error) error {
			group, ctx := errgroup.WithContext(ctx)
			if len(cursors) == 0 {
				// The sites do not wait for the check, because an unavailable one delays it.
				group.Go(func() error { return r.server.checkSpanningPatterns(ctx, r.patterns, liveStreams) })
			}
			sites := &siteSet{group: group}
			// The caller waits for the sites of its header, or else for those of its cursors.
			awaitedSites := c.sites
			if len(awaitedSites) == 0 {
				awaitedSites = slices.Sorted(maps.Keys(cursorBySite))
			}
			removedSites := slices.DeleteFunc(slices.Compact(slices.Clone(awaitedSites)), func(site string) bool {
				return r.server.isPlanned(site) && c.mayAccess(site)
			})
			sites.spansSites.Store(len(targets)+len(removedSites) > 1 || len(c.sites) > 1 ||
				len(c.sites) == 0 && len(patterns) < len(r.patterns))
			var pendingCursors sync.Map
			sites.follow = func(t *selection.Target) error {
				// A site that returns to the plan starts anew.
				stored, _ := pendingCursors.LoadAndDelete(t.Site)
				cursor, _ := stored.([]byte)
				return r.followSite(ctx, t, cursor, &sites.spansSites, send)
			}
			for site, cursor := range cursorBySite {
				if r.server.isPlanned(site) {
					pendingCursors.Store(site, cursor)
				}
			}
			for _, site := range removedSites {
				group.Go(func() error { return r.sendRemoval(site, send) })
			}
			for _, t := range targets {
				sites.startSite(t)
			}
			group.Go(func() error { sites.startNewSites(ctx, r.server.backend, r.patterns); return nil })
			return group.Wait()
		})
}

func (r *relay[Request, Message]) sendRemoval(site string, send func(*Message) error) error {
	if err := r.server.checkRevision("site "+site, ""); err != nil {
		return err
	}
	return send(r.newMessage(&apiv1.Progress{Site: site, Unavailable: removalReason, Removed: true}))
}

// followSite relays one site. While the site is unavailable, a stream that has other sites says
// so and continues; any other stream ends, so that its client tries another node.
func (r *relay[Request, Message]) followSite(
	ctx context.Context, t *selection.Target, cursor []byte, spansSites *atomic.Bool, send func(*Message) error,
) error {
	c := getCaller(ctx)
	t = r.server.resolveLabels(t)
	// relabeled is t for the labels that were checked last.
	relabeled := t
	stateBytes := int64(streamBytes)
	local, found := r.server.findSite(t.Site)
	if found && spansSites.Load() {
		stateBytes = sharedStreamBytes
	}
	if found && r.stateBytesPerStream > 0 {
		stateBytes += t.CountStreams(local.Twin) * r.stateBytesPerStream
	}
	if err := c.admission.Reserve(admission.Streams, t.Site, stateBytes); err != nil {
		return err
	}
	isOutageReported := false
	sendAndTrack := func(message *Message) error {
		// The replicas of a removed site keep running.
		if !r.server.isPlanned(t.Site) {
			return apierror.New(connect.CodeUnavailable, removalReason)
		}
		if labels := r.server.GetLabels().GetSite(t.Site); labels != relabeled.Labels {
			if relabeled = t.ResolveLabels(labels); relabeled.MemberHash != t.MemberHash {
				return errSelectionChanged
			}
		}
		if r.checkMessage != nil {
			if err := r.checkMessage(message); err != nil {
				return err
			}
		}
		progress, byteCount := r.getProgress(message), c.measureMessage(message)
		// A feed reuses its buffers, except a snapshot's, so the reservation stays at its largest message.
		usage := admission.Streams
		if progress.GetSnapshot() {
			usage = admission.GetReplyUsage(byteCount)
			defer c.admission.ReleaseReply(t.Site)
		}
		if err := c.admission.Reserve(usage, t.Site, stateBytes+byteCount); err != nil {
			return err
		}
		cursor, isOutageReported = progress.GetCursor(), false
		if progress.GetMissed() != nil {
			r.server.metrics.missedRanges.Inc()
		}
		return send(message)
	}
	for {
		var err error
		local, found := r.server.findSite(t.Site)
		if found {
			err = r.serveLocally(ctx, local, t, cursor, sendAndTrack)
		}
		t.HasOtherSites = spansSites.Load()
		if !found || shouldForward(ctx, t, err) {
			if err = c.admission.Reserve(admission.Streams, t.Site, max(stateBytes, streamBytes)); err == nil {
				err = r.forward(ctx, t, &cursor, sendAndTrack)
			}
			// No pattern is checked after a cursor, or for an added site, so that node has another revision.
			isUnchecked := cursor != nil || len(t.Required) == 0
			if t.HasOtherSites && isUnchecked && connect.CodeOf(err) == connect.CodeNotFound {
				err = apierror.New(connect.CodeUnavailable, removalReason)
			}
		}
		if relabeled.MemberHash != t.MemberHash {
			t = relabeled
			continue
		}
		if t.HasOtherSites && ctx.Err() == nil && !r.server.isPlanned(t.Site) {
			return r.sendRemoval(t.Site, send)
		}
		if !t.HasOtherSites || !failover.IsUnavailable(err) || new(streamGuard).check(c) != nil {
			return err
		}
		if !isOutageReported {
			isOutageReported = true
			if err := send(r.newMessage(&apiv1.Progress{
				Site: t.Site, Unavailable: failover.GetMessage(err),
			})); err != nil {
				return err
			}
		}
		if err := failover.WaitToRetry(ctx); err != nil {
			return err
		}
	}
}

func (r *relay[Request, Message]) serveLocally(
	ctx context.Context, local *localSite, t *selection.Target, encodedCursor []byte, send func(*Message) error,
) error {
	c := getCaller(ctx)
	defer c.admission.ReleaseReply(t.Site)
	send = verifyBeforeSending(ctx, local, send)
	s := &subscription.Session[Message]{
		Site: local.subscriptions, Target: t, Feed: r.newFeed(local, t),
		ReceivedAt: c.receivedAt, Send: send, RequestHash: r.requestHash, Heartbeat: r.heartbeat,
		RunStep: func(compute func() error) error { return r.server.admission.RunFeedStep(ctx, compute) },
		AdmitSnapshot: func() error {
			return c.admission.ReserveReply(ctx, t.Site, t.CountStreams(local.Twin)*r.snapshotBytesPerStream)
		},
	}
	return s.Run(ctx, encodedCursor)
}

// forward relays the site from its nodes until all of them fail. send advances *cursor.
func (r *relay[Request, Message]) forward(
	ctx context.Context, t *selection.Target, cursor *[]byte, send func(*Message) error,
) error {
	ctx, pool, err := r.server.prepareForward(ctx, t)
	if err != nil {
		return err
	}
	stream := failover.Follower[Request, Message]{
		Pool: pool, Method: r.method, Timeout: failover.SilenceTimeout, IsHedged: true,
		HasGap: func(message *Message) bool { return r.getProgress(message).GetMissed() != nil },
	}
	defer stream.Close()
	var sendErr error
	for {
		var cursors [][]byte
		if *cursor != nil {
			cursors = [][]byte{*cursor}
		}
		// The other node counts from this request, which is later than the client's by delay.
		delay := clock.Now() - getCaller(ctx).receivedAt
		err := stream.Receive(ctx, r.newRequest(cursors), func(message *Message) error {
			if progress := r.getProgress(message); progress != nil {
				progress.ElapsedUs += delay.Microseconds()
			}
			sendErr = send(message)
			return sendErr
		})
		if sendErr != nil || !failover.IsUnavailable(err) || stream.HasTriedAll() {
			return err
		}
	}
}
