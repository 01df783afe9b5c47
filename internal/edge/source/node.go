package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"reflect"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// Node is `twinsync device`: a source that writes to a device.
type Node struct {
	configPath string
	input      *Input
	logger     *slog.Logger
	reloads    chan *nodeSetup
}

// nodeSetup is one valid version of the configuration and the channel list.
type nodeSetup struct {
	source *Source
	device device.Config
	// listed holds the channels before the source has changed any.
	listed []schema.Channel
}

// NewNode returns a node for the configuration file at configPath. It reads from input if the
// file names no source.
func NewNode(configPath string, input io.Reader, logger *slog.Logger) *Node {
	return &Node{configPath: configPath, input: NewInput(input), logger: logger, reloads: make(chan *nodeSetup)}
}

func (n *Node) loadSetup() (*nodeSetup, error) {
	source, err := loadSource(n.configPath, Options{Input: n.input, Logger: n.logger})
	if err != nil {
		return nil, err
	}
	if len(source.IgnoredColumns) > 0 {
		n.logger.Warn("ignoring columns of the channel list", "columns", source.IgnoredColumns)
	}
	setup := &nodeSetup{source: source, listed: source.ListChannels()}
	if setup.device, err = device.LoadConfig(n.configPath); err != nil {
		return nil, err
	}
	if err := setup.device.LoadCredential(); err != nil {
		return nil, err
	}
	credential, err := pki.Load(setup.device.CredentialFile)
	if err != nil {
		return nil, err
	}
	source.deviceID = fmt.Sprintf("%x/%s/%s/",
		credential.Certificate.Leaf.AuthorityKeyId, credential.Site, credential.Node)
	setup.device.SkipRepeats, setup.device.Logger = source.canRepeat, n.logger
	return setup, source.loadAdaptations(setup.device.DataDirectory)
}

// loadSource returns the source that the device configuration at configPath describes. It completes options.
func loadSource(configPath string, options Options) (*Source, error) {
	var settings config.Device
	if err := config.Load(configPath, &settings); err != nil {
		return nil, err
	}
	rows, err := table.ReadChannelRows(settings.Channels, settings.ChannelsEncoding)
	if err != nil {
		return nil, err
	}
	if !reflect.DeepEqual(rows, ExpandDeviceName(rows, "")) { // Otherwise a probe needs no credential.
		credential, err := pki.Load(settings.Credential)
		if err != nil {
			return nil, fmt.Errorf("read the name for %s in %s: %w", config.DevicePlaceholder, settings.Channels, err)
		}
		rows = ExpandDeviceName(rows, credential.Node)
	}
	options.Settings, options.Channels, options.DataDirectory = settings.Source, rows, settings.DataDirectory
	return New(options)
}

// ExpandDeviceName returns rows with name for each config.DevicePlaceholder in the columns address and topic.
func ExpandDeviceName(rows []table.ChannelRow, name string) []table.ChannelRow {
	expanded := make([]table.ChannelRow, len(rows))
	for index := range rows {
		row := rows[index].ReplaceInField("address", config.DevicePlaceholder, name)
		expanded[index] = row.ReplaceInField("topic", config.DevicePlaceholder, name)
	}
	return expanded
}

// Reload makes Run restart the source and the device with the current files, unless they are invalid.
func (n *Node) Reload(ctx context.Context) error {
	setup, err := n.loadSetup()
	if err != nil {
		return err
	}
	select {
	case n.reloads <- setup:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Run returns when ctx ends, or when standard input has ended and shore has saved its readings.
func (n *Node) Run(ctx context.Context) error {
	n.input.stop = ctx.Done()
	setup, err := n.loadSetup()
	sink := &deviceSink{logger: n.logger, input: n.input}
	stopReadAhead := func() {}
	defer func() { stopReadAhead() }()
	for previous := (*nodeSetup)(nil); setup != nil && err == nil; {
		openErr := sink.open(setup)
		if openErr != nil && previous == nil {
			return openErr
		} else if openErr != nil {
			n.logger.Error("returning to the previous configuration", "error", openErr)
			setup, previous = previous, nil
			continue
		}
		n.logger.Info("device started", "channel_count", len(setup.listed))
		previous = setup
		stopReadAhead()
		if setup, err = n.runSource(ctx, setup.source, sink); setup == nil {
			return errors.Join(err, sink.Close())
		}
		stopReadAhead = n.input.startReadAhead()
		sink.closeForRestart()
	}
	return err
}

// runSource returns the setup of a reload, or nil if the node is to end.
func (n *Node) runSource(ctx context.Context, source *Source, sink *deviceSink) (*nodeSetup, error) {
	sourceContext, stop := context.WithCancel(ctx)
	defer stop()
	result := make(chan error, 1)
	go func() { result <- source.Run(sourceContext, sink) }()
	var err error
	select {
	case next := <-n.reloads:
		cancelDeferral := sink.deferSync()
		stop()
		if err = <-result; err == nil {
			return next, nil
		}
		cancelDeferral()
		n.reconnectDevice(sink, next)
	case err = <-result:
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	n.logger.Info("standard input has ended; waiting until shore has saved the readings")
	if err := errors.Join(sink.getEarlierError(), n.waitUntilSaved(ctx, sink)); err != nil {
		return nil, fmt.Errorf("not all readings are saved; the next start sends what the spool holds: %w", err)
	}
	if count := n.input.GetSkippedCount(); count > 0 {
		return nil, fmt.Errorf("skipped %d invalid lines of standard input", count)
	}
	return nil, nil
}

// waitUntilSaved follows the input's end. A reload must not restart the device, whose last rows have to become live.
func (n *Node) waitUntilSaved(ctx context.Context, sink *deviceSink) error {
	result := make(chan error, 1)
	go func() { result <- sink.WaitUntilSaved(ctx) }()
	for {
		select {
		case next := <-n.reloads:
			n.reconnectDevice(sink, next)
		case err := <-result:
			return err
		}
	}
}

func (n *Node) reconnectDevice(sink *deviceSink, next *nodeSetup) {
	if err := sink.Reconnect(next.device); err != nil {
		n.logger.Error("keeping the previous configuration", "error", err)
	}
}
