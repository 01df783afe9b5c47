package api

import (
	"net"
	"net/http"
)

// maxAnonymousConnectionCount limits the open connections that have not presented a valid token.
const maxAnonymousConnectionCount = 4096

// trackConnectionState is an http.Server's ConnState.
func (s *Server) trackConnectionState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.anonymous.Add(connection)
	case http.StateClosed, http.StateHijacked:
		s.anonymous.Remove(connection)
	}
}
