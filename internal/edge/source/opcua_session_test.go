package source

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// restampValue publishes every 100 ms from fromMs to toMs, with a new timestamp for the value 1 every periodMs.
func (s *scriptedServer) restampValue(fromMs, toMs, periodMs int64) {
	s.t.Helper()
	for timeMs := fromMs; timeMs <= toMs; timeMs += 100 {
		s.publish(timeMs, timeMs, false, [2]int64{timeMs / periodMs * periodMs, 1})
	}
}

// checkTimeErrors expects each value, which is the time at which the server got it, to have its first sample within
// 200 ms of that time.
func (s *scriptedServer) checkTimeErrors() {
	s.t.Helper()
	previous := ""
	for _, sample := range s.getSamples("a") {
		errorMs := sample.timeMs - noonMs - expect.Must(strconv.ParseInt(sample.text, 10, 64))
		if sample.text != previous && max(errorMs, -errorMs) > 200 {
			s.t.Fatalf("the time of %v is wrong by %d ms", sample, errorMs)
		}
		previous = sample.text
	}
}

func TestFrozenTagStaysStaleInLaterSessionsAndRuns(t *testing.T) {
	directory := t.TempDir()
	s := startScriptedDevice(t, directory, "high")
	s.restampValue(100, 3000, 100)
	s.subscribe(10_000)
	s.publish(10_100, 10_100, false, [2]int64{3000, 1})
	s.keepAlive(10_200, 20_000)
	expect.Equal(t, "the latest sample after a reconnection", s.getLatest("a"), sample{noonMs + 3000, "1"})

	s = startScriptedDevice(t, directory, "high")
	s.subscribe(30_000)
	s.publish(30_100, 30_100, false, [2]int64{3000, 1})
	s.keepAlive(30_200, 40_000)
	s.restampValue(40_100, 40_100, 100)
	s.keepAlive(40_200, 50_000)
	s.checkSamples(t, "a", sample{noonMs + 40_100, "1"})
}

func TestChangeBeforeAClockStepKeepsItsTime(t *testing.T) {
	for _, clockErrorMs := range []int64{-3000, -400, 3000} {
		for _, publishMs := range []int64{5100, 5200} { // A sampled change can come one response after the step.
			s := newScriptedServer(t, clockErrorMs)
			s.publish(100, 100, false, [2]int64{10, 10})
			s.keepAlive(200, 5000)
			s.clockErrorMs = 0
			s.keepAlive(5100, publishMs-100)
			s.publish(publishMs, publishMs, false, [2]int64{5050 + clockErrorMs, 5050})
			s.keepAlive(publishMs+100, 6000)
			s.publish(6100, 6100, false, [2]int64{6050, 6050})
			expect.Equal(t, "the latest sample", s.getLatest("a"), sample{noonMs + 6050, "6050"})
			s.checkTimeErrors()
		}
	}
}

func TestSourceClockThatIsAheadIsNotBelievedAfterADelay(t *testing.T) {
	const leadMs = 2500
	for _, lastQueuedMs := range []int64{1100, 4400} {
		s := newScriptedServer(t, 0)
		for timeMs := int64(100); timeMs <= 1000; timeMs += 100 {
			s.publish(timeMs, timeMs, false, [2]int64{timeMs + leadMs, timeMs})
		}
		var queued [][2]int64
		for timeMs := int64(1100); timeMs <= lastQueuedMs; timeMs += 100 {
			queued = append(queued, [2]int64{timeMs + leadMs, timeMs})
		}
		s.publish(4400, 4400, false, queued...)
		expect.Equal(t, "the latest value", s.getLatest("a").text, strconv.FormatInt(lastQueuedMs, 10))
		s.checkTimeErrors()
		s.publish(4500, 4500, false, [2]int64{4470, 4470})
		expect.Equal(t, "the sample of the corrected clock", s.getLatest("a"), sample{noonMs + 4470, "4470"})
	}
}

// publishStatus delivers a notification without a value, which the server has stamped with its own time.
func (s *scriptedServer) publishStatus(timeMs int64, status ua.StatusCode) {
	s.publishDataValue(timeMs, &ua.DataValue{Status: status})
}

func (s *scriptedServer) publishDataValue(timeMs int64, value *ua.DataValue) {
	value.SourceTimestamp = time.UnixMilli(noonMs + timeMs)
	s.state.addNotification(0, value, value,
		publishTimes{clock: &s.state.clock, previousMs: s.state.publishMs, publishMs: noonMs + timeMs})
	s.publish(timeMs, timeMs, false)
}

// publishTimestamps publishes every 100 ms from fromMs to toMs, with a value that equals its timestamp.
func (s *scriptedServer) publishTimestamps(fromMs, toMs, latencyMs int64) {
	for timeMs := fromMs; timeMs <= toMs; timeMs += 100 {
		s.publish(timeMs, timeMs, false, [2]int64{timeMs - latencyMs, timeMs - latencyMs})
	}
}

func (s *scriptedServer) checkContains(timeMs int64, text string) {
	s.t.Helper()
	if !slices.Contains(s.getSamples("a"), sample{noonMs + timeMs, text}) {
		s.t.Errorf("no sample is %s at %d ms: %v", text, timeMs, s.getSamples("a"))
	}
}

func TestLateChangesKeepTheirTimesAfterABadStatus(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publishTimestamps(500, 4900, 420)
	s.publishStatus(5000, ua.StatusBadCommunicationError)
	s.publishTimestamps(5100, 9000, 420)
	for timeMs := int64(4680); timeMs < 8000; timeMs += 100 {
		if timeMs != 4980 { // Within the clocks' tolerance, it follows the status.
			s.checkContains(timeMs, strconv.FormatInt(timeMs, 10))
		}
	}
}

func TestRestingValueIsHeldAgainAfterABadStatus(t *testing.T) {
	for _, timestampMs := range []int64{10, 900} { // The value is restored, or was in transit.
		s := newScriptedServer(t, 0)
		s.publish(100, 100, false, [2]int64{10, 10})
		s.keepAlive(200, 900)
		s.publishStatus(1000, ua.StatusBadCommunicationError)
		s.keepAlive(1100, 1900)
		s.publish(2000, 2000, false, [2]int64{timestampMs, timestampMs})
		s.keepAlive(2100, 9000)
		s.checkContains(1200, "no_data")
		latest := s.getLatest("a")
		if latest.timeMs < noonMs+5000 || latest.text != strconv.FormatInt(timestampMs, 10) {
			t.Errorf("the latest sample is %v, expected a held %d", latest, timestampMs)
		}
	}
}

func TestBacklogKeepsItsTimestampsAndIsNotHeld(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publishTimestamps(100, 3000, 0)
	s.keepAlive(3100, 23_000)
	s.publishTimestamps(23_100, 50_000, 20_000)
	expect.Equal(t, "the latest sample", s.getLatest("a"), sample{noonMs + 30_000, "30000"})
	for _, sample := range s.getSamples("a") {
		if sample.text != "disputed" && sample.text != strconv.FormatInt(sample.timeMs-noonMs, 10) {
			t.Fatalf("the source did not have %v", sample)
		}
	}
}

func TestFailingItemsDelayNoOtherRead(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.state.items[0].node = ua.NewNumericNodeID(1, 1)
	listSelections := func() (isSelected [2]bool) {
		for index := range isSelected {
			reader := newValueReader(nil, 1, 100*time.Millisecond, index == 1)
			reader.takeResult(s.state)
			isSelected[index] = reader.nodes[0] != nil
		}
		return isSelected
	}
	s.publish(100, 100, false, [2]int64{10, 1})
	expect.Equal(t, "the readers of a good item", listSelections(), [2]bool{true, false})
	expect.NoError(t, s.state.handleRead(
		&readResult{channels: []int{0}, values: []*ua.DataValue{{Status: ua.StatusBadCommunicationError}}}))
	expect.Equal(t, "the readers after a failed Read", listSelections(), [2]bool{false, true})
	s.publishStatus(200, ua.StatusBadCommunicationError)
	expect.Equal(t, "the readers of a bad item", listSelections(), [2]bool{})
}

func TestTagThatReadsRestampIsStillRead(t *testing.T) {
	for periodMs, expected := range map[int64]bool{100: false, 200: true} {
		s := newScriptedServer(t, 0)
		s.restampValue(100, 5000, periodMs)
		expect.Equal(t, "needsRead", s.state.needsRead(0, minReadInterval), expected)
	}
}

func TestTextNodeKeepsItsDecimalMark(t *testing.T) {
	s := newScriptedServer(t, 0)
	for index, text := range []string{"980,5", "1.250"} {
		timeMs := 100 * int64(index+1)
		s.publishDataValue(timeMs, &ua.DataValue{Value: ua.MustVariant(text)})
	}
	s.checkContains(200, "1250")
}

func TestClockThatWasNeverSetIsReplaced(t *testing.T) {
	s := newScriptedServer(t, 0)
	for timeMs := int64(100); timeMs <= 2000; timeMs += 100 {
		s.publish(timeMs, timeMs, false, [2]int64{timeMs - noonMs - 1000, timeMs})
	}
	s.checkContains(2000, "2000")
	s.checkTimeErrors()
}

// checkValuesEqualTimes expects each number in history to be its own timestamp, to a millisecond.
func (s *scriptedServer) checkValuesEqualTimes() {
	s.t.Helper()
	for _, sample := range s.getSamples("a") {
		value, err := strconv.ParseInt(sample.text, 10, 64)
		if errorMs := sample.timeMs - noonMs - value; err == nil && max(errorMs, -errorMs) > 1 {
			s.t.Fatalf("the time of %v is wrong by %d ms", sample, errorMs)
		}
	}
}

func TestBacklogAfterABadStatusKeepsItsTimestamps(t *testing.T) {
	for _, startsBad := range []bool{false, true} {
		for _, pauseMs := range []int64{0, 4000, 9000} { // After 9 s, the first value has been held.
			s := newScriptedServer(t, 0)
			if !startsBad {
				s.publishTimestamps(100, 3000, 0)
			}
			s.publishStatus(3500, ua.StatusBadNoCommunication)
			s.keepAlive(3600, 14_900)
			s.publishTimestamps(15_000, 15_000, 12_000)
			if s.keepAlive(15_100, 15_000+pauseMs); pauseMs < 5000 {
				s.checkValuesEqualTimes()
			}
			s.publishTimestamps(15_100+pauseMs, 50_000, 12_000+pauseMs)
			s.checkValuesEqualTimes()
			s.checkContains(3100, "3100")
			s.checkContains(28_000, "28000")
		}
	}
}

func TestLateReadingThatIsAmendedKeepsItsTimestamp(t *testing.T) {
	for _, status := range []ua.StatusCode{ua.StatusUncertain, ua.StatusGood} {
		s := newScriptedServer(t, 0)
		s.publishTimestamps(13_000, 15_000, 12_000)
		first := &ua.DataValue{
			Status: status, Value: ua.MustVariant(int64(3099)), SourceTimestamp: time.UnixMilli(noonMs + 3100),
		}
		s.state.addNotification(0, first, first,
			publishTimes{clock: &s.state.clock, previousMs: s.state.publishMs, publishMs: noonMs + 15_100})
		s.keepAlive(15_100, 15_400)
		s.publishTimestamps(15_500, 18_000, 12_400)
		s.checkValuesEqualTimes()
		s.checkContains(3101, "3100")
	}
}

func TestChangesUnderAConstantTimestampGetThePublishTime(t *testing.T) {
	s := newScriptedServer(t, 0)
	for timeMs := int64(100); timeMs <= 9000; timeMs += 100 {
		s.publish(timeMs, timeMs, false, [2]int64{-60_000, timeMs})
	}
	s.checkValuesEqualTimes()
	s.checkContains(9000, "9000")
}

func TestTagThatAlternatesBadAndGoodHasASampleForEachGoodPeriod(t *testing.T) {
	for _, test := range []struct {
		periodMs, increment int64
		stampsStatus        bool
	}{{1000, 0, false}, {1000, 0, true}, {1000, 1, false}, {100, 1, false}, {100, 1, true}} {
		s := newScriptedServer(t, 0)
		s.publish(100, 100, false, [2]int64{10, 0})
		s.keepAlive(200, 9900)
		for cycle := range int64(5) {
			badMs := 10_000 + 2*cycle*test.periodMs
			status := &ua.DataValue{Status: ua.StatusBadSensorFailure, SourceTimestamp: time.UnixMilli(noonMs + 10)}
			if test.stampsStatus {
				status.SourceTimestamp = time.UnixMilli(noonMs + badMs)
			}
			s.state.addNotification(0, status, status,
				publishTimes{clock: &s.state.clock, previousMs: s.state.publishMs, publishMs: noonMs + badMs})
			goodMs := badMs + test.periodMs
			s.keepAlive(badMs, goodMs-100)
			s.publish(goodMs, goodMs, false, [2]int64{10, (cycle + 1) * test.increment})
			s.keepAlive(goodMs+100, goodMs+test.periodMs-100)
		}
		for cycle := range int64(4) {
			s.checkContains(10_000+(2*cycle+1)*test.periodMs, strconv.FormatInt((cycle+1)*test.increment, 10))
			s.checkContains(10_000+(2*cycle+2)*test.periodMs, "sensor_fault")
		}
	}
}

func TestBacklogDisputesEachGoodPeriodOfAnAlternatingTag(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publishTimestamps(100, 3000, 0)
	for badMs := int64(3100); badMs < 11_000; badMs += 2000 {
		s.publishStatus(badMs, ua.StatusBadNoCommunication)
		s.keepAlive(badMs+100, badMs+900)
		s.publish(badMs+1000, badMs+1000, false, [2]int64{3000, 3000})
		s.keepAlive(badMs+1100, badMs+1900)
	}
	s.publishTimestamps(11_100, 30_000, 8000)
	s.checkValuesEqualTimes()
}

// hasContradictedSample reports whether the value 1 follows a change at 3 s.
func (s *scriptedServer) hasContradictedSample() bool {
	return slices.ContainsFunc(s.getSamples("a"), func(held sample) bool {
		return held.timeMs >= noonMs+3000 && held.text == "1"
	})
}

func TestLateChangeAfterAReconnectionDisputesThePreviousSessionsSamples(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publish(100, 100, false, [2]int64{10, 1})
	s.keepAlive(200, 5000)
	s.subscribe(6000)
	s.publish(6100, 6100, false, [2]int64{10, 1})
	s.keepAlive(6200, 6800)
	s.publish(6900, 6900, false, [2]int64{3000, 2})
	expect.Equal(t, "hasContradictedSample", s.hasContradictedSample(), false)
}

// publishChangeAfterTwoFailures delivers each bad status statusDelayMs late, and then a change of 3 s.
func publishChangeAfterTwoFailures(t *testing.T, statusDelayMs int64) *scriptedServer {
	s := newScriptedServer(t, 0)
	s.publish(100, 100, false, [2]int64{10, 1})
	s.keepAlive(200, 9900)
	for _, badMs := range []int64{10_000, 30_000} {
		status := &ua.DataValue{
			Status: ua.StatusBadNoCommunication, SourceTimestamp: time.UnixMilli(noonMs + badMs - statusDelayMs),
		}
		s.state.addNotification(0, status, status,
			publishTimes{clock: &s.state.clock, previousMs: s.state.publishMs, publishMs: noonMs + badMs})
		s.keepAlive(badMs, badMs+900)
		s.publish(badMs+1000, badMs+1000, false, [2]int64{10, 1})
		s.keepAlive(badMs+1100, badMs+19_900)
	}
	s.publish(50_000, 50_000, false, [2]int64{3000, 2})
	return s
}

func TestLateChangeDisputesTheSamplesBeforeTwoBadStatuses(t *testing.T) {
	expect.Equal(t, "hasContradictedSample", publishChangeAfterTwoFailures(t, 0).hasContradictedSample(), false)
}

func TestLateChangeDisputesTheSamplesBeforeALateBadStatus(t *testing.T) {
	expect.Equal(t, "hasContradictedSample", publishChangeAfterTwoFailures(t, 2000).hasContradictedSample(), false)
}

func TestQueuedChangesThatRepeatATimestampAreNeverDatedLater(t *testing.T) {
	for _, stepMs := range []int64{1000, 60_000} {
		s := newScriptedServer(t, 0)
		var queued [][2]int64
		for timeMs := int64(100); timeMs <= 16_000; timeMs += 100 {
			if queued = append(queued, [2]int64{timeMs / stepMs * stepMs, timeMs}); timeMs <= 1500 {
				s.publish(timeMs, timeMs, false, queued...)
				queued = nil
			}
		}
		s.publish(16_000, 16_000, false, queued...)
		s.keepAlive(16_100, 17_000)
		values := map[string]bool{}
		for _, sample := range s.getSamples("a") {
			valueMs := noonMs + expect.Must(strconv.ParseInt(sample.text, 10, 64))
			if values[sample.text] = true; sample.timeMs > valueMs+100 && sample.text != "16000" {
				t.Fatalf("%v is dated %d ms after its reading", sample, sample.timeMs-valueMs)
			}
		}
		expect.Equal(t, "the number of values", len(values), 160)
		expect.Equal(t, "whether the times are estimated", s.writer.estimatedEndMs > noonMs+16_000, true)
	}
}
