package api

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	publicapi "twinsync.example/twinsync/api"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/account"
	"twinsync.example/twinsync/internal/shore/api/admission"
)

// forwardedHeader marks a request from another node, which is never forwarded again. Any client can
// send it, so it must not grant or hide anything.
const forwardedHeader = "Twinsync-Forwarded"

var errorWriter = connect.NewErrorWriter()

// caller describes an authenticated request.
type caller struct {
	server    *Server
	principal *account.Principal
	// address is the client's, and path that of its URL.
	address, path string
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

func (c *caller) mayAccess(site string) bool { return c.principal.GetRole(site) != "" }

// checkRole fails unless the caller has role at some site.
func (c *caller) checkRole(role config.Role) error {
	if highest := c.principal.GetHighestRole(); !highest.Includes(role) {
		return c.newDenial("has the role %s; the request needs %s", highest, role)
	}
	return nil
}

// checkSiteRole follows mayAccess.
func (c *caller) checkSiteRole(role config.Role, site string) error {
	if actual := c.principal.GetRole(site); !actual.Includes(role) {
		return c.newDenial("has the role %s at site %q; the request needs %s", actual, site, role)
	}
	return nil
}

// checkUnscopedRole guards what concerns every site.
func (c *caller) checkUnscopedRole(role config.Role) error {
	if !c.principal.GetUnscopedRole().Includes(role) {
		return c.newDenial("lacks the role %s without a site scope, which this request needs", role)
	}
	return nil
}

// RequireRole returns a handler that passes on only requests whose bearer token includes role.
func (s *Server) RequireRole(role config.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &caller{
			server: s, address: r.RemoteAddr, path: r.URL.Path,
			authorization: r.Header.Get("Authorization"),
			sites:         s.parseSiteHeader(r.Header.Get(publicapi.SiteHeader)),
			isForwarded:   r.Header.Get(forwardedHeader) != "",
			receivedAt:    clock.Now(),
		}
		var err error
		c.principal, err = s.authenticate(c.authorization)
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			err = c.recordRefusal(err)
		} else if err == nil {
			s.anonymous.Remove(admission.GetConnection(r.Context()))
			err = c.checkRole(role)
		}
		if err == nil {
			c.isUnverified, err = parseUnverifiedHeader(r.Header)
		}
		if err != nil {
			_ = errorWriter.Write(w, r, err) // It fails only if the client is gone.
			return
		}
		var ctx context.Context
		ctx, c.admission = s.admission.StartRequest(r.Context(), c.principal.Name, w)
		defer c.admission.Finish()
		r = r.WithContext(context.WithValue(ctx, callerKey{}, c))
		if err := c.chargeBody(r); err != nil {
			_ = errorWriter.Write(w, r, err) // It fails only if the client is gone.
			return
		}
		next.ServeHTTP(c.admission.GetWriter(), r)
	})
}

// requireUnscopedRole is RequireRole for node-wide data.
func (s *Server) requireUnscopedRole(role config.Role, next http.Handler) http.Handler {
	return s.RequireRole(role, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := getCaller(r.Context()).checkUnscopedRole(role); err != nil {
			_ = errorWriter.Write(w, r, err) // It fails only if the client is gone.
			return
		}
		next.ServeHTTP(w, r)
	}))
}
