// Package source takes readings from field protocols: OPC UA, Modbus TCP, MQTT and standard input.
// A source writes only what its peer has stated, so the streams of a silent peer go stale.
package source

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// minStableSession is the length of a session after which the retry delay starts over.
	minStableSession = 10 * time.Second
)

// Sink receives the scans of a source. An error stops the source, unless device.IsWarning holds for it.
type Sink interface {
	// Now returns a time that never steps.
	Now() time.Time
	// GetTimestampMs returns the timestamp that a sample at timeMs of Now gets, after any correction of the clock.
	GetTimestampMs(timeMs int64) int64
	// HasClusterTime is that of device.Device.
	HasClusterTime() bool
	// WriteScan takes a scan whose storage is reused. Its times are the peer's Unix times if isPeerTime, and are
	// otherwise derived from Now.
	WriteScan(scan *assembler.Scan, isPeerTime bool) error
	// SetTimesEstimated precedes each WriteScan.
	SetTimesEstimated(isEstimated bool)
	// StartSession precedes each connection attempt.
	StartSession()
	// WaitUntilDurable returns nil once the rows written so far survive a power loss. It can run beside other calls.
	WaitUntilDurable(ctx context.Context) error
	// CanKeepRows is that of device.Device.
	CanKeepRows() bool
	// HasEarlierSample is that of device.Device.
	HasEarlierSample(channel int, timeMs int64, tolerance time.Duration, q schema.Quality, v schema.Value) bool
	// ListEarlierTimes is that of device.Device.
	ListEarlierTimes(channel int, timeMs int64, tolerance time.Duration, q schema.Quality, v schema.Value) []int64
	// GetNewestTimeMs is that of device.Device.
	GetNewestTimeMs(channel int) int64
	// ListContradicted is that of device.Device.
	ListContradicted(changes []device.Change) []device.Change
	// SetSourceError receives why a session has ended, and nil with the first row of a later one.
	SetSourceError(err error)
	// SkipSample is that of session.Sender.
	SkipSample(channel int, quality schema.Quality, value schema.Value) bool
	// SetWithheld is that of session.Sender.
	SetWithheld(channel int, isWithheld bool)
	// AddSourceLosses is that of device.Device.
	AddSourceLosses(count uint64)
	// SetResolutionAdvice receives what a time resolution would save, or zeros unless that is most of the payload.
	SetResolutionAdvice(resolution time.Duration, savingPercent uint64)
	// SetChannels precedes the first row for which the peer has changed a channel's type or interval.
	SetChannels(channels []schema.Channel) error
}

// Options configures a Source.
type Options struct {
	// Settings has been completed.
	Settings config.Source
	Channels []table.ChannelRow
	// DataDirectory holds the OPC UA certificates.
	DataDirectory string
	// Input is used if Settings has no URL. It outlives the Source, so a reload loses no line.
	Input  *Input
	Logger *slog.Logger
	// Documents, if set, receives the JSON documents.
	Documents *record.Documents
	// ignoresPossibleRoles is that of record.Options.
	ignoresPossibleRoles bool
}

// adapter is the client of one protocol.
type adapter interface {
	// runSession connects and writes rows until ctx ends or the connection fails.
	runSession(ctx context.Context, writer *rowWriter) error
}

// Source reads one channel list from one peer.
type Source struct {
	// IgnoredColumns names the columns of the channel list that have no meaning for this source.
	IgnoredColumns []string

	inputs   sourceInputs
	channels []record.Channel
	// listed holds the channels before the peer has changed any.
	listed []schema.Channel
	// directory holds the adaptations, and is empty for a probe. hasUnsavedAdaptations means that its file is outdated.
	directory             string
	hasUnsavedAdaptations bool
	hasUnsavedOrigins     bool
	// decisionCount counts the times that the input has set a channel's origins or its source unit.
	decisionCount int
	// deviceID is unique among the devices of all deployments, and empty for a probe.
	deviceID string
	// followsRenewal is pki.Credential.FollowsRenewal.
	followsRenewal bool
	adapter        adapter
	// scanInterval is the configured interval, and minInterval the Interval that it gives to every channel.
	scanInterval, minInterval time.Duration
	// reconnects is false for standard input.
	reconnects bool
	// canRepeat means that the peer can deliver a timestamped row again: a retained MQTT message, input
	// that starts over, or an OPC UA message that was not acknowledged.
	canRepeat bool
	logger    *slog.Logger
	advisor   advisor
	// tags is nil unless the peer is an OPC UA server.
	tags *tagStates
	// probe, if set, sees every reading and everything that is ignored.
	probe *Report
	// These are those of the Options.
	format               table.Format
	documents            *record.Documents
	ignoresPossibleRoles bool
}

// New validates the channels' addresses. It does not connect.
func New(options Options) (*Source, error) {
	address, err := options.Settings.ParseURL()
	if err != nil {
		return nil, err
	}
	options.Channels = table.ListMeasuredRows(options.Channels)
	s := &Source{reconnects: address.Scheme != "", canRepeat: true, scanInterval: options.Settings.Interval}
	s.inputs = sourceInputs{settings: options.Settings, rows: options.Channels}
	s.format, s.documents = options.Settings.Format, options.Documents
	s.ignoresPossibleRoles = options.ignoresPossibleRoles
	s.logger = options.Logger.With("source", cmp.Or(options.Settings.URL, inputName))
	if s.channels, err = record.ParseChannels(options.Channels); err != nil {
		return nil, err
	}
	for index := range s.channels {
		s.channels[index].TimeResolution = options.Settings.TimeResolution
	}
	if err := table.CheckOneServer(options.Channels); err != nil && s.reconnects {
		return nil, err
	}
	switch address.Scheme {
	case config.SchemeOPCUA:
		s.adapter, err = newOPCUAAdapter(s, options)
	case config.SchemeModbus:
		s.adapter, err = newModbusAdapter(s, options, address)
	case config.SchemeMQTT, config.SchemeMQTTTLS:
		s.adapter, err = newMQTTAdapter(s, options, address)
	default:
		s.adapter, err = newInputAdapter(s, options)
	}
	s.IgnoredColumns, s.listed = table.ListIgnoredColumns(options.Channels), s.ListChannels()
	return s, err
}

// ValidateChannels is New's check of channels against the completed settings, and returns the ignored
// columns. It opens no file, so it can run on a machine other than the device's.
func ValidateChannels(settings config.Source, channels []table.ChannelRow) ([]string, error) {
	settings.PasswordFile, settings.ServerCertificate, settings.ClientCertificate = "", "", ""
	s, err := New(Options{Settings: settings, Channels: channels, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	return s.IgnoredColumns, nil
}

// ListChannels returns the channel list, with the types and intervals that the source is known to have.
func (s *Source) ListChannels() []schema.Channel {
	channels := make([]schema.Channel, len(s.channels))
	for index := range channels {
		channels[index] = s.channels[index].Channel
	}
	return channels
}

// setMinInterval is for a source that samples every channel at interval.
func (s *Source) setMinInterval(interval time.Duration) {
	s.minInterval = interval
	for index := range s.channels {
		s.channels[index].Interval = max(s.channels[index].Interval, interval)
	}
}

// newDecoder returns a decoder for the channels at the indexes in selection, or for all if it is nil.
func (s *Source) newDecoder(format table.Format, selection []int) (*record.Decoder, error) {
	return record.NewDecoder(record.Options{
		Format: format, Channels: s.channels, Selection: selection, Ignore: s.reportIgnored, Documents: s.documents,
		IgnoresPossibleRoles: s.ignoresPossibleRoles,
		SaveOrigins:          func() { s.hasUnsavedOrigins, s.decisionCount = true, s.decisionCount+1 },
		SaveUnit:             func() { s.hasUnsavedAdaptations, s.decisionCount = true, s.decisionCount+1 },
	})
}

func (s *Source) reportIgnored(description string) {
	if s.probe != nil {
		s.probe.addIgnored(description)
	} else {
		s.logger.Warn("ignoring input that belongs to no channel", "input", description)
	}
}

// Run writes rows to sink and reconnects after each failure. It returns nil when ctx ends, io.EOF
// at the end of standard input, and any other error if sink or standard input fails.
func (s *Source) Run(ctx context.Context, sink Sink) error {
	writer := newRowWriter(s, sink)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		writer.isConnected = false
		writer.discardRow()
		sink.StartSession()
		startedAt := time.Now()
		err := s.adapter.runSession(ctx, writer)
		switch {
		case writer.sinkError != nil:
			return writer.sinkError
		case ctx.Err() != nil:
			return nil
		case !s.reconnects:
			return err
		case writer.isConnected:
			s.logger.Warn("the source disconnected; its streams go stale until it reconnects", "error", err)
		default:
			writer.warn(connectWarning, "cannot connect to the source; retrying", err)
		}
		writer.setSourceError(err)
		if writer.isConnected && time.Since(startedAt) >= minStableSession {
			delay = minRetryDelay
		}
		if !clock.Sleep(ctx, delay) {
			return nil
		}
	}
}

func readPassword(settings config.Source) (string, error) {
	if settings.PasswordFile == "" {
		return "", nil
	}
	text, err := os.ReadFile(settings.PasswordFile)
	if err != nil {
		return "", fmt.Errorf("source.password_file: %w", err)
	}
	return strings.TrimRight(strings.TrimPrefix(string(text), "\ufeff"), "\r\n"), nil
}
