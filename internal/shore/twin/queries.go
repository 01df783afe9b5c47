package twin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/history"
)

// Errors that ReadHistory and ReadWindows wrap.
var (
	ErrUnknownStream = errors.New("unknown stream")
	ErrInvalidQuery  = history.ErrInvalidQuery
)

// ReadHistory calls visit with the samples and gaps of query, as of the last applied entry. Live
// and backfilled samples are merged by time, and the tighter bound wins. A channel that has left
// the device's channel list can still be read. An error from visit ends the read.
func (s *Site) ReadHistory(ctx context.Context, query history.Query, visit func(history.Page) error) error {
	return s.useReader(query.Device, query.Channels, func(reader *history.Reader) error {
		return reader.ReadSamples(ctx, query.FromMs, query.ToMs, visit)
	})
}

// ReadWindows returns, for each of query.Channels, the windows that overlap the query's range.
// Windows start at multiples of length since the Unix epoch. They are fastest if length is a
// multiple of history.RollupLength.
func (s *Site) ReadWindows(ctx context.Context, query history.Query, length time.Duration) (windows [][]history.Window, err error) {
	err = s.useReader(query.Device, query.Channels, func(reader *history.Reader) (err error) {
		windows, err = reader.ReadWindows(ctx, query.FromMs, query.ToMs, length)
		return err
	})
	return windows, err
}

// useReader calls read with a Reader of a device's channels. Apply continues meanwhile.
func (s *Site) useReader(deviceName string, channels []string, read func(*history.Reader) error) (err error) {
	reader, err := s.openReader(deviceName, channels)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	return read(reader)
}

func (s *Site) openReader(deviceName string, channels []string) (*history.Reader, error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	device := s.deviceByName[deviceName]
	if device == nil || device.info == nil {
		return nil, fmt.Errorf("%w: site %q has no device %q", ErrUnknownStream, s.name, deviceName)
	}
	captured := history.DeviceState{Name: deviceName, Index: s.index, TimeMs: s.timeMs, HorizonMs: s.retention.horizonMs, Schemas: device.schemas}
	for _, name := range channels {
		stream, found := device.findStream(name)
		if !found {
			return nil, fmt.Errorf("%w: %s", ErrUnknownStream, s.formatStream(Stream{deviceName, name}))
		}
		captured.Streams = append(captured.Streams, stream)
	}
	for _, candidate := range device.segments {
		if candidate.decoder != nil {
			captured.OpenSpans = append(captured.OpenSpans, candidate.span)
		}
	}
	return s.archive.NewReader(captured)
}

// findStream looks for a channel in the device's channel list, and then in its earlier ones.
func (d *deviceState) findStream(name string) (history.Stream, bool) {
	if index, found := d.info.Schema.FindChannel(name); found {
		source, column := d.locateStream(index)
		return history.Stream{Channel: &d.info.Schema.Channels[index], AsOfMs: source.values[column].AsOfMs, Live: source.summaries[column]}, true
	}
	for _, channels := range slices.Backward(d.schemas) {
		if index, found := channels.FindChannel(name); found {
			return history.Stream{Channel: &channels.Channels[index], AsOfMs: d.retired[name].value.AsOfMs, Live: d.retired[name].summary}, true
		}
	}
	return history.Stream{}, false
}
