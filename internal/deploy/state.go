package deploy

import (
	"fmt"

	"twinsync.example/twinsync/internal/config"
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
