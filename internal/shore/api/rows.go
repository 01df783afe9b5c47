package api

import (
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"twinsync.example/twinsync/internal/protocol/packed"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin"
)

// maxCachedBatchCount covers subscribers that are a few messages apart.
const maxCachedBatchCount = 64

// projectionCache finds the projection of each of a log's updates without matching a pattern.
type projectionCache struct {
	selector *selector
	byID     []*projection
}

func (c *projectionCache) project(device *twin.Device) *projection {
	if missing := int(device.ID) + 1 - len(c.byID); missing > 0 {
		c.byID = append(c.byID, make([]*projection, missing)...)
	}
	if c.byID[device.ID] == nil {
		c.byID[device.ID] = c.selector.project(device)
	}
	return c.byID[device.ID]
}

// rowEncoder encodes each batch once for all of a site's subscriptions with the same patterns.
type rowEncoder struct {
	key string
	// userCount changes under the site's mutex.
	userCount atomic.Int32

	// mutex guards the rest. It is never held while sending.
	mutex sync.Mutex
	projectionCache
	// cache is indexed by a batch's index modulo its length.
	cache [maxCachedBatchCount]struct {
		index uint64
		rows  []byte
	}
	samples []packed.Sample
}

func (s *site) acquireEncoder(patterns []pattern.Pattern) *rowEncoder {
	var key strings.Builder
	for _, p := range patterns {
		key.WriteString(string(p.Device + "/" + p.Channel + "/"))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	encoder := s.encoders[key.String()]
	if encoder == nil {
		encoder = &rowEncoder{key: key.String(), projectionCache: projectionCache{selector: newSelector(patterns)}}
		s.encoders[encoder.key] = encoder
	}
	encoder.userCount.Add(1)
	return encoder
}

func (s *site) releaseEncoder(encoder *rowEncoder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if encoder.userCount.Add(-1) == 0 {
		delete(s.encoders, encoder.key)
	}
}

// appendBatch appends the selected rows of batch. The caller holds mutex. A single subscription
// bypasses the cache, whose entries each grow to the size of the largest batch.
func (e *rowEncoder) appendBatch(dst []byte, batch *twin.Batch) []byte {
	if e.userCount.Load() == 1 {
		return e.appendUpdates(dst, batch)
	}
	entry := &e.cache[batch.Index%maxCachedBatchCount]
	if entry.index != batch.Index {
		entry.index, entry.rows = batch.Index, e.appendUpdates(entry.rows[:0], batch)
	}
	return append(dst, entry.rows...)
}

func (e *rowEncoder) appendUpdates(dst []byte, batch *twin.Batch) []byte {
	for index := range batch.Updates {
		update := &batch.Updates[index]
		if columns := e.project(update.Device).columns[update.Priority]; len(columns) > 0 {
			dst = e.appendUpdate(dst, batch, update, columns)
		}
	}
	return dst
}

func (e *rowEncoder) appendUpdate(dst []byte, batch *twin.Batch, update *twin.LaneUpdate, columns []int) []byte {
	header := packed.Header{DeviceID: update.Device.ID, Priority: update.Priority, Level: update.Parameters.Level, Shed: update.Parameters.Shed}
	channels, block := update.Device.Schema.Lanes[update.Priority].Channels, &update.Rows
	if len(block.Times) == 0 {
		return packed.AppendSparse(dst, &header, nil)
	}
	for row, asOfMs := range block.Times {
		header.AsOfMs, header.OriginMs = asOfMs, update.GetOriginMs(asOfMs, batch.TimeMs)
		qualities, values := block.Row(row)
		if !slices.ContainsFunc(columns, func(c int) bool {
			return qualities[c] != schema.Good || len(block.Bounds) > 0 && update.GetBound(row, c) != channels[c].BoundAt(header.Level)
		}) {
			dst = packed.AppendDense(dst, &header, values, columns)
			continue
		}
		e.samples = e.samples[:0]
		for position, column := range columns {
			if qualities[column] != schema.Absent {
				e.samples = append(e.samples, packed.Sample{Column: position, Quality: qualities[column], Value: values[column], Bound: update.GetBound(row, column)})
			}
		}
		dst = packed.AppendSparse(dst, &header, e.samples)
	}
	return dst
}

// iterateSamples yields the selected samples of update in time order, each with its index in
// p.channels.
func iterateSamples(batch *twin.Batch, update *twin.LaneUpdate, p *projection) iter.Seq2[int, liveValue] {
	return func(yield func(int, liveValue) bool) {
		channels, block := update.Device.Schema.Lanes[update.Priority].Channels, &update.Rows
		for row, asOfMs := range block.Times {
			for index, column := range p.columns[update.Priority] {
				cell := row*block.Width + column
				value := twin.Value{
					Value: block.Values[cell], Bound: update.GetBound(row, column), Quality: block.Qualities[cell],
					AsOfMs: asOfMs, OriginMs: update.GetOriginMs(asOfMs, batch.TimeMs), Shed: update.Parameters.Shed,
				}
				if value.Quality != schema.Absent && !yield(p.positions[update.Priority][index], liveValue{value, update.Device, &channels[column]}) {
					return
				}
			}
		}
	}
}
