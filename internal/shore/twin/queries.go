package twin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// Errors that ReadHistory and ReadWindows wrap.
var (
	ErrUnknownStream = errors.New("unknown stream")
	ErrInvalidQuery  = history.ErrInvalidQuery
)

// querier answers the reads that need the state or the Store. It holds stateMutex only to copy from the state.
type querier struct {
	*sharedState
	*publisher
}

// ReadHistory calls visit with the samples and gaps of query, as of the last applied entry. Live
// and backfilled samples are merged by time, and the tighter bound wins. A channel that has left
// the device's channel list can still be read. An error from visit ends the read.
func (q *querier) ReadHistory(ctx context.Context, query history.Query, visit func(history.Page) error) error {
	return q.useReader(query.Device, query.Channels, func(reader *history.Reader) error {
		return reader.ReadSamples(ctx, query.FromMs, query.ToMs, visit)
	})
}

// ReadWindows returns the windows that overlap the query's range; see history.Reader.ReadWindows.
func (q *querier) ReadWindows(
	ctx context.Context, query history.Query, grid calendar.Grid,
) (series []history.WindowSeries, err error) {
	err = q.useReader(query.Device, query.Channels, func(reader *history.Reader) (err error) {
		series, err = reader.ReadWindows(ctx, query.FromMs, query.ToMs, grid)
		return err
	})
	return series, err
}

// FindSavedChannels reports, for each of query.Channels, whether its lane has rows around the query's range.
func (q *querier) FindSavedChannels(query history.Query) (isSaved []bool, err error) {
	if len(query.Channels) == 0 {
		return nil, nil
	}
	err = q.useReader(query.Device, query.Channels, func(reader *history.Reader) (err error) {
		isSaved, err = reader.FindSavedStreams(query.FromMs, query.ToMs)
		return err
	})
	return isSaved, err
}

// HasChannelList reports whether a device has uploaded the channel list with hash.
func (q *querier) HasChannelList(hash schema.Hash) bool {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return q.schemas[hash] != nil
}

// GetAcceptedRunNumber returns the protocol.Run.Number that was last accepted of a device, or 0.
func (q *querier) GetAcceptedRunNumber(deviceName string) uint64 {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	if device := q.deviceByName[deviceName]; device != nil {
		return device.owner.BootCount
	}
	return 0
}

// RecordedDevice is a device that can have history.
type RecordedDevice struct {
	*Device
	// IsRemoved means that the device has left the plan, and so the View.
	IsRemoved bool
	schemas   []*schema.Schema
}

// ListFormerChannels returns, in ascending order, the names that only the device's other channel
// lists have. That includes lists which the twin knows from backfill alone.
func (d *RecordedDevice) ListFormerChannels() (names []string) {
	for _, channels := range d.schemas {
		for index := 0; channels != d.Schema && index < len(channels.Channels); index++ {
			if _, isListed := d.Schema.FindChannel(channels.Channels[index].Name); !isListed {
				names = append(names, channels.Channels[index].Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ListRecordedDevices returns every device that was ever accepted, ordered by name.
func (q *querier) ListRecordedDevices() []RecordedDevice {
	q.stateMutex.Lock()
	devices := make([]RecordedDevice, 0, len(q.devices))
	for _, device := range q.devices {
		if device.info != nil {
			devices = append(devices, RecordedDevice{
				Device: device.info, IsRemoved: device.isRemoved, schemas: device.schemas,
			})
		}
	}
	q.stateMutex.Unlock()
	slices.SortFunc(devices, func(a, b RecordedDevice) int { return strings.Compare(a.Name, b.Name) })
	return devices
}

// useReader calls read with a Reader of a device's channels. Apply continues meanwhile.
func (q *querier) useReader(deviceName string, channels []string, read func(*history.Reader) error) (err error) {
	reader, err := q.openReader(deviceName, channels)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	return read(reader)
}

func (q *querier) openReader(deviceName string, channels []string) (*history.Reader, error) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return q.openReaderLocked(deviceName, channels)
}

func (q *querier) openReaderLocked(deviceName string, channels []string) (*history.Reader, error) {
	if q.err != nil {
		return nil, q.err
	}
	device := q.deviceByName[deviceName]
	if device == nil || device.info == nil {
		return nil, fmt.Errorf("%w: site %q has no device %q", ErrUnknownStream, q.name, deviceName)
	}
	captured := history.DeviceState{
		Name: deviceName, Index: q.index, TimeMs: q.timeMs, HorizonMs: q.retention.horizonMs, Schemas: device.schemas,
		ListGeneration: device.listGeneration, ExpiredUptimeMs: q.getExpiredUptimeMs(),
		RollupHorizonMs: q.getRollupHorizonMs(),
		Streams:         make([]history.Stream, 0, len(channels)),
	}
	for _, list := range device.schemas {
		endMs := int64(math.MaxInt64)
		if since, isUnused := device.unusedSince[list]; isUnused {
			endMs = since.timeMs
		}
		captured.ListEndsMs = append(captured.ListEndsMs, endMs)
	}
	for _, name := range channels {
		stream, found := device.findStream(name)
		if !found {
			return nil, fmt.Errorf("%w: %s", ErrUnknownStream, q.formatStream(Stream{deviceName, name}))
		}
		stream.Missing = q.listMissingTimes(device, stream.Channel)
		captured.Streams = append(captured.Streams, stream)
	}
	for _, candidate := range device.segments {
		if candidate.decoder != nil {
			captured.OpenSpans = append(captured.OpenSpans, candidate.span)
		}
	}
	return q.archive.NewReader(captured)
}

// findStream looks for a channel in the device's channel list, and then in its earlier ones.
func (d *deviceState) findStream(name string) (history.Stream, bool) {
	if index, found := d.info.Schema.FindChannel(name); found {
		source, column := d.locateStream(index)
		return history.Stream{
			Channel: &d.info.Schema.Channels[index], AsOfMs: source.values[column].AsOfMs,
			Live: source.summaries[column],
		}, true
	}
	for _, channels := range slices.Backward(d.schemas) {
		if index, found := channels.FindChannel(name); found {
			return history.Stream{
				Channel: &channels.Channels[index], AsOfMs: d.retired[name].value.AsOfMs, Live: d.retired[name].summary,
			}, true
		}
	}
	return history.Stream{}, false
}
