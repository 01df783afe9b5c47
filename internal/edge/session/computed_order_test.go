package session

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// deliveredSample reaches the device at arrivalMs.
type deliveredSample struct {
	inputSample
	arrivalMs int64
}

// deliverSamples writes each sample by itself, at its time of arrival.
func (h *harness) deliverSamples(samples []deliveredSample) {
	slices.SortStableFunc(samples, func(a, b deliveredSample) int { return cmp.Compare(a.arrivalMs, b.arrivalMs) })
	start := h.now
	for _, sample := range samples {
		arrival := start + time.Duration(sample.arrivalMs)*time.Millisecond
		for deadline := h.sender.GetComputeDeadline(); deadline <= arrival; deadline = h.sender.GetComputeDeadline() {
			h.now = max(h.now, deadline)
			h.sender.Poll(h.now)
		}
		h.now = arrival
		h.check(h.writeScan(sample.inputSample))
	}
	h.sender.FlushComputed(h.now)
}

// generateBatches returns the samples of a channel in each of stride scans. Those of batchLength scans arrive together.
func generateBatches(random *rand.Rand, channel int, scanCount, stride, batchLength, offsetMs int64) []deliveredSample {
	var samples []deliveredSample
	var arrivalMs int64
	for first := int64(0); first < scanCount; first += batchLength {
		arrivalMs = max(arrivalMs, 100*(first+batchLength)+offsetMs+random.Int64N(300))
		for scan := first; scan < min(first+batchLength, scanCount); scan++ {
			if scan%stride == 0 {
				sample := inputSample{100*(scan+1) + offsetMs, channel, schema.Value(random.IntN(1000)), schema.Good}
				samples = append(samples, deliveredSample{sample, arrivalMs})
			}
		}
	}
	return samples
}

// The reference takes the scans as they were generated, and knows nothing of arrivals.
func TestResultsEqualTheReferenceInAnyOrderOfArrival(t *testing.T) {
	const scanCount, warmUpCount = 120, 30
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		stride, offsetMs := 1+random.Int64N(3), []int64{0, 0, 3, 20}[random.IntN(4)]
		a := generateBatches(random, 0, scanCount, 1, 1+random.Int64N(12), 0)
		b := generateBatches(random, 1, scanCount, stride, 1+random.Int64N(12), offsetMs)
		var differences, sums []string
		for scan := int64(warmUpCount); scan < scanCount; scan++ {
			first, second := a[scan], b[scan/stride]
			timeMs, difference := max(first.timeMs, second.timeMs), int64(first.value)-int64(second.value)
			quality := " good "
			if timeMs > b[len(b)-1].timeMs { // No later sample of b settles it.
				quality = " held "
			}
			differences = append(differences, fmt.Sprint(timeMs, quality, difference))
			sums = append(sums, fmt.Sprint(timeMs, quality, difference+int64(first.value)))
		}
		// c2 reads b only through another computed channel.
		h := newComputingHarness(t, "a - b", "c0 + a", "a - c3", "b + 0")
		h.deliverSamples(slices.Concat(a, b))
		for column, expected := range [][]string{differences, sums, differences} {
			actual := h.listComputed(column)
			expect.Equal(t, fmt.Sprintf("c%d with seed %d", column, seed),
				actual[max(len(actual)-len(expected), 0):], expected)
		}
	}
}

func TestBatchesArePairedFromTheFirstScan(t *testing.T) {
	for _, batchLength := range []int64{2, 3, 10, 300} {
		var samples []deliveredSample
		var expected []string
		for scan := range 5 * batchLength {
			for channel := range 2 {
				// The channels take turns in being first.
				arrivalMs := (scan/batchLength+1)*batchLength*100 + (scan/batchLength+int64(channel))%2*20
				sample := inputSample{timeMs: 100 * (scan + 1), channel: channel, value: schema.Value(scan)}
				samples = append(samples, deliveredSample{sample, arrivalMs})
			}
			expected = append(expected, fmt.Sprint(100*(scan+1), " good 0"))
		}
		h := newComputingHarness(t, "a - b")
		h.deliverSamples(samples)
		expect.Equal(t, fmt.Sprint("c0 with batches of ", batchLength), h.listComputed(0), expected)
	}
}

func TestInputThatStallsBeyondItsTimeoutGivesNoWrongResult(t *testing.T) {
	var samples []deliveredSample
	for timeMs := int64(100); timeMs <= 9000; timeMs += 100 {
		for channel := range 2 {
			sample := deliveredSample{inputSample{timeMs, channel, schema.Value(timeMs), schema.Good}, timeMs}
			if channel == 1 && timeMs > 2000 {
				sample.arrivalMs = max(timeMs, 7000)
			}
			samples = append(samples, sample)
		}
	}
	h := newComputingHarness(t, "a - b")
	h.deliverSamples(samples)
	results := h.listComputed(0)
	for _, result := range results {
		var timeMs int64
		expect.Must(fmt.Sscan(result, &timeMs))
		if result != fmt.Sprint(timeMs, " good 0") && result != fmt.Sprint(timeMs, " no_data") {
			t.Errorf("a result is %q", result)
		}
	}
	expect.Equal(t, "the last result", results[len(results)-1], "9000 good 0")
}

func TestInputThatReportsByExceptionDelaysNoResult(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Interval = time.Minute
	h.start(channels)
	for scan := int64(1); scan <= 40; scan++ {
		h.now += 100 * time.Millisecond
		samples := []inputSample{{timeMs: 100 * scan, value: 9}, {timeMs: 100 * scan, channel: 1, value: 2}}
		h.check(h.writeScan(samples[:2-scan/21]...))
	}
	expect.Equal(t, "the deadline", h.sender.GetComputeDeadline(), Never)
	expect.Equal(t, "the last result", h.listComputed(0)[39], "4000 held 7")
}

func TestRepeatedSampleOfASlowInputCountsAfterARestart(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	retained := inputSample{timeMs: 100, channel: 1, value: 2}
	h.check(h.writeScan(retained, inputSample{timeMs: 100, value: 5}))
	h.start(h.sender.spool.Schema().Channels)
	expect.Equal(t, "whether the row was repeated", errors.Is(h.writeScan(retained), ErrRepeated), true)
	h.check(h.writeScan(inputSample{timeMs: 900, value: 9}))
	h.sender.FlushComputed(h.now)
	expect.Equal(t, "c0", h.listComputed(0), []string{"100 good 3", "900 held 7"})

	added := schema.Channel{Name: "added", Expression: "a"}
	h.sender.SetSchema(h.now, expect.Must(schema.New(append(slices.Clone(h.sender.spool.Schema().Channels), added))))
	h.check(h.writeScan(inputSample{timeMs: 1000, value: 10}))
	h.sender.FlushComputed(h.now)
	expect.Equal(t, "the result after an edit of the list", h.sender.getLatest(2).value.Float(), 8)
}

func TestBatchesArePairedAfterAnEditOfTheList(t *testing.T) {
	h := newComputingHarness(t, "a - b", "a")
	for batch := range int64(2) {
		for channel := range 2 {
			for timeMs := 1000*batch + 100; timeMs <= 1000*(batch+1); timeMs += 100 {
				h.check(h.writeScan(inputSample{timeMs: timeMs, channel: channel, value: schema.Value(timeMs)}))
			}
		}
		h.sender.SetSchema(h.now, expect.Must(schema.New(h.sender.spool.Schema().Channels[:3])))
		expect.Equal(t, "the latest result", h.sender.getLatest(2).getValue(),
			schema.QualifiedValue{Quality: schema.Good})
		expect.Equal(t, "the time of the latest result", h.sender.getLatest(2).timeMs, epochMs+1000*(batch+1))
	}
}

func TestSupersededRepeatIsNoInput(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	retained := inputSample{timeMs: 100, channel: 1, value: 2}
	h.check(errors.Join(h.writeScan(retained), h.writeScan(inputSample{timeMs: 200, channel: 1, value: 5})))
	h.start(h.sender.spool.Schema().Channels)
	expect.Equal(t, "whether the row was repeated", errors.Is(h.writeScan(retained), ErrRepeated), true)
	h.check(h.writeScan(inputSample{timeMs: 900, value: 9}))
	h.sender.FlushComputed(h.now)
	expect.Equal(t, "the quality of the result", h.sender.getLatest(2).quality, schema.NoData)
}

func TestChangesOfSlowInputsAreSeparateScans(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[0].Interval, channels[1].Interval = 1500*time.Millisecond, 1500*time.Millisecond
	h.start(channels)
	for timeMs := int64(500); timeMs <= 2000; timeMs += 1500 {
		h.check(h.writeScan(inputSample{timeMs: timeMs}, inputSample{timeMs: timeMs, channel: 1}))
	}
	h.check(errors.Join(h.writeScan(inputSample{timeMs: 2100, value: 1}),
		h.writeScan(inputSample{timeMs: 2700, channel: 1, value: 1})))
	h.sender.FlushComputed(h.now)
	expect.Equal(t, "c0", h.listComputed(0)[2:], []string{"2100 good 1", "2700 held 0"})
}

func TestResultThatOneInputDecidesDoesNotWaitForAnother(t *testing.T) {
	h := newComputingHarness(t, "a > 5 or b > 5")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Priority, channels[2].Priority = schema.Low, schema.High
	h.start(channels)
	// b stops after 2 s. From 2.5 s on, a decides the result.
	for timeMs := int64(100); timeMs <= 6000; timeMs += 100 {
		h.now += 100 * time.Millisecond
		h.sender.Poll(h.now)
		samples := []inputSample{{timeMs: timeMs, value: schema.Value(timeMs / 2500 * 9)}, {timeMs: timeMs, channel: 1}}
		h.check(h.writeScan(samples[:2-min(timeMs/2100, 1)]...))
		if latest := h.sender.getLatest(2); timeMs >= 3500 &&
			(latest.timeMs != epochMs+timeMs || latest.value.Float() != 1) {
			t.Fatalf("at %d ms, the latest result is %v of %d ms", timeMs, latest.getValue(), latest.timeMs-epochMs)
		}
	}
}

// expectOnlyZeros delivers samples to "a - b", whose inputs have intervals.
func expectOnlyZeros(t *testing.T, intervals [2]time.Duration, samples []deliveredSample) {
	h := newComputingHarness(t, "a - b")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[0].Interval, channels[1].Interval = intervals[0], intervals[1]
	h.start(channels)
	h.deliverSamples(samples)
	results := slices.DeleteFunc(h.listComputed(0), func(text string) bool { return strings.HasPrefix(text, "10100 ") })
	expect.Equal(t, "the number of results", len(results), 100)
	for index, result := range results {
		expect.Equal(t, "a result", result, fmt.Sprint(100*(index+1), " good 0"))
	}
}

func TestBatchesThatAreRarelySeparateArePaired(t *testing.T) {
	var samples []deliveredSample
	for scan := range int64(100) {
		for channel := range 2 {
			sample := inputSample{100 * (scan + 1), channel, schema.Value(scan), schema.Good}
			samples = append(samples, deliveredSample{sample, (scan/10+1)*1000 + scan/90*20*int64(channel)})
		}
	}
	expectOnlyZeros(t, [2]time.Duration{time.Second, time.Second}, samples)
}

func TestLateInputIsAwaitedByItsInterval(t *testing.T) {
	var samples []deliveredSample
	for scan := range int64(100) {
		sample := inputSample{100 * (scan + 1), 0, schema.Value(scan / 10), schema.Good}
		if samples = append(samples, deliveredSample{sample, sample.timeMs}); scan%10 == 0 {
			sample.channel = 1
			samples = append(samples, deliveredSample{sample, sample.timeMs + 300})
		}
	}
	samples = append(samples, deliveredSample{inputSample{10_100, 1, 9, schema.Good}, 10_400})
	expectOnlyZeros(t, [2]time.Duration{100 * time.Millisecond, time.Second}, samples)
}

func TestFalseResultDoesNotEndTheWaitOfEarlierOnes(t *testing.T) {
	h := newComputingHarness(t, "a > 5 and b > 5")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Priority, channels[2].Priority = schema.Low, schema.High
	h.start(channels)
	var samples []deliveredSample
	for timeMs := int64(100); timeMs <= 6000; timeMs += 100 {
		a, b := inputSample{timeMs: timeMs}, deliveredSample{inputSample{timeMs: timeMs, channel: 1, value: 9}, timeMs}
		if timeMs == 2500 {
			a.value = 9
		}
		if timeMs > 2000 {
			b.arrivalMs = 6000
		}
		samples = append(samples, deliveredSample{a, timeMs}, b)
	}
	h.deliverSamples(samples)
	block := h.readLane(schema.High)
	index := slices.IndexFunc(block.Times, func(timeMs int64) bool { return timeMs == epochMs+2500 })
	var isTrue bool
	for ; index < len(block.Times); index++ {
		qualities, values := block.Row(index)
		isTrue = isTrue || qualities[1] == schema.Good && values[1] != 0
	}
	expect.Equal(t, "whether a result is true", isTrue, true)
}

func (h *harness) readLane(priority schema.Priority) (block schema.RowTable) {
	rows := rangeset.Range{End: h.sender.spool.EndIndex()}
	expect.Must(h.sender.spool.NewReader(priority).Read(rows, int(rows.End), &block))
	return block
}

func TestInputThatRestsAfterABatchDelaysResultsOnlyBriefly(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Priority, channels[1].Interval, channels[2].Priority = schema.Normal, time.Minute, schema.High
	h.start(channels)
	for scan := int64(1); scan <= 21; scan++ {
		samples := []inputSample{{timeMs: 100 * scan, value: 9}, {timeMs: 100 * scan, channel: 1, value: 2}}
		h.check(h.writeScan(samples[:2-scan/21]...))
	}
	h.sender.Poll(h.now + time.Second)
	latest := h.sender.getLatest(2)
	expect.Equal(t, "the latest result", fmt.Sprint(latest.timeMs-epochMs, latest.value.Float()), "2100 7")
}

func TestInputThatOmitsAnUnchangedValueMakesNoResultStale(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Priority, channels[1].Interval, channels[2].Priority = schema.Normal, time.Second, schema.High
	h.start(channels)
	for scan := range int64(140) {
		h.now += 100 * time.Millisecond
		h.sender.Poll(h.now)
		timeMs := 100 * (scan + 1)
		h.check(h.writeScan([]inputSample{{timeMs: timeMs}, {timeMs: timeMs, channel: 1}}[:2-min(scan%70, 1)]...))
		if latest := h.sender.getLatest(2); latest.timeMs < epochMs+timeMs-1100 || !latest.quality.IsGood() {
			t.Fatalf("at %d ms, the latest result is %v of %d ms", timeMs, latest.getValue(), latest.timeMs-epochMs)
		}
	}
}

func TestTrueResultDoesNotEndTheWaitForAnInputThatComesInBatches(t *testing.T) {
	h := newComputingHarness(t, "a > 5 or b > 5")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Priority, channels[2].Priority = schema.Low, schema.High
	h.start(channels)
	var samples []deliveredSample
	for timeMs := int64(100); timeMs <= 10_000; timeMs += 100 {
		a, b := inputSample{timeMs: timeMs, value: 9}, inputSample{timeMs: timeMs, channel: 1}
		if timeMs == 6000 {
			a.value = 0
		}
		samples = append(samples, deliveredSample{a, timeMs}, deliveredSample{b, (timeMs + 4900) / 5000 * 5000})
	}
	h.deliverSamples(samples)
	block, falseCount := h.readLane(schema.High), 0
	for index := range block.Times {
		if qualities, values := block.Row(index); qualities[1] == schema.Good && values[1] == 0 {
			falseCount++
		}
	}
	expect.Equal(t, "the number of false results", falseCount, 1)
}

func TestDecidedResultCountsForItsReaderWhileAnInputIsSilent(t *testing.T) {
	h := newComputingHarness(t, "a")
	h.start([]schema.Channel{
		{Name: "a", Kind: schema.Int}, {Name: "b", Kind: schema.Int}, {Name: "power", Kind: schema.Int},
		{Name: "trip", Kind: schema.Int, Expression: "a > 5 or b > 5"},
		{Name: "rule", Expression: "trip and power > 0"},
	})
	write := func(timeMs int64, qualities ...schema.Quality) {
		h.check(h.sender.WriteAt(h.now, h.getWallMs(), epochMs+timeMs, qualities, []schema.Value{9, 0, 1}))
	}
	// b stops after 2 s. a has a sample in each fifth scan of power.
	for timeMs := int64(100); timeMs <= 9000; timeMs += 100 {
		h.now += 100 * time.Millisecond
		h.sender.Poll(h.now)
		qualities := []schema.Quality{schema.Absent, schema.Absent, schema.Good}
		if timeMs%500 == 100 {
			qualities[0] = schema.Good
		}
		if timeMs <= 2000 {
			qualities[1] = schema.Good
		}
		write(timeMs, qualities...)
	}
	if lagMs := epochMs + 9000 - h.sender.getLatest(4).timeMs; lagMs > 400 {
		t.Errorf("the latest result is %d ms old, and precedes the last sample of a", lagMs)
	}
	write(9100, schema.Good, schema.Absent, schema.Good)
	latest := h.sender.getLatest(4)
	expect.Equal(t, "the latest result", fmt.Sprint(latest.timeMs-epochMs, latest.quality, latest.value.Float()),
		"9100 good 1")
}

func TestEditOfAnInnerExpressionEndsTheResultsThatDependOnIt(t *testing.T) {
	h := newComputingHarness(t, "b * 1", "c0 + 5", "c1 - a")
	channels := slices.Clone(h.sender.spool.Schema().Channels)
	channels[1].Interval = 10 * time.Minute
	h.start(expect.Must(expression.Compile(channels)).CompleteChannels())
	writeScans := func(samples ...inputSample) {
		for _, sample := range samples {
			h.check(h.writeScan(sample))
			h.sender.FlushComputed(h.now)
		}
	}
	writeScans(inputSample{timeMs: 100, channel: 1, value: 1}, inputSample{timeMs: 1000, value: 5})
	expect.Equal(t, "the result before the edit", h.sender.getLatest(4).value.Float(), 1)

	channels = slices.Clone(h.sender.spool.Schema().Channels)
	channels[2].Expression = "b * 10"
	h.sender.SetSchema(h.now, expect.Must(schema.New(channels)))
	writeScans(inputSample{timeMs: 2000, value: 5})
	expect.Equal(t, "the quality after the edit", h.sender.getLatest(4).quality, schema.NoData)
	writeScans(inputSample{timeMs: 3000, channel: 1, value: 1}, inputSample{timeMs: 4000, value: 5})
	expect.Equal(t, "the result of the new expression", h.sender.getLatest(4).value.Float(), 10)
}
