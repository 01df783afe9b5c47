package catalog

import (
	"bytes"
	"testing"

	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newUpload returns one of three chunks.
func newUpload(number uint64, isInForce bool, ancestors ...uint64) *Upload {
	return NewUpload(&revision.Revision{
		Manifest: revision.Manifest{Header: revision.Header{Number: number, Ancestors: ancestors}},
		Signed:   bytes.Repeat([]byte{byte(number)}, 2*chunkSize+1),
	}, "test", isInForce)
}

// applyNext applies upload's next command twice, as a log can, and then restores m from its snapshot.
func applyNext(t *testing.T, m *Machine, upload *Upload) (isDone bool, _ error) {
	command, err := upload.GetNextCommand(m.GetState())
	if command == nil {
		return true, err
	}
	expect.Equal(t, "the command fits", len(command) <= core.MaxCommandBytes, true)
	var snapshot bytes.Buffer
	expect.NoError(t, m.Apply(core.Entry{Commands: [][]byte{command, command}}))
	expect.NoError(t, expect.Must(m.Snapshot())(&snapshot), m.Restore(&snapshot))
	return false, nil
}

func applyAll(t *testing.T, m *Machine, upload *Upload) error {
	for {
		if isDone, err := applyNext(t, m, upload); isDone {
			return err
		}
	}
}

func TestOnlyOneOfTwoConcurrentSuccessorsComesIntoForce(t *testing.T) {
	m, first, second := NewMachine(), newUpload(2, false, 1), newUpload(3, false, 1)
	expect.NoError(t, applyAll(t, m, newUpload(1, false)))
	for range 2 {
		expect.Must(applyNext(t, m, first))
		expect.Must(applyNext(t, m, second))
	}
	late := expect.Must(second.GetNextCommand(m.GetState()))
	expect.NoError(t, applyAll(t, m, first), m.Apply(core.Entry{Commands: [][]byte{late}}))
	expect.Equal(t, "the second is refused", applyAll(t, m, second) != nil, true)
	expect.Equal(t, "the first is in force", bytes.Equal(m.GetState().Revision, first.Data), true)
	expect.Equal(t, "entries", len(m.GetState().Journal), 2)
}

func TestRevisionThatATwinRunsIsJournaledWithWhatItOverwrote(t *testing.T) {
	m, older := NewMachine(), newUpload(2, false)
	expect.NoError(t, applyAll(t, m, older), applyAll(t, m, newUpload(5, true, 1)))
	expect.Equal(t, "overwritten", m.GetState().GetHead().OverwrittenNumber, 2)
	expect.Equal(t, "a lower one is refused", applyAll(t, m, newUpload(4, true)) != nil, true)
	expect.Equal(t, "an earlier one is refused", applyAll(t, m, older) != nil, true)
}
