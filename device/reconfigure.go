package device

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/schema"
)

// Reconfigure takes over the channels, spool limits, SkipRepeats, gateways, revocations and credential of config, which
// must name the same device and DataDirectory. After an error nothing has changed.
//
// No sample is lost, and the priorities whose channels are the same stay live throughout. The samples of the others
// wait for two or three round trips of the link. Writes that start after the call use the new Channels.
func (d *Device) Reconfigure(config Config) error {
	channels, err := config.validate()
	if err == nil && filepath.Clean(config.DataDirectory) != filepath.Clean(d.dataDirectory) {
		err = fmt.Errorf("the data directory cannot change from %s to %s without a restart", d.dataDirectory,
			config.DataDirectory)
	}
	if err == nil {
		err = d.applyConfig(&config, func() error {
			err := d.setChannels(&config, channels)
			if err == nil {
				d.config = config
			}
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("reconfigure device %s: %w", d.name.Node, err)
	}
	return nil
}

// Reconnect is Reconfigure for the gateways, revocations and credential alone.
func (d *Device) Reconnect(config Config) error {
	if len(config.Gateways) == 0 {
		return errors.New("reconnect device: the Gateways field is required")
	}
	if err := d.applyConfig(&config, func() error { return nil }); err != nil {
		return fmt.Errorf("reconnect device %s: %w", d.name.Node, err)
	}
	return nil
}

// applyConfig checks the credential of config and calls change. It then dials again if config requires it.
func (d *Device) applyConfig(config *Config, change func() error) error {
	credential, err := config.getCredential()
	if err != nil {
		return err
	} else if credential.Name != d.name {
		return fmt.Errorf("%s is the credential of %v, which needs a restart", config.CredentialFile, credential.Name)
	}
	d.dialMutex.Lock()
	defer d.dialMutex.Unlock()
	if d.stopGateways == nil {
		return ErrClosed
	}
	if err := change(); err != nil {
		return err
	}
	d.config.Gateways, d.config.Revoked, d.config.credential = config.Gateways, config.Revoked, credential
	if !d.dialed.isEqual(newDialSettings(config, credential)) {
		d.stopGateways()
		d.startGateways(config, credential)
	}
	return nil
}

func (d *Device) setChannels(config *Config, channels *schema.Schema) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return ErrClosed
	}
	if err := d.spool.SetOptions(config.getSpoolOptions()); err != nil {
		return err
	}
	now := clock.Now()
	d.sender.SetSchema(now, channels)
	d.qualities, d.values = make([]Quality, len(channels.Channels)), make([]Value, len(channels.Channels))
	d.flush(now)
	return nil
}

// dialSettings is what the connections to the gateways depend on.
type dialSettings struct {
	gateways, revoked []string
	credential        *pki.Credential
}

func newDialSettings(config *Config, credential *pki.Credential) dialSettings {
	return dialSettings{slices.Clone(config.Gateways), slices.Clone(config.Revoked), credential}
}

func (s dialSettings) isEqual(other dialSettings) bool {
	return slices.Equal(s.gateways, other.gateways) && slices.Equal(s.revoked, other.revoked) &&
		s.credential.Roots.Equal(other.credential.Roots) &&
		slices.EqualFunc(s.credential.Certificate.Certificate, other.credential.Certificate.Certificate, bytes.Equal)
}
