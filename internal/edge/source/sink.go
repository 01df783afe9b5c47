package source

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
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
	// For standard input, nextChannels is the argument of SetChannels until the next row, and newestTimesMs holds each
	// channel's latest timestamp.
	nextChannels  []schema.Channel
	newestTimesMs []int64
	lateChanges   lateChanges
}

func (s *deviceSink) open(setup *nodeSetup) error {
	s.setup, s.newestTimesMs = setup, make([]int64, len(setup.listed))
	s.lateChanges = lateChanges{}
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
}

func (s *deviceSink) openDevice(channels []schema.Channel) error {
	s.setup.device.Channels = channels
	opened, err := device.Open(s.setup.device)
	if err == nil {
		s.deviceMutex.Lock()
		defer s.deviceMutex.Unlock()
		s.Device = opened
		s.lateChanges.openedAt, s.lateChanges.valuesByChannel = time.Now(), map[int][]schema.Value{}
	}
	return err
}

func (s *deviceSink) Now() time.Time { return s.startTimestamp.Add(time.Since(s.start)) }

func (s *deviceSink) WriteScan(scan *assembler.Scan, isPeerTime bool) error {
	defer s.withdrawEarlierSamples()
	if !s.setup.source.reconnects {
		if err := s.prepareInputRow(scan); err != nil {
			return errors.New(err.Error()) // Not wrapped: a spool error of Open is no warning.
		}
	}
	switch {
	case isPeerTime:
		return s.WriteRows(&scan.RowTable)
	case scan.IsCorrection:
		s.AddCorrectedSamples(uint64(scan.CorrectedCount))
		return s.CorrectRowsSampled(s.start, s.startTimestamp.UnixMilli(), &scan.RowTable)
	}
	return s.WriteRowsSampled(s.start, s.startTimestamp.UnixMilli(), &scan.RowTable)
}

// SetChannels restarts the device. The spool keeps the earlier rows with their own channel list.
func (s *deviceSink) SetChannels(channels []schema.Channel) error {
	if !s.setup.source.reconnects {
		s.nextChannels = channels
		return nil
	}
	return s.restartDevice(channels, nil)
}

// prepareInputRow applies nextChannels before the only row of scan. A closed device leaves its rows to backfill, and a
// file need not repeat a channel, so the values that this row does not replace have to become live first.
func (s *deviceSink) prepareInputRow(scan *assembler.Scan) error {
	var unreplaced []int
	for channel, quality := range scan.Qualities {
		if quality != schema.Absent && scan.Times[0] > s.newestTimesMs[channel] {
			s.newestTimesMs[channel] = scan.Times[0]
		} else if s.nextChannels != nil {
			unreplaced = append(unreplaced, channel)
		}
	}
	if s.nextChannels == nil {
		return nil
	}
	channels := s.nextChannels
	s.nextChannels = nil
	return s.restartDevice(channels, unreplaced)
}

// restartDevice first waits for the live values of the channels at awaitedIndexes.
func (s *deviceSink) restartDevice(channels []schema.Channel, awaitedIndexes []int) error {
	defer s.input.startReadAhead()()
	if err := s.setup.source.saveAdaptations(s.setup.device.DataDirectory, s.setup.listed); err != nil {
		s.logger.Warn("the next start will use the listed types and intervals", "error", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), restartSaveTimeout)
	defer cancel()
	_ = s.WaitUntilLive(ctx, awaitedIndexes) // The spool keeps what is unsaved.
	s.closeForRestart()
	return s.openDevice(channels)
}
