// Package advice measures what a time resolution would save a device. It encodes a sample of the device's scans as
// they are, and again as the assembler would make them with each of a few resolutions.
package advice

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A sample is complete after maxSpanMs or maxCellCount cells, which take 9 bytes each.
	maxSpanMs, maxCellCount = 30_000, 1 << 19
	// The first warmUpScanCount scans hold the keyframes, and are not counted. As many again must follow.
	warmUpScanCount = 10
	// minSaving is the share of the payload from which timestamps take most of it.
	minSaving = 0.5
	// candidateCount resolutions are tried. The finest one that saves within savingTolerance of the best is advised.
	candidateCount, savingTolerance = 4, 0.05
)

// frameIntervalsMs holds the frame intervals of a link without spare capacity, where bits matter.
var frameIntervalsMs = [schema.PriorityCount]int64{500, 4000, 4000}

// Advice says that Resolution would save SavingPercent of a device's payload at its nominal bounds.
// It is zero unless that is most of it.
type Advice struct {
	Resolution    time.Duration
	SavingPercent uint64
}

// Meter collects one sample of a device's scans. It is not safe for concurrent use.
type Meter struct {
	schema *schema.Schema
	rows   schema.RowTable
}

// NewMeter returns an empty Meter for rows of channels.
func NewMeter(channels []schema.Channel) (*Meter, error) {
	validated, err := schema.New(channels)
	return &Meter{schema: validated, rows: schema.RowTable{Width: len(channels)}}, err
}

// AddScan copies rows, unless the Meter is full.
func (m *Meter) AddScan(rows *schema.RowTable) {
	if !m.IsFull() {
		m.rows.AppendRows(rows, 0, len(rows.Times))
	}
}

// IsFull reports whether the sample is complete. Advise also takes a shorter one.
func (m *Meter) IsFull() bool {
	times := m.rows.Times
	return len(m.rows.Values) >= maxCellCount || len(times) > 0 && times[len(times)-1]-times[0] >= maxSpanMs
}

// Advise encodes the sample up to five times, which takes tens of milliseconds.
func (m *Meter) Advise() Advice {
	periodMs, isKnown := m.getScanPeriodMs()
	if !isKnown {
		return Advice{}
	}
	warmUpEndMs := m.rows.Times[0] + warmUpScanCount*periodMs
	presentSize := float64(max(m.measurePayload(&m.rows, warmUpEndMs), 1))
	resolutions := listResolutions(m.schema.Channels[0].TimeResolution, periodMs)
	savings, bestSaving := make([]float64, len(resolutions)), 0.0
	for index, resolution := range resolutions {
		savings[index] = 1 - float64(m.measurePayload(m.reassemble(resolution, periodMs), warmUpEndMs))/presentSize
		bestSaving = max(bestSaving, savings[index])
	}
	index := slices.IndexFunc(savings, func(saving float64) bool {
		return saving > minSaving && saving >= bestSaving-savingTolerance
	})
	if index < 0 {
		return Advice{}
	}
	return Advice{resolutions[index], uint64(100 * savings[index])}
}

// getScanPeriodMs returns the mean time between the samples of the fastest channel, if there are enough.
func (m *Meter) getScanPeriodMs() (periodMs int64, isKnown bool) {
	counts := make([]int64, m.rows.Width)
	for cell, quality := range m.rows.Qualities {
		if quality != schema.Absent {
			counts[cell%m.rows.Width]++
		}
	}
	count := slices.Max(counts)
	if count < 2*warmUpScanCount {
		return 0, false
	}
	periodMs = (slices.Max(m.rows.Times) - slices.Min(m.rows.Times) + count/2) / (count - 1)
	return periodMs, periodMs > 0
}

// listResolutions returns ascending round resolutions above present, up to about the scan period.
func listResolutions(present time.Duration, periodMs int64) (resolutions []time.Duration) {
	limit := min(time.Duration(periodMs+periodMs/8)*time.Millisecond, schema.MaxTimeResolution)
	for decade := time.Millisecond; decade <= limit; decade *= 10 {
		for _, resolution := range [...]time.Duration{decade, 2 * decade, 5 * decade} {
			if resolution > present && resolution <= limit {
				resolutions = append(resolutions, resolution)
			}
		}
	}
	return resolutions[max(len(resolutions)-candidateCount, 0):]
}

// reassemble returns the sample as the assembler makes it with resolution.
func (m *Meter) reassemble(resolution time.Duration, periodMs int64) *schema.RowTable {
	channels := slices.Clone(m.schema.Channels)
	for index := range channels {
		channels[index].TimeResolution = resolution
	}
	scans := assembler.New(assembler.Options{Channels: channels, Interval: time.Duration(periodMs) * time.Millisecond})
	result := &schema.RowTable{Width: len(channels)}
	takeScans := func(nowMs int64) {
		for scan := scans.NextScan(nowMs); scan != nil; scan = scans.NextScan(nowMs) {
			result.AppendRows(&scan.RowTable, 0, len(scan.Times))
		}
	}
	for row, timeMs := range m.rows.Times {
		qualities, values := m.rows.Row(row)
		for channel, quality := range qualities {
			if quality != schema.Absent {
				scans.Add(timeMs, assembler.Change{
					Channel: channel, TimeMs: timeMs, Quality: quality, Value: values[channel],
				})
			}
		}
		takeScans(timeMs)
	}
	takeScans(assembler.Never)
	return result
}

// measurePayload returns the bytes of the frames of the rows from warmUpEndMs on.
func (m *Meter) measurePayload(rows *schema.RowTable, warmUpEndMs int64) (size int) {
	var frame []byte
	for priority, lane := range m.schema.Lanes {
		encoder, buffer := codec.NewEncoder(lane.Channels, 0), schema.RowTable{Width: len(lane.Channels)}
		endMs := warmUpEndMs
		sendFrame := func() {
			if len(buffer.Times) == 0 {
				return
			}
			codec.MergeRows(&buffer)
			frame = encoder.Encode(frame[:0], &buffer, schema.Parameters{})
			if endMs > warmUpEndMs {
				size += len(frame)
			}
			buffer.Reset(buffer.Width)
		}
		for row, timeMs := range rows.Times {
			qualities, values := rows.Row(row)
			if !slices.ContainsFunc(lane.Indexes, func(index int) bool { return qualities[index] != schema.Absent }) {
				continue
			}
			if timeMs >= endMs {
				sendFrame()
				endMs = timeMs + frameIntervalsMs[priority]
			} else if len(buffer.Times) == codec.GetRowLimit(buffer.Width) {
				sendFrame()
			}
			laneQualities, laneValues := buffer.AppendRow(timeMs)
			for column, index := range lane.Indexes {
				laneQualities[column], laneValues[column] = qualities[index], values[index]
			}
		}
		sendFrame()
	}
	return size
}
