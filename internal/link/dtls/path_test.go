package dtls

import (
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// nat relays datagrams between one gateway and a listener, from a port that rebind replaces.
type nat struct {
	t       *testing.T
	target  string
	front   net.PacketConn
	back    atomic.Pointer[net.Conn]
	gateway atomic.Value
}

// startNAT drops the datagrams whose IPv4 packets exceed link.BaseMTU.
func startNAT(t *testing.T, target string) *nat {
	n := &nat{t: t, target: target, front: expect.Must(net.ListenPacket("udp", "127.0.0.1:0"))}
	t.Cleanup(func() { _ = n.front.Close() })
	n.rebind()
	go func() {
		for buffer := make([]byte, readBufferSize); ; {
			size, address, err := n.front.ReadFrom(buffer)
			if err != nil {
				return
			}
			n.gateway.Store(address)
			if size+ipUDPHeaderSize <= link.BaseMTU {
				_, _ = (*n.back.Load()).Write(buffer[:size])
			}
		}
	}()
	return n
}

func (n *nat) rebind() {
	back := expect.Must(net.Dial("udp", n.target))
	n.t.Cleanup(func() { _ = back.Close() })
	if previous := n.back.Swap(&back); previous != nil {
		_ = (*previous).Close()
	}
	go func() {
		for buffer := make([]byte, readBufferSize); ; {
			size, err := back.Read(buffer)
			if err != nil {
				return
			}
			if size+ipUDPHeaderSize <= link.BaseMTU {
				_, _ = n.front.WriteTo(buffer[:size], n.gateway.Load().(net.Addr))
			}
		}
	}()
}

func TestSessionWorksAtTheBaseMTUAndSurvivesANATRebinding(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	endpoint, proposals := startListener(t, issuer.Issue(pki.RoleTwin, "", "twin-1"))
	relay := startNAT(t, endpoint.Address)
	endpoint.Address = relay.front.LocalAddr().String()
	var counters ByteCounters
	connection := expect.Must(Dial(t.Context(), endpoint, issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1"),
		DialOptions{Counters: &counters}))
	defer connection.Close()
	if size, total := counters.HandshakeSent.Load(), counters.Overhead.Load(); size < link.BaseMTU || total <= size {
		t.Errorf("the handshake sent %d of %d bytes, expected more than one datagram, and answers", size, total)
	}
	var ackCount atomic.Int64
	go connection.Serve(slog.New(slog.DiscardHandler), func([]byte) error {
		ackCount.Add(1)
		return nil
	})
	for range 2 {
		// No more than two acknowledgements can still be on their way to the previous port.
		expectedCount := ackCount.Load() + 3
		expect.WaitUntil(t, func() bool {
			connection.Send(link.AppendPadding(newPacket(t, "payload"), link.BasePacketSize))
			expectProposal(t, proposals, "fenmark", "payload")
			return ackCount.Load() >= expectedCount
		}, func() string { return "no acknowledgement arrives" })
		relay.rebind()
	}
}

func TestListenerNamesAStalledAndAnIncompatibleGateway(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	listener := expect.Must(Listen(ListenerOptions{
		Address:     "127.0.0.1:0",
		Credential:  issuer.Issue(pki.RoleTwin, "", "twin-1"),
		Logger:      slog.New(slog.DiscardHandler),
		FindSite:    func(name string) (Site, bool) { return recordingSite{name: name}, true },
		GetTopology: func() config.Topology { return config.Topology{} },
	}))
	defer func() { _ = listener.Close() }()
	credential := issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1")
	connection := expect.Must(Dial(t.Context(), config.Endpoint{Name: "twin-1", Address: listener.GetAddress()},
		credential, DialOptions{}))
	defer connection.Close()
	header := link.PacketHeader{IsLong: true}
	for _, expected := range [][]pki.Name{{credential.Name}, nil} {
		expect.WaitUntil(t, func() bool {
			header.Number, header.IsStalled = header.Number+1, expected != nil
			connection.Send(header.Append(nil))
			return slices.Equal(listener.ListStalledGateways(""), expected)
		}, func() string { return fmt.Sprint("the stalled gateways are not ", expected) })
	}
	expect.Equal(t, "incompatible gateways", listener.ListIncompatibleGateways(""), nil)
	expect.WaitUntil(t, func() bool {
		connection.Send([]byte{link.Version - 1, 0, 0})
		return slices.Equal(listener.ListIncompatibleGateways(""), []pki.Name{credential.Name})
	}, func() string { return "the gateway is not listed as incompatible" })
}
