package source

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/edge/deadletter"
	"twinsync.example/twinsync/internal/schema/record"
)

// These are in the data directory.
const originsName, deadLetterDirectoryName = "mqtt-origins.json", "dead-letters"

// savedOrigins keeps a restart from moving a channel to another topic or machine.
type savedOrigins struct {
	Filter map[string]string `json:"filter"`
	// Channels is keyed by getOriginKey.
	Channels map[string][]record.Origin `json:"channels"`
}

// getPersistentClientID includes the topic filter, because a session keeps its earlier subscriptions.
func (a *mqttAdapter) getPersistentClientID() string {
	return cmp.Or(a.settings.ClientID, fmt.Sprintf("twinsync%.7x", sha256.Sum256([]byte(a.deviceID+a.settings.Topic))))
}

func (a *mqttAdapter) getOriginKey(index int) string {
	return fmt.Sprintf("%s\n%s\n%s", a.channels[index].Name, a.topics[index], a.channels[index].Address)
}

// openState reads the data directory in the first session, which follows the last commit before a reload.
func (a *mqttAdapter) openState(writer *rowWriter) {
	if a.deadLetters != nil || a.directory == "" {
		return
	}
	var saved savedOrigins
	text, err := os.ReadFile(filepath.Join(a.directory, originsName))
	if err == nil {
		err = json.Unmarshal(text, &saved)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	settings := xxhash.New()
	fmt.Fprintf(settings, "%#v %s", a.settings.Format, a.settings.Topic)
	for index := range a.channels {
		channel := &a.channels[index]
		fmt.Fprint(settings, a.getOriginKey(index), channel.FormatConversion())
		// Another filter may select another machine.
		channel.Origins = slices.DeleteFunc(saved.Channels[a.getOriginKey(index)], func(origin record.Origin) bool {
			return origin.Key != record.TopicKey && !maps.Equal(saved.Filter, a.settings.Filter)
		})
		if len(channel.Origins) > 0 && !mqtt.MatchesFilter(a.settings.Topic, channel.Origins[0].Text) {
			channel.Origins = nil
		}
	}
	var openErr error
	a.deadLetters, openErr = deadletter.Open(filepath.Join(a.directory, deadLetterDirectoryName), settings.Sum64())
	if err = errors.Join(err, openErr); err != nil {
		writer.warn(deadLetterWarning, "cannot read "+originsName+" or "+deadLetterDirectoryName, err)
	}
}

func (a *mqttAdapter) encodeOrigins() []byte {
	saved := savedOrigins{Filter: a.settings.Filter, Channels: map[string][]record.Origin{}}
	for index := range a.channels {
		saved.Channels[a.getOriginKey(index)] = a.channels[index].Origins
	}
	text, _ := json.Marshal(saved) // It has only strings.
	return text
}

// storeCommit runs beside the session, which meanwhile does not use deadLetters.
func (a *mqttAdapter) storeCommit(c *commit) (err error) {
	if c.origins != nil {
		err = atomicfile.Write(filepath.Join(a.directory, originsName), c.origins)
	}
	if c.isReread && c.err == nil {
		err = errors.Join(err, a.deadLetters.ReplaceOutdated(c.remaining))
	}
	deletedCount, appendErr := a.deadLetters.Append(c.rejected)
	if deletedCount > 0 {
		err = errors.Join(err, fmt.Errorf("deleted the oldest messages to keep %d MiB", deadletter.MaxBytes>>20))
	}
	return errors.Join(err, appendErr)
}

// rereadDeadLetters writes the readings of one file that other settings could not read.
func (s *mqttSession) rereadDeadLetters() {
	if s.deadLetters == nil || s.next.isReread || !s.deadLetters.HasOutdated() {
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
	var readable []record.Record
	isSeen := map[string]bool{}
	for _, message := range messages {
		key := fmt.Sprintf("%s\x00%d\x00%s", message.Topic, message.ArrivalMs, message.Payload)
		if isSeen[key] {
			continue
		}
		isSeen[key] = true
		records, err := s.decodePayload(s.rereadDecoders, mqtt.Message{
			Topic: message.Topic, Payload: message.Payload, IsTruncated: message.IsTruncated,
			Arrival: time.UnixMilli(message.ArrivalMs),
		})
		if err != nil || !message.IsCopy && !hasSamples(records) {
			s.next.remaining = append(s.next.remaining, message)
			continue
		}
		removeSamples(records, func(sample record.Sample) bool {
			return hasArrivalTime(sample) && message.ArrivalMs == 0 || !hasArrivalTime(sample) && message.IsCopy
		})
		for _, r := range records {
			for index, sample := range r.Samples {
				if hasArrivalTime(sample) {
					r.Samples[index].Time = record.Time{Kind: record.UnixTime, Ms: message.ArrivalMs}
				}
			}
		}
		readable = append(readable, records...)
	}
	s.scans.addRecords(readable)
	s.scans.drain()
	s.logger.Info("tried invalid messages with the new settings", "message_count", len(isSeen),
		"remaining_count", len(s.next.remaining))
}
