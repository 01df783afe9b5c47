// Package catalog is the state machine of the Raft group that orders a deployment's revisions. It holds the revision in
// force, the journal and the placement. No site needs its quorum.
// docs/format/revisions.md has the formats.
package catalog

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

const (
	formatVersion = 1
	// chunkSize leaves half of a command to the JSON before it.
	chunkSize = core.MaxCommandBytes / 2
	// maxUploadCount limits the incomplete uploads. A further one replaces the oldest.
	maxUploadCount  = 4
	maxJournalCount = 1000
	// deliveredByDirectory is the Entry.DeliveredBy of a revision that no rollout has published.
	deliveredByDirectory = "a twin's directory"
)

// Entry records that a revision has come into force.
type Entry struct {
	// Header has no Ancestors.
	revision.Header
	// Digest is the SHA-256 of the encoded revision.
	Digest []byte `json:"digest"`
	TimeMs int64  `json:"time_ms"`
	// DeliveredBy names a token, or a twin's directory.
	DeliveredBy string `json:"delivered_by"`
	// OverwrittenNumber is the previous revision if that is not among the ancestors, or 0.
	OverwrittenNumber uint64 `json:"overwritten,omitempty"`
}

// Upload describes a revision on its way into the log.
type Upload struct {
	revision.Header
	Digest      []byte `json:"digest"`
	Size        int    `json:"size"`
	DeliveredBy string `json:"delivered_by"`
	// IsInForce means that a twin runs the revision already. It then only has to be the highest.
	IsInForce bool `json:"in_force,omitempty"`
	// Data holds the whole revision for the proposer, and the part that has arrived in a State.
	Data []byte `json:"data,omitempty"`
}

// NewUpload returns the upload of a revision that the caller has verified.
func NewUpload(verified *revision.Revision, deliveredBy string, isInForce bool) *Upload {
	data := verified.Encode()
	digest := sha256.Sum256(data)
	return &Upload{
		Header: verified.Header, Digest: digest[:], Size: len(data), DeliveredBy: deliveredBy, IsInForce: isInForce,
		Data: data,
	}
}

// chunk is a command without its data.
type chunk struct {
	Upload
	Offset int `json:"offset"`
	// Placement makes it another command, without an upload.
	Placement *placementChange `json:"placement,omitempty"`
}

// GetNextCommand returns the command that continues u in state. It returns nil once u is in the journal, and an error
// if it never can be.
func (u *Upload) GetNextCommand(state *State) ([]byte, error) {
	if slices.ContainsFunc(state.Journal, func(entry Entry) bool { return slices.Equal(entry.Digest, u.Digest) }) &&
		(u.IsInForce || slices.Equal(state.GetHead().Digest, u.Digest)) {
		return nil, nil
	}
	if err := u.checkOrder(state); err != nil {
		return nil, err
	}
	next := chunk{Upload: *u}
	next.Data = nil
	if index := state.findUpload(u.Digest); index >= 0 {
		next.Offset = len(state.Uploads[index].Data)
	}
	text, err := json.Marshal(&next)
	command := wire.AppendBytes([]byte{formatVersion}, text)
	return append(command, u.Data[next.Offset:min(next.Offset+chunkSize, u.Size)]...), err
}

func (u *Upload) checkOrder(state *State) error {
	head := state.GetHead()
	if u.IsInForce && u.Number > head.Number {
		return nil
	}
	return u.CheckSuccessorOf(head.Number)
}

// State is an immutable version of the catalog.
type State struct {
	// Revision is the encoding of the one in force, or nil.
	Revision []byte `json:"revision"`
	// Journal holds the newest entries, the oldest first.
	Journal []Entry  `json:"journal"`
	Uploads []Upload `json:"uploads"`
	// Placement is the last one that the controller has committed.
	Placement topology.Placement `json:"placement,omitzero"`
}

// GetHead returns the entry of the revision in force, or the zero value.
func (s *State) GetHead() Entry {
	if len(s.Journal) == 0 {
		return Entry{}
	}
	return s.Journal[len(s.Journal)-1]
}

func (s *State) findUpload(digest []byte) int {
	return slices.IndexFunc(s.Uploads, func(upload Upload) bool { return slices.Equal(upload.Digest, digest) })
}

// addChunk returns the state after a command. One that is repeated or out of order has no effect.
func (s *State) addChunk(timeMs int64, received *chunk, data []byte) *State {
	next, upload := *s, received.Upload
	next.Uploads = slices.Clone(s.Uploads)
	if index := s.findUpload(upload.Digest); index >= 0 {
		upload.Data, next.Uploads = s.Uploads[index].Data, slices.Delete(next.Uploads, index, index+1)
	}
	if received.Offset != len(upload.Data) {
		return s
	}
	// Earlier states read only their own prefix of the array.
	upload.Data = append(upload.Data, data...)
	switch head := s.GetHead(); {
	case upload.checkOrder(s) != nil:
	case len(upload.Data) < upload.Size:
		next.Uploads = append(next.Uploads[max(len(next.Uploads)+1-maxUploadCount, 0):], upload)
	default:
		entry := Entry{Header: upload.Header, Digest: upload.Digest, TimeMs: timeMs, DeliveredBy: upload.DeliveredBy}
		if entry.Ancestors = nil; !upload.IsDescendedFrom(head.Number) {
			entry.OverwrittenNumber = head.Number
		}
		next.Journal = append(slices.Clone(s.Journal[max(len(s.Journal)+1-maxJournalCount, 0):]), entry)
		next.Revision = upload.Data
		next.Uploads = slices.DeleteFunc(next.Uploads, func(other Upload) bool { return other.Number <= upload.Number })
	}
	return &next
}

// Machine is the catalog's core.StateMachine.
type Machine struct{ state atomic.Pointer[State] }

// NewMachine returns an empty catalog.
func NewMachine() *Machine {
	m := &Machine{}
	m.state.Store(&State{})
	return m
}

// GetState returns the state as of the last applied entry. It can run beside any other method.
func (m *Machine) GetState() *State { return m.state.Load() }

// Apply implements core.StateMachine.
func (m *Machine) Apply(entry core.Entry) error {
	for _, command := range entry.Commands {
		var received chunk
		reader := wire.NewReader(command)
		reader.ExpectVersion("catalog command", formatVersion)
		if err := json.Unmarshal(reader.ReadBytes(), &received); err != nil {
			reader.Fail(err)
		}
		if err := reader.Err(); err != nil {
			return fmt.Errorf("entry %d of the catalog: %w", entry.Index, err)
		}
		if received.Placement != nil {
			m.state.Store(m.GetState().changePlacement(entry.TimeMs, received.Placement))
		} else {
			m.state.Store(m.GetState().addChunk(entry.TimeMs, &received, reader.ReadRest()))
		}
	}
	return nil
}

// Snapshot implements core.StateMachine.
func (m *Machine) Snapshot() (func(io.Writer) error, error) {
	state := m.GetState()
	return func(output io.Writer) error {
		text, err := json.Marshal(state)
		if err == nil {
			_, err = output.Write(append([]byte{formatVersion}, text...))
		}
		return err
	}, nil
}

// Restore implements core.StateMachine.
func (m *Machine) Restore(input io.Reader) error {
	data, err := io.ReadAll(input)
	if err != nil {
		return fmt.Errorf("read the catalog's snapshot: %w", err)
	}
	var state State
	reader := wire.NewReader(data)
	if reader.ExpectVersion("catalog snapshot", formatVersion); reader.Err() != nil {
		return reader.Err()
	}
	if err := json.Unmarshal(reader.ReadRest(), &state); err != nil {
		return fmt.Errorf("parse the catalog's snapshot: %w", err)
	}
	m.state.Store(&state)
	return nil
}
