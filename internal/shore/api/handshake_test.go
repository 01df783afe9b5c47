package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// unreadConnection never delivers the server's answer to its TLS client.
type unreadConnection struct {
	net.Conn
	answered chan struct{}
}

func (c unreadConnection) Read(buffer []byte) (int, error) {
	_, err := c.Conn.Read(buffer)
	close(c.answered)
	if err == nil {
		err = net.ErrClosed
	}
	return 0, err
}

func (unreadConnection) Close() error { return nil }

func TestHandshakesHoldASlotOnlyWhileTheyCompute(t *testing.T) {
	donor := httptest.NewTLSServer(http.NotFoundHandler())
	defer donor.Close()
	isSigning, maySign := make(chan struct{}, 3), make(chan struct{})
	listener := admitHandshakes(expect.Must(net.Listen("tcp", "127.0.0.1:0")), &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			isSigning <- struct{}{}
			<-maySign
			return &donor.TLS.Certificates[0], nil
		},
	}, 1)
	server := &http.Server{Handler: http.NotFoundHandler()}
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close() }()
	clientConfig := donor.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "example.com"

	stalled := unreadConnection{expect.Must(net.Dial("tcp", listener.Addr().String())), make(chan struct{})}
	defer func() { _ = stalled.Conn.Close() }()
	go func() { _ = tls.Client(stalled, clientConfig).Handshake() }()
	<-isSigning
	if _, err := tls.Dial("tcp", listener.Addr().String(), clientConfig); err == nil || len(isSigning) > 0 {
		t.Fatalf("a second handshake computed beside the first, with error %v", err)
	}
	close(maySign)
	<-stalled.answered
	expect.NoError(t, expect.Must(tls.Dial("tcp", listener.Addr().String(), clientConfig)).Close())
}
