package netemu_test

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/netemu"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// startNetwork returns a network with a route from "client" to target, and the route's address.
func startNetwork(t *testing.T, target string) (*netemu.Network, string) {
	return startRoute(t, netemu.Route{Target: target})
}

func startRoute(t *testing.T, route netemu.Route) (*netemu.Network, string) {
	// Both protocols are free on the second port of the group.
	address := (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: peertest.ReservePortNumber(t) + 1}).String()
	route.From, route.To, route.Listen = "client", "a-server", address
	network := expect.Must(netemu.Start(netemu.Config{Routes: []netemu.Route{route}}, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { _ = network.Close() })
	return network, address
}

func setPath(t *testing.T, network *netemu.Network, from, to, change string) {
	conditions := expect.Must(linkemu.ClearConditions().Merge([]byte(change)))
	if err := network.SetPath(netemu.Path{From: from, To: to, Conditions: conditions}); err != nil {
		t.Fatal(err)
	}
}

// connect returns both ends of a TCP connection through a new network.
func connect(t *testing.T) (network *netemu.Network, client, server net.Conn) {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	network, address := startNetwork(t, listener.Addr().String())
	client, server = expect.Must(net.Dial("tcp", address)), expect.Must(listener.Accept())
	t.Cleanup(func() { _, _, _ = listener.Close(), client.Close(), server.Close() })
	// The stack's handshake has ended once a byte has arrived.
	expect.Must(client.Write([]byte{0}))
	expect.Must(server.Read([]byte{0}))
	return network, client, server
}

func TestTCPDeliversEveryByteOverALossyPath(t *testing.T) {
	t.Parallel()
	network, client, server := connect(t)
	setPath(t, network, "client", "a-server", `{"loss_percent": 5, "delay_ms": 2, "rate_kbps": 2000}`)
	sent := make([]byte, 250_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	start := time.Now()
	go func() {
		_, _ = client.Write(sent)
		_ = client.Close()
	}()
	if received := expect.Must(io.ReadAll(server)); !bytes.Equal(received, sent) {
		t.Errorf("received %d bytes that differ from the %d sent", len(received), len(sent))
	}
	if elapsed := time.Since(start); elapsed < time.Second {
		t.Errorf("2 Mbit crossed a path of 2 Mbps in %v", elapsed)
	}
}

func TestTCPRetransmitsAfterACut(t *testing.T) {
	t.Parallel()
	for _, change := range []string{`{"loss_percent": 100}`, `{"mtu_bytes": 1000}`} {
		network, client, server := connect(t)
		setPath(t, network, "a-server", "client", change)
		message := make([]byte, 1400)
		expect.Must(server.Write(message))
		_ = client.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
		if size, err := client.Read(message); !os.IsTimeout(err) {
			t.Fatalf("with %s, Read returned %d and %v; expected a timeout", change, size, err)
		}
		setPath(t, network, "a-server", "client", `{}`)
		_ = client.SetReadDeadline(time.Now().Add(time.Minute))
		expect.Must(io.ReadFull(client, message))
	}
}

func TestTCPConnectionToAClosedPortIsReset(t *testing.T) {
	t.Parallel()
	_, address := startNetwork(t, "127.0.0.1:"+peertest.ReservePort(t))
	client, err := net.Dial("tcp", address)
	if err == nil {
		defer func() { _ = client.Close() }()
		_ = client.SetReadDeadline(time.Now().Add(5 * time.Second))
		_, err = client.Read([]byte{0})
	}
	if err == nil || os.IsTimeout(err) {
		t.Errorf("the error is %v; expected a reset", err)
	}
}

func TestOneWayCutDropsOnlyItsDatagrams(t *testing.T) {
	t.Parallel()
	server := expect.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	network, address := startNetwork(t, server.LocalAddr().String())
	client := expect.Must(net.Dial("udp", address))
	defer func() { _, _ = server.Close(), client.Close() }()
	setPath(t, network, "a-server", "client", `{"loss_percent": 100}`)
	expect.Must(client.Write([]byte{1}))
	_ = server.SetReadDeadline(time.Now().Add(time.Minute))
	_, source, err := server.ReadFrom([]byte{0})
	if err != nil {
		t.Fatal(err)
	}
	expect.Must(server.WriteTo([]byte{2}, source))
	_ = client.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	if _, err := client.Read([]byte{0}); !os.IsTimeout(err) {
		t.Errorf("reading the reply returned %v; expected a timeout", err)
	}
}

func TestFixedDelayAppliesEachWay(t *testing.T) {
	t.Parallel()
	const delay = 50 * time.Millisecond
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	_, address := startRoute(t, netemu.Route{Target: listener.Addr().String(), FixedDelay: delay})
	client, server := expect.Must(net.Dial("tcp", address)), expect.Must(listener.Accept())
	defer func() { _, _ = listener.Close(), client.Close() }()
	start := time.Now()
	expect.Must(client.Write([]byte("echo")))
	expect.Must(io.CopyN(server, server, 4))
	expect.NoError(t, server.Close())
	if reply := expect.Must(io.ReadAll(client)); string(reply) != "echo" || time.Since(start) < 2*delay {
		t.Errorf("received %q after %v; expected the request after at least %v", reply, time.Since(start), 2*delay)
	}
}
