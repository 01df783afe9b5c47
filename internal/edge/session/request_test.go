package session

import (
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// newRequestHarness returns a live harness whose lanes wait for requests, and have just sent all their rows.
func newRequestHarness(t *testing.T) *harness {
	h := newLiveHarness(t)
	h.hasCredit = false
	h.setAllocations(lan.Allocation{WaitsForRequest: true, MaxInterval: 8 * time.Second})
	h.request(schema.High, lan.Step{}, 0)
	h.sentFrames = nil
	return h
}

// request delivers one heartbeat that sets the step of a lane and, unless span is 0, requests a frame.
func (h *harness) request(priority schema.Priority, step lan.Step, span time.Duration) {
	h.heartbeat.Allocations[priority].Step = step
	heartbeat := h.heartbeat
	heartbeat.Allocations[priority].RequestedSpan = span
	h.deliver(&heartbeat)
}

func (h *harness) expectRowCounts(expected ...uint32) {
	h.t.Helper()
	var actual []uint32
	for _, frame := range h.sentFrames {
		actual = append(actual, frame.RowCount)
	}
	if !slices.Equal(actual, expected) {
		h.t.Fatalf("the frames have %v rows, expected %v", actual, expected)
	}
}

func TestRowsWaitForARequestAndTakeItsStep(t *testing.T) {
	h := newRequestHarness(t)
	h.run(5 * time.Second)
	h.expectRowCounts()
	h.request(schema.Normal, lan.Step{}, 2*time.Second)
	if age := h.sender.report.Lanes[schema.Normal].Age; age != 3*time.Second {
		t.Errorf("the report after the oldest 2 s of 5 has the age %v", age)
	}
	h.request(schema.Normal, lan.Step{Level: 2}, lan.MaxDuration)
	h.expectRowCounts(20, 30)
	h.run(time.Second)
	if frame := h.getLastFrame(schema.Normal); frame.Level != 2 {
		t.Errorf("rows from before the widening were sent at level %d, expected 2", frame.Level)
	}
	first := len(h.shore.Frames)
	h.expectComplete()
	if count := h.countBackfillRows(first); count != 30 {
		t.Errorf("%d rows were backfilled, expected only the 30 widened ones", count)
	}
}

func TestLaneWithoutRowsAnswersARequestWithItsNextRow(t *testing.T) {
	h := newRequestHarness(t)
	h.run(time.Second)
	h.request(schema.Low, lan.Step{}, time.Second)
	h.run(2 * time.Second)
	h.expectRowCounts()
	h.run(9 * time.Second)
	h.expectRowCounts(1)
}

func TestInvariant10DecimationSendsEventsAndNewestSamples(t *testing.T) {
	h := newRequestHarness(t)
	h.write = nil
	h.deliver(h.shore.NewDirective(protocol.Directive{
		Epoch:    h.sender.control.directive.Epoch,
		Controls: []protocol.ChannelControl{{Channel: 1, Guards: []float64{50}}},
	}))
	write := func(power float64, alarm schema.Value) int64 {
		h.run(100 * time.Millisecond)
		timeMs, err := h.writeAtTrueTime(
			[]schema.Quality{0, schema.Good, schema.Good, 0}, []schema.Value{0, schema.FloatValue(power), alarm, 0})
		h.check(err)
		h.collectOutput()
		return timeMs
	}
	write(10, 0)
	h.request(schema.Normal, lan.Step{}, lan.MaxDuration)
	type sample struct {
		power                   float64
		alarm                   schema.Value
		isPowerSent, isCodeSent bool
	}
	// The first sample of the second frame is an event only by comparison with the first frame.
	for _, samples := range [][]sample{{
		{20, 0, false, false}, {50.1, 0, true, false}, {60, 7, false, true}, {49.9, 0, true, true},
		{30, 0, false, false},
		{math.NaN(), 0, true, false}, {math.NaN(), 0, false, false}, {31, 0, true, false}, {32, 0, true, true},
	}, {
		{51, 3, true, true}, {52, 3, false, false}, {53, 3, true, true},
	}} {
		var times []int64
		for _, item := range samples {
			times = append(times, write(item.power, item.alarm))
		}
		h.request(schema.Normal, lan.Step{Decimated: true}, 100*time.Millisecond)
		h.run(time.Second)
		for index, expected := range samples {
			_, isPowerSent := h.shore.History["power"][times[index]]
			_, isCodeSent := h.shore.History["alarm"][times[index]]
			if isPowerSent != expected.isPowerSent || isCodeSent != expected.isCodeSent {
				t.Errorf("%+v: power sent = %v, alarm sent = %v", expected, isPowerSent, isCodeSent)
			}
		}
		if !h.getLastFrame(schema.Normal).Decimated {
			t.Error("the frame does not say that it is decimated")
		}
	}
}

// History takes a slow channel to have skipped only within the time by which a frame advances the lane.
func TestInvariant10DecimationSkipsNoLateSampleOfASlowChannel(t *testing.T) {
	h := newHarness(t, 1)
	h.start([]schema.Channel{
		{Name: "speed", Bound: 1, MaxBound: 1},
		{Name: "fast", Bound: 1, MaxBound: 1, Interval: 100 * time.Millisecond},
		{Name: "slow", Bound: 1, MaxBound: 1, Interval: time.Minute},
	})
	h.write = nil
	h.connect()
	write := func(channel int, timeMs int64) {
		qualities := make([]schema.Quality, 3)
		qualities[channel] = schema.Good
		h.check(h.sender.WriteAt(h.now, h.getWallMs(), timeMs, qualities, make([]schema.Value, 3)))
		h.collectOutput()
	}
	for channel := range 3 {
		write(channel, h.getTrueMs())
	}
	h.run(20 * time.Second)
	sentMs := h.getTrueMs()
	write(0, sentMs)
	h.hasCredit = false
	h.setAllocations(lan.Allocation{WaitsForRequest: true, MaxInterval: 8 * time.Second})
	h.run(time.Second)
	for _, offsetMs := range []int64{-10_000, 500, 1000} {
		write(1, sentMs+offsetMs)
		write(2, sentMs+offsetMs)
	}
	h.request(schema.High, lan.Step{Decimated: true}, lan.MaxDuration)
	h.run(time.Second)
	for name, expected := range map[string][]int64{"fast": {1000}, "slow": {-10_000, 1000}} {
		actual := slices.DeleteFunc([]int64{-10_000, 500, 1000}, func(offsetMs int64) bool {
			_, isSent := h.shore.History[name][sentMs+offsetMs]
			return !isSent
		})
		if !slices.Equal(actual, expected) {
			t.Errorf("%s was sent at the offsets %v ms, expected %v", name, actual, expected)
		}
	}
}

func TestP3DecimatedRowsAreBackfilled(t *testing.T) {
	h := newRequestHarness(t)
	h.run(3 * time.Second)
	h.request(schema.High, lan.Step{Decimated: true}, lan.MaxDuration)
	h.expectRowCounts(1)
	h.expectComplete()
}

func TestEndOfDecimationIsSentWithoutANewRow(t *testing.T) {
	h := newRequestHarness(t)
	h.run(time.Second)
	h.write = nil
	h.request(schema.High, lan.Step{Decimated: true}, lan.MaxDuration)
	h.request(schema.High, lan.Step{}, lan.MaxDuration)
	h.run(time.Second)
	if h.getLastFrame(schema.High).Decimated {
		t.Error("shore still takes the lane for decimated")
	}
}

func TestChannelListForbidsDecimation(t *testing.T) {
	h := newHarness(t, 1)
	channels := slices.Clone(testChannels)
	channels[0].ForbidsDecimation = true
	h.start(channels)
	h.connect()
	h.run(6 * time.Second)
	h.setAllocations(lan.Allocation{WaitsForRequest: true})
	h.request(schema.High, lan.Step{}, 0)
	h.sentFrames = nil
	h.run(time.Second)
	h.request(schema.High, lan.Step{Decimated: true}, lan.MaxDuration)
	h.expectRowCounts(10)
}

func TestReportPredictsTheNextFrameAtAnyLevel(t *testing.T) {
	for level, tolerance := range map[uint8]float64{0: 0.1, 2: 0.25, 4: 0.5} {
		h := newHarness(t, 1)
		channels := make([]schema.Channel, 40)
		for index := range channels {
			channels[index] = schema.Channel{Name: string(rune('A' + index)), Bound: 1, MaxBound: 16}
		}
		h.start(channels)
		h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
			for index := range values {
				values[index] = schema.FloatValue(20 * h.random.NormFloat64())
			}
			return h.writeAtTrueTime(qualities, values)
		}
		h.connect()
		h.setAllocations(lan.Allocation{WaitsForRequest: true, MaxInterval: 8 * time.Second})
		for range 5 {
			h.request(schema.High, lan.Step{}, lan.MaxDuration)
			h.run(4 * time.Second)
		}
		h.sender.reportCosts(h.now, 0)
		predicted := h.sender.report.Lanes[schema.High].Levels[level]
		h.request(schema.High, lan.Step{Level: level}, lan.MaxDuration)
		size := float64(len(h.sentFrames[len(h.sentFrames)-1].Payload))
		if math.Abs(predicted.Backlog/size-1) > tolerance || math.Abs(4*predicted.Rate/size-1) > tolerance {
			t.Errorf("level %d: the frame of 4 s has %v bytes, expected about the reported %+v", level, size, predicted)
		}
	}
}

func TestShedLaneStopsReportingACostThatHasEnded(t *testing.T) {
	h := newHarness(t, 1)
	h.start([]schema.Channel{{Name: "code", Kind: schema.Int}})
	isNoisy := true
	h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
		values[0] = 0
		if isNoisy {
			values[0] = schema.Value(h.random.Uint64())
		}
		return h.writeAtTrueTime(qualities, values)
	}
	h.setAllocations(lan.Allocation{MaxInterval: time.Second})
	h.connect()
	h.run(10 * time.Second)
	getRate := func() float64 { return h.sender.report.Lanes[schema.High].Levels[0].Rate }
	if rate := getRate(); rate < 70 || rate > 110 {
		t.Errorf("10 random 64-bit values a second are reported as %v bytes a second", rate)
	}
	h.hasCredit, h.heartbeat.Allocations[schema.High].Shed = false, true
	h.run(time.Second)
	isNoisy = false
	h.run(3 * time.Minute)
	if rate := getRate(); rate > 2 {
		t.Errorf("a constant is reported as %v bytes a second", rate)
	}
}
