package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

const (
	// firstAPIPort is the API port of twin-1, if it is free.
	firstAPIPort = 7401
	// Other ports are drawn from below the kernel's ephemeral range, where no outgoing
	// connection can take one while its node is down. On some machines that range starts at 16384.
	firstRandomPort, randomPortCount = 12000, 4000
	// A large fleet also draws higher ones, up to the start of Linux's default ephemeral range.
	maxRandomPortCount = 32768 - firstRandomPort
	maxPortAttempts    = 1000
)

// portSet reserves loopback ports for the lifetime of a cluster. A port is reserved by binding a UDP port that no
// node uses, which other clusters test for.
type portSet struct {
	reservations []io.Closer
	// err is the first failure. After one, the methods return an unusable address.
	err error
}

// reserveAPI returns the first free TCP address from firstAPIPort on. Its reservation has the same number.
func (p *portSet) reserveAPI() string {
	return p.reserve(func(attempt int) (port, reservedPort int) {
		return firstAPIPort + attempt, firstAPIPort + attempt
	})
}

// reserveRandom returns an address that is free for TCP and UDP. Its port is even, and its reservation the next.
func (p *portSet) reserveRandom() string {
	return p.reserve(func(int) (port, reservedPort int) {
		port = firstRandomPort + 2*rand.IntN(min(max(randomPortCount, 4*len(p.reservations)), maxRandomPortCount)/2)
		return port, port + 1
	})
}

func (p *portSet) reserve(getPorts func(attempt int) (port, reservedPort int)) string {
	var err error
	for attempt := range maxPortAttempts {
		port, reservedPort := getPorts(attempt)
		var reservation io.Closer
		if reservation, err = bindPort("udp", reservedPort); err != nil {
			continue
		}
		if err = probePort("tcp", port); err == nil && port != reservedPort {
			err = probePort("udp", port)
		}
		if err == nil {
			p.reservations = append(p.reservations, reservation)
			return formatAddress(port)
		}
		err = errors.Join(err, reservation.Close())
	}
	p.err = cmp.Or(p.err, fmt.Errorf("no free loopback port in %d attempts: %w", maxPortAttempts, err))
	return ""
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func probePort(network string, port int) error {
	socket, err := bindPort(network, port)
	if err != nil {
		return err
	}
	return socket.Close()
}

func bindPort(network string, port int) (io.Closer, error) {
	if network == "tcp" {
		return net.Listen(network, formatAddress(port))
	}
	return net.ListenPacket(network, formatAddress(port))
}

func (p *portSet) close() (err error) {
	for _, reservation := range p.reservations {
		err = errors.Join(err, reservation.Close())
	}
	return err
}
