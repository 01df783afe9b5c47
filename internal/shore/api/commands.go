package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/api/subscription"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/twin"
)

// commandTimeout limits the wait for a proposed command to be applied.
const commandTimeout = 3 * time.Second

var outcomeCodes = map[twin.Outcome]connect.Code{
	twin.Invalid: connect.CodeInvalidArgument, twin.NotFound: connect.CodeNotFound,
	twin.Exhausted: connect.CodeResourceExhausted,
}

// commandCall is a request that changes the state of one site.
type commandCall[Request, Response any] struct {
	request *Request
	method  failover.Method[Request, Response]
	// requestID points into request.
	requestID *string
	patterns  []string
	// role defaults to config.RoleControl.
	role config.Role
	// command holds the operation and its arguments other than streams.
	command twin.Command
	// prepare, if set, can refuse the command on the node that would propose it, after a barrier. It also deletes
	// the arguments that concern other sites, which a request with a site header can have.
	prepare func(*localSite, *twin.Command) error
	// newResponse describes the result of a command that has succeeded.
	newResponse func(*localSite, twin.Result) (*Response, error)
}

// run authorizes the command and runs it on its site.
func (c commandCall[Request, Response]) run(ctx context.Context, s *Server) (*Response, error) {
	role := cmp.Or(c.role, config.RoleControl)
	if err := getCaller(ctx).checkRole(role); err != nil {
		return nil, err
	}
	t, err := s.findSingleTarget(ctx, c.patterns)
	if err == nil {
		err = getCaller(ctx).checkSiteRole(role, t.Site)
	}
	if err != nil {
		return nil, err
	}
	// With an ID, forwarding the request to two nodes cannot apply it twice.
	*c.requestID = cmp.Or(*c.requestID, rand.Text())
	command := c.command
	command.Issuer, command.RequestID = getCaller(ctx).principal.Name, *c.requestID
	arguments := fmt.Sprint(command.Operation, command.Threshold, command.Bound, command.Duration)
	if command.Operation == twin.ChangeAlarms {
		arguments = string(command.Alarm.Append(nil))
	}
	command.RequestHash = subscription.HashRequest(append([]string{arguments, command.LeaseID}, c.patterns...)...)
	return siteCall[Request, Response]{
		request: c.request, method: c.method, kind: controlCall,
		answer: func(ctx context.Context, local *localSite, t *selection.Target) (*Response, error) {
			var recorded *change
			result, err := local.execute(ctx, t, &command, c.prepare, func() (err error) {
				recorded, err = getCaller(ctx).recordChange(t.Site, command.RequestID, describeRequest(c.request))
				return err
			})
			recorded.recordResult(err)
			s.logCommand(ctx, t.Site, c.patterns, &command, err)
			if err != nil {
				return nil, err
			}
			return c.newResponse(local, result)
		},
	}.run(ctx, s, t)
}

// logCommand runs on the node that proposes a command, whichever way the request reached it.
func (s *Server) logCommand(ctx context.Context, site string, patterns []string, command *twin.Command, err error) {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	logger := s.logger.With("method", call.Spec().Procedure, "token", command.Issuer, "address", call.Peer().Addr,
		"site", site, "request_id", command.RequestID)
	switch command.Operation {
	case twin.ChangeAlarms:
		logger = logger.With("streams", patterns, "comment", command.Alarm.Comment)
	case twin.ReleaseLease:
		logger = logger.With("lease_id", command.LeaseID)
	case twin.RequestLease:
		logger = logger.With("streams", patterns, "stream_count", len(command.Streams), "bound", command.Bound,
			"duration", command.Duration.String())
	default:
		logger = logger.With("streams", patterns, "stream_count", len(command.Streams), "threshold", command.Threshold)
	}
	if err != nil {
		logger.Warn("command failed", "error", err)
		return
	}
	logger.Info("command applied")
}

// execute fills command.Streams from t, and returns once the command is applied. It proposes the command only
// after recordChange has succeeded.
func (s *localSite) execute(
	ctx context.Context, t *selection.Target, command *twin.Command, prepare func(*localSite, *twin.Command) error,
	recordChange func() error,
) (twin.Result, error) {
	err := s.WaitForQuorum(ctx)
	if err == nil && prepare != nil {
		err = prepare(s, command)
	}
	switch {
	case err != nil || command.Operation == twin.ReleaseLease:
	case command.Operation == twin.ChangeAlarms:
		err = s.checkAlarmPatterns(t)
	case command.Operation == twin.RemoveGuard:
		command.Streams, err = s.ListGuardedStreams(t)
	default:
		command.Streams, err = s.ListStreams(t)
	}
	if err == nil {
		err = getCaller(ctx).chargeRequest(int64(len(command.Streams)) * bytesPerPackedValue)
	}
	if err == nil {
		command.IssuedMs, err = s.GetNowMs()
	}
	if err != nil {
		return twin.Result{}, err
	}
	if err := command.Validate(); err != nil {
		return twin.Result{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	encoded := command.Append(nil)
	if len(encoded) > core.MaxCommandBytes {
		return twin.Result{}, apierror.New(connect.CodeInvalidArgument,
			"the command takes %d bytes with the names of its streams, and the limit is %d; select fewer at a time",
			len(encoded), core.MaxCommandBytes)
	}
	release, err := s.queries.Admission.AdmitCommand(ctx, s.Name, len(encoded))
	if err != nil {
		return twin.Result{}, err
	}
	defer release()
	if err := s.Twin.CheckResultQuota(command); err != nil {
		return twin.Result{}, connect.NewError(connect.CodeResourceExhausted, err)
	}
	if err := recordChange(); err != nil {
		return twin.Result{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var result twin.Result
	if err = s.Replica.Propose(encoded); err == nil {
		result, err = s.Twin.WaitForResult(ctx, command)
	}
	switch {
	case err != nil:
		return result, apierror.New(connect.CodeUnavailable,
			"site %q: the command may or may not take effect; repeat it with request_id %q: %w", s.Name,
			command.RequestID, err)
	case result.RequestHash != command.RequestHash:
		return result, apierror.New(connect.CodeAlreadyExists,
			"request_id %q belongs to an earlier command of this token with other arguments, so this one was "+
				"not applied",
			command.RequestID)
	case result.Outcome != twin.Succeeded:
		return result, apierror.New(outcomeCodes[result.Outcome], "%s", result.Message)
	}
	return result, nil
}

// AddGuard implements TwinService.
func (s *Server) AddGuard(ctx context.Context, request *apiv1.GuardRequest) (*apiv1.GuardResponse, error) {
	return s.changeGuard(ctx, request, twin.SetGuard, failover.Stub.AddGuard)
}

// RemoveGuard implements TwinService.
func (s *Server) RemoveGuard(ctx context.Context, request *apiv1.GuardRequest) (*apiv1.GuardResponse, error) {
	return s.changeGuard(ctx, request, twin.RemoveGuard, failover.Stub.RemoveGuard)
}

func (s *Server) changeGuard(
	ctx context.Context, request *apiv1.GuardRequest, operation twin.Operation,
	method failover.Method[apiv1.GuardRequest, apiv1.GuardResponse],
) (*apiv1.GuardResponse, error) {
	if request.Threshold == nil {
		return nil, apierror.New(connect.CodeInvalidArgument, "threshold is required")
	}
	return commandCall[apiv1.GuardRequest, apiv1.GuardResponse]{
		request: request, method: method, requestID: &request.RequestId, patterns: request.Streams,
		command: twin.Command{Operation: operation, Threshold: *request.Threshold},
		newResponse: func(_ *localSite, result twin.Result) (*apiv1.GuardResponse, error) {
			return &apiv1.GuardResponse{StreamCount: result.StreamCount}, nil
		},
	}.run(ctx, s)
}

// ListGuards implements TwinService.
func (s *Server) ListGuards(ctx context.Context, request *apiv1.ListGuardsRequest) (*apiv1.ListGuardsResponse, error) {
	targets, err := s.findOptionalTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.ListGuardsRequest, apiv1.ListGuardsResponse]{
		request: request, method: failover.Stub.ListGuards, answer: listGuards,
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, recordedStreams, unavailable...)
	}
	return &apiv1.ListGuardsResponse{
		Guards: concatenate(responses, (*apiv1.ListGuardsResponse).GetGuards), UnavailableSites: unavailable,
	}, err
}

func listGuards(_ context.Context, s *localSite, t *selection.Target) (*apiv1.ListGuardsResponse, error) {
	if _, err := s.ListGuardedStreams(t); err != nil {
		return nil, err
	}
	response := &apiv1.ListGuardsResponse{}
	for _, guard := range s.Twin.ListGuards(t.Patterns...) {
		response.Guards = append(response.Guards, &apiv1.Guard{
			Stream: pattern.JoinStream(s.Name, guard.Device, guard.Channel), Threshold: guard.Threshold,
			Applied: guard.Applied, Rules: guard.Rules,
		})
	}
	return response, nil
}

func (s *localSite) convertLease(lease *twin.Lease) *apiv1.Lease {
	message := &apiv1.Lease{
		Id: s.Name + "/" + lease.ID, Bound: lease.Bound, Expiry: convert.Time(lease.ExpiryMs),
		State: apiv1.LeaseState(lease.State) + 1,
	}
	for _, stream := range lease.Streams {
		message.Streams = append(message.Streams, pattern.JoinStream(s.Name, stream.Device, stream.Channel))
	}
	return message
}

// RequestLease implements TwinService.
func (s *Server) RequestLease(
	ctx context.Context, request *apiv1.RequestLeaseRequest,
) (*apiv1.RequestLeaseResponse, error) {
	return commandCall[apiv1.RequestLeaseRequest, apiv1.RequestLeaseResponse]{
		request: request, method: failover.Stub.RequestLease, requestID: &request.RequestId, patterns: request.Streams,
		command: twin.Command{
			Operation: twin.RequestLease, Bound: request.Bound, Duration: request.Duration.AsDuration(),
		},
		newResponse: func(local *localSite, _ twin.Result) (*apiv1.RequestLeaseResponse, error) {
			// After a repeated request the stored lease, not this request, says what was granted.
			for _, lease := range local.Twin.ListLeases() {
				if lease.ID == request.RequestId {
					return &apiv1.RequestLeaseResponse{Lease: local.convertLease(&lease)}, nil
				}
			}
			return nil, apierror.New(connect.CodeAlreadyExists, "the lease of request_id %q has ended",
				request.RequestId)
		},
	}.run(ctx, s)
}

// ReleaseLease implements TwinService.
func (s *Server) ReleaseLease(
	ctx context.Context, request *apiv1.ReleaseLeaseRequest,
) (*apiv1.ReleaseLeaseResponse, error) {
	siteName, leaseID, found := strings.Cut(request.Id, "/")
	if !found {
		return nil, apierror.New(connect.CodeInvalidArgument,
			"id %.300q must be a lease's id, which starts with its site and a slash", request.Id)
	}
	return commandCall[apiv1.ReleaseLeaseRequest, apiv1.ReleaseLeaseResponse]{
		request: request, method: failover.Stub.ReleaseLease, requestID: &request.RequestId,
		patterns: []string{siteName + "/*/*"}, command: twin.Command{Operation: twin.ReleaseLease, LeaseID: leaseID},
		newResponse: func(*localSite, twin.Result) (*apiv1.ReleaseLeaseResponse, error) {
			return &apiv1.ReleaseLeaseResponse{}, nil
		},
	}.run(ctx, s)
}

// ListLeases implements TwinService.
func (s *Server) ListLeases(ctx context.Context, request *apiv1.ListLeasesRequest) (*apiv1.ListLeasesResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.ListLeasesRequest, apiv1.ListLeasesResponse]{
		request: request, method: failover.Stub.ListLeases,
		answer: func(_ context.Context, local *localSite, _ *selection.Target) (*apiv1.ListLeasesResponse, error) {
			response, leases := &apiv1.ListLeasesResponse{}, local.Twin.ListLeases()
			nowMs, err := local.GetNowMs()
			if err != nil {
				return nil, err
			}
			for _, lease := range leases {
				// The entry that records the expiry can be late, but devices end the lease on time.
				if lease.State == twin.LeaseActive && nowMs >= lease.ExpiryMs {
					lease.State = twin.LeaseExpired
				}
				response.Leases = append(response.Leases, local.convertLease(&lease))
			}
			return response, nil
		},
	}.gather(ctx, s, targets)
	return &apiv1.ListLeasesResponse{
		Leases: concatenate(responses, (*apiv1.ListLeasesResponse).GetLeases), UnavailableSites: unavailable,
	}, err
}
