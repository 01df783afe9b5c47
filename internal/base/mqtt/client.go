package mqtt

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"twinsync.example/twinsync/internal/base/clock"
)

const (
	// queueLength is the number of received messages that can wait for the caller.
	queueLength = 1024
	// maxQueuedSize is the size of their payloads from which the connection is not read.
	maxQueuedSize, queuePollInterval = 16 << 20, 5 * time.Millisecond
	// progressSize is the part of a large packet that counts as a sign of life.
	progressSize = 4 << 10
	// writeTimeout ends a connection whose broker cannot take batchSize bytes in time.
	writeTimeout = time.Second
	batchSize    = 128 << 10
	// maxProtocolPacketSize is what the Remaining Length field can express.
	maxProtocolPacketSize = 1 << 28
	// maxPublishOverhead covers the fixed header, the topic's length and an empty list of properties.
	maxPublishOverhead = 8
)

// Options configures a connection.
type Options struct {
	ClientID string
	// IsPersistent makes the broker keep the session, and every QoS 1 message until Acknowledge.
	IsPersistent bool
	// KeepAlive is a whole number of seconds. It is also how long the broker may neither answer a ping nor
	// deliver a message.
	KeepAlive time.Duration
	// PingInterval is below KeepAlive. It is the resolution of Message.Delay.
	PingInterval time.Duration
	// StallThreshold, unless 0, is the longest time without a response in which the broker counts as running.
	StallThreshold time.Duration
	// StalledAt, unless zero, is since when the broker has left an earlier connection without a response.
	StalledAt time.Time
	// Timeout limits the connection attempt with each protocol version.
	Timeout time.Duration
	// Will, if set, is published with QoS 1 and without the retain flag.
	Will *Message
	// Filters are subscribed to with QoS, which is 0 or 1.
	Filters []string
	QoS     byte
	// ReportLowerQoS, if set, is called if the broker grants less than QoS. It can run after Connect has returned.
	ReportLowerQoS func()
	// FormerFilters are removed from a persistent session.
	FormerFilters []string
	// KeepsRetainFlag asks an MQTT 5 broker not to clear the retain flag of a message that it forwards live,
	// which is how a retained message of any age arrives from a bridge.
	KeepsRetainFlag bool
	// MaxMessageSize limits received packets.
	MaxMessageSize int
}

// Message is an application message.
type Message struct {
	Topic   string
	Payload []byte
	// IsRetained is the retain flag; see Options.KeepsRetainFlag.
	IsRetained bool
	// IsTruncated means that the message exceeds Options.MaxMessageSize. Payload is then incomplete.
	IsTruncated bool
	// PacketID is 0 unless the message needs Acknowledge.
	PacketID uint16
	Arrival  time.Time
	// Delay is the longest time that the message can have taken from the broker's socket to Arrival. It is up to
	// Options.PingInterval plus a round trip on an idle connection.
	Delay time.Duration
}

// Client is one connection. Publish, Flush and Close must not be called concurrently.
type Client struct {
	// Messages delivers the messages in order.
	// The connection is not read while it is full. It is never closed; see Context.
	Messages <-chan Message
	// Context ends with the connection, and context.Cause says why.
	Context context.Context
	// Version is "5" or "3.1.1".
	Version string
	// IsResumed means that the broker has kept the persistent session.
	IsResumed bool

	options       Options
	protocol      protocol
	socket        net.Conn
	input         *bufio.Reader
	maxPacketSize int
	fail          context.CancelCauseFunc
	workers       sync.WaitGroup
	batch         bytes.Buffer
	writeMutex    sync.Mutex

	// pings holds the send times of the pings that have not been answered yet.
	pings     []time.Time
	pingMutex sync.Mutex
	// confirmedAt is when the request of the latest response was sent. TCP keeps the order, so the broker
	// has sent every later packet after that time.
	confirmedAt time.Time
	// Until backlogEnd, a message may have waited for the broker since stalledAt.
	stalledAt, backlogEnd time.Time
}

// IsTimeout reports whether an error of Connect, or the cause of Client.Context, is the lack of a response.
func IsTimeout(err error) bool {
	var netErr net.Error
	return errors.As(err, &netErr) && netErr.Timeout()
}

// Connect opens a session and subscribes. It uses MQTT 3.1.1 if the broker rejects version 5. A broker can do that by
// closing the connection, as one that restarts does too, so it then has to close another after accepting 3.1.1.
func (b *Broker) Connect(ctx context.Context, options Options) (*Client, error) {
	options.StalledAt = cmp.Or(options.StalledAt, time.Now()) // A stall can delay the TLS handshake too.
	c, isFinal, err := b.connectWith(ctx, version5{}, options)
	if isFinal {
		return c, err
	}
	firstErr := err
	if !errors.Is(err, errVersionRejected) {
		// This connection has no will, takes no message, and leaves a session as the next one would.
		plain := options
		plain.Will, plain.Filters = nil, nil
		if c, _, err = b.connectWith(ctx, version311{}, plain); err != nil {
			return nil, errors.Join(firstErr, err)
		}
		c.Close()
		wasResumed := c.IsResumed
		defer func() {
			if c != nil { // The session may be that of the connection above.
				c.IsResumed = c.IsResumed && wasResumed
			}
		}()
		if c, isFinal, err = b.connectWith(ctx, version5{}, options); isFinal {
			return c, err
		}
	}
	if c, isFinal, err = b.connectWith(ctx, version311{}, options); !isFinal {
		err = errors.Join(firstErr, err)
	}
	return c, err
}

// connectWith returns false if another version may succeed.
func (b *Broker) connectWith(ctx context.Context, version protocol, options Options) (*Client, bool, error) {
	dialContext, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	socket, err := b.Dial(dialContext)
	if err != nil {
		return nil, true, err
	}
	c, err := startClient(ctx, socket, version, b, options)
	if err == nil || errors.Is(err, errRefused) || IsTimeout(err) {
		return c, true, err
	}
	return nil, false, fmt.Errorf("connect with MQTT %s: %w", version.getVersion(), err)
}

func startClient(ctx context.Context, socket net.Conn, version protocol, b *Broker, options Options) (*Client, error) {
	c := &Client{
		Version:       version.getVersion(),
		options:       options,
		protocol:      version,
		socket:        socket,
		input:         bufio.NewReader(socket),
		maxPacketSize: cmp.Or(b.MaxPacketSize, maxProtocolPacketSize),
		confirmedAt:   cmp.Or(options.StalledAt, time.Now()),
	}
	// The connection outlives ctx until Close, so that the caller can publish a last message.
	c.Context, c.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	handshakeContext, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	stopAbort := context.AfterFunc(handshakeContext, func() { c.abort(handshakeContext.Err()) })
	if err := c.runHandshake(b); !stopAbort() || err != nil {
		c.abort(err)
		return nil, context.Cause(c.Context)
	}
	messages := make(chan Message, queueLength)
	c.Messages = messages
	c.workers.Go(func() { c.abort(c.receiveMessages(messages)) })
	c.workers.Go(c.sendPings)
	return c, nil
}

// runHandshake ends at the SUBACK, or before a message that precedes it. A broker can send its whole backlog first, so
// receiveMessages then takes the SUBACK.
func (c *Client) runHandshake(b *Broker) error {
	if err := c.exchangePackets(c.protocol.writeConnect(&c.batch, b, &c.options), packets.CONNACK); err != nil {
		return err
	} else if len(c.options.Filters) == 0 {
		return nil
	}
	err := c.protocol.writeSubscribe(&c.batch, &c.options)
	if err == nil && c.IsResumed && len(c.options.FormerFilters) > 0 {
		err = c.protocol.writeUnsubscribe(&c.batch, c.options.FormerFilters)
	}
	if err := c.exchangePackets(err, packets.SUBACK); err != nil {
		return fmt.Errorf("%w: subscribe to %q: %w", errRefused, c.options.Filters, err)
	}
	return nil
}

// exchangePackets sends the batch, whose encoding has returned encodeErr, and waits for a packet of responseType.
func (c *Client) exchangePackets(encodeErr error, responseType byte) error {
	if encodeErr != nil {
		return encodeErr
	}
	sentAt := time.Now()
	c.Flush()
	for {
		if next, err := c.input.Peek(1); err != nil || responseType == packets.SUBACK && next[0]>>4 == packets.PUBLISH {
			return err
		}
		packetType, received, err := c.readPacket()
		if err != nil {
			return err
		} else if packetType == responseType {
			c.maxPacketSize = min(c.maxPacketSize, cmp.Or(received.maxPacketSize, maxProtocolPacketSize))
			c.IsResumed = c.IsResumed || received.isResumed
			c.confirmResponse(sentAt, received.message.Arrival)
			return nil
		}
	}
}

// confirmResponse takes a response to the request of sentAt. After a stall, a broker responds before it has read
// what its publishers sent meanwhile. That backlog is given half of the stall, and at most half of KeepAlive.
func (c *Client) confirmResponse(sentAt, arrival time.Time) {
	if silence := arrival.Sub(c.confirmedAt); c.options.StallThreshold > 0 && silence > c.options.StallThreshold {
		if !arrival.Before(c.backlogEnd) {
			c.stalledAt = c.confirmedAt
		}
		c.backlogEnd = arrival.Add(max(min(silence, c.options.KeepAlive)/2, c.backlogEnd.Sub(arrival)))
	}
	c.confirmedAt = sentAt
}

// readPacket reads one packet, and acknowledges it in a clean session. It keeps only the start of an oversized one.
func (c *Client) readPacket() (packetType byte, received packet, err error) {
	firstByte, err := c.input.ReadByte()
	if err != nil {
		return 0, packet{}, err
	}
	// The Remaining Length has the encoding of a Go varint.
	length, err := binary.ReadUvarint(c.input)
	if err != nil || length >= maxProtocolPacketSize {
		return 0, packet{}, cmp.Or(err, errors.New("the broker sent a malformed packet length"))
	}
	keptLength := min(int(length), c.options.MaxMessageSize)
	data := binary.AppendUvarint([]byte{firstByte}, uint64(keptLength))
	data = append(data, make([]byte, keptLength)...)
	if err := c.readBody(data[len(data)-keptLength:], int(length)); err != nil {
		return 0, packet{}, err
	}
	received, err = c.protocol.parsePacket(data)
	if c.options.ReportLowerQoS != nil && len(received.grantedQoS) > 0 &&
		slices.Min(received.grantedQoS) < c.options.QoS {
		c.options.ReportLowerQoS()
	}
	message := &received.message
	message.Arrival, message.IsTruncated = time.Now(), keptLength < int(length)
	if message.Delay = message.Arrival.Sub(c.confirmedAt); message.Arrival.Before(c.backlogEnd) {
		message.Delay = message.Arrival.Sub(c.stalledAt)
	}
	if c.options.IsPersistent {
		message.PacketID = received.packetID
	} else if received.packetID != 0 {
		c.Acknowledge([]uint16{received.packetID})
	}
	return firstByte >> 4, received, err
}

// readBody reads length bytes, and keeps the first in kept. The timeout of a large packet measures its progress.
func (c *Client) readBody(kept []byte, length int) error {
	for position := 0; position < length; position += progressSize {
		if position > 0 {
			_ = c.socket.SetReadDeadline(time.Now().Add(c.options.KeepAlive)) // It fails only if Read does.
		}
		end := min(position+progressSize, length)
		count, err := io.ReadFull(c.input, kept[min(position, len(kept)):min(end, len(kept))])
		if err == nil {
			_, err = c.input.Discard(end - position - count)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Acknowledge lets the broker forget messages. They have to be in the order of their arrival. It can run beside any
// other method.
func (c *Client) Acknowledge(packetIDs []uint16) {
	var data []byte
	for _, id := range packetIDs {
		data = binary.BigEndian.AppendUint16(append(data, packets.PUBACK<<4, 2), id)
	}
	if data != nil {
		c.write(data)
	}
}

// receiveMessages takes a message as a sign of life, because a ping's response waits behind the broker's backlog.
// A ping also queues behind the published messages, so its timeout limits their backlog.
func (c *Client) receiveMessages(messages chan<- Message) error {
	var queue queueSizes
	for deliveredAt := time.Now(); ; {
		timeout := max(time.Until(deliveredAt), time.Until(c.confirmedAt)+c.options.PingInterval) + c.options.KeepAlive
		_ = c.socket.SetReadDeadline(time.Now().Add(timeout)) // It fails only if Read does.
		packetType, received, err := c.readPacket()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return fmt.Errorf("the broker has not answered a ping for %v: %w", c.options.KeepAlive, err)
		case err != nil:
			return err
		case packetType == packets.PINGRESP:
			c.pingMutex.Lock()
			if len(c.pings) > 0 {
				c.confirmResponse(c.pings[0], received.message.Arrival)
				c.pings = c.pings[1:]
			}
			c.pingMutex.Unlock()
		case packetType == packets.PUBLISH:
			select {
			case messages <- received.message:
			case <-c.Context.Done():
				return nil
			}
			for queue.add(len(received.message.Payload)); queue.getSum(len(messages)) >= maxQueuedSize; {
				if !clock.Sleep(c.Context, queuePollInterval) {
					return nil
				}
			}
			deliveredAt = time.Now()
		}
	}
}

// queueSizes holds the payload sizes of the messages that can still be in Client.Messages.
type queueSizes struct {
	sizes []int
	sum   int
}

func (q *queueSizes) add(size int) { q.sizes, q.sum = append(q.sizes, size), q.sum+size }

// getSum returns the size of the last count messages.
func (q *queueSizes) getSum(count int) int {
	for ; len(q.sizes) > count; q.sizes = q.sizes[1:] {
		q.sum -= q.sizes[0]
	}
	return q.sum
}

// sendPings sends one per PingInterval.
func (c *Client) sendPings() {
	for clock.Sleep(c.Context, c.options.PingInterval) {
		c.pingMutex.Lock()
		c.pings = append(c.pings, time.Now())
		c.pingMutex.Unlock()
		c.write([]byte{packets.PINGREQ << 4, 0})
	}
}

// GetMaxPayloadSize returns the size of the largest payload that the broker accepts for topic.
func (c *Client) GetMaxPayloadSize(topic string) int {
	return c.maxPacketSize - maxPublishOverhead - len(topic)
}

// Publish adds a QoS 0 message to the batch that Flush writes. A failure ends Context.
func (c *Client) Publish(topic string, payload []byte) {
	if err := c.protocol.writePublish(&c.batch, topic, payload); err != nil {
		c.abort(err)
	}
	if c.batch.Len() >= batchSize {
		c.Flush()
	}
}

// Flush writes the batch.
func (c *Client) Flush() {
	if c.batch.Len() > 0 {
		c.write(c.batch.Bytes())
		c.batch.Reset()
	}
}

func (c *Client) write(data []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only if Write does.
	if _, err := c.socket.Write(data); err != nil {
		c.abort(err)
	}
}

// abort closes the socket, so that nothing follows a partial packet.
func (c *Client) abort(cause error) {
	c.fail(cause)
	_ = c.socket.Close()
}

// Close writes the batch and disconnects. An MQTT 5 broker publishes the will all the same.
func (c *Client) Close() {
	_ = c.protocol.writeDisconnect(&c.batch) // A bytes.Buffer does not fail.
	c.Flush()
	c.abort(net.ErrClosed)
	c.workers.Wait()
}
