package dtls

import (
	"cmp"
	"net"
	"sync/atomic"
	"time"
)

// ipv6ExtraSize is by how much the header of IPv6 exceeds that of IPv4.
const ipv6ExtraSize = 20

// The first byte of a protected record has three fixed bits and the lowest two of its epoch (RFC 9147, section 4).
const recordEpochMask, handshakeEpochBits = 0b1110_0011, 0b0010_0010

// ByteCounters counts what a gateway's sockets carry besides the datagrams of their sessions with IPv4 headers.
type ByteCounters struct {
	// HandshakeSent counts the datagrams that handshakes send, from the IP header inward.
	HandshakeSent atomic.Int64
	// Overhead counts handshakes in both directions, and the longer headers of IPv6.
	Overhead atomic.Int64
}

// countingSocket updates ByteCounters.
type countingSocket struct {
	net.PacketConn
	counters        *ByteCounters
	extraHeaderSize int64
	// isEstablished means that the handshake has succeeded, and isAnswered that the replica has sent a part of it.
	isEstablished atomic.Bool
	isAnswered    *atomic.Bool
	// startTime precedes the handshake.
	startTime time.Time
	// hasCloseRequest means that the session has called Close.
	hasCloseRequest atomic.Bool
}

func newCountingSocket(socket net.PacketConn, peer *net.UDPAddr, options DialOptions) *countingSocket {
	s := &countingSocket{
		PacketConn: socket, counters: cmp.Or(options.Counters, &ByteCounters{}),
		isAnswered: cmp.Or(options.IsAnswered, &atomic.Bool{}), startTime: time.Now(),
	}
	if peer.IP.To4() == nil {
		s.extraHeaderSize = ipv6ExtraSize
	}
	return s
}

// isHandshake also holds for the last flight's repetitions, which a round trip above flightInterval causes after the
// session is established. The time excludes a later epoch with the same bits.
func (s *countingSocket) isHandshake(datagram []byte) bool {
	return !s.isEstablished.Load() || len(datagram) > 0 && datagram[0]&recordEpochMask == handshakeEpochBits &&
		time.Since(s.startTime) < 2*handshakeTimeout
}

// countDatagram returns the size of a datagram from the IP header inward if it belongs to the handshake, or 0.
func (s *countingSocket) countDatagram(datagram []byte) int64 {
	if !s.isHandshake(datagram) {
		s.counters.Overhead.Add(s.extraHeaderSize)
		return 0
	}
	wireSize := int64(len(datagram)+ipUDPHeaderSize) + s.extraHeaderSize
	s.counters.Overhead.Add(wireSize)
	return wireSize
}

func (s *countingSocket) WriteTo(datagram []byte, address net.Addr) (int, error) {
	s.counters.HandshakeSent.Add(s.countDatagram(datagram))
	return s.PacketConn.WriteTo(datagram, address)
}

func (s *countingSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, address, err := s.PacketConn.ReadFrom(buffer)
	if err == nil {
		s.isAnswered.Store(true)
		s.countDatagram(buffer[:size])
	}
	return size, address, err
}

// Close leaves the socket of a running handshake to endHandshake.
func (s *countingSocket) Close() error {
	if s.hasCloseRequest.Store(true); !s.isEstablished.Load() {
		return nil
	}
	return s.PacketConn.Close()
}

// endHandshake must follow the handshake, and the Close of a session whose handshake has failed.
func (s *countingSocket) endHandshake(isEstablished bool) {
	s.isEstablished.Store(isEstablished)
	switch {
	case !isEstablished && s.isAnswered.Load():
		go s.countRetransmissions()
	case !isEstablished || s.hasCloseRequest.Load():
		_ = s.PacketConn.Close()
	}
}

// countRetransmissions counts the flights that the replica repeats until its handshakeTimeout, and closes the socket.
func (s *countingSocket) countRetransmissions() {
	err := s.SetReadDeadline(time.Now().Add(handshakeTimeout + backgroundFlightInterval))
	for buffer := make([]byte, readBufferSize); err == nil; {
		_, _, err = s.ReadFrom(buffer)
	}
	_ = s.PacketConn.Close()
}
