package api

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// callKind determines what precedes the answer to a siteCall.
type callKind uint8

const (
	// liveCall reads the twin's present state after a barrier. Its cost follows from its patterns.
	liveCall callKind = iota
	// logCall scans the announcement log, or the index of history, after a barrier.
	logCall
	// historyCall runs its own barrier, and takes slots for each of its steps.
	historyCall
	// controlCall is a command. It waits for no read.
	controlCall
	// statusCall describes the replica itself, so no peer verifies its answer.
	statusCall
)

// siteCall is a unary request in the form that one site answers.
type siteCall[Request, Response any] struct {
	request *Request
	// answer serves it from a replica on this node; method forwards it to another node.
	answer func(context.Context, *localSite, *selection.Target) (*Response, error)
	method failover.Method[Request, Response]
	kind   callKind
	// getMemory returns the bytes that the answer takes for streamCount streams. If it is nil, a reply
	// is charged once it is built.
	getMemory func(streamCount int64) int64
	// positions holds, by site, those with which a read of values may skip its barrier.
	positions map[string]*apiv1.ReadPosition
	// isLocalOnly makes gather omit the sites that cannot skip it.
	isLocalOnly bool
	// siteTimeout, if not 0, is the time after which gather reports one of several sites as unavailable.
	siteTimeout time.Duration
}

// scanTimeout limits a call that scans. It leaves time to write the error before the server's own timeout.
const scanTimeout = admission.RequestTimeout - 2*time.Second

func (k callKind) isScan() bool { return k == logCall || k == historyCall }

func (c siteCall[Request, Response]) run(ctx context.Context, s *Server, t *selection.Target) (*Response, error) {
	if !c.kind.isScan() {
		return c.routeCall(ctx, s, t)
	}
	scanCtx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	response, err := c.routeCall(scanCtx, s, t)
	if err != nil && scanCtx.Err() != nil && ctx.Err() == nil {
		return nil, apierror.New(connect.CodeUnavailable,
			"site %q did not answer within %v; select fewer streams or a shorter range", t.Site, scanTimeout)
	}
	return response, err
}

func (c siteCall[Request, Response]) routeCall(ctx context.Context, s *Server, t *selection.Target) (*Response, error) {
	if local, found := s.findSiteForRead(ctx, t.Site); found {
		if reader := local.BeginLocalRead(c.positions[t.Site], getCaller(ctx).getElapsed); reader != nil {
			// A stream that this replica lacks can have been saved meanwhile, so only a barrier refuses one.
			response, err := c.runLocally(ctx, s, &localSite{Site: reader}, t)
			if connect.CodeOf(err) != connect.CodeNotFound && !failover.IsUnavailable(err) {
				return response, err
			}
		}
		response, err := c.runLocally(ctx, s, local, t)
		if !shouldForward(ctx, t, err) {
			return response, err
		}
	}
	return c.forward(ctx, s, t)
}

func (c siteCall[Request, Response]) runLocally(
	ctx context.Context, s *Server, local *localSite, t *selection.Target,
) (*Response, error) {
	if c.kind == statusCall {
		return c.answer(ctx, local, t)
	}
	verify := local.BeginRead()
	response, err := c.admitAndAnswer(ctx, s, local, t)
	// A refusal, such as not_found, is a statement about the state too.
	if err != nil && (failover.IsUnavailable(err) || ctx.Err() != nil) {
		return nil, err
	}
	switch verifyErr := verify(ctx); {
	case verifyErr == nil:
		return response, err
	case c.kind == controlCall:
		return nil, apierror.New(connect.CodeUnavailable, "%s; the command may or may not take effect, so repeat it "+
			"with its request_id", failover.GetMessage(verifyErr))
	default:
		return nil, verifyErr
	}
}

func (c siteCall[Request, Response]) admitAndAnswer(
	ctx context.Context, s *Server, local *localSite, t *selection.Target,
) (*Response, error) {
	if c.kind == controlCall {
		return c.answer(ctx, local, t)
	}
	streamCount := t.CountStreams(local.Twin)
	isSmallRead := c.kind == liveCall && streamCount <= admission.MaxSmallStreamCount
	if isSmallRead {
		release, err := s.admission.AdmitSmallRead(ctx, t.Site, streamCount)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	if c.getMemory != nil {
		if err := getCaller(ctx).admission.ReserveReply(ctx, t.Site, c.getMemory(streamCount)); err != nil {
			return nil, err
		}
	}
	if c.kind == historyCall {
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
	// Only the hosting node knows what a wildcard selects, and admits it. A small read of named streams
	// takes slots here too, because forwarding it costs as much as answering it.
	if streamCount := int64(len(t.Patterns)); c.kind == liveCall && t.IsLiteral() &&
		streamCount <= admission.MaxSmallStreamCount {
		release, err := s.admission.AdmitSmallRead(ctx, t.Site, streamCount)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	if c.kind.isScan() {
		return failover.Call(ctx, pool, failover.QueryTimeout, c.method, c.request)
	}
	const hedgeDelay = failover.SilenceTimeout
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(s.getSiteURLs(t.Site)))*(hedgeDelay+live.BarrierTimeout))
	defer cancel()
	return failover.Call(ctx, pool, hedgeDelay, c.method, c.request)
}

// runAmongSites is run with c.siteTimeout.
func (c siteCall[Request, Response]) runAmongSites(ctx context.Context, s *Server, t *selection.Target) (*Response,
	error) {
	if c.siteTimeout == 0 || !t.HasOtherSites {
		return c.run(ctx, s, t)
	}
	siteCtx, cancel := context.WithTimeout(ctx, c.siteTimeout)
	defer cancel()
	response, err := c.run(siteCtx, s, t)
	if err != nil && siteCtx.Err() != nil && ctx.Err() == nil {
		return nil, apierror.New(connect.CodeUnavailable, "site %q did not answer within %v", t.Site, c.siteTimeout)
	}
	return response, err
}

// parseSiteTimeout returns the field site_timeout of a request.
func parseSiteTimeout(field *durationpb.Duration) (time.Duration, error) {
	if field != nil && field.AsDuration() <= 0 {
		return 0, apierror.New(connect.CodeInvalidArgument, "site_timeout is %v; expected more than 0",
			field.AsDuration())
	}
	return field.AsDuration(), nil
}

// gather runs the call on all targets at once and returns the responses in their order. It
// reports unavailable sites beside the others' responses, unless no site answered.
func (c siteCall[Request, Response]) gather(
	ctx context.Context, s *Server, targets []*selection.Target,
) ([]*Response, []*apiv1.SiteError, error) {
	if c.isLocalOnly {
		return c.gatherLocalReads(ctx, s, targets), nil, nil
	}
	responses, failures := make([]*Response, len(targets)), make([]error, len(targets))
	var group sync.WaitGroup
	for index := 1; index < len(targets); index++ {
		group.Go(func() { responses[index], failures[index] = c.runAmongSites(ctx, s, targets[index]) })
	}
	responses[0], failures[0] = c.runAmongSites(ctx, s, targets[0])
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
			unavailable = appendSiteError(unavailable, targets[index].Site, err)
		}
	}
	return answered, unavailable, nil
}

// gatherLocalReads returns the responses of the sites that answer without a barrier.
func (c siteCall[Request, Response]) gatherLocalReads(
	ctx context.Context, s *Server, targets []*selection.Target,
) (responses []*Response) {
	for _, t := range targets {
		local, found := s.findSiteForRead(ctx, t.Site)
		if !found {
			continue
		}
		if reader := local.BeginLocalRead(c.positions[t.Site], getCaller(ctx).getElapsed); reader != nil {
			if response, err := c.runLocally(ctx, s, &localSite{Site: reader}, t); err == nil {
				responses = append(responses, response)
			}
		}
	}
	return responses
}

func appendSiteError(dst []*apiv1.SiteError, site string, err error) []*apiv1.SiteError {
	return append(dst, &apiv1.SiteError{Site: site, Reason: failover.GetMessage(err)})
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
