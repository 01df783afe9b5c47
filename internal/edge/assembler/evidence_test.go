package assembler

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// scriptedSource drives an Assembler of three tags that start at 0. Its times are milliseconds after startMs.
type scriptedSource struct {
	*Assembler
	timeMs int64
	// sampleTimesMs holds each channel's samples without the late ones.
	sampleTimesMs [3][]int64
	disputeCount  int
	// measuredTimesMs holds those of sampleTimesMs that are good and not held.
	measuredTimesMs [3][]int64
	disputes        []span
}

func newScriptedSource(needsReads bool) *scriptedSource {
	return startScriptedSource(Options{NeedsReads: needsReads})
}

func startScriptedSource(options Options) *scriptedSource {
	options.Channels, options.Interval = make([]schema.Channel, 3), 100*time.Millisecond
	options.ConfirmInterval = publishMs * time.Millisecond
	s := &scriptedSource{Assembler: New(options)}
	for channel := range s.sampleTimesMs {
		s.Hold(Change{Channel: channel, TimeMs: startMs, Quality: schema.Good})
	}
	return s
}

func (s *scriptedSource) addChange(channel int, timeMs, value int64) {
	s.Add(startMs+s.timeMs,
		Change{Channel: channel, TimeMs: startMs + timeMs, Quality: schema.Good, Value: schema.Value(value)})
}

// runUntil publishes up to endMs, and calls scan, if set, before each publish at a multiple of 100 ms.
func (s *scriptedSource) runUntil(endMs int64, scan func(timeMs int64)) {
	for s.timeMs < endMs {
		if s.timeMs += publishMs; scan != nil && s.timeMs%100 == 0 {
			scan(s.timeMs)
		}
		s.Confirm(startMs + s.timeMs)
		for next := s.NextScan(startMs + s.timeMs); next != nil; next = s.NextScan(startMs + s.timeMs) {
			s.disputeCount += int(next.CountDisputes())
			for index, quality := range next.Qualities {
				if timeMs := next.Times[index/3] - startMs; quality == schema.DisputeMark {
					s.disputes = append(s.disputes, span{timeMs - int64(next.Values[index]), timeMs})
				} else if quality == schema.Good && !next.IsLate {
					s.measuredTimesMs[index%3] = append(s.measuredTimesMs[index%3], timeMs)
				}
				if quality != schema.Absent && !next.IsLate {
					s.sampleTimesMs[index%3] = append(s.sampleTimesMs[index%3], next.Times[index/3]-startMs)
				}
			}
		}
	}
}

func (s *scriptedSource) getAgeMs(channel int) int64 {
	return s.timeMs - slices.Max(append([]int64{0}, s.sampleTimesMs[channel]...))
}

func (s *scriptedSource) checkFresh(t *testing.T, channel int) {
	t.Helper()
	if ageMs := s.getAgeMs(channel); ageMs > 1100 {
		t.Fatalf("at %d ms, channel %d is %d ms old", s.timeMs, channel, ageMs)
	}
}

func (s *scriptedSource) countSamples(channel int, fromMs, toMs int64) (count int) {
	for _, timeMs := range s.sampleTimesMs[channel] {
		if timeMs >= fromMs && timeMs < toMs {
			count++
		}
	}
	return count
}

func TestNoValueIsHeldWhileAnActiveSourceIsLate(t *testing.T) {
	for _, periodMs := range []int64{100, 1000} {
		s := newScriptedSource(false)
		scan := func(timeMs int64) {
			if timeMs%periodMs == 0 {
				s.addChange(0, timeMs, timeMs)
			}
			if timeMs == 21_000 {
				s.addChange(1, timeMs, 1)
			}
		}
		s.runUntil(20_000, scan)
		s.runUntil(24_500, nil)
		for timeMs := int64(20_100); timeMs <= 24_500; timeMs += 100 {
			scan(timeMs)
		}
		s.runUntil(30_900, scan)
		expect.Equal(t, "the number of wrong live samples", s.disputeCount, 0)
		s.checkFresh(t, 2)
		s.runUntil(38_000, nil)
		s.checkFresh(t, 2)
	}
}

func TestLateTagWaitsForItsOwnLatenessUntilItIsPunctual(t *testing.T) {
	s, delayMs := newScriptedSource(false), int64(2000)
	scan := func(timeMs int64) {
		if s.addChange(0, timeMs, timeMs); timeMs%5000 == 0 {
			s.addChange(1, timeMs-delayMs, timeMs)
		}
		s.checkFresh(t, 0)
		s.checkFresh(t, 2)
	}
	s.runUntil(6000, scan)
	s.disputeCount = 0
	s.runUntil(60_000, scan)
	expect.Equal(t, "the number of wrong live samples after the first late change", s.disputeCount, 0)
	delayMs = 0
	s.runUntil(84_000, scan)
	s.checkFresh(t, 1)
}

func TestValueIsHeldOnlyUpToItsLastRead(t *testing.T) {
	s := newScriptedSource(true)
	s.runUntil(10_000, func(timeMs int64) {
		s.addChange(0, timeMs, timeMs)
		s.ConfirmValue(1, startMs+min(timeMs, 3000))
		s.ConfirmValue(2, startMs+timeMs)
		s.checkFresh(t, 0)
		s.checkFresh(t, 2)
	})
	expect.Equal(t, "the age without reads", s.getAgeMs(1), 7000)
}

func TestRestampedTagsStayStaleAfterASkippedScan(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(10_000, func(timeMs int64) {
		if timeMs != 9700 {
			s.addChange(0, timeMs, timeMs)
			s.addChange(1, timeMs, 0)
			s.addChange(2, timeMs, 0)
		}
	})
	s.runUntil(40_000, nil)
	for channel := range 3 {
		expect.Equal(t, "the age", s.getAgeMs(channel), 30_000)
	}
}

func TestRestingTagIsHeldWhileItsSourceRestampsOthers(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(20_000, func(timeMs int64) {
		s.addChange(0, timeMs, 0)
		if s.addChange(1, timeMs, 0); timeMs >= 5000 && timeMs < 8000 {
			s.addChange(2, timeMs, timeMs)
		}
		s.checkFresh(t, 2)
	})
	s.runUntil(50_000, nil)
	expect.Equal(t, "the age after the source has stopped", s.getAgeMs(2), 30_000)
}

func TestBurstDoesNotChangeTheRateOfHeldSamples(t *testing.T) {
	s := newScriptedSource(false)
	s.runUntil(5000, nil)
	for timeMs := int64(4984); timeMs < 5000; timeMs++ {
		s.addChange(0, timeMs, timeMs)
	}
	s.runUntil(20_000, func(int64) { s.checkFresh(t, 1) })
	if count := s.countSamples(1, 4000, 14_000); count < 95 || count > 105 {
		t.Errorf("a constant has %d samples in 10 s, expected about 100", count)
	}
}

func TestSlowCounterDoesNotAffectOtherTags(t *testing.T) {
	count := func(s *scriptedSource, timeMs int64) {
		if timeMs%8000 == 0 {
			s.addChange(0, timeMs, timeMs)
		}
	}
	t.Run("age", func(t *testing.T) {
		s := newScriptedSource(false)
		s.runUntil(160_000, func(timeMs int64) {
			count(s, timeMs)
			s.checkFresh(t, 1)
		})
	})
	t.Run("stall", func(t *testing.T) {
		s := newScriptedSource(false)
		s.runUntil(161_000, func(timeMs int64) { count(s, timeMs) })
		s.timeMs += 3000
		s.runUntil(180_000, nil)
		expect.Equal(t, "the number of samples in the stall", s.countSamples(1, 161_100, 164_000), 0)
	})
}

func TestConstantIsHeldAtAnyRoundTrip(t *testing.T) {
	for _, roundTripMs := range []int64{80, 280, 680} {
		s := newScriptedSource(false)
		s.SetSamplingInterval(1, 50*time.Millisecond)
		s.SetRoundTrip(time.Duration(roundTripMs) * time.Millisecond)
		for s.timeMs < 20_000 {
			s.timeMs += roundTripMs
			s.runUntil(s.timeMs+publishMs, nil)
		}
		expect.Equal(t, "the number of samples in 10 s", s.countSamples(1, 5000, 15_000), 100)
	}
}

func TestResolutionKeepsRowsOutOfTheFuture(t *testing.T) {
	for phaseMs := int64(0); phaseMs < 10_000; phaseMs += 500 {
		a := New(Options{Channels: []schema.Channel{{TimeResolution: 5 * time.Second}}, Interval: 10 * time.Second})
		for timeMs := startMs + phaseMs; timeMs < startMs+600_000; timeMs += 9900 {
			a.Add(timeMs, Change{TimeMs: timeMs, Quality: schema.Good})
			if leadMs := a.NextScan(Never).Times[0] - timeMs; leadMs >= clock.MaxSkew.Milliseconds() || leadMs < -5000 {
				t.Fatalf("with the phase %d ms, a row is %d ms after its reading", phaseMs, leadMs)
			}
		}
	}
}

func TestFirstLateChangeContradictsOnlyHeldSamplesAndDisputesThem(t *testing.T) {
	s := newScriptedSource(true)
	readValue := func(timeMs int64) { s.ConfirmValue(0, startMs+timeMs) }
	s.runUntil(10_000, readValue)
	lastMs := s.timeMs - s.getAgeMs(0)
	s.addChange(0, 7000, 1)
	s.runUntil(20_000, readValue)
	expect.Equal(t, "the measured samples", s.measuredTimesMs[0], nil)
	expect.Equal(t, "the disputes", s.disputes, []span{{7000, lastMs + 1}})
}

func TestSampledConstantIsHeldWhileTheNetworkDelaysPublishes(t *testing.T) {
	for _, delaysResponse := range []bool{false, true} {
		s := newScriptedSource(false)
		s.SetSamplingInterval(0, 50*time.Millisecond)
		s.SetSamplingInterval(1, 50*time.Millisecond)
		var addChange func(timeMs int64)
		if !delaysResponse { // Only another tag's samples tell a delayed request from a stall.
			addChange = func(timeMs int64) { s.addChange(1, timeMs, timeMs) }
		}
		s.runUntil(4940, addChange)
		if s.timeMs += 280; delaysResponse {
			s.SetRequestTime(startMs + s.timeMs)
		}
		for timeMs := int64(5000); timeMs <= s.timeMs && !delaysResponse; timeMs += 100 {
			addChange(timeMs)
		}
		s.runUntil(10_000, addChange)
		expect.Equal(t, "the number of samples", s.countSamples(0, 4000, 6000), 20)
	}
}
