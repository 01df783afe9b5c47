package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
)

// restartSaveTimeout limits the wait for shore before the device restarts with other channels.
const restartSaveTimeout = 15 * time.Second

// deviceSink is a Sink whose clock is monotonic and starts at the device's own time. Times on it
// therefore reach the twin unchanged, unless the device has to correct its clock.
type deviceSink struct {
	*device.Device
	// deviceMutex guards Device between the source, which replaces it, and deferSync.
	deviceMutex           sync.Mutex
	logger                *slog.Logger
	input                 *Input
	setup                 *nodeSetup
	start, startTimestamp time.Time
	// earlierLossErr is the first loss of the devices that restarts have closed.
	earlierLossErr error
	// unsentDirectories holds the other data directories, in which those devices left unsaved rows.
	unsentDirectories []string
	// durableLostCount is the number of lost rows at the end of the last WaitUntilDurable.
	durableLostCount uint64
}

func (s *deviceSink) open(setup *nodeSetup) error {
	s.setup = setup
	if err := s.openDevice(setup.source.ListChannels()); err != nil {
		return err
	}
	s.start = time.Now()
	s.startTimestamp = s.GetTimestamp(s.start)
	return nil
}

// deferSync is DeferSync for a goroutine other than the source's.
func (s *deviceSink) deferSync() (cancel func()) {
	s.deviceMutex.Lock()
	defer s.deviceMutex.Unlock()
	return s.DeferSync()
}

// closeForRestart does not fail, because live data continues on a full disk. The next device syncs the rows.
func (s *deviceSink) closeForRestart() {
	s.DeferSync()
	if err := s.Close(); err != nil {
		s.logger.Warn("spool error", "error", err)
	}
	s.earlierLossErr = cmp.Or(s.earlierLossErr, s.GetLossError())
	if status := s.Status(); status.RowsSaved < status.RowsWritten || status.BackfillPending > 0 {
		s.unsentDirectories = append(s.unsentDirectories, s.setup.device.DataDirectory)
	}
}

// getEarlierError reports the rows of closed devices that the open one will never save.
func (s *deviceSink) getEarlierError() error {
	err := s.earlierLossErr
	for _, directory := range s.unsentDirectories {
		err = errors.Join(err, fmt.Errorf("the former data directory %s has unsaved rows", directory))
	}
	return err
}

func (s *deviceSink) openDevice(channels []schema.Channel) error {
	s.setup.device.Channels = channels
	opened, err := device.Open(s.setup.device)
	if err == nil {
		s.deviceMutex.Lock()
		defer s.deviceMutex.Unlock()
		s.Device = opened
		s.unsentDirectories = slices.DeleteFunc(s.unsentDirectories, func(directory string) bool {
			return directory == s.setup.device.DataDirectory
		})
	}
	return err
}

func (s *deviceSink) Now() time.Time { return s.startTimestamp.Add(time.Since(s.start)) }

func (s *deviceSink) WriteScan(scan *assembler.Scan, isPeerTime bool) error {
	if isPeerTime {
		return s.WriteRows(&scan.RowTable)
	}
	if count := scan.CountDisputes(); count > 0 {
		s.AddCorrectedSamples(count)
	}
	return s.WriteRowsSampled(s.start, s.startTimestamp.UnixMilli(), &scan.RowTable)
}

// SetChannels restarts the device. The spool keeps the earlier rows with their own channel list.
func (s *deviceSink) SetChannels(channels []schema.Channel) error {
	defer s.input.startReadAhead()()
	if err := s.setup.source.saveAdaptations(s.setup.device.DataDirectory, s.setup.listed); err != nil {
		s.logger.Warn("the next start will use the listed types and intervals", "error", err)
	}
	// A closed device leaves its rows to backfill, which no watch sees, and a file need not repeat a channel.
	if !s.setup.source.reconnects {
		ctx, cancel := context.WithTimeout(context.Background(), restartSaveTimeout)
		defer cancel()
		_ = s.WaitUntilLive(ctx) // The spool keeps what is unsaved.
	}
	s.closeForRestart()
	return s.openDevice(channels)
}
