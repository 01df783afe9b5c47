package config

import (
	"errors"
	"time"
)

// Device configures `twinsync device`.
type Device struct {
	Credential    string `yaml:"credential"`
	DataDirectory string `yaml:"data_dir"`
	// Gateways holds the gateways' addresses, the preferred one first.
	Gateways []string `yaml:"gateways,flow"`
	// Channels is the path of the channel list.
	Channels string `yaml:"channels"`
	// ChannelsEncoding is the channel list's table.Format.Encoding.
	ChannelsEncoding string `yaml:"channels_encoding,omitempty"`
	Source           Source `yaml:"source,omitempty"`
	// SpoolRetention and SpoolMaxBytes limit the spool. Zero selects the default.
	SpoolRetention time.Duration `yaml:"spool_retention,omitempty"`
	SpoolMaxBytes  int64         `yaml:"spool_max_bytes,omitempty"`
	// Revoked holds the serial numbers of revoked gateway credentials.
	Revoked []string `yaml:"revoked,omitempty"`
}

// Complete implements File.
func (c *Device) Complete(directory string) error {
	problems := []error{
		ResolvePath("credential", &c.Credential, directory), ResolvePath("data_dir", &c.DataDirectory, directory),
		ResolvePath("channels", &c.Channels, directory), c.Source.Complete(directory),
	}
	if len(c.Gateways) == 0 {
		problems = append(problems, errors.New("gateways is required"))
	}
	for _, address := range c.Gateways {
		problems = append(problems, ValidateAddress("an entry of gateways", address))
	}
	return errors.Join(problems...)
}
