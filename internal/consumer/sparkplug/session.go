package sparkplug

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/mqtt"
)

const (
	refreshInterval = 100 * time.Millisecond
	connectTimeout  = 5 * time.Second
	reconnectDelay  = time.Second
	// A broker publishes the will of a frozen publisher after 1.5 keep-alive periods.
	keepAlive = 2 * time.Second
	// maxCommandSize limits the messages that the broker sends.
	maxCommandSize = 64 << 10
)

// sitePublisher connects one site's edge node to the broker.
type sitePublisher struct {
	options *Options
	sites   *knownSites
	// connectCount gives each CONNECT packet its bdSeq.
	connectCount uint8

	// mutex guards node and connection, which is nil unless node is born.
	mutex      sync.Mutex
	node       edgeNode
	connection *mqtt.Client
}

// updateNode calls change with the mutex held, and sends the messages that result.
func (p *sitePublisher) updateNode(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	if p.connection != nil {
		p.connection.Flush()
	}
}

func (p *sitePublisher) applyUpdate(update *client.Update) {
	if update.Unavailable != nil {
		p.node.logger.Warn("no replica serves the site", "error", update.Unavailable)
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
			p.node.logger.Warn("no connection to the broker", "error", err)
		}
		previous = err.Error()
		if !clock.Sleep(ctx, reconnectDelay) {
			return
		}
	}
}

// runSession serves one connection, and returns why it ended.
func (p *sitePublisher) runSession(ctx context.Context) (wasBorn bool, err error) {
	birthSequence := p.connectCount
	c, err := p.connect(ctx)
	if err != nil {
		return false, err
	}
	defer c.Close()
	defer p.endSession()
	host := primaryHost{isOnline: p.options.PrimaryHost == ""}
	if !host.isOnline {
		p.node.logger.Info("waiting for the primary host", "host", p.options.PrimaryHost)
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
			return wasBorn, ctx.Err()
		case <-c.Context.Done():
			return wasBorn, context.Cause(c.Context)
		case <-ticker.C:
			if wasBorn {
				p.updateNode(p.node.refresh)
			}
		case message := <-c.Messages:
			if err := p.handleMessage(message, &host, wasBorn); err != nil {
				p.node.logger.Warn("ignoring a message", "topic", message.Topic, "error", err)
			}
		}
	}
}

func (p *sitePublisher) getTopic(messageType string) string {
	return FormatTopic(p.options.Group, messageType, p.node.site)
}

func (p *sitePublisher) connect(ctx context.Context) (*mqtt.Client, error) {
	options := mqtt.Options{
		// With a constant ID the broker ends an earlier connection, and publishes its will, before this one starts.
		ClientID:       p.options.Group + ":" + escapeID(p.node.site),
		KeepAlive:      keepAlive,
		PingInterval:   keepAlive / 4,
		Timeout:        connectTimeout,
		Will:           &mqtt.Message{Topic: p.getTopic(NodeDeath), Payload: encodeNodeDeath(p.connectCount)},
		Filters:        []string{p.getTopic(NodeCommand)},
		QoS:            1,
		MaxMessageSize: maxCommandSize,
	}
	if p.options.PrimaryHost != "" {
		options.Filters = append(options.Filters, Namespace+"/STATE/"+p.options.PrimaryHost)
	}
	c, err := p.options.Broker.Connect(ctx, options)
	// bdSeq counts CONNECT packets, and none is sent if the broker cannot be reached.
	if dialErr, isNetworkError := errors.AsType[*net.OpError](err); !isNetworkError || dialErr.Op != "dial" {
		p.connectCount++
	}
	return c, err
}

func (p *sitePublisher) handleMessage(message mqtt.Message, host *primaryHost, isBorn bool) error {
	if message.Topic != p.getTopic(NodeCommand) {
		previous := *host
		err := host.applyState(message.Payload)
		if *host != previous {
			p.updateNode(func() { p.node.applyHostState(*host, message.IsRetained, time.Now()) })
		}
		return err
	}
	isRequested, err := isRebirthRequest(message.Payload)
	if isRequested && isBorn {
		p.node.logger.Info("a host requested a rebirth")
		p.updateNode(p.node.publishRebirth)
	}
	return err
}

func (p *sitePublisher) startSession(c *mqtt.Client, birthSequence uint8) {
	p.node.logger.Info("publishing", "topic", p.getTopic(NodeBirth), "bdSeq", birthSequence, "mqtt_version", c.Version)
	p.updateNode(func() {
		p.connection = c
		p.node.startSession(birthSequence, c)
	})
}

func (p *sitePublisher) endSession() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection != nil {
		p.connection.Publish(p.getTopic(NodeDeath), encodeNodeDeath(p.node.birthSequence))
		p.connection.Flush()
		p.connection = nil
		p.node.endSession()
	}
}
