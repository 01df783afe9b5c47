package session

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// SetSchema gives later rows the channel list next, in the same run. A lane whose channels are equal continues its
// segment. Any other keeps its new rows buffered until shore has applied its earlier frames and accepted next.
func (s *Sender) SetSchema(now time.Duration, next *schema.Schema) {
	previous := s.spool.Schema()
	if next.Hash == previous.Hash {
		return
	}
	s.FlushComputed(now)
	s.updateReadiness(now)
	for priority := range s.lanes {
		if l := &s.lanes[priority]; !l.HasSameChannels(&next.Lanes[priority]) {
			s.endLiveSegment(now, l)
		}
	}
	former := s.lanes
	s.retireChannels(previous, next)
	for priority := range s.lanes {
		if l := &s.lanes[priority]; l.HasSameChannels(&next.Lanes[priority]) {
			l.Lane = next.Lanes[priority]
		} else {
			l.setChannels(now, next.Lanes[priority])
			s.inheritSamples(l, previous, &former)
		}
	}
	s.writeTimesMs = remapChannels(s.writeTimesMs, previous, next, 0)
	s.earlierRuns.timesMs, s.earlierRuns.writtenMs = nil, nil
	s.steps.remapChannels(previous, next)
	s.row = *spool.NewRow(next)
	s.reportError(s.spool.SetSchema(next))
	repeated := s.computed.repeated
	s.setComputedChannels()
	s.computed.inheritRepeated(repeated, previous, next)
	s.evaluateRepeatedInputs()

	c := &s.control
	c.listSequence, c.needsRegister, c.modelState = unsentSequence, true, modelState{}
	// This saves a round trip. An edit gives many devices the same list, so only one of them uploads that.
	if c.isAccepted() && (c.isUploadAssigned || differsOnlyInLearnedFields(previous, next)) {
		s.uploadSchema(now, next)
	}
	c.isUploadAssigned = false
	s.sendHello()
	s.isReportDue = true
	s.updateControl(now)
	s.updateLanes(now)
}

// differsOnlyInLearnedFields reports whether a source can have derived next from previous, on this device alone.
func differsOnlyInLearnedFields(previous, next *schema.Schema) bool {
	return slices.EqualFunc(previous.Channels, next.Channels, func(a, b schema.Channel) bool {
		a.Kind, a.Interval = b.Kind, b.Interval
		return a == b
	})
}

// endLiveSegment empties the buffer of a lane whose channels are about to change.
func (s *Sender) endLiveSegment(now time.Duration, l *lane) {
	if l.buffer.getRowCount() > 0 && s.isReady && s.mayEncode(l) {
		s.flush(now, l, wholeBuffer)
	} else if l.buffer.getRowCount() > 0 {
		l.suspend(schema.SkipInterruption)
	}
	if l.live != nil {
		l.live.isEnding, l.live.hasFormerChannels = true, true
	}
}

// mayEncode reports whether l has a live segment that takes frames, or can open one.
func (s *Sender) mayEncode(l *lane) bool {
	if l.live != nil {
		return !l.live.isEnding
	}
	return s.control.isListAccepted()
}

// replaceEndingSegment closes the live segment of l once it is ending and saved. Unlike abandonLive, it skips no row.
// The segment of a former channel list ends when the present one has a model, which it cannot use.
func (s *Sender) replaceEndingSegment(l *lane) {
	g := l.live
	if g == nil {
		return
	}
	g.isEnding = g.isEnding || s.control.model != nil && g.schemaHash != s.spool.Schema().Hash
	if g.isEnding && len(g.unsaved) == 0 {
		s.closeSegment(l, &l.live)
		l.hasSentRow, l.sentNewestMs, s.isReportDue = false, 0, true
	}
}

// listFormerSegmentEnds returns protocol.Register.Predecessors.
func (s *Sender) listFormerSegmentEnds() (ends []protocol.SegmentEnd) {
	for priority := range s.lanes {
		if g := s.lanes[priority].live; g != nil && g.hasFormerChannels && len(g.unsaved) > 0 {
			ends = append(ends, protocol.SegmentEnd{Number: g.number, NextSequence: g.nextSequence})
		}
	}
	return ends
}

// retiredChannel is what matters of a removed channel if it returns.
type retiredChannel struct {
	// latest has no value. hasUnsentSample means that it has a sample that no live frame has followed.
	latest          latestSample
	hasUnsentSample bool
}

// retireChannels records the channels that next lacks.
func (s *Sender) retireChannels(previous, next *schema.Schema) {
	for index, channel := range previous.Channels {
		if _, isListed := next.FindChannel(channel.Name); !isListed {
			l, column := &s.lanes[channel.Priority], previous.LaneIndexes[index]
			latest := l.latest[column].withoutValue()
			s.retired[channel.Name] = &retiredChannel{latest, l.hasSampleAfterLiveFrames(column)}
		}
	}
}

func (l *lane) hasSampleAfterLiveFrames(column int) bool {
	return l.hasUnsentSample[column] || l.omissionEnds[column] != 0 ||
		l.latest[column].quality != schema.Absent && l.latest[column].index >= l.sentEnd
}

// markFormerChannelsUnsent follows the loss of frames whose channels can have left their lane.
func (s *Sender) markFormerChannelsUnsent() {
	for _, retired := range s.retired {
		retired.hasUnsentSample = true
	}
	for priority := range s.lanes {
		if l := &s.lanes[priority]; !s.mayEncode(l) {
			l.suspend(schema.SkipInterruption)
			l.markUnsentSamples()
		}
	}
}

// inheritSamples gives the channels of l what the lanes former have known of them under the list previous. A sample
// stays in the lane that it was written in.
func (s *Sender) inheritSamples(l *lane, previous *schema.Schema, former *[schema.PriorityCount]lane) {
	hasNewChannel := false
	for column := range l.Channels {
		channel := &l.Channels[column]
		index, wasListed := previous.FindChannel(channel.Name)
		isSameLane := wasListed && previous.Channels[index].Priority == l.priority
		if !isSameLane {
			// The lane's frames must not cover rows in which another lane has the channel.
			l.claimedEnd, hasNewChannel = s.spool.EndIndex(), true
		}
		if !wasListed {
			retired := cmp.Or(s.retired[channel.Name], &retiredChannel{hasUnsentSample: s.hasEarlierRuns()})
			l.latest[column], l.hasUnsentSample[column] = retired.latest, retired.hasUnsentSample
			delete(s.retired, channel.Name)
			continue
		}
		source, sourceColumn := &former[previous.Channels[index].Priority], previous.LaneIndexes[index]
		if isSameLane && channel.CanHoldValueOf(&previous.Channels[index]) {
			l.latest[column], l.omissionEnds[column] = source.latest[sourceColumn], source.omissionEnds[sourceColumn]
			l.hasUnsentSample[column] = source.hasUnsentSample[sourceColumn]
		} else {
			l.latest[column] = source.latest[sourceColumn].withoutValue()
			l.hasUnsentSample[column] = source.hasSampleAfterLiveFrames(sourceColumn)
		}
	}
	// No frame has stated the rows that l has skipped, and a channel that returns to l can have samples in them.
	if hasNewChannel && l.wasSuspended && s.spool.GetPending(l.priority).CountOutside(l.inFlight) > 0 {
		l.markUnsentSamples()
	}
}

// remapChannels returns the elements of list, which has one per channel of previous, in the order of next.
func remapChannels[T any](list []T, previous, next *schema.Schema, initial T) []T {
	remapped := slices.Repeat([]T{initial}, len(next.Channels))
	for index := range next.Channels {
		if former, wasListed := previous.FindChannel(next.Channels[index].Name); wasListed {
			remapped[index] = list[former]
		}
	}
	return remapped
}
