package dtls

import (
	"errors"
	"syscall"
)

// configureSocket sets the DSCP, and makes a datagram above the path MTU a loss, which RFC 8899 needs: a probe that
// arrived in fragments would confirm a size at which every packet costs two.
func configureSocket(network string, socket syscall.RawConn, dscp int) error {
	// The two lowest bits of the traffic class belong to ECN.
	trafficClass := dscp << 2
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		setOption := func(level, name, value int) {
			optionErr = errors.Join(optionErr, syscall.SetsockoptInt(int(descriptor), level, name, value))
		}
		// An IPv6 socket sends to IPv4 addresses too, under the IPv4 options.
		setOption(syscall.IPPROTO_IP, syscall.IP_MTU_DISCOVER, syscall.IP_PMTUDISC_PROBE)
		setOption(syscall.IPPROTO_IP, syscall.IP_TOS, trafficClass)
		if network == "udp6" {
			setOption(syscall.IPPROTO_IPV6, syscall.IPV6_MTU_DISCOVER, syscall.IPV6_PMTUDISC_PROBE)
			setOption(syscall.IPPROTO_IPV6, syscall.IPV6_TCLASS, trafficClass)
		}
	})
	return errors.Join(err, optionErr)
}
