package source

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"twinsync.example/twinsync/internal/config"
	"twinsync.example/twinsync/internal/table"
)

const mqttKeepAliveSeconds = 5

// mqttAdapter turns each JSON message into one row.
type mqttAdapter struct {
	settings config.Source
	address  string
	password string
	// tls is nil for plain TCP.
	tls *tls.Config
	// mappers is keyed by the channels' topic column. The key "" takes every topic.
	mappers map[string]*recordMapper
}

func newMQTTAdapter(options Options, address *url.URL) (*mqttAdapter, error) {
	password, err := readPassword(options.Settings)
	if err != nil {
		return nil, err
	}
	a := &mqttAdapter{settings: options.Settings, address: address.Host, password: password, mappers: map[string]*recordMapper{}}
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
		a.tls, err = newBrokerTLSConfig(options.Settings.ServerCertificate)
	}
	return a, err
}

func newBrokerTLSConfig(authorityPath string) (*tls.Config, error) {
	if authorityPath == "" {
		return &tls.Config{}, nil
	}
	text, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("source.server_certificate: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("source.server_certificate: %s holds no PEM certificate", authorityPath)
	}
	return &tls.Config{RootCAs: roots}, nil
}

func (a *mqttAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Messages can arrive before the subscription is acknowledged, and the client's queue is as
	// large as the broker's window, so an unbuffered channel cannot block the acknowledgement.
	messages := make(chan *paho.Publish)
	client, err := a.connect(ctx, paho.ClientConfig{
		PacketTimeout: a.settings.Timeout,
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(received paho.PublishReceived) (bool, error) {
			select {
			case messages <- received.Packet:
			case <-ctx.Done():
			}
			return true, nil
		}},
		OnClientError: cancel,
		OnServerDisconnect: func(packet *paho.Disconnect) {
			cancel(fmt.Errorf("the broker disconnected with reason code %#x", packet.ReasonCode))
		},
	})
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
func (a *mqttAdapter) connect(ctx context.Context, clientConfig paho.ClientConfig) (*paho.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, a.settings.Timeout)
	defer cancel()
	dial := new(net.Dialer).DialContext
	if a.tls != nil {
		dial = (&tls.Dialer{Config: a.tls}).DialContext
	}
	connection, err := dial(ctx, "tcp", a.address)
	if err != nil {
		return nil, err
	}
	clientConfig.Conn = packets.NewThreadSafeConn(connection)
	client := paho.NewClient(clientConfig)
	acknowledgement, err := client.Connect(ctx, &paho.Connect{
		// A broker need not accept more than 23 characters.
		ClientID: "twinsync" + rand.Text()[:15], CleanStart: true, KeepAlive: mqttKeepAliveSeconds,
		Username: a.settings.Username, UsernameFlag: a.settings.Username != "",
		Password: []byte(a.password), PasswordFlag: a.password != "",
		Properties: &paho.ConnectProperties{MaximumPacketSize: new(uint32(table.MaxRowSize)), ReceiveMaximum: new(uint16(1024)), RequestProblemInfo: true},
	})
	if err != nil && acknowledgement != nil {
		return nil, fmt.Errorf("the broker refused the connection: %s", (&packets.Connack{ReasonCode: acknowledgement.ReasonCode}).Reason())
	} else if err != nil {
		return nil, fmt.Errorf("connect with MQTT 5: %w", err)
	}
	return client, nil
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
