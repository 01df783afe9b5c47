package api

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"math"
	"reflect"
	"strings"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/account"
	"twinsync.example/twinsync/internal/shore/api/apierror"
)

// authorityPrincipal stands for a secret that the deployment's authority has signed.
var authorityPrincipal = account.NewTokenPrincipal(&config.Token{Name: "authority.pem", Role: config.RoleAdmin})

// accounts holds who may call the API. It is immutable.
type accounts struct {
	// holders has an element for each of tokenHashes.
	tokenHashes [][]byte
	holders     []*account.Principal
	// The rest is nil without an identity provider.
	oidc     *config.OIDC
	provider *account.Provider
	sessions *account.Sessions
}

// SetAccounts replaces the accepted tokens, and the identity provider, which can be nil. Open streams of a principal
// that has changed end at their next message.
func (s *Server) SetAccounts(tokens []config.Token, oidc *config.OIDC) {
	next := &accounts{oidc: oidc}
	s.metrics.tokenExpiry.Reset()
	for _, token := range tokens {
		next.tokenHashes = append(next.tokenHashes, []byte(strings.ToLower(token.SHA256)))
		next.holders = append(next.holders, account.NewTokenPrincipal(&token))
		expiry := math.Inf(1)
		if !token.Expires.IsZero() {
			expiry = float64(token.Expires.Unix())
		}
		s.metrics.tokenExpiry.WithLabelValues(token.Name).Set(expiry)
	}
	previous := cmp.Or(s.accounts.Load(), &accounts{})
	if oidc != nil {
		next.provider = account.NewProvider(oidc)
		if reflect.DeepEqual(previous.oidc, oidc) {
			next.provider = previous.provider
		}
		next.sessions = account.NewSessions(oidc, s.credential, s.audit)
	}
	s.accounts.Store(next)
}

// RecordEndedSessions makes lasting what next, which follows the settings of the last call, has done to sessions.
func (s *Server) RecordEndedSessions(next account.Settings) {
	if err := account.RecordEndedSessions(s.audit, s.recordedSettings.Swap(&next), next); err != nil {
		s.logger.Error("the end of sessions is not recorded on this twin", "error", err)
	}
}

// findToken compares every token's hash in constant time.
func (a *accounts) findToken(hash string) (*account.Principal, error) {
	match := -1
	for index, other := range a.tokenHashes {
		match = subtle.ConstantTimeSelect(subtle.ConstantTimeCompare([]byte(hash), other), index, match)
	}
	if match < 0 {
		return nil, errors.New("the bearer token is not valid")
	}
	return a.holders[match], nil
}

// authenticate takes a request's header. With an error, the principal is nil or serves only as a name.
func (s *Server) authenticate(authorization string) (principal *account.Principal, err error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	secret = strings.TrimSpace(secret)
	switch current, hash := s.accounts.Load(), config.HashSecret(secret); {
	case !strings.EqualFold(scheme, "Bearer") || secret == "":
		err = errors.New(`the request has no header "Authorization: Bearer TOKEN"`)
	case s.credential != nil && strings.HasPrefix(secret, pki.BearerPrefix):
		if err = pki.VerifyBearer(s.credential, secret, time.Now()); err == nil {
			principal = authorityPrincipal
		}
	case s.awaitsTokens != nil && s.awaitsTokens(hash):
		return nil, apierror.New(connect.CodeUnavailable,
			"this twin has started, and is getting the plan's revision; after a restore, start all twins")
	case current.sessions != nil && strings.HasPrefix(secret, account.SessionPrefix):
		principal, err = current.sessions.Verify(secret)
	default:
		if principal, err = current.findToken(hash); err != nil {
			if err := s.checkRevision("the bearer token", hash); err != nil {
				return nil, err
			}
		}
	}
	if err == nil {
		err = principal.CheckExpiry()
	}
	if err != nil {
		return principal, connect.NewError(connect.CodeUnauthenticated, err)
	}
	return principal, nil
}

// checkRevision precedes a refusal for what the node's revision lacks, which clients take as final.
func (s *Server) checkRevision(subject, tokenHash string) error {
	if s.mayBeOutdated == nil || !s.mayBeOutdated(tokenHash) {
		return nil
	}
	return apierror.New(connect.CodeUnavailable,
		"%s is not in this twin's revision, and the twin is cut off or lacks the newest one", subject)
}

// reauthenticate fails if the principal of an open stream is no longer accepted, or its sites have changed. It
// otherwise returns the principal as it is now.
func (s *Server) reauthenticate(c *caller) (*account.Principal, error) {
	principal, err := s.authenticate(c.authorization)
	if err == nil && !principal.HasSameSites(c.principal) {
		return nil, apierror.New(connect.CodeUnavailable, "the sites of %v changed", principal)
	}
	return principal, err
}

// streamGuard repeats the authentication of an open stream whenever its result can have changed.
type streamGuard struct {
	checked      *accounts
	principal    *account.Principal
	signOutCount uint64
}

func (g *streamGuard) check(c *caller) (err error) {
	current, signOutCount := c.server.accounts.Load(), c.server.audit.GetSignOutCount()
	if current != g.checked || g.principal.CheckExpiry() != nil ||
		g.principal.Session != "" && signOutCount != g.signOutCount {
		g.checked = nil
		if g.principal, err = c.server.reauthenticate(c); err == nil {
			g.checked, g.signOutCount = current, signOutCount
		}
	}
	return err
}
