package suggest

import (
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// peakMs is the lag limit of the lower priorities: a queue absorbs shorter peaks.
	peakMs = 10_000
	// frameHeaderSize is the allowance for what the link adds to each frame.
	frameHeaderSize = 6
)

// recordedLane holds the rows of one device's channels with one priority.
type recordedLane struct {
	// indexes holds each column's index in the channel list.
	indexes []int
	rows    schema.RowTable
}

// recordedDevice holds the lanes by priority.
type recordedDevice [schema.PriorityCount]recordedLane

// listDevices arranges the samples in rows, as devices write them.
func listDevices(profiles []*profile) []*recordedDevice {
	devices := map[string]*recordedDevice{}
	for index, p := range profiles {
		for name := range p.samples {
			if devices[name] == nil {
				devices[name] = &recordedDevice{}
			}
			lane := &devices[name][p.definition.Priority]
			lane.indexes = append(lane.indexes, index)
		}
	}
	for name, device := range devices {
		for priority := range device {
			device[priority].fillRows(profiles, name)
		}
	}
	return slices.Collect(maps.Values(devices))
}

func (l *recordedLane) fillRows(profiles []*profile, device string) {
	rowByTime := map[int64]int{}
	for _, index := range l.indexes {
		for _, s := range profiles[index].samples[device] {
			rowByTime[s.timeMs] = 0
		}
	}
	l.rows.Reset(len(l.indexes))
	for row, timeMs := range slices.Sorted(maps.Keys(rowByTime)) {
		rowByTime[timeMs] = row
		l.rows.AppendRow(timeMs)
	}
	for column, index := range l.indexes {
		for _, s := range profiles[index].samples[device] {
			cell := rowByTime[s.timeMs]*l.rows.Width + column
			l.rows.Qualities[cell] = schema.SensorFault
			if s.isGood {
				// A number that does not fit the kind is a sensor fault on a device too.
				l.rows.Qualities[cell], l.rows.Values[cell], _ = s.number.ConvertTo(profiles[index].definition.Kind)
			}
		}
	}
}

// addBits encodes the lane, and divides each frame's bits among the seconds of its rows.
func (l *recordedLane) addBits(channels []schema.Channel, frameMs int64, bitsBySecond map[int64]float64) {
	var laneChannels []schema.Channel
	for _, index := range l.indexes {
		laneChannels = append(laneChannels, channels[index])
	}
	encoder := codec.NewEncoder(laneChannels, 0)
	times := l.rows.Times
	width := l.rows.Width
	var frame []byte
	for start, end := 0, 0; start < len(times); start = end {
		for end < len(times) && times[end]-times[start] < frameMs && end-start < codec.GetRowLimit(width) {
			end++
		}
		frame = encoder.Encode(frame[:0], &schema.RowTable{
			Width: width, Times: times[start:end], Qualities: l.rows.Qualities[start*width : end*width],
			Values: l.rows.Values[start*width : end*width],
		}, schema.Parameters{Rows: schema.FrameRows{IsStated: true, Start: uint64(start), End: uint64(end)}})
		for _, timeMs := range times[start:end] {
			bitsBySecond[timeMs/1000] += float64(8*(len(frame)+frameHeaderSize)) / float64(end-start)
		}
	}
}

// measurePeak returns the device's bits per second in its busiest peakMs.
func (d *recordedDevice) measurePeak(channels []schema.Channel) (peak float64) {
	bitsBySecond := map[int64]float64{}
	for priority, interval := range eval.DefaultFrameIntervals() {
		if len(d[priority].indexes) > 0 {
			d[priority].addBits(channels, interval.Milliseconds(), bitsBySecond)
		}
	}
	seconds := slices.Sorted(maps.Keys(bitsBySecond))
	span := min(seconds[len(seconds)-1]-seconds[0]+1, peakMs/1000)
	for _, second := range seconds {
		bitCount := 0.0
		for offset := range span {
			bitCount += bitsBySecond[second+offset]
		}
		peak = max(peak, bitCount/float64(span))
	}
	return peak
}
