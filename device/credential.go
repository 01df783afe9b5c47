package device

import (
	"fmt"

	"twinsync.example/twinsync/internal/ops/pki"
)

// LoadCredential reads and checks CredentialFile. Open then uses that credential, even if the file has been damaged
// since. Call it before closing a running device in order to open another.
func (c *Config) LoadCredential() error {
	credential, err := pki.Load(c.CredentialFile)
	if err != nil {
		return err
	}
	if credential.Role != pki.RoleDevice {
		return fmt.Errorf("%s is the credential of %v, not of a device", c.CredentialFile, credential.Name)
	}
	c.credential = credential
	return nil
}

func (c *Config) getCredential() (_ *pki.Credential, err error) {
	if c.credential == nil {
		err = c.LoadCredential()
	}
	return c.credential, err
}
