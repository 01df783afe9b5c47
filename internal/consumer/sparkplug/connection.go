package sparkplug

import (
	"bytes"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
)

const (
	// writeTimeout ends a connection whose broker cannot take batchSize bytes in time. A host then
	// receives the will, instead of holding values that the publisher cannot mark as stale.
	writeTimeout = time.Second
	batchSize    = 128 << 10
)

// connection writes QoS 0 messages in batches. Client.Publish would make several system calls for each.
// The client does not see these writes, so it sends a ping behind them in every keep-alive period,
// and its ping timeout limits the backlog in the sockets.
type connection struct {
	client *paho.Client
	socket net.Conn
	// fail ends the session.
	fail  func(error)
	batch bytes.Buffer
}

func (c *connection) publish(topic string, payload []byte) {
	if _, err := (&packets.Publish{Topic: topic, Payload: payload, Properties: &packets.Properties{}}).WriteTo(&c.batch); err != nil {
		c.abort(err)
	}
	if c.batch.Len() >= batchSize {
		c.flush()
	}
}

func (c *connection) flush() {
	if c.batch.Len() == 0 {
		return
	}
	// The deadline also interrupts a ping that holds the lock. Setting it fails only if Write does.
	_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
	lock := c.socket.(sync.Locker)
	lock.Lock()
	defer lock.Unlock()
	if _, err := c.socket.Write(c.batch.Bytes()); err != nil {
		c.abort(err)
	}
	c.batch.Reset()
	_ = c.socket.SetWriteDeadline(time.Time{})
}

// abort closes the socket, so that nothing follows a partial packet.
func (c *connection) abort(err error) {
	c.fail(fmt.Errorf("publish: %w", err))
	_ = c.socket.Close()
}

// disconnect asks the broker to publish the will. If it fails, the broker does so anyway.
func (c *connection) disconnect() {
	_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
	_ = c.client.Disconnect(&paho.Disconnect{ReasonCode: packets.DisconnectDisconnectWithWillMessage})
}
