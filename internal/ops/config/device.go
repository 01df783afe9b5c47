package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/schema/table"
)

// Device configures `twinsync device`.
type Device struct {
	Origin        `yaml:",inline"`
	Credential    string `yaml:"credential"`
	DataDirectory string `yaml:"data_dir"`
	// Gateways holds the gateways' addresses, the preferred one first.
	Gateways []string `yaml:"gateways,flow"`
	// Channels is the path of the channel list. A revision's list replaces it, unless the file has been edited.
	Channels string `yaml:"channels"`
	// ChannelsEncoding is the channel list's table.Format.Encoding.
	ChannelsEncoding string `yaml:"channels_encoding,omitempty"`
	Source           Source `yaml:"source,omitempty"`
	// RuleChannels follow those of the list.
	RuleChannels []table.RuleChannel `yaml:"rule_channels,omitempty"`
	// SpoolRetention and SpoolMaxBytes limit the spool. Zero selects the default.
	SpoolRetention time.Duration `yaml:"spool_retention,omitempty"`
	SpoolMaxBytes  int64         `yaml:"spool_max_bytes,omitempty"`
	// Revoked holds the serial numbers of revoked gateway credentials.
	Revoked []string `yaml:"revoked,omitempty"`
	// SourceID is Source.GetLocalID for the plan that the device's own file is from, and PlannedSourceID for the
	// revision's. Addresses that are meant for one server must not be read from another.
	SourceID        string `yaml:"source_id,omitempty"`
	PlannedSourceID string `yaml:"planned_source_id,omitempty"`

	// plannedList is the revision's channel list, or nil if Channels applies.
	plannedList []byte
}

// Complete implements File.
func (c *Device) Complete(directory string) error {
	if c.SourceID != "" && c.PlannedSourceID != "" && c.SourceID != c.PlannedSourceID {
		return errors.New("the plan has another source URL or login, which a rollout does not carry; " +
			"install the device's directory")
	}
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

// ReadChannelRows returns the device's channel list.
func (c *Device) ReadChannelRows() (rows []table.ChannelRow, err error) {
	if c.plannedList == nil {
		rows, err = table.ReadChannelRows(c.Channels, c.ChannelsEncoding)
	} else {
		rows, err = table.DecodeChannelRows(bytes.NewReader(c.plannedList), c.Channels, c.ChannelsEncoding)
	}
	if err != nil {
		return nil, err
	}
	return table.AppendRuleChannels(rows, c.RuleChannels...)
}

// ReadPlannedRows returns the channel list of the devices that have part in source.
func ReadPlannedRows(source *revision.Revision, part revision.DevicePart) (_ []table.ChannelRow, err error) {
	var settings Device
	if settings.plannedList, err = source.Read(part.Channels); err != nil {
		return nil, err
	} else if err := DecodePart(source, part.Settings, &settings); err != nil {
		return nil, err
	}
	return settings.ReadChannelRows()
}

func (c *Device) getCredentialPath() string { return c.Credential }

func (*Device) getRole() pki.Role { return pki.RoleDevice }

func (c *Device) readPart(source *revision.Revision, name pki.Name) (err error) {
	part, found := source.FindDevice(name.Node)
	if !found {
		return fmt.Errorf("the plan has no device %q", name.Node)
	}
	if err := DecodePart(source, part.Settings, c); err != nil {
		return err
	}
	c.Source, c.Revoked = c.Source.ForDevice(name.Node), source.Revoked
	c.plannedList, err = source.Read(part.Channels)
	return err
}

// dropListIfEdited makes the file at c.Channels apply, and reports true, if it differs from the list that came with it.
func (c *Device) dropListIfEdited(first *revision.Revision, name string) bool {
	own, err := os.ReadFile(c.Channels)
	if first == nil || err != nil || bytes.Equal(own, c.plannedList) {
		return false
	}
	part, _ := first.FindDevice(name)
	if original, err := first.Read(part.Channels); err != nil || bytes.Equal(own, original) {
		return false
	}
	c.plannedList = nil
	return true
}
