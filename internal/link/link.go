// Package link is the datagram protocol between a gateway and the shore replicas. It carries
// opaque payloads in order per segment. This package holds the formats; see docs/format/link.md.
//
// A payload passes through these stages, none of which performs I/O or reads a clock:
//
//  1. send.Sender, at the gateway, queues it on its flow, packs chunks of many flows into a numbered
//     block and paces blocks onto the link in packets, until a replica reports them committed.
//  2. receive.Receiver, one per connection on a replica, acknowledges the packet and turns the blocks
//     that are not yet applied into a Raft command.
//  3. receive.Demux, part of the replicated state machine, applies each block once and restores the
//     order of each flow.
package link

import "time"

// Version is the version of packets and acknowledgements. Each end refuses any other.
const Version = 5

// Class selects a queue. Each class numbers its own blocks and flows, so that a backlog in one
// leaves no holes in the acknowledgements of another.
type Class uint8

// The classes; Sender.orderClasses has the order in which they are served.
const (
	Control Class = iota
	High
	Normal
	Low
	Backfill
	ClassCount
)

// Sizes on the wire, in bytes.
const (
	// ConnectionIDSize is the length of the DTLS connection ID in a datagram to a replica.
	ConnectionIDSize = 4
	// PacketOverhead is the size of the IPv4, UDP and DTLS 1.3 record headers and the AEAD tag.
	PacketOverhead = 20 + 8 + 22 + ConnectionIDSize
	// Every path must carry IP packets of BaseMTU. Path MTU discovery looks for more, up to MaxMTU.
	BaseMTU = 576
	MaxMTU  = 1500
	// BasePacketSize limits every datagram from a replica, and a packet until a larger size is confirmed.
	BasePacketSize = BaseMTU - PacketOverhead
	// MaxPacketSize limits a packet.
	MaxPacketSize = MaxMTU - PacketOverhead
	// MaxBlockSize limits a block in slices. Repeated with a checksum and an index per chunk, it can exceed a packet.
	MaxBlockSize = 7 * MaxPacketSize
	// MinFragmentSize is the least that a chunk holds unless it ends its message.
	MinFragmentSize = 256
)

// Protocol limits.
const (
	// MaxFlowCount limits the handles of one class.
	MaxFlowCount = 1 << 16
	// MaxIndexWidth limits the bits of a chunk index on the wire. The two limits below keep a flow's
	// unsaved chunks, at most MaxUnsavedCount + MaxUnsavedBytes/MinFragmentSize, within that width.
	MaxIndexWidth   = 15
	MaxUnsavedCount = 8192
	MaxUnsavedBytes = 4 << 20
	// BlockWindow limits how far a class's block numbers run ahead of its first uncommitted one.
	BlockWindow = 1 << 13
	// MaxCommandSize limits the blocks of a command: those of one packet, and those that its slices complete.
	MaxCommandSize = 64 * MaxMTU
	// MaxNumber keeps arithmetic on block numbers, packet numbers and times far from overflow.
	MaxNumber = 1 << 50
)

// AckInterval is the time between a Receiver's acknowledgements while packets arrive.
const AckInterval = 100 * time.Millisecond

// PollInterval is the time between calls to Receiver.Poll and to Sender.Poll.
const PollInterval = 10 * time.Millisecond

// CommitTimeout is how long a replica may hold a block before it is sent again. It exceeds an election.
const CommitTimeout = 800 * time.Millisecond

// ReceiverIdleTimeout is the silence of a gateway after which a Receiver sends it nothing more.
const ReceiverIdleTimeout = 3 * time.Second
