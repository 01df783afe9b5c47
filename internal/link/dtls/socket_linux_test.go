package dtls

import (
	"net"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDialMarksItsDatagramsWithTheDSCP(t *testing.T) {
	server := expect.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { expect.NoError(t, server.Close()) }()
	expect.NoError(t, expect.Must(server.SyscallConn()).Control(func(descriptor uintptr) {
		expect.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IP, syscall.IP_RECVTOS, 1))
	}))
	credential := pkitest.NewIssuer(t).Issue(pki.RoleGateway, "fenmark", "gateway-1")
	go func() {
		// The handshake gets no answer, and ends with the test.
		_, _ = Dial(t.Context(), config.Endpoint{Name: "twin-1", Address: server.LocalAddr().String()}, credential,
			DialOptions{DSCP: 46})
	}()
	control := make([]byte, 64)
	_, controlSize, _, _, err := server.ReadMsgUDP(make([]byte, readBufferSize), control)
	expect.NoError(t, err)
	expect.Equal(t, "DSCP", expect.Must(syscall.ParseSocketControlMessage(control[:controlSize]))[0].Data[0]>>2, 46)
}
