package lan

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"
)

func TestSocketKeepsOrderWithoutBlockingOnAPeerThatDoesNotRead(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer func() { _ = listener.Close() }()
	plain, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	defer func() { _ = plain.Close() }()
	peer, err := listener.Accept()
	check(err)
	defer func() { _ = peer.Close() }()
	const maxBacklogBytes = 32 << 20
	s := NewSocket(plain.(*net.TCPConn), maxBacklogBytes)

	expected := make([]byte, maxBacklogBytes/2)
	rand.Read(expected)
	for offset := 0; offset < len(expected); offset += 4096 {
		_, err := s.Write(expected[offset : offset+4096])
		check(err)
	}
	s.CloseAfterBacklog(time.Minute)
	actual, err := io.ReadAll(peer)
	check(err)
	if !bytes.Equal(actual, expected) {
		t.Error("the peer read other bytes than were written")
	}
}
