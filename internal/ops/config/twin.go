package config

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// DefaultRetention is how long a twin keeps history by default.
const DefaultRetention = 30 * 24 * time.Hour

// minDefaultAlarmRetention covers an annual review.
const minDefaultAlarmRetention = 400 * 24 * time.Hour

// ResolveAlarmRetention applies the default of alarm_retention, under which no alarm expires before its readings.
func ResolveAlarmRetention(alarmRetention, retention time.Duration) time.Duration {
	return cmp.Or(alarmRetention, max(retention, minDefaultAlarmRetention))
}

// DefaultAPIMemoryMiB keeps a node with one site of 48,000 streams below 2 GB, whatever its clients do.
// With less than minAPIMemoryMiB, one read of all those streams would not fit.
const (
	DefaultAPIMemoryMiB = 768
	minAPIMemoryMiB     = 128
	maxAPIMemoryMiB     = 1 << 20
)

// Twin configures one shore node.
type Twin struct {
	Origin        `yaml:",inline"`
	Credential    string `yaml:"credential"`
	DataDirectory string `yaml:"data_dir"`
	// Listen holds the local addresses. An empty one is the node's address in Topology.
	Listen   Listen   `yaml:"listen,omitempty"`
	Topology Topology `yaml:"topology"`
	Tokens   []Token  `yaml:"tokens"`
	// Revoked holds the serial numbers of revoked credentials, and the hashes of revoked tokens.
	Revoked []string `yaml:"revoked,omitempty"`
	// Planned holds each site's gateways and devices.
	Planned map[string]PlannedNodes `yaml:"planned,omitempty"`
	// Descriptions holds, by a key that LabelGroup states, the description of each channel of one list.
	Descriptions map[string]map[string]string `yaml:"descriptions,omitempty"`
	// RemovedDevices holds, by site, the devices that have left the plan. They have history but no live
	// values.
	RemovedDevices map[string][]string `yaml:"removed_devices,omitempty"`
	// AlarmRules holds each site's planned rules.
	AlarmRules map[string][]alarmrule.Rule `yaml:"alarm_rules,omitempty"`
	// Alertmanagers holds the servers that each get every alarm.
	Alertmanagers []Alertmanager `yaml:"alertmanagers,omitempty"`
	// APICertificate is a PEM file with a certificate chain and key that replace Credential's on the API.
	APICertificate string        `yaml:"api_certificate,omitempty"`
	Retention      time.Duration `yaml:"retention,omitempty"`
	AlarmRetention time.Duration `yaml:"alarm_retention,omitempty"`
	LagLimits      LagLimits     `yaml:"lag_limits,omitempty"`
	// APIMemoryMiB is the memory budget of all API requests.
	APIMemoryMiB int64    `yaml:"api_memory_mib,omitempty"`
	Training     Training `yaml:"training,omitempty"`
	// InitialModels holds files with codec models, each for a channel list that has none from its own history.
	InitialModels []string `yaml:"initial_models,omitempty"`
	// DemoURL is the demo's control endpoint. It enables the dashboard's demo controls.
	DemoURL string `yaml:"demo_url,omitempty"`
}

// Listen holds the addresses that a shore node binds.
type Listen struct {
	Peer string `yaml:"peer,omitempty"`
	Link string `yaml:"link,omitempty"`
	API  string `yaml:"api,omitempty"`
}

// Role is what an API token permits. Each role includes those before it.
type Role string

// The roles of API tokens.
const (
	RoleRead    Role = "read"
	RoleControl Role = "control"
	RoleAdmin   Role = "admin"
)

var roles = []Role{RoleRead, RoleControl, RoleAdmin}

// Includes reports whether r permits everything that required permits.
func (r Role) Includes(required Role) bool {
	return slices.Contains(roles, required) && slices.Index(roles, r) >= slices.Index(roles, required)
}

// Token describes an API token without its secret.
type Token struct {
	Name string `yaml:"name"`
	// SHA256 is HashSecret of the secret.
	SHA256 string `yaml:"sha256"`
	Role   Role   `yaml:"role"`
	// Sites limits the token to these sites; none means all. A file cannot state an empty list.
	Sites []string `yaml:"sites,omitempty,flow"`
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
	if !slices.Contains(roles, t.Role) {
		return fmt.Errorf("token %q: role %q is not read, control or admin", t.Name, t.Role)
	}
	if digest, err := hex.DecodeString(t.SHA256); err != nil || len(digest) != sha256.Size {
		return fmt.Errorf("token %q: sha256 must be 64 hexadecimal digits", t.Name)
	}
	return nil
}

// Complete implements File.
func (c *Twin) Complete(directory string) error {
	problems := []error{
		ResolvePath("credential", &c.Credential, directory), ResolvePath("data_dir", &c.DataDirectory, directory),
		c.Topology.Validate(), c.LagLimits.validate(), c.Training.complete(), c.validateLabels(),
	}
	if c.APICertificate != "" {
		problems = append(problems, ResolvePath("api_certificate", &c.APICertificate, directory))
	}
	for index := range c.InitialModels {
		problems = append(problems, ResolvePath("initial_models", &c.InitialModels[index], directory))
	}
	c.Retention = cmp.Or(c.Retention, DefaultRetention)
	if c.Retention < 0 {
		problems = append(problems, fmt.Errorf("retention %v is negative", c.Retention))
	}
	c.AlarmRetention = ResolveAlarmRetention(c.AlarmRetention, c.Retention)
	if c.AlarmRetention < 0 {
		problems = append(problems, fmt.Errorf("alarm_retention %v is negative", c.AlarmRetention))
	}
	c.APIMemoryMiB = cmp.Or(c.APIMemoryMiB, DefaultAPIMemoryMiB)
	if c.APIMemoryMiB < minAPIMemoryMiB || c.APIMemoryMiB > maxAPIMemoryMiB {
		problems = append(problems,
			fmt.Errorf("api_memory_mib is %d; expected %d to %d", c.APIMemoryMiB, minAPIMemoryMiB, maxAPIMemoryMiB))
	}
	c.Alertmanagers = resolveAlertmanagers(c.Alertmanagers, directory)
	problems = append(problems, ValidateAlertmanagers(c.Alertmanagers))
	for site, rules := range c.AlarmRules {
		problems = append(problems, ValidateAlarmRules(site, rules))
	}
	for _, token := range c.Tokens {
		problems = append(problems, token.Validate())
	}
	return errors.Join(problems...)
}
