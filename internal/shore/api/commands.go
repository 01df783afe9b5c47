package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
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
	"twinsync.example/twinsync/internal/shore/twin"
)

// commandTimeout limits the wait for a proposed command to be applied.
const commandTimeout = 3 * time.Second

var outcomeCodes = map[twin.Outcome]connect.Code{
	twin.Invalid: connect.CodeInvalidArgument, twin.NotFound: connect.CodeNotFound,
	twin.Exhausted: connect.CodeResourceExhausted,
}

// runCommand authorizes a command and runs it on its site. It fills an empty *requestID first, so
// that forwarding the request to two nodes cannot apply it twice.
func runCommand[Request, Response any](
	ctx context.Context, s *Server, streams []string, requestID *string, call siteCall[Request, Response],
) (*Response, error) {
	c := getCaller(ctx)
	if err := c.checkRole(config.RoleControl); err != nil {
		return nil, err
	}
	t, err := s.findSingleTarget(ctx, streams)
	if err != nil {
		return nil, err
	}
	*requestID = cmp.Or(*requestID, rand.Text())
	call.kind = controlCall
	response, err := call.run(ctx, s, t)
	if method, _ := connect.CallInfoForHandlerContext(ctx); err == nil && !c.isForwarded {
		s.logger.Info("command applied", "method", method.Spec().Procedure, "token", c.token.Name, "site", t.Site,
			"request_id", *requestID)
	}
	return response, err
}

// execute fills command.Streams from t, unless t is nil, and returns once the command is applied.
func (s *localSite) execute(ctx context.Context, t *selection.Target, command *twin.Command) error {
	err := s.WaitForQuorum(ctx)
	if err == nil && t != nil {
		command.Streams, err = s.ListStreams(t)
	}
	if err == nil {
		command.IssuedMs, err = s.GetNowMs()
	}
	if err != nil {
		return err
	}
	if err := command.Validate(); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var result twin.Result
	if err = s.Replica.Propose(command.Append(nil)); err == nil {
		result, err = s.Twin.WaitForResult(ctx, command.RequestID)
	}
	if err != nil {
		return apierror.New(connect.CodeUnavailable,
			"site %q: the command may or may not take effect; repeat it with request_id %q: %w", s.Name,
			command.RequestID, err)
	}
	if result.Outcome != twin.Succeeded {
		return apierror.New(outcomeCodes[result.Outcome], "%s", result.Message)
	}
	return nil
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
	return runCommand(ctx, s, request.Streams, &request.RequestId, siteCall[apiv1.GuardRequest, apiv1.GuardResponse]{
		request: request, method: method,
		answer: func(ctx context.Context, local *localSite, t *selection.Target) (*apiv1.GuardResponse, error) {
			command := twin.Command{RequestID: request.RequestId, Operation: operation, Threshold: *request.Threshold}
			err := local.execute(ctx, t, &command)
			return &apiv1.GuardResponse{StreamCount: uint32(len(command.Streams))}, err
		},
	})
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
	return &apiv1.ListGuardsResponse{
		Guards: concatenate(responses, (*apiv1.ListGuardsResponse).GetGuards), UnavailableSites: unavailable,
	}, err
}

func listGuards(_ context.Context, s *localSite, t *selection.Target) (*apiv1.ListGuardsResponse, error) {
	if _, err := s.FindMembers(t); err != nil {
		return nil, err
	}
	response, selector := &apiv1.ListGuardsResponse{}, selection.NewSelector(t.Patterns)
	for _, guard := range s.Twin.ListGuards() {
		if slices.ContainsFunc(selector.ListGlobs(guard.Device), func(glob pattern.Glob) bool {
			return glob.Match(guard.Channel)
		}) {
			response.Guards = append(response.Guards, &apiv1.Guard{
				Stream: pattern.JoinStream(s.Name, guard.Device, guard.Channel), Threshold: guard.Threshold,
				Applied: guard.Applied,
			})
		}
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
	return runCommand(ctx, s, request.Streams, &request.RequestId,
		siteCall[apiv1.RequestLeaseRequest, apiv1.RequestLeaseResponse]{
			request: request, method: failover.Stub.RequestLease,
			answer: func(
				ctx context.Context, local *localSite, t *selection.Target,
			) (*apiv1.RequestLeaseResponse, error) {
				command := twin.Command{
					RequestID: request.RequestId, Operation: twin.RequestLease, Bound: request.Bound,
					Duration: request.Duration.AsDuration(),
				}
				if err := local.execute(ctx, t, &command); err != nil {
					return nil, err
				}
				// After a repeated request the stored lease, not this request, says what was granted.
				for _, lease := range local.Twin.ListLeases() {
					if lease.ID == command.RequestID {
						return &apiv1.RequestLeaseResponse{Lease: local.convertLease(&lease)}, nil
					}
				}
				return nil, apierror.New(connect.CodeAlreadyExists, "request_id %q belongs to an earlier command",
					command.RequestID)
			},
		})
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
	return runCommand(ctx, s, []string{siteName + "/*/*"}, &request.RequestId,
		siteCall[apiv1.ReleaseLeaseRequest, apiv1.ReleaseLeaseResponse]{
			request: request, method: failover.Stub.ReleaseLease,
			answer: func(
				ctx context.Context, local *localSite, _ *selection.Target,
			) (*apiv1.ReleaseLeaseResponse, error) {
				err := local.execute(ctx, nil,
					&twin.Command{RequestID: request.RequestId, Operation: twin.ReleaseLease, LeaseID: leaseID})
				return &apiv1.ReleaseLeaseResponse{}, err
			},
		})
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
