package dtls

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// captureClientHello returns the first datagram of a handshake.
func captureClientHello(t *testing.T, credential *pki.Credential) []byte {
	socket := expect.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		_, _ = Dial(t.Context(), config.Endpoint{Address: socket.LocalAddr().String()}, credential, DialOptions{})
	}()
	buffer := make([]byte, readBufferSize)
	size, _, err := socket.ReadFrom(buffer)
	expect.NoError(t, err)
	return buffer[:size]
}

func TestUnfinishedHandshakesDoNotExcludeAGateway(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	gateway := issuer.Issue(pki.RoleGateway, "north", "gateway-1")
	replica, proposals := startListener(t, issuer.Issue(pki.RoleTwin, "", "twin-1"))
	established := expect.Must(Dial(t.Context(), replica, gateway, DialOptions{}))
	defer established.Close()
	hello := captureClientHello(t, gateway)
	for index := range maxHandshakeCount + 10 {
		socket := expect.Must(net.Dial("udp", replica.Address))
		t.Cleanup(func() { _ = socket.Close() })
		expect.NoError(t, socket.SetDeadline(time.Now().Add(handshakeTimeout*2/3)))
		expect.Must(socket.Write(hello))
		if _, err := socket.Read(make([]byte, readBufferSize)); err != nil {
			t.Fatalf("no answer after %d unfinished handshakes: %v", index, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout)
	defer cancel()
	connection := expect.Must(Dial(ctx, replica, gateway, DialOptions{}))
	defer connection.Close()
	connection.Send(newPacket(t, "new"))
	expectProposal(t, proposals, "north", "new")
	established.Send(newPacket(t, "established"))
	expectProposal(t, proposals, "north", "established")
}

func TestFlightsOfAnAbandonedHandshakeAreCounted(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	replica, _ := startListener(t, issuer.Issue(pki.RoleTwin, "", "twin-1"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The second ClientHello arrives after the dial has ended.
	dialEnd, datagramCount := make(chan struct{}), 0
	replica.Address = startTap(t, replica.Address, func(datagram []byte) [][]byte {
		if datagramCount++; datagramCount == 2 {
			cancel()
			<-dialEnd
		}
		return [][]byte{datagram}
	})
	var counters ByteCounters
	_, err := Dial(ctx, replica, issuer.Issue(pki.RoleGateway, "north", "gateway-1"), DialOptions{Counters: &counters})
	expect.Equal(t, "the dial has failed", err != nil, true)
	countedBytes := counters.Overhead.Load()
	close(dialEnd)
	for deadline := time.Now().Add(handshakeTimeout); counters.Overhead.Load() == countedBytes; {
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("no repeated flight was counted")
		}
	}
}

// A round trip above flightInterval has the last flight repeated after Dial has returned.
func TestRepetitionsOfTheLastFlightAreCounted(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	replica, _ := startListener(t, issuer.Issue(pki.RoleTwin, "", "twin-1"))
	var recordBytes atomic.Int64
	replica.Address = startTap(t, replica.Address, func(datagram []byte) [][]byte {
		if datagram[0]&recordEpochMask != handshakeEpochBits {
			return [][]byte{datagram}
		}
		recordBytes.Add(int64(len(datagram)))
		return nil
	})
	var counters ByteCounters
	credential := issuer.Issue(pki.RoleGateway, "north", "gateway-1")
	defer expect.Must(Dial(t.Context(), replica, credential, DialOptions{Counters: &counters})).Close()
	const repeatedBytes = 2000
	countedBytes := counters.HandshakeSent.Load()
	for deadline := time.Now().Add(handshakeTimeout); recordBytes.Load() < countedBytes+repeatedBytes; {
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("the last flight was not repeated")
		}
	}
	expect.Equal(t, "the repetitions are counted", counters.HandshakeSent.Load() >= countedBytes+repeatedBytes, true)
}
