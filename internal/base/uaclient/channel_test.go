package uaclient

import (
	"net"
	"testing"
	"time"

	"github.com/gopcua/opcua/uacp"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestServersLimitsApplyOnlyToRequests(t *testing.T) {
	listener := expect.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		server := expect.Must(uacp.NewConn(expect.Must(listener.AcceptTCP()), nil))
		defer func() { _ = server.Close() }()
		expect.Must(server.Receive())
		_ = server.Send("ACKF", &uacp.Acknowledge{ReceiveBufSize: 8192, SendBufSize: 65535, MaxMessageSize: 65536})
	}()
	c := New(Options{URL: "opc.tcp://" + listener.Addr().String(), Timeout: time.Minute})
	expect.NoError(t, c.dial(t.Context()))
	defer c.closeChannel()
	expect.Equal(t, "the limits of a request", []int{int(c.conn.SendBufSize()), c.maxMessageSize}, []int{8192, 65536})
	expect.Equal(t, "the limits of a response", []uint32{c.conn.ReceiveBufSize(), c.conn.MaxMessageSize()},
		[]uint32{65535, maxResponseSize})
}
