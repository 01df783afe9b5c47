package source

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/edge/deadletter"
	"twinsync.example/twinsync/internal/schema/record"
)

// rereadBeforeDeferredRecords reads one file, and adds the deferred records if there was none or their time is up.
func (s *mqttSession) rereadBeforeDeferredRecords() {
	if s.rereadDeadLetters(); !s.next.isReread || time.Since(s.deferredAt) > maxDeferral {
		s.addDeferredRecords()
	}
}

// rereadDeadLetters writes the readings of one file that other settings could not read.
func (s *mqttSession) rereadDeadLetters() {
	if s.deadLetters == nil {
		return
	}
	if s.rereadDecisionCount != s.decisionCount {
		s.rereadDecisionCount, s.hasPostponedLetters = s.decisionCount, false
		s.deadLetters.ResumePostponed()
	}
	if !s.deadLetters.HasOutdated() {
		return
	}
	messages, err := s.deadLetters.ReadOutdated()
	if s.next.isReread = err == nil; err != nil {
		s.scans.warn(deadLetterWarning, "cannot read a file of invalid messages", err)
		return
	}
	// The broker can repeat these messages, before or after them.
	s.scans.drain()
	s.scans.sink.StartSession()
	defer s.scans.sink.StartSession()
	var exact, estimated []record.Record
	isSeen, live, postponedCount := map[string]bool{}, slices.Clone(s.channels), 0
	for _, message := range messages {
		key := fmt.Sprintf("%s\x00%d\x00%s", message.Topic, message.ArrivalMs, message.Payload)
		if isSeen[key] {
			continue
		}
		isSeen[key] = true
		records, isValid := s.decodeDeadLetter(message)
		switch isUndecided := s.undoDecisions(live); {
		case !isValid || isUndecided:
			if s.next.remaining = append(s.next.remaining, message); isUndecided {
				s.next.isPostponed, s.hasPostponedLetters, postponedCount = true, true, postponedCount+1
			}
		case setArrivalTimes(records, message.ArrivalMs) && !message.IsClusterTime:
			estimated = append(estimated, records...)
		default:
			exact = append(exact, records...)
		}
	}
	s.writeRereadRecords(estimated, true)
	s.writeRereadRecords(exact, false)
	s.logger.Info("tried invalid messages with the new settings", "message_count", len(isSeen),
		"remaining_count", len(s.next.remaining), "postponed_count", postponedCount)
}

// decodeDeadLetter returns the samples of message that have a time, and that neither its first reading nor another
// copy of it has supplied.
func (a *mqttAdapter) decodeDeadLetter(message deadletter.Message) (records []record.Record, isValid bool) {
	records, err := a.decodePayload(a.rereadDecoders, mqtt.Message{
		Topic: message.Topic, Payload: message.Payload, IsTruncated: message.IsTruncated,
		Arrival: time.UnixMilli(message.ArrivalMs),
	})
	isValid = err == nil && (message.IsCopy || hasSamples(records))
	removeSamples(records, func(sample record.Sample) bool {
		if hasArrivalTime(sample) {
			return message.ArrivalMs == 0
		}
		_, isWritten := slices.BinarySearch(message.WrittenMs[a.channels[sample.Channel].Name], sample.Time.Ms)
		return message.IsCopy || isWritten
	})
	return records, isValid
}

// listSampleTimes returns a deadletter.Message.WrittenMs.
func (a *mqttAdapter) listSampleTimes(records []record.Record) map[string][]int64 {
	timesByName := map[string][]int64{}
	for _, r := range records {
		for _, sample := range r.Samples {
			name := a.channels[sample.Channel].Name
			timesByName[name] = append(timesByName[name], sample.Time.Ms)
		}
	}
	for _, timesMs := range timesByName {
		slices.Sort(timesMs)
	}
	return timesByName
}

// undoDecisions restores the origins and source units in live, because only live messages may set them. It reports
// whether a dead letter has set one that the settings do not state either.
func (s *mqttSession) undoDecisions(live []record.Channel) (isUndecided bool) {
	if s.decisionCount == s.rereadDecisionCount {
		return false
	}
	s.decisionCount = s.rereadDecisionCount
	for index := range live {
		channel := &s.channels[index]
		isUndecided = isUndecided || channel.SourceUnit != live[index].SourceUnit ||
			slices.ContainsFunc(channel.Origins[len(live[index].Origins):], func(origin record.Origin) bool {
				return !s.isStatedOrigin(index, origin)
			})
		channel.Origins, channel.SourceUnit = live[index].Origins, live[index].SourceUnit
	}
	return isUndecided
}

// isStatedOrigin reports whether the settings allow the channel no other origin of that kind.
func (a *mqttAdapter) isStatedOrigin(channelIndex int, origin record.Origin) bool {
	if origin.Key == record.TopicKey {
		return a.topics[channelIndex] != "" || !strings.ContainsAny(a.settings.Topic, "+#")
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(a.settings.Filter)), func(expected string) bool {
		return strings.EqualFold(origin.Text, expected)
	})
}

// setArrivalTimes gives arrivalMs to the samples that have no time, and reports whether there are any.
func setArrivalTimes(records []record.Record, arrivalMs int64) (hasSet bool) {
	for _, r := range records {
		for index, sample := range r.Samples {
			if hasArrivalTime(sample) {
				r.Samples[index].Time, hasSet = record.Time{Kind: record.UnixTime, Ms: arrivalMs}, true
			}
		}
	}
	return hasSet
}

func (s *mqttSession) writeRereadRecords(records []record.Record, isEstimated bool) {
	s.scans.estimatesPeerTimes = isEstimated
	s.scans.addRecords(records)
	s.scans.drain()
	s.scans.estimatesPeerTimes = false
}
