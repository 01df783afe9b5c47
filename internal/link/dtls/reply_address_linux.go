package dtls

import (
	"errors"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// replySocket answers each peer from the local address to which the peer has sent. On the wildcard address, the kernel
// would choose the source by the route, and a NAT or a connected socket drops an answer from another address.
type replySocket struct{ *net.UDPConn }

// peerAddress is a remote address with the control message that selects the source of answers.
type peerAddress struct {
	*net.UDPAddr
	sourceControl []byte
}

func newReplySocket(socket *net.UDPConn) (net.PacketConn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	// An IPv6 socket reports the destination of an IPv4 datagram as a mapped address, and accepts one as the source.
	level, option := unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	if socket.LocalAddr().(*net.UDPAddr).IP.To4() != nil {
		level, option = unix.IPPROTO_IP, unix.IP_PKTINFO
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) { optionErr = unix.SetsockoptInt(int(descriptor), level, option, 1) })
	return replySocket{socket}, errors.Join(err, optionErr)
}

func (s replySocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	control := make([]byte, unix.CmsgSpace(unix.SizeofInet6Pktinfo))
	size, controlSize, _, remote, err := s.ReadMsgUDP(buffer, control)
	if err != nil {
		return 0, nil, err
	}
	// The received message is valid for sending. Without its interface index, the route chooses the interface.
	header, data, _, err := unix.ParseOneSocketControlMessage(control[:controlSize])
	if err != nil {
		return 0, nil, err
	}
	indexOffset := unsafe.Offsetof(unix.Inet6Pktinfo{}.Ifindex)
	if header.Level == unix.IPPROTO_IP {
		indexOffset = unsafe.Offsetof(unix.Inet4Pktinfo{}.Ifindex)
	}
	clear(data[indexOffset:][:4])
	return size, peerAddress{remote, control[:controlSize]}, nil
}

func (s replySocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	peer := address.(peerAddress) // DTLS writes only to addresses that it has read.
	size, _, err := s.WriteMsgUDP(packet, peer.sourceControl, peer.UDPAddr)
	return size, err
}
