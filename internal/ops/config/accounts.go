package config

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"
)

// Role is what an API token or a user may do. Each role includes those before it.
type Role string

// The roles.
const (
	RoleRead     Role = "read"
	RoleOperator Role = "operator"
	RoleControl  Role = "control"
	RoleAdmin    Role = "admin"
)

var roles = []Role{RoleRead, RoleOperator, RoleControl, RoleAdmin}

// Includes reports whether r permits everything that required permits.
func (r Role) Includes(required Role) bool {
	return slices.Contains(roles, required) && slices.Index(roles, r) >= slices.Index(roles, required)
}

func (r Role) validate() error {
	if !slices.Contains(roles, r) {
		return fmt.Errorf("role %q is not read, operator, control or admin", r)
	}
	return nil
}

// Token describes an API token without its secret.
type Token struct {
	Name string `yaml:"name"`
	// SHA256 is HashSecret of the secret.
	SHA256 string `yaml:"sha256"`
	Role   Role   `yaml:"role"`
	// Sites limits the token to these sites; none means all. A file cannot state an empty list.
	Sites []string `yaml:"sites,omitempty,flow"`
	// Expires is zero for a token that never does.
	Expires time.Time `yaml:"expires,omitempty"`
}

// NewToken returns a token and its random secret.
func NewToken(name string, role Role, sites []string) (Token, string) {
	secret := rand.Text()
	return Token{Name: name, SHA256: HashSecret(secret), Role: role, Sites: sites}, secret
}

// HashSecret returns the hexadecimal SHA-256 of a token's secret.
func HashSecret(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// Validate checks the role and the form of the hash.
func (t *Token) Validate() error {
	if err := t.Role.validate(); err != nil {
		return fmt.Errorf("token %q: %w", t.Name, err)
	}
	if digest, err := hex.DecodeString(t.SHA256); err != nil || len(digest) != sha256.Size {
		return fmt.Errorf("token %q: sha256 must be 64 hexadecimal digits", t.Name)
	}
	return nil
}

const (
	// defaultSessionLifetime covers a shift of 12 hours and its handover.
	defaultSessionLifetime = 14 * time.Hour
	maxSessionLifetime     = 30 * 24 * time.Hour
	minAuditRetention      = 90 * 24 * time.Hour
)

// OIDC describes the identity provider, and the roles of its groups.
type OIDC struct {
	Issuer   string `yaml:"issuer"`
	ClientID string `yaml:"client_id"`
	// ClientSecretFile and CAFile are optional paths on each twin's machine.
	ClientSecretFile string `yaml:"client_secret_file,omitempty"`
	CAFile           string `yaml:"ca_file,omitempty"`
	// Scopes are requested beside openid.
	Scopes          []string      `yaml:"scopes,omitempty,flow"`
	NameClaim       string        `yaml:"name_claim,omitempty"`
	GroupsClaim     string        `yaml:"groups_claim,omitempty"`
	SessionLifetime time.Duration `yaml:"session_lifetime,omitempty"`
	Groups          []Group       `yaml:"groups"`
	// BlockedUsers have no role, also in their open sessions.
	BlockedUsers []string `yaml:"blocked_users,omitempty,flow"`
}

// Group gives the members of one of the provider's groups a role.
type Group struct {
	Name string `yaml:"name"`
	Role Role   `yaml:"role"`
	// Sites is as in Token.
	Sites []string `yaml:"sites,omitempty,flow"`
}

// IsSecureURL reports whether address is https, or http on loopback.
func IsSecureURL(address *url.URL) bool {
	return address.Host != "" &&
		(address.Scheme == "https" || address.Scheme == "http" && IsLoopback(net.JoinHostPort(address.Hostname(), "0")))
}

// resolve returns a copy of o with its defaults, and with its paths relative to directory.
func (o OIDC) resolve(directory string) (*OIDC, error) {
	var problems []error
	if issuer, err := url.Parse(o.Issuer); err != nil || !IsSecureURL(issuer) {
		problems = append(problems, fmt.Errorf("issuer is %q; expected an https URL", o.Issuer))
	}
	if o.ClientID == "" || len(o.Groups) == 0 {
		problems = append(problems, errors.New("client_id and groups are required"))
	}
	for key, path := range map[string]*string{"client_secret_file": &o.ClientSecretFile, "ca_file": &o.CAFile} {
		if *path != "" {
			problems = append(problems, ResolvePath(key, path, directory))
		}
	}
	if len(o.Scopes) == 0 {
		o.Scopes = []string{"profile"}
	}
	o.NameClaim, o.GroupsClaim = cmp.Or(o.NameClaim, "preferred_username"), cmp.Or(o.GroupsClaim, "groups")
	o.SessionLifetime = cmp.Or(o.SessionLifetime, defaultSessionLifetime)
	if o.SessionLifetime < 0 || o.SessionLifetime > maxSessionLifetime {
		problems = append(problems, fmt.Errorf("session_lifetime is %v; expected at most 30d", o.SessionLifetime))
	}
	for _, group := range o.Groups {
		if err := group.Role.validate(); err != nil {
			problems = append(problems, fmt.Errorf("group %q: %w", group.Name, err))
		} else if group.Name == "" {
			problems = append(problems, errors.New("a group has no name"))
		}
	}
	if err := errors.Join(problems...); err != nil {
		return nil, fmt.Errorf("oidc: %w", err)
	}
	return &o, nil
}

// GetAuditRetention applies the default, which covers an annual review.
func (c *Twin) GetAuditRetention() time.Duration {
	return cmp.Or(c.AuditRetention, minDefaultAlarmRetention)
}

func (c *Twin) completeAccounts(directory string) (err error) {
	if c.OIDC != nil {
		c.OIDC, err = c.OIDC.resolve(directory)
	}
	if c.GetAuditRetention() < minAuditRetention {
		err = errors.Join(err, fmt.Errorf("audit_retention is %v; expected at least 90d", c.AuditRetention))
	}
	for _, token := range c.Tokens {
		err = errors.Join(err, token.Validate())
	}
	return err
}
