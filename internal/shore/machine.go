// Package shore assembles a shore node: the link's demultiplexer and the twin form each site's
// state machine, the cluster replicates it, and the link listener and the API serve it.
package shore

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin"
)

// The first byte of a log command names its consumer, whose own format carries a version.
const (
	kindLink = iota + 1
	kindTwin
	kindReleasedRemoval
	kindModel
	kindConfig
)

const snapshotVersion = 1

// WrapLinkCommand returns the log command for a command from receive.Receiver.
func WrapLinkCommand(command []byte) []byte { return append([]byte{kindLink}, command...) }

// WrapTwinCommand returns the log command for an encoded twin.Command.
func WrapTwinCommand(command []byte) []byte { return append([]byte{kindTwin}, command...) }

// WrapModelCommand returns the log command for an element of twin.Input.ModelCommands.
func WrapModelCommand(command []byte) []byte { return append([]byte{kindModel}, command...) }

// GetLinkState returns what a replica tells gateways about itself.
func GetLinkState(status cluster.Status, timeMs int64, isTimeValid bool) link.ReplicaState {
	state := link.ReplicaState{Ready: status.Ready, Leader: status.IsLeader}
	if isTimeValid {
		state.ClusterTimeMs, state.Era = timeMs, status.Era
	}
	return state
}

// Machine is the cluster.StateMachine of one site.
type Machine struct {
	Demux    *receive.Demux
	Twin     *twin.Site
	logger   *slog.Logger
	messages []protocol.Message
	// statuses holds the gateways' reports in the last entry.
	statuses         []protocol.GatewayStatus
	acknowledgements acknowledgementQueue
}

var (
	_ core.ClockWitness    = (*Machine)(nil)
	_ core.SnapshotAdvisor = (*Machine)(nil)
	_ core.CapabilityGate  = (*Machine)(nil)
	_ core.Digester        = (*Machine)(nil)
	_ core.FastForwarder   = (*Machine)(nil)
	_ core.Scheduled       = (*Machine)(nil)
)

// MalformedLinkDataMessage is logged for a link command that violates the protocol or a limit.
const MalformedLinkDataMessage = "skipped malformed link data"

// NewMachine returns the state machine of a site without data.
func NewMachine(site string, storage store.Store, options twin.Options, logger *slog.Logger) *Machine {
	options.RecordsWrites = true
	m := &Machine{
		Demux: receive.NewDemux(), Twin: twin.New(site, storage, options), logger: logger.With("site", site),
	}
	m.Demux.SetObjectSource(m.findModel)
	return m
}

// Apply implements cluster.StateMachine.
func (m *Machine) Apply(entry cluster.Entry) error {
	input := twin.Input{
		Index:        entry.Index,
		TimeMs:       entry.TimeMs,
		Era:          entry.Era,
		Epoch:        protocol.Epoch(entry.Epoch.ID),
		IsRollback:   entry.Epoch.IsRollback,
		Capabilities: entry.Capabilities,
	}
	input.HasPartialUpload = m.Demux.HasPartialUpload
	if input.IsRollback && input.Epoch != m.Twin.GetEpoch() {
		m.logger.Warn("starting a new epoch; devices will send again what it lacks", "epoch", input.Epoch.String(),
			"index", entry.Index)
		m.Demux.DropSessions()
	}
	var linkCommands [][]byte
	for _, command := range entry.Commands {
		reader := wire.NewReader(command)
		switch kind := reader.ReadUint8(); kind {
		case kindLink:
			linkCommands = append(linkCommands, reader.ReadRest())
		case kindTwin:
			input.Commands = append(input.Commands, reader.ReadRest())
		case kindModel:
			input.ModelCommands = append(input.ModelCommands, reader.ReadRest())
		case kindConfig:
			input.Configs = append(input.Configs, reader.ReadRest())
		case kindReleasedRemoval:
			input.ReleasedRemovals = append(input.ReleasedRemovals, reader.ReadRest())
		default:
			// Skipping the command would make this replica differ from one that knows the kind.
			return fmt.Errorf("entry %d has a command of kind %d, which this build does not support", entry.Index, kind)
		}
	}
	input.ReadLink = func(verify protocol.FrameVerifier) ([]protocol.Message, []protocol.GatewayStatus) {
		m.Demux.SetFrameVerifier(verify)
		m.messages = m.messages[:0]
		for _, command := range linkCommands {
			var err error
			if m.messages, err = m.Demux.Apply(m.messages, entry.TimeMs, command); err != nil {
				m.logger.Warn(MalformedLinkDataMessage, "index", entry.Index, "error", err)
			}
		}
		m.statuses = m.Demux.TakeStatuses()
		return m.messages, m.statuses
	}
	output, err := m.Twin.Apply(input)
	if err != nil {
		return err
	}
	for _, message := range output.Rejected {
		m.Demux.Reject(message)
	}
	for _, reply := range output.Replies {
		m.Demux.Send(reply)
	}
	m.acknowledgements.addEntry(entry.Index, m.Demux.EndEntry(entry.TimeMs))
	return nil
}

// BeginTurn implements core.Scheduled.
func (m *Machine) BeginTurn() (endTurn func()) { return m.Twin.BeginTurn() }

// GetDigest implements core.Digester.
func (m *Machine) GetDigest() uint64 {
	return xxhash.Sum64(m.Demux.AppendAcknowledgedState(wire.AppendUint64(nil, m.Twin.GetDigest())))
}

// ReleaseOutputs implements core.Digester.
func (m *Machine) ReleaseOutputs(index uint64) {
	m.acknowledgements.publishThrough(index)
	m.Twin.MarkVerified(index)
}

// ListClockLeadsMs implements core.ClockWitness with the devices' health.
func (m *Machine) ListClockLeadsMs() (leadsMs []int64) {
	for _, status := range m.statuses {
		for _, change := range status.HealthChanges {
			if change.Fields&protocol.FieldClockSkew != 0 {
				leadsMs = append(leadsMs, change.ClockSkewS*1000)
			}
		}
	}
	return leadsMs
}

// SelectSupported implements core.CapabilityGate.
func (m *Machine) SelectSupported(candidates capability.Set) capability.Set {
	return m.Twin.SelectSupported(candidates)
}

// IsSnapshotWorthwhile implements core.SnapshotAdvisor.
func (m *Machine) IsSnapshotWorthwhile() bool { return m.Twin.IsSnapshotWorthwhile() }

// Snapshot implements cluster.StateMachine. The layout is a version byte, the length of the
// demultiplexer's state as 32 little-endian bits, that state, and the twin's.
func (m *Machine) Snapshot() (func(io.Writer) error, error) { return m.captureWith(m.Twin.Snapshot) }

// CaptureState implements core.FastForwarder.
func (m *Machine) CaptureState() (func(io.Writer) error, error) {
	return m.captureWith(m.Twin.CaptureState)
}

// TakeWrites implements core.FastForwarder.
func (m *Machine) TakeWrites() (pairs []byte, isPortable bool) { return m.Twin.TakeWrites() }

func (m *Machine) captureWith(captureTwin func() (func(io.Writer) error, error)) (func(io.Writer) error, error) {
	writeTwin, err := captureTwin()
	if err != nil {
		return nil, err
	}
	state := m.Demux.AppendState(nil)
	header := binary.LittleEndian.AppendUint32([]byte{snapshotVersion}, uint32(len(state)))
	return func(output io.Writer) error {
		if _, err := output.Write(append(header, state...)); err != nil {
			return err
		}
		return writeTwin(output)
	}, nil
}

// Restore implements cluster.StateMachine.
func (m *Machine) Restore(input io.Reader) error { return m.restoreWith(input, m.Twin.Restore) }

// AdoptState implements core.FastForwarder.
func (m *Machine) AdoptState(input io.Reader) error { return m.restoreWith(input, m.Twin.AdoptState) }

// restoreWith changes nothing if it fails.
func (m *Machine) restoreWith(input io.Reader, restoreTwin func(io.Reader) error) error {
	var header [5]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return fmt.Errorf("read site snapshot: %w", err)
	}
	reader := wire.NewReader(header[:])
	reader.ExpectVersion("site snapshot", snapshotVersion)
	if reader.Err() != nil {
		return reader.Err()
	}
	state, err := io.ReadAll(io.LimitReader(input, int64(binary.LittleEndian.Uint32(reader.ReadRest()))))
	if err != nil {
		return fmt.Errorf("read site snapshot: %w", err)
	}
	if err := receive.NewDemux().Restore(state); err != nil {
		return err
	}
	if err := restoreTwin(input); err != nil {
		return err
	}
	m.acknowledgements.discardAll()
	return m.Demux.Restore(state)
}
