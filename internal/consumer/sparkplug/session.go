package sparkplug

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/mqtt"
)

const (
	refreshInterval = 100 * time.Millisecond
	connectTimeout  = 5 * time.Second
	reconnectDelay  = time.Second
	// A broker publishes the will of a frozen publisher after 1.5 keep-alive periods.
	keepAliveSeconds = 2
	// Limits on the messages that the broker sends.
	maxCommandSize  = 64 << 10
	maxCommandCount = 64
)

// sitePublisher connects one site's edge node to the broker.
type sitePublisher struct {
	options *Options
	logger  *slog.Logger
	// connectCount gives each CONNECT packet its bdSeq.
	connectCount uint8

	// mutex guards node and connection, which is nil unless node is born.
	mutex      sync.Mutex
	node       edgeNode
	connection *connection
}

// updateNode calls change with the mutex held, and sends the messages that result.
func (p *sitePublisher) updateNode(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	if p.connection != nil {
		p.connection.flush()
	}
}

func (p *sitePublisher) applyUpdate(update *client.Update) {
	if update.Unavailable != nil {
		p.logger.Warn("no replica serves the site", "error", update.Unavailable)
	}
	p.updateNode(func() { p.node.applyUpdate(update) })
}

// run reconnects until ctx ends. It logs a repeated error once.
func (p *sitePublisher) run(ctx context.Context) {
	for previous := ""; ; {
		wasBorn, err := p.runSession(ctx)
		if ctx.Err() != nil {
			return
		}
		if wasBorn || err.Error() != previous {
			p.logger.Warn("no connection to the broker", "error", err)
		}
		previous = err.Error()
		if !clock.Sleep(ctx, reconnectDelay) {
			return
		}
	}
}

// runSession serves one connection, and returns why it ended.
func (p *sitePublisher) runSession(ctx context.Context) (wasBorn bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	messages, birthSequence := make(chan *paho.Publish), p.connectCount
	c, err := p.connect(ctx, messages, cancel)
	if err != nil {
		return false, err
	}
	defer func() {
		cancel(nil)
		p.endSession()
		c.disconnect()
	}()
	if err := p.subscribe(ctx, c.client); err != nil {
		return false, err
	}
	host := primaryHost{isOnline: p.options.PrimaryHost == ""}
	if !host.isOnline {
		p.logger.Info("waiting for the primary host", "host", p.options.PrimaryHost)
	}
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for {
		if wasBorn && !host.isOnline {
			return true, errors.New("the primary host is offline")
		}
		if !wasBorn && host.isOnline {
			wasBorn = true
			p.startSession(c, birthSequence)
		}
		select {
		case <-ctx.Done():
			return wasBorn, context.Cause(ctx)
		case <-ticker.C:
			if wasBorn {
				p.updateNode(p.node.refresh)
			}
		case message := <-messages:
			if err := p.handleMessage(message, &host, wasBorn); err != nil {
				p.logger.Warn("ignoring a message", "topic", message.Topic, "error", err)
			}
		}
	}
}

func (p *sitePublisher) getTopic(messageType string) string {
	return FormatTopic(p.options.Group, messageType, p.node.site)
}

func (p *sitePublisher) connect(ctx context.Context, messages chan<- *paho.Publish, fail func(error)) (*connection, error) {
	config := paho.ClientConfig{PacketTimeout: connectTimeout, OnPublishReceived: mqtt.ForwardMessages(ctx, messages)}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var err error
	if config.Conn, err = p.options.Broker.Dial(ctx); err != nil {
		return nil, err
	}
	packet := paho.Connect{
		// With a constant ID the broker ends an earlier connection, and publishes its will, before this one starts.
		ClientID: p.options.Group + ":" + escapeID(p.node.site), KeepAlive: keepAliveSeconds,
		WillMessage: &paho.WillMessage{Topic: p.getTopic(NodeDeath), Payload: encodeNodeDeath(p.connectCount), QoS: 1},
		Properties:  &paho.ConnectProperties{MaximumPacketSize: new(uint32(maxCommandSize)), ReceiveMaximum: new(uint16(maxCommandCount)), RequestProblemInfo: true},
	}
	p.connectCount++
	connected, err := p.options.Broker.Connect(ctx, config, packet, fail)
	if err != nil {
		return nil, err
	}
	return &connection{client: connected, socket: config.Conn, fail: fail}, nil
}

func (p *sitePublisher) subscribe(ctx context.Context, connected *paho.Client) error {
	topics := []paho.SubscribeOptions{{Topic: p.getTopic(NodeCommand), QoS: 1}}
	if p.options.PrimaryHost != "" {
		topics = append(topics, paho.SubscribeOptions{Topic: Namespace + "/STATE/" + p.options.PrimaryHost, QoS: 1})
	}
	if _, err := connected.Subscribe(ctx, &paho.Subscribe{Subscriptions: topics}); err != nil {
		return fmt.Errorf("subscribe to the NCMD and STATE topics: %w", err)
	}
	return nil
}

func (p *sitePublisher) handleMessage(message *paho.Publish, host *primaryHost, isBorn bool) error {
	if message.Topic != p.getTopic(NodeCommand) {
		return host.applyState(message.Payload)
	}
	isRequested, err := isRebirthRequest(message.Payload)
	if isRequested && isBorn {
		p.logger.Info("a host requested a rebirth")
		p.updateNode(p.node.publishBirths)
	}
	return err
}

func (p *sitePublisher) startSession(c *connection, birthSequence uint8) {
	p.logger.Info("publishing", "topic", p.getTopic(NodeBirth), "bdSeq", birthSequence)
	p.updateNode(func() {
		p.connection = c
		p.node.startSession(birthSequence, c.publish)
	})
}

func (p *sitePublisher) endSession() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection != nil {
		p.connection.publish(p.getTopic(NodeDeath), encodeNodeDeath(p.node.birthSequence))
		p.connection.flush()
		p.connection = nil
		p.node.endSession()
	}
}
