package api

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	publicapi "twinsync.example/twinsync/api"
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// findTargets validates a request's patterns and splits them by site.
func (s *Server) findTargets(ctx context.Context, texts []string) ([]*selection.Target, error) {
	patterns, err := pattern.ParseList(texts)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	c, placements := getCaller(ctx), s.backend.ListSites()
	var targets []*selection.Target
	for _, p := range patterns {
		matches, err := matchSites(c, placements, p.Site)
		if err != nil {
			return nil, err
		}
		for _, placement := range matches {
			if c.site != "" && c.site != placement.Site {
				continue
			}
			index, found := slices.BinarySearchFunc(targets, placement.Site,
				func(t *selection.Target, site string) int { return cmp.Compare(t.Site, site) })
			if !found {
				targets = slices.Insert(targets, index, &selection.Target{Site: placement.Site})
			}
			t := targets[index]
			if t.Patterns = append(t.Patterns, p); len(matches) == 1 {
				t.Required = append(t.Required, p)
			}
		}
	}
	if len(targets) == 0 {
		return nil, apierror.New(connect.CodeNotFound, "no pattern selects site %q of the header %s", c.site,
			publicapi.SiteHeader)
	}
	return targets, nil
}

// matchSites returns the sites within the caller's scope that match glob: at least one.
func matchSites(c *caller, placements []Placement, glob pattern.Glob) ([]Placement, error) {
	if glob.IsLiteral() && !c.mayAccess(string(glob)) {
		return nil, apierror.New(connect.CodePermissionDenied, "token %q has no access to site %q", c.token.Name, glob)
	}
	var matches []Placement
	for _, placement := range placements {
		if glob.Match(placement.Site) && c.mayAccess(placement.Site) {
			matches = append(matches, placement)
		}
	}
	if len(matches) == 0 {
		return nil, apierror.New(connect.CodeNotFound, "no site matches %q; ListSites returns the sites", glob)
	}
	return matches, nil
}

// findSiteTargets is findTargets for a request that names sites; "" selects all of them.
func (s *Server) findSiteTargets(ctx context.Context, site string) ([]*selection.Target, error) {
	return s.findTargets(ctx, []string{cmp.Or(site, "*") + "/*/*"})
}

// findOptionalTargets is findTargets for a request in which no pattern selects every stream.
func (s *Server) findOptionalTargets(ctx context.Context, texts []string) ([]*selection.Target, error) {
	if len(texts) == 0 {
		return s.findSiteTargets(ctx, "")
	}
	return s.findTargets(ctx, texts)
}

// findSingleTarget is findTargets for a request that cannot span sites.
func (s *Server) findSingleTarget(ctx context.Context, texts []string) (*selection.Target, error) {
	targets, err := s.findTargets(ctx, texts)
	if err != nil {
		return nil, err
	}
	if len(targets) > 1 {
		return nil, apierror.New(connect.CodeInvalidArgument,
			"the patterns select the sites %q and %q; this method takes one site per request",
			targets[0].Site, targets[1].Site)
	}
	return targets[0], nil
}

func (s *Server) getSiteURLs(site string) []string {
	for _, placement := range s.backend.ListSites() {
		if placement.Site == site {
			return placement.URLs
		}
	}
	return nil
}

// forwarder holds the connections to one site's nodes, and remembers which of them answers.
type forwarder struct {
	urls []string
	pool *failover.Pool
}

// prepareForward returns the nodes that host t's site and the context for requests to them.
func (s *Server) prepareForward(ctx context.Context, t *selection.Target) (context.Context, *failover.Pool, error) {
	c, urls := getCaller(ctx), s.getSiteURLs(t.Site)
	if c.isForwarded || len(urls) == 0 {
		return nil, nil, apierror.New(connect.CodeUnavailable, "this node has no replica of site %q", t.Site)
	}
	cached, _ := s.forwarders.Load(t.Site)
	f, _ := cached.(*forwarder)
	if f == nil || !slices.Equal(f.urls, urls) {
		first := rand.IntN(len(urls))
		f = &forwarder{urls: urls, pool: failover.NewPool(s.transport, slices.Concat(urls[first:], urls[:first]))}
		s.forwarders.Store(t.Site, f)
	}
	return failover.WithHeader(ctx, http.Header{
		"Authorization": {c.authorization}, publicapi.SiteHeader: {t.Site}, forwardedHeader: {"1"},
	}), f.pool, nil
}

// callKind determines what precedes the answer to a siteCall.
type callKind uint8

const (
	// liveCall reads the twin's present state after a barrier. Its cost follows from its patterns.
	liveCall callKind = iota
	// logCall scans the announcement log after a barrier.
	logCall
	// historyCall runs its own barrier, and takes slots for each of its steps.
	historyCall
	// controlCall is a command or a status request. It waits for no read.
	controlCall
)

// siteCall is a unary request in the form that one site answers.
type siteCall[Request, Response any] struct {
	request *Request
	// answer serves it from a replica on this node; method forwards it to another node.
	answer func(context.Context, *localSite, *selection.Target) (*Response, error)
	method failover.Method[Request, Response]
	kind   callKind
}

func (c siteCall[Request, Response]) run(ctx context.Context, s *Server, t *selection.Target) (*Response, error) {
	streamCount := estimateStreamCount(t)
	isSmallRead := c.kind == liveCall && streamCount <= largeStreamCount
	if isSmallRead {
		release, err := s.admission.SmallReads.Admit(ctx, t.Site, 1+streamCount/admission.StreamsPerSlot)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	local, found := s.findSite(t.Site)
	switch {
	case !found:
		return c.forward(ctx, s, t)
	case c.kind == historyCall || c.kind == controlCall:
		return c.answer(ctx, local, t)
	}
	if err := local.WaitForQuorum(ctx); err != nil {
		return nil, err
	}
	if isSmallRead {
		return c.answer(ctx, local, t)
	}
	var response *Response
	err := s.admission.RunOnCore(ctx, t.Site, func() (err error) {
		response, err = c.answer(ctx, local, t)
		return err
	})
	return response, err
}

func (c siteCall[Request, Response]) forward(ctx context.Context, s *Server, t *selection.Target) (*Response, error) {
	ctx, pool, err := s.prepareForward(ctx, t)
	if err != nil {
		return nil, err
	}
	hedgeDelay := failover.SilenceTimeout
	if c.kind == logCall || c.kind == historyCall {
		hedgeDelay = failover.QueryTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(s.getSiteURLs(t.Site)))*(hedgeDelay+live.BarrierTimeout))
	defer cancel()
	return failover.Call(ctx, pool, hedgeDelay, c.method, c.request)
}

// gather runs the call on all targets at once and returns the responses in their order. It
// reports unavailable sites beside the others' responses, unless no site answered.
func (c siteCall[Request, Response]) gather(
	ctx context.Context, s *Server, targets []*selection.Target,
) ([]*Response, []*apiv1.SiteError, error) {
	responses, failures := make([]*Response, len(targets)), make([]error, len(targets))
	var group sync.WaitGroup
	for index := 1; index < len(targets); index++ {
		group.Go(func() { responses[index], failures[index] = c.run(ctx, s, targets[index]) })
	}
	responses[0], failures[0] = c.run(ctx, s, targets[0])
	group.Wait()

	var answered []*Response
	var unavailable []*apiv1.SiteError
	for index, err := range failures {
		switch {
		case err == nil:
			answered = append(answered, responses[index])
		case !failover.IsUnavailable(err) || len(unavailable) == len(targets)-1:
			return nil, nil, err
		default:
			unavailable = append(unavailable,
				&apiv1.SiteError{Site: targets[index].Site, Reason: failover.GetMessage(err)})
		}
	}
	return answered, unavailable, nil
}

// concatenate joins one list of each response.
func concatenate[Response, Element any](responses []*Response, getList func(*Response) []Element) []Element {
	var elements []Element
	for _, response := range responses {
		if elements == nil {
			elements = getList(response)
		} else {
			elements = append(elements, getList(response)...)
		}
	}
	return elements
}

// checkMatched fails if a request that spans sites selected no stream on any of them.
func checkMatched(streamCount int, targets []*selection.Target, unavailable []*apiv1.SiteError) error {
	if streamCount == 0 && len(targets) > 1 && len(unavailable) == 0 {
		return newNoMatchError(targets[0].Patterns[0])
	}
	return nil
}

// answerLive adapts a read of the twin's present state to siteCall.answer.
func answerLive[Response any](
	read func(*live.Site, *selection.Target) (*Response, error),
) func(context.Context, *localSite, *selection.Target) (*Response, error) {
	return func(_ context.Context, local *localSite, t *selection.Target) (*Response, error) {
		return read(local.Site, t)
	}
}
