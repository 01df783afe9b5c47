package transport

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const testMessageBytes = 100

type testNode struct {
	*Transport
	address      string
	received     chan string
	disconnected chan string
}

func startTestNode(test *testing.T, credential *pki.Credential) *testNode {
	return startTestNodeOn(test, credential, expect.Must(net.Listen("tcp", "127.0.0.1:0")), nil)
}

func startTestNodeOn(
	test *testing.T, credential *pki.Credential, listener net.Listener, socket *net.UDPConn,
) *testNode {
	n := &testNode{
		address: listener.Addr().String(), received: make(chan string, 1<<16), disconnected: make(chan string, 1<<10),
	}
	n.Transport = New(Options{
		Credential: credential, Listener: listener, Socket: socket, Logger: slog.New(slog.DiscardHandler),
		MaxMessageBytes: testMessageBytes,
		Receive: func(from string, data []byte) error {
			n.received <- from + ":" + string(data)
			return nil
		},
		Disconnect: func(name string) { n.disconnected <- name },
		ServeStream: func(_ context.Context, writer io.Writer) error {
			_, err := io.WriteString(writer, "backup")
			return err
		},
	})
	n.Serve()
	test.Cleanup(n.Close)
	return n
}

// sendUntil repeats a message, since Send drops it without a connection, until events has an event.
func (n *testNode) sendUntil(test *testing.T, data []byte, bulk bool, events <-chan string) string {
	for timeout := time.After(20 * time.Second); ; {
		n.Send("b", data, bulk)
		select {
		case event := <-events:
			return event
		case <-time.After(5 * time.Millisecond):
		case <-timeout:
			test.Fatal("no event")
		}
	}
}

func TestConnectionCarriesMessagesUntilItMustEnd(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	for name, end := range map[string]func(a, b *testNode) []byte{
		"peer stops":        func(_, b *testNode) []byte { b.Close(); return nil },
		"message too large": func(_, _ *testNode) []byte { return make([]byte, testMessageBytes+1) },
		"sender revoked": func(a, b *testNode) []byte {
			b.options.Credential.SetRevoked([]string{a.options.Credential.Serial})
			return nil
		},
		"receiver revoked": func(a, b *testNode) []byte {
			a.options.Credential.SetRevoked([]string{b.options.Credential.Serial})
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startTestNode(t, issuer.Issue(pki.RoleTwin, "", "a"))
			b := startTestNode(t, issuer.Issue(pki.RoleTwin, "", "b"))
			a.SetPeer("b", b.address)
			if message := a.sendUntil(t, []byte("hello"), true, b.received); message != "a:hello" {
				t.Errorf("received %q", message)
			}
			for a.sendUntil(t, []byte("ordinary"), false, b.received) != "a:ordinary" {
				continue // an earlier repetition
			}
			if peer := a.sendUntil(t, end(a, b), false, a.disconnected); peer != "b" {
				t.Errorf("lost the connection to %q", peer)
			}
		})
	}
}

func TestOnlyTwinsOfTheDeploymentAreServed(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	server := startTestNode(t, issuer.Issue(pki.RoleTwin, "", "b"))
	for name, testCase := range map[string]struct {
		credential           *pki.Credential
		serverName, expected string
	}{
		"twin":              {issuer.Issue(pki.RoleTwin, "", "a"), "b", "backup"},
		"wrong server name": {issuer.Issue(pki.RoleTwin, "", "a"), "c", ""},
		"gateway":           {issuer.Issue(pki.RoleGateway, "north", "a"), "b", ""},
		"other authority":   {pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "a"), "b", ""},
	} {
		var data []byte
		if connection, err := OpenStream(t.Context(), testCase.credential, testCase.serverName,
			server.address); err == nil {
			data, _ = io.ReadAll(connection)
			_ = connection.Close()
		}
		if string(data) != testCase.expected {
			t.Errorf("%s read %q, expected %q", name, data, testCase.expected)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 'a', 'b'})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		data, err := ReadFrame(bytes.NewReader(input), testMessageBytes)
		var output bytes.Buffer
		if err == nil &&
			(WriteFrame(&output, data) != nil || len(data) > testMessageBytes ||
				!bytes.HasPrefix(input, output.Bytes())) {
			t.Errorf("read %x from %x", data, input)
		}
	})
}

func TestUnfinishedHandshakesDoNotExcludeAPeer(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	server := startTestNode(t, issuer.Issue(pki.RoleTwin, "", "b"))
	for range maxHandshakeCount + 10 {
		idle := expect.Must(net.Dial("tcp", server.address))
		t.Cleanup(func() { _ = idle.Close() })
	}
	connection, err := OpenStream(t.Context(), issuer.Issue(pki.RoleTwin, "", "a"), "b", server.address)
	expect.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	expect.Equal(t, "data", string(expect.Must(io.ReadAll(connection))), "backup")
}
