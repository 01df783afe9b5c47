package anonymous

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

type fakeConnection struct {
	net.Conn
	host     byte
	isClosed atomic.Bool
}

func (c *fakeConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

func (c *fakeConnection) Close() error {
	c.isClosed.Store(true)
	return nil
}

func TestOldestConnectionOfTheBusiestHostIsClosed(t *testing.T) {
	for name, testCase := range map[string]struct {
		hosts                   []byte
		removed, expectedClosed []int
	}{
		"one host":               {hosts: []byte{1, 1, 1, 1, 1}, expectedClosed: []int{0, 1}},
		"a host each":            {hosts: []byte{1, 2, 3, 4, 5}, expectedClosed: []int{0, 1}},
		"one host keeps dialing": {hosts: []byte{1, 2, 2, 2, 2, 2}, expectedClosed: []int{1, 2, 3}},
		"authenticated":          {hosts: []byte{1, 1, 1, 1, 1}, removed: []int{0}, expectedClosed: []int{1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			limited := Connections{Limit: 3}
			var connections []*fakeConnection
			for index, host := range testCase.hosts {
				connections = append(connections, &fakeConnection{host: host})
				limited.Add(connections[index])
				if slices.Contains(testCase.removed, index) {
					limited.Remove(connections[index])
				}
			}
			synctest.Wait()
			for index, connection := range connections {
				if isClosed := connection.isClosed.Load(); isClosed != slices.Contains(testCase.expectedClosed, index) {
					t.Errorf("%s: isClosed of connection %d is %v", name, index, isClosed)
				}
				limited.Remove(connection)
			}
			if len(limited.hosts)+len(limited.queues) > 0 {
				t.Errorf("%s: %v remain after Remove", name, limited.queues)
			}
		})
	}
}
