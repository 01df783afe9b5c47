package linkemu

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

const (
	maxDatagramSize        = 65_535
	socketBufferSize       = 4 << 20
	defaultMaxSessionCount = 128
)

// Route forwards the datagrams that arrive at Listen to Target over the uplink, and the replies
// over the downlink.
type Route struct {
	Listen string `json:"listen" yaml:"listen"`
	Target string `json:"target" yaml:"target"`
	// Direction is that of the datagrams to Target. A configuration file's routes all use the uplink.
	Direction Direction `json:"-" yaml:"-"`
}

// Config is the content of the link emulator's configuration file.
type Config struct {
	Routes []Route `yaml:"routes"`
	// ControlAddress is the loopback address of the HTTP control interface; empty disables it.
	ControlAddress string     `yaml:"control_address"`
	Link           Conditions `yaml:"link"`
	Seed           uint64     `yaml:"seed"`
	// MaxSessionCount limits the client addresses of one route. A client that redials from a new port leaves its old
	// session behind, so the least recently used one is closed at the limit.
	MaxSessionCount uint `yaml:"max_sessions,omitempty"`
}

// Complete validates c. It implements config.File.
func (c *Config) Complete(string) error {
	if len(c.Routes) == 0 {
		return errors.New("routes is empty: list at least one pair of listen and target addresses")
	}
	if err := c.Link.Validate(); err != nil {
		return fmt.Errorf("link: %w", err)
	}
	return nil
}

// Status is the state of a Relay.
type Status struct {
	// StartTime is the start of interval number 0.
	StartTime time.Time  `json:"start_time"`
	Link      Conditions `json:"link"`
	Uplink    Counters   `json:"uplink"`
	Downlink  Counters   `json:"downlink"`
}

// destination is the socket that sends a delivered packet, and the address that it is sent to.
type destination struct {
	socket  *net.UDPConn
	address netip.AddrPort
	// deliver, unless it is nil, replaces the socket.
	deliver func()
}

// Relay carries all of its UDP routes over one shared pair of bottlenecks, in real time.
type Relay struct {
	logger          *slog.Logger
	startTime       time.Time
	maxSessionCount int
	listeners       []*net.UDPConn
	control         *http.Server
	controlAddress  string
	goroutines      sync.WaitGroup
	wake            chan struct{}
	closed          chan struct{}

	mutex       sync.Mutex
	bottlenecks [2]*Bottleneck
}

// StartRelay listens on every address of config.
func StartRelay(config Config, logger *slog.Logger) (*Relay, error) {
	if err := config.Complete(""); err != nil {
		return nil, err
	}
	r := &Relay{logger: logger, startTime: time.Now(), wake: make(chan struct{}, 1), closed: make(chan struct{})}
	r.maxSessionCount = int(cmp.Or(config.MaxSessionCount, defaultMaxSessionCount))
	for _, direction := range []Direction{Uplink, Downlink} {
		r.bottlenecks[direction] = NewBottleneck(direction, config.Link, config.Seed)
	}
	for index, route := range config.Routes {
		if err := r.startRoute(route); err != nil {
			return nil, errors.Join(fmt.Errorf("routes[%d]: %w", index, err), r.Close())
		}
	}
	if err := r.startControl(config.ControlAddress); err != nil {
		return nil, errors.Join(fmt.Errorf("control_address: %w", err), r.Close())
	}
	r.goroutines.Go(r.deliverPackets)
	return r, nil
}

// GetListenAddress returns the bound address of the route at routeIndex.
func (r *Relay) GetListenAddress(routeIndex int) string {
	return r.listeners[routeIndex].LocalAddr().String()
}

// GetControlAddress returns the bound address of the control interface.
func (r *Relay) GetControlAddress() string { return r.controlAddress }

// GetStatus returns the conditions and counters, with the intervals from number firstInterval on.
func (r *Relay) GetStatus(firstInterval int) Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Since(r.startTime)
	return Status{
		StartTime: r.startTime,
		Link:      r.bottlenecks[Uplink].conditions,
		Uplink:    r.bottlenecks[Uplink].GetCounters(now, firstInterval),
		Downlink:  r.bottlenecks[Downlink].GetCounters(now, firstInterval),
	}
}

// ChangeConditions replaces the fields that the JSON object change names.
func (r *Relay) ChangeConditions(change []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	conditions, err := r.bottlenecks[Uplink].conditions.Merge(change)
	if err != nil {
		return err
	}
	for _, bottleneck := range r.bottlenecks {
		bottleneck.SetConditions(time.Since(r.startTime), conditions)
	}
	r.wakeDelivery()
	return nil
}

// Close releases the sockets and drops the packets on the link.
func (r *Relay) Close() error {
	close(r.closed)
	var err error
	for _, listener := range r.listeners {
		err = errors.Join(err, listener.Close())
	}
	if r.control != nil {
		err = errors.Join(err, r.control.Close())
	}
	r.goroutines.Wait()
	return err
}

func (r *Relay) startRoute(route Route) error {
	listenAddress, err := net.ResolveUDPAddr("udp", route.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	target, err := net.ResolveUDPAddr("udp", route.Target)
	if err != nil {
		return fmt.Errorf("target: %w", err)
	}
	if listenAddress.Port == 0 && listenAddress.IP == nil || target.Port == 0 || target.IP == nil {
		return fmt.Errorf("listen %q and target %q must both have the form HOST:PORT", route.Listen, route.Target)
	}
	listener, err := net.ListenUDP("udp", listenAddress)
	if err != nil {
		return err
	}
	r.listeners = append(r.listeners, listener)
	r.goroutines.Go(func() { r.serveRoute(listener, target, route.Direction) })
	return nil
}

// session gives one client address its own socket, so that the target can tell clients apart.
type session struct {
	socket   *net.UDPConn
	lastUsed time.Time
}

func (r *Relay) serveRoute(listener *net.UDPConn, target *net.UDPAddr, direction Direction) {
	sessions := map[netip.AddrPort]*session{}
	r.readDatagrams(listener, func(payload []byte, client netip.AddrPort) {
		if sessions[client] == nil {
			r.evictSession(sessions)
			socket, err := net.DialUDP("udp", nil, target)
			if err != nil {
				r.logger.Warn("cannot open a socket to the route's target", "target", target, "error", err)
				return
			}
			sessions[client] = &session{socket: socket}
			r.goroutines.Go(func() {
				r.readDatagrams(socket, func(reply []byte, _ netip.AddrPort) {
					r.sendPacket(direction.Reverse(), reply, destination{socket: listener, address: client})
				})
			})
		}
		sessions[client].lastUsed = time.Now()
		r.sendPacket(direction, payload, destination{socket: sessions[client].socket})
	})
	for _, session := range sessions {
		_ = session.socket.Close()
	}
}

func (r *Relay) evictSession(sessions map[netip.AddrPort]*session) {
	if len(sessions) < r.maxSessionCount {
		return
	}
	var oldest netip.AddrPort
	for client, session := range sessions {
		if !oldest.IsValid() || session.lastUsed.Before(sessions[oldest].lastUsed) {
			oldest = client
		}
	}
	_ = sessions[oldest].socket.Close()
	delete(sessions, oldest)
}

// readDatagrams calls handle until socket is closed. Other errors are ICMP reports about a
// stopped target, which a radio link would not pass on.
func (r *Relay) readDatagrams(socket *net.UDPConn, handle func([]byte, netip.AddrPort)) {
	if err := socket.SetReadBuffer(socketBufferSize); err != nil {
		r.logger.Debug("cannot enlarge the receive buffer", "error", err)
	}
	buffer := make([]byte, maxDatagramSize)
	for {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			handle(bytes.Clone(buffer[:size]), source)
		}
	}
}

func (r *Relay) sendPacket(direction Direction, payload []byte, to destination) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bottleneck := r.bottlenecks[direction]
	oldDeadline, wasBusy := bottleneck.NextDeadline()
	bottleneck.Send(time.Since(r.startTime), Packet{payload, to})
	if deadline, _ := bottleneck.NextDeadline(); !wasBusy || deadline < oldDeadline {
		r.wakeDelivery()
	}
}

func (r *Relay) wakeDelivery() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *Relay) deliverPackets() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var packets []Packet
	for {
		select {
		case <-r.closed:
			return
		case <-r.wake:
		case <-timer.C:
		}
		var deadline time.Duration
		packets, deadline = r.receivePackets(packets[:0])
		for _, packet := range packets {
			// A failed write is a lost packet: the target has stopped, or the session was evicted.
			if to := packet.Destination.(destination); to.deliver != nil {
				to.deliver()
			} else if to.address.IsValid() {
				_, _ = to.socket.WriteToUDPAddrPort(packet.Payload, to.address)
			} else {
				_, _ = to.socket.Write(packet.Payload)
			}
		}
		timer.Reset(deadline - time.Since(r.startTime))
	}
}

// receivePackets appends the packets that have arrived, and returns when to call it again.
func (r *Relay) receivePackets(packets []Packet) ([]Packet, time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Since(r.startTime)
	earliest := now + time.Hour
	for _, bottleneck := range r.bottlenecks {
		for packet, ok := bottleneck.Receive(now); ok; packet, ok = bottleneck.Receive(now) {
			packets = append(packets, packet)
		}
		if deadline, found := bottleneck.NextDeadline(); found {
			earliest = min(earliest, deadline)
		}
	}
	return packets, earliest
}
