package api

import (
	"context"
	"crypto/subtle"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	publicapi "twinsync.example/twinsync/api"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
)

// forwardedHeader marks a request from another node, which is never forwarded again. Any client can
// send it, so it must not grant or hide anything.
const forwardedHeader = "Twinsync-Forwarded"

var errorWriter = connect.NewErrorWriter()

// caller describes an authenticated request.
type caller struct {
	token *config.Token
	// authorization is the request's header, for forwarding.
	authorization string
	// sites, if not empty, holds the only sites that the request concerns, sorted.
	sites       []string
	isForwarded bool
	// isUnverified means that the request needs no quorum; see publicapi.UnverifiedHeader.
	isUnverified bool
	receivedAt   time.Duration
	// isJSON is set if the reply is JSON.
	isJSON    bool
	admission *admission.Request
	// requestBytes is the memory that the request itself has reserved.
	requestBytes int64
}

type callerKey struct{}

func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (c *caller) getElapsed() time.Duration { return clock.Now() - c.receivedAt }

func (c *caller) mayAccess(site string) bool {
	return len(c.token.Sites) == 0 || slices.Contains(c.token.Sites, site)
}

func (c *caller) checkRole(role config.Role) error {
	if !c.token.Role.Includes(role) {
		return apierror.New(connect.CodePermissionDenied, "token %q has the role %s; the request needs %s",
			c.token.Name, c.token.Role, role)
	}
	return nil
}

// SetTokens replaces the accepted tokens. Open streams of a changed token end at their next message.
func (s *Server) SetTokens(tokens []config.Token) {
	tokens = slices.Clone(tokens)
	for index := range tokens {
		tokens[index].SHA256 = strings.ToLower(tokens[index].SHA256)
	}
	s.tokens.Store(&tokens)
}

// findToken compares every token's hash in constant time.
func (s *Server) findToken(authorization string) (*config.Token, error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	secret = strings.TrimSpace(secret)
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return nil, apierror.New(connect.CodeUnauthenticated, `the request has no header "Authorization: Bearer TOKEN"`)
	}
	if s.authority != nil && strings.HasPrefix(secret, pki.BearerPrefix) {
		if err := pki.VerifyBearer(s.authority, secret, time.Now()); err != nil {
			return nil, connect.NewError(connect.CodeUnauthenticated, err)
		}
		return &authorityToken, nil
	}
	hash := []byte(config.HashSecret(secret))
	if s.awaitsTokens != nil && s.awaitsTokens(string(hash)) {
		return nil, apierror.New(connect.CodeUnavailable, "this twin has started, and is getting the plan's revision")
	}
	tokens := *s.tokens.Load()
	match := -1
	for index := range tokens {
		match = subtle.ConstantTimeSelect(subtle.ConstantTimeCompare(hash, []byte(tokens[index].SHA256)), index, match)
	}
	if match < 0 {
		return nil, apierror.New(connect.CodeUnauthenticated, "the bearer token is not valid")
	}
	return &tokens[match], nil
}

// recheckToken fails if the token of an open stream has been removed or its sites have changed.
func (s *Server) recheckToken(c *caller) error {
	token, err := s.findToken(c.authorization)
	if err == nil && !slices.Equal(token.Sites, c.token.Sites) {
		return apierror.New(connect.CodeUnavailable, "the sites of token %q changed", token.Name)
	}
	return err
}

// RequireRole returns a handler that passes on only requests whose bearer token includes role.
func (s *Server) RequireRole(role config.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &caller{
			authorization: r.Header.Get("Authorization"),
			sites:         parseSiteHeader(r.Header.Get(publicapi.SiteHeader)),
			isForwarded:   r.Header.Get(forwardedHeader) != "",
			receivedAt:    clock.Now(),
		}
		var err error
		c.token, err = s.findToken(c.authorization)
		if err == nil {
			s.anonymous.Remove(admission.GetConnection(r.Context()))
			err = c.checkRole(role)
		}
		if err == nil {
			c.isUnverified, err = parseUnverifiedHeader(r.Header)
		}
		if err != nil {
			s.metrics.refusedRequests.Inc()
			_ = errorWriter.Write(w, r, err) // It fails only if the client is gone.
			return
		}
		var ctx context.Context
		ctx, c.admission = s.admission.StartRequest(r.Context(), c.token.Name, w)
		defer c.admission.Finish()
		r = r.WithContext(context.WithValue(ctx, callerKey{}, c))
		if err := c.chargeBody(r); err != nil {
			_ = errorWriter.Write(w, r, err) // It fails only if the client is gone.
			return
		}
		next.ServeHTTP(c.admission.GetWriter(), r)
	})
}

// requireAllSites guards node-wide data from a token with a site scope. It follows RequireRole.
func requireAllSites(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(getCaller(r.Context()).token.Sites) > 0 {
			http.Error(w,
				"this endpoint covers every site, so it needs a token without a site scope", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
