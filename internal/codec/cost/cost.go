// Package cost measures what single channels cost, by encoding their samples. It is not on the data path.
package cost

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// Series holds one channel's samples in time order.
type Series struct {
	Channel schema.Channel
	// Rows has the width 1.
	Rows schema.RowTable
}

// NewSeries returns an empty Series.
func NewSeries(channel schema.Channel) *Series {
	return &Series{Channel: channel, Rows: schema.RowTable{Width: 1}}
}

// AddSample appends a sample.
func (s *Series) AddSample(timeMs int64, quality schema.Quality, value schema.Value) {
	qualities, values := s.Rows.AppendRow(timeMs)
	qualities[0], values[0] = quality, value
}

// countBits encodes s alone, in frames so long that their overhead is negligible. It leaves out the
// times, which a lane's channels share, by giving the samples equal distances.
func (s *Series) countBits(bound float64) (bitCount int64) {
	channel := s.Channel
	channel.Bound, channel.MaxBound = bound, bound
	encoder, times := codec.NewEncoder([]schema.Channel{channel}, 0), s.Rows.Times
	stepMs := max((times[len(times)-1]-times[0])/int64(len(times)), 1)
	var frame []byte
	for start := 0; start < len(times); start += codec.MaxRowCount {
		end := min(start+codec.MaxRowCount, len(times))
		rows := schema.RowTable{Width: 1, Qualities: s.Rows.Qualities[start:end], Values: s.Rows.Values[start:end]}
		for index := start; index < end; index++ {
			rows.Times = append(rows.Times, int64(index)*stepMs)
		}
		frame = encoder.Encode(frame[:0], &rows, schema.Parameters{})
		bitCount += 8 * int64(max(len(frame)-codec.FrameOverhead, 0))
	}
	return bitCount
}

// Channel is the cost of the channels with one name, as the mean per device.
type Channel struct {
	Name          string  `json:"channel"`
	Unit          string  `json:"unit"`
	Bound         float64 `json:"bound"`
	BitsPerSecond float64 `json:"bits_per_second"`
	// Share is the channel's part of all channels' bits, and DoublingSaving the part of those that twice
	// its bound saves.
	Share          float64 `json:"share"`
	DoublingSaving float64 `json:"doubling_saving"`
}

// Table sums the costs of several devices. The zero value is empty.
type Table struct {
	// sums holds bits per second in BitsPerSecond and DoublingSaving. Its keys have the other fields.
	sums        map[Channel]Channel
	DeviceCount int
}

// AddDevice measures one device's series. It ignores those with a single time.
func (t *Table) AddDevice(series []*Series) {
	if t.sums == nil {
		t.sums = map[Channel]Channel{}
	}
	hasSamples := false
	for _, s := range series {
		times := s.Rows.Times
		if len(times) == 0 || times[len(times)-1] <= times[0] {
			continue
		}
		seconds := float64(times[len(times)-1]-times[0]) / 1000 * float64(len(times)) / float64(len(times)-1)
		key := Channel{Name: s.Channel.Name, Unit: s.Channel.Unit, Bound: s.Channel.Bound}
		sum, bitCount := t.sums[key], s.countBits(key.Bound)
		sum.BitsPerSecond += float64(bitCount) / seconds
		if key.Bound > 0 {
			sum.DoublingSaving += float64(bitCount-s.countBits(2*key.Bound)) / seconds
		}
		t.sums[key], hasSamples = sum, true
	}
	if hasSamples {
		t.DeviceCount++
	}
}

// ListChannels returns the channels, the most expensive first.
func (t *Table) ListChannels() []Channel {
	channels, total := make([]Channel, 0, len(t.sums)), 0.0
	for channel, sum := range t.sums {
		channel.BitsPerSecond, channel.DoublingSaving = sum.BitsPerSecond, max(sum.DoublingSaving, 0)
		channels = append(channels, channel)
	}
	slices.SortFunc(channels, func(a, b Channel) int {
		return cmp.Or(cmp.Compare(b.BitsPerSecond, a.BitsPerSecond), cmp.Compare(a.Name, b.Name))
	})
	for _, channel := range channels {
		total += channel.BitsPerSecond
	}
	for index := range channels {
		channel := &channels[index]
		channel.Share = channel.BitsPerSecond / cmp.Or(total, 1)
		channel.DoublingSaving /= cmp.Or(total, 1)
		channel.BitsPerSecond /= float64(t.DeviceCount)
	}
	return channels
}
