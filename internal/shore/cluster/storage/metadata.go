package storage

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/base/wire"
)

// Lineage identifies one history of a site. Logs of different lineages are not comparable.
type Lineage struct {
	// Origin is drawn at random when a site is bootstrapped or restored.
	Origin uint64
	// Generation is 0 after a bootstrap and 1 after a restore. It rises, by a random amount, when an
	// operator forces a recovery. The highest generation of an origin wins.
	Generation uint64
}

// GetEpoch returns the lineage's ID outside the cluster, which is not 0.
func (l Lineage) GetEpoch() uint64 { return max(xxhash.Sum64(l.AppendTo(nil)), 1) }

// AppendTo appends the lineage's encoding.
func (l Lineage) AppendTo(dst []byte) []byte {
	return binary.AppendUvarint(wire.AppendUint64(dst, l.Origin), l.Generation)
}

// ReadLineage reads what Lineage.AppendTo wrote.
func ReadLineage(reader *wire.Reader) Lineage {
	return Lineage{Origin: reader.ReadUint64(), Generation: reader.ReadUvarint()}
}

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// Compare orders the last positions of logs by how up to date the logs are, as a Raft vote does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// AppendTo appends the position's encoding.
func (p Position) AppendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, p.Term), p.Index)
}

// ReadPosition reads what Position.AppendTo wrote.
func ReadPosition(reader *wire.Reader) Position {
	return Position{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
}

// Membership is a Raft configuration. Its slices are sorted and immutable.
type Membership struct {
	// Index is the last entry that the membership accounts for; changes up to it are not applied again.
	Index    uint64
	Voters   []uint64
	Learners []uint64
	// Outgoing holds the previous voters during a joint configuration.
	Outgoing []uint64
}

// IsVoter reports whether member counts toward a quorum.
func (m Membership) IsVoter(member uint64) bool {
	return slices.Contains(m.Voters, member) || slices.Contains(m.Outgoing, member)
}

// GetAllVoters returns the sorted union of Voters and Outgoing.
func (m Membership) GetAllVoters() []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Voters, m.Outgoing))))
}

// GetConfState converts the membership for Raft. Joint configurations always leave automatically.
func (m Membership) GetConfState() *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters: slices.Clone(m.Voters), Learners: slices.Clone(m.Learners),
		VotersOutgoing: slices.Clone(m.Outgoing), AutoLeave: new(len(m.Outgoing) > 0),
	}
}

// AppendTo appends the membership's encoding.
func (m Membership) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, m.Index)
	for _, members := range [][]uint64{m.Voters, m.Learners, m.Outgoing} {
		dst = binary.AppendUvarint(dst, uint64(len(members)))
		for _, member := range members {
			dst = wire.AppendUint64(dst, member)
		}
	}
	return dst
}

// ReadMembership reads what Membership.AppendTo wrote.
func ReadMembership(reader *wire.Reader) Membership {
	m := Membership{Index: reader.ReadUvarint()}
	for _, members := range []*[]uint64{&m.Voters, &m.Learners, &m.Outgoing} {
		for range reader.ReadCount() {
			*members = append(*members, reader.ReadUint64())
		}
	}
	return m
}

// Snapshot describes a state machine after the entry at Position.
type Snapshot struct {
	Position
	TimeMs     int64
	Membership Membership
	// FileID names the local file that holds the state; 0 means the initial state.
	FileID uint64
}

// GetRaftSnapshot converts the snapshot for Raft, which never sees the state itself.
func (s Snapshot) GetRaftSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{
			Index: new(s.Index), Term: new(s.Term), ConfState: s.Membership.GetConfState(),
		},
	}
}

func (s Snapshot) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(s.Membership.AppendTo(binary.AppendVarint(s.AppendTo(dst), s.TimeMs)), s.FileID)
}

func readSnapshot(reader *wire.Reader) Snapshot {
	return Snapshot{
		Position: ReadPosition(reader), TimeMs: reader.ReadVarint(), Membership: ReadMembership(reader),
		FileID: reader.ReadUvarint(),
	}
}

// Metadata is everything that a replica stores besides entries and state.
// Truncated.Index <= Snapshot.Index <= Commit <= Last.Index.
type Metadata struct {
	MemberID                  uint64
	Lineage                   Lineage
	CurrentTerm, Vote, Commit uint64
	// The log holds the entries after Truncated, up to Last.
	Truncated, Last Position
	// LastChangeIndex is at least the index of the last membership change in the log.
	LastChangeIndex uint64
	// Snapshot.Index is 0 for a replica that has not received the site's data yet.
	Snapshot Snapshot
	// WasDiscarded means that the site exists even if no node has a log: the replica has dropped one, is the target of
	// a move, or has seen the site in a backup.
	WasDiscarded bool
}

func (m *Metadata) encode() []byte {
	dst := m.Lineage.AppendTo(wire.AppendUint64([]byte{formatVersion}, m.MemberID))
	for _, value := range []uint64{m.CurrentTerm, m.Vote, m.Commit, m.LastChangeIndex} {
		dst = binary.AppendUvarint(dst, value)
	}
	return wire.AppendBool(m.Snapshot.appendTo(m.Last.AppendTo(m.Truncated.AppendTo(dst))), m.WasDiscarded)
}

func parseMetadata(data []byte) (Metadata, error) {
	reader := wire.NewReader(data)
	reader.ExpectVersion("replica metadata", formatVersion)
	m := Metadata{
		MemberID:        reader.ReadUint64(),
		Lineage:         ReadLineage(reader),
		CurrentTerm:     reader.ReadUvarint(),
		Vote:            reader.ReadUvarint(),
		Commit:          reader.ReadUvarint(),
		LastChangeIndex: reader.ReadUvarint(),
		Truncated:       ReadPosition(reader),
		Last:            ReadPosition(reader),
		Snapshot:        readSnapshot(reader),
		WasDiscarded:    reader.ReadBool(),
	}
	return m, reader.Finish()
}
