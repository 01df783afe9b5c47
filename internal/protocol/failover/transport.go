package failover

import (
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"strings"
	"time"
)

const (
	// maxUnaryConnectionCount bounds the handshakes that a burst of calls to one node starts.
	maxUnaryConnectionCount = 32
	// A shared connection is closed if it is silent for pingTimeout, and then as long after a ping.
	pingTimeout = 2 * time.Second
)

// Transport sends the requests of any number of pools over shared connections.
type Transport struct {
	// Transport speaks HTTP/1.1, where each stream has its own connection and so its own flow control.
	*http.Transport
	// multiplexed carries unary calls over TLS with HTTP/2. With HTTP/1.1 each abandoned call would
	// cost a handshake, which keeps a node overloaded once it is slow (journal/decisions/fleet.md).
	multiplexed *http.Transport
}

// NewTransport returns a transport that uses tlsConfig for https URLs.
func NewTransport(tlsConfig *tls.Config) Transport {
	newTransport := func() *http.Transport {
		return &http.Transport{
			DialContext:         (&net.Dialer{Timeout: QueryTimeout}).DialContext,
			TLSClientConfig:     tlsConfig.Clone(),
			TLSHandshakeTimeout: QueryTimeout,
			IdleConnTimeout:     time.Minute,
			MaxIdleConnsPerHost: 256,
			DisableCompression:  true,
		}
	}
	t := Transport{Transport: newTransport(), multiplexed: newTransport()}
	t.multiplexed.ForceAttemptHTTP2, t.multiplexed.MaxConnsPerHost = true, maxUnaryConnectionCount
	t.multiplexed.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	return t
}

// Do implements connect.HTTPClient. It follows no redirect, so a token reaches only its URL.
func (t Transport) Do(request *http.Request) (*http.Response, error) {
	header, _ := request.Context().Value(headerKey{}).(http.Header)
	maps.Copy(request.Header, header)
	isStream := strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")
	if isStream || request.URL.Scheme != "https" {
		return t.RoundTrip(request)
	}
	return t.multiplexed.RoundTrip(request)
}

// CloseIdleConnections closes the connections that carry no request.
func (t Transport) CloseIdleConnections() {
	t.Transport.CloseIdleConnections()
	t.multiplexed.CloseIdleConnections()
}
