package session

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var wallLeadsMs = []int64{0, 200, -200, 5000, -5000, tenYearsMs, -tenYearsMs}

// expectHonestAges checks every live row against sampledMs, the true time of each timestamp, and
// returns the number of changes of the high lane's ClockErrorMs.
func (h *harness) expectHonestAges(sampledMs map[int64]int64) (changeCount int) {
	h.t.Helper()
	var last uint32
	for _, frame := range h.shore.Frames {
		for _, timeMs := range frame.Times {
			if !frame.Backfill && timeMs-int64(frame.ClockErrorMs) > sampledMs[timeMs] {
				h.t.Fatalf("row %d with ClockErrorMs %d was sampled at %d", timeMs, frame.ClockErrorMs,
					sampledMs[timeMs])
			}
		}
		if frame.Priority == schema.High && !frame.Backfill && frame.ClockErrorMs != last {
			changeCount, last = changeCount+1, frame.ClockErrorMs
		}
	}
	return changeCount
}

func TestWriteIgnoresWallClockSteps(t *testing.T) {
	for _, leadMs := range wallLeadsMs {
		t.Run(fmt.Sprint(leadMs), func(t *testing.T) {
			h := newHarness(t, 1)
			sampledMs := map[int64]int64{}
			lastMs := int64(0)
			h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
				timeMs, err := h.writeOnTimeline(qualities, values)
				if timeMs <= lastMs || getMagnitude(timeMs-h.getTrueMs()) > 200 {
					t.Fatalf("timestamp %d follows %d at true time %d", timeMs, lastMs, h.getTrueMs())
				}
				lastMs, sampledMs[timeMs] = timeMs, h.getTrueMs()
				return timeMs, err
			}
			h.connect()
			for _, h.wallLeadMs = range []int64{0, leadMs, 0} {
				h.run(time.Minute)
				h.expectLagBelow("speed", time.Second)
			}
			if changeCount := h.expectHonestAges(sampledMs); changeCount > 10 || leadMs == 0 && changeCount > 1 {
				t.Errorf("ClockErrorMs changed %d times in 3 minutes", changeCount)
			}
			h.expectComplete()
		})
	}
}

func TestReadingsBeforeTheFirstMappingAreCorrected(t *testing.T) {
	for _, leadMs := range []int64{5000, -5000, tenYearsMs, -tenYearsMs} {
		for _, isSampledEarlier := range []bool{false, true} {
			h := newHarness(t, 1)
			h.wallLeadMs, h.write = leadMs, h.writeOnTimeline
			if isSampledEarlier {
				h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
					sampledAt := h.now - stepDuration
					return h.sender.GetTimeMs(sampledAt), h.sender.WriteSampled(h.now, sampledAt, qualities, values)
				}
			}
			for range 2 {
				h.start(testChannels)
				h.run(11 * time.Second)
			}
			provisionalMs := h.sender.timeline.offsetMs
			h.hasCredit = false
			h.connect()
			h.run(lan.HeartbeatInterval + 5*stepDuration) // until the second heartbeat
			shiftMs := h.sender.timeline.offsetMs - provisionalMs
			if getMagnitude(shiftMs+leadMs) > 50 {
				t.Fatalf("a wall clock that leads by %d ms was shifted by %d ms", leadMs, shiftMs)
			}
			for index := range h.readings {
				h.readings[index].timeMs += shiftMs
			}
			h.run(2 * time.Second)
			h.expectLagBelow("oil", 5*time.Second)
			h.start(testChannels)
			h.connect()
			h.expectComplete()
		}
	}
}

func TestHeartbeatsThatWaitedDuringAPauseDoNotDateProvisionalRows(t *testing.T) {
	const trueStartMs, pause = 1_800_000_000_000, 6 * time.Second
	line := newTimeline(0, trueStartMs+45_000)
	var change mappingChange
	for sentAt := time.Duration(0); !change.isFirst; sentAt += lan.HeartbeatInterval {
		now := max(sentAt, pause)
		heartbeat := lan.Heartbeat{ClusterTimeLowerMs: trueStartMs + sentAt.Milliseconds() - 300, UncertaintyMs: 600}
		if sentAt > pause {
			heartbeat.DeviceTimeMs = sentAt.Milliseconds()
		}
		change = line.observeHeartbeat(now, trueStartMs+45_000+now.Milliseconds(), &heartbeat)
	}
	if getMagnitude(change.stepMs+45_000) > toleranceMs {
		t.Errorf("a wall clock that leads by 45 s was shifted by %d ms", change.stepMs)
	}
}

func TestHeartbeatOfANewEraThatWaitedDoesNotStepTheTimeline(t *testing.T) {
	const trueStartMs = 1_800_000_000_000
	line := newTimeline(0, trueStartMs)
	observe := func(now, sentAt time.Duration, era clock.Era) mappingChange {
		heartbeat := lan.Heartbeat{
			ClusterTimeLowerMs: trueStartMs + sentAt.Milliseconds() - 300, UncertaintyMs: 600, Era: era,
		}
		return line.observeHeartbeat(now, trueStartMs+now.Milliseconds(), &heartbeat)
	}
	observe(0, 0, 1)
	observe(time.Second, time.Second, 1)
	changes := []mappingChange{
		observe(9*time.Second, 2*time.Second, 2), observe(10*time.Second, 10*time.Second, 2),
		observe(11*time.Second, 11*time.Second, 2),
	}
	if expected := []mappingChange{{}, {}, {isNewEra: true}}; !slices.Equal(changes, expected) {
		t.Errorf("the changes are %+v, expected %+v", changes, expected)
	}
}

func TestDelayedReadingsFromAWrongWallClockDoNotLookFresh(t *testing.T) {
	const delayMs = 5000
	for _, isWrongFromStart := range []bool{true, false} {
		h, sampledMs := newHarness(t, 1), map[int64]int64{}
		h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
			timeMs := h.getWallMs() - delayMs
			sampledMs[timeMs] = h.getTrueMs() - delayMs
			return timeMs, h.sender.WriteAt(h.now, h.getWallMs(), timeMs, qualities, values)
		}
		if isWrongFromStart {
			h.wallLeadMs = delayMs
			h.start(testChannels)
		}
		h.connect()
		h.run(5 * time.Second)
		h.wallLeadMs = delayMs
		h.run(5 * time.Second)
		h.expectLagBelow("speed", time.Second)
		h.expectHonestAges(sampledMs)
	}
}

func TestRightTimestampsStayFreshThroughWallClockSteps(t *testing.T) {
	h := newLiveHarness(t)
	for _, h.wallLeadMs = range wallLeadsMs {
		h.run(3 * time.Second)
		h.expectLagBelow("speed", time.Second)
		if h.getLastFrame(schema.High).ClockErrorMs > 400 {
			t.Errorf("ClockErrorMs is %d with the wall clock %d ms ahead", h.getLastFrame(schema.High).ClockErrorMs,
				h.wallLeadMs)
		}
	}
}

func TestBackwardAndFutureTimestampsReachHistoryOnly(t *testing.T) {
	h := newLiveHarness(t)
	h.heartbeat.Allocations[schema.High] = lan.Allocation{WaitsForRequest: true, RequestedSpan: time.Second}
	for offsetMs, expected := range map[int64]error{
		-1050: ErrTimestampBackward, -tenYearsMs: ErrTimestampBackward, 5050: ErrTimestampFuture,
		tenYearsMs: ErrTimestampFuture,
	} {
		timeMs, value := h.getTrueMs()+offsetMs, schema.FloatValue(99)
		if err := h.sender.WriteAt(h.now, h.getWallMs(), timeMs, []schema.Quality{schema.Good, 0, 0, 0},
			[]schema.Value{value, 0, 0, 0}); !errors.Is(err, expected) {
			t.Errorf("WriteAt(%+d ms) = %v, expected %v", offsetMs, err, expected)
		}
		h.readings = append(h.readings, reading{testChannels[0], timeMs, value})
		h.run(2300 * time.Millisecond)
		h.expectLagBelow("speed", 2*time.Second)
	}
	h.expectComplete()
	if h.connection.Status.TimestampsRefused != 4 {
		t.Errorf("status %+v, expected 4 refused timestamps", h.connection.Status)
	}
}

func TestWritesInOneMillisecondGetDistinctTimestamps(t *testing.T) {
	h := newLiveHarness(t)
	h.write = h.writeOnTimeline
	h.now += 5 * stepDuration
	for range 100 {
		h.writeSignal()
	}
	h.expectComplete()
}

// History identifies a reading by its scope, so a live copy under another scope would be a second reading.
func TestSampleIsSentOnlyUnderTheScopeThatItWasWrittenIn(t *testing.T) {
	h := newHarness(t, 1)
	h.write = nil
	writtenMs, values := h.getTrueMs(), make([]schema.Value, len(testChannels))
	h.check(h.sender.WriteAt(h.now, h.getWallMs(), writtenMs, []schema.Quality{0, schema.Good, 0, 0}, values))
	// The first mapping shows this row to be future, which starts a new scope.
	h.check(h.sender.WriteAt(h.now, h.getWallMs(), writtenMs+60_000, []schema.Quality{schema.Good, 0, 0, 0}, values))
	scope := h.sender.spool.GetTimestampScope()
	h.connect()
	h.run(10 * time.Second)
	copyCount := 0
	for _, frame := range h.shore.Frames {
		if slices.Contains(frame.Times, writtenMs) {
			copyCount++
			expect.Equal(t, "scope", frame.TimestampScope, scope)
		}
	}
	expect.Equal(t, "whether the sample was sent", copyCount > 0, true)
}

func TestDelayOfTheSiteNetworkRefutesOnlyAClockThatLeadsByMore(t *testing.T) {
	const trueStartMs, delay = 1_800_000_000_000, 3 * time.Second
	for leadMs, expectedStepMs := range map[int64]int64{0: 0, 45_000: -45_000 - delay.Milliseconds()} {
		line := newTimeline(0, trueStartMs+leadMs)
		var stepMs int64
		for now := delay; now < 10*time.Second; now += lan.HeartbeatInterval {
			sentAt := now - delay
			heartbeat := lan.Heartbeat{
				ClusterTimeLowerMs: trueStartMs + sentAt.Milliseconds() - 300, UncertaintyMs: 600,
			}
			if sentAt > delay { // The ping follows the first heartbeat.
				heartbeat.DeviceTimeMs = sentAt.Milliseconds()
			}
			stepMs += line.observeHeartbeat(now, trueStartMs+leadMs+now.Milliseconds(), &heartbeat).stepMs
		}
		if !line.mapped || stepMs != expectedStepMs || line.getTimeMs(0) != trueStartMs+leadMs+stepMs ||
			line.isFuture(trueStartMs+10_000, 10*time.Second) {
			t.Errorf("a lead of %d ms gave a step of %d ms, expected %d ms: %+v", leadMs, stepMs, expectedStepMs, line)
		}
	}
}

func TestTimestampsStayRegularBeforeTheStartOfTheProcess(t *testing.T) {
	line := newTimeline(0, 1000)
	for at, expectedMs := range map[time.Duration]int64{-1700 * time.Microsecond: 998, 300 * time.Microsecond: 1000} {
		if timeMs := line.getTimeMs(at); timeMs != expectedMs {
			t.Errorf("the timestamp at %v is %d, expected %d", at, timeMs, expectedMs)
		}
	}
}

// The heartbeats that waited during a pause name an era 5 s ahead, which is mapped only once they have ended.
func TestTimestampOfANewEraIsNotFutureBeforeItsMapping(t *testing.T) {
	const trueStartMs = 1_800_000_000_000
	line := newTimeline(0, trueStartMs)
	observe := func(now time.Duration, lagMs int64, era clock.Era) mappingChange {
		heartbeat := lan.Heartbeat{
			ClusterTimeLowerMs: trueStartMs + now.Milliseconds() - 300 - lagMs, UncertaintyMs: 600, Era: era,
			DeviceTimeMs: now.Milliseconds(),
		}
		return line.observeHeartbeat(now, trueStartMs+now.Milliseconds(), &heartbeat)
	}
	observe(time.Second, 5000, 1)
	observe(2*time.Second, 5000, 1)
	expect.Equal(t, "whether it is future in era 1", line.isFuture(trueStartMs+9000, 9*time.Second), true)
	expect.Equal(t, "the change by the first heartbeat of era 2", observe(9*time.Second, 0, 2), mappingChange{})
	expect.Equal(t, "whether a right timestamp is future", line.isFuture(trueStartMs+9000, 9*time.Second), false)
	expect.Equal(t, "whether a lead of 3 s is future", line.isFuture(trueStartMs+12_000, 9*time.Second), true)
	// Samples that only era 2 has accepted must be checked again, even if that era is never mapped.
	observe(9*time.Second, 5000, 1)
	expect.Equal(t, "whether the return to era 1 is a new era", observe(10*time.Second, 5000, 1).isNewEra, true)
}

func TestHeartbeatOfANewEraThatWaitedMakesNoRightTimestampFuture(t *testing.T) {
	const trueStartMs = 1_800_000_000_000
	line := newTimeline(0, trueStartMs)
	observe := func(now, sentAt time.Duration, lagMs int64, era clock.Era) {
		line.observeHeartbeat(now, trueStartMs+now.Milliseconds(), &lan.Heartbeat{
			ClusterTimeLowerMs: trueStartMs + sentAt.Milliseconds() - lagMs, Era: era,
			DeviceTimeMs: sentAt.Milliseconds(),
		})
	}
	observe(time.Second, time.Second, 5000, 1)
	observe(2*time.Second, 2*time.Second, 5000, 1)
	observe(13*time.Second, 3*time.Second, 0, 2)
	expect.Equal(t, "whether a right timestamp is future", line.isFuture(trueStartMs+13_000, 13*time.Second), false)
}

// observeInterval gives line an undelayed heartbeat whose interval is from lowerMs to upperMs around the true time.
func observeInterval(line *timeline, now time.Duration, trueStartMs, wallLeadMs, lowerMs, upperMs int64) {
	trueMs := trueStartMs + now.Milliseconds()
	line.observeHeartbeat(now, trueMs+wallLeadMs, &lan.Heartbeat{
		ClusterTimeLowerMs: trueMs + lowerMs, UncertaintyMs: uint32(upperMs - lowerMs),
		DeviceTimeMs: now.Milliseconds(),
	})
}

func TestOutageDoesNotAdmitARefutedWallClock(t *testing.T) {
	const trueStartMs, outageStart = 1_800_000_000_000, 10 * time.Second
	for _, wallLeadMs := range []int64{250, -250, 3000} {
		line := newTimeline(0, trueStartMs+wallLeadMs)
		for now := time.Second; now < time.Hour; now += lan.HeartbeatInterval {
			errorMs := 5 + clock.GetDriftMargin(max(now-outageStart, 0)).Milliseconds()
			observeInterval(&line, now, trueStartMs, wallLeadMs, -errorMs, errorMs)
		}
		expect.Equal(t, "the error of timestamps", line.getTimeMs(0)-trueStartMs, 0)
	}
}

func TestTimelineFollowsAGatewayThatWithdrawsALowerBound(t *testing.T) {
	const trueStartMs, refutedAt, end = 1_800_000_000_000, 10 * time.Second, 3 * time.Minute
	line := newTimeline(0, trueStartMs)
	for now := time.Second; now < end; now += lan.HeartbeatInterval {
		if now < refutedAt {
			observeInterval(&line, now, trueStartMs, 0, 350, 600)
			continue
		}
		observeInterval(&line, now, trueStartMs, 0, -200, 200)
		if leadMs := line.getLowerMs(now) - trueStartMs - now.Milliseconds(); leadMs > 0 {
			t.Fatalf("at %v the lower bound is %d ms after cluster time", now, leadMs)
		}
	}
	expect.Equal(t, "the error of timestamps", line.getTimeMs(0)-trueStartMs, toleranceMs)
}
