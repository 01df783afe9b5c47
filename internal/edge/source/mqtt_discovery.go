package source

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// These limit the payloads that DiscoverMQTT keeps of one topic and of all.
const maxTopicSampleSize, maxSampleSize = 1 << 20, 8 << 20

// TopicTag is a reading on Topic. Address is empty if the topic has a single value without a name.
type TopicTag struct {
	record.Tag
	Topic string
	// Identities holds the values that each field which can name a machine has had beside the reading.
	Identities map[string][]string
}

// DiscoverMQTT listens with a clean session until ctx ends. It returns the completed mapping of settings, and the
// readings that it finds with that, in the order of their topics. It logs what else may matter.
func DiscoverMQTT(ctx context.Context, settings config.Source, logger *slog.Logger) (table.Mapping, []TopicTag, error) {
	s, err := New(Options{Settings: settings, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, nil, err
	}
	client, err := s.adapter.(*mqttAdapter).connectProbe(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer client.Close()
	payloadsByTopic := map[string][]byte{}
	for size := 0; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-client.Context.Done():
			return nil, nil, context.Cause(client.Context)
		case message := <-client.Messages:
			// Each topic's first payload has priority.
			earlier := payloadsByTopic[message.Topic]
			if len(earlier) < maxTopicSampleSize && size < maxSampleSize/2 || earlier == nil && size < maxSampleSize {
				payloadsByTopic[message.Topic] = append(append(earlier, bytes.Trim(message.Payload, "\x00")...), '\n')
				size += len(message.Topic) + len(message.Payload)
			}
		}
	}
	topics := slices.Sorted(maps.Keys(payloadsByTopic))
	var all []byte
	for _, topic := range topics {
		if payloads := payloadsByTopic[topic]; bytes.IndexAny(bytes.TrimSpace(payloads), "{[") == 0 {
			all = append(all, payloads...)
		}
	}
	settings.Mapping, err = record.ProposeMapping(bytes.NewReader(all), settings.Topic, settings.Format)
	if err != nil {
		return nil, nil, err
	}
	texts, times := record.ListUnreadFields(bytes.NewReader(all), settings.Format)
	if times != nil {
		logger.Warn("further fields hold a time; if one is that of the readings, put it in mapping.time",
			"fields", times, "chosen", settings.Mapping[table.RoleTime])
	}
	var tags []TopicTag
	for _, topic := range topics {
		payloads := payloadsByTopic[topic]
		found, topicErr := record.DiscoverTags(bytes.NewReader(payloads), topic, settings.Format)
		if topicErr != nil && record.HasBareValue(payloads, settings.Format) {
			found = []record.Tag{{}}
			if !bytes.HasPrefix(payloads, []byte("{")) && settings.TimeField == "" && settings.RequiresTime() {
				settings.Mapping.Add(table.RoleTime, table.TimeArrival)
			}
		}
		for index, identities := range record.ListIdentities(payloads, settings.Format, found) {
			if identities[found[index].Address] == nil { // Otherwise it is a column id that names the machine.
				tags = append(tags, TopicTag{found[index], topic, identities})
			}
		}
		if err = cmp.Or(err, topicErr); found == nil {
			texts = append(texts, topic)
		}
	}
	if texts != nil {
		logger.Warn("leaving out the fields and topics without a number; to read a text, add a channel with states",
			"count", len(texts), "names", texts[:min(len(texts), maxIgnoredCount)])
	}
	if tags == nil {
		return nil, nil, cmp.Or(err, fmt.Errorf("no message has arrived on the topic %q", settings.Topic))
	}
	return settings.Mapping, tags, nil
}
