package config

import (
	"cmp"
	"errors"
	"fmt"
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
	Listen         Listen        `yaml:"listen,omitempty"`
	Topology       Topology      `yaml:"topology"`
	Tokens         []Token       `yaml:"tokens"`
	OIDC           *OIDC         `yaml:"oidc,omitempty"`
	AuditRetention time.Duration `yaml:"audit_retention,omitempty"`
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
	// SiteRetentions holds, by site, what replaces Retention.
	SiteRetentions map[string]time.Duration `yaml:"site_retentions,omitempty"`
	History        `yaml:",inline"`
	LagLimits      LagLimits `yaml:"lag_limits,omitempty"`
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

// Complete implements File.
func (c *Twin) Complete(directory string) error {
	problems := []error{
		ResolvePath("credential", &c.Credential, directory), ResolvePath("data_dir", &c.DataDirectory, directory),
		c.Topology.Validate(), c.validateHistory(), c.LagLimits.validate(), c.Training.complete(), c.validateLabels(),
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
	c.AlarmRetention = ResolveAlarmRetention(c.AlarmRetention, FindLongestRetention(c.Retention, c.SiteRetentions))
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
	return errors.Join(append(problems, c.completeAccounts(directory))...)
}
