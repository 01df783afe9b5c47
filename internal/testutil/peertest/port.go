package peertest

import (
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
)

// The ports lie below those of localcluster, and below the ephemeral ones, which any connection could take.
// A twin uses a group of portsPerGroup.
const firstPort, portsPerGroup, groupCount = 8000, 3, 1300

// ReservePortNumber returns a free loopback TCP port, which is also valid as a twin's first port. Until the test ends
// it holds the UDP port of that number, so that no other test, in any process, gets the port while its server is down.
func ReservePortNumber(t testing.TB) int {
	t.Helper()
	getAddress := func(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
	isFree := func(socket io.Closer, err error) bool { return err == nil && socket.Close() == nil }
	for _, group := range rand.Perm(groupCount) {
		port := firstPort + portsPerGroup*group
		reservation, err := net.ListenPacket("udp", getAddress(port))
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = reservation.Close() })
		if isFree(net.Listen("tcp", getAddress(port))) && isFree(net.ListenPacket("udp", getAddress(port+1))) &&
			isFree(net.Listen("tcp", getAddress(port+2))) {
			return port
		}
	}
	t.Fatal("no port is free")
	return 0
}

// ReservePort is ReservePortNumber as text.
func ReservePort(t testing.TB) string {
	t.Helper()
	return strconv.Itoa(ReservePortNumber(t))
}
