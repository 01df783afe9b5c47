package device

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
	"twinsync.example/twinsync/internal/schema/table"
)

// Channel describes one sensor channel: Name, Unit, Bound, MaxBound, Priority, Kind, and for a
// channel that is sampled less often than once a second, Interval. A MaxBound of 0 means Bound.
// Period makes means circular; it defaults to 360 for a unit of degrees. IsCounter and
// ForbidsDecimation say what may be skipped under overload; see docs/overload.md. A caller that moves
// timestamps, so that a scan's readings share a row, states the largest shift in TimeResolution.
type Channel = schema.Channel

// NotPeriodic is the Period of a channel in degrees whose means must not be circular.
const NotPeriodic = schema.NotPeriodic

// Priority selects how long a channel keeps its precision and freshness under overload.
type Priority = schema.Priority

// The priorities. High, the zero value, has the 2 s lag limit.
const (
	High   = schema.High
	Normal = schema.Normal
	Low    = schema.Low
)

// Kind is a channel's numeric type.
type Kind = schema.Kind

// The kinds. KindFloat is the zero value. Integer channels are exact, so their bounds are 0.
const (
	KindFloat = schema.Float
	KindInt   = schema.Int
	KindUint  = schema.Uint
)

// Config describes a device. The first four fields are required.
type Config struct {
	// CredentialFile is the PEM file from `twinsync init`. It holds the device's site and name.
	CredentialFile string
	// DataDirectory holds the spool. It is created if necessary, and only one device may use it.
	DataDirectory string
	// Gateways holds the gateways' host:port addresses, the preferred one first.
	Gateways []string
	Channels []Channel
	// Revoked holds the serial numbers of gateway credentials to refuse. LoadConfig sets it.
	Revoked []string
	// SpoolRetention is how long readings are kept, counted while the device runs.
	// The default is 72 hours.
	SpoolRetention time.Duration
	// SpoolMaxBytes limits the spool's size. The default is 4 GiB.
	SpoolMaxBytes int64
	// SpoolSavedMaxBytes is the spool size above which readings that shore has saved are deleted. Until
	// then a restored twin can get them again. The default is SpoolMaxBytes. Lower it only where many
	// devices share one disk; see journal/decisions/epochs.md.
	SpoolSavedMaxBytes int64
	// SyncInterval is the time between automatic syncs, and so what a power loss can lose of the
	// unsaved readings. The default keeps that under a second. Raise it only where many devices
	// share one disk, which 600 syncs a second can saturate; see journal/measurements/bench-harness.md.
	SyncInterval time.Duration
	// SkipRepeats makes WriteAt and WriteRow leave out what was written, with the same timestamp and
	// values, before Open or StartSession, so that history holds it once. Set it if the source can
	// deliver old rows again. It is off because it takes up to SpoolMaxBytes/64 more of the disk, and takes
	// equal rows on both sides of a clock step for one; see journal/decisions/repeated-timestamps.md.
	SkipRepeats bool
	// LookAheadPathCount, from 1 to 64, is how many sequences of corrections a widened lane compares.
	// Fewer than the default take less CPU and more bits; see docs/format/predictors.md.
	LookAheadPathCount int
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// WallClock returns Unix milliseconds. It replaces the system's wall clock in fault tests.
	WallClock func() int64

	// ApplyRevision receives the Config of each revision of the plan that reaches the device, and must
	// pass it, with the program's own fields, to Reconfigure. An error refuses the revision. By default a device from
	// LoadConfig applies a revision by itself, unless the measured channels' names, order, units, kinds or intervals
	// change. Any other takes only its revocations and rotations, and reports whether it has the plan's channels.
	ApplyRevision func(next Config) error

	// file and plannedChannels are what LoadConfig has read, or nil.
	file            *config.Device
	plannedChannels []Channel
	// credential is nil until LoadCredential.
	credential *pki.Credential
}

// LoadConfig reads a device's YAML file, as `twinsync init` writes it, and its channel list.
func LoadConfig(path string) (Config, error) {
	var file config.Device
	if err := config.Load(path, &file); err != nil {
		return Config{}, err
	}
	return newConfig(file)
}

func newConfig(file config.Device) (Config, error) {
	rows, err := file.ReadChannelRows()
	return Config{
		CredentialFile: file.Credential, DataDirectory: file.DataDirectory, Gateways: slices.Clone(file.Gateways),
		Channels: table.ListChannels(rows), SpoolRetention: file.SpoolRetention, SpoolMaxBytes: file.SpoolMaxBytes,
		Revoked: file.Revoked, file: &file, plannedChannels: table.ListChannels(rows),
	}, err
}

// GetFile returns the settings that LoadConfig has read, or nil. `twinsync device` takes its source from them.
func (c *Config) GetFile() *config.Device { return c.file }

func (c *Config) getSpoolOptions() spool.Options {
	return spool.Options{
		Retention: c.SpoolRetention, MaxBytes: c.SpoolMaxBytes, SavedMaxBytes: c.SpoolSavedMaxBytes,
		SkipRepeats: c.SkipRepeats,
	}
}

// validate checks c and returns its schema.
func (c *Config) validate() (*schema.Schema, error) {
	var problems []error
	if c.CredentialFile == "" || c.DataDirectory == "" || len(c.Gateways) == 0 {
		problems = append(problems, errors.New("the CredentialFile, DataDirectory and Gateways fields are required"))
	}
	if c.SyncInterval < 0 {
		problems = append(problems, fmt.Errorf("SyncInterval %v is negative", c.SyncInterval))
	}
	if c.LookAheadPathCount < 0 {
		problems = append(problems, fmt.Errorf("LookAheadPathCount %d is negative", c.LookAheadPathCount))
	}
	for _, address := range c.Gateways {
		problems = append(problems, config.ValidateAddress("an entry of Gateways", address))
	}
	channels := make([]Channel, len(c.Channels))
	for index, channel := range c.Channels {
		channels[index] = channel
		if channel.MaxBound == 0 {
			channels[index].MaxBound = channel.Bound
		}
	}
	if program, err := expression.Compile(channels); err == nil {
		if channels = program.CompleteChannels(); program.Ambiguity != nil {
			cmp.Or(c.Logger, slog.Default()).Warn("a computed channel will have only faults",
				"error", program.Ambiguity)
		}
	} else {
		problems = append(problems, err)
	}
	validated, err := schema.New(channels)
	if err = errors.Join(append(problems, err)...); err != nil {
		return nil, err
	}
	return shareSchema(validated), nil
}
