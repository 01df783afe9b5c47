package api

import (
	"context"
	"errors"
	"fmt"
	"net"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/account"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/audit"
)

// maxSignInCount limits the calls that wait for the identity provider, which anybody can cause.
const maxSignInCount = 32

// signInService implements SignInService.
type signInService struct {
	server *Server
	slots  chan struct{}
}

func (s signInService) GetSignInOptions(
	context.Context, *apiv1.GetSignInOptionsRequest,
) (*apiv1.GetSignInOptionsResponse, error) {
	return &apiv1.GetSignInOptionsResponse{HasProvider: s.server.accounts.Load().provider != nil}, nil
}

// admit returns the accounts in force. Unless it fails, the caller must take a value from s.slots.
func (s signInService) admit() (*accounts, error) {
	current := s.server.accounts.Load()
	if current.provider == nil {
		return nil, apierror.New(connect.CodeFailedPrecondition, "the plan has no oidc; use an API token")
	}
	select {
	case s.slots <- struct{}{}:
		return current, nil
	default:
		return nil, apierror.New(connect.CodeUnavailable, "%d sign-ins are in progress on this twin", maxSignInCount)
	}
}

func convertSignInError(err error, code connect.Code) error {
	if errors.Is(err, account.ErrProviderUnavailable) {
		code = connect.CodeUnavailable
		if timeout, isNetworkError := errors.AsType[net.Error](err); isNetworkError && timeout.Timeout() {
			err = fmt.Errorf("%w: it has not answered in time; try again, or sign in with a token",
				account.ErrProviderUnavailable)
		}
	}
	return connect.NewError(code, err)
}

func (s signInService) StartSignIn(
	ctx context.Context, request *apiv1.StartSignInRequest,
) (*apiv1.StartSignInResponse, error) {
	current, err := s.admit()
	if err != nil {
		return nil, err
	}
	defer func() { <-s.slots }()
	if monitor := s.server.sessionMonitor; monitor != nil {
		monitor.LoadConsent(current.provider)
	}
	attempt, err := current.provider.Start(ctx, request.RedirectUrl)
	if err != nil {
		return nil, convertSignInError(err, connect.CodeInvalidArgument)
	}
	return &apiv1.StartSignInResponse{Url: attempt.URL, State: attempt.State, Verifier: attempt.Verifier}, nil
}

func (s signInService) FinishSignIn(
	ctx context.Context, request *apiv1.FinishSignInRequest,
) (*apiv1.FinishSignInResponse, error) {
	current, err := s.admit()
	if err != nil {
		return nil, err
	}
	defer func() { <-s.slots }()
	call, _ := connect.CallInfoForHandlerContext(ctx)
	c := &caller{server: s.server, address: call.Peer().Addr, path: call.Spec().Procedure}
	var bearer string
	user, err := current.provider.Finish(ctx, request.RedirectUrl, request.Code, request.Verifier)
	if err == nil {
		bearer, c.principal, err = current.sessions.Start(user, s.server.revision.Load())
	}
	if err != nil {
		return nil, c.recordRefusal(convertSignInError(err, connect.CodeUnauthenticated))
	}
	if monitor := s.server.sessionMonitor; monitor != nil {
		if err := monitor.AddSession(ctx, current.provider, user, c.principal); err != nil {
			return nil, apierror.New(connect.CodeUnavailable, "store the session: %w", err)
		}
	}
	event := c.newAuditEvent(audit.SignIn)
	event.SessionEnd = c.principal.Expiry
	event.Details = fmt.Sprintf("subject %q, roles %v", user.Subject, c.principal.Grants)
	if err := s.server.recordEvent(event); err != nil {
		return nil, err
	}
	return &apiv1.FinishSignInResponse{Token: bearer}, nil
}

// MonitorSessions ends the sessions of users whom the identity provider no longer accepts, until ctx ends.
func (s *Server) MonitorSessions(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, account.ConfirmationInterval) {
		s.sessionMonitor.ConfirmSessions(ctx, s.accounts.Load().provider)
	}
}

// SignOut implements TwinService.
func (s *Server) SignOut(ctx context.Context, _ *apiv1.SignOutRequest) (*apiv1.SignOutResponse, error) {
	if c := getCaller(ctx); c.principal.Session != "" {
		return &apiv1.SignOutResponse{}, s.recordEvent(c.newAuditEvent(audit.SignOut))
	}
	return &apiv1.SignOutResponse{}, nil
}
