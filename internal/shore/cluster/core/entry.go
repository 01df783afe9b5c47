package core

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
)

// Entries of the earlier versions can be in a stored log. Only one that activates a capability has activationVersion.
const activationVersion, entryVersion, versionWithoutApplyVersion, versionWithoutEpoch = 4, 3, 2, 1

// mark says that the log holds the commands of origin before nextSequence.
type mark struct{ origin, nextSequence uint64 }

// entryControl is the part of an entry that is for the applier and not for the state machine.
type entryControl struct {
	// applyVersion is the leader's Options.ApplyVersion, or 0 in an entry of an earlier format.
	applyVersion uint64
	// fingerprint is that of the leader's state while an agreement is pending, and otherwise 0.
	fingerprint uint64
	// isSuspended means that the site was not planned, so the state machine does not get the entry.
	isSuspended bool
	// activated holds the capabilities that are active from this entry on.
	activated capability.Set
}

// entryData is the data of a normal Raft entry.
type entryData struct {
	entryControl
	timeMs   int64
	epoch    Epoch
	era      clock.Era
	marks    []mark
	commands [][]byte
}

func (e entryData) appendTo(dst []byte) []byte {
	if e.activated != 0 {
		dst = e.activated.Append(append(dst, activationVersion))
	} else {
		dst = append(dst, entryVersion)
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, e.applyVersion), e.fingerprint)
	dst = wire.AppendBool(wire.AppendUint64(wire.AppendBool(dst, e.isSuspended), e.epoch.ID), e.epoch.IsRollback)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(e.era))
	dst = binary.AppendUvarint(binary.AppendVarint(dst, e.timeMs), uint64(len(e.marks)))
	for _, m := range e.marks {
		dst = binary.AppendUvarint(wire.AppendUint64(dst, m.origin), m.nextSequence)
	}
	return appendCommands(dst, e.commands)
}

func parseEntryData(data []byte) (entryData, error) {
	reader := wire.NewReader(data)
	var e entryData
	version := reader.ReadVersion("log entry", versionWithoutEpoch, activationVersion)
	if version == activationVersion {
		e.activated = capability.Read(reader)
	}
	if version > versionWithoutApplyVersion {
		e.applyVersion, e.fingerprint, e.isSuspended = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadBool()
	}
	if version != versionWithoutEpoch {
		e.epoch = Epoch{ID: reader.ReadUint64(), IsRollback: reader.ReadBool()}
		e.era = clock.Era(reader.ReadUint32())
	}
	e.timeMs = reader.ReadVarint()
	for range reader.ReadCount() {
		e.marks = append(e.marks, mark{origin: reader.ReadUint64(), nextSequence: reader.ReadUvarint()})
	}
	e.commands = readCommands(reader)
	return e, reader.Err()
}

// forward carries consecutive commands of one origin to the leader.
type forward struct {
	origin uint64
	// The origin no longer holds the commands before baseSequence.
	baseSequence, firstSequence uint64
	commands                    [][]byte
}

func (f forward) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(wire.AppendUint64(dst, f.origin), f.baseSequence), f.firstSequence)
	return appendCommands(dst, f.commands)
}

func parseForward(payload []byte) (forward, error) {
	reader := wire.NewReader(payload)
	f := forward{origin: reader.ReadUint64(), baseSequence: reader.ReadUvarint(), firstSequence: reader.ReadUvarint()}
	f.commands = readCommands(reader)
	return f, reader.Err()
}

func appendCommands(dst []byte, commands [][]byte) []byte {
	for _, command := range commands {
		dst = wire.AppendBytes(dst, command)
	}
	return dst
}

func readCommands(reader *wire.Reader) (commands [][]byte) {
	for reader.Len() > 0 {
		commands = append(commands, reader.ReadBytes())
	}
	return commands
}
