package history

import (
	"container/list"
	"math"
	"sync"
)

const (
	// maxCachedSampleCount is 48 MiB of Samples.
	maxCachedSampleCount = 48 << 20 / 40
	// A scan of more than maxCachedColumnCount columns of a lane is an export, which is not repeated.
	maxCachedColumnCount = 8
	// entrySampleCount is what an entry is charged beyond its samples.
	entrySampleCount = 8
)

// columnKey identifies one channel of a closed span.
type columnKey struct {
	// archiveID and identity tell apart the sites, and the lineages of a log that was restored.
	archiveID uint64
	id        SpanID
	identity  uint64
	// rows leaves out the expired ones.
	rows   timeRange
	column int
}

type cachedColumn struct {
	key     columnKey
	samples []Sample
}

// columnCache keeps the columns that were decoded last, since a chart reads nearly the same range again every few
// seconds. It is safe for concurrent use.
type columnCache struct {
	mutex    sync.Mutex
	elements map[columnKey]*list.Element
	// order holds cachedColumns, the most recently used first.
	order       list.List
	sampleCount int
}

// findColumn returns samples that the caller must not modify.
func (c *columnCache) findColumn(key columnKey) (samples []Sample, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil, false
	}
	c.order.MoveToFront(element)
	return element.Value.(cachedColumn).samples, true
}

func (c *columnCache) addColumn(key columnKey, samples []Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[key] != nil {
		return
	}
	c.elements[key] = c.order.PushFront(cachedColumn{key, samples})
	for c.sampleCount += cap(samples) + entrySampleCount; c.sampleCount > maxCachedSampleCount; {
		oldest := c.order.Remove(c.order.Back()).(cachedColumn)
		delete(c.elements, oldest.key)
		c.sampleCount -= cap(oldest.samples) + entrySampleCount
	}
}

func (s *scan) getColumnKey(span *Span, column int) columnKey {
	return columnKey{s.reader.archive.id, span.id, span.identity, span.rows, column}
}

func (s *scan) canCache(selected *selection) bool {
	return s.reader.archive.limiter.columns != nil && selected.span.isClosed && selected.span.rowLimit == 0 &&
		len(selected.columns) <= maxCachedColumnCount
}

// loadCached fills selected.samples if the cache has all of its columns.
func (s *scan) loadCached(selected *selection) bool {
	columns := make([][]Sample, len(selected.columns))
	for index, column := range selected.columns {
		var found bool
		if s.canCache(selected) {
			columns[index], found = s.reader.archive.limiter.columns.findColumn(s.getColumnKey(selected.span, column))
		}
		if !found {
			return false
		}
	}
	s.copyInRange(selected, columns)
	return true
}

// copyInRange sets selected.samples to those of columns that collectRows takes.
func (s *scan) copyInRange(selected *selection, columns [][]Sample) {
	selected.samples = make([][]Sample, len(columns))
	for index, column := range columns {
		samples := make([]Sample, 0, len(column))
		for _, sample := range column {
			if selected.isInRange(&sample, s.start, s.end) {
				sample.schemaIndex = selected.schemaIndexes[index]
				samples = append(samples, sample)
			}
		}
		selected.samples[index] = samples
	}
}

// decodeAndCache fills selected.samples, and caches the columns of a span that it has to decode to the end.
func (s *scan) decodeAndCache(selected *selection) error {
	if !s.canCache(selected) || selected.span.rows.maxMs >= s.end.timeMs {
		return selected.decodeRange(s.start, s.end)
	}
	if err := selected.decodeRange(sampleKey{timeMs: math.MinInt64}, s.end); err != nil {
		return err
	}
	for index, column := range selected.columns {
		s.reader.archive.limiter.columns.addColumn(s.getColumnKey(selected.span, column), selected.samples[index])
	}
	s.copyInRange(selected, selected.samples)
	return nil
}
