package session

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// MaxTimeMs is the last millisecond of the year 9999. A timestamp lies between 1 and it.
const MaxTimeMs = 253402300799999

// Errors of Write and WriteAt. Only ErrInvalidRow means that the row was not taken.
var (
	ErrInvalidRow        = errors.New("invalid row")
	ErrTimestampBackward = errors.New(
		"timestamp is not later than the channel's previous one: the reading goes to history only")
	ErrTimestampFuture = errors.New(
		"timestamp is more than 2 s ahead of cluster time: the reading goes to history only")
	ErrRepeated = errors.New("skipped samples that were already written before a restart or reconnection")
)

// Write takes a row in schema order that was sampled now, and returns its timestamp. Before the
// first mapping to cluster time the timestamp is provisional. A second sample of a channel within
// one millisecond gets the next millisecond.
func (s *Sender) Write(now time.Duration, qualities []schema.Quality, values []schema.Value) (int64, error) {
	return s.WriteDelayed(now, now, qualities, values)
}

// WriteDelayed is Write for a call that has waited since the monotonic time calledAt, which gives the timestamp.
func (s *Sender) WriteDelayed(
	now, calledAt time.Duration, qualities []schema.Quality, values []schema.Value,
) (int64, error) {
	if err := s.loadRow(qualities, values); err != nil {
		return 0, err
	}
	s.row.TimeMs, s.row.Provisional = s.timeline.getTimeMs(calledAt), !s.timeline.mapped
	for channel, quality := range s.row.Qualities {
		if quality != schema.Absent {
			s.row.TimeMs = max(s.row.TimeMs, s.writeTimesMs[channel]+1)
		}
	}
	for channel, quality := range s.row.Qualities {
		if quality != schema.Absent {
			s.writeTimesMs[channel] = s.row.TimeMs
		}
	}
	timeMs := s.row.TimeMs
	return timeMs, s.acceptRow(now, writeTime)
}

// WriteAt takes a row in schema order with the caller's timestamp. wallMs is the wall clock.
func (s *Sender) WriteAt(
	now time.Duration, wallMs, timeMs int64, qualities []schema.Quality, values []schema.Value,
) error {
	if timeMs <= 0 || timeMs > MaxTimeMs {
		return fmt.Errorf("%w: timestamp %d ms is not between the years 1970 and 9999", ErrInvalidRow, timeMs)
	}
	if err := s.loadRow(qualities, values); err != nil {
		return err
	}
	s.timeline.observeCaller(now, wallMs, timeMs)
	s.health.noteCallerTime(timeMs)
	s.row.TimeMs, s.row.Provisional = timeMs, false
	if !s.spool.GetRepeatFilter().RemoveRepeats(&s.row) {
		return s.acceptRow(now, callerTime)
	}
	s.noteRepeatedInputs(now, qualities, values)
	warning := newRowWarning(timeMs, ErrRepeated)
	if slices.Max(s.row.Qualities) == schema.Absent {
		return warning
	}
	return errors.Join(s.acceptRow(now, callerTime), warning)
}

func newRowWarning(timeMs int64, cause error) error {
	return fmt.Errorf("%s: %w", formatTime(timeMs), cause)
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }

// loadRow copies the caller's samples into s.row, with NaN and infinities as sensor faults. They can omit the
// computed channels with which the list ends.
func (s *Sender) loadRow(qualities []schema.Quality, values []schema.Value) error {
	channels := s.spool.Schema().Channels
	s.computed.rowIndex++
	if len(values) != len(qualities) || len(qualities) < s.computed.minWidth || len(qualities) > s.computed.maxWidth {
		return fmt.Errorf("%w: %d qualities and %d values for %d channels", ErrInvalidRow, len(qualities), len(values),
			len(channels))
	}
	clear(s.row.Qualities)
	clear(s.row.Values)
	for channel, quality := range qualities {
		value := values[channel]
		if quality == schema.Absent {
			continue
		} else if channel >= len(channels) || channels[channel].IsComputed() {
			return fmt.Errorf("%w: the channel at index %d is computed, and takes no sample", ErrInvalidRow, channel)
		}
		if quality > schema.MaxQuality || quality == schema.Disputed {
			return fmt.Errorf("%w: quality %d of channel %q is unknown", ErrInvalidRow, quality, channels[channel].Name)
		}
		if quality.IsGood() && !(math.Abs(value.Float()) <= math.MaxFloat64) &&
			channels[channel].Kind == schema.Float {
			quality = schema.SensorFault
		}
		if !quality.HasValue() {
			value = 0
		}
		s.row.Qualities[channel], s.row.Values[channel] = quality, value
	}
	return nil
}

// storeRow spools s.row and gives it to the lanes. A spool error does not stop live data.
func (s *Sender) storeRow(now time.Duration, isCallerTime bool) error {
	s.updateReadiness(now)
	s.dispute.usesTimeline = s.dispute.usesTimeline || !isCallerTime
	s.recordDispute()
	isFuture, isRefused := s.timeline.isFuture(s.row.TimeMs, now), isCallerTime && s.precedesEarlierRun()
	isExpected := s.row.IsCorrection || !isFuture && s.isLateChange()
	s.markRefused(isFuture)
	s.row.AcceptedMs = s.findAcceptedTimes()
	s.row.IsBelowFloor = !s.row.Provisional && s.row.TimeMs <= s.getAsOfFloorMs()
	sample := latestSample{timeMs: s.row.TimeMs, index: s.spool.EndIndex(), writtenAt: now, isCallerTime: isCallerTime}
	if s.row.LeadMs = 0; s.timeline.mapped {
		sample.leadMs = s.timeline.getLeadMs(sample.timeMs, now, isCallerTime)
		s.row.LeadMs = sample.leadMs + 1
	}
	_, err := s.spool.Append(now, &s.row)
	for priority := range s.lanes {
		isRefused = s.addToLane(now, &s.lanes[priority], sample, isFuture) || isRefused
	}
	if !isRefused || isExpected {
		return err
	}
	s.counters.RefusedTimestampCount++
	cause := ErrTimestampBackward
	if isFuture {
		cause = ErrTimestampFuture
	} else if floorMs := s.getAsOfFloorMs(); sample.timeMs <= floorMs {
		cause = fmt.Errorf("rows were live up to %s before the site was restored, so this %w",
			formatTime(floorMs), cause)
	}
	return errors.Join(err, newRowWarning(sample.timeMs, cause))
}

// isLateChange reports whether each sample of s.row precedes its channel's latest one, which is held or disputes.
// Such a timestamp is right, and no warning is due.
func (s *Sender) isLateChange() bool {
	for channel, quality := range s.row.Qualities {
		latest := s.getLatest(channel)
		if quality != schema.Absent && (latest.quality <= schema.NoData || s.row.TimeMs > latest.timeMs) {
			return false
		}
	}
	return true
}

// isSupersededAt reports whether a sample at timeMs may become live after l.
func (l *latestSample) isSupersededAt(timeMs int64, isFuture bool) bool {
	return !isFuture && timeMs > l.timeMs
}

// markRefused lists the samples of s.row that history must tell from others with their timestamp.
// An exact repeat of a channel's latest sample is the same reading, unless a refused one lies between the two.
func (s *Sender) markRefused(isFuture bool) {
	row, current := &s.row, s.spool.Schema()
	row.Refused = row.Refused[:0]
	for channel, quality := range row.Qualities {
		latest := &s.lanes[current.Channels[channel].Priority].latest[current.LaneIndexes[channel]]
		if quality == schema.Absent || latest.isSupersededAt(row.TimeMs, isFuture) {
			continue
		}
		if row.IsCorrection || latest.refusedIndex != 0 || row.TimeMs != latest.timeMs || quality != latest.quality ||
			row.Values[channel] != latest.value {
			row.Refused = append(row.Refused, channel)
			latest.refusedIndex = cmp.Or(latest.refusedIndex, s.spool.EndIndex())
		}
	}
}

// findAcceptedTimes returns the spool.Row.AcceptedMs of s.row. Before the first mapping, latest times can still shift,
// and no live frame covers the row.
func (s *Sender) findAcceptedTimes() (timesMs [schema.PriorityCount]int64) {
	var hasTime [schema.PriorityCount]bool
	for _, channel := range s.row.Refused {
		priority, latestMs := s.spool.Schema().Channels[channel].Priority, s.getLatest(channel).timeMs
		if s.timeline.mapped && (!hasTime[priority] || latestMs < timesMs[priority]) {
			timesMs[priority], hasTime[priority] = latestMs, true
		}
	}
	return timesMs
}

// addToLane buffers the lane's samples of s.row that may become live, and reports whether any may not.
func (s *Sender) addToLane(now time.Duration, l *lane, sample latestSample, isFuture bool) (isRefused bool) {
	var qualities []schema.Quality
	var values []schema.Value
	var row activity
	isSampled, skip := false, schema.SkipNone
	for laneIndex, channel := range l.Indexes {
		sample.quality, sample.value = s.row.Qualities[channel], s.row.Values[channel]
		if sample.quality == schema.Absent {
			continue
		}
		isSampled = true
		s.counters.ReadingCount++
		if !l.latest[laneIndex].isSupersededAt(sample.timeMs, isFuture) {
			isRefused = true
			l.hasUnsentSample[laneIndex] = l.hasUnsentSample[laneIndex] || isFuture
			if _, isNewReading := slices.BinarySearch(s.row.Refused, channel); isNewReading {
				l.omissionEnds[laneIndex] = openOmissionEnd
			}
			continue
		}
		if previous := l.latest[laneIndex].getValue(); previous.Quality != schema.Absent &&
			l.Channels[laneIndex].IsEvent(previous, sample.getValue(), l.findGuards(laneIndex)) {
			row.eventCount++
		}
		l.latest[laneIndex] = sample
		if s.row.IsBelowFloor {
			isRefused, l.hasUnsentSample[laneIndex] = true, true
			continue
		}
		if l.hasUnsentSample[laneIndex] || l.omissionEnds[laneIndex] == openOmissionEnd {
			l.omissionEnds[laneIndex] = sample.index + 1
		}
		if l.hasUnsentSample[laneIndex] {
			l.hasUnsentSample[laneIndex], skip = false, schema.SkipInterruption
		}
		l.cost.measureSample(&row, laneIndex, sample.quality, sample.value)
		if l.isLive {
			if qualities == nil {
				qualities, values = l.buffer.AppendRow(sample.timeMs)
			}
			qualities[laneIndex], values[laneIndex] = sample.quality, sample.value
		}
	}
	if !isSampled {
		return false
	}
	if !l.isLive {
		l.skip = max(l.skip, skip)
	}
	claimed := rangeset.Range{Start: l.claimedEnd, End: sample.index + 1}
	l.claimedEnd = claimed.End
	if isRefused {
		l.refusedEnd = claimed.End
	}
	// The buffer ends with a live row, so that shore can order the refused rows after it without that row's backfill.
	if qualities != nil {
		l.buffer.claimRows(claimed, isRefused)
		l.inFlight.Add(l.buffer.spoolRows)
	}
	if qualities != nil && l.buffer.getRowCount() == 0 {
		s.handleFirstUnsentRow(now, l)
	}
	if qualities != nil {
		l.buffer.describeRow(rowInfo{
			writtenAt: now, leadMs: sample.leadMs, endIndex: claimed.End, activity: row, skip: skip,
			isTimeEstimated: s.spool.AreTimesDisputed(),
		})
	}
	if row.sampleCount > 0 {
		l.cost.addRow(now, row)
		if s.isReady {
			l.updateCostTrial(now, sample.index, sample.timeMs, row)
		}
		delayMs := max(s.timeline.getTimeMs(now)-sample.timeMs, 0)
		l.sourceDelay = time.Duration(min(delayMs, lan.MaxDuration.Milliseconds())) * time.Millisecond
	}
	return isRefused
}

// findGuards returns the guards of the channel at column. A decimated lane sends each sample that crosses one.
func (l *lane) findGuards(column int) []float64 {
	index, found := slices.BinarySearchFunc(l.overrides, column, func(override schema.Override, column int) int {
		return override.Channel - column
	})
	if !found {
		return nil
	}
	return l.overrides[index].Guards
}
