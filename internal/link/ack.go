package link

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
)

// maxTimeMs keeps a peer's times in milliseconds within the range of time.Duration.
const maxTimeMs = 1 << 40

// ReplicaState is what a replica tells gateways about itself.
type ReplicaState struct {
	// ClusterTimeMs is a lower bound of cluster time, or 0 if the replica has none.
	ClusterTimeMs int64
	Era           clock.Era
	// Ready means that the replica expects its proposals to commit.
	Ready  bool
	Leader bool
	// Load must be zero for a gateway without capability.LoadLevels.
	Load
}

// Ack tells a Sender what a replica has received and applied. It is complete in itself, so losing one costs time only.
type Ack struct {
	Replica ReplicaState
	// Identity has the incarnation of the newest packet and the ID of the Demux's state for it.
	// With OmitsIdentity it is not sent, because it is the one of the highest packet in Received.
	Identity      Identity
	OmitsIdentity bool
	// AcceptsShortHeader means that the Receiver knows the Sender's complete identity.
	AcceptsShortHeader bool
	// IsSessionDropped means that the Demux has dropped the state that the Sender's identity names.
	IsSessionDropped bool

	// Received holds recent packet numbers. The highest arrived at ReceiveTime on the replica's
	// monotonic clock, AckDelay before the ack was sent.
	Received              rangeset.Set
	ReceiveTime, AckDelay time.Duration
	// ApplyDelay is how long the replica currently takes from receiving a block to applying it.
	ApplyDelay time.Duration

	// OtherDeviceCount counts the devices of the site's other live gateways.
	OtherDeviceCount uint64
	// OtherCapacityKbps is their share of the link as they estimate it, or 0 if unknown.
	OtherCapacityKbps uint64
	// FeedSerials holds the last serial of each feed. Committed holds the applied blocks of each class,
	// whose payloads are saved unless a rejection up to that serial says otherwise.
	FeedSerials [FeedCount]uint64
	Committed   [ClassCount]rangeset.Set
	// Refused holds the blocks whose shared chunks could not be verified, until they are applied in their full form.
	Refused [ClassCount]rangeset.Set
	// Usage describes the links with a budget. Until the session has reported its links, every acknowledgement has it.
	Usage []BudgetUsage
}

// These are the highest bits of the flags byte. The bits of listFlags start at the lowest.
const (
	flagHasUsage   = 1 << 5
	flagHasRefused = 1 << 6
	flagHasEra     = 1 << 7
)

func (a *Ack) listFlags() []*bool {
	return []*bool{&a.Replica.Ready, &a.Replica.Leader, &a.AcceptsShortHeader, &a.IsSessionDropped, &a.OmitsIdentity}
}

func (a *Ack) listDurations() []*time.Duration {
	return []*time.Duration{&a.ReceiveTime, &a.AckDelay, &a.ApplyDelay}
}

// Encode returns the datagram. To fit BasePacketSize it leaves out the highest ranges of blocks, which
// a later acknowledgement reports once the holes below them are repaired.
func (a Ack) Encode() []byte {
	for {
		datagram := a.append(nil)
		if len(datagram) <= BasePacketSize {
			return datagram
		}
		longest := &a.Committed[0]
		for class := range a.Committed {
			for _, set := range []*rangeset.Set{&a.Committed[class], &a.Refused[class]} {
				if len(*set) > len(*longest) {
					longest = set
				}
			}
		}
		if len(*longest) > 1 {
			*longest = (*longest)[:len(*longest)*3/4]
		} else {
			a.Received = a.Received[1:]
		}
	}
}

func (a *Ack) append(dst []byte) []byte {
	var flags byte
	if a.Replica.Era != 0 {
		flags = flagHasEra
	}
	if slices.ContainsFunc(a.Refused[:], func(set rangeset.Set) bool { return len(set) > 0 }) {
		flags |= flagHasRefused
	}
	if len(a.Usage) > 0 {
		flags |= flagHasUsage
	}
	for bit, flag := range a.listFlags() {
		if *flag {
			flags |= 1 << bit
		}
	}
	if dst = append(dst, Version, flags); !a.OmitsIdentity {
		dst = a.Identity.Append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(max(a.Replica.ClusterTimeMs, 0)))
	if a.Replica.Era != 0 {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(a.Replica.Era))
	}
	dst = AppendRangeSet(dst, a.Received)
	for _, duration := range a.listDurations() {
		dst = binary.AppendUvarint(dst, uint64(duration.Milliseconds()))
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, a.OtherDeviceCount), a.OtherCapacityKbps)
	for _, set := range a.Committed {
		dst = AppendRangeSet(dst, set)
	}
	for _, serial := range a.FeedSerials {
		dst = binary.AppendUvarint(dst, serial)
	}
	if flags&flagHasRefused != 0 {
		for _, set := range a.Refused {
			dst = AppendRangeSet(dst, set)
		}
	}
	if flags&flagHasUsage != 0 {
		dst = appendUsage(dst, a.Usage)
	}
	return a.Replica.appendTail(dst)
}

// ParseAck reads what Ack.Encode returned.
func ParseAck(data []byte) (*Ack, error) {
	if len(data) > MaxPacketSize {
		return nil, fmt.Errorf("acknowledgement of %d bytes exceeds the limit of %d", len(data), MaxPacketSize)
	}
	reader := wire.NewReader(data)
	reader.ExpectVersion("link protocol", Version)
	a, flags := &Ack{}, reader.ReadUint8()
	for bit, flag := range a.listFlags() {
		*flag = flags&(1<<bit) != 0
	}
	if !a.OmitsIdentity {
		a.Identity = ReadIdentity(reader)
	}
	a.Replica.ClusterTimeMs = int64(reader.ReadUvarintMax(clock.MaxClusterTimeMs))
	if flags&flagHasEra != 0 {
		a.Replica.Era = clock.Era(reader.ReadUint32())
	}
	a.Received = ReadRangeSet(reader)
	for _, duration := range a.listDurations() {
		*duration = time.Duration(reader.ReadUvarintMax(maxTimeMs)) * time.Millisecond
	}
	a.OtherDeviceCount = reader.ReadUvarintMax(MaxNumber)
	a.OtherCapacityKbps = reader.ReadUvarintMax(MaxNumber)
	for class := range a.Committed {
		a.Committed[class] = ReadRangeSet(reader)
	}
	for kind := range a.FeedSerials {
		a.FeedSerials[kind] = reader.ReadUvarintMax(MaxNumber)
	}
	if flags&flagHasRefused != 0 {
		for class := range a.Refused {
			a.Refused[class] = ReadRangeSet(reader)
		}
	}
	if flags&flagHasUsage != 0 {
		a.Usage = readUsage(reader)
	}
	a.Replica.Load = readLoad(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse acknowledgement: %w", err)
	}
	return a, nil
}
