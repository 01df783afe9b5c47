package dtls

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The route to a client on 127.0.0.1 has that source address, and the client's connected socket drops it.
func TestWildcardListenerAnswersFromASecondaryAddress(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	listener := expect.Must(Listen(ListenerOptions{
		Address:     ":0",
		Credential:  issuer.Issue(pki.RoleTwin, "", "twin-1"),
		Logger:      slog.New(slog.DiscardHandler),
		FindSite:    func(name string) (Site, bool) { return recordingSite{name: name}, true },
		GetTopology: func() config.Topology { return config.Topology{} },
	}))
	defer func() { _ = listener.Close() }()
	_, port, err := net.SplitHostPort(listener.GetAddress())
	expect.NoError(t, err)
	relay := startNAT(t, net.JoinHostPort("127.0.0.2", port))
	connection, err := Dial(t.Context(), config.Endpoint{Name: "twin-1", Address: relay.front.LocalAddr().String()},
		issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1"), DialOptions{})
	expect.NoError(t, err)
	connection.Close()
}

func TestIPv4SocketAnswersFromASecondaryAddress(t *testing.T) {
	socket := expect.Must(net.ListenUDP("udp4", nil))
	defer func() { _ = socket.Close() }()
	replier := expect.Must(newReplySocket(socket))
	client := expect.Must(net.DialUDP("udp4", nil,
		&net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: socket.LocalAddr().(*net.UDPAddr).Port}))
	defer func() { _ = client.Close() }()
	buffer := make([]byte, 1)
	expect.Must(client.Write(buffer))
	_, peer, err := replier.ReadFrom(buffer)
	expect.NoError(t, err, client.SetReadDeadline(time.Now().Add(time.Minute)))
	expect.Must(replier.WriteTo(buffer, peer))
	expect.Must(client.Read(buffer))
}
