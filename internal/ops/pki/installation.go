package pki

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// installationExtension follows a credential's path in that of the node's installation ID.
const installationExtension = ".installation"

// LoadInstallationID returns the secret that tells this node from one with a copy of its credential's file. It draws
// one if the node has none. It returns 0 for a credential that is not from a file.
func (c *Credential) LoadInstallationID() (uint64, error) {
	if c.path == "" {
		return 0, nil
	}
	// The authority asks the operator about a new ID, so an unreadable file is replaced.
	secret, _ := os.ReadFile(c.path + installationExtension)
	if len(secret) != 8 {
		secret = make([]byte, 8)
		rand.Read(secret)
		if err := atomicfile.Write(c.path+installationExtension, secret); err != nil {
			return 0, fmt.Errorf("store the installation ID: %w", err)
		}
	}
	return binary.LittleEndian.Uint64(secret), nil
}
