package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newImportSite returns ten devices on a link that carries about 6.5 kB of frames per second.
func newImportSite(t *testing.T) *testSite {
	return newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 10)
}

// importRows has the first device send a frame of size bytes, which no report precedes.
func (s *testSite) importRows(priority schema.Priority, size float64) {
	importer := s.devices[0]
	importer.lanes[priority].addedSize = size
	importer.writeRow(s.now, s.sampleBits)
	importer.lanes[priority].addedSize = 0
	importer.sendFrame(s.now, int(priority))
}

// The device writes 300 kB at once, which the link carries in 46 s.
func TestImportOfOneDeviceKeepsTheOthersFresh(t *testing.T) {
	t.Parallel()
	s := newImportSite(t)
	s.importRows(schema.Low, 300_000)
	s.run(25 * time.Second)
	s.expectLag(schema.High, 1, 2*time.Second)
	lag := s.now - s.devices[1].lanes[schema.Normal].shoreTime
	expect.Failure(t, lag > 10*time.Second, "another device's normal lags by %v, expected at most 10s", lag)
}

// A device gives up a frame after 30 s, and backfill does not run in an overload.
func TestImportKeepsItsPositionInAnOverload(t *testing.T) {
	for name, onset := range map[string]time.Duration{
		"before": -20 * time.Second, "with": 0, "after": 3 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newImportSite(t)
			if onset <= 0 {
				s.sampleBits = 16
				s.run(-onset)
			}
			importTime := s.now
			s.importRows(schema.Low, 100_000)
			s.run(max(onset, 0))
			s.sampleBits = 16
			s.run(importTime + 28*time.Second - s.now)
			expect.Equal(t, "is saved", s.devices[0].lanes[schema.Low].shoreTime >= importTime, true)
		})
	}
}

// The site seems to have room while the source that overloads it is stalled.
func TestBurstAfterTheStallOfAnOverloadingLaneKeepsItsPosition(t *testing.T) {
	t.Parallel()
	s := newImportSite(t)
	const rowSize = 500
	stalled := s.devices[0]
	s.sampleBits, stalled.lanes[schema.Low].addedSize = 3.5, rowSize
	s.run(time.Minute)
	stalled.isIdle = true
	s.run(25 * time.Second)
	burstTime := s.now
	for range 300 {
		stalled.writeRow(s.now, s.sampleBits)
	}
	stalled.heartbeat.Allocations[schema.Low].Step = lan.Step{}
	stalled.lanes[schema.Low].requestedSpan, stalled.isIdle = lan.MaxDuration, false
	stalled.sendFrame(s.now, int(schema.Low))
	s.run(29 * time.Second)
	expect.Equal(t, "is saved", stalled.lanes[schema.Low].shoreTime >= burstTime, true)
}

func TestBurstThatStartsItsLanesOwnOverloadKeepsItsPosition(t *testing.T) {
	t.Parallel()
	s := newImportSite(t)
	s.sampleBits = 3.5
	s.run(20 * time.Second)
	burstTime, storming := s.now, &s.devices[0].lanes[schema.Low]
	s.importRows(schema.Low, 150_000)
	storming.addedSize = 500
	s.run(29 * time.Second)
	expect.Equal(t, "is saved", storming.shoreTime >= burstTime, true)
}
