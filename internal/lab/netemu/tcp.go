package netemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"twinsync.example/twinsync/internal/lab/linkemu"
)

const (
	interfaceID          = 1
	interfaceMTU         = 1500
	interfaceQueueLength = 1 << 14
	maxHandshakeCount    = 4096
	// connectTimeout ends a handshake on a cut path. The node that dialed cannot, because its own has succeeded.
	connectTimeout = 10 * time.Second
)

// The stack has both ends of every connection. The server's port is 1 plus the route's index.
var (
	clientAddress = tcpip.AddrFrom4([4]byte{10, 0, 0, 1})
	serverAddress = tcpip.AddrFrom4([4]byte{10, 0, 0, 2})
)

// tcpRelay joins each accepted connection to its route's target by a connection of its own stack, whose IP packets
// cross the route's relay.
type tcpRelay struct {
	routes     []Route
	relays     map[nodePair]*linkemu.Relay
	stack      *stack.Stack
	endpoint   *channel.Endpoint
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func startTCPRelay(routes []Route, relays map[nodePair]*linkemu.Relay) (*tcpRelay, error) {
	r := &tcpRelay{routes: routes, relays: relays, endpoint: channel.New(interfaceQueueLength, interfaceMTU, "")}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	err := r.createStack()
	for index := 0; err == nil && index < len(routes); index++ {
		var listener net.Listener
		if listener, err = net.Listen("tcp", routes[index].Listen); err == nil {
			context.AfterFunc(r.ctx, func() { _ = listener.Close() })
			r.goroutines.Go(func() { r.acceptConnections(listener, index) })
		}
	}
	if err != nil {
		r.close()
		return nil, err
	}
	r.goroutines.Go(r.forwardPackets)
	return r, nil
}

// createStack selects Linux's defaults: CUBIC, selective acknowledgements and RACK.
func (r *tcpRelay) createStack() error {
	r.stack = stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocolCUBIC},
	})
	addAddress := func(address tcpip.Address) tcpip.Error {
		return r.stack.AddProtocolAddress(interfaceID,
			tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: address.WithPrefix()},
			stack.AddressProperties{})
	}
	r.stack.SetTransportProtocolHandler(tcp.ProtocolNumber,
		tcp.NewForwarder(r.stack, 0, maxHandshakeCount, r.connectTarget).HandlePacket)
	if err := cmp.Or(r.stack.CreateNIC(interfaceID, r.endpoint), addAddress(clientAddress), addAddress(serverAddress),
		r.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPSACKEnabled(true)))); err != nil {
		return fmt.Errorf("create the TCP stack: %s", err)
	}
	r.stack.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: interfaceID})
	return nil
}

func (r *tcpRelay) close() {
	r.cancel()
	r.goroutines.Wait()
	r.stack.Destroy()
}

// forwardPackets passes each packet of the stack through its route's relay, and back into the stack.
func (r *tcpRelay) forwardPackets() {
	for sent := r.endpoint.ReadContext(r.ctx); sent != nil; sent = r.endpoint.ReadContext(r.ctx) {
		content := sent.ToBuffer()
		packet := header.IPv4(content.Flatten())
		content.Release()
		sent.DecRef()
		segment, isReply := header.TCP(packet.Payload()), packet.SourceAddress() == serverAddress
		port := segment.DestinationPort()
		if isReply {
			port = segment.SourcePort()
		}
		pair, direction := getNodePair(r.routes[port-1].From, r.routes[port-1].To)
		if isReply {
			direction = direction.Reverse()
		}
		r.relays[pair].CarryIPPacket(direction, packet, func() {
			received := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(packet)})
			r.endpoint.InjectInbound(ipv4.ProtocolNumber, received)
			received.DecRef()
		})
	}
}

func (r *tcpRelay) acceptConnections(listener net.Listener, routeIndex int) {
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			r.goroutines.Go(func() { r.serveConnection(accepted.(*net.TCPConn), routeIndex) })
		}
	}
}

func (r *tcpRelay) serveConnection(accepted *net.TCPConn, routeIndex int) {
	if route := r.routes[routeIndex]; route.FixedDelay > 0 {
		r.delayConnection(accepted, route)
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, connectTimeout)
	defer cancel()
	emulated, err := gonet.DialTCPWithBind(ctx, r.stack, tcpip.FullAddress{Addr: clientAddress},
		tcpip.FullAddress{Addr: serverAddress, Port: uint16(routeIndex + 1)}, ipv4.ProtocolNumber)
	if err != nil {
		resetConnection(accepted)
		return
	}
	r.joinConnections(accepted, emulated, copyStream)
}

// resetConnection is the closest that an accepted connection has to a refusal.
func resetConnection(accepted *net.TCPConn) {
	_ = accepted.SetLinger(0)
	_ = accepted.Close()
}

// connectTarget answers a SYN as the route's target does.
func (r *tcpRelay) connectTarget(request *tcp.ForwarderRequest) {
	var dialer net.Dialer
	target, err := dialer.DialContext(r.ctx, "tcp", r.routes[request.ID().LocalPort-1].Target)
	if err != nil {
		request.Complete(true)
		return
	}
	var events waiter.Queue
	endpoint, handshakeErr := request.CreateEndpoint(&events)
	request.Complete(handshakeErr != nil)
	if handshakeErr != nil {
		_ = target.Close()
		return
	}
	r.joinConnections(target, gonet.NewTCPConn(&events, endpoint), copyStream)
}

func copyStream(_ context.Context, to, from net.Conn) { _, _ = io.Copy(to, from) }

// joinConnections calls forward for both directions, until either call returns. No node half-closes a connection.
func (r *tcpRelay) joinConnections(first, second net.Conn, forward func(ctx context.Context, to, from net.Conn)) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	for _, ends := range [][2]net.Conn{{first, second}, {second, first}} {
		go func() {
			defer cancel()
			forward(ctx, ends[0], ends[1])
		}()
	}
	<-ctx.Done()
	_, _ = first.Close(), second.Close()
}
