// Package commission is `twinsync probe URL`. It discovers a source's tags, records them through the production
// source, and proposes a channel list and source settings.
package commission

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/lab/suggest"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// The files in Options.Directory.
const (
	ChannelsName = "channels.csv"
	DevicesName  = "devices.yaml"
)

// Options configures Run.
type Options struct {
	// Source holds the URL and whatever else the user has set.
	Source config.Source
	// Directory receives the files, and the OPC UA certificates.
	Directory string
	// Duration is the length of the recording, and for MQTT also that of the discovery before it.
	Duration time.Duration
	// Device names the machine to record. If it is empty, the machines are detected unless IsOneDevice.
	Device      string
	IsOneDevice bool
	// Root is the OPC UA node below which to browse.
	Root string
	// Registers holds the Modbus ranges, such as "holding:0-9:float32", to read from each of UnitIDs.
	Registers []string
	UnitIDs   []uint
	// Suggest has a DeviceCount of 0 for the number of machines that are found.
	Suggest suggest.Options
	Logger  *slog.Logger
}

// Result describes the files that Run has written.
type Result struct {
	// Devices is empty if the source has one machine, whose name is unknown.
	Devices []string
	// UnmeasuredCount of the ChannelCount channels are exact only because they were constant or had no value.
	ChannelCount, UnmeasuredCount int
	// PeakKbps and BudgetKbps are those of suggest.Suggestion.
	PeakKbps, BudgetKbps float64
}

// Run writes ChannelsName and DevicesName, and replaces neither.
func Run(ctx context.Context, options Options) (*Result, error) {
	for _, name := range []string{ChannelsName, DevicesName} {
		path := filepath.Join(options.Directory, name)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return nil, cmp.Or(err, fmt.Errorf("%s exists; move it, or choose another --output", path))
		}
	}
	proposed := options.Source
	tags, devices, err := discoverTags(ctx, &options, &proposed)
	switch {
	case err != nil:
		return nil, err
	case len(tags) == 0:
		return nil, errors.New("the source has no tag with a number or a Boolean")
	case len(tags) > schema.MaxChannelCount:
		return nil, fmt.Errorf("the source has %d tags, and a device at most %d channels; "+
			"select fewer with --device, --node or the topic", len(tags), schema.MaxChannelCount)
	}
	assignNames(tags)
	options.Suggest.DeviceCount = cmp.Or(options.Suggest.DeviceCount, max(len(devices), 1))
	var names []string
	for _, t := range tags {
		names = append(names, t.cells["channel"])
	}
	if err := options.Suggest.Validate(names); err != nil {
		return nil, fmt.Errorf("%w; the first channel is %q", err, names[0])
	}
	device := cmp.Or(options.Device, append(devices, "")[0])
	options.Logger.Info("recording", "channel_count", len(tags), "device", device, "duration",
		options.Duration.String())
	if err := recordTags(ctx, &options, proposed.ForDevice(device), device, tags); err != nil {
		return nil, err
	}
	tagCount := len(tags)
	tags = slices.DeleteFunc(tags, func(t *tag) bool { return t.isOptional && !t.hasGoodSample() })
	if len(tags) < tagCount {
		options.Logger.Warn("leaving out the addresses that had no good value", "address_count", tagCount-len(tags))
	}
	result := &Result{Devices: devices, ChannelCount: len(tags)}
	if err := suggestBounds(ctx, &options, tags, result); err != nil {
		return nil, err
	}
	proposeIntervals(&proposed, tags)
	group, err := config.Encode(map[string][]deploy.DeviceGroup{
		"devices": {{Names: devices, Channels: ChannelsName, Source: proposed}},
	})
	if err != nil {
		return nil, err
	}
	return result,
		errors.Join(atomicfile.Write(filepath.Join(options.Directory, ChannelsName), formatChannelList(tags)),
			atomicfile.Write(filepath.Join(options.Directory, DevicesName), group))
}

// recordTags sets each tag's samples, and its mode if the recording has decided that.
func recordTags(ctx context.Context, options *Options, settings config.Source, device string, tags []*tag) error {
	rows, err := table.ParseChannelRows(bytes.NewReader(formatChannelList(tags)), "the discovered channels")
	if err = cmp.Or(err, settings.Complete("")); err != nil {
		return err
	}
	s, err := source.New(source.Options{
		Settings: settings, Channels: source.ExpandDeviceName(rows, device), DataDirectory: options.Directory,
		Logger: options.Logger,
	})
	if err != nil {
		return err
	}
	recordContext, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	err = s.Record(recordContext, func(sample record.Sample) {
		t := tags[sample.Channel]
		if len(t.samples) == 1 { // An OPC UA item's first value has the time of its response, which can be later.
			t.samples[0].Time.Ms = min(t.samples[0].Time.Ms, sample.Time.Ms-1)
		}
		t.samples = append(t.samples, sample)
	})
	for index, mode := range s.ListModes() {
		tags[index].cells["mode"] = tags[index].proposeMode(mode).String()
	}
	if !slices.ContainsFunc(tags, (*tag).hasGoodSample) {
		err = cmp.Or(err, fmt.Errorf("no tag had a good value within %v", options.Duration))
	}
	return cmp.Or(ctx.Err(), err)
}
