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

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// Sink receives the rows of a source. A row has one sample per channel, and its slices are reused.
// An error stops the source, unless device.IsWarning holds for it.
type Sink interface {
	// Now returns a time that never steps.
	Now() time.Time
	// WriteMeasuredRow takes a row whose time is derived from Now.
	WriteMeasuredRow(timeMs int64, qualities []schema.Quality, values []schema.Value) error
	// WriteRow takes a row whose Unix time comes from the peer.
	WriteRow(timeMs int64, qualities []schema.Quality, values []schema.Value) error
	// StartSession precedes each connection attempt.
	StartSession()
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
}

// adapter is the client of one protocol.
type adapter interface {
	// runSession connects and writes rows until ctx ends or the connection fails.
	runSession(ctx context.Context, writer *rowWriter) error
}

// Source reads one channel list from one peer.
type Source struct {
	// Channels is the channel list, with the source's default intervals.
	Channels []schema.Channel

	adapter  adapter
	scalings []scaling
	// reconnects is false for standard input.
	reconnects bool
	// canRepeat means that the peer can deliver a timestamped row again: a retained MQTT message, or
	// input that starts over. OPC UA and Modbus samples are never older than their session.
	canRepeat bool
	logger    *slog.Logger
}

// New validates the channels' addresses. It does not connect.
func New(options Options) (*Source, error) {
	address, err := options.Settings.ParseURL()
	if err != nil {
		return nil, err
	}
	s := &Source{Channels: table.ListChannels(options.Channels), reconnects: address.Scheme != ""}
	s.logger = options.Logger.With("source", cmp.Or(options.Settings.URL, inputName))
	for index := range options.Channels {
		scaling, err := parseScaling(&options.Channels[index])
		if err != nil {
			return nil, err
		}
		s.scalings = append(s.scalings, scaling)
	}
	switch address.Scheme {
	case config.SchemeOPCUA:
		s.adapter, err = newOPCUAAdapter(options, address)
	case config.SchemeModbus:
		s.adapter, err = newModbusAdapter(options, address)
	case config.SchemeMQTT, config.SchemeMQTTTLS:
		s.adapter, err = newMQTTAdapter(options, address)
	default:
		s.adapter, err = newInputAdapter(options)
	}
	isSampled := address.Scheme == config.SchemeOPCUA || address.Scheme == config.SchemeModbus
	if s.canRepeat = !isSampled; isSampled {
		for index := range s.Channels {
			s.Channels[index].Interval = max(s.Channels[index].Interval, options.Settings.Interval)
		}
	}
	return s, err
}

// ValidateChannels is New's check of channels against the completed settings. It opens no file, so
// it can run on a machine other than the device's.
func ValidateChannels(settings config.Source, channels []table.ChannelRow) error {
	settings.PasswordFile, settings.ServerCertificate = "", ""
	_, err := New(Options{Settings: settings, Channels: channels, Logger: slog.New(slog.DiscardHandler)})
	return err
}

// Run writes rows to sink and reconnects after each failure. It returns nil when ctx ends, io.EOF
// at the end of standard input, and any other error if sink or standard input fails.
func (s *Source) Run(ctx context.Context, sink Sink) error {
	writer := newRowWriter(s, sink)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		writer.isConnected = false
		writer.discardRow()
		sink.StartSession()
		err := s.adapter.runSession(ctx, writer)
		switch {
		case writer.sinkError != nil:
			return writer.sinkError
		case ctx.Err() != nil:
			return nil
		case !s.reconnects:
			return err
		case writer.isConnected:
			delay = minRetryDelay
			s.logger.Warn("the source disconnected; its streams go stale until it reconnects", "error", err)
		default:
			writer.warn(connectWarning, "cannot connect to the source; retrying", err)
		}
		if !clock.Sleep(ctx, delay) {
			return nil
		}
	}
}

// getAddress returns where the source holds a channel: its address column, or else its name.
func getAddress(row *table.ChannelRow) string { return cmp.Or(row.GetField("address"), row.Name) }

func readPassword(settings config.Source) (string, error) {
	if settings.PasswordFile == "" {
		return "", nil
	}
	text, err := os.ReadFile(settings.PasswordFile)
	if err != nil {
		return "", fmt.Errorf("source.password_file: %w", err)
	}
	return strings.TrimRight(string(text), "\r\n"), nil
}
