package api

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// maxAnonymousConnectionCount limits the open connections that have not presented a valid token.
const maxAnonymousConnectionCount = 4096

// anonymousConnections closes the oldest such connection beyond limit. Refusing the newest instead would let a caller
// without a token exclude everybody.
type anonymousConnections struct {
	limit int

	mutex sync.Mutex
	// queue holds each net.Conn, the oldest first.
	queue    list.List
	elements map[net.Conn]*list.Element
}

// trackState is an http.Server's ConnState.
func (a *anonymousConnections) trackState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if oldest := a.addConnection(connection); oldest != nil {
			// Closing a TLS connection sends an alert, which can block.
			go func() { _ = oldest.Close() }()
		}
	case http.StateClosed, http.StateHijacked:
		a.removeConnection(connection)
	}
}

// addConnection returns the connection that it evicts, or nil.
func (a *anonymousConnections) addConnection(connection net.Conn) net.Conn {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.elements[connection] = a.queue.PushBack(connection)
	if a.queue.Len() <= a.limit {
		return nil
	}
	oldest := a.queue.Remove(a.queue.Front()).(net.Conn)
	delete(a.elements, oldest)
	return oldest
}

func (a *anonymousConnections) removeConnection(connection net.Conn) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if element := a.elements[connection]; element != nil {
		a.queue.Remove(element)
		delete(a.elements, connection)
	}
}
