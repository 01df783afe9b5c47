// Package anonymous limits a listener's connections that have not authenticated yet.
package anonymous

import (
	"net"
	"slices"
	"sync"
)

// Connections closes a connection when it would hold more than Limit: the oldest one of the host that has the most.
// Refusing the newest instead would let a caller without a credential exclude everybody. It is safe for concurrent use.
type Connections struct {
	Limit int

	mutex sync.Mutex
	// hosts holds each connection's host at Add, because a DTLS session can change its address.
	hosts map[net.Conn]string
	// queues holds each host's connections, the oldest first. No queue is empty.
	queues       map[string][]entry
	nextSequence uint64
}

type entry struct {
	connection net.Conn
	sequence   uint64
}

// Add counts connection until Remove. It does not block.
func (c *Connections) Add(connection net.Conn) {
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String()) // Addresses without a port count as one host.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hosts == nil {
		c.hosts, c.queues = map[net.Conn]string{}, map[string][]entry{}
	}
	c.hosts[connection] = host
	c.queues[host] = append(c.queues[host], entry{connection, c.nextSequence})
	c.nextSequence++
	if len(c.hosts) <= c.Limit {
		return
	}
	longest := c.queues[host]
	for _, queue := range c.queues {
		if len(queue) > len(longest) || len(queue) == len(longest) && queue[0].sequence < longest[0].sequence {
			longest = queue
		}
	}
	evicted := longest[0].connection
	c.removeLocked(evicted)
	// Closing a TLS connection sends an alert, which can block.
	go func() { _ = evicted.Close() }()
}

// Remove stops counting a connection that has authenticated or ended. It may be called again.
func (c *Connections) Remove(connection net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(connection)
}

func (c *Connections) removeLocked(connection net.Conn) {
	host, found := c.hosts[connection]
	if !found {
		return
	}
	delete(c.hosts, connection)
	c.queues[host] = slices.DeleteFunc(c.queues[host], func(item entry) bool { return item.connection == connection })
	if len(c.queues[host]) == 0 {
		delete(c.queues, host)
	}
}
