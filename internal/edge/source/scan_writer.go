package source

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
)

// change is a sample that a source has delivered by itself. Its time is on the sink's clock unless it is a UnixTime.
type change struct {
	record.Sample
	// isInitial means that the value is older than its time, such as the start of the subscription.
	isInitial bool
	// isBackward means that the time precedes an earlier change of the channel, so that the value is not held.
	isBackward bool
	// endsHeldValue means that the source stamped a backward change later than the value that it follows.
	endsHeldValue bool
	// isBeforeSession means that its own timestamp, sourceMs, can contradict the held samples of an earlier session.
	isBeforeSession bool
	sourceMs        int64
	// isDeferred means that the change only ends the held value, and can become a sample later.
	isDeferred bool
	// isNew means that an OPC UA server has not sent it before.
	isNew bool
	// isFirstOfMember means that its timestamp can be that of another member's change.
	isFirstOfMember bool
	// hasRepeatedTime means that its timestamp is that of an earlier session's change, so Time is an estimate.
	hasRepeatedTime bool
	// isMovedMatch means that matchMovedSample has taken it for a repeat.
	isMovedMatch bool
	// These are the fields of assembler.Change.
	uncertaintyMs int64
	isHeld        bool
}

// scanWriter assembles the changes of one session, and writes the scans. Errors are kept in sinkError.
type scanWriter struct {
	*rowWriter
	// measured has the changes whose time is on the sink's clock, and peer those with the peer's own timestamp.
	measured, peer *assembler.Assembler
	// kinds holds the type of each channel's values in the assemblers.
	kinds []schema.Kind
	// lastPeerChanges holds each channel's last change with the peer's own timestamp.
	lastPeerChanges []assembler.Change
	// startMs follows every sample of the earlier sessions.
	startMs int64
	// comparedCounts holds how many numbers of each channel disputeEarlierSessions has compared.
	comparedCounts []int
	repeats        []repeatState
	// serverClock is nil unless the peer is an OPC UA server.
	serverClock *serverClock
	rowOffsets  rowOffsets
	// isRoundIncomplete means that the server has further messages with the changes up to now.
	isRoundIncomplete bool
	// receivedMs is when the client had the latest message of an OPC UA server, before any wait for a check, or 0.
	receivedMs int64
}

// newScanWriter takes the ConfirmInterval of measured.
func newScanWriter(writer *rowWriter, confirmInterval time.Duration) *scanWriter {
	options := assembler.Options{Channels: writer.ListChannels(), Interval: writer.scanInterval}
	w := &scanWriter{rowWriter: writer, peer: assembler.New(options), kinds: make([]schema.Kind, len(writer.channels))}
	if writer.tags != nil {
		options = writer.tags.holding
		options.Channels, options.Interval = writer.ListChannels(), writer.scanInterval
	}
	options.ConfirmInterval, options.NeedsReads, w.startMs = confirmInterval, true, writer.sink.Now().UnixMilli()
	w.measured, w.lastPeerChanges = assembler.New(options), make([]assembler.Change, len(writer.channels))
	w.comparedCounts, w.repeats = make([]int, len(writer.channels)), make([]repeatState, len(writer.channels))
	w.applyChannels()
	return w
}

func (w *scanWriter) applyChannels() {
	for index, channel := range w.channels {
		if w.kinds[index] != channel.Kind {
			w.kinds[index] = channel.Kind
			w.measured.Forget(index)
		}
		if channel.Interval <= w.minInterval { // That is an allowance for staleness, and not the channel's own rate.
			channel.Interval = 0
		}
		w.measured.SetInterval(index, channel.Interval)
	}
}

// getArrivalMs is the assemblers' clock. They judge the source by the spacing of arrivals, which a check distorts.
func (w *scanWriter) getArrivalMs() int64 { return cmp.Or(w.receivedMs, w.sink.Now().UnixMilli()) }

func (w *scanWriter) addRecords(records []record.Record) {
	var changes []change
	for _, sample := range w.assignTimes(records...) {
		changes = append(changes, change{Sample: sample})
	}
	w.addChanges(changes)
}

// addChanges splits changes into batches in which each channel has one type.
func (w *scanWriter) addChanges(changes []change) {
	start := 0
	for index, c := range changes {
		kind := chooseKind(&w.channels[c.Channel], c.Reading)
		isSameChannel := func(earlier change) bool { return earlier.Channel == c.Channel }
		if kind != w.channels[c.Channel].Kind && slices.ContainsFunc(changes[start:index], isSameChannel) {
			w.addBatch(changes[start:index])
			start = index
		}
		w.widenKind(c.Channel, kind)
	}
	w.addBatch(changes[start:])
}

func (w *scanWriter) addBatch(changes []change) {
	if w.hasNewChannels {
		// The pending changes have the types that the sink has now.
		if w.drain(); w.sinkError != nil || w.updateChannels() != nil {
			return
		}
		w.applyChannels()
	}
	nowMs, batch := w.getArrivalMs(), make([]assembler.Change, len(changes))
	for index, c := range changes {
		batch[index] = assembler.Change{
			Channel: c.Channel, TimeMs: c.Time.Ms, UncertaintyMs: c.uncertaintyMs, IsHeld: c.isHeld,
		}
		batch[index].Quality, batch[index].Value = w.convertSample(c.Sample)
		w.compareWithEarlierSessions(&changes[index], &batch[index])
	}
	w.revokeFalseMatches(changes, batch)
	w.disputeEarlierSessions(changes, batch)
	for index, c := range changes {
		switch converted := batch[index]; {
		case c.isDeferred:
			w.measured.Suspend(c.Channel)
		case c.isBackward:
			w.measured.AddBackward(converted, c.endsHeldValue)
		case c.isInitial:
			w.measured.Hold(converted)
		case c.Time.Kind == record.UnixTime:
			if converted.IsWritten {
				w.repeatNewestSample(converted)
			} else {
				w.peer.Add(nowMs, converted)
			}
		default:
			w.measured.Add(nowMs, converted)
		}
	}
}

// disputeEarlierSessions asks the spool, which outlives sessions and runs, about the changes from before this session.
// That takes a channel's first two new numbers, because a server may first repeat the old one.
func (w *scanWriter) disputeEarlierSessions(changes []change, batch []assembler.Change) {
	var old []device.Change
	sourceByChange := map[device.Change]change{}
	for index, c := range changes {
		if !c.isBeforeSession || batch[index].Quality != schema.Good || w.comparedCounts[c.Channel] >= 2 ||
			batch[index].IsWritten ||
			w.isWritten(c.Channel, c.sourceMs, w.scanInterval/2, schema.Good, batch[index].Value) {
			continue
		}
		w.comparedCounts[c.Channel]++
		timeMs := max(w.sink.GetTimestampMs(c.sourceMs), w.tags.definitions[c.Channel].SinceMs)
		old = append(old, device.Change{Channel: c.Channel, TimeMs: timeMs, Value: batch[index].Value})
		c.sourceMs += timeMs - w.sink.GetTimestampMs(c.sourceMs)
		sourceByChange[old[len(old)-1]] = c
	}
	if len(old) == 0 {
		return
	}
	for _, late := range w.sink.ListContradicted(old) {
		c := sourceByChange[late]
		needsSample := c.Time.Ms != c.sourceMs && !c.hasRepeatedTime
		w.measured.DisputeEarlierSession(
			assembler.Change{Channel: late.Channel, TimeMs: c.sourceMs, Quality: schema.Good, Value: late.Value},
			w.startMs, needsSample && late.TimeMs > w.tags.definitions[c.Channel].SinceMs)
	}
}

// setServerClock makes w record the offsets with which it writes the samples of that clock.
func (w *scanWriter) setServerClock(clock *serverClock) {
	var err error
	w.serverClock = clock
	if w.rowOffsets, err = loadRowOffsets(w.directory); err != nil {
		w.warn(adaptationWarning, "cannot read "+rowOffsetsName+", so history can get some samples twice", err)
	}
}

// convertToServerTime also returns what a row written now adds to serverMs.
func (w *scanWriter) convertToServerTime(timeMs int64) (serverMs, offsetMs int64) {
	serverMs = timeMs - w.serverClock.offsetMs
	return serverMs, w.sink.GetTimestampMs(timeMs) - serverMs
}

func (w *scanWriter) getOffsetToleranceMs() int64 { return max(w.scanInterval.Milliseconds()/4, 1) }

func (w *scanWriter) recordRowOffset(scan *assembler.Scan) {
	fromMs, offsetMs := w.convertToServerTime(slices.Min(scan.Times))
	nowMs, _ := w.convertToServerTime(w.sink.Now().UnixMilli())
	if err := w.rowOffsets.recordOffset(fromMs, nowMs, offsetMs, w.getOffsetToleranceMs()); err != nil {
		w.warn(adaptationWarning, "cannot write "+rowOffsetsName+", so a crash can repeat some samples", err)
	}
}

// writeScans writes the scans that are complete.
func (w *scanWriter) writeScans() error {
	w.writeScansAt(w.getArrivalMs())
	return w.sinkError
}

// drain writes every pending change.
func (w *scanWriter) drain() { w.writeScansAt(assembler.Never) }

func (w *scanWriter) writeScansAt(nowMs int64) {
	for _, a := range [...]*assembler.Assembler{w.peer, w.measured} {
		for w.sinkError == nil {
			scan := a.NextScan(nowMs)
			if scan == nil {
				break
			}
			if scan.CountDisputes() > 0 {
				w.warn(disputeWarning, "a change arrived after its old value was held, which is now disputed", nil,
					"delay", w.sink.Now().Sub(time.UnixMilli(scan.Times[0])).Round(time.Millisecond).String())
			}
			if w.measureScan(scan); a == w.measured && w.serverClock != nil {
				if scan.RemoveSamples(w.isWrittenInScan); len(scan.Times) > 0 {
					w.recordRowOffset(scan)
				}
			}
			if len(scan.Times) > 0 {
				_ = w.writeScan(scan, a == w.peer)
			}
		}
	}
}

func (w *scanWriter) hasPendingChange(arrivedBy time.Time) bool {
	return w.measured.HasPendingChange(arrivedBy.UnixMilli()) || w.peer.HasPendingChange(arrivedBy.UnixMilli())
}

// getTimeout returns the time after which writeScans has a scan without further changes.
func (w *scanWriter) getTimeout() time.Duration {
	waitMs := min(w.measured.GetDeadlineMs(), w.peer.GetDeadlineMs()) - w.sink.Now().UnixMilli()
	return time.Duration(min(waitMs, time.Hour.Milliseconds())) * time.Millisecond
}
