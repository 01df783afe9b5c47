package source

import (
	"reflect"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
)

// backwardValue is an item's current value, whose timestamp precedes the item's previous sample. That happens when a
// server dates a bad status by its own clock while readings are in transit, and when a source's clock steps back.
type backwardValue struct {
	record.Reading
	// publishMs is the response that had it. By settledMs, every change up to publishMs would have arrived.
	publishMs, settledMs int64
	// isRestored means that it has ended a bad status without a new timestamp, and isNewNumber also that it differs
	// from the last good value.
	isRestored, isNewNumber bool
}

// addBackwardSample gives c to history alone. Nothing is held until a change is in order again, or the value has
// settled.
func (s *subscriptionState) addBackwardSample(c change, publishMs int64) {
	sample := c.Sample
	settledMs := publishMs + (publishMs - sample.Time.Ms) + assembler.MaxMargin.Milliseconds()
	s.items[sample.Channel].backward = &backwardValue{
		Reading: sample.Reading, publishMs: publishMs, settledMs: settledMs,
	}
	c.isBackward = true
	s.changes = append(s.changes, c)
	s.writer.warn(clockWarning, "a source timestamp precedes its channel's previous sample; "+slowClockAdvice, nil,
		"channel", s.writer.channels[sample.Channel].Name,
		"delay", (time.Duration(publishMs-sample.Time.Ms) * time.Millisecond).String())
}

// noteGoodValue takes each notification. A new number can contradict what an earlier session has held.
func (s *subscriptionState) noteGoodValue(c *change, value *ua.DataValue, times publishTimes) {
	item := &s.items[c.Channel]
	if !hasGoodStatus(value) {
		return
	}
	if item.lastGood == nil || !reflect.DeepEqual(item.lastGood.Value, value.Value) {
		c.sourceMs = times.convertTime(getTimestamp(value))
		c.isBeforeSession = c.sourceMs <= s.scans.startMs && times.publishMs-c.sourceMs < maxBacklogMs &&
			!s.replacesOldTimes && !s.trustsSourceTime &&
			(item.lastGood == nil || getTimestamp(value).After(getTimestamp(item.lastGood)))
	}
	item.lastGood = value
}

// deferRestoredValue gives reading no sample until a backlog would have continued. That lags by at most the duration
// of the failure.
func (i *monitoredItem) deferRestoredValue(reading record.Reading, isNewNumber bool, times publishTimes) {
	waitMs := min(times.publishMs-i.failedMs+max(i.lateMs, 0), maxLatenessMs) + assembler.MaxMargin.Milliseconds()
	i.backward = &backwardValue{
		Reading: reading, publishMs: times.publishMs, settledMs: times.publishMs + waitMs, isRestored: true,
		isNewNumber: isNewNumber,
	}
}

// settleSupersededValue makes a change of a restored value that next ends before it has settled, unless next continues
// a backlog. A repeated number that has lasted only briefly can be a server's cache before its first poll.
func (s *subscriptionState) settleSupersededValue(channelIndex int, next *ua.DataValue, times publishTimes) {
	item, timestamp := &s.items[channelIndex], getTimestamp(next)
	restored := item.backward
	if restored == nil || !restored.isRestored || item.latest == nil ||
		!restored.isNewNumber && times.publishMs-restored.publishMs <= assembler.MaxMargin.Milliseconds() {
		return
	}
	if timestamp.Equal(getTimestamp(item.latest)) ||
		!hasGoodStatus(next) && (timestamp.IsZero() || times.convertTime(timestamp) >= restored.publishMs) {
		s.settleBackwardValue(channelIndex)
	}
}

// settleBackwardValues makes a change of each backward value that the source still had when the server published it.
func (s *subscriptionState) settleBackwardValues() {
	for index := range s.items {
		if item := &s.items[index]; item.backward != nil && s.publishMs >= item.backward.settledMs {
			s.settleBackwardValue(index)
		}
	}
}

func (s *subscriptionState) settleBackwardValue(channelIndex int) {
	item := &s.items[channelIndex]
	item.lastMs = max(item.backward.publishMs, item.lastMs+1)
	s.changes = append(s.changes, change{
		uncertaintyMs: assembler.Never, isHeld: true,
		// A cyclic channel is never held, so the value only ends the status before it.
		isInitial: s.writer.getMode(channelIndex) == schema.ModeCyclic,
		Sample: record.Sample{
			Channel: channelIndex, Reading: item.backward.Reading, Time: record.Time{Ms: item.lastMs},
		},
	})
	item.backward = nil
}
