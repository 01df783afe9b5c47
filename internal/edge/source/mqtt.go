package source

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/maphash"
	"net/url"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/record"
)

const (
	mqttKeepAlive    = 5 * time.Second
	mqttPingInterval = 250 * time.Millisecond
	maxMessageSize   = 1 << 20
	// maxMessageDelay is the longest wait after which the time of arrival is still taken as a message's time.
	maxMessageDelay = time.Second
	// maxRetainedGap is the longest time since a topic's previous message within which a different message
	// with the retain flag counts as new. It must have been published during that time.
	maxRetainedGap = 2 * time.Second
	// maxTopicCount bounds the memory for topics.
	maxTopicCount = 1 << 16
)

// mqttAdapter turns each message into records.
type mqttAdapter struct {
	settings config.Source
	broker   mqtt.Broker
	// decoders is keyed by the channels' topic column. The key "" takes every topic.
	decoders map[string]*record.Decoder
	// retained holds the last message of each topic that has had the retain flag.
	retained map[string]retainedMessage
	seed     maphash.Seed
	// stalledAt is zero unless the last session has ended with a timeout.
	stalledAt time.Time
}

type retainedMessage struct {
	hash    uint64
	arrival time.Time
	// runLength counts it and the messages before it that were at most maxRetainedGap apart, within one session.
	runLength int
}

func newMQTTAdapter(s *Source, options Options, address *url.URL) (*mqttAdapter, error) {
	password, err := readPassword(options.Settings)
	if err != nil {
		return nil, err
	}
	a := &mqttAdapter{
		settings: options.Settings,
		decoders: map[string]*record.Decoder{},
		broker:   mqtt.Broker{Address: address.Host, Username: options.Settings.Username, Password: password},
		retained: map[string]retainedMessage{},
		seed:     maphash.MakeSeed(),
	}
	selections := map[string][]int{}
	for index := range options.Channels {
		row := &options.Channels[index]
		topic := row.GetField("topic")
		if strings.ContainsAny(topic, "+#") {
			return nil, row.NewError("topic", fmt.Errorf("%q has a wildcard; only source.topic can", topic))
		}
		selections[topic] = append(selections[topic], index)
	}
	for topic, selection := range selections {
		if a.decoders[topic], err = s.newDecoder(a.settings.Format, selection); err != nil {
			return nil, err
		}
	}
	if address.Scheme == config.SchemeMQTTTLS {
		if a.broker.TLS, err = mqtt.LoadTLSConfig(options.Settings.ServerCertificate); err != nil {
			return nil, fmt.Errorf("source.server_certificate: %w", err)
		}
	}
	return a, nil
}

// inheritMachines keeps a reload from moving a channel to another machine that publishes on its topic.
func (s *Source) inheritMachines(previous *Source) {
	a, _ := s.adapter.(*mqttAdapter)
	earlier, _ := previous.adapter.(*mqttAdapter)
	if a == nil || earlier == nil || a.settings.URL != earlier.settings.URL ||
		a.settings.Topic != earlier.settings.Topic {
		return
	}
	for topic, decoder := range a.decoders {
		if earlier.decoders[topic] != nil {
			decoder.CopyChannelState(earlier.decoders[topic])
		}
	}
}

// runSession starts a clean session: a message that the broker queued during an outage would get its
// time of arrival, and look fresh.
func (a *mqttAdapter) runSession(ctx context.Context, writer *rowWriter) (err error) {
	defer func() {
		if a.stalledAt = (time.Time{}); mqtt.IsTimeout(err) {
			a.stalledAt = time.Now().Add(-mqttKeepAlive)
		}
	}()
	options := mqtt.Options{
		ClientID:        "twinsync" + rand.Text()[:15], // A broker need not accept more than 23 characters.
		KeepAlive:       mqttKeepAlive,
		PingInterval:    mqttPingInterval,
		StallThreshold:  maxMessageDelay,
		StalledAt:       a.stalledAt,
		Timeout:         a.settings.Timeout,
		Filters:         []string{a.settings.Topic},
		MaxMessageSize:  maxMessageSize,
		KeepsRetainFlag: a.settings.Retained != config.RetainedLive,
	}
	// With QoS 1 a message can wait behind the broker's window of unacknowledged ones, which no ping measures.
	if a.settings.TimeField != "" {
		options.QoS = 1
	}
	client, err := a.broker.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer client.Close()
	a.resetRetainedRuns()
	writer.reportConnected("mqtt_version", client.Version)
	scans := newScanWriter(writer, 0)
	defer scans.drain()
	for {
		var records []record.Record
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(scans.getTimeout()):
		case message := <-client.Messages:
			records = a.decodeMessage(message, client.Version, writer)
		case <-client.Context.Done():
			if len(client.Messages) == 0 {
				return context.Cause(client.Context)
			}
		}
		for range len(client.Messages) {
			records = append(records, a.decodeMessage(<-client.Messages, client.Version, writer)...)
		}
		if scans.addRecords(records); scans.writeScans() != nil {
			return writer.sinkError
		}
	}
}

// decodeMessage leaves out the samples that have no time and an unknown age.
func (a *mqttAdapter) decodeMessage(message mqtt.Message, version string, writer *rowWriter) []record.Record {
	decoders := slices.DeleteFunc([]*record.Decoder{a.decoders[message.Topic], a.decoders[""]},
		func(d *record.Decoder) bool { return d == nil })
	switch {
	case len(decoders) == 0:
		writer.reportIgnoredTopic(message.Topic)
		return nil
	case message.IsTruncated:
		writer.warn(recordWarning, "skipping a message of more than 1 MiB", nil, "topic", message.Topic)
		return nil
	}
	var records []record.Record
	for position, decoder := range decoders {
		isOwnTopic := position == 0 && (a.decoders[message.Topic] != nil || message.Topic == a.settings.Topic)
		records = append(records, decoder.DecodeMessage(message.Topic, message.Payload, message.Arrival, isOwnTopic)...)
	}
	hasArrivalTime := func(sample record.Sample) bool { return sample.Time.Kind == record.ArrivalTime }
	hasSamples := slices.ContainsFunc(records, func(r record.Record) bool { return len(r.Samples) > 0 })
	mayBeOld := hasSamples && a.mayBeRetained(message, version)
	for index := range records {
		r := &records[index]
		switch {
		case r.Err != nil && (!hasSamples || len(decoders) == 1):
			writer.warn(recordWarning, "skipping a message", r.Err)
			continue
		case !slices.ContainsFunc(r.Samples, hasArrivalTime):
			continue
		case message.Delay > maxMessageDelay:
			writer.warn(delayWarning,
				"skipping messages without a timestamp that were delayed on their way from the broker",
				nil, "topic", message.Topic, "max_delay", message.Delay.String())
		case mayBeOld:
			writer.warn(retainedWarning,
				"skipping a retained message without a timestamp, because its age is unknown; "+
					"set source.retained to live if no bridge forwards this topic", nil, "topic", message.Topic)
		default:
			continue
		}
		r.Samples = slices.DeleteFunc(r.Samples, hasArrivalTime)
	}
	return records
}

// mayBeRetained reports whether message can be a stored one of any age. A broker sends those after a
// subscription, and a bridge forwards them like new messages whenever it connects.
func (a *mqttAdapter) mayBeRetained(message mqtt.Message, version string) bool {
	if a.settings.Retained == config.RetainedLive {
		return message.IsRetained // The subscription has not asked to keep the flag of live messages.
	}
	previous, isRetainedTopic := a.retained[message.Topic]
	// MQTT 3.1.1 clears the flag of every message that it forwards live.
	if !message.IsRetained && (version != "3.1.1" || !isRetainedTopic) {
		return false
	}
	current := retainedMessage{hash: maphash.Bytes(a.seed, message.Payload), arrival: message.Arrival}
	if message.Arrival.Sub(previous.arrival) <= maxRetainedGap {
		current.runLength = previous.runLength
	}
	current.runLength++
	if len(a.retained) >= maxTopicCount {
		clear(a.retained)
	}
	a.retained[message.Topic] = current
	// One stored message can come twice: after the subscription, and from a bridge.
	return current.runLength == 1 || current.runLength == 2 && current.hash == previous.hash
}

// resetRetainedRuns keeps the stored messages of sessions in quick succession from looking like a publisher's.
func (a *mqttAdapter) resetRetainedRuns() {
	for topic := range a.retained {
		a.retained[topic] = retainedMessage{}
	}
}

// reportIgnoredTopic only tells a probe, because a filter may cover many topics of other devices.
func (w *rowWriter) reportIgnoredTopic(topic string) {
	if w.probe != nil {
		w.probe.addIgnored(fmt.Sprintf("topic %.80q", topic))
	}
}
