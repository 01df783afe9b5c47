package source

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"net/url"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/edge/deadletter"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/record"
)

const (
	// maxMessageDelay is the longest wait after which the time of arrival is still taken as a message's time.
	maxMessageDelay = time.Second
	// maxRetainedGap is the longest time since a topic's previous message within which a different message
	// with the retain flag counts as new. It must have been published during that time.
	maxRetainedGap = 2 * time.Second
	// maxTopicCount bounds the memory for topics.
	maxTopicCount = 1 << 16
)

// topicDecoders is keyed by the channels' topic column. The key "" takes every topic.
type topicDecoders map[string]*record.Decoder

// mqttAdapter turns each message into records.
type mqttAdapter struct {
	*Source
	settings config.Source
	broker   mqtt.Broker
	// dataDirectory is the device's, also for a probe.
	dataDirectory string
	// topics holds each channel's topic column.
	topics []string
	// Each sequence of messages has its own decoders, because a local time is read by those before it.
	persistentDecoders, cleanDecoders, rereadDecoders topicDecoders
	hasPersistentSession                              bool
	binding                                           idBinding
	// firstDeviceID is the deviceID before the deployment's authority was replaced, or empty.
	firstDeviceID string
	// savedTopic is the filter that the persistent session has subscribed to, or empty if that is unknown.
	savedTopic string
	// deadLetters is nil without a data directory.
	deadLetters *deadletter.Store
	// rereadDecisionCount is the decisionCount with which dead letters were last read.
	rereadDecisionCount int
	hasPostponedLetters bool
	// lastHashes holds those of each topic's last and last retained payload in the persistent connection.
	lastHashes map[string][2]uint64
	// retained holds the last message of each topic that has had the retain flag.
	retained map[string]retainedMessage
	seed     maphash.Seed
	// stalledAt is zero unless the last session has ended with a timeout.
	stalledAt time.Time
	// hasLiveSample says by channel whether the clean connection of this session has delivered a fresh sample, and
	// hasQoS0 whether its last message in the persistent connection had QoS 0, which a broker need not queue.
	hasLiveSample, hasQoS0 []bool
	// outdated is keyed by the channel's name.
	outdated map[string]outdatedSample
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
		Source: s, settings: options.Settings, lastHashes: map[string][2]uint64{},
		persistentDecoders: topicDecoders{}, cleanDecoders: topicDecoders{}, rereadDecoders: topicDecoders{},
		broker:   mqtt.Broker{Address: address.Host, Username: options.Settings.Username, Password: password},
		retained: map[string]retainedMessage{}, outdated: map[string]outdatedSample{},
		seed: maphash.MakeSeed(), dataDirectory: options.DataDirectory,
		hasLiveSample: make([]bool, len(options.Channels)), hasQoS0: make([]bool, len(options.Channels)),
	}
	selections := map[string][]int{}
	for index := range options.Channels {
		row := &options.Channels[index]
		topic := row.GetField("topic")
		if strings.ContainsAny(topic, "+#") {
			return nil, row.NewError("topic", fmt.Errorf("%q has a wildcard; only source.topic can", topic))
		}
		selections[topic], a.topics = append(selections[topic], index), append(a.topics, topic)
	}
	for topic, selection := range selections {
		for _, decoders := range []topicDecoders{a.persistentDecoders, a.cleanDecoders, a.rereadDecoders} {
			if decoders[topic], err = s.newDecoder(a.settings.Format, selection); err != nil {
				return nil, err
			}
		}
	}
	if address.Scheme == config.SchemeMQTTTLS {
		a.broker.TLS, err = mqtt.LoadTLSConfig(a.settings.ServerCertificate, a.settings.ClientCertificate, "")
	}
	return a, err
}

func hasArrivalTime(sample record.Sample) bool { return sample.Time.Kind == record.ArrivalTime }

func hasSamples(records []record.Record) bool {
	return slices.ContainsFunc(records, func(r record.Record) bool { return len(r.Samples) > 0 })
}

func removeSamples(records []record.Record, isRemoved func(record.Sample) bool) (hasRemoved bool) {
	for index, r := range records {
		records[index].Samples = slices.DeleteFunc(r.Samples, isRemoved)
		hasRemoved = hasRemoved || len(records[index].Samples) < len(r.Samples)
	}
	return hasRemoved
}

// decodePayload returns the valid records, and the error of the first other one.
func (a *mqttAdapter) decodePayload(byTopic topicDecoders, message mqtt.Message) (records []record.Record, err error) {
	decoders := slices.DeleteFunc([]*record.Decoder{byTopic[message.Topic], byTopic[""]},
		func(d *record.Decoder) bool { return d == nil })
	switch {
	case len(decoders) == 0 || !mqtt.MatchesFilter(a.settings.Topic, message.Topic):
		if a.probe != nil { // The log is spared, because a filter may cover many topics of other devices.
			a.probe.addIgnored(fmt.Sprintf("topic %.80q", message.Topic))
		}
		return nil, nil
	case message.IsTruncated:
		return nil, errors.New("the message has more than 1 MiB")
	}
	isBare := !strings.ContainsAny(strings.TrimSpace(string(message.Payload)), "{[\r\n")
	for position, decoder := range decoders {
		isOwnTopic := position == 0 && (byTopic[message.Topic] != nil || message.Topic == a.settings.Topic)
		if position == 0 || !isBare {
			records = append(records,
				decoder.DecodeMessage(message.Topic, message.Payload, message.Arrival, isOwnTopic)...)
		}
	}
	for _, r := range records {
		if !errors.Is(r.Err, record.ErrNoChannel) || !hasSamples(records) {
			err = cmp.Or(err, r.Err)
		}
	}
	return records, err
}

func (a *mqttAdapter) rejectMessage(message mqtt.Message, err error, isCopy bool, w *rowWriter) *deadletter.Message {
	if !isCopy {
		w.sink.AddSourceLosses(1)
		w.warn(recordWarning, "setting an invalid message aside", err, "topic", message.Topic)
	}
	if a.probe != nil {
		a.probe.SkippedCount++
	}
	if a.deadLetters == nil {
		return nil
	}
	return &deadletter.Message{
		Topic: message.Topic, Payload: message.Payload, IsTruncated: message.IsTruncated, IsCopy: isCopy,
		Error: fmt.Sprintf("%.100s", err),
	}
}

// decodePersistentMessage returns the samples that have a timestamp.
func (a *mqttAdapter) decodePersistentMessage(
	message mqtt.Message, _ string, writer *rowWriter,
) ([]record.Record, *deadletter.Message) {
	// A broker sends a retained message also if it has queued it.
	hash, hashes := maphash.Bytes(a.seed, message.Payload), a.lastHashes[message.Topic]
	if slices.Contains(hashes[:], hash) {
		return nil, nil
	} else if len(a.lastHashes) >= maxTopicCount {
		clear(a.lastHashes)
	}
	if hashes[0] = hash; message.IsRetained {
		hashes[1] = hash
	}
	a.lastHashes[message.Topic] = hashes
	records, err := a.decodePayload(a.persistentDecoders, message)
	a.noteQoS(records, message.PacketID == 0)
	if lacksTime := a.skipUntimedSamples(records, true, writer); lacksTime && a.settings.RequiresTime() {
		err = cmp.Or(err, errors.New("the message has no timestamp; add arrival to source.mapping.time"))
	} else if lacksTime && a.binding == boundID {
		err = cmp.Or(err, errors.New("the message has no timestamp, and the broker allows only one connection; "+
			"set source.time_format to arrival"))
	}
	if err != nil {
		rejected := a.rejectMessage(message, err, false, writer)
		if rejected != nil {
			rejected.WrittenMs = a.listSampleTimes(records)
		}
		return records, rejected
	}
	return records, nil
}

// decodeCleanMessage returns the samples that no persistent session delivers, unless their age is unknown.
func (a *mqttAdapter) decodeCleanMessage(
	message mqtt.Message, version string, writer *rowWriter,
) (records []record.Record, rejected *deadletter.Message) {
	records, err := a.decodePayload(a.cleanDecoders, message)
	isUnread := err != nil && !hasSamples(records)
	mayBeOld := (isUnread || hasSamples(records)) && a.mayBeRetained(message, version)
	isFresh := !mayBeOld && message.Delay <= maxMessageDelay
	if err != nil && (!a.hasPersistentSession || isUnread && isFresh) {
		rejected = a.rejectMessage(message, err, a.hasPersistentSession, writer)
		if rejected != nil && isUnread && isFresh {
			rejected.IsClusterTime = writer.sink.HasClusterTime()
			arrival := writer.sink.Now().Add(-time.Since(message.Arrival))
			rejected.ArrivalMs = writer.sink.GetTimestampMs(arrival.UnixMilli())
		}
	}
	if a.hasPersistentSession {
		removeSamples(records, func(sample record.Sample) bool { return !hasArrivalTime(sample) })
	}
	switch {
	case isFresh:
		a.noteLiveSamples(records)
	case !a.skipUntimedSamples(records, false, writer):
	case message.Delay > maxMessageDelay:
		writer.sink.AddSourceLosses(1)
		writer.warn(delayWarning,
			"skipping messages without a timestamp that were delayed on their way from the broker",
			nil, "topic", message.Topic, "max_delay", message.Delay.String())
	default:
		writer.warn(retainedWarning, "skipping a retained message without a timestamp, because its age is unknown; "+
			"set source.retained to live if no bridge forwards this topic", nil, "topic", message.Topic)
	}
	return records, rejected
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

// resetTopics keeps the stored messages of sessions in quick succession from looking like a publisher's.
func (a *mqttAdapter) resetTopics() {
	clear(a.lastHashes)
	clear(a.hasLiveSample)
	for topic := range a.retained {
		a.retained[topic] = retainedMessage{}
	}
}
