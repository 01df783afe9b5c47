package assembler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSourceThatRestsKeepsItsConstantsFresh(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(40_000, func(timeMs int64) {
		if timeMs%8000 < 2000 {
			s.addChange(0, timeMs, timeMs)
		}
		if timeMs > 8000 {
			s.checkFresh(t, 1)
		}
	})
}

func TestLateTagLeavesNoGapInAPunctualOne(t *testing.T) {
	for _, latencyMs := range []int64{300, 900, 2000, 30_000} {
		s := newScriptedSource(false)
		for channel := range 3 {
			s.SetSamplingInterval(channel, 50*time.Millisecond)
		}
		s.runUntil(40_000, func(timeMs int64) {
			if s.addChange(0, timeMs-latencyMs, timeMs); timeMs%700 == 0 {
				s.addChange(1, timeMs, timeMs)
			}
		})
		expect.Equal(t, fmt.Sprint("the number of samples in 20 s at latency ", latencyMs),
			s.countSamples(1, 15_000, 35_000), 200)
	}
}

func TestOneLateChangeDelaysItsTagOnlyBriefly(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(55_000, func(timeMs int64) {
		if s.addChange(0, timeMs, timeMs); timeMs == 10_000 {
			s.addChange(1, 8000, 1)
		}
	})
	s.checkFresh(t, 1)
	if count := s.countSamples(1, 15_000, 35_000); count < 195 {
		t.Errorf("the late tag has %d samples in 20 s, expected about 200", count)
	}
}

func TestBadSamplesDoNotShowRestamping(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(20_000, func(timeMs int64) {
		if s.addChange(0, timeMs, timeMs); timeMs < 3000 {
			s.Add(startMs+timeMs, Change{Channel: 1, TimeMs: startMs + timeMs, Quality: schema.SensorFault})
		} else if timeMs == 3000 {
			s.addChange(1, timeMs, 1)
		}
	})
	s.checkFresh(t, 1)
}

func TestNoValueIsHeldAheadOfABacklog(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(40_000, func(timeMs int64) {
		if timeMs <= 5000 {
			s.addChange(0, timeMs, timeMs)
		} else if timeMs%200 == 0 {
			s.addChange(0, 2500+timeMs/2, timeMs)
		}
	})
	expect.Equal(t, "the number of samples after the source's time", s.countSamples(1, 22_501, 40_000), 0)
}

func TestBusySourceStaysSuspectAfterAMissedScan(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(10_000, func(timeMs int64) {
		for channel := 0; channel < 3 && (timeMs < 3000 || timeMs%500 != 0); channel++ {
			s.addChange(channel, timeMs, timeMs)
		}
	})
	expect.Equal(t, "the number of samples in 50 scans, 10 of them missed", s.countSamples(0, 3000, 8000), 40)
}

func TestNoValueIsHeldOverAnUnreportedChange(t *testing.T) {
	s := newScriptedSource(false)
	s.SetSamplingInterval(0, 50*time.Millisecond)
	s.runUntil(10_000, func(timeMs int64) {
		if timeMs != 5000 {
			s.addChange(0, timeMs, timeMs)
		}
	})
	expect.Equal(t, "the number of samples in the missed scan", s.countSamples(0, 5000, 5100), 0)
}

func TestBacklogDisputesEveryHeldSampleWithOneMark(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(3_600_000, nil)
	lastMs := s.timeMs - s.getAgeMs(0)
	s.runUntil(3_601_000, func(timeMs int64) { s.addChange(0, timeMs-3_599_100, timeMs) })
	if len(s.disputes) != 1 || s.disputes[0].startMs != 1000 || s.disputes[0].endMs <= lastMs {
		t.Errorf("the disputes are %v, expected one from 1000 ms to after %d ms", s.disputes, lastMs)
	}
}

// The server misses a change at 5000 ms, which nothing reveals, so that scan has only the server's word.
func TestRestingTagIsFlaggedOverAnUnreportedChange(t *testing.T) {
	s := newScriptedSource(false)
	s.SetSamplingInterval(0, 50*time.Millisecond)
	s.runUntil(8000, func(timeMs int64) {
		if slices.Contains([]int64{1000, 3000, 4000, 4500, 5100}, timeMs) {
			s.addChange(0, timeMs, timeMs)
		}
	})
	expect.Equal(t, "the measured samples", s.measuredTimesMs[0], []int64{1000, 3000, 4000, 4500, 5100})
}

// A value can change and return while the server does not sample.
func TestSampledConstantIsNotHeldAcrossAShortStall(t *testing.T) {
	s := newScriptedSource(false)
	s.SetSamplingInterval(0, 50*time.Millisecond)
	s.runUntil(4940, nil)
	s.timeMs += 280
	s.runUntil(10_000, nil)
	expect.Equal(t, "the number of samples in the stall", s.countSamples(0, 5000, 5300), 0)
	expect.Equal(t, "the number of samples around it", s.countSamples(0, 4000, 6000), 17)
}
