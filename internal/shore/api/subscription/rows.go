package subscription

import (
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"twinsync.example/twinsync/internal/protocol/packed"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// maxCachedBatchCount covers subscribers that are a few messages apart.
const maxCachedBatchCount = 64

// rowEncoder encodes each batch once for all of a site's subscriptions with the same patterns.
type rowEncoder struct {
	key string
	// userCount changes under the site's mutex.
	userCount atomic.Int32

	// mutex guards the rest. It is never held while sending.
	mutex sync.Mutex
	selection.ProjectionCache
	// cache is indexed by a batch's index modulo its length.
	cache [maxCachedBatchCount]struct {
		index uint64
		rows  []byte
	}
	samples []packed.Sample
}

func (s *Site) acquireEncoder(patterns []pattern.Pattern) *rowEncoder {
	var key strings.Builder
	for _, p := range patterns {
		key.WriteString(string(p.Device + "/" + p.Channel + "/"))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	encoder := s.encoders[key.String()]
	if encoder == nil {
		encoder = &rowEncoder{
			key: key.String(), ProjectionCache: selection.ProjectionCache{Selector: selection.NewSelector(patterns)},
		}
		s.encoders[encoder.key] = encoder
	}
	encoder.userCount.Add(1)
	return encoder
}

func (s *Site) releaseEncoder(encoder *rowEncoder) {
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
	for index := range batch.Updates.Len() {
		device, priority := batch.Updates.GetLane(index)
		if columns := e.Project(device).Columns[priority]; len(columns) > 0 {
			update := batch.Updates.Get(index)
			dst = e.appendUpdate(dst, batch, &update, columns)
		}
	}
	return dst
}

func (e *rowEncoder) appendUpdate(dst []byte, batch *twin.Batch, update *twin.LaneUpdate, columns []int) []byte {
	header := packed.Header{
		DeviceID: update.Device.ID, Priority: update.Priority, Level: update.Parameters.Level,
		Shed: update.Parameters.Shed, Decimated: update.Parameters.Decimated,
	}
	channels, block := update.Device.Schema.Lanes[update.Priority].Channels, &update.Rows
	if len(block.Times) == 0 {
		return packed.AppendSparse(dst, &header, nil)
	}
	header.FollowsInterruption = update.FollowsInterruption()
	for row, asOfMs := range block.Times {
		header.AsOfMs, header.OriginMs = asOfMs, update.GetOriginMs(asOfMs, batch.TimeMs)
		qualities, values := block.Row(row)
		if !slices.ContainsFunc(columns, func(c int) bool {
			return qualities[c] != schema.Good ||
				len(block.Bounds) > 0 && update.GetBound(row, c) != channels[c].BoundAt(header.Level)
		}) {
			dst = packed.AppendDense(dst, &header, values, columns)
			continue
		}
		e.samples = e.samples[:0]
		for position, column := range columns {
			if qualities[column] != schema.Absent {
				e.samples = append(e.samples, packed.Sample{
					Column: position, Quality: qualities[column], Value: values[column],
					Bound: update.GetBound(row, column),
				})
			}
		}
		dst = packed.AppendSparse(dst, &header, e.samples)
	}
	return dst
}

// iterateSamples yields the selected samples of update in time order, each with its index in
// p.channels.
func iterateSamples(
	batch *twin.Batch, update *twin.LaneUpdate, p *selection.Projection,
) iter.Seq2[int, live.StreamValue] {
	return func(yield func(int, live.StreamValue) bool) {
		channels, block := update.Device.Schema.Lanes[update.Priority].Channels, &update.Rows
		for row, asOfMs := range block.Times {
			for index, column := range p.Columns[update.Priority] {
				cell := row*block.Width + column
				value := twin.Value{
					Value: block.Values[cell], Bound: update.GetBound(row, column), Quality: block.Qualities[cell],
					AsOfMs: asOfMs, OriginMs: update.GetOriginMs(asOfMs, batch.TimeMs),
					Shed: update.Parameters.Shed, Decimated: update.Parameters.Decimated,
				}
				if value.Quality != schema.Absent &&
					!yield(p.Positions[update.Priority][index], live.StreamValue{
						Value: value, Device: update.Device, Channel: &channels[column],
					}) {
					return
				}
			}
		}
	}
}
