package session

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// lane holds the sending state of one priority. Every row that is pending in the spool is
// either in inFlight or waiting for backfill, so no failure path can forget a row.
type lane struct {
	schema.Lane
	priority schema.Priority
	// topLevel is the lowest level at which every channel is at max_bound.
	topLevel   uint8
	allocation lan.Allocation
	overrides  []schema.Override
	// inFlight holds the rows of buffer and of the unsaved live and backfill frames.
	inFlight rangeset.Set

	// isLive means that new rows enter buffer. Otherwise they only update latest.
	isLive bool
	latest []latestSample
	buffer schema.Block
	// bufferRows holds the spool rows of buffer; bufferLeadMs is the ClockErrorMs that they need.
	bufferRows   rangeset.Range
	bufferLeadMs int64
	// bufferIsPartial means that some sample of bufferRows is not in buffer.
	bufferIsPartial bool
	// claimedEnd is the index after the last row that has a sample in this lane.
	claimedEnd uint64
	// The latest samples with an index below sentEnd are in live frames, and those below savedEnd
	// in saved ones. Backfill does not count, since it makes no value live.
	sentEnd, savedEnd uint64
	schedule          schedule
	clockError        clockError

	// live is nil until the first frame, and after its segment was closed.
	live *segment
	// sent holds the parameters of the last live frame.
	sent schema.Parameters

	backfill backfill
}

// latestSample is a channel's sample with the latest time, which a lane resumes with.
type latestSample struct {
	timeMs    int64
	value     schema.Value
	index     uint64
	writtenAt time.Duration
	// leadMs is valid once the timeline is mapped.
	leadMs       int64
	quality      schema.Quality
	isCallerTime bool
}

func newLane(priority schema.Priority, channels schema.Lane, endIndex uint64) lane {
	l := lane{Lane: channels, priority: priority, latest: make([]latestSample, len(channels.Channels)), claimedEnd: endIndex}
	for index := range l.Channels {
		for channel := &l.Channels[index]; channel.BoundAt(l.topLevel) < channel.MaxBound; {
			l.topLevel++
		}
	}
	l.schedule.due = Never
	l.clearBuffer()
	return l
}

func (l *lane) clearBuffer() {
	l.buffer.Reset(len(l.Channels))
	l.bufferRows, l.bufferLeadMs, l.bufferIsPartial = rangeset.Range{}, 0, false
	l.schedule.releaseSlot()
}

func (l *lane) isBufferFull() bool { return len(l.buffer.Times) >= codec.GetRowLimit(len(l.Channels)) }

// suspend leaves the buffered rows and all further rows to backfill, until resume.
func (l *lane) suspend() {
	l.inFlight.Remove(l.bufferRows)
	l.clearBuffer()
	l.isLive = false
}

// resume buffers each channel's latest sample, unless a live frame has it, so that a slow
// channel is fresh without waiting for its next sample. Backfill repeats these samples.
func (s *Sender) resume(now time.Duration, l *lane) {
	var channels []int
	for channel, sample := range l.latest {
		if sample.quality != schema.Absent && sample.index >= l.sentEnd {
			channels = append(channels, channel)
		}
	}
	slices.SortStableFunc(channels, func(a, b int) int { return cmp.Compare(l.latest[a].timeMs, l.latest[b].timeMs) })
	for _, channel := range channels {
		sample := &l.latest[channel]
		if count := len(l.buffer.Times); count == 0 || l.buffer.Times[count-1] != sample.timeMs {
			if l.isBufferFull() {
				s.flush(now, l)
			}
			l.buffer.AppendRow(sample.timeMs)
		}
		qualities, values := l.buffer.Row(len(l.buffer.Times) - 1)
		qualities[channel], values[channel], l.bufferLeadMs = sample.quality, sample.value, max(l.bufferLeadMs, sample.leadMs)
	}
	l.isLive = true
	if len(channels) > 0 && (l.priority == schema.High || l.isBufferFull()) {
		s.flush(now, l)
	} else if len(channels) > 0 {
		l.schedule.assignSlot(now, s.getGrid())
	}
}

// flush encodes the buffer, which may be empty, with the allocation now in force and sends it.
func (s *Sender) flush(now time.Duration, l *lane) {
	if l.live == nil {
		header := protocol.SegmentHeader{Priority: l.priority, Series: s.spool.GetSeries(), Era: s.timeline.era}
		l.live = s.openSegment(lan.Class(l.priority), header, l.Channels)
		s.counters.KeyframeCount++
	}
	parameters := schema.Parameters{
		Level: min(l.allocation.Level, l.topLevel), Shed: l.allocation.Shed, Overrides: l.overrides,
		Reason: l.sent.Reason, Decision: l.sent.Decision, ClockErrorMs: l.sent.ClockErrorMs,
	}
	if parameters.Level != l.sent.Level || parameters.Shed != l.sent.Shed {
		parameters.Reason, parameters.Decision = l.allocation.Reason, l.allocation.Decision
	}
	if len(l.buffer.Times) > 0 {
		parameters.ClockErrorMs = l.clockError.getUpperBound(now, l.bufferLeadMs)
	}
	correctionCount := l.live.encoder.CorrectionCount()
	frame := s.encodeFrame(l.live, &l.buffer, nil, parameters)
	s.counters.CorrectionCount += l.live.encoder.CorrectionCount() - correctionCount
	if l.isLive {
		l.sentEnd = l.claimedEnd
	}
	frame.rows, frame.isNominal, frame.sentEnd = l.bufferRows, parameters.Level == 0 && !l.bufferIsPartial, l.sentEnd
	s.sendFrame(now, l.live, frame)
	l.sent = parameters
	l.clearBuffer()
}

// updateLane brings a lane in line with the link's state and its allocation.
func (s *Sender) updateLane(now time.Duration, l *lane) {
	isOutdated := !s.isReady && now-s.readyUntil >= keepTime && l.live != nil && len(l.live.unsaved) > 0
	if isOutdated || l.live.isOverLimit(now) {
		s.abandonLive(l)
	}
	if !s.isReady {
		if l.isLive && (now-s.readyUntil >= holdTime || l.isBufferFull()) {
			l.suspend()
		}
		return
	}
	if l.allocation.Shed && l.isLive {
		l.suspend()
	} else if !l.allocation.Shed && !l.isLive {
		s.resume(now, l)
	}
	if l.priority == schema.High && l.isSheddingUnannounced() && !s.announceLowerLanes(now) {
		return
	}
	if now >= l.schedule.due || l.isBufferFull() || l.needsAnnouncement() {
		s.flush(now, l)
	}
}

// needsAnnouncement reports whether shore has to learn of a change without waiting for a slot.
func (l *lane) needsAnnouncement() bool {
	if l.allocation.Shed {
		return l.live == nil || !l.sent.Shed
	}
	if l.schedule.due != Never && l.live == nil {
		return false
	}
	return !equalOverrides(l.overrides, l.sent.Overrides) || l.sent.Shed && l.schedule.due == Never
}

// abandonLive gives up a lane's live segment. The lane resumes with a keyframe.
func (s *Sender) abandonLive(l *lane) {
	l.suspend()
	s.closeSegment(l, &l.live)
	l.sentEnd = l.savedEnd
}
