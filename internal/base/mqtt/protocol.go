package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	packets5 "github.com/eclipse/paho.golang/packets"
	packets3 "github.com/eclipse/paho.mqtt.golang/packets"
)

const (
	subscribePacketID, unsubscribePacketID = 1, 2
	// minFailureCode is the lowest failure of a SUBACK, and of any MQTT 5 packet.
	minFailureCode = 0x80
	// sessionExpirySeconds is how long an MQTT 5 broker keeps a persistent session without a connection.
	sessionExpirySeconds = 30 * 24 * 60 * 60
)

// errRefused is wrapped by a refusal that another protocol version would get too.
var errRefused = errors.New("the broker refused the connection")

var errVersionRejected = errors.New("the broker does not support the version")

// protocol encodes and decodes the packets that differ between the MQTT versions.
type protocol interface {
	getVersion() string
	writeConnect(output io.Writer, broker *Broker, options *Options) error
	writeSubscribe(output io.Writer, options *Options) error
	writeUnsubscribe(output io.Writer, filters []string) error
	writePublish(output io.Writer, topic string, payload []byte) error
	writeDisconnect(output io.Writer) error
	// parsePacket returns a refusal or a DISCONNECT as an error.
	parsePacket(data []byte) (packet, error)
}

// packet holds what a Client needs of a packet from the broker.
type packet struct {
	// maxPacketSize is 0 unless a CONNACK states it.
	maxPacketSize int
	isResumed     bool
	message       Message
	// packetID is 0 unless the packet is a PUBLISH that needs a PUBACK.
	packetID uint16
	// grantedQoS holds the codes of a SUBACK.
	grantedQoS []byte
}

func checkSubscribed(codes []byte) error {
	for _, code := range codes {
		if code >= minFailureCode {
			return fmt.Errorf("the broker refused a subscription with reason code %#x", code)
		}
	}
	return nil
}

type version5 struct{}

func (version5) getVersion() string { return "5" }

func (version5) writeConnect(output io.Writer, broker *Broker, options *Options) error {
	connect := &packets5.Connect{
		ProtocolName:    "MQTT",
		ProtocolVersion: 5,
		CleanStart:      !options.IsPersistent,
		ClientID:        options.ClientID,
		KeepAlive:       uint16(options.KeepAlive.Seconds()),
		Username:        broker.Username,
		UsernameFlag:    broker.Username != "",
		Password:        []byte(broker.Password),
		PasswordFlag:    broker.Password != "",
		Properties:      &packets5.Properties{ReceiveMaximum: new(uint16(queueLength))},
		WillProperties:  &packets5.Properties{},
	}
	if options.IsPersistent {
		connect.Properties.SessionExpiryInterval = new(uint32(sessionExpirySeconds))
	}
	if will := options.Will; will != nil {
		connect.WillFlag, connect.WillQOS = true, 1
		connect.WillTopic, connect.WillMessage = will.Topic, will.Payload
	}
	_, err := connect.WriteTo(output)
	return err
}

func (version5) writeSubscribe(output io.Writer, options *Options) error {
	subscribe := &packets5.Subscribe{PacketID: subscribePacketID, Properties: &packets5.Properties{}}
	for _, filter := range options.Filters {
		subscribe.Subscriptions = append(subscribe.Subscriptions,
			packets5.SubOptions{Topic: filter, QoS: options.QoS, RetainAsPublished: options.KeepsRetainFlag})
	}
	_, err := subscribe.WriteTo(output)
	return err
}

func (version5) writeUnsubscribe(output io.Writer, filters []string) error {
	_, err := (&packets5.Unsubscribe{
		PacketID: unsubscribePacketID, Topics: filters, Properties: &packets5.Properties{},
	}).WriteTo(output)
	return err
}

func (version5) writePublish(output io.Writer, topic string, payload []byte) error {
	_, err := (&packets5.Publish{Topic: topic, Payload: payload, Properties: &packets5.Properties{}}).WriteTo(output)
	return err
}

func (version5) writeDisconnect(output io.Writer) error {
	disconnect := &packets5.Disconnect{
		ReasonCode: packets5.DisconnectDisconnectWithWillMessage, Properties: &packets5.Properties{},
	}
	_, err := disconnect.WriteTo(output)
	return err
}

func (version5) parsePacket(data []byte) (packet, error) {
	parsed, err := packets5.ReadPacket(bytes.NewReader(data))
	if err != nil {
		return packet{}, err
	}
	switch content := parsed.Content.(type) {
	case *packets5.Connack:
		if content.ReasonCode >= minFailureCode && content.ReasonCode != packets5.ConnackUnsupportedProtocolVersion {
			return packet{}, fmt.Errorf("%w: %s", errRefused, content.Reason())
		} else if content.ReasonCode != 0 {
			return packet{}, errVersionRejected
		} else if size := content.Properties.MaximumPacketSize; size != nil {
			return packet{maxPacketSize: int(min(*size, maxProtocolPacketSize)), isResumed: content.SessionPresent}, nil
		}
		return packet{isResumed: content.SessionPresent}, nil
	case *packets5.Suback:
		return packet{grantedQoS: content.Reasons}, checkSubscribed(content.Reasons)
	case *packets5.Publish:
		message := Message{Topic: content.Topic, Payload: content.Payload, IsRetained: content.Retain}
		return packet{message: message, packetID: content.PacketID}, nil
	case *packets5.Disconnect:
		return packet{}, fmt.Errorf("the broker disconnected with reason code %#x", content.ReasonCode)
	}
	return packet{}, nil
}

type version311 struct{}

func (version311) getVersion() string { return "3.1.1" }

func (version311) writeConnect(output io.Writer, broker *Broker, options *Options) error {
	connect := &packets3.ConnectPacket{
		FixedHeader:      packets3.FixedHeader{MessageType: packets3.Connect},
		ProtocolName:     "MQTT",
		ProtocolVersion:  4,
		CleanSession:     !options.IsPersistent,
		ClientIdentifier: options.ClientID,
		Keepalive:        uint16(options.KeepAlive.Seconds()),
		Username:         broker.Username,
		UsernameFlag:     broker.Username != "",
		Password:         []byte(broker.Password),
		PasswordFlag:     broker.Password != "" && broker.Username != "",
	}
	if will := options.Will; will != nil {
		connect.WillFlag, connect.WillQos = true, 1
		connect.WillTopic, connect.WillMessage = will.Topic, will.Payload
	}
	return connect.Write(output)
}

func (version311) writeSubscribe(output io.Writer, options *Options) error {
	return (&packets3.SubscribePacket{
		FixedHeader: packets3.FixedHeader{MessageType: packets3.Subscribe, Qos: 1},
		MessageID:   subscribePacketID,
		Topics:      options.Filters,
		Qoss:        bytes.Repeat([]byte{options.QoS}, len(options.Filters)),
	}).Write(output)
}

func (version311) writeUnsubscribe(output io.Writer, filters []string) error {
	return (&packets3.UnsubscribePacket{
		FixedHeader: packets3.FixedHeader{MessageType: packets3.Unsubscribe, Qos: 1},
		MessageID:   unsubscribePacketID,
		Topics:      filters,
	}).Write(output)
}

func (version311) writePublish(output io.Writer, topic string, payload []byte) error {
	header := packets3.FixedHeader{MessageType: packets3.Publish}
	return (&packets3.PublishPacket{FixedHeader: header, TopicName: topic, Payload: payload}).Write(output)
}

func (version311) writeDisconnect(output io.Writer) error {
	return packets3.NewControlPacket(packets3.Disconnect).Write(output)
}

func (version311) parsePacket(data []byte) (packet, error) {
	parsed, err := packets3.ReadPacket(bytes.NewReader(data))
	switch content := parsed.(type) {
	case *packets3.ConnackPacket:
		if content.ReturnCode != packets3.Accepted {
			return packet{}, fmt.Errorf("%w: %s", errRefused, packets3.ConnackReturnCodes[content.ReturnCode])
		}
		return packet{isResumed: content.SessionPresent}, nil
	case *packets3.SubackPacket:
		return packet{grantedQoS: content.ReturnCodes}, checkSubscribed(content.ReturnCodes)
	case *packets3.PublishPacket:
		message := Message{Topic: content.TopicName, Payload: content.Payload, IsRetained: content.Retain}
		return packet{message: message, packetID: content.MessageID}, nil
	}
	return packet{}, err
}
