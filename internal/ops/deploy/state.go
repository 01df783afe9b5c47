package deploy

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

const (
	stateName    = "state.yaml"
	stateVersion = 1
	// roleToken marks the hash of a token in state.RevokedRoles.
	roleToken pki.Role = "token"
)

// state is what Apply remembers between runs.
type state struct {
	Version  int             `yaml:"version"`
	Topology config.Topology `yaml:"topology"`
	// FormerReplicas maps a site to the active twins that it has been placed on before.
	FormerReplicas map[string][]string `yaml:"former_replicas,omitempty"`
	// Credentials maps a node's directory to its current credential.
	Credentials map[string]issuedCredential `yaml:"credentials"`
	// Revoked is config.Twin.Revoked. It only grows, and is sorted.
	Revoked []string `yaml:"revoked"`
	// RevokedRoles holds the role of each element of Revoked for which that is known.
	RevokedRoles map[string]pki.Role `yaml:"revoked_roles,omitempty"`
	// RevokedSites holds the site of each revoked gateway and device for which that is known.
	RevokedSites  map[string]string `yaml:"revoked_sites,omitempty"`
	RotationState `yaml:",inline"`
	// Revisions holds the newest revisions that are known here, in ascending order. Topology.Generation is the one that
	// was applied last.
	Revisions []uint64 `yaml:"revisions,omitempty,flow"`
	// RemovedDevices is config.Twin.RemovedDevices.
	RemovedDevices map[string][]string `yaml:"removed_devices,omitempty"`
	// Earlier releases wrote these keys, which are ignored.
	ReleasedPlanned    any `yaml:"planned,omitempty"`
	ReleasedLagLimits  any `yaml:"lag_limits,omitempty"`
	ReleasedAlarmRules any `yaml:"alarm_rules,omitempty"`
	// AlarmUnits holds the unit that each planned rule has on the twins, by getAlarmUnitKey.
	AlarmUnits map[string]string `yaml:"alarm_units,omitempty"`
	// Retention and AlarmRetention are the plan's, with their defaults, or 0 if they are unknown.
	Retention      time.Duration `yaml:"retention,omitempty"`
	AlarmRetention time.Duration `yaml:"alarm_retention,omitempty"`
	// SiteRetentions and RollupRetention are config.Twin's.
	SiteRetentions  map[string]time.Duration `yaml:"site_retentions,omitempty"`
	RollupRetention time.Duration            `yaml:"rollup_retention,omitempty"`
	// auditRetention is that of the last applied revision, which is its only record, or 0 for the default.
	auditRetention time.Duration
	// alarmRules is config.Twin.AlarmRules of that revision.
	alarmRules map[string][]alarmrule.Rule
	// Spools maps a device's directory to its limits, if they are known.
	Spools map[string]spoolLimits `yaml:"spools,omitempty"`
	// TokenHashes maps a token's name to the hash of its secret.
	TokenHashes map[string]string `yaml:"token_hashes"`
}

type issuedCredential struct {
	Serial string `yaml:"serial"`
	Host   string `yaml:"host,omitempty"`
	// Role is empty for a credential of an earlier release whose file is absent.
	Role pki.Role `yaml:"role,omitempty"`
	// PublicKey is that of pki.Holder.
	PublicKey binaryText `yaml:"public_key,omitempty"`
	// NeedsRotation lasts from the start of a rotation until the node uses Successor, its next certificate.
	NeedsRotation bool       `yaml:"needs_rotation,omitempty"`
	Successor     binaryText `yaml:"successor,omitempty"`
	// Installation is the NodeReport.Installation that got the last certificate, or empty before the first rotation.
	Installation string `yaml:"installation,omitempty"`
	// TrustsNextAuthority means that the credential's file has that authority's certificate.
	TrustsNextAuthority bool `yaml:"trusts_next_authority,omitempty"`
}

type spoolLimits struct {
	Retention time.Duration `yaml:"retention"`
	MaxBytes  int64         `yaml:"max_bytes"`
}

func resolveSpoolLimits(retention time.Duration, maxBytes int64) spoolLimits {
	return spoolLimits{cmp.Or(retention, spool.DefaultRetention), cmp.Or(maxBytes, spool.DefaultMaxBytes)}
}

func newState() state {
	return state{
		Credentials: map[string]issuedCredential{}, RevokedRoles: map[string]pki.Role{},
		RevokedSites: map[string]string{},
		Spools:       map[string]spoolLimits{}, TokenHashes: map[string]string{}, AlarmUnits: map[string]string{},
	}
}

func (s *state) isRevoked(secretID string) bool {
	_, isRevoked := slices.BinarySearch(s.Revoked, secretID)
	return isRevoked
}

func (s *state) addRevoked(secretIDs ...string) {
	for _, id := range secretIDs {
		if index, isRevoked := slices.BinarySearch(s.Revoked, id); !isRevoked {
			s.Revoked = slices.Insert(s.Revoked, index, id)
		}
	}
}

// recordRevoked revokes the secret of the node or token called name. id is its serial number or hash.
func (s *state) recordRevoked(name, id string, role pki.Role) {
	s.addRevoked(id)
	s.RevokedRoles[id] = role
	if site, _, isInSite := strings.Cut(name, "/"); isInSite {
		s.RevokedSites[id] = site
	}
}

// listRevoked returns the revoked secrets that can have one of roles, and are not of another site than site.
func (s *state) listRevoked(site string, roles ...pki.Role) []string {
	return slices.DeleteFunc(slices.Clone(s.Revoked), func(id string) bool {
		return !slices.Contains(roles, cmp.Or(s.RevokedRoles[id], roles[0])) || cmp.Or(s.RevokedSites[id], site) != site
	})
}

// Complete implements config.File.
func (s *state) Complete(string) error {
	slices.Sort(s.Revoked)
	if s.Version != stateVersion {
		return fmt.Errorf("version %d is not supported: this build reads version %d", s.Version, stateVersion)
	}
	return nil
}

func loadState(directory string) (*pki.Authority, state, error) {
	loaded := newState()
	if err := config.Load(filepath.Join(directory, stateName), &loaded); err != nil {
		return nil, loaded, err
	}
	authority, err := loadAuthority(directory)
	return authority, loaded, err
}

func loadAuthority(directory string) (*pki.Authority, error) {
	text, err := os.ReadFile(filepath.Join(directory, authorityName))
	if err != nil {
		return nil, fmt.Errorf("read authority: %w", err)
	}
	return pki.ParseAuthority(text)
}

// Load returns the authority of the deployment in directory, and the topology that was applied last.
func Load(directory string) (*pki.Authority, config.Topology, error) {
	authority, loaded, err := loadState(directory)
	return authority, loaded.Topology, err
}
