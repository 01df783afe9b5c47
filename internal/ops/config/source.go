package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// The URL schemes of a Source.
const (
	SchemeOPCUA   = "opc.tcp"
	SchemeModbus  = "modbus"
	SchemeMQTT    = "mqtt"
	SchemeMQTTTLS = "mqtts"
)

// The values of Source.Security.
const (
	SecuritySignAndEncrypt = "sign-and-encrypt"
	SecuritySign           = "sign"
	SecurityNone           = "none"
)

// The values of Source.Retained and Source.Timestamps. The first of each is the default.
const (
	RetainedChecked   = "checked"
	RetainedLive      = "live"
	TimestampsChecked = "checked"
	TimestampsServer  = "server"
	TimestampsSource  = "source"
)

// DevicePlaceholder stands for the name of a device.
const DevicePlaceholder = "{device}"

var defaultPorts = map[string]string{
	SchemeOPCUA: "4840", SchemeModbus: "502", SchemeMQTT: "1883", SchemeMQTTTLS: "8883",
}

// Source selects where `twinsync device` gets its readings. The address column of the channel
// list locates each channel in the source.
type Source struct {
	// URL selects the protocol by its scheme. Empty means CSV or JSON Lines on standard input.
	URL string `yaml:"url,omitempty"`
	// Interval is the scan period of OPC UA and MQTT, and the polling interval of Modbus.
	Interval time.Duration `yaml:"interval,omitempty"`
	// TimeResolution is how far OPC UA and MQTT may move a timestamp to give a scan one time. It saves most of the
	// payload of a source that stamps each tag separately, and is 0 by default because it changes timestamps. Set it
	// when `twinsync probe` reports a saving (journal/decisions/scan-assembler.md).
	TimeResolution time.Duration `yaml:"time_resolution,omitempty"`
	// Timeout limits a connection attempt and a request.
	Timeout      time.Duration `yaml:"timeout,omitempty"`
	Username     string        `yaml:"username,omitempty"`
	PasswordFile string        `yaml:"password_file,omitempty"`
	// InsecurePassword allows sending the password to an unverified server, or without encryption.
	InsecurePassword bool `yaml:"insecure_password,omitempty"`
	// ServerCertificate is the OPC UA server's own certificate, or the authority of an MQTT broker.
	// Without it, OPC UA pins the first certificate that it sees and MQTT uses the system's roots.
	ServerCertificate string `yaml:"server_certificate,omitempty"`
	// ClientCertificate is a PEM file with the certificate and the key that identify the device to an MQTT broker.
	ClientCertificate string `yaml:"client_certificate,omitempty"`
	// ClientID is the MQTT client identifier. The default is derived from the device's credential and Topic.
	ClientID string `yaml:"client_id,omitempty"`
	// Security is the OPC UA message security mode.
	Security string `yaml:"security,omitempty"`
	// Topic is the MQTT topic filter.
	Topic string `yaml:"topic,omitempty"`
	// Retained says how an MQTT message is read that is forwarded with the retain flag and has no timestamp.
	Retained string `yaml:"retained,omitempty"`
	// Timestamps says whose clock gives an OPC UA value its time.
	Timestamps string `yaml:"timestamps,omitempty"`
	// Heartbeat names an OPC UA channel whose value changes while the controller runs. Only then is any value held.
	Heartbeat string `yaml:"heartbeat,omitempty"`
	// Format applies to standard input and to MQTT payloads.
	table.Format `yaml:",inline"`
	// UnitID is the Modbus unit identifier; nil means 1.
	UnitID *uint8 `yaml:"unit_id,omitempty"`
	// WordOrder is the Modbus byte order of channels that have none of their own.
	WordOrder string `yaml:"word_order,omitempty"`
}

// ForDevice returns s with name in place of each DevicePlaceholder in URL, Topic, ClientID, ClientCertificate
// and the values of Filter.
func (s Source) ForDevice(name string) Source {
	s.URL = strings.ReplaceAll(s.URL, DevicePlaceholder, name)
	s.Topic = strings.ReplaceAll(s.Topic, DevicePlaceholder, name)
	s.ClientID = strings.ReplaceAll(s.ClientID, DevicePlaceholder, name)
	s.ClientCertificate = strings.ReplaceAll(s.ClientCertificate, DevicePlaceholder, name)
	s.Filter = maps.Clone(s.Filter)
	for field, value := range s.Filter {
		s.Filter[field] = strings.ReplaceAll(value, DevicePlaceholder, name)
	}
	return s
}

// GetLocalID returns a digest of the settings that no revision holds.
func (s Source) GetLocalID() (string, error) {
	local, _, err := Split(&Device{Source: s})
	digest := sha256.Sum256(local)
	return hex.EncodeToString(digest[:8]), err
}

// ParseURL returns URL with its default port. For standard input the result has an empty scheme.
func (s *Source) ParseURL() (*url.URL, error) {
	parsed, err := url.Parse(s.URL)
	switch {
	case s.URL == "":
		return parsed, nil
	case strings.Contains(s.URL, "@") && (err != nil || parsed.User != nil):
		return nil, errors.New("source.url must not hold credentials; use source.username and source.password_file")
	case err != nil || defaultPorts[parsed.Scheme] == "" || parsed.Hostname() == "":
		return nil, fmt.Errorf("source.url is %q; expected opc.tcp://, modbus://, mqtt:// or mqtts:// and a host",
			s.URL)
	}
	parsed.Host = net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme]))
	return parsed, nil
}

// getURLTopic returns all of URL after the host. In a topic filter, # and ? do not end the path.
func (s *Source) getURLTopic() string {
	_, rest, _ := strings.Cut(s.URL, "://")
	_, path, _ := strings.Cut(rest, "/")
	topic, _ := url.PathUnescape(path) // An invalid escape gives no topic, which is an error.
	return topic
}

// Complete implements File.
func (s *Source) Complete(directory string) error {
	parsed, err := s.ParseURL()
	if err != nil {
		return err
	}
	s.Interval, s.Timeout = cmp.Or(s.Interval, 100*time.Millisecond), cmp.Or(s.Timeout, 5*time.Second)
	for _, path := range []*string{&s.PasswordFile, &s.ServerCertificate, &s.ClientCertificate} {
		if *path != "" {
			_ = ResolvePath("", path, directory) // Only an empty path is an error.
		}
	}
	switch parsed.Scheme {
	case SchemeOPCUA:
		s.Security = cmp.Or(strings.ToLower(s.Security), SecuritySignAndEncrypt)
		if !slices.Contains([]string{SecuritySignAndEncrypt, SecuritySign, SecurityNone}, s.Security) {
			return fmt.Errorf("source.security is %q; expected sign-and-encrypt, sign or none", s.Security)
		}
	case SchemeMQTT, SchemeMQTTTLS:
		if s.Topic = cmp.Or(s.Topic, s.getURLTopic()); s.Topic == "" {
			return errors.New("source.topic, or a topic as the path of source.url, is required for MQTT")
		}
	default:
		if s.TimeResolution != 0 {
			return errors.New("source.time_resolution applies only to OPC UA and MQTT")
		}
	}
	isUnverified := parsed.Scheme == SchemeMQTT || parsed.Scheme == SchemeOPCUA && s.Security == SecurityNone
	switch {
	case s.Interval < time.Millisecond || s.Interval > time.Hour:
		return fmt.Errorf("source.interval is %v; expected 1ms to 1h", s.Interval)
	case s.TimeResolution < 0 || s.TimeResolution > schema.MaxTimeResolution || s.TimeResolution%time.Millisecond != 0:
		return fmt.Errorf("source.time_resolution is %v; expected whole milliseconds from 0 to %v", s.TimeResolution,
			schema.MaxTimeResolution)
	case s.Timeout < time.Millisecond || s.Timeout > time.Hour:
		return fmt.Errorf("source.timeout is %v; expected 1ms to 1h", s.Timeout)
	case s.Heartbeat != "" && parsed.Scheme != SchemeOPCUA:
		return errors.New("source.heartbeat applies only to OPC UA")
	case s.PasswordFile != "" && s.Username == "":
		return errors.New("source.password_file needs source.username")
	case s.ServerCertificate != "" && isUnverified:
		return errors.New("source.server_certificate has no effect with mqtt:// or security: none; " +
			"use mqtts:// or another source.security, or remove it")
	case s.ClientCertificate != "" && parsed.Scheme != SchemeMQTTTLS:
		return errors.New("source.client_certificate needs mqtts://")
	case strings.HasPrefix(s.Topic, "$share/") && !s.RequiresTime() && s.TimeFormat != table.TimeArrival:
		return errors.New("a shared subscription needs source.mapping.time or source.time_format: arrival, " +
			"because the device's two connections would each get a part of the messages")
	case s.PasswordFile != "" && isUnverified && !s.InsecurePassword:
		return errors.New("with mqtt:// or security: none, source.password_file would go to an unverified server; " +
			"use mqtts:// or another source.security, or set source.insecure_password")
	case !slices.Contains([]string{"", RetainedChecked, RetainedLive}, s.Retained):
		return fmt.Errorf("source.retained is %q; expected checked or live", s.Retained)
	case !slices.Contains([]string{"", TimestampsChecked, TimestampsServer, TimestampsSource}, s.Timestamps):
		return fmt.Errorf("source.timestamps is %q; expected checked, server or source", s.Timestamps)
	}
	return s.Validate("source.")
}
