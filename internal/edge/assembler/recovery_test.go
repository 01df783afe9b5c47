package assembler

import (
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
	s.runUntil(110_000, func(timeMs int64) { s.addChange(0, timeMs, timeMs) })
	s.runUntil(114_000, nil)
	expect.Equal(t, "the age in a silence after a long activity", s.getAgeMs(1), 4000)
}

func TestMovementKeepsThePeriodOfAHeartbeat(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(20_000, func(timeMs int64) {
		if timeMs%1000 == 0 {
			s.addChange(0, timeMs, 0)
		}
	})
	move := func(timeMs int64) { s.addChange(0, timeMs, timeMs) }
	s.runUntil(30_000, move)
	expect.Equal(t, "the period after 10 s", s.GetRestampPeriod(0), time.Second)
	s.runUntil(90_000, move)
	expect.Equal(t, "the period after 70 s", s.GetRestampPeriod(0), 100*time.Millisecond)
}

func TestLateTagLeavesNoGapInAPunctualOne(t *testing.T) {
	for _, latencyMs := range []int64{300, 2000, 30_000} {
		s := newScriptedSource(false)
		for channel := range 3 {
			s.SetSamplingInterval(channel, 50*time.Millisecond)
		}
		s.runUntil(40_000, func(timeMs int64) {
			if s.addChange(0, timeMs-latencyMs, timeMs); timeMs%700 == 0 {
				s.addChange(1, timeMs, timeMs)
			}
		})
		expect.Equal(t, "the number of samples in 20 s", s.countSamples(1, 15_000, 35_000), 200)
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

func TestTagThatRestedInAnEarlierSessionIsHeld(t *testing.T) {
	var rest time.Duration
	for _, movementMs := range []int64{5000, 0} {
		s := newScriptedSource(false)
		s.SetRest(2, rest)
		s.runUntil(20_000, func(timeMs int64) {
			s.addChange(0, timeMs, 0)
			if s.addChange(1, timeMs, 0); timeMs >= movementMs && timeMs < 8000 {
				s.addChange(2, timeMs, timeMs)
			}
		})
		s.checkFresh(t, 2)
		rest = s.GetRest(2)
	}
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

func TestBacklogWithdrawsEveryHeldSampleThatItContradicts(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(3_600_000, nil)
	heldCount := s.countSamples(0, 1000, 3_600_000)
	s.addChange(0, 1000, 1)
	s.runUntil(3_601_000, nil)
	expect.Equal(t, "the number of corrected samples", s.correctedCount, heldCount)
}

// skipChange lets the server miss the change of a resting tag at 5000 ms. Its change at 3000 ms is late by jitterMs.
func skipChange(jitterMs int64) *scriptedSource {
	s := newScriptedSource(false)
	s.SetSamplingInterval(0, 50*time.Millisecond)
	s.runUntil(80_000, func(timeMs int64) {
		switch timeMs {
		case 3000 + jitterMs:
			s.addChange(0, 3000, 3000)
		case 1000, 4000, 4500, 5100, 70_100:
			s.addChange(0, timeMs, timeMs)
		}
	})
	return s
}

func TestScansBeforeAChangeAreNotFilledAfterJitter(t *testing.T) {
	s := skipChange(100)
	expect.Equal(t, "the number of samples in the missed scan", s.countSamples(0, 5000, 5100), 0)
	expect.Equal(t, "the number of samples in 10 scans after a minute", s.countSamples(0, 69_500, 70_500), 10)
}

// The bug is open; see journal/open/sources.md.
func TestRestingTagIsNotHeldOverAFirstUnreportedChange(t *testing.T) {
	if skipChange(0).countSamples(0, 5000, 5100) == 0 {
		t.Fatal("the expected failure is gone; assert that there is no sample, and remove the known issue")
	}
	t.Skip("expected failure: the previous value is held in the scan that the server missed")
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

func TestActiveSourceHasTimeForItsBacklogAfterAStall(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		s := newScriptedSource(false)
		s.runUntil(5000, func(timeMs int64) { s.addChange(0, timeMs, timeMs) })
		s.runUntil(6000, nil)
		if s.timeMs += 7000; reconnects {
			previous := s.Assembler
			s.Assembler = newScriptedSource(false).Assembler
			s.InheritSession(previous)
			s.Hold(Change{TimeMs: startMs + s.timeMs, Quality: schema.Good, Value: 5000})
		}
		s.runUntil(17_000, nil)
		expect.Equal(t, "the age after 4 s", s.getAgeMs(0), 12_000)
		s.runUntil(20_000, nil)
		s.checkFresh(t, 0)
		s.timeMs += 8000 // The source is no longer active.
		s.runUntil(30_000, nil)
		s.checkFresh(t, 0)
	}
}
