package history

import (
	"container/list"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"twinsync.example/twinsync/internal/schema"
)

// ErrInvalidQuery is wrapped by the errors for a wrong or oversized range.
var ErrInvalidQuery = errors.New("invalid history query")

// maxTimeMs limits the magnitude of a query's times, so that no time arithmetic overflows.
const maxTimeMs = 1 << 60

// Limiter bounds the CPU that history reads take, and the memory of maintenance and of their cache. The caller of a
// query bounds its memory. Sites on one node share one.
//
// A short read that finds no decoder running may burst: it takes every slot and decodes all of
// its spans at once, on fewer than twice as many goroutines. An hour is 7 spans, which would
// otherwise take two rounds on 8 cores; see journal/measurements/read-latency.md.
type Limiter struct {
	decoderCount int
	decoders     *semaphore.Weighted
	// seals lets one site at a time seal a partition.
	seals *semaphore.Weighted
	// maintenance lets one site at a time rebuild rollups, or search its devices for those to seal. After a regional
	// outage many sites have stale rollups, and the search of every site is due at the same cluster time.
	maintenance *semaphore.Weighted
	// columns is nil for reads that are not repeated.
	columns      *columnCache
	archiveCount atomic.Uint64
}

// NewLimiter returns a Limiter that lets decoderCount goroutines decode at one time. With a
// decoderCount of 1, reads start no goroutines.
func NewLimiter(decoderCount int) *Limiter {
	decoderCount = max(decoderCount, 1)
	return &Limiter{
		decoderCount: decoderCount,
		columns:      &columnCache{elements: map[columnKey]*list.Element{}},
		seals:        semaphore.NewWeighted(1),
		maintenance:  semaphore.NewWeighted(1),
		decoders:     semaphore.NewWeighted(int64(decoderCount)),
	}
}

// getGroupSize returns the most spans that a read decodes before it merges them.
func (l *Limiter) getGroupSize() int {
	if l.decoderCount == 1 {
		return 1
	}
	return 2 * l.decoderCount
}

// tryBurst takes all decoder slots if they are free and a burst would speed up spanCount spans.
func (l *Limiter) tryBurst(spanCount int) bool {
	return spanCount > l.decoderCount && spanCount < 2*l.decoderCount && l.decoders.TryAcquire(int64(l.decoderCount))
}

// Stream is a selected channel, as its newest schema defines it.
type Stream struct {
	Channel *schema.Channel
	AsOfMs  int64
	// Live summarizes the live samples after the last stored rollup.
	Live    Summary
	Missing []MissingTimes
}

// DeviceState is the part of one device's history that is in the state machine, not in the Store.
type DeviceState struct {
	Name string
	// Index and TimeMs are those of the last applied entry.
	Index  uint64
	TimeMs int64
	// HorizonMs is the start of the oldest rollup window within retention.
	HorizonMs int64
	// RollupHorizonMs is the same for sealed rollups. It is at most HorizonMs.
	RollupHorizonMs int64
	// A span that was closed before ExpiredUptimeMs is beyond retention, whatever its timestamps.
	ExpiredUptimeMs int64
	// Schemas holds at most schema.MaxListCount channel lists. One is replaced only once its spans and live rollups are
	// beyond retention. ListGeneration then changes, because a rebuilt rollup names the first list with its definition.
	Schemas        []*schema.Schema
	ListGeneration uint64
	// ListEndsMs holds, for each of Schemas, the cluster time since which it is not in use, or math.MaxInt64.
	ListEndsMs []int64
	OpenSpans  []Span
	Streams    []Stream
}

// Reader reads the selected streams of one device as of one log entry.
type Reader struct {
	archive *Archive
	// pinned holds the Reader's view of the Store, and is only cloned. A Pebble snapshot would not
	// do: a snapshot transfer excises the Store, and only open iterators keep seeing the old data.
	pinned     *pebble.Iterator
	cloneMutex sync.Mutex
	// releaseFiles ends the pin of the sealed files that pinned lists.
	releaseFiles func()
	state        DeviceState
	// definitions holds the result of listDefinitions for each stream.
	definitions [][]definedChannel
	// maxPending limits the samples that a scan holds back.
	maxPending int
	// isDeferring makes a read of steps add to deferredReadingCount what it would otherwise decode.
	isDeferring          bool
	deferredReadingCount uint64
	// isSealing makes rollups whole, and independent of the time of the read.
	isSealing bool
	// omitsUnreadable leaves out the rollups that need frames which no twin can supply, instead of failing.
	omitsUnreadable bool
	// peerFile, which may be nil, supplies the sealed rollups that this replica lacks.
	peerFile *peerFile
	// releasedEndsMs is DeviceState.ListEndsMs for the files of 0.5.0, once it is needed. A later list has
	// math.MinInt64.
	releasedEndsMs []int64
}

// NewReader returns a Reader of state and the Store. No entry may have been applied since state
// was captured.
func (a *Archive) NewReader(state DeviceState) (*Reader, error) {
	releaseFiles := func() {}
	if a.store.Sealed != nil {
		releaseFiles = a.store.Sealed.Pin()
	}
	pinned, err := a.store.DB.NewIter(nil)
	if err != nil {
		releaseFiles()
		return nil, fmt.Errorf("read history: %w", err)
	}
	reader := &Reader{
		archive: a, pinned: pinned, releaseFiles: releaseFiles, state: state, maxPending: maxPendingSampleCount,
	}
	for index, stream := range state.Streams {
		reader.definitions = append(reader.definitions, listDefinitions(state.Schemas, stream.Channel.Name))
		reader.markCounters(index)
	}
	return reader, nil
}

// selectStreams returns a Reader of some of r's streams. It is not closed, and not used concurrently with r.
func (r *Reader) selectStreams(streams []int) *Reader {
	selected := &Reader{archive: r.archive, pinned: r.pinned, state: r.state, maxPending: r.maxPending}
	selected.state.Streams = nil
	for _, stream := range streams {
		selected.state.Streams = append(selected.state.Streams, r.state.Streams[stream])
		selected.definitions = append(selected.definitions, r.definitions[stream])
	}
	return selected
}

// Close releases the Reader's view of the Store.
func (r *Reader) Close() error {
	r.releaseFiles()
	return r.pinned.Close()
}

func (r *Reader) openIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	r.cloneMutex.Lock()
	defer r.cloneMutex.Unlock()
	return r.pinned.Clone(pebble.CloneOptions{IterOptions: options})
}

// checkRange returns the range limited to ±maxTimeMs.
func checkRange(fromMs, toMs int64) (int64, int64, error) {
	if fromMs >= toMs {
		return 0, 0, fmt.Errorf("%w: start %d ms must be before end %d ms", ErrInvalidQuery, fromMs, toMs)
	}
	return min(max(fromMs, -maxTimeMs), maxTimeMs-1), min(max(toMs, 1-maxTimeMs), maxTimeMs), nil
}
