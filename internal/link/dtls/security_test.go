package dtls

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

type proposal struct {
	site    string
	command []byte
}

// recordingSite never applies a command, so every packet that reaches it is proposed.
type recordingSite struct {
	name      string
	proposals chan<- proposal
}

func (s recordingSite) Propose(command []byte)    { s.proposals <- proposal{s.name, command} }
func (recordingSite) GetDemux() *receive.Demux    { return receive.NewDemux() }
func (recordingSite) GetState() link.ReplicaState { return link.ReplicaState{Ready: true} }

func startListener(t *testing.T, credential *pki.Credential) (config.Endpoint, <-chan proposal) {
	proposals := make(chan proposal, 1024)
	listener, err := Listen(ListenerOptions{
		Address:     "127.0.0.1:0",
		Credential:  credential,
		Logger:      slog.New(slog.DiscardHandler),
		FindSite:    func(name string) (Site, bool) { return recordingSite{name, proposals}, true },
		GetTopology: func() config.Topology { return config.Topology{} },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return config.Endpoint{Name: credential.Node, Address: listener.GetAddress()}, proposals
}

// newPacket returns a link packet that carries payload.
func newPacket(t *testing.T, payload string) []byte {
	sender := send.NewSender(send.SenderOptions{RateKbps: 4000, LagLimits: schema.DefaultLagLimits()})
	sender.SetPathConnected(0, true)
	flow, err := sender.OpenFlow(0, link.Control, protocol.SegmentID{Device: "wtg1"}, 0, nil)
	if err != nil || flow.Write(0, []byte(payload)) != nil {
		t.Fatalf("open and write a flow: %v", err)
	}
	var result []byte
	// The sender transmits data only once a replica has answered.
	var receiver receive.Receiver
	for now := time.Duration(0); result == nil && now < 10*time.Second; now += link.PollInterval {
		sender.Poll(now, func(_ int, packet []byte) {
			if bytes.Contains(packet, []byte(payload)) {
				result = packet
			}
			_, _ = receiver.HandleDatagram(now, packet, receive.NewDemux())
		})
		receiver.Poll(now, receive.NewDemux(), link.ReplicaState{Ready: true, ClusterTimeMs: 1}, func(ack []byte) {
			_ = sender.HandleDatagram(now, 0, ack)
		})
	}
	if result == nil {
		t.Fatal("the sender transmitted no data")
	}
	return result
}

func expectProposal(t *testing.T, proposals <-chan proposal, site, payload string) {
	t.Helper()
	select {
	case actual := <-proposals:
		if actual.site != site || !bytes.Contains(actual.command, []byte(payload)) {
			t.Fatalf("site %q was proposed %q; expected %q for site %q", actual.site, actual.command, payload, site)
		}
	case <-time.After(time.Minute):
		t.Fatalf("%q was not proposed", payload)
	}
}

// startTap relays datagrams to target, and replaces each one from the gateway with what rewrite returns.
func startTap(t *testing.T, target string, rewrite func(datagram []byte) [][]byte) string {
	front, frontErr := net.ListenPacket("udp", "127.0.0.1:0")
	back, backErr := net.Dial("udp", target)
	if frontErr != nil || backErr != nil {
		t.Fatal(frontErr, backErr)
	}
	t.Cleanup(func() { _, _ = front.Close(), back.Close() })
	var gateway atomic.Value
	go func() {
		for buffer := make([]byte, readBufferSize); ; {
			size, err := back.Read(buffer)
			if err != nil {
				return
			}
			_, _ = front.WriteTo(buffer[:size], gateway.Load().(net.Addr))
		}
	}()
	go func() {
		for buffer := make([]byte, readBufferSize); ; {
			size, address, err := front.ReadFrom(buffer)
			if err != nil {
				return
			}
			gateway.Store(address)
			for _, datagram := range rewrite(buffer[:size]) {
				_, _ = back.Write(datagram)
			}
		}
	}()
	return front.LocalAddr().String()
}

func listForgeries(record []byte) [][]byte {
	noise := make([]byte, 9000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	// The last one is an unencrypted fatal alert.
	forgeries := [][]byte{
		record[:1], record[:len(record)-1], noise[:100], noise, {21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 99, 0, 2, 2, 40},
	}
	for index := range record {
		damaged := slices.Clone(record)
		damaged[index] ^= 1
		forgeries = append(forgeries, damaged)
	}
	return forgeries
}

func TestReplayedAndForgedDatagramsChangeNothing(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	endpoint, proposals := startListener(t, issuer.Issue(pki.RoleTwin, "", "twin-1"))
	var isTampering atomic.Bool
	endpoint.Address = startTap(t, endpoint.Address, func(datagram []byte) [][]byte {
		if isTampering.Load() {
			return append(listForgeries(datagram), datagram, datagram)
		}
		return [][]byte{datagram}
	})
	connection, err := Dial(t.Context(), endpoint, issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1"),
		DialOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	// A second proposal of one payload would arrive in place of the next payload.
	for _, payload := range []string{"first payload", "second payload", "third payload", "fourth payload"} {
		connection.Send(newPacket(t, payload))
		expectProposal(t, proposals, "fenmark", payload)
		isTampering.Store(true)
	}
}

func TestSendingKeyIsUpdatedWithoutLosingADatagram(t *testing.T) {
	// The low bits of a record's first byte are those of its epoch, which is 3 after the handshake.
	const epochMask, firstEpoch = 3, 3
	issuer := pkitest.NewIssuer(t)
	endpoint, proposals := startListener(t, issuer.Issue(pki.RoleTwin, "", "twin-1"))
	var epochBits atomic.Uint32
	endpoint.Address = startTap(t, endpoint.Address, func(datagram []byte) [][]byte {
		epochBits.Store(uint32(datagram[0] & epochMask))
		return [][]byte{datagram}
	})
	connection := expect.Must(Dial(t.Context(), endpoint, issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1"),
		DialOptions{}))
	defer connection.Close()
	connection.recordCount = recordsPerKey - 1
	go connection.Serve(slog.New(slog.DiscardHandler), func([]byte) error { return nil })
	expect.WaitUntil(t, func() bool {
		connection.Send(newPacket(t, "payload"))
		expectProposal(t, proposals, "fenmark", "payload")
		return epochBits.Load() == (firstEpoch+1)&epochMask
	}, func() string { return "the epoch has not changed" })
}

func TestOnlyUnrevokedGatewaysWriteAndOnlyToTheirSite(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	twin, revoked := issuer.Issue(pki.RoleTwin, "", "twin-1"), issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1")
	twin.SetRevoked([]string{revoked.Serial})
	foreign := pkitest.NewIssuer(t).Issue(pki.RoleGateway, "fenmark", "gateway-1")
	foreign.Roots = twin.Roots
	endpoint, proposals := startListener(t, twin)
	for _, credential := range []*pki.Credential{revoked, foreign, issuer.Issue(pki.RoleDevice, "fenmark", "wtg1")} {
		// In DTLS 1.3 a client can finish its handshake before the server has judged its certificate.
		if connection, err := Dial(t.Context(), endpoint, credential, DialOptions{}); err == nil {
			connection.Send(newPacket(t, "refused payload"))
			connection.Serve(slog.Default(), func([]byte) error { return nil })
		}
	}
	accepted := issuer.Issue(pki.RoleGateway, "other", "gateway-1")
	connection, err := Dial(t.Context(), endpoint, accepted, DialOptions{})
	if err != nil {
		t.Fatal(err)
	}
	connection.Send(newPacket(t, "accepted payload"))
	expectProposal(t, proposals, "other", "accepted payload")
	// Serve returns only if the revocation ends the open session.
	twin.SetRevoked([]string{accepted.Serial})
	connection.Serve(slog.Default(), func([]byte) error { return nil })
}
