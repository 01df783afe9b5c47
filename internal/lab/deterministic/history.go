package deterministic

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// writtenRow identifies a row that a device wrote. Its source regenerates the samples.
type writtenRow struct{ workloadMs, timeMs int64 }

// checkHistory compares all history with what the devices wrote. It reads the replicas round-robin, so
// that one that rejoined without its history is found; newest replaces one that does not serve.
func (s *simulation) checkHistory(ctx context.Context, newest *twin.Site) error {
	errs := make([]error, len(s.devices))
	s.runParallel(len(s.devices), func(deviceIndex int) {
		site := newest
		if replica := s.replicas[deviceIndex%len(s.replicas)]; replica.isServing() {
			site = replica.getMachine().Twin
		}
		errs[deviceIndex] = s.checkDeviceHistory(ctx, site, deviceIndex)
	})
	return errors.Join(errs...)
}

func (s *simulation) checkDeviceHistory(ctx context.Context, site *twin.Site, deviceIndex int) error {
	device := s.devices[deviceIndex]
	if device.isRunning {
		device.markSaved()
	}
	written, err := s.rebuildTruth(deviceIndex)
	if err != nil {
		return err
	}
	// A clock that was behind, and an estimate, can place a row before the run.
	query := history.Query{
		Device: device.name, FromMs: epochMs - time.Hour.Milliseconds(),
		ToMs: s.getTrueTimeMs() + time.Minute.Milliseconds(),
	}
	var samples [][]check.Sample
	for _, channel := range device.schema.Channels {
		query.Channels = append(query.Channels, channel.Name)
		samples = append(samples, make([]check.Sample, 0, len(device.writtenRows)))
	}
	estimatedCount := 0
	err = site.ReadHistory(ctx, query, func(page history.Page) error {
		for _, sample := range page.Samples {
			if sample.IsTimeEstimated {
				estimatedCount++
				continue
			}
			samples[page.Channel] = append(samples[page.Channel], check.Sample{
				AsOfMs: sample.TimeMs, Value: sample.Value, Bound: sample.Bound, Quality: sample.Quality,
			})
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A lost disk can take such rows, or the measurement of other rows' clock.
	expectedCount := device.writer.estimatedSampleCount
	if estimatedCount != expectedCount && !slices.ContainsFunc(s.Scenario.Events, destroysDeviceDisk) {
		return fmt.Errorf("history holds %d samples of %s with estimated times, expected %d",
			estimatedCount, device.name, expectedCount)
	}
	for channel := range samples {
		s.checker.CheckHistory(check.Stream{Device: deviceIndex, Channel: channel}, written, samples[channel])
	}
	return nil
}

// rebuildTruth returns all that a device wrote. Its live truth keeps only what clients can still receive.
func (s *simulation) rebuildTruth(deviceIndex int) (*check.Truth, error) {
	device := s.devices[deviceIndex]
	var runs []truth.Run
	for _, written := range device.writtenRows {
		runs = append(runs, truth.Run{
			FirstMs: written.workloadMs, RowCount: 1, OffsetMs: written.timeMs - written.workloadMs,
		})
	}
	rebuilt := device.truth.CopyMarks()
	return rebuilt, truth.Rebuild(rebuilt, s.Workload, deviceIndex, runs)
}
