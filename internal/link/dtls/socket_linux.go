package dtls

import (
	"errors"
	"syscall"
)

// forbidFragmentation makes a datagram above the path MTU a loss, which RFC 8899 needs: a probe that
// arrived in fragments would confirm a size at which every packet costs two.
func forbidFragmentation(network, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		// An IPv6 socket sends to IPv4 addresses too, under the IPv4 option.
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IP, syscall.IP_MTU_DISCOVER,
			syscall.IP_PMTUDISC_PROBE)
		if network == "udp6" && optionErr == nil {
			optionErr = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IPV6, syscall.IPV6_MTU_DISCOVER,
				syscall.IPV6_PMTUDISC_PROBE)
		}
	})
	return errors.Join(err, optionErr)
}
