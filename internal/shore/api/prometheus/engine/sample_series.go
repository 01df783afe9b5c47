package engine

import (
	"context"
	"errors"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// sparseCostFactor is how much cheaper a device's ranges must be than the whole time for each to get its
// own request. Ranges that share a span would each decode it.
const sparseCostFactor = 4

// sampleTable holds the good samples of one device's series.
type sampleTable map[seriesKey]*sampleSeries

type sampleSeries struct {
	points  []promql.FPoint
	counter counterFilter
}

// sampleReader streams the samples of a selector. The engine reads one series after another, so only
// the current device and the next few are in memory.
type sampleReader struct {
	*selectorRead
	// isSparse tells for each device whether it is read range by range.
	isSparse []bool
	// tables waits for the samples of the device at an index.
	tables map[int]func() (sampleTable, error)
	// presence is nil unless the selector is aggregated.
	presence *stepPresence
}

// listSampleSeries returns the series of a selector for a function that needs every sample.
func (r *selectorRead) listSampleSeries(ctx context.Context) (all []storage.Series, err error) {
	reader := &sampleReader{selectorRead: r, tables: map[int]func() (sampleTable, error){}}
	if err := reader.chooseRanges(ctx); err != nil {
		return nil, err
	}
	if r.isAggregated {
		reader.presence = r.addStepPresence()
	}
	for index, device := range r.devices {
		for _, channel := range device.Channels {
			for _, metric := range r.metrics {
				key := newSeriesKey(metric, device.Site, device.Device, channel)
				newIterator := func(reused chunkenc.Iterator) chunkenc.Iterator {
					series := promql.Series{Floats: reader.getPoints(ctx, index, key)}
					if reader.presence != nil && metric == r.metrics[0] {
						reader.presence.addPoints([3]string{device.Site, device.Device, channel.Name}, series.Floats)
					}
					return promql.NewStorageSeries(series).Iterator(reused)
				}
				all = append(all, &storage.SeriesEntry{Lset: key.buildLabels(device.Labels),
					SampleIteratorFn: newIterator})
			}
		}
	}
	return all, nil
}

// getWholeRange returns a grid of one step, and its range, which covers all ranges of the selector.
func (r *sampleReader) getWholeRange() (grid stepGrid, rangeMs int64) {
	endMs := r.grid.getTime(r.grid.count - 1)
	return stepGrid{startMs: endMs, stepMs: 1, count: 1}, endMs - r.grid.startMs + r.rangeMs
}

// chooseRanges fills isSparse, and fails if the samples are too many to decode.
func (r *sampleReader) chooseRanges(ctx context.Context) error {
	estimateCosts := func(grid stepGrid, rangeMs int64) (map[[2]string]uint64, error) {
		costs := map[[2]string]uint64{}
		requests := r.listRequests(grid, rangeMs, apiv1.Statistic_STATISTIC_COST, false)
		return costs, r.runCalls(ctx, requests, func(call stepCall) error {
			for _, device := range call.response.DeferredDevices {
				costs[[2]string{call.request.Site, device.Device}] += device.ReadingCount
			}
			return nil
		})
	}
	wholeCosts, err := estimateCosts(r.getWholeRange())
	sparseCosts := wholeCosts
	if err == nil && r.grid.count > 1 && r.grid.stepMs > r.rangeMs+history.RollupLength.Milliseconds() {
		sparseCosts, err = estimateCosts(r.grid, r.rangeMs)
	}
	for index := 0; index < len(r.devices) && err == nil; index++ {
		key := [2]string{r.devices[index].Site, r.devices[index].Device}
		cost := wholeCosts[key]
		if r.isSparse = append(r.isSparse, sparseCosts[key]*sparseCostFactor < cost); r.isSparse[index] {
			cost = sparseCosts[key]
		}
		err = r.chargeDecoding(cost)
	}
	return err
}

// getPoints returns the samples of a series of the device at index. An error ends the query.
func (r *sampleReader) getPoints(ctx context.Context, index int, key seriesKey) []promql.FPoint {
	delete(r.tables, index-1)
	for next := index; next < min(index+r.getScanCount(), len(r.devices)); next++ {
		if r.tables[next] == nil {
			load := sync.OnceValues(func() (sampleTable, error) { return r.readDevice(ctx, next) })
			r.tables[next] = load
			go func() { _, _ = load() }() // The call below returns the same result.
		}
	}
	table, err := r.tables[index]()
	if err != nil {
		r.fail(err)
	}
	if series := table[key]; series != nil {
		return series.points
	}
	return nil
}

func (r *sampleReader) readDevice(ctx context.Context, index int) (sampleTable, error) {
	device, table := r.devices[index], sampleTable{}
	grid, rangeMs := r.getWholeRange()
	if r.isSparse[index] {
		grid, rangeMs = r.grid, r.rangeMs
	}
	request := &apiv1.StreamHistoryRequest{}
	for _, name := range listChannelNames(device) {
		request.Streams = append(request.Streams, pattern.JoinStream(device.Site, device.Device, name))
	}
	for step := range grid.count {
		request.From, request.To = convertRange(grid.getTime(step)-rangeMs+1, grid.getTime(step))
		stream, err := r.api.StreamHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		for stream.Receive() {
			for _, chunk := range stream.Msg().Chunks {
				r.addChunk(table, device, chunk)
			}
		}
		if err := errors.Join(stream.Err(), stream.Close()); err != nil {
			return nil, err
		}
	}
	return table, nil
}

func (r *sampleReader) addChunk(table sampleTable, device *apiv1.DeviceChannels, chunk *apiv1.Chunk) {
	stream := pattern.JoinStream(device.Site, device.Device, chunk.Channel)
	for _, gap := range chunk.Gaps {
		if gap.Reason != apiv1.GapReason_GAP_REASON_NO_DATA {
			r.warnOfStreams(errIncomplete, stream)
		}
	}
	for _, channel := range device.Channels {
		if channel.Name != chunk.Channel || channel.Unit != chunk.Unit ||
			channel.TimeResolution.AsDuration() != chunk.TimeResolution.AsDuration() {
			continue
		}
		// These functions take any channel for a counter.
		isCounter := channel.Counter || r.function == "irate" || r.function == "resets"
		for _, metric := range r.metrics {
			key := newSeriesKey(metric, device.Site, device.Device, channel)
			if table[key] == nil {
				table[key] = &sampleSeries{}
			}
			if hasRepeatedTime := table[key].addSamples(chunk, isCounter, metric == boundMetric); hasRepeatedTime {
				r.warnOfStreams(errRepeated, stream)
			}
		}
	}
}

// addSamples adds the good samples of chunk. The engine takes one per time, so the last of a time replaces the others.
func (s *sampleSeries) addSamples(chunk *apiv1.Chunk, isCounter, isOfBounds bool) (hasRepeatedTime bool) {
	sample := history.Sample{Kind: schema.Kind(chunk.Kind - 1)}
	for index, deltaMs := range chunk.TimeDeltas {
		sample.TimeMs += deltaMs
		if schema.Quality(chunk.Qualities[index]) != schema.Good {
			continue
		}
		sample.Value, sample.Bound = schema.Value(chunk.Values[index]), chunk.Bounds[min(index, len(chunk.Bounds)-1)]
		point := history.NewPoint(sample)
		if isOfBounds {
			point.Value = point.Bound
		} else if isCounter {
			point = s.counter.apply(point)
		}
		if count := len(s.points); count > 0 && s.points[count-1].T == point.TimeMs {
			s.points, hasRepeatedTime = s.points[:count-1], true
		}
		s.points = append(s.points, promql.FPoint{T: point.TimeMs, F: point.Value})
	}
	return hasRepeatedTime
}
