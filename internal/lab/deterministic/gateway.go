package deterministic

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/gateway"
	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	gatewayCount = 2
	// handshakeFlightCount is the number of one-way trips that establish a DTLS session.
	handshakeFlightCount = 5
	// recordOverhead is what DTLS adds to a datagram; the bottleneck adds IP and UDP.
	recordOverhead = link.PacketOverhead - linkemu.HeaderSize
)

func padRecord(datagram []byte) []byte { return slices.Concat(datagram, make([]byte, recordOverhead)) }

func unpadRecord(record []byte) []byte { return record[:len(record)-recordOverhead] }

// gatewayConnection is a DTLS session. Either end forgets it without telling the other.
type gatewayConnection struct {
	gateway *gatewayProcess
	link    *emulatedLink
	// pathIndex is the gateway's number for the replica on the link.
	replicaIndex, pathIndex int
	receiver                receive.Receiver
}

// path is a gateway's connection to one replica over one link.
type path struct {
	link         *emulatedLink
	replicaIndex int
	session      *gatewayConnection
	// handshakeEnd is when the handshake in progress ends, or 0.
	handshakeEnd time.Duration
}

// gatewayProcess is a gateway, and the gateway.Output of its core.
type gatewayProcess struct {
	process
	core             *gateway.Core
	paths            []path
	connections      map[gateway.ConnectionID]*connection
	lastConnectionID gateway.ConnectionID
	inbox            queue[func()]
	decoder          lan.Decoder
	// inUse is the revision on the gateway's disk, or nil.
	inUse  *revision.Revision
	ticker ticker
	// network is nil unless it is impaired.
	network *impairedNetwork
}

func getGatewayName(index int) string { return fmt.Sprint("gateway-", index+1) }

func (s *simulation) createGateways() {
	for index := range gatewayCount {
		g := &gatewayProcess{process: process{simulation: s, name: getGatewayName(index)}}
		g.boot()
		s.gateways = append(s.gateways, g)
	}
}

func (g *gatewayProcess) boot() {
	if g.isRunning {
		return
	}
	g.markStarted()
	options := gateway.CoreOptions{Name: g.name, Logger: g.newLogger(), GetWallMs: g.getWallMs}
	options.LagLimits, options.Capabilities = schema.DefaultLagLimits(), g.startRelease()
	binary.LittleEndian.PutUint64(options.Seed[:], g.random.Uint64())
	options.Revisions = gateway.RevisionOptions{Verifier: digestSigner{}, Deliver: g.deliverRevision}
	g.core = gateway.NewCore(options, g)
	g.paths, g.connections = nil, map[gateway.ConnectionID]*connection{}
	g.core.SetLinks(g.listLinkOptions())
	for _, item := range g.links {
		for replicaIndex, replica := range g.replicas {
			g.core.AssignPath(len(g.paths), item.options.Name, replica.name)
			g.paths = append(g.paths, path{link: item, replicaIndex: replicaIndex})
		}
	}
	g.reportRevision()
}

func (g *gatewayProcess) kill() {
	for id := range g.connections {
		g.CloseDevice(id)
	}
	g.isRunning = false
	g.paths = nil
	g.inbox = queue[func()]{}
}

func (g *gatewayProcess) ChangeFaults(change func(*faults.State)) error {
	return g.changeFaults(g, change)
}

// A gateway has no disk and no predictor.
func (*gatewayProcess) CopyDisk() (faults.DiskCopy, error) { return newDiskCopy(func() {}) }
func (*gatewayProcess) WipeDisk() error                    { return nil }
func (*gatewayProcess) InjectDivergence()                  {}

func (g *gatewayProcess) step() {
	for handle := range g.inbox.takeDue(g.now) {
		handle()
	}
	if g.ticker.isDue(g.now, gateway.TickInterval) {
		for index := range g.paths {
			g.maintainPath(index)
		}
		g.core.Tick(g.getNow())
	}
}

// maintainPath dials a replica that has no session or is silent. The old session serves until then.
func (g *gatewayProcess) maintainPath(index int) {
	path := &g.paths[index]
	replica, conditions := g.replicas[path.replicaIndex], &path.link.conditions
	isReachable := replica.isScheduled() && !g.isIsolated() && !conditions.UplinkDown && !conditions.DownlinkDown
	switch {
	case !isReachable || (path.session != nil && !g.core.IsReplicaSilent(g.getNow(), index)):
		path.handshakeEnd = 0
	case path.handshakeEnd == 0:
		if g.core.TakeDialPermit(g.getNow(), index) {
			path.handshakeEnd = g.now + handshakeFlightCount*time.Duration(conditions.DelayMs*float64(time.Millisecond))
		}
	case g.now >= path.handshakeEnd:
		path.session = &gatewayConnection{gateway: g, link: path.link, replicaIndex: path.replicaIndex,
			pathIndex: index}
		path.handshakeEnd = 0
		replica.sessions = append(slices.DeleteFunc(replica.sessions, func(old *gatewayConnection) bool {
			return old.gateway == g && old.link == path.link
		}), path.session)
		g.core.SetReplicaConnected(index, true)
	}
}

// SendReplica implements gateway.Output.
func (g *gatewayProcess) SendReplica(index int, packet []byte) {
	record := linkemu.Packet{Payload: padRecord(packet), Destination: g.paths[index].session}
	if !g.isIsolated() && !g.network.capturePacket(g.now, linkemu.Uplink, record) {
		g.paths[index].link.uplink.Send(g.now, record)
	}
}

// SendDevice implements gateway.Output.
func (g *gatewayProcess) SendDevice(id gateway.ConnectionID, data []byte) {
	c := g.connections[id]
	if c == nil {
		return
	}
	c.deviceArrivalTime = max(c.deviceArrivalTime, g.now+g.network.drawLANDelay())
	if c.deviceArrivalTime == g.now {
		c.deliver(data)
		return
	}
	data = slices.Clone(data)
	g.timers.add(c.deviceArrivalTime, func() { c.deliver(data) })
}

// CloseDevice implements gateway.Output.
func (g *gatewayProcess) CloseDevice(id gateway.ConnectionID) {
	if connection := g.connections[id]; connection != nil {
		connection.isClosed = true
		connection.device.wake()
		delete(g.connections, id)
	}
}

func decodeMessages(decoder *lan.Decoder, data []byte, handle func(lan.Message)) error {
	for len(data) > 0 {
		message, rest, err := decoder.Decode(data)
		if err != nil {
			return err
		}
		handle(message)
		data = rest
	}
	return nil
}

// deliverDatagrams moves what has crossed the link into the sockets of running processes.
func (s *simulation) deliverDatagrams() {
	for _, g := range s.gateways {
		g.network.releasePackets(s)
	}
	for _, item := range s.links {
		s.deliverLinkDatagrams(item)
	}
}

func (s *simulation) deliverLinkDatagrams(item *emulatedLink) {
	for packet, found := item.uplink.Receive(s.now); found; packet, found = item.uplink.Receive(s.now) {
		session, datagram := packet.Destination.(*gatewayConnection), unpadRecord(packet.Payload)
		if r := s.replicas[session.replicaIndex]; r.isRunning {
			r.inbox.add(s.now, func() { r.handleDatagram(session, datagram) })
		}
	}
	for packet, found := item.downlink.Receive(s.now); found; packet, found = item.downlink.Receive(s.now) {
		if !packet.Destination.(*gatewayConnection).gateway.network.capturePacket(s.now, linkemu.Downlink, packet) {
			s.deliverToGateway(packet)
		}
	}
}

func (s *simulation) deliverToGateway(packet linkemu.Packet) {
	session, datagram := packet.Destination.(*gatewayConnection), unpadRecord(packet.Payload)
	if g := session.gateway; g.isRunning && !g.isIsolated() && g.paths[session.pathIndex].session == session {
		g.inbox.add(s.now, func() {
			// This stands in for the placement datagram.
			r := s.replicas[session.replicaIndex]
			if machine := r.getMachine(); machine != nil {
				g.core.SetActiveCapabilities(r.name, machine.Twin.GetGatewayCapabilities())
			}
			g.core.AnnounceRevision(g.getNow(), r.getServedSite().GetNumber())
			g.require(g.core.HandleDatagram(g.getNow(), session.pathIndex, datagram))
		})
	}
}
