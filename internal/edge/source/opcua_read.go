package source

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// Reads are a quarter of source.interval apart, within these limits. The lower is the age that a held sample has
	// in any case.
	minReadInterval, maxReadInterval = 200 * time.Millisecond, time.Second
	// roundTripCount is the number of recent reads of which the fastest gives the network's round trip.
	roundTripCount = 8
	// minPollCount is the number of advances of a constant's server timestamp that shows that the server polls it.
	minPollCount = 3
)

// readResult is one read of the held values and of the server's state.
type readResult struct {
	// sentMs precedes the read, on the sink's clock.
	sentMs int64
	// roundTrip is 0 unless valueReader.readsState, and duration is 0 for a read of failed items.
	roundTrip, duration time.Duration
	group               int
	// values holds one value for each of channels.
	channels []int
	values   []*ua.DataValue
	err      error
}

// valueReader reads the held values beside the Publish requests, so that a slow read delays no change. A keep-alive
// only says that the server has noticed no change, whereas a Read with a MaxAge of 0 makes it ask its data source
// (OPC 10000-4, section 5.10.2).
type valueReader struct {
	adapter  *opcuaAdapter
	interval time.Duration
	// readsFailed selects the items with hasFailedRead, for which the server may wait for its source's timeout.
	readsFailed bool
	// group selects among the other items. That of 0 reads the server's state even if it has no item.
	group int

	mutex sync.Mutex
	// nodes has nil for each channel that is not to be read.
	nodes []*ua.NodeID
	// result is nil once it has been taken.
	result *readResult
}

func newValueReader(
	adapter *opcuaAdapter, channelCount int, scanInterval time.Duration, readsFailed bool,
) *valueReader {
	return &valueReader{
		adapter: adapter, nodes: make([]*ua.NodeID, channelCount), readsFailed: readsFailed,
		interval: min(max(scanInterval/4, minReadInterval), maxReadInterval),
	}
}

// run reads once per interval, until ctx ends or the server is not running.
func (r *valueReader) run(ctx context.Context, getTime func() time.Time) {
	ticker := time.NewTicker(r.interval)
	defer ticker.Stop()
	var roundTrips []time.Duration
	for {
		sentAt := getTime()
		result := &readResult{sentMs: sentAt.UnixMilli(), group: r.group}
		result.channels, result.values, result.err = r.readValues(ctx)
		roundTrips = append(roundTrips[max(len(roundTrips)+1-roundTripCount, 0):], getTime().Sub(sentAt))
		if !r.readsFailed {
			result.duration = roundTrips[len(roundTrips)-1]
		}
		if r.readsState() {
			result.roundTrip = slices.Min(roundTrips)
		}
		r.mutex.Lock()
		r.result = result
		r.mutex.Unlock()
		if errors.Is(result.err, errNotRunning) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (r *valueReader) readsState() bool { return !r.readsFailed && r.group == 0 }

func (r *valueReader) readValues(ctx context.Context) (channels []int, values []*ua.DataValue, err error) {
	var nodes []*ua.NodeID
	r.mutex.Lock()
	for channel, node := range r.nodes {
		if node != nil {
			channels, nodes = append(channels, channel), append(nodes, node)
		}
	}
	r.mutex.Unlock()
	if !r.readsState() && len(nodes) == 0 {
		return nil, nil, nil
	}
	// A suspended server keeps sending keep-alives, and need not report its state as a change.
	values, err = r.adapter.readChannels(ctx, channels,
		append(nodes, ua.NewNumericNodeID(0, id.Server_ServerStatus_State)))
	if err != nil {
		return channels, nil, err
	}
	return channels, values[:len(channels)], checkStateValue(values[len(channels)])
}

// takeResult returns the latest read, or nil if it has been taken, and selects the nodes of the next ones.
func (r *valueReader) takeResult(state *subscriptionState) *readResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range state.items {
		r.nodes[index] = nil
		if item := &state.items[index]; item.hasFailedRead == r.readsFailed &&
			(r.readsFailed || item.readGroup == r.group) && state.needsRead(index, r.interval) {
			r.nodes[index] = item.node
		}
	}
	result := r.result
	r.result = nil
	return result
}

// needsRead reports whether a channel is read at interval. That includes a cyclic one unless its timestamps come
// faster, because the Reads may be what causes them.
func (s *subscriptionState) needsRead(channelIndex int, interval time.Duration) bool {
	item, stamping := &s.items[channelIndex], s.writer.tags.holding.Stampings[channelIndex]
	return item.state == monitored && !s.trustsSourceTime && item.latest != nil && hasGoodStatus(item.latest) &&
		(stamping.Mode != schema.ModeCyclic || stamping.Period > interval*3/4)
}

// handleRead confirms each value that equals its channel's last notification.
func (s *subscriptionState) handleRead(result *readResult) error {
	if result == nil {
		return nil
	}
	if result.duration > 0 {
		s.regroupReads(result)
	}
	switch {
	case errors.Is(result.err, errNotRunning):
		return result.err
	case result.err != nil:
		s.writer.warn(readWarning, "cannot confirm unchanged values, which go stale", result.err)
		return nil
	}
	if result.roundTrip > 0 {
		s.roundTrip = result.roundTrip
		s.scans.measured.SetRoundTrip(result.roundTrip)
	}
	for position, channel := range result.channels {
		s.items[channel].hasFailedRead = !hasGoodStatus(result.values[position])
		if latest, value := s.items[channel].latest, result.values[position]; latest != nil &&
			latest.Status&subCodeMask == value.Status&subCodeMask && reflect.DeepEqual(latest.Value, value.Value) {
			s.scans.measured.ConfirmValue(channel, s.findConfirmedTime(&s.items[channel], value, result.sentMs))
		}
	}
	return nil
}

// findConfirmedTime returns up to when the Read of sentMs confirms value. A server may answer from its last poll, and
// its timestamp says when it last knew the value to be right (OPC 10000-4, section 7.11.4). That of a server which
// never advances it is only the time of the last change.
func (s *subscriptionState) findConfirmedTime(item *monitoredItem, value *ua.DataValue, sentMs int64) int64 {
	if !item.pollTime.IsZero() && value.ServerTimestamp.After(item.pollTime) &&
		value.SourceTimestamp.Equal(item.latest.SourceTimestamp) {
		item.pollCount++
	}
	if item.pollTime = value.ServerTimestamp; item.pollCount < minPollCount || item.pollTime.IsZero() {
		return sentMs
	}
	return min(sentMs, s.clock.convertTime(item.pollTime, s.writer.sink.Now().UnixMilli()))
}
