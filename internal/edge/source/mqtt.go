package source

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/eclipse/paho.golang/paho"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
)

const mqttKeepAliveSeconds = 5

// mqttAdapter turns each JSON message into one row.
type mqttAdapter struct {
	settings config.Source
	broker   mqtt.Broker
	// mappers is keyed by the channels' topic column. The key "" takes every topic.
	mappers map[string]*recordMapper
}

func newMQTTAdapter(options Options, address *url.URL) (*mqttAdapter, error) {
	password, err := readPassword(options.Settings)
	if err != nil {
		return nil, err
	}
	a := &mqttAdapter{settings: options.Settings, mappers: map[string]*recordMapper{}}
	a.broker = mqtt.Broker{Address: address.Host, Username: options.Settings.Username, Password: password}
	for index := range options.Channels {
		row := &options.Channels[index]
		topic := row.GetField("topic")
		if strings.ContainsAny(topic, "+#") {
			return nil, row.NewError("topic", fmt.Errorf("%q has a wildcard; only source.topic can", topic))
		}
		if a.mappers[topic] == nil {
			a.mappers[topic] = &recordMapper{}
		}
		if err := a.mappers[topic].addChannel(row, index, getAddress(row)); err != nil {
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

func (a *mqttAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	messages := make(chan *paho.Publish)
	client, err := a.connect(ctx, paho.ClientConfig{PacketTimeout: a.settings.Timeout, OnPublishReceived: mqtt.ForwardMessages(ctx, messages)}, cancel)
	if err != nil {
		return err
	}
	defer func() {
		cancel(nil)
		_ = client.Disconnect(&paho.Disconnect{})
	}()
	subscription := &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: a.settings.Topic, QoS: 1}}}
	if _, err := client.Subscribe(ctx, subscription); err != nil {
		return fmt.Errorf("subscribe to %q: %w", a.settings.Topic, err)
	}
	writer.reportConnected()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case message := <-messages:
			if err := a.writeMessage(message, writer); err != nil {
				return err
			}
		}
	}
}

// connect starts a clean session: a message that the broker queued during an outage would get
// its time of arrival, and look fresh.
func (a *mqttAdapter) connect(ctx context.Context, clientConfig paho.ClientConfig, fail func(error)) (_ *paho.Client, err error) {
	ctx, cancel := context.WithTimeout(ctx, a.settings.Timeout)
	defer cancel()
	if clientConfig.Conn, err = a.broker.Dial(ctx); err != nil {
		return nil, err
	}
	return a.broker.Connect(ctx, clientConfig, paho.Connect{
		// A broker need not accept more than 23 characters.
		ClientID: "twinsync" + rand.Text()[:15], KeepAlive: mqttKeepAliveSeconds,
		Properties: &paho.ConnectProperties{MaximumPacketSize: new(uint32(table.MaxRowSize)), ReceiveMaximum: new(uint16(1024)), RequestProblemInfo: true},
	}, fail)
}

func (a *mqttAdapter) writeMessage(message *paho.Publish, writer *rowWriter) error {
	anyTopic, thisTopic := a.mappers[""], a.mappers[message.Topic]
	if anyTopic == nil && thisTopic == nil {
		return nil
	}
	r, err := parseJSONRecord(message.Payload, a.settings.TimeField)
	if err == nil && message.Retain && r.timeMs == 0 {
		return nil // A retained message without a timestamp has an unknown age.
	}
	hasMatch := err == nil && anyTopic != nil && anyTopic.setReadings(r, writer)
	if err == nil && thisTopic != nil {
		// A payload that is one scalar belongs to the topic's only channel.
		if len(r.names) == 1 && r.names[0] == "" && len(thisTopic.addresses) == 1 {
			r.names = thisTopic.addresses
		}
		hasMatch = thisTopic.setReadings(r, writer) || hasMatch
	}
	if !hasMatch {
		writer.warn(recordWarning, "skipping a message", cmp.Or(err, errors.New("no field is the address of a channel")), "topic", message.Topic)
		return nil
	}
	return writer.writeRecord(r.timeMs)
}
