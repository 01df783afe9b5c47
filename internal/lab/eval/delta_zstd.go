package eval

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/klauspost/compress/zstd"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// deltaDevice is one device's position in the site-wide merge.
type deltaDevice struct {
	channels []schema.Channel
	source   workload.Source
	// row is the next row; it is empty at the end.
	row      schema.Block
	previous []int64
}

func (d *deltaDevice) advance() error {
	err := d.source.Next(&d.row)
	if errors.Is(err, io.EOF) {
		d.row.Reset(0)
		return nil
	}
	return err
}

// appendDelta appends the change of the channel's quantized value. Timestamps, qualities and
// which samples are present cost nothing, which favours this baseline.
func (d *deltaDevice) appendDelta(dst []byte, index int) []byte {
	if index >= len(d.channels) || d.row.Qualities[index] != schema.Good {
		return dst
	}
	channel, quantized := &d.channels[index], int64(d.row.Values[index])
	if channel.Kind == schema.Float {
		number := d.row.Values[index].Float()
		if channel.Bound > 0 {
			number = math.RoundToEven(number / (2 * channel.Bound))
		}
		if number == math.Trunc(number) && math.Abs(number) <= 1<<53 {
			quantized = int64(number)
		}
	}
	dst = binary.AppendVarint(dst, quantized-d.previous[index])
	d.previous[index] = quantized
	return dst
}

// tickWriter counts the bytes written to it towards the current tick.
type tickWriter struct {
	payload *meter
	timeMs  int64
}

func (w *tickWriter) Write(data []byte) (int, error) {
	w.payload.addBits(w.timeMs, 8*int64(len(data)))
	return len(data), nil
}

// measureDeltaZstd sends quantized deltas as varints, channel-major across the site, through one
// zstd stream at its best level, flushed at every distinct row time.
func measureDeltaZstd(ctx context.Context, w *workload.Workload, payload *meter) error {
	devices, channelCount := make([]deltaDevice, len(w.Devices)), 0
	for index, device := range w.Devices {
		source, err := w.OpenSource(index)
		if err != nil {
			return err
		}
		devices[index] = deltaDevice{channels: device.Channels, source: source, previous: make([]int64, len(device.Channels))}
		if err := devices[index].advance(); err != nil {
			return err
		}
		channelCount = max(channelCount, len(device.Channels))
	}
	output := &tickWriter{payload: payload}
	compressor, err := zstd.NewWriter(output,
		zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	var tick []byte
	for due := listDueDevices(nil, devices); len(due) > 0 && err == nil; due = listDueDevices(due[:0], devices) {
		output.timeMs, tick = due[0].row.Times[0], tick[:0]
		for channel := range channelCount {
			for _, device := range due {
				tick = device.appendDelta(tick, channel)
			}
		}
		_, err = compressor.Write(tick)
		err = errors.Join(err, compressor.Flush(), ctx.Err())
		for _, device := range due {
			err = errors.Join(err, device.advance())
		}
	}
	return err
}

// listDueDevices appends the devices whose next row is the earliest to the empty slice due.
func listDueDevices(due []*deltaDevice, devices []deltaDevice) []*deltaDevice {
	for index := range devices {
		device := &devices[index]
		switch {
		case len(device.row.Times) == 0:
		case len(due) == 0 || device.row.Times[0] == due[0].row.Times[0]:
			due = append(due, device)
		case device.row.Times[0] < due[0].row.Times[0]:
			due = append(due[:0], device)
		}
	}
	return due
}
