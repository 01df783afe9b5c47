package twin

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// listFaultyReadings returns minuteCount minutes of a meter that counts 10 a minute, and that reports faultValue from
// firstMinute to lastMinute.
func listFaultyReadings(minuteCount, firstMinute, lastMinute int, faultValue float64) []meterReading {
	values := make([]float64, minuteCount+1)
	for minute := range values {
		if values[minute] = 50_000 + 10*float64(minute); firstMinute <= minute && minute <= lastMinute {
			values[minute] = faultValue
		}
	}
	return listMinuteReadings(values...)
}

func isIncreaseWithinBound(window history.Window, expected float64) bool {
	return window.HasIncrease && math.Abs(window.Increase.Value-expected) <= window.Increase.Bound
}

func requireNoWrongIncrease(t *testing.T, window history.Window, expected float64) {
	t.Helper()
	if window.HasIncrease && !isIncreaseWithinBound(window, expected) {
		t.Errorf("the increase is %v, expected %v or none", window.Increase, expected)
	}
}

// newUndividedCounter seals readings as 0.5.0 did, with one Summary per window, and lets waitMs pass before that
// channel becomes a counter.
func newUndividedCounter(t *testing.T, readings []meterReading, waitMs int64) *sealingFixture {
	f, channel := newSealingFixture(t, vfs.NewMem(), rollupOptions), newMeterChannel(time.Minute, 0)
	channel.IsCounter = false
	device := f.addMeter(channel)
	f.saveReadings(device, readings, false)
	f.endSegments()
	f.maintainFor(waitMs)
	channel.IsCounter = true
	f.register(device.restart(t, []schema.Channel{channel}))
	return f
}

func TestErrorValueThatLastsForHoursIsNoIncrease(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), listFaultyReadings(360, 30, 270, math.MaxUint32), false)
	expect.Equal(t, "increases of a read with the jump and the fall",
		describeIncreases(f.readWindows("meter", startMs, startMs+6*hourMs, time.Hour)),
		[]string{"none", "none", "none", "none", "none", "600.0±0.0"})
	window := f.readWindows("meter", startMs, startMs+1, time.Hour)[0]
	expect.Equal(t, "the jump alone is in the bound", isIncreaseWithinBound(window, 600), true)
}

func TestExcursionAcrossUndividedRollupsIsNoIncrease(t *testing.T) {
	t.Parallel()
	for _, waitMs := range []int64{4 * hourMs, 24 * hourMs} {
		for _, faultValue := range []float64{0, 1000, 1e6, math.MaxUint32} {
			f := newUndividedCounter(t, listFaultyReadings(40, 8, 12, faultValue), waitMs)
			expect.Equal(t, "increases",
				describeIncreases(f.readWindows("meter", startMs, startMs+30*minuteMs, history.RollupLength)),
				[]string{"none", "none", "100.0±0.0"})
		}
	}
}

func TestExpiredUndividedRollupsWithResetsKeepTheirIncrease(t *testing.T) {
	t.Parallel()
	for _, periodMinutes := range []int{5, 10, 12, 15, 20} {
		values, total := make([]float64, 121), 0.0
		for minute := 1; minute < len(values); minute++ {
			step := float64(20 + (minute-1)/periodMinutes%2*10)
			values[minute], total = float64((minute-1)%periodMinutes+1)*step, total+step
		}
		f := newUndividedCounter(t, listMinuteReadings(values...), 24*hourMs)
		windows := f.readWindows("meter", startMs, startMs+2*hourMs, time.Hour)
		sum := windows[0]
		sum.Increase.Value += windows[1].Increase.Value
		sum.Increase.Bound += windows[1].Increase.Bound
		expect.Equal(t, "the increase is within its bound",
			windows[1].HasIncrease && isIncreaseWithinBound(sum, total), true)
	}
}

func TestErrorValueInTheNewestSampleIsNoIncrease(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), listFaultyReadings(5, 5, 5, math.MaxUint32), false)
	window := f.readWindows("meter", startMs, startMs+1, time.Hour)[0]
	requireNoWrongIncrease(t, window, 50)
}

func TestFallBetweenExpiredUndividedRollupsAndItsReturnAreNoIncrease(t *testing.T) {
	t.Parallel()
	f := newUndividedCounter(t, listFaultyReadings(40, 10, 12, 1000), 24*hourMs)
	window := f.readWindows("meter", startMs, startMs+1, 30*time.Minute)[0]
	requireNoWrongIncrease(t, window, 300)
}

func TestRiseBetweenTwoSimilarErrorValuesIsNoIncrease(t *testing.T) {
	t.Parallel()
	f, readings := newFixture(t, Options{}), listFaultyReadings(10, 4, 5, math.MaxUint32)
	readings[4].value = 1 << 31
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), readings, false)
	window := f.readWindows("meter", startMs, startMs+1, time.Hour)[0]
	requireNoWrongIncrease(t, window, 100)
}

func TestRiseBetweenErrorValuesThatLastForHoursIsNoIncrease(t *testing.T) {
	t.Parallel()
	f, readings := newFixture(t, Options{}), listFaultyReadings(480, 30, 330, math.MaxUint32)
	for minute := 30; minute < 150; minute++ {
		readings[minute].value = 1 << 31
	}
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), readings, false)
	for _, window := range f.readWindows("meter", startMs, startMs+8*hourMs, time.Hour) {
		if window.HasIncrease && window.Increase.Value-window.Increase.Bound > 600 {
			t.Errorf("the increase is %v, expected at most 600", window.Increase)
		}
	}
}

func TestJumpWithinAnExpiredUndividedRollupAndItsFallAreNoIncrease(t *testing.T) {
	t.Parallel()
	f := newUndividedCounter(t, listFaultyReadings(40, 7, 9, 999_999), 24*hourMs)
	requireNoWrongIncrease(t, f.readWindows("meter", startMs, startMs+1, 30*time.Minute)[0], 300)
}

func TestTotalOfAMeterThatHasCountedFromZeroInItsFaultIsNoIncrease(t *testing.T) {
	t.Parallel()
	f, readings := newFixture(t, Options{}), listFaultyReadings(60, 10, 20, 0)
	for minute := 10; minute <= 20; minute++ {
		readings[minute].value = 10 * float64(minute-10)
	}
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), readings, false)
	requireNoWrongIncrease(t, f.readWindows("meter", startMs, startMs+1, time.Hour)[0], 600)
}

func TestTotalOfAMeterAfterOver32DaysOfZerosIsNoIncrease(t *testing.T) {
	t.Parallel()
	readReturnDay := func(zeroDayCount int64) history.Window {
		returnMs := startMs + (zeroDayCount+1)*dayMs + 12*hourMs
		var readings []meterReading
		for timeMs, total := int64(startMs), 50_000.0; timeMs <= returnMs+dayMs; timeMs += 6 * hourMs {
			reading := meterReading{timeMs: timeMs}
			if timeMs < startMs+dayMs || timeMs >= returnMs {
				reading.value, total = total, total+10
			}
			readings = append(readings, reading)
		}
		f := newFixture(t, Options{Retention: 100 * 24 * time.Hour}) // The former total does not expire.
		f.saveReadings(f.addMeter(newMeterChannel(6*time.Hour, 0)), readings, false)
		return f.readWindows("meter", returnMs-1, returnMs, 24*time.Hour)[0]
	}
	// The meter has counted at most 40 in that day.
	isWrong := func(window history.Window) bool {
		return window.HasIncrease && window.Increase.Value-window.Increase.Bound > 40
	}
	expect.Equal(t, "whether the increase is wrong after 30 days", isWrong(readReturnDay(30)), false)
	expect.Equal(t, "whether the increase is wrong after 34 days", isWrong(readReturnDay(34)), false)
}

func TestSteadyCounterThatResetsEveryFewMinutesHasItsIncrease(t *testing.T) {
	t.Parallel()
	for _, periodMinutes := range []int{5, 10, 15, 20, 30} {
		for _, rateSpread := range []int{0, 5} {
			random := rand.New(rand.NewPCG(uint64(periodMinutes), 3))
			readings := listMinuteReadings(make([]float64, 4*60+1)...)
			for minute := 1; minute < len(readings); minute++ {
				reading, previous := &readings[minute], readings[minute-1]
				if reading.total = previous.total; minute%periodMinutes != 0 {
					step := float64(10 - rateSpread + random.IntN(2*rateSpread+1))
					reading.value, reading.total = previous.value+step, previous.total+step
				}
			}
			f := newFixture(t, Options{})
			f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), readings, false)
			for _, length := range []time.Duration{history.RollupLength, 15 * time.Minute, time.Hour} {
				for _, window := range f.readWindows("meter", startMs+hourMs, startMs+3*hourMs, length) {
					expected := computeReferenceWindow(readings, minuteMs, window.FromMs, window.ToMs).lowIncrease
					if !isIncreaseWithinBound(window, expected) || rateSpread == 0 && window.Increase.Bound > 1e-6 {
						t.Errorf("period %d, spread %d, %v from minute %d: increase %v, expected %v", periodMinutes,
							rateSpread, length, (window.FromMs-startMs)/minuteMs, window.Increase, expected)
					}
				}
			}
		}
	}
}

// requireNoWrongIncreaseInFault checks each window of a meter that reports faultValues from minute 70 on.
func requireNoWrongIncreaseInFault(t *testing.T, faultValues ...float64) {
	t.Helper()
	f, readings := newFixture(t, Options{}), listFaultyReadings(180, 0, -1, 0)
	for index, value := range faultValues {
		readings[70+index].value = value
	}
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), readings, false)
	for _, window := range f.readWindows("meter", startMs, startMs+3*hourMs, time.Hour) {
		requireNoWrongIncrease(t, window, 600)
	}
}

func TestTotalOfAMeterThatHasRestartedSeveralTimesIsNoIncrease(t *testing.T) {
	t.Parallel()
	requireNoWrongIncreaseInFault(t, 0, 10, 20, 0, 10, 20, 30, 40)
	requireNoWrongIncreaseInFault(t, 0, 10, 20, 30, 0, 10, 20, 0, 10, 20, 30, 40)
	requireNoWrongIncreaseInFault(t, 0, 10, 20, math.MaxUint32, 0, 10, 20, 30)
	requireNoWrongIncreaseInFault(t, 0, 10, 20, 30, math.MaxUint32, 0, 10, 20, 30)
	requireNoWrongIncreaseInFault(t, 0, 10, 20, 30, 1<<31, math.MaxUint32)
}

func TestTwoSimilarErrorValuesBeforeAZeroAreNoIncrease(t *testing.T) {
	t.Parallel()
	const low, high = 1 << 31, math.MaxUint32
	requireNoWrongIncreaseInFault(t, low, low, high, 0)
	requireNoWrongIncreaseInFault(t, 0, low, high, 0)
	requireNoWrongIncreaseInFault(t, low, high, 0, 10, 20, 30)
	requireNoWrongIncreaseInFault(t, low, high, 0, low, high, 0)
	requireNoWrongIncreaseInFault(t, math.NaN(), math.NaN(), low, high, 0)
	requireNoWrongIncreaseInFault(t, math.NaN(), math.NaN(), high-1, high, 0, 10, 20)
}
