package receive

import (
	"bytes"
	"testing"

	"twinsync.example/twinsync/internal/link"
)

func buildCommand(classes ...link.Class) []byte {
	command := startCommand(link.Identity{Incarnation: 7, SessionID: 9}, 0)
	for _, class := range classes {
		chunks := []link.Chunk{{Payload: []byte{byte(class)}}}
		block := link.Block{Class: class, Number: 3, IndexWidth: 2, Chunks: chunks}
		command = block.Append(command)
	}
	return command
}

func TestSplitCommandKeepsEachBlockOnceUnderTheSameIdentity(t *testing.T) {
	parts := SplitCommand(buildCommand(link.High, link.Low, link.Control, link.Backfill, link.Normal))
	if !bytes.Equal(parts.Urgent, buildCommand(link.High, link.Control)) ||
		!bytes.Equal(parts.Live, buildCommand(link.Low, link.Normal)) ||
		!bytes.Equal(parts.Backfill, buildCommand(link.Backfill)) {
		t.Errorf("the parts are %+v", parts)
	}
	if parts := SplitCommand(buildCommand(link.Normal)); parts.Urgent != nil || parts.Backfill != nil {
		t.Errorf("a command with one block of Normal has the parts %+v", parts)
	}
}
