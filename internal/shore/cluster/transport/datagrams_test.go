package transport

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// stallingListener accepts connections that deliver nothing while isStalled holds, like TCP in its backoff.
type stallingListener struct {
	net.Listener
	isStalled atomic.Bool
}

type stallingConnection struct {
	net.Conn
	isStalled *atomic.Bool
}

func (l *stallingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return stallingConnection{connection, &l.isStalled}, err
}

func (c stallingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.isStalled.Load() {
		_, _ = io.Copy(io.Discard, c.Conn)
		return 0, io.EOF
	}
	return count, err
}

// startDatagramNode returns a node with both TCP and UDP on one port.
func startDatagramNode(test *testing.T, credential *pki.Credential) (*testNode, *stallingListener) {
	for {
		listener := &stallingListener{Listener: expect.Must(net.Listen("tcp", "127.0.0.1:0"))}
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort()))
		if err == nil {
			return startTestNodeOn(test, credential, listener, socket), listener
		}
		expect.NoError(test, listener.Close())
	}
}

func TestDatagramsDeliverInOrderWhatTCPWithholds(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	a, _ := startDatagramNode(t, issuer.Issue(pki.RoleTwin, "", "a"))
	b, listener := startDatagramNode(t, issuer.Issue(pki.RoleTwin, "", "b"))
	a.SetPeer("b", b.address)
	expect.WaitUntil(t, a.findPeer("b").outbound.isAnswered, func() string { return "no status has arrived" })
	for index := range 200 {
		listener.isStalled.Store(index >= 100)
		a.Send("b", fmt.Append(nil, index), false)
	}
	for index := range 200 {
		select {
		case message := <-b.received:
			expect.Equal(t, "message", message, fmt.Sprint("a:", index))
		case <-time.After(20 * time.Second):
			t.Fatalf("message %d has not arrived", index)
		}
	}
	b.options.Credential.SetRevoked([]string{a.options.Credential.Serial})
	expect.WaitUntil(t, func() bool { return !a.findPeer("b").outbound.isAnswered() },
		func() string { return "a revoked twin still gets statuses" })
}
