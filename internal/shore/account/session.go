package account

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/audit"
)

const (
	// SessionPrefix starts a session's bearer token, and no token of a plan.
	SessionPrefix  = "session."
	sessionPurpose = "twinsync session"
	// maxCachedCount limits the sessions whose signatures are remembered.
	maxCachedCount = 4096
)

// session is what a twin signs at a sign-in. Every twin can verify it, so it needs neither the provider nor a quorum.
type session struct {
	ID string `json:"id"`
	// Provider is a hash of the issuer and the client, whose groups mean nothing at another.
	Provider string    `json:"provider"`
	User     string    `json:"user"`
	Groups   []string  `json:"groups"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	// Issued is later than the Through of each policy that its signer knew, whatever the twins' clocks.
	// Release 0.5.0 does not set it.
	Issued time.Time `json:"issued,omitzero"`
	// Revision is the result of chooseRevision.
	Revision uint64 `json:"revision,omitempty"`

	signer pki.Peer
}

// Sessions issues and verifies sessions under one version of the settings.
type Sessions struct {
	settings   *config.OIDC
	credential *pki.Credential
	signOuts   *audit.Log
	// verified maps the hash of a bearer token to its *session.
	verified      sync.Map
	verifiedCount atomic.Int64
}

// NewSessions returns the sessions of a twin with credential.
func NewSessions(settings *config.OIDC, credential *pki.Credential, signOuts *audit.Log) *Sessions {
	return &Sessions{settings: settings, credential: credential, signOuts: signOuts}
}

func getProviderHash(settings *config.OIDC) string {
	return config.HashSecret(settings.Issuer + "\x00" + settings.ClientID)[:16]
}

// selectListedGroups returns those of the user's groups that settings lists.
func selectListedGroups(settings *config.OIDC, user *User) (names []string) {
	for _, group := range settings.Groups {
		if slices.Contains(user.Groups, group.Name) && !slices.Contains(names, group.Name) {
			names = append(names, group.Name)
		}
	}
	return names
}

// Start returns the bearer token of a new session for user. revision is the number of that in force, or 0. With an
// error, the principal has only a name.
func (s *Sessions) Start(user *User, revision uint64) (bearer string, _ *Principal, _ error) {
	now := time.Now().UTC().Truncate(time.Second)
	started := &session{
		ID: rand.Text(), Provider: getProviderHash(s.settings), User: user.Name, Start: now,
		End: now.Add(s.settings.SessionLifetime), Groups: selectListedGroups(s.settings, user),
		Revision: s.chooseRevision(revision),
	}
	if end := user.confirmableEnd; !end.IsZero() && end.Before(started.End) {
		started.End = end.UTC().Truncate(time.Second)
	}
	started.Issued = getTimeAfterPolicies(s.signOuts)
	principal, err := s.authorize(started)
	if err != nil {
		return "", principal, err
	}
	message, _ := json.Marshal(started) // Its fields always encode.
	statement, err := s.credential.SignStatement(sessionPurpose, message)
	return SessionPrefix + base64.RawURLEncoding.EncodeToString(statement), principal, err
}

// authorize applies the present settings, so that a rollout changes open sessions too.
func (s *Sessions) authorize(open *session) (*Principal, error) {
	p := &Principal{Name: "user/" + open.User, Session: open.ID, Expiry: open.End}
	remainingGroups, lifetime := s.applyLaterPolicies(open)
	if end := open.Start.Add(lifetime); end.Before(p.Expiry) {
		p.Expiry = end
	}
	if isBlocked(s.settings.BlockedUsers, open.User) {
		return p, fmt.Errorf("%v is in oidc.blocked_users", p)
	}
	hasListedGroup := false
	for _, group := range s.settings.Groups {
		if slices.Contains(open.Groups, group.Name) {
			if hasListedGroup = true; slices.Contains(remainingGroups, group.Name) {
				p.Grants = append(p.Grants, Grant{group.Role, group.Sites})
			}
		}
	}
	if !hasListedGroup {
		return p, fmt.Errorf("the claim %q of %v has no group that oidc.groups lists", s.settings.GroupsClaim, p)
	}
	if len(p.Grants) == 0 {
		return p, newEndedError(p)
	}
	return p, nil
}

func (s *Sessions) parse(bearer string) (*session, error) {
	hash := config.HashSecret(bearer)
	if cached, found := s.verified.Load(hash); found {
		return cached.(*session), nil
	}
	var open session
	statement, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(bearer, SessionPrefix))
	if err == nil {
		statement, open.signer, err = s.credential.VerifyStatement(sessionPurpose, statement,
			pki.Name{Role: pki.RoleTwin})
	}
	if err != nil || json.Unmarshal(statement, &open) != nil || open.Provider != getProviderHash(s.settings) {
		return nil, errors.New("the session is not valid; sign in again")
	}
	if s.verifiedCount.Add(1)%maxCachedCount == 0 {
		s.verified.Clear()
	}
	s.verified.Store(hash, &open)
	return &open, nil
}

// Verify returns the holder of a result of Start. With an error, the principal is nil or serves only as a name.
func (s *Sessions) Verify(bearer string) (*Principal, error) {
	open, err := s.parse(bearer)
	if err != nil {
		return nil, err
	}
	p, err := s.authorize(open)
	if s.credential.IsRevoked(open.signer) || s.signOuts.IsSignedOut(open.ID) {
		return p, newEndedError(p)
	}
	return p, err
}

func newEndedError(p *Principal) error {
	return fmt.Errorf("the session of %v has ended; sign in again", p)
}
