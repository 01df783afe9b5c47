// Package clustertest provides a state machine and topologies for the tests of replication.
package clustertest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/store"
)

// State summarizes the entries that a Machine has applied.
type State struct {
	Index        uint64
	TimeMs       int64
	CommandCount uint64
	// Checksum covers every entry's index, time and commands.
	Checksum uint32
}

// Machine keeps a State in memory, and each command in its store under the command's number.
type Machine struct {
	// OnApply, if set, sees each entry and the state after it.
	OnApply func(core.Entry, State)
	// CommandSalt changes what each command does to the checksum, as another release's logic would.
	CommandSalt uint32

	store store.Store
	mutex sync.Mutex
	state State
	// pairs holds the writes since the last TakeWrites.
	pairs []byte
	// releasedIndex is the last argument of ReleaseOutputs.
	releasedIndex atomic.Uint64
}

// NewMachine returns a machine in the initial state.
func NewMachine(store store.Store) *Machine { return &Machine{store: store} }

// GetState returns the current state.
func (m *Machine) GetState() State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *Machine) setState(state State) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = state
}

func (m *Machine) getKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(m.store.NewKey(), number)
}

// ReadCommands returns every applied command from the store.
func (m *Machine) ReadCommands() ([]string, error) {
	var commands []string
	for number := range m.GetState().CommandCount {
		value, closer, err := m.store.DB.Get(m.getKey(number))
		if err != nil {
			return nil, fmt.Errorf("command %d: %w", number, err)
		}
		commands = append(commands, string(value))
		if err := closer.Close(); err != nil {
			return nil, err
		}
	}
	return commands, nil
}

// Apply implements core.StateMachine.
func (m *Machine) Apply(entry core.Entry) error {
	state := m.GetState()
	if entry.Index <= state.Index || entry.TimeMs < state.TimeMs {
		return fmt.Errorf("entry %d at %d ms follows entry %d at %d ms", entry.Index, entry.TimeMs, state.Index,
			state.TimeMs)
	}
	state.Index, state.TimeMs = entry.Index, entry.TimeMs
	state.Checksum = crc32.Update(state.Checksum, crc32.IEEETable,
		binary.AppendVarint(binary.AppendUvarint(nil, entry.Index), entry.TimeMs))
	var err error
	for _, command := range entry.Commands {
		err = errors.Join(err, m.store.DB.Set(m.getKey(state.CommandCount), command, pebble.NoSync))
		key := m.getKey(state.CommandCount)[len(m.store.Prefix):]
		m.pairs = wire.AppendBytes(wire.AppendBytes(m.pairs, key), command)
		state.CommandCount++
		state.Checksum = crc32.Update(state.Checksum, crc32.IEEETable, command) + m.CommandSalt
	}
	m.setState(state)
	if m.OnApply != nil {
		m.OnApply(entry, state)
	}
	return err
}

// GetDigest implements core.Digester.
func (m *Machine) GetDigest() uint64 { return uint64(m.GetState().Checksum) }

// ReleaseOutputs implements core.Digester.
func (m *Machine) ReleaseOutputs(index uint64) { m.releasedIndex.Store(index) }

// GetReleasedIndex returns the index of the last entry that the machine may acknowledge.
func (m *Machine) GetReleasedIndex() uint64 { return m.releasedIndex.Load() }

// Snapshot implements core.StateMachine.
func (m *Machine) Snapshot() (func(io.Writer) error, error) {
	state := m.GetState()
	return func(writer io.Writer) error { return binary.Write(writer, binary.LittleEndian, state) }, nil
}

// Restore implements core.StateMachine.
func (m *Machine) Restore(reader io.Reader) error {
	var state State
	err := binary.Read(reader, binary.LittleEndian, &state)
	m.setState(state)
	return err
}

// TakeWrites implements core.FastForwarder.
func (m *Machine) TakeWrites() (pairs []byte, isPortable bool) {
	pairs, m.pairs = m.pairs, nil
	return pairs, true
}

// CaptureState implements core.FastForwarder.
func (m *Machine) CaptureState() (func(io.Writer) error, error) { return m.Snapshot() }

// AdoptState implements core.FastForwarder.
func (m *Machine) AdoptState(reader io.Reader) error { return m.Restore(reader) }

// GetNodeName returns the name of the node at index in NewTopology's result.
func GetNodeName(index int) string { return fmt.Sprintf("twin-%d", index+1) }

// NewSite returns a site with replicas on the nodes at the given indexes.
func NewSite(name string, nodeIndexes ...int) config.Site {
	site := config.Site{Name: name}
	for _, index := range nodeIndexes {
		site.Replicas = append(site.Replicas, GetNodeName(index))
	}
	return site
}

// NewTopology returns generation 1 of a topology with one node for each peer address.
func NewTopology(peerAddresses []string, sites ...config.Site) config.Topology {
	topology := config.Topology{Generation: 1, Sites: sites}
	for index, address := range peerAddresses {
		topology.Nodes = append(topology.Nodes, config.Node{
			Name: GetNodeName(index), PeerAddress: address, LinkAddress: address, APIAddress: address,
		})
	}
	return topology
}
