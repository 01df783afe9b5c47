// Package link is the datagram protocol between a gateway and the shore replicas. It carries
// opaque payloads in order per segment. docs/link.md has the byte layouts.
//
// A payload passes through these stages, none of which performs I/O or reads a clock:
//
//  1. Sender, at the gateway, queues it on its flow, packs chunks of many flows into a numbered
//     block and paces blocks onto the link in packets, until a replica reports them committed.
//  2. Receiver, one per connection on a replica, acknowledges the packet and turns the blocks
//     that are not yet applied into a Raft command.
//  3. Demux, part of the replicated state machine, applies each block once and restores the
//     order of each flow.
package link

import "time"

// Version is the version of packets, acknowledgements, commands and the Demux snapshot.
const Version = 1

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
	// PacketOverhead is the size of the IPv4, UDP and DTLS 1.3 record headers and the AEAD tag.
	PacketOverhead = 20 + 8 + 22
	// MaxPacketSize makes a packet or an acknowledgement fit an IP MTU of 1500.
	MaxPacketSize = 1500 - PacketOverhead
	// maxBlockSize leaves space for the longest packet header, so any block can be sent again.
	maxBlockSize = MaxPacketSize - 40
	// minFragmentSize is the least that a chunk holds unless it ends its message.
	minFragmentSize = 256
)

// Protocol limits.
const (
	// maxFlowCount limits the handles of one class.
	maxFlowCount = 1 << 16
	// maxIndexWidth limits the bits of a chunk index on the wire. The two limits below keep a flow's
	// unsaved chunks, at most maxUnsavedCount + maxUnsavedBytes/minFragmentSize, within that width.
	maxIndexWidth   = 15
	maxUnsavedCount = 8192
	maxUnsavedBytes = 4 << 20
	// blockWindow limits how far a class's block numbers run ahead of its first uncommitted one.
	blockWindow = 1 << 13
	// maxNumber keeps arithmetic on block numbers, packet numbers and times far from overflow.
	maxNumber = 1 << 50
)

// ackInterval is the time between a Receiver's acknowledgements while packets arrive.
const ackInterval = 100 * time.Millisecond
