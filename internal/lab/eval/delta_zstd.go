package eval

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/klauspost/compress/zstd"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// largeFlushReadingCount is the number of readings that a large site has in one flush.
const largeFlushReadingCount = 8192

// deltaDevice is one device's position in the site-wide merge.
type deltaDevice struct {
	channels []schema.Channel
	source   workload.Source
	// row is the next row; it is empty at the end.
	row      schema.RowTable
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

// deltaStream is the zstd stream of one priority.
type deltaStream struct {
	compressor *zstd.Encoder
	output     bytes.Buffer
	// columns holds the deltas since the last flush, by channel index and then by device.
	columns         [][][]byte
	readingCount    int
	firstMs, lastMs int64
}

func (s *deltaStream) addSample(d *deltaDevice, deviceIndex, deviceCount, index int) {
	for len(s.columns) <= index {
		s.columns = append(s.columns, nil)
	}
	if s.columns[index] == nil {
		s.columns[index] = make([][]byte, deviceCount)
	}
	s.columns[index][deviceIndex] = d.appendDelta(s.columns[index][deviceIndex], index)
	if s.readingCount == 0 {
		s.firstMs = d.row.Times[0]
	}
	s.readingCount, s.lastMs = s.readingCount+1, d.row.Times[0]
}

func (s *deltaStream) flush(payload *meter) error {
	if s.readingCount == 0 {
		return nil
	}
	var data []byte
	for _, column := range s.columns {
		for device, deltas := range column {
			data, column[device] = append(data, deltas...), deltas[:0]
		}
	}
	_, err := s.compressor.Write(data)
	err = errors.Join(err, s.compressor.Flush())
	payload.spreadBits(s.firstMs, s.lastMs, 8*int64(s.output.Len()))
	s.output.Reset()
	s.readingCount = 0
	return err
}

// measureDeltaZstd sends quantized deltas as varints, channel-major across the site, through one
// zstd stream per priority at its best level. It flushes a stream after that priority's frame
// interval, but not before it has minReadingCount readings.
func measureDeltaZstd(
	ctx context.Context, w *workload.Workload, intervals FrameIntervals, minReadingCount int, payload *meter,
) error {
	devices := make([]deltaDevice, len(w.Devices))
	for index, device := range w.Devices {
		source, err := w.OpenSource(index)
		if err != nil {
			return err
		}
		devices[index] = deltaDevice{channels: device.Channels, source: source}
		devices[index].previous = make([]int64, len(device.Channels))
		if err := devices[index].advance(); err != nil {
			return err
		}
	}
	var streams [schema.PriorityCount]deltaStream
	var err error
	for priority := 0; priority < len(streams) && err == nil; priority++ {
		streams[priority].compressor, err = zstd.NewWriter(&streams[priority].output,
			zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false))
	}
	for due := listDueDevices(nil, devices); len(due) > 0 && err == nil; due = listDueDevices(due[:0], devices) {
		for priority := range streams {
			stream := &streams[priority]
			isDue := devices[due[0]].row.Times[0]-stream.firstMs >= intervals[priority].Milliseconds()
			if isDue && stream.readingCount >= minReadingCount {
				err = errors.Join(err, stream.flush(payload))
			}
		}
		for _, deviceIndex := range due {
			device := &devices[deviceIndex]
			for index, quality := range device.row.Qualities {
				if quality.IsGood() {
					streams[device.channels[index].Priority].addSample(device, deviceIndex, len(devices), index)
				}
			}
			err = errors.Join(err, device.advance(), ctx.Err())
		}
	}
	for priority := 0; priority < len(streams) && err == nil; priority++ {
		err = streams[priority].flush(payload)
	}
	return err
}

// listDueDevices appends the indexes of the devices whose next row is the earliest to the empty slice due.
func listDueDevices(due []int, devices []deltaDevice) []int {
	for index := range devices {
		switch times := devices[index].row.Times; {
		case len(times) == 0:
		case len(due) == 0 || times[0] == devices[due[0]].row.Times[0]:
			due = append(due, index)
		case times[0] < devices[due[0]].row.Times[0]:
			due = append(due[:0], index)
		}
	}
	return due
}
