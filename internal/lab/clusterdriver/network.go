package clusterdriver

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/transport/repair"
)

const (
	streamPacketBytes = 1400
	// streamStallDuration is how long a stream carries nothing after a loss. It then continues with new messages, so
	// it is worse than TCP, which would also deliver the old ones.
	streamStallDuration = time.Second
)

// Network carries the messages between the pairs of nodes that have an emulated path, through package repair.
type Network struct {
	// Seed selects the losses.
	Seed  uint64
	paths []*path
}

// path is one direction between two nodes.
type path struct {
	from, to   string
	conditions linkemu.Conditions
	bottleneck *linkemu.Bottleneck
	reverse    *path
	sender     *repair.Sender
	receiver   *repair.Receiver
	tickAt     time.Duration
	// sentCount and receivedCount count the stream's packets.
	sentCount, receivedCount int
	stalledUntil             time.Duration
	chunks                   []scheduledChunk
}

type scheduledChunk struct {
	data  []byte
	dueAt time.Duration
}

// The destinations of a path's packets.
type (
	// streamPacket has frame if it is that frame's last.
	streamPacket struct {
		index int
		frame []byte
	}
	receiverDatagram struct{}
	statusDatagram   struct{}
)

func (n *Network) findPath(from, to string) *path {
	if index := slices.IndexFunc(n.paths, func(p *path) bool { return p.from == from && p.to == to }); index >= 0 {
		return n.paths[index]
	}
	return nil
}

func (n *Network) addPath(from, to string) *path {
	conditions := linkemu.ClearConditions()
	p := &path{
		from: from, to: to, conditions: conditions, sender: repair.NewSender(0), receiver: newReceiver(),
		bottleneck: linkemu.NewBottleneck(linkemu.Uplink, conditions, n.Seed<<8+uint64(len(n.paths))),
	}
	n.paths = append(n.paths, p)
	return p
}

func newReceiver() *repair.Receiver { return &repair.Receiver{MaxMessageBytes: core.MaxMessageBytes} }

// SetPath gives the packets from one node to another conditions, of which UplinkDown drops all. The other direction
// starts clear.
func (n *Network) SetPath(now time.Duration, from, to string, conditions linkemu.Conditions) {
	p := n.findPath(from, to)
	if p == nil {
		p = n.addPath(from, to)
		p.reverse = n.addPath(to, from)
		p.reverse.reverse = p
	}
	p.conditions = conditions
	p.bottleneck.SetConditions(now, conditions)
}

// GetDelay returns the least time that a packet takes from one node to another, and false if none passes.
func (n *Network) GetDelay(from, to string) (delay time.Duration, isUp bool) {
	if p := n.findPath(from, to); p != nil {
		return p.getDelay(), !p.isDown()
	}
	return 0, true
}

func (p *path) getDelay() time.Duration {
	return time.Duration(p.conditions.DelayMs * float64(time.Millisecond))
}

func (p *path) isDown() bool { return p.conditions.UplinkDown || p.conditions.LossPercent == 100 }

// isStreamUp is false if either the data or its acknowledgements cannot pass.
func (p *path) isStreamUp() bool { return !p.isDown() && !p.reverse.isDown() }

// EndProcess discards what the transport of the node called name holds.
func (n *Network) EndProcess(now time.Duration, name string) {
	for _, p := range n.paths {
		if p.from == name {
			p.sender = repair.NewSender(uint64(now))
		} else if p.to == name {
			p.receiver, p.chunks = newReceiver(), nil
			p.sender.Reset()
		}
	}
}

// Send returns false if the caller must carry message itself, because the pair has no emulated path.
func (n *Network) Send(now time.Duration, from string, message core.Message) bool {
	switch p := n.findPath(from, message.To); {
	case p == nil:
		return false
	case !message.Bulk:
		p.sendMessage(now, message.Data)
	case p.isStreamUp():
		duration := time.Duration(float64(8*len(message.Data)) / p.conditions.RateKbps * float64(time.Millisecond))
		p.chunks = append(p.chunks, scheduledChunk{message.Data, now + p.getDelay() + duration})
	}
	return true
}

func (p *path) sendMessage(now time.Duration, message []byte) {
	frame, datagrams, isAccepted := p.sender.Send(now, message)
	p.sendDatagrams(now, receiverDatagram{}, datagrams...)
	if !isAccepted || now < p.stalledUntil || !p.isStreamUp() {
		return
	}
	data, size := slices.Concat(frame.Header, frame.Message), 0
	for payload := range slices.Chunk(data, streamPacketBytes) {
		destination := streamPacket{index: p.sentCount}
		if size += len(payload); size == len(data) {
			destination.frame = data
		}
		p.bottleneck.Send(now, linkemu.Packet{Payload: payload, Destination: destination})
		p.sentCount++
	}
}

func (p *path) sendDatagrams(now time.Duration, destination any, datagrams ...[]byte) {
	for _, datagram := range datagrams {
		if datagram != nil {
			p.bottleneck.Send(now, linkemu.Packet{Payload: datagram, Destination: destination})
		}
	}
}

// Poll passes the messages that have arrived to deliver. Only the nodes that isConnected selects send and receive.
func (n *Network) Poll(
	now time.Duration, isConnected func(name string) bool, deliver func(from, to string, data []byte),
) error {
	for _, p := range n.paths {
		if isConnected(p.from) && now >= p.tickAt {
			p.tickAt = now + repair.TickInterval
			p.sendDatagrams(now, receiverDatagram{}, p.sender.Tick(now))
		}
		var messages [][]byte
		for packet, found := p.bottleneck.Receive(now); found; packet, found = p.bottleneck.Receive(now) {
			if isConnected(p.to) {
				complete, err := p.handlePacket(now, packet)
				if err != nil {
					return err
				}
				messages = append(messages, complete...)
			}
		}
		for ; len(p.chunks) > 0 && p.chunks[0].dueAt <= now && isConnected(p.to); p.chunks = p.chunks[1:] {
			messages = append(messages, p.chunks[0].data)
		}
		for _, message := range messages {
			deliver(p.from, p.to, message)
		}
	}
	return nil
}

func (p *path) handlePacket(now time.Duration, packet linkemu.Packet) (messages [][]byte, err error) {
	data := packet.Payload
	switch destination := packet.Destination.(type) {
	case statusDatagram:
		datagrams, err := p.reverse.sender.HandleStatus(now, data)
		p.reverse.sendDatagrams(now, receiverDatagram{}, datagrams...)
		return nil, err
	case streamPacket:
		if destination.index > p.receivedCount {
			p.stalledUntil, p.receivedCount = now+streamStallDuration, p.sentCount
		}
		if destination.index != p.receivedCount {
			return nil, nil
		}
		if p.receivedCount, data = p.receivedCount+1, destination.frame; data == nil {
			return nil, nil
		}
	}
	messages, answer, err := p.receiver.HandlePacket(data)
	p.reverse.sendDatagrams(now, statusDatagram{}, answer)
	return messages, err
}
