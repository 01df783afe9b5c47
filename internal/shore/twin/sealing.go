package twin

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// RunSealing calls SealHistory until ctx ends, and adds its failures to errorCount. It also takes the expired
// rollups that the replica lacks from its peers. It must return before the Store is closed.
func (m *maintainer) RunSealing(
	ctx context.Context, logger *slog.Logger, errorCount *atomic.Uint64, listPeers ListPeerReplicas,
) {
	if m.sealer == nil {
		return
	}
	repair := rollupRepair{maintainer: m, listPeers: listPeers}
	for interval := min(maintenanceInterval, m.sealer.GetPartitionLength()/2); clock.Sleep(ctx, interval); {
		if err := m.sealHistoryAt(ctx, time.Now().UnixMilli()); err != nil && ctx.Err() == nil {
			errorCount.Add(1)
			logger.Error("maintenance of sealed history failed", "site", m.name, "error", err)
		}
		repair.repairIfDue(ctx, logger)
	}
}

// SealHistory is one round of RunSealing, at the time of the last applied entry. It does nothing if the Store has no
// sealed files. Calls must not overlap.
func (m *maintainer) SealHistory(ctx context.Context) error { return m.sealHistoryAt(ctx, 0) }

// sealHistoryAt verifies files by wallMs too, because a removed or idle site applies no entries.
func (m *maintainer) sealHistoryAt(ctx context.Context, wallMs int64) error {
	if m.sealer == nil {
		return nil
	}
	state := m.captureSealState()
	return errors.Join(m.sealer.Step(ctx, state), m.sealer.Scrub(ctx, state.TimeMs, max(state.TimeMs, wallMs)))
}

// MaintainDevices is one round of RunMaintenance over the devices, without pauses.
func (m *maintainer) MaintainDevices(ctx context.Context) (err error) {
	for _, name := range m.listDeviceNames() {
		err = errors.Join(err, m.maintainDevice(ctx, name))
	}
	return err
}

// sealedDevices implements history.DeviceSource.
type sealedDevices struct{ *maintainer }

func (s sealedDevices) ListDeviceNames() []string { return s.listDeviceNames() }

func (s sealedDevices) ReadDevice(name string, read func(*history.Reader) error) error {
	return s.readWholeDevice(name, read)
}

func (s sealedDevices) SetSealedMark(mark history.SealedMark, generation uint64) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if generation == s.storeGeneration && s.policy.stored != nil {
		s.policy.stored.Sealed = mark
	}
}

func (m *maintainer) captureSealState() *history.SealState {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	captured := &history.SealState{
		Generation: m.storeGeneration, Epoch: uint64(m.epoch),
		Index: m.index, UptimeMs: m.uptimeMs, TimeMs: m.timeMs,
		HorizonMs: m.retention.horizonMs, ExpiredUptimeMs: m.getExpiredUptimeMs(), Schemas: maps.Clone(m.schemas),
		RollupHorizonMs: m.getRollupHorizonMs(), RetentionMs: m.retentionMs, IdleSpans: map[history.SpanID]bool{},
	}
	for _, device := range m.devices {
		for _, candidate := range device.segments {
			if candidate.decoder == nil {
				captured.IdleSpans[candidate.span.GetID()] = true
			}
		}
	}
	return captured
}
