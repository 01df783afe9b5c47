package legacy

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Append appends the encoding that ReadMissingRows reads.
func (m *MissingRows) Append(dst []byte) []byte {
	dst = wire.AppendBool(binary.AppendVarint(m.end.Append(dst), m.plausibleMs), m.schema != nil)
	if m.schema != nil {
		dst = append(dst, m.schema.Hash[:]...)
		previousMs := int64(0)
		for _, timeMs := range m.lastMs {
			dst, previousMs = binary.AppendVarint(dst, timeMs-previousMs), timeMs
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.losses)))
	for _, loss := range m.losses {
		dst = binary.AppendVarint(binary.AppendVarint(loss.Rows.Append(dst), loss.FromMs), loss.ToMs)
	}
	dst = binary.AppendUvarint(dst, uint64(len(m.ranges)))
	for _, r := range m.ranges {
		dst = r.start.Append(binary.AppendVarint(binary.AppendVarint(r.rows.Append(dst), r.frameMs), r.savedMs))
		dst = wire.AppendBool(wire.AppendBool(dst, r.hasSamples), r.isLost)
		dst = binary.AppendVarint(wire.AppendBool(dst, r.hasAcceptedSamples), r.plausibleMs)
		dst = append(binary.AppendUvarint(dst, r.cleanFromCount), r.schema.Hash[:]...)
		for _, times := range r.columns {
			dst = binary.AppendVarint(binary.AppendVarint(dst, r.savedMs-times.afterMs), r.savedMs-times.beforeMs)
			dst = binary.AppendVarint(wire.AppendBool(dst, times.hasPrevious), times.joinedMs)
		}
	}
	return dst
}

// LaneReader reads the state of the lane with Priority. Schemas must hold the channel lists that it names.
type LaneReader struct {
	*wire.Reader
	Schemas  []*schema.Schema
	Priority schema.Priority
	// HasCleanCounts is false for a snapshot before version 4.
	HasCleanCounts bool
}

// readSchema returns a channel list and its lane's number of channels.
func (r LaneReader) readSchema() (channels *schema.Schema, width int) {
	hash := schema.ReadHash(r.Reader)
	if channels = history.FindSchema(r.Schemas, hash); channels == nil {
		r.Fail(fmt.Errorf("schema %x of a lane's missing rows is unknown", hash))
		return nil, 0
	}
	return channels, len(channels.Lanes[r.Priority].Channels)
}

// readLastTimes reads a channel list, if there is one, and a time for each channel.
func (r LaneReader) readLastTimes() (channels *schema.Schema, timesMs []int64) {
	if !r.ReadBool() {
		return nil, nil
	}
	channels, width := r.readSchema()
	for timeMs := int64(0); len(timesMs) < width; {
		timeMs += r.ReadVarint()
		timesMs = append(timesMs, timeMs)
	}
	return channels, timesMs
}

// ReadMissingRows reads what MissingRows.Append wrote.
func (r LaneReader) ReadMissingRows() MissingRows {
	m := MissingRows{end: position.Read(r.Reader), plausibleMs: r.ReadVarint()}
	m.schema, m.lastMs = r.readLastTimes()
	for count := r.ReadCount(); count > 0 && r.Err() == nil; count-- {
		m.losses = append(m.losses, Loss{position.ReadRange(r.Reader), r.ReadVarint(), r.ReadVarint()})
	}
	for count := r.ReadCount(); count > 0 && r.Err() == nil; count-- {
		next := missingRange{
			rows: position.ReadRange(r.Reader), frameMs: r.ReadVarint(), savedMs: r.ReadVarint(),
			start: protocol.ReadStartTimes(r.Reader), hasSamples: r.ReadBool(), isLost: r.ReadBool(),
			hasAcceptedSamples: r.ReadBool(), plausibleMs: r.ReadVarint(),
		}
		if r.HasCleanCounts {
			next.cleanFromCount = r.ReadUvarint()
		}
		var width int
		next.schema, width = r.readSchema()
		for range width {
			next.columns = append(next.columns,
				neighbours{next.savedMs - r.ReadVarint(), next.savedMs - r.ReadVarint(), r.ReadBool(), r.ReadVarint()})
		}
		m.ranges = append(m.ranges, next)
	}
	return m
}

// ReadBacklog converts the runs of skipped samples in a snapshot of version 2, whose times become positions of lineage
// 0. checkpointMs is the time of the device's checkpoint. Call AdoptLiveValues next.
func (r LaneReader) ReadBacklog(checkpointMs int64) (m MissingRows) {
	r.readLastTimes()
	// The Store has the lost ranges too.
	for count := r.ReadCount(); count > 0 && r.Err() == nil; count-- {
		r.ReadVarint()
		r.ReadVarint()
	}
	for count := r.ReadCount(); count > 0 && r.Err() == nil; count-- {
		channels, width := r.readSchema()
		r.ReadUint64() // The segment that could extend the run.
		// A run that states a skip has the longest frame, math.MaxInt32.
		next := missingRange{
			schema: channels, savedMs: r.ReadVarint(), frameMs: r.ReadVarint() % math.MaxInt32, hasSamples: true,
		}
		isInherited, precedesLoss := r.ReadBool(), r.ReadBool()
		next.isLost = precedesLoss || isInherited && next.savedMs < checkpointMs
		firstMs := next.savedMs
		for range width {
			times := neighbours{afterMs: next.savedMs - r.ReadVarint(), beforeMs: next.savedMs - r.ReadVarint()}
			if times.hasPrevious = times.afterMs != 0; !times.hasPrevious {
				times.afterMs, firstMs = times.beforeMs, 0
			} else if times.afterMs < times.beforeMs {
				firstMs = min(firstMs, times.afterMs+1)
			}
			times.beforeMs = max(times.beforeMs, times.afterMs)
			next.columns = append(next.columns, times)
		}
		next.rows = InferRange(firstMs, next.savedMs)
		m.ranges = append(m.ranges, next)
	}
	slices.SortStableFunc(m.ranges, func(a, b missingRange) int { return a.rows.End.Compare(b.rows.End) })
	return m
}

// AdoptLiveValues completes the state of a snapshot before version 3, and returns its ledger. asOfMs holds the times
// of the lane's live values in channels.
func (m *MissingRows) AdoptLiveValues(channels *schema.Schema, asOfMs []int64) (ledger Ledger) {
	if len(asOfMs) > 0 && slices.Max(asOfMs) > 0 {
		m.schema, m.lastMs, m.end = channels, asOfMs, InferRange(0, slices.Max(asOfMs)).End
	}
	var pending Set
	for _, r := range m.ranges {
		pending.Add(r.rows)
		m.end = position.Max(m.end, r.rows.End)
	}
	return NewLedger(m.end, pending)
}
