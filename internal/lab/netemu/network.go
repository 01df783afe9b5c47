// Package netemu emulates the network between a run's processes, without privileges. A node reaches another through
// a Route, and all routes between two nodes share one linkemu bottleneck per direction. A route carries UDP as it is,
// and TCP through a user-space TCP stack, so that loss causes retransmissions, backoff and a smaller window.
package netemu

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
)

// CommandName is the twinsync subcommand that calls Start.
const CommandName = "emulate-network"

// Route forwards the TCP connections and UDP datagrams that node From sends to Listen to Target, which is an address
// of node To.
type Route struct {
	From   string `yaml:"from"`
	To     string `yaml:"to"`
	Listen string `yaml:"listen"`
	Target string `yaml:"target"`
	// FixedDelay, unless it is 0, states that the paths between the nodes have only that delay, and never change. TCP
	// then bypasses the stack.
	FixedDelay time.Duration `yaml:"fixed_delay,omitempty"`
}

// Path holds the conditions of the packets from one node to another.
type Path struct {
	From       string             `json:"from" yaml:"from"`
	To         string             `json:"to" yaml:"to"`
	Conditions linkemu.Conditions `json:"conditions" yaml:"conditions"`
}

// Config is the content of the emulator's configuration file.
type Config struct {
	Routes []Route `yaml:"routes"`
	// Paths holds the initial conditions. A path that is not listed is clear.
	Paths []Path `yaml:"paths"`
	Seed  uint64 `yaml:"seed"`
}

// Complete implements config.File.
func (*Config) Complete(string) error { return nil }

// nodePair holds two names in ascending order. The uplink of its relay leads from the first to the second.
type nodePair [2]string

func getNodePair(from, to string) (nodePair, linkemu.Direction) {
	if from < to {
		return nodePair{from, to}, linkemu.Uplink
	}
	return nodePair{to, from}, linkemu.Downlink
}

// Network is a running emulator. It is safe for concurrent use.
type Network struct {
	relays map[nodePair]*linkemu.Relay
	tcp    *tcpRelay
}

// Start listens on every route of config.
func Start(config Config, logger *slog.Logger) (_ *Network, err error) {
	n := &Network{relays: map[nodePair]*linkemu.Relay{}}
	defer func() {
		if err != nil {
			err = errors.Join(err, n.Close())
		}
	}()
	for _, route := range config.Routes {
		pair, _ := getNodePair(route.From, route.To)
		if n.relays[pair] != nil {
			continue
		}
		relay, err := linkemu.StartRelay(linkemu.Config{
			Routes: listUDPRoutes(config.Routes, pair), Link: linkemu.ClearConditions(),
			Seed: config.Seed + uint64(len(n.relays)),
		}, logger)
		if err != nil {
			return nil, fmt.Errorf("between %s and %s: %w", route.From, route.To, err)
		}
		n.relays[pair] = relay
	}
	for _, path := range config.Paths {
		if err := n.SetPath(path); err != nil {
			return nil, err
		}
	}
	if n.tcp, err = startTCPRelay(config.Routes, n.relays); err != nil {
		return nil, err
	}
	return n, nil
}

func listUDPRoutes(routes []Route, pair nodePair) (selected []linkemu.Route) {
	for _, route := range routes {
		if routePair, direction := getNodePair(route.From, route.To); routePair == pair {
			selected = append(selected, linkemu.Route{Listen: route.Listen, Target: route.Target, Direction: direction})
		}
	}
	return selected
}

// SetPath replaces the conditions of one path.
func (n *Network) SetPath(path Path) error {
	pair, direction := getNodePair(path.From, path.To)
	relay := n.relays[pair]
	if relay == nil {
		return fmt.Errorf("no route joins %q and %q", path.From, path.To)
	}
	if err := path.Conditions.Validate(); err != nil {
		return fmt.Errorf("the path from %s to %s: %w", path.From, path.To, err)
	}
	relay.SetConditions(direction, path.Conditions)
	return nil
}

// Close releases the sockets and ends every connection.
func (n *Network) Close() (err error) {
	if n.tcp != nil {
		n.tcp.close()
	}
	for _, relay := range n.relays {
		err = errors.Join(err, relay.Close())
	}
	return err
}
