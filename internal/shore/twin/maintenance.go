package twin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// deletionDelayMs is the uptime for which a closed span is kept whatever its age. An idle
	// segment needs it, also when the log is applied again after a restart.
	deletionDelayMs     = 6 * segmentTimeoutMs
	maintenanceInterval = 30 * time.Second
	// maintenancePauseFactor limits maintenance to a sixteenth of the time.
	maintenancePauseFactor = 15
)

// maintainer indexes, summarizes and expires what the Store holds, outside Apply.
type maintainer struct {
	*querier
	// sealer is nil if the Store has no sealed files.
	sealer *history.Sealer
}

// RunMaintenance deletes history and alarm events beyond retention and rebuilds the rollups that backfill made
// stale, until ctx ends. No answer depends on it; only disk use and the time of window reads do.
// It must return before the Store is closed.
func (m *maintainer) RunMaintenance(ctx context.Context, logger *slog.Logger) {
	logFailure := func(message string, err error, attributes ...any) {
		// A replica that moves away loses its Store shortly before ctx ends.
		if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrDisabled) && !errors.Is(err, ErrUnknownStream) {
			logger.With("site", m.name, "error", err).Error(message, attributes...)
		}
	}
	for clock.Sleep(ctx, maintenanceInterval) {
		logFailure("deleting expired alarm events failed", m.deleteExpiredAlarmEvents())
		logFailure("indexing alarm events failed", m.indexAlarmEvents(ctx))
		isQueued, err := m.archive.ListQueuedDevices()
		logFailure("listing the stale rollups failed", err)
		for _, name := range m.listDueDevices(isQueued) {
			start := time.Now()
			logFailure("history maintenance failed", m.maintainDevice(ctx, name), "device", name)
			clock.Sleep(ctx, time.Since(start)*maintenancePauseFactor)
		}
	}
}

// listDueDevices returns the devices with history to delete or with rollups to rebuild. Opening a reader for each of
// the others would cost as much as a tenth of their ingestion.
func (m *maintainer) listDueDevices(isQueued map[string]bool) (names []string) {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	for _, device := range m.devices {
		if device.info != nil && (isQueued[device.name] || device.deletedBeforeMs < m.retention.horizonMs) {
			names = append(names, device.name)
		}
	}
	return names
}

func (m *maintainer) listDeviceNames() (names []string) {
	for _, device := range m.ListRecordedDevices() {
		names = append(names, device.Name)
	}
	return names
}

func (m *maintainer) maintainDevice(ctx context.Context, name string) error {
	if err := throttle.Wait(ctx); err != nil {
		return err
	}
	m.stateMutex.Lock()
	device := m.deviceByName[name]
	uptimeMs := m.uptimeMs
	expiryMs := m.timeMs - m.retentionMs
	horizonMs := m.retention.horizonMs
	if device == nil {
		m.stateMutex.Unlock()
		return nil
	}
	isDeletionDue := device.deletedBeforeMs < horizonMs
	device.deletedBeforeMs = horizonMs
	m.stateMutex.Unlock()
	return m.readWholeDevice(name, func(reader *history.Reader) error {
		if isDeletionDue {
			if err := reader.DeleteExpired(uptimeMs - deletionDelayMs); err != nil {
				return err
			}
		}
		return reader.RebuildRollups(ctx, expiryMs)
	})
}

// readWholeDevice calls read with a Reader of every channel that the device's lists have.
func (m *maintainer) readWholeDevice(name string, read func(*history.Reader) error) (err error) {
	m.stateMutex.Lock()
	var channels []string
	if device := m.deviceByName[name]; device != nil {
		for _, channelList := range device.schemas {
			for index := range channelList.Channels {
				channels = append(channels, channelList.Channels[index].Name)
			}
		}
	}
	slices.Sort(channels)
	reader, err := m.openReaderLocked(name, slices.Compact(channels))
	m.stateMutex.Unlock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	return read(reader)
}
