package session

import (
	"fmt"
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// newWideHarness returns a connected harness with channelCount channels of High, and no signal.
func newWideHarness(t *testing.T, channelCount int, template schema.Channel) *harness {
	h := newHarness(t, 1)
	channels := make([]schema.Channel, channelCount)
	for index := range channels {
		channels[index] = template
		channels[index].Name = fmt.Sprint("c", index)
	}
	h.start(channels)
	h.write, h.hasCredit = nil, false
	h.setAllocations(lan.Allocation{WaitsForRequest: true, MaxInterval: 8 * time.Second})
	h.connect()
	h.run(6 * time.Second)
	return h
}

// runAtStep requests a frame of High each second, and returns the lane's last report.
func (h *harness) runAtStep(step lan.Step, duration time.Duration) lan.LaneReport {
	for range duration / time.Second {
		h.request(schema.High, step, lan.MaxDuration)
		h.run(time.Second)
	}
	return h.sender.report.Lanes[schema.High]
}

func TestIdleTimeIsNotReportedAsLateness(t *testing.T) {
	h := newRequestHarness(t)
	h.write = nil
	if age := h.runAtStep(lan.Step{}, time.Minute).Age; age > 8*time.Second {
		t.Errorf("a lane without rows reports the age %v, expected at most its MaxInterval of 8s", age)
	}
}

func TestCostOfTheNextStepFollowsTheEndOfAStorm(t *testing.T) {
	for step, nextLevel := range map[lan.Step]uint8{
		{Level: 2}: 1, {Level: 2, Decimated: true}: 2, {Level: 2, Shed: true}: 2, {Level: 1}: 0,
	} {
		h := newWideHarness(t, 20, schema.Channel{Bound: 1, MaxBound: 4})
		noiseAmplitude := 0.2
		h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
			for index := range values {
				values[index] = schema.FloatValue(100*math.Sin((5+float64(index)/4)*h.now.Seconds()) +
					noiseAmplitude*(h.random.Float64()-0.5))
			}
			return h.writeAtTrueTime(qualities, values)
		}
		calmRate := h.runAtStep(lan.Step{Level: nextLevel}, time.Minute).Levels[nextLevel].Rate
		noiseAmplitude = 2000
		stormRate := h.runAtStep(lan.Step{Level: nextLevel}, 10*time.Second).Levels[nextLevel].Rate
		if rate := h.runAtStep(step, 2*time.Minute).Levels[nextLevel].Rate; rate < 0.7*stormRate {
			t.Errorf("%+v: the rate in the storm is %.0f, expected about %.0f", step, rate, stormRate)
		}
		noiseAmplitude = 0.2
		rate := h.runAtStep(step, 90*time.Second).Levels[nextLevel].Rate
		if rate > 2*calmRate {
			t.Errorf("%+v: the rate after the storm is %.0f, expected at most twice %.0f", step, rate, calmRate)
		}
	}
}

func TestShedLaneStopsReportingADecimatedSizeThatHasEnded(t *testing.T) {
	h := newWideHarness(t, 20, schema.Channel{Kind: schema.Int, IsCounter: true})
	valueLimit := uint64(1)
	h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
		for index := range values {
			values[index] = schema.Value(h.random.Uint64N(valueLimit))
		}
		return h.writeAtTrueTime(qualities, values)
	}
	h.runAtStep(lan.Step{}, 5*time.Second)
	valueLimit = math.MaxInt64
	stormSize := h.runAtStep(lan.Step{Decimated: true}, 10*time.Second).DecimatedSize
	valueLimit = 1
	if size := h.runAtStep(lan.Step{Decimated: true, Shed: true}, 3*time.Minute).DecimatedSize; size > stormSize/10 {
		t.Errorf("constants have the DecimatedSize %.0f, expected a tenth of the storm's %.0f", size, stormSize)
	}
}

func TestDecimatedSizeIncludesTheFramesOfAFullBuffer(t *testing.T) {
	const channelCount = 1000
	h := newWideHarness(t, channelCount, schema.Channel{Bound: 1, MaxBound: 1})
	h.request(schema.High, lan.Step{Decimated: true}, 0)
	// Each channel has one sample a second, in a row of its own. The result is the bytes of one MaxInterval.
	writeScans := func() (size float64) {
		h.sentFrames = nil
		for row := range 8 * channelCount {
			qualities, values := make([]schema.Quality, channelCount), make([]schema.Value, channelCount)
			qualities[row%channelCount] = schema.Good
			values[row%channelCount] = schema.FloatValue(1000 * h.random.NormFloat64())
			h.check(h.sender.WriteAt(h.now, h.getWallMs(), h.getTrueMs()+int64(row%10), qualities, values))
			h.collectOutput()
			if row%10 == 9 {
				h.run(stepDuration)
			}
		}
		for _, frame := range h.sentFrames {
			size += float64(len(frame.Payload))
		}
		return size
	}
	writeScans()
	size := writeScans()
	if reported := h.sender.report.Lanes[schema.High].DecimatedSize; math.Abs(reported/size-1) > 0.2 {
		t.Errorf("DecimatedSize is %.0f, expected about the %.0f bytes that were sent", reported, size)
	}
}
