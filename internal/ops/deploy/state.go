package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

const (
	stateName    = "state.yaml"
	stateVersion = 1
)

// state is what Apply remembers between runs.
type state struct {
	Version  int             `yaml:"version"`
	Topology config.Topology `yaml:"topology"`
	// Credentials maps a node's directory to its current credential.
	Credentials map[string]issuedCredential `yaml:"credentials"`
	Revoked     []string                    `yaml:"revoked"`
	// RemovedDevices is config.Twin.RemovedDevices.
	RemovedDevices map[string][]string `yaml:"removed_devices,omitempty"`
	// AlarmRules is config.Twin.AlarmRules.
	AlarmRules map[string][]alarmrule.Rule `yaml:"alarm_rules,omitempty"`
	// Retention is the plan's. Devices learn of a change with the next topology generation.
	Retention time.Duration `yaml:"retention,omitempty"`
	// TokenHashes maps a token's name to the hash of its secret.
	TokenHashes map[string]string `yaml:"token_hashes"`
}

type issuedCredential struct {
	Serial string `yaml:"serial"`
	Host   string `yaml:"host,omitempty"`
}

// Complete implements config.File.
func (s *state) Complete(string) error {
	if s.Version != stateVersion {
		return fmt.Errorf("version %d is not supported: this build reads version %d", s.Version, stateVersion)
	}
	return nil
}

func loadState(directory string) (*pki.Authority, state, error) {
	var loaded state
	if err := config.Load(filepath.Join(directory, stateName), &loaded); err != nil {
		return nil, loaded, err
	}
	text, err := os.ReadFile(filepath.Join(directory, authorityName))
	if err != nil {
		return nil, loaded, fmt.Errorf("read authority: %w", err)
	}
	authority, err := pki.ParseAuthority(text)
	return authority, loaded, err
}

// Load returns the authority of the deployment in directory, and the topology that was applied last.
func Load(directory string) (*pki.Authority, config.Topology, error) {
	authority, loaded, err := loadState(directory)
	return authority, loaded.Topology, err
}
