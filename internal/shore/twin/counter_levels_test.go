package twin

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// requireNoExcessIncrease reads the windows of a meter that counts 10 a minute together and each alone. None may claim
// more than the meter has counted in all.
func (f *fixture) requireNoExcessIncrease(readings []meterReading, length time.Duration) {
	f.t.Helper()
	for _, together := range f.readWindows("meter", startMs, readings[len(readings)-1].timeMs, length) {
		alone := f.readWindows("meter", together.FromMs, together.FromMs+1, length)[0]
		for _, window := range []history.Window{together, alone} {
			if window.HasIncrease && window.Increase.Value-window.Increase.Bound > 10*float64(len(readings)) {
				f.t.Fatalf("minute %d: increase %+v", (window.FromMs-startMs)/minuteMs, window.Increase)
			}
		}
	}
}

func TestRisesBetweenLastingErrorValuesAreNoIncrease(t *testing.T) {
	t.Parallel()
	for name, errorValues := range map[string][]float64{
		"two":                     {1 << 31, 4e9},
		"three":                   {1 << 31, 3e9, 4e9},
		"after a zero":            {0, 1 << 31, 4e9, 0},
		"below the total":         {20_000, 32_767},
		"below twice the total":   {math.MaxUint16 + 20_000},
		"the same, before a zero": {math.MaxUint16 + 20_000, 0},
	} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(name, " seed=", seed), func(t *testing.T) {
				t.Parallel()
				random, readings := rand.New(rand.NewPCG(seed, 5)), listFaultyReadings(15*60, 0, -1, 0)
				minute := 20 + random.IntN(20)
				for _, value := range errorValues {
					for range []int{2 + random.IntN(20), 90 + random.IntN(90)}[min(random.IntN(3), 1)] {
						readings[minute].value = value
						minute++
					}
				}
				f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
				f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0.5*float64(seed%2))), readings, true)
				for range 2 {
					f.requireNoExcessIncrease(readings, history.RollupLength)
					f.requireNoExcessIncrease(readings, time.Hour)
					f.endSegments()
					f.maintainFor(dayMs)
				}
			})
		}
	}
}

func TestCountersThatRestBetweenTheirStepsKeepExactIncreases(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		first, step   float64
		periodMinutes int
	}{
		"events":                        {5, 1, 100},
		"a meter that updates hourly":   {500_000, 600, 60},
		"the same, four times an hour":  {500_000, 150, 15},
		"a meter that has started at 0": {0, 150, 15},
	} {
		values := make([]float64, 12*60+1)
		for minute := range values {
			values[minute] = test.first + test.step*float64(minute/test.periodMinutes)
		}
		f := newFixture(t, Options{})
		f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), listMinuteReadings(values...), false)
		for hour := int64(1); hour < 12; hour++ {
			windows := f.readWindows("meter", startMs+hour*hourMs, startMs+hour*hourMs+1, time.Hour)
			expect.Equal(t, name, describeIncreases(windows),
				[]string{fmt.Sprintf("%.1f±0.0", values[hour*60+60]-values[hour*60])})
		}
	}
}

func TestTotalThatIsRaisedByLessThanADoublingIsNoIncrease(t *testing.T) {
	t.Parallel()
	for minute := 70; minute < 80; minute++ {
		f, readings := newFixture(t, Options{}), listFaultyReadings(240, 0, -1, 0)
		for index := minute; index < len(readings); index++ {
			readings[index].value += 30_000
		}
		f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), readings, false)
		f.requireNoExcessIncrease(readings, history.RollupLength)
	}
}

func TestSteadyCountingAfterAResetIsExactHoweverSlowItWasBefore(t *testing.T) {
	t.Parallel()
	values := make([]float64, 10*60+1)
	for minute := range values {
		if values[minute] = 100_000 + float64(minute); minute >= 90 {
			values[minute] = 200 * float64(minute-90)
		}
	}
	f := newFixture(t, Options{})
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), listMinuteReadings(values...), false)
	increases := describeIncreases(f.readWindows("meter", startMs, startMs+10*hourMs, time.Hour))
	expect.Equal(t, "increases", increases[2:], slices.Repeat([]string{"12000.0±0.0"}, 8))
}

func TestUnevenBatchesKeepExactIncreases(t *testing.T) {
	t.Parallel()
	values, expected := []float64{2000}, []string{}
	for _, size := range []float64{5, 50, 1, 300, 2, 1, 300, 1} {
		total := values[len(values)-1]
		values = slices.Concat(values, slices.Repeat([]float64{total}, 24), slices.Repeat([]float64{total + size}, 36))
		expected = append(expected, fmt.Sprintf("%.1f±0.0", size))
	}
	f := newFixture(t, Options{})
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), listMinuteReadings(values...), false)
	increases := describeIncreases(f.readWindows("meter", startMs, startMs+8*hourMs, time.Hour))
	expect.Equal(t, "increases", increases, expected)
}
