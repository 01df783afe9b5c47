package expression

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	windIndex = iota
	stateIndex
	wordIndex
	energyIndex
)

var inputChannels = []schema.Channel{
	windIndex:   {Name: "wind", Bound: 0.1, MaxBound: 0.4},
	stateIndex:  {Name: "state", Kind: schema.Int, States: "Stopped=0; Idle=1; Running=2; Idle=0x10"},
	wordIndex:   {Name: "WTUR.StWord", Kind: schema.Uint},
	energyIndex: {Name: "energy total", Kind: schema.Uint, IsCounter: true, Interval: time.Minute},
	{Name: "direction", Unit: "deg", Bound: 1, MaxBound: 1},
}

type samples []Sample

func (s samples) GetSample(channel int) Sample { return s[channel] }

func (s samples) set(channel int, timeMs int64, quality schema.Quality, value schema.Value) {
	s[channel] = Sample{timeMs, schema.QualifiedValue{Quality: quality, Value: value}}
}

func listChannels(kind schema.Kind, expressions ...string) []schema.Channel {
	channels := append([]schema.Channel(nil), inputChannels...)
	for index, text := range expressions {
		channels = append(channels, schema.Channel{Name: fmt.Sprint("c", index), Kind: kind, Expression: text})
	}
	return channels
}

func compileOne(kind schema.Kind, text string) *Output {
	return expect.Must(Compile(listChannels(kind, text))).Outputs[0]
}

func formatResult(output *Output, inputs samples, timeMs int64) string {
	sample := output.Evaluate(inputs, timeMs)
	if !sample.Quality.IsGood() {
		return sample.Quality.String()
	}
	return strings.TrimPrefix(sample.Quality.String()+" "+sample.Value.Format(output.definition.Kind), "good ")
}

func newSamples() samples {
	inputs := make(samples, len(inputChannels))
	inputs.set(windIndex, 10_000, schema.Good, schema.FloatValue(7.5))
	inputs.set(stateIndex, 10_000, schema.Good, 16)
	inputs.set(wordIndex, 10_000, schema.Good, 1<<63|5)
	inputs.set(energyIndex, 10_000, schema.Good, 1<<53+1)
	return inputs
}

func TestResults(t *testing.T) {
	for text, expected := range map[string]string{
		"wind * 2 - state / 32":                    "14.5",
		"-wind ** 2":                               "-56.25",
		"(wind - 10) % 360":                        "357.5",
		"-state % 5":                               "4",
		"5 < wind < 7":                             "0",
		"state != 'running' and wind > 5":          "1",
		"'IDLE' == state":                          "1",
		"state in ['Stopped', 2]":                  "0",
		"state not in ['Stopped', 2]":              "1",
		"not (state == 16) or not WTUR.StWord":     "0",
		"bit(WTUR.StWord, 63) + bit(state, 0)":     "1",
		"bitand(bitshr(WTUR.StWord, 1), 0x3)":      "2",
		"bitxor(bitor(state, 1), bitshl(1, 4))":    "1",
		"wind > 5 ? max(wind, 3, state) : 0":       "16",
		"abs(min(-wind, 1)) + round(wind)":         "15.5",
		"floor(wind) + ceil(wind) + sqrt(state)":   "19",
		"channel('energy total') - 2 ** 52":        "4.503599627370497e+15",
		"channel('energy total') > 2.0 ** 53":      "1",
		"WTUR.StWord - (WTUR.StWord - 1)":          "1",
		"channel('energy total')":                  "sensor_fault",
		"wind / (state - 16)":                      "sensor_fault",
		"state % 0":                                "sensor_fault",
		"sqrt(-wind)":                              "sensor_fault",
		"bit(WTUR.StWord, state * 4)":              "sensor_fault",
		"state == 16 ? wind : wind / (state - 16)": "7.5",
	} {
		expect.Equal(t, text, formatResult(compileOne(schema.Float, text), newSamples(), 10_000), expected)
	}
}

func TestIntegerResultsAreExactOrAFault(t *testing.T) {
	for text, expected := range map[string][2]string{
		"channel('energy total') + 2": {"9007199254740995", "9007199254740995"},
		"WTUR.StWord":                 {"sensor_fault", "9223372036854775813"},
		"WTUR.StWord * 2":             {"sensor_fault", "sensor_fault"},
		"WTUR.StWord + WTUR.StWord":   {"sensor_fault", "sensor_fault"},
		"5 - WTUR.StWord":             {"-9223372036854775808", "sensor_fault"},
		"4 - WTUR.StWord":             {"sensor_fault", "sensor_fault"},
	} {
		for index, kind := range []schema.Kind{schema.Int, schema.Uint} {
			expect.Equal(t, text, formatResult(compileOne(kind, text), newSamples(), 10_000), expected[index])
		}
	}
}

func TestBadInputGivesABadResultUnlessTheLogicDecides(t *testing.T) {
	for quality, bad := range map[schema.Quality]string{
		schema.SensorFault: "sensor_fault", schema.NoData: "no_data", schema.Absent: "no_data",
		schema.DisputeMark: "no_data",
	} {
		inputs := newSamples()
		inputs[windIndex].Quality = quality
		for text, expected := range map[string]string{
			"wind * 0": bad, "wind > 5 and state == 16": bad, "not (wind > 5)": bad, "wind > 5 ? 1 : 1": bad,
			"state == 0 or wind > 5": bad, "state == 16 ? wind : 1": bad, "min(state, wind)": bad,
			"wind > 5 and state == 0": "0", "wind > 5 or state == 16": "1", "state == 0 ? wind : 3": "3",
		} {
			expect.Equal(t, text, formatResult(compileOne(schema.Float, text), inputs, 10_000), expected)
		}
	}
}

func TestInputAppliesUntilItIsStale(t *testing.T) {
	output, inputs := compileOne(schema.Int, "channel('energy total') > wind"), newSamples()
	expect.Equal(t, "at 2 s", formatResult(output, inputs, 12_000), "1")
	expect.Equal(t, "after 2 s", formatResult(output, inputs, 12_001), "no_data")
	inputs[windIndex].TimeMs = 71_000
	expect.Equal(t, "at the slow input's limit", formatResult(output, inputs, 71_000), "1")
	expect.Equal(t, "after it", formatResult(output, inputs, 71_001), "no_data")
}

func TestResultIsHeldIfItRestsOnAHeldInput(t *testing.T) {
	inputs := newSamples()
	inputs[stateIndex].Quality = schema.Held
	for text, expected := range map[string]string{
		"state + wind": "held 23.5", "state == 16 and wind > 5": "held 1", "state == 16 or wind > 5": "1",
		"state == 16 or wind < 5": "held 1", "state == 16 ? 2 : wind": "held 2",
	} {
		expect.Equal(t, text, formatResult(compileOne(schema.Float, text), inputs, 10_000), expected)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, expected := range map[string]string{
		"Wind > 5":                  `no channel "Wind"`,
		"WTUR.StWord & 4 != 0":      "bitand(a, b)",
		"state = 1":                 "write ==",
		"wind > 5,5":                "decimal point",
		"wind > 5 AND state == 1":   "lower case",
		"wind > 5 kW":               "unexpected token",
		"not state == 2":            "write not (a == b)",
		"state ^ 2":                 "bitxor",
		"wind and state":            `and needs a comparison or an exact channel, and "wind" is neither`,
		"bit(wind, 1)":              "bit needs",
		"state == 'Tripped'":        `no state "Tripped", only Stopped, Idle`,
		"wind == 'Running'":         "a channel that has states",
		"state in 3":                "needs a list",
		"log(wind)":                 `"log" is no operator or function`,
		"abs(wind, 1)":              "takes 1 arguments, not 2",
		"max(wind)":                 "2 or more",
		"rate(wind)":                "rate(power, '10m')",
		"mean(wind, '2h')":          "up to 1h",
		"mean(direction, '1m')":     "circular",
		"mean(state, '1m')":         "codes",
		"rate(1, '1m') + state":     "reads no channel",
		"1 + 2":                     "never be sampled",
		"state / 2":                 "can have a fraction",
		"[state]":                   "is not a number",
		"c0 + 1":                    "c0 -> c0",
		strings.Repeat("(", 100000): "the limit is 1024",
	} {
		if _, err := Compile(listChannels(schema.Int, text)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%.30s: %v, expected %q", text, err, expected)
		}
	}
	for _, nested := range []string{"(1<%s<1)", "(%s in[1,2])"} {
		text := "state"
		for range 80 {
			text = fmt.Sprintf(nested, text)
		}
		_, err := Compile(listChannels(schema.Int, text))
		expect.Equal(t, nested, strings.Contains(fmt.Sprint(err), "more than 4096 operations"), true)
	}
	_, err := Compile(listChannels(schema.Int, "c1", "c2 + state", "c1"))
	expect.Equal(t, "the error", fmt.Sprint(err), `expression of channel "c1": it depends on itself: c1 -> c2 -> c1`)
}

func TestOutputsFollowTheirSourcesAndInheritTheirTiming(t *testing.T) {
	channels := listChannels(schema.Float, "c1 + wind", "channel('energy total')")
	channels[energyIndex].TimeResolution = time.Second
	program := expect.Must(Compile(channels))
	last := program.Outputs[1]
	expect.Equal(t, "channel, inputs and sources", [][]int{{last.Channel}, last.Inputs, last.Sources},
		[][]int{{5}, {windIndex, energyIndex}, {0}})
	completed := program.CompleteChannels()
	expect.Equal(t, "intervals", []time.Duration{completed[5].Interval, completed[6].Interval},
		[]time.Duration{0, time.Minute})
	expect.Equal(t, "time resolution", completed[5].TimeResolution, time.Second)
}

// computeStatistics is the definition of a rate and a mean over lengthMs. points ends with the newest.
func computeStatistics(points []point, lengthMs int64) (rate, mean float64, isKnown bool) {
	last := points[len(points)-1]
	for index := len(points) - 2; index >= 0; index-- {
		p := points[index]
		mean += p.number.float * float64(points[index+1].timeMs-max(p.timeMs, last.timeMs-lengthMs))
		if p.timeMs <= last.timeMs-lengthMs {
			rate = (last.number.float - p.number.float) * 1000 / float64(last.timeMs-p.timeMs)
			return rate, mean / float64(lengthMs), true
		}
	}
	return 0, 0, false
}

func TestRateAndMeanEqualTheirDefinitions(t *testing.T) {
	random, inputs := rand.New(rand.NewPCG(1, 2)), newSamples()
	outputs := expect.Must(Compile(listChannels(schema.Float, "rate(wind, '3s')", "mean(wind, '3s')"))).Outputs
	var points []point
	knownCount := 0
	for timeMs := int64(10_000); timeMs < 5_000_000; {
		distanceMs, quality, value := 1+random.Int64N(400), schema.Good, random.Float64()
		switch random.IntN(200) {
		case 0:
			distanceMs, points = 2001, nil
		case 1:
			quality = schema.SensorFault
		case 2:
			value = 1e30
		}
		timeMs += distanceMs
		inputs.set(windIndex, timeMs, quality, schema.FloatValue(value))
		points = append(points, point{timeMs: timeMs, number: newFloat(value)})
		rate, mean, isKnown := computeStatistics(points, 3000)
		if quality != schema.Good {
			points, isKnown = nil, false
		}
		for index, expected := range []float64{rate, mean} {
			outputs[index].Evaluate(inputs, timeMs) // A scan of other inputs repeats the sample.
			actual := outputs[index].Evaluate(inputs, timeMs)
			if actual.Quality.IsGood() != isKnown ||
				isKnown && math.Abs(actual.Value.Float()-expected) > 1e-12*math.Abs(expected) {
				t.Fatalf("output %d at %d is %v %v, expected %v %v", index, timeMs, actual.Quality,
					actual.Value.Float(), isKnown, expected)
			}
		}
		if isKnown {
			knownCount++
		}
	}
	expect.Equal(t, "whether most results were good", knownCount > 15_000, true)
}

func TestRateOfACounterStartsOverAtAReset(t *testing.T) {
	output, inputs := compileOne(schema.Float, "rate(channel('energy total'), '1m')"), newSamples()
	var results []string
	for minute, count := range []schema.Value{1<<60 + 1, 1<<60 + 61, 5, 125} {
		timeMs := int64(minute+1) * 60_000
		inputs.set(energyIndex, timeMs, schema.Good, count)
		results = append(results, formatResult(output, inputs, timeMs))
	}
	expect.Equal(t, "rates", results, []string{"no_data", "1", "no_data", "2"})
}

func TestWindowOutlivesAnEditThatKeepsItsMeaning(t *testing.T) {
	for unit, expected := range map[string]string{"": "7.5", "km/h": "no_data"} {
		previous, inputs := expect.Must(Compile(listChannels(schema.Float, "mean(wind, '1s')"))), newSamples()
		previous.Outputs[0].Evaluate(inputs, 10_000)
		channels := listChannels(schema.Float, "mean(wind, '1s')", "state")
		channels[windIndex].Bound, channels[windIndex].Unit = 0.2, unit
		next := expect.Must(Compile(channels))
		next.InheritWindows(previous)
		inputs[windIndex].TimeMs = 11_000
		expect.Equal(t, "the mean in "+unit, formatResult(next.Outputs[0], inputs, 11_000), expected)
	}
}

func FuzzCompile(f *testing.F) {
	f.Add("state in ['Idle', 2] ? mean(wind, '1s') : bit(WTUR.StWord, 3) % -c0")
	f.Fuzz(func(t *testing.T, text string) {
		program, err := Compile(listChannels(schema.Float, text))
		if err != nil || text == "" {
			return
		}
		if sample := program.Outputs[0].Evaluate(newSamples(), 10_000); sample.Quality.IsGood() &&
			!newFloat(sample.Value.Float()).isFinite() {
			t.Errorf("%q gives %v", text, sample.Value.Float())
		}
	})
}

func BenchmarkEvaluate(b *testing.B) {
	for _, text := range []string{"state != 'Running' and wind > 5", "mean(wind, '10m') > 20"} {
		b.Run(text, func(b *testing.B) {
			output, inputs := compileOne(schema.Int, text), newSamples()
			var scan Scan = inputs
			for timeMs := int64(10_000); b.Loop(); timeMs += 100 {
				inputs[windIndex].TimeMs, inputs[stateIndex].TimeMs = timeMs, timeMs
				output.Evaluate(scan, timeMs)
			}
		})
	}
}

func TestAmbiguousExpressionFailsOnlyItsOwnChannel(t *testing.T) {
	for text, advice := range map[string]string{
		"wind-1 * 2": "channel('wind-1')", "(wind-1)": "channel('wind-1')", "wind // 2": "floor(a / b)",
		"wind /* it's */ // 2 /* ' */": "floor(a / b)", "wind /* wind-1, see https://example.com */ + 1": "",
		"wind - 1": "", "wind-10": "", "wind-1.5": "", "channel('wind-1') * 2": "", "channel('a//b')": "",
	} {
		channels := append(listChannels(schema.Float, text),
			schema.Channel{Name: "wind-1"}, schema.Channel{Name: "a//b"},
			schema.Channel{Name: "wind-state", Expression: "wind-state"})
		program, inputs := expect.Must(Compile(channels)), make(samples, len(channels))
		for index := range inputs {
			inputs.set(index, 1, schema.Good, 0)
		}
		expect.Equal(t, text+" is ambiguous", program.Ambiguity != nil, advice != "")
		expect.Equal(t, text+" has its advice", strings.Contains(fmt.Sprint(program.Ambiguity), advice), true)
		expect.Equal(t, text+" is good", program.Outputs[0].Evaluate(inputs, 1).Quality.IsGood(), advice == "")
		expect.Equal(t, "other channel", formatResult(program.Outputs[1], inputs, 1), "0")
	}
}
