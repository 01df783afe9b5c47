package receive

import (
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
)

// CommandParts holds the blocks of one command as up to three commands. Classes are independent, so they may be applied
// in any order.
type CommandParts struct {
	// Urgent has link.Control and link.High, and Live has link.Normal and link.Low.
	Urgent, Live, Backfill []byte
}

// SplitCommand divides a result of Receiver.HandleDatagram.
func SplitCommand(command []byte) (parts CommandParts) {
	reader := wire.NewReader(command)
	reader.ReadUint8()
	link.ReadIdentity(reader)
	header := slices.Clip(command[:len(command)-reader.Len()])
	body, err := link.ParseBody(reader.ReadRest())
	if err != nil || len(body.OneWayFrames) > 0 {
		return CommandParts{Urgent: command}
	}
	partsByClass := [link.ClassCount]*[]byte{&parts.Urgent, &parts.Urgent, &parts.Live, &parts.Live, &parts.Backfill}
	for _, block := range body.Blocks {
		part := partsByClass[block.Class]
		if *part == nil {
			*part = header
		}
		*part = append(*part, block.Data...)
	}
	return parts
}
