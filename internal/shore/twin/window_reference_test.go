package twin

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// meterReading is one reading of the channel "meter". value is NaN for a sensor fault.
type meterReading struct {
	timeMs int64
	value  float64
	// total is what the meter has really counted by timeMs.
	total float64
}

func newMeterChannel(interval time.Duration, bound float64) schema.Channel {
	return schema.Channel{Name: "meter", Interval: interval, IsCounter: true, Bound: bound, MaxBound: bound}
}

// saveReadings saves each of readings at its time, or all as backfill after the last one's.
func (f *fixture) saveReadings(device *testDevice, readings []meterReading, isBackfill bool) {
	f.t.Helper()
	segment := device.startSegment(schema.High, isBackfill)
	if isBackfill {
		f.skipTime(readings[len(readings)-1].timeMs - f.nowMs)
	}
	for _, reading := range readings {
		if reading.timeMs-f.nowMs > decoderTimeoutMs/2 {
			segment = device.startSegment(schema.High, isBackfill)
		}
		f.skipTime(reading.timeMs - f.nowMs)
		rows := schema.RowTable{Width: 1}
		qualities, values := rows.AppendRow(reading.timeMs)
		if qualities[0] = schema.SensorFault; !math.IsNaN(reading.value) {
			qualities[0], values[0] = schema.Good, schema.FloatValue(reading.value)
			if segment.channels[0].Kind != schema.Float {
				values[0] = schema.Value(int64(reading.value))
			}
		}
		f.save(segment.encodeRows(&rows))
	}
}

func (f *fixture) addMeter(channel schema.Channel) *testDevice {
	device := newLegacyDevice(f.t, "a", []schema.Channel{channel})
	f.register(device)
	return device
}

// generateMeterReadings returns three hours of a meter with gaps and sensor faults, and with resets and dips if
// isIrregular.
func generateMeterReadings(random *rand.Rand, intervalMs int64, isIrregular bool) (readings []meterReading) {
	value, total := 500_000.0, 0.0
	timeMs := startMs + random.Int64N(2)*random.Int64N(intervalMs)
	var faultCount, skipCount int
	for ; timeMs < startMs+3*hourMs; timeMs += intervalMs {
		step, draw := float64(20+random.IntN(10)), random.Int64N(2*hourMs/intervalMs)
		isPlain := faultCount+skipCount == 0 && len(readings) > 0 && readings[len(readings)-1].value == value &&
			value > 200
		switch {
		case draw < 2:
			faultCount = 1 + random.IntN(int(20*minuteMs/intervalMs))
		case draw < 4:
			skipCount = 1 + random.IntN(int(40*minuteMs/intervalMs))
		case draw == 4 && isIrregular && isPlain && value > 10_000:
			value = 0
		case draw == 5 && isIrregular && isPlain && value > 10_000:
			value, step = value-3, 0
		}
		value, total = value+step, total+step
		switch {
		case skipCount > 0:
			skipCount--
		case faultCount > 0:
			faultCount--
			readings = append(readings, meterReading{timeMs, math.NaN(), total})
		default:
			readings = append(readings, meterReading{timeMs, value, total})
		}
	}
	return readings
}

// referenceWindow holds the statistics of readings, computed one reading at a time.
type referenceWindow struct {
	goodCount, badCount                  uint64
	minimum, maximum, sum, squares, held float64
	coveredMs                            int64
	// The increase lies between these two, because a step across an edge can lie on either side.
	lowIncrease, highIncrease float64
}

func computeReferenceWindow(readings []meterReading, intervalMs, fromMs, toMs int64) referenceWindow {
	w := referenceWindow{minimum: math.Inf(1), maximum: math.Inf(-1)}
	var previous *meterReading
	for index, reading := range readings {
		isInside := fromMs <= reading.timeMs && reading.timeMs < toMs
		heldMs := max(min(reading.timeMs+intervalMs, toMs)-max(reading.timeMs, fromMs), 0)
		if w.coveredMs += heldMs; math.IsNaN(reading.value) {
			if isInside {
				w.badCount++
			}
			continue
		} else if isInside {
			w.goodCount++
		}
		if heldMs > 0 {
			w.minimum, w.maximum = min(w.minimum, reading.value), max(w.maximum, reading.value)
			w.sum, w.held = w.sum+reading.value*float64(heldMs), w.held+float64(heldMs)
			w.squares += reading.value * reading.value * float64(heldMs)
		}
		if previous != nil && previous.timeMs < toMs && reading.timeMs > fromMs {
			step, isAdjacent := reading.total-previous.total, reading.timeMs-previous.timeMs == intervalMs
			if reading.timeMs <= toMs && (isAdjacent || previous.timeMs >= fromMs) {
				w.lowIncrease, w.highIncrease = w.lowIncrease+step, w.highIncrease+step
			} else if !isAdjacent {
				w.highIncrease += step
			}
		}
		previous = &readings[index]
	}
	return w
}

// checkWindow returns what window states wrongly, or "".
func (w *referenceWindow) checkWindow(window *history.Window) string {
	isWithin := func(estimate history.Estimate, truth float64) bool {
		return math.Abs(estimate.Value-truth) <= estimate.Bound+1e-6
	}
	mean := w.sum / w.held
	deviation := math.Sqrt(max(w.squares/w.held-mean*mean, 0))
	switch {
	case window.GoodCount != w.goodCount || window.BadCount != w.badCount:
		return "counts"
	case window.Completeness != float64(w.coveredMs)/float64(window.ToMs-window.FromMs):
		return "completeness"
	case window.MeanStatus.HasMean() != (w.held > 0):
		return "status"
	case w.held > 0 && (!isWithin(window.Mean, mean) || !isWithin(window.Minimum, w.minimum) ||
		!isWithin(window.Maximum, w.maximum)):
		return "mean or extremes"
	// The reference's sum of squares loses some digits.
	case w.held > 0 && math.Abs(window.Deviation.Value-deviation) > window.Deviation.Bound+0.1:
		return "deviation"
	case window.HasIncrease &&
		(!isWithin(window.Increase, w.lowIncrease) || !isWithin(window.Increase, w.highIncrease)):
		return "increase"
	case window.HasIncrease && window.Increase.Bound > w.highIncrease-w.lowIncrease+150:
		return "bound of the increase"
	}
	return ""
}

// expectReferenceWindows reads windows of several lengths, together and each alone. It returns how many have an
// increase.
func (f *fixture) expectReferenceWindows(
	readings []meterReading, intervalMs int64, lengths []time.Duration,
) (count int) {
	f.t.Helper()
	for _, length := range lengths {
		for _, window := range f.readWindows("meter", startMs, startMs+3*hourMs, length) {
			alone := f.readWindows("meter", window.FromMs, window.FromMs+1, length)[0]
			reference := computeReferenceWindow(readings, intervalMs, window.FromMs, window.ToMs)
			if problem := reference.checkWindow(&window) + reference.checkWindow(&alone); problem != "" {
				f.t.Fatalf("wrong %s: %+v, alone %+v, expected %+v", problem, window, alone, reference)
			}
			expect.Equal(f.t, "the window has an increase by itself", alone.HasIncrease, window.HasIncrease)
			if window.HasIncrease {
				count++
			}
		}
	}
	return count
}

func TestWindowsAgreeWithAPlainReferenceBeforeAndAfterTheirSamplesExpire(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			interval := []time.Duration{10 * time.Second, time.Minute, 5 * time.Minute}[seed%3]
			readings := generateMeterReadings(random, interval.Milliseconds(), seed >= 6)
			f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
			f.saveReadings(f.addMeter(newMeterChannel(interval, 0.5*float64(seed%2))), readings, seed%4 == 3)
			f.skipTime(hourMs)
			aligned := []time.Duration{history.RollupLength, time.Hour, 3 * time.Hour}
			all := append([]time.Duration{450 * time.Second, 25 * time.Minute}, aligned...)
			count := f.expectReferenceWindows(readings, interval.Milliseconds(), all)
			expect.Equal(t, "many windows have an increase", count >= 10, true)
			alignedCount := f.expectReferenceWindows(readings, interval.Milliseconds(), aligned)
			f.endSegments()
			f.maintainFor(2 * hourMs)
			expect.Equal(t, "sealed increases", f.expectReferenceWindows(readings, interval.Milliseconds(), all), count)
			f.maintainFor(dayMs)
			expect.Equal(t, "expired increases",
				f.expectReferenceWindows(readings, interval.Milliseconds(), aligned), alignedCount)
		})
	}
}

// generateFaultyReadings returns eight hours of a meter that counts 10 a minute. Its one fault is a random sequence of
// zeros and error values, each for up to maxRunLength samples.
func generateFaultyReadings(random *rand.Rand, maxRunLength int, errorValue float64) []meterReading {
	readings := make([]meterReading, 8*60+1)
	for minute := range readings {
		total := 10 * float64(minute)
		readings[minute] = meterReading{startMs + int64(minute)*minuteMs, 5_000_000 + total, total}
	}
	minute := 20 + random.IntN(20)
	for range 2 + random.IntN(4) {
		value := []float64{0, 0, math.MaxUint16, errorValue, math.MaxUint32}[random.IntN(5)]
		for range 1 + random.IntN(2)*random.IntN(maxRunLength) {
			readings[minute].value = value
			minute++
		}
	}
	return readings
}

func TestSequencesOfZerosAndErrorValuesAddNoIncrease(t *testing.T) {
	t.Parallel()
	checkFaultSequences(t, 999_999_999)
}

// The rise from math.MaxInt32 to math.MaxUint32 is no jump on a channel with a bound.
func TestSequencesOfZerosAndSimilarErrorValuesAddNoIncrease(t *testing.T) {
	t.Parallel()
	checkFaultSequences(t, math.MaxInt32)
}

// checkFaultSequences checks 60 seeds.
func checkFaultSequences(t *testing.T, errorValue float64) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			isShort := seed%2 == 0
			random := rand.New(rand.NewPCG(seed, 2))
			readings := generateFaultyReadings(random, map[bool]int{true: 10, false: 85}[isShort], errorValue)
			f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
			f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0.5*float64(seed/2%2))), readings, true)
			for range 2 {
				windows := f.readWindows("meter", startMs, startMs+8*hourMs, history.RollupLength)
				expect.Equal(t, "increase before the fault", isIncreaseWithinBound(windows[0], 100), true)
				expect.Equal(t, "increase after the fault", isIncreaseWithinBound(windows[47], 100), true)
				for _, together := range windows {
					alone := f.readWindows("meter", together.FromMs, together.FromMs+1, history.RollupLength)[0]
					reference := computeReferenceWindow(readings, minuteMs, alone.FromMs, alone.ToMs)
					for _, window := range []history.Window{together, alone} {
						// A long fault can be a reset and a standstill. What the meter counted in it shows at its end.
						excess := window.Increase.Value - window.Increase.Bound - readings[len(readings)-1].total
						if window.HasIncrease &&
							(excess > 0 || isShort && !isIncreaseWithinBound(window, reference.lowIncrease)) {
							t.Fatalf("minute %d: increase %+v", (window.FromMs-startMs)/minuteMs, window.Increase)
						}
					}
				}
				f.endSegments()
				f.maintainFor(dayMs)
			}
		})
	}
}

func TestReturnFromANegativeErrorValueIsNoIncrease(t *testing.T) {
	t.Parallel()
	for errorValue, lastMinute := range map[float64]int{-1: 29, -9999: 53} {
		values := make([]float64, 2*60+1)
		for minute := range values {
			if values[minute] = 5_000_000 + 10*float64(minute); 29 <= minute && minute <= lastMinute {
				values[minute] = errorValue
			}
		}
		readings := listMinuteReadings(values...)
		f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
		f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), readings, true)
		for _, window := range f.readWindows("meter", startMs, startMs+2*hourMs, history.RollupLength) {
			if window.HasIncrease && !isIncreaseWithinBound(window, 100) {
				t.Errorf("error value %v, at %d: increase %+v", errorValue, window.FromMs, window.Increase)
			}
		}
	}
}

// listMinuteReadings returns values a minute apart.
func listMinuteReadings(values ...float64) (readings []meterReading) {
	for minute, value := range values {
		readings = append(readings, meterReading{timeMs: startMs + int64(minute)*minuteMs, value: value})
	}
	return readings
}

func describeIncreases(windows []history.Window) (texts []string) {
	for _, window := range windows {
		if texts = append(texts, "none"); window.HasIncrease {
			texts[len(texts)-1] = fmt.Sprintf("%.1f±%.1f", window.Increase.Value, window.Increase.Bound)
		}
	}
	return texts
}

func TestIrregularStepsOfACounterWidenTheBoundOrLeaveNoIncrease(t *testing.T) {
	t.Parallel()
	const total, maximum = 500_000, math.MaxInt32
	fault := math.NaN()
	// Each test changes 21 readings that rise from total by 10, from an index on.
	for name, test := range map[string]struct {
		index    int
		values   []float64
		expected []string
	}{
		"dip":                 {5, []float64{total + 39.5}, []string{"100.0±0.5", "100.0±0.0"}},
		"reset":               {17, []float64{4, 14, 24, 34}, []string{"100.0±0.0", "94.0±4.0"}},
		"fall by a third":     {18, []float64{3e5, 3e5, 3e5}, []string{"100.0±0.0", "none"}},
		"signed rollover":     {19, []float64{-maximum, 10 - maximum}, []string{"100.0±0.0", "none"}},
		"zeros while booting": {9, []float64{0, 0}, []string{"none", "none"}},
		"spike":               {13, []float64{maximum}, []string{"100.0±0.0", "none"}},
		"spike at the edge":   {10, []float64{maximum}, []string{"none", "none"}},
		"fault at the edge":   {10, []float64{fault}, []string{"90.0±20.0", "90.0±20.0"}},
		"fault at the start":  {0, []float64{fault}, []string{"none", "100.0±0.0"}},
		"fault at the end":    {20, []float64{fault}, []string{"100.0±0.0", "none"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			values := make([]float64, 21)
			for index := range values {
				values[index] = total + 10*float64(index)
			}
			copy(values[test.index:], test.values)
			f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
			f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), listMinuteReadings(values...), false)
			for range 3 {
				windows := slices.Concat(f.readWindows("meter", startMs, startMs+1, history.RollupLength),
					f.readWindows("meter", startMs+10*minuteMs, startMs+10*minuteMs+1, history.RollupLength))
				expect.Equal(t, "increases", describeIncreases(windows), test.expected)
				f.endSegments()
				f.maintainFor(8 * hourMs)
			}
		})
	}
}

func TestStatesKeepTheNumberingThatTheyWereWrittenUnder(t *testing.T) {
	t.Parallel()
	numberings := []string{"Stopped=0;Running=1", "Stopped=0;Idle=1;Running=2"}
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	channel := schema.Channel{Name: "meter", Interval: time.Minute, States: numberings[0]}
	device, readings := f.addMeter(channel), listMinuteReadings(1, 1, 1, 1, 1)
	f.saveReadings(device, readings[:2], true)
	f.skipTime(hourMs)
	channel.States = numberings[1]
	device = device.restart(t, []schema.Channel{channel})
	f.register(device)
	f.saveReadings(device, readings[2:], true)
	for range 3 {
		expect.Equal(t, "states", f.readWindows("meter", startMs, startMs+1, time.Hour)[0].States, []history.StateTime{
			{Code: 1, DurationMs: 2 * minuteMs, Numbering: numberings[0]},
			{Code: 1, DurationMs: 3 * minuteMs, Numbering: numberings[1]},
		})
		f.endSegments()
		f.maintainFor(8 * hourMs)
	}
}

func TestExpiredStatesWithoutANumberingSurviveAnUndoneRolloutOfAnEarlierList(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	device := f.addDevice("a", schema.Channel{Name: "meter", Interval: time.Minute, States: "Fault=1"})
	rollOutStates := func(states string) {
		device = device.restart(t, []schema.Channel{{Name: "meter", Interval: time.Minute, States: states}})
		f.register(device)
		f.maintainFor(4 * hourMs)
	}
	rollOutStates("Running=1")
	fromMs := f.nowMs
	f.saveReadings(device, []meterReading{{timeMs: fromMs, value: 1}}, false)
	f.endSegments()
	f.maintainFor(2 * dayMs)
	// No list then matches the file's numbering, as if 0.5.0 had written none.
	f.site.devices[0].info.Schema.Channels[0].States = "Running=1;Idle=2"
	expect.NoError(t, f.store.DB.Delete(f.store.NewKey('S'), nil))
	f.maintainFor(4 * hourMs)
	rollOutStates("Fault=1")
	rollOutStates("Running=1")
	expect.Equal(t, "numbering", f.readWindows("meter", fromMs, fromMs+1, time.Hour)[0].States[0].Numbering,
		"Running=1;Idle=2")
}

func TestFirstFractionOfAnExactChannelStartsNoSeries(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	channel := schema.Channel{Name: "meter", Interval: time.Minute, Kind: schema.Int}
	device, readings := f.addMeter(channel), listMinuteReadings(1, 2.5)
	f.saveReadings(device, readings[:1], false)
	channel.Kind = schema.Float
	device = device.restart(t, []schema.Channel{channel})
	f.register(device)
	f.saveReadings(device, readings[1:], false)
	f.skipTime(hourMs)
	query := history.Query{Device: "a", Channels: []string{"meter"}, FromMs: startMs, ToMs: startMs + 1}
	series := expect.Must(f.site.ReadWindows(t.Context(), query, calendar.Grid{Length: time.Hour}))
	expect.Equal(t, "series count", len(series), 1)
	expect.Equal(t, "mean", series[0].Windows[0].Mean.Value, 1.75)
}

// 0.5.0 sealed each window of a counter as one Summary, as this build does while the channel is no counter.
func TestUndividedRollupsOfACounterAreRebuiltWhileTheirSamplesRemain(t *testing.T) {
	t.Parallel()
	readings := listMinuteReadings(
		9000, 9010, 9020, 9019, 9030, 9040, 9050, 9060, 9070, 9080, // a dip
		9090, 9100, 9110, 2, 12, 22, 32, 42, 52, 62, // a reset
		72, 82, 92, 1, 51, 101, 2, 12, 22, 32, // two resets
		42)
	for waitMs, expected := range map[int64][]string{
		4 * hourMs:  {"90.0±1.0", "92.0±2.0", "163.0±3.0"},
		16 * hourMs: {"90.0±80.0", "92.0±2.0", "163.0±193.0"},
	} {
		f, channel := newSealingFixture(t, vfs.NewMem(), rollupOptions), newMeterChannel(time.Minute, 0)
		channel.IsCounter = false
		device := f.addMeter(channel)
		f.saveReadings(device, readings, false)
		f.endSegments()
		f.maintainFor(waitMs)
		// The file is written once more when half of the retention has passed.
		f.maintainFor(hourMs + hourMs/2)
		channel.IsCounter = true
		f.register(device.restart(t, []schema.Channel{channel}))
		expect.NoError(t, f.store.DB.Delete(f.store.NewKey('S'), nil))
		for range 3 {
			expect.Equal(t, "increases",
				describeIncreases(f.readWindows("meter", startMs, startMs+30*minuteMs, history.RollupLength)), expected)
			f.maintainFor(8 * hourMs)
		}
	}
}

func TestTotalThatReturnsAfterDaysOfZerosIsInTheBound(t *testing.T) {
	t.Parallel()
	values := slices.Concat([]float64{500_000}, make([]float64, 2*24*60+4), []float64{500_010, 500_020})
	f := newFixture(t, Options{})
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), listMinuteReadings(values...), false)
	window := f.readWindows("meter", startMs+2*dayMs, startMs+2*dayMs+1, time.Hour)[0]
	expect.Equal(t, "the increase can be 20",
		!window.HasIncrease || math.Abs(window.Increase.Value-20) <= window.Increase.Bound, true)
}

func TestCompleteWindowHasNoIncreaseUntilItsClosingSampleArrives(t *testing.T) {
	t.Parallel()
	f, readings := newFixture(t, Options{}), listMinuteReadings(10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)
	device := f.addMeter(newMeterChannel(time.Minute, 0))
	f.saveReadings(device, readings[:10], false)
	f.skipTime(minuteMs)
	for _, expected := range []string{"none", "10.0±0.0"} {
		windows := f.readWindows("meter", startMs, startMs+1, history.RollupLength)
		expect.Equal(t, "completeness", windows[0].Completeness, 1)
		expect.Equal(t, "increase", describeIncreases(windows), []string{expected})
		f.saveReadings(device, readings[10:], false)
	}
}
