package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"reflect"
	"slices"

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
	reloads    chan reload
	// opened is closed once Run has set device, and stopping when Run takes no more reloads.
	opened, stopping chan struct{}
	device           *device.Device
}

// reload is a request to Run, which sends its error to result.
type reload struct {
	setup  *nodeSetup
	result chan<- error
}

// nodeSetup is one valid version of the configuration and the channel list.
type nodeSetup struct {
	source *Source
	device device.Config
	inputs sourceInputs
}

// sourceInputs is what a Source is made from.
type sourceInputs struct {
	settings config.Source
	rows     []table.ChannelRow
	// secrets holds the content of the files that settings names, and the Source's deviceID.
	secrets []string
}

// isEqual reports whether a Source from i can stand in for one from other.
func (i *sourceInputs) isEqual(other *sourceInputs) bool {
	return reflect.DeepEqual(i.settings, other.settings) && slices.Equal(i.secrets, other.secrets) &&
		slices.EqualFunc(i.rows, other.rows, table.ChannelRow.IsReadLike)
}

// NewNode returns a node for the configuration file at configPath. It reads from input if the
// file names no source.
func NewNode(configPath string, input io.Reader, logger *slog.Logger) *Node {
	return &Node{
		configPath: configPath, input: NewInput(input), logger: logger, reloads: make(chan reload),
		opened: make(chan struct{}), stopping: make(chan struct{}),
	}
}

func (n *Node) loadSetup(loaded device.Config) (*nodeSetup, error) {
	source, err := newDeviceSource(loaded.GetFile(), Options{
		Input: n.input, Logger: n.logger, ignoresPossibleRoles: keepsFormerRoles(loaded.GetFile(), n.logger),
	})
	if err != nil {
		return nil, err
	}
	if len(source.IgnoredColumns) > 0 {
		n.logger.Warn("ignoring columns of the channel list", "columns", source.IgnoredColumns)
	}
	setup := &nodeSetup{source: source, inputs: source.inputs, device: loaded}
	setup.device.ApplyRevision = n.applyConfig
	if err := setup.device.LoadCredential(); err != nil {
		return nil, err
	}
	credential, err := pki.Load(setup.device.CredentialFile)
	if err != nil {
		return nil, err
	}
	source.deviceID = fmt.Sprintf("%x/%s/%s/",
		credential.DeploymentID, credential.Site, credential.Node)
	source.followsRenewal = credential.FollowsRenewal
	setup.device.SkipRepeats, setup.device.Logger = source.canRepeat, n.logger
	settings := &setup.inputs.settings
	for _, path := range []string{settings.PasswordFile, settings.ServerCertificate, settings.ClientCertificate} {
		content, _ := os.ReadFile(path) // The source has read each file that it uses.
		setup.inputs.secrets = append(setup.inputs.secrets, string(content))
	}
	setup.inputs.secrets = append(setup.inputs.secrets, source.deviceID)
	err = source.loadAdaptations(setup.device.DataDirectory)
	// The source's rows omit the computed channels, which therefore come last.
	setup.device.Channels = append(source.ListChannels(),
		slices.DeleteFunc(setup.device.Channels, func(c schema.Channel) bool { return !c.IsComputed() })...)
	return setup, err
}

// loadSource returns the source that the device configuration at configPath describes. It completes options.
func loadSource(configPath string, options Options) (*Source, error) {
	var settings config.Device
	if err := config.Load(configPath, &settings); err != nil {
		return nil, err
	}
	return newDeviceSource(&settings, options)
}

func newDeviceSource(settings *config.Device, options Options) (*Source, error) {
	rows, err := settings.ReadChannelRows()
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

// Reload makes Run apply the current files, unless they are invalid. The device stays open. So does the connection to
// the source, unless its settings or what it reads have changed.
func (n *Node) Reload(ctx context.Context) error {
	select {
	case <-n.opened:
		return n.device.Reload()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// applyConfig is device.Config.ApplyRevision.
func (n *Node) applyConfig(next device.Config) error {
	setup, err := n.loadSetup(next)
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	select {
	case n.reloads <- reload{setup, result}:
		return <-result
	case <-n.stopping:
		return device.ErrClosed
	}
}

// Run returns when ctx ends, or when standard input has ended and shore has saved its readings.
func (n *Node) Run(ctx context.Context) error {
	n.input.stop = ctx.Done()
	loaded, err := device.LoadConfig(n.configPath)
	if err != nil {
		return err
	}
	setup, err := n.loadSetup(loaded)
	if err != nil {
		return err
	}
	sink, err := openSink(setup)
	if err != nil {
		return err
	}
	n.device = sink.Device
	close(n.opened)
	for isReloaded := true; isReloaded; {
		isReloaded, err = n.runSource(ctx, sink)
	}
	err = n.finishInput(ctx, sink, err)
	close(n.stopping)
	return errors.Join(err, sink.Close())
}

// runSource runs the sink's source until it ends, or a reload has stopped it.
func (n *Node) runSource(ctx context.Context, sink *deviceSink) (isReloaded bool, _ error) {
	sourceContext, stop := context.WithCancel(ctx)
	defer stop()
	source, result := sink.setup.source, make(chan error, 1)
	n.logger.Info("device started reading its source", "channel_count", len(source.channels))
	go func() { result <- source.Run(sourceContext, sink) }()
	for {
		var request reload
		select {
		case request = <-n.reloads:
		case err := <-result:
			return false, err
		}
		isKept, err := sink.keepSource(request.setup)
		if !isKept {
			err = sink.reconnect(request.setup)
		}
		if isKept || err != nil {
			request.result <- err
			continue
		}
		source.setSuccessor(request.setup.source)
		stop()
		if err := <-result; err != nil {
			request.result <- nil
			return false, err
		}
		request.result <- sink.replaceSource(request.setup)
		return true, nil
	}
}

// finishInput takes the error that has ended the source, and waits for shore if that is the end of standard input.
func (n *Node) finishInput(ctx context.Context, sink *deviceSink, err error) error {
	if n.input.hasDividedLine {
		return errors.Join(err, errLineDivided)
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	n.logger.Info("standard input has ended; waiting until shore has saved the readings")
	if err := n.waitUntilSaved(ctx, sink); err != nil {
		return fmt.Errorf("not all readings are saved; the next start sends what the spool holds: %w", err)
	}
	if count := n.input.GetSkippedCount(); count > 0 {
		return fmt.Errorf("skipped %d invalid lines of standard input", count)
	}
	return nil
}

// waitUntilSaved follows the input's end. A reload must not change the channels, whose last rows have to become live.
func (n *Node) waitUntilSaved(ctx context.Context, sink *deviceSink) error {
	result := make(chan error, 1)
	go func() { result <- sink.WaitUntilSaved(ctx) }()
	for {
		select {
		case request := <-n.reloads:
			request.result <- sink.reconnect(request.setup)
		case err := <-result:
			return err
		}
	}
}
