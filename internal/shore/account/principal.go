// Package account signs users in at an OpenID Connect provider, and says what a token or a user's session may do.
// docs/format/accounts.md has the rules.
package account

import (
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
)

// Grant is a role at some sites, or with none at all sites.
type Grant struct {
	Role  config.Role
	Sites []string
}

// Principal is the holder of a token or of a session.
type Principal struct {
	// Name is a token's name, or "user/" and a user's, which no token can have.
	Name   string
	Grants []Grant
	// Expiry is zero if there is none.
	Expiry time.Time
	// Session is empty for a token.
	Session string
}

// NewTokenPrincipal returns the holder of token.
func NewTokenPrincipal(token *config.Token) *Principal {
	return &Principal{Name: token.Name, Grants: []Grant{{token.Role, token.Sites}}, Expiry: token.Expires}
}

// String names p in a message.
func (p *Principal) String() string {
	if p.Session != "" {
		return p.Name
	}
	return fmt.Sprintf("token %q", p.Name)
}

func (p *Principal) findRole(applies func(Grant) bool) (highest config.Role) {
	for _, grant := range p.Grants {
		if !highest.Includes(grant.Role) && applies(grant) {
			highest = grant.Role
		}
	}
	return highest
}

// GetRole returns p's role at site, or "" if it has none.
func (p *Principal) GetRole(site string) config.Role {
	return p.findRole(func(grant Grant) bool { return len(grant.Sites) == 0 || slices.Contains(grant.Sites, site) })
}

// GetHighestRole returns the highest role that p has at any site.
func (p *Principal) GetHighestRole() config.Role { return p.findRole(func(Grant) bool { return true }) }

// GetUnscopedRole returns the highest role that p has without a list of sites, or "".
func (p *Principal) GetUnscopedRole() config.Role {
	return p.findRole(func(grant Grant) bool { return len(grant.Sites) == 0 })
}

// HasSameSites reports whether the grants of p and other have the same lists of sites.
func (p *Principal) HasSameSites(other *Principal) bool {
	return slices.EqualFunc(p.Grants, other.Grants, func(a, b Grant) bool { return slices.Equal(a.Sites, b.Sites) })
}

// CheckExpiry fails from p.Expiry on.
func (p *Principal) CheckExpiry() error {
	if p.Expiry.IsZero() || time.Now().Before(p.Expiry) {
		return nil
	} else if p.Session != "" {
		return fmt.Errorf("the session of %v has ended at %s; sign in again", p,
			p.Expiry.UTC().Format(time.RFC3339))
	}
	return fmt.Errorf("%v expired at %s", p, p.Expiry.UTC().Format(time.RFC3339))
}
