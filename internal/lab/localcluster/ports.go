package localcluster

import (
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
	maxPortAttempts                  = 1000
)

// portSet reserves loopback ports for the lifetime of a cluster. A port is reserved by binding
// the same number in the protocol that its node does not use, which other clusters test for.
type portSet struct {
	reservations []io.Closer
	// err is the first failure. After one, reserve returns an unusable address.
	err error
}

// reserve returns the first free address of network, "tcp" or "udp", from firstPort on.
func (p *portSet) reserve(network string, firstPort int) string {
	otherNetwork := map[string]string{"tcp": "udp", "udp": "tcp"}[network]
	var err error
	for port := firstPort; port < firstPort+maxPortAttempts; port++ {
		address := fmt.Sprintf("127.0.0.1:%d", port)
		var reservation, probe io.Closer
		if reservation, err = bindAddress(otherNetwork, address); err != nil {
			continue
		}
		if probe, err = bindAddress(network, address); err == nil {
			p.reservations = append(p.reservations, reservation)
			p.err = errors.Join(p.err, probe.Close())
			return address
		}
		err = errors.Join(err, reservation.Close())
	}
	p.err = errors.Join(p.err, fmt.Errorf("no free loopback port from %d on: %w", firstPort, err))
	return ""
}

func (p *portSet) reserveRandom(network string) string {
	return p.reserve(network, firstRandomPort+rand.IntN(randomPortCount))
}

func bindAddress(network, address string) (io.Closer, error) {
	if network == "tcp" {
		return net.Listen(network, address)
	}
	return net.ListenPacket(network, address)
}

func (p *portSet) close() (err error) {
	for _, reservation := range p.reservations {
		err = errors.Join(err, reservation.Close())
	}
	return err
}
