package session

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newComputingHarness has the inputs a and b, and a computed channel per expression, all of which form the low lane.
func newComputingHarness(t *testing.T, expressions ...string) *harness {
	h := newHarness(t, 1)
	channels := []schema.Channel{{Name: "a", Kind: schema.Int}, {Name: "b", Kind: schema.Int}}
	for index, text := range expressions {
		name := fmt.Sprint("c", index)
		channels = append(channels, schema.Channel{Name: name, Priority: schema.Low, Expression: text})
	}
	h.write, h.options.SkipRepeats = nil, true
	h.start(channels)
	return h
}

// inputSample has a time after epochMs.
type inputSample struct {
	timeMs  int64
	channel int
	value   schema.Value
	quality schema.Quality
}

// writeScan gives each sample a row without the computed channels.
func (h *harness) writeScan(samples ...inputSample) (err error) {
	rows := schema.RowTable{Width: 2}
	for _, sample := range samples {
		qualities, values := rows.AppendRow(epochMs + sample.timeMs)
		qualities[sample.channel], values[sample.channel] = max(sample.quality, schema.Good), sample.value
	}
	h.sender.BeginScan(&rows)
	defer h.sender.EndScan(h.now)
	for index, timeMs := range rows.Times {
		qualities, values := rows.Row(index)
		err = errors.Join(err, h.sender.WriteAt(h.now, h.getWallMs(), timeMs, qualities, values))
	}
	return err
}

// listComputed describes the spool's samples of the computed channel at column.
func (h *harness) listComputed(column int) (texts []string) {
	h.sender.Poll(h.now + splitScanTimeout)
	reader, remaining := h.sender.spool.NewReader(schema.Low), rangeset.Range{End: h.sender.spool.EndIndex()}
	for remaining.Count() > 0 {
		var block schema.RowTable
		remaining.Start = expect.Must(reader.Read(remaining, 100, &block)).End
		for index, timeMs := range block.Times {
			qualities, values := block.Row(index)
			switch text := fmt.Sprint(timeMs-epochMs, " ", qualities[column]); qualities[column] {
			case schema.Absent:
			case schema.Good, schema.Held:
				texts = append(texts, fmt.Sprint(text, " ", values[column].Float()))
			case schema.DisputeMark:
				texts = append(texts, fmt.Sprint(text, " from ", values[column].GetDisputeStartMs(timeMs)-epochMs))
			default:
				texts = append(texts, text)
			}
		}
	}
	return texts
}

func TestComputedChannelHasOneSamplePerScan(t *testing.T) {
	h := newComputingHarness(t, "c1 * 10 + b", "a + 1")
	h.check(h.writeScan(inputSample{timeMs: 100, value: 1}, inputSample{timeMs: 103, channel: 1, value: 2}))
	// This scan has two samples of each input.
	h.check(h.writeScan(inputSample{timeMs: 200, channel: 1, value: 3}, inputSample{timeMs: 204, value: 4},
		inputSample{timeMs: 300, channel: 1, value: 5}, inputSample{timeMs: 304, value: 6}))
	expect.Equal(t, "c0", h.listComputed(0), []string{"103 good 22", "204 good 53", "304 good 75"})
	expect.Equal(t, "c1", h.listComputed(1), []string{"100 good 2", "204 good 5", "304 good 7"})
	expect.Equal(t, "the row count", h.sender.spool.EndIndex(), 6)
}

func TestInputThatArrivesAfterANewerOneUpdatesTheResult(t *testing.T) {
	h := newComputingHarness(t, "a > b", "c0 + 10")
	for _, sample := range []inputSample{
		{timeMs: 90, value: 5}, {timeMs: 100, channel: 1, value: 2}, {timeMs: 200, value: 6},
		{timeMs: 150, channel: 1, value: 3}, {timeMs: 190, channel: 1, value: 9}, {timeMs: 2300, value: 7},
	} {
		h.check(h.writeScan(sample))
	}
	h.sender.FlushComputed(h.now)
	expect.Equal(t, "c0", h.listComputed(0),
		[]string{"90 no_data", "100 good 1", "150 good 1", "200 good 0", "2300 no_data"})
	expect.Equal(t, "c1", h.listComputed(1),
		[]string{"90 no_data", "100 good 11", "150 good 11", "200 good 10", "2300 no_data"})
}

func TestSampleThatCannotBecomeLiveIsNoInput(t *testing.T) {
	h := newComputingHarness(t, "a")
	h.connect()
	h.run(time.Second)
	h.check(h.writeScan(inputSample{timeMs: 500, value: 1}))
	expect.Equal(t, "the backward row's error",
		errors.Is(h.writeScan(inputSample{timeMs: 400, value: 2}), ErrTimestampBackward), true)
	expect.Equal(t, "the future row's error",
		errors.Is(h.writeScan(inputSample{timeMs: tenYearsMs, value: 3}), ErrTimestampFuture), true)
	h.check(h.writeScan(inputSample{timeMs: 600, value: 4}))
	expect.Equal(t, "c0", h.listComputed(0), []string{"500 good 1", "600 good 4"})
}

func TestDisputeOfAnInputReachesItsComputedChannels(t *testing.T) {
	h := newComputingHarness(t, "a + b", "mean(c0, '100ms')")
	for timeMs := int64(100); timeMs <= 300; timeMs += 100 {
		h.check(h.writeScan(inputSample{timeMs, 0, 1, schema.Held}, inputSample{timeMs: timeMs + 5, channel: 1}))
	}
	h.check(h.writeScan(inputSample{301, 0, 151, schema.DisputeMark}))
	h.check(h.writeScan(inputSample{timeMs: 400, value: 2}, inputSample{timeMs: 400, channel: 1}))
	expect.Equal(t, "c0", h.listComputed(0),
		[]string{"105 held 1", "205 held 1", "305 held 1", "306 dispute_mark from 150", "400 good 2"})
	expect.Equal(t, "c1", h.listComputed(1),
		[]string{"105 no_data", "205 held 1", "305 held 1", "306 dispute_mark from 150", "400 no_data"})
}

func TestRepeatedInputIsNotComputedAgain(t *testing.T) {
	h := newComputingHarness(t, "a")
	samples := []inputSample{{timeMs: 100, value: 1}, {timeMs: 200, value: 2}, {timeMs: 300, value: 3}}
	h.check(h.writeScan(samples[:2]...))
	h.start(h.sender.spool.Schema().Channels)
	expect.Equal(t, "whether rows were repeated", errors.Is(h.writeScan(samples...), ErrRepeated), true)
	expect.Equal(t, "c0", h.listComputed(0), []string{"100 good 1", "200 good 2", "300 good 3"})
}

func TestRateDoesNotSpanACorrectionOfTheClock(t *testing.T) {
	h := newComputingHarness(t, "rate(a, '200ms')")
	h.wallLeadMs = -1000
	h.start(h.sender.spool.Schema().Channels)
	for count := range 30 {
		if count == 10 {
			h.connect()
		}
		expect.Must(h.sender.Write(h.now, []schema.Quality{schema.Good, 0}, []schema.Value{schema.Value(count), 0}))
		if latest := h.sender.getLatest(2); latest.quality.IsGood() || count == 29 {
			expect.Equal(t, fmt.Sprint("rate ", count), latest.value.Float(), 10)
		}
		h.run(100 * time.Millisecond)
	}
}

func TestComputedChannelTakesNoSample(t *testing.T) {
	h := newComputingHarness(t, "a")
	for _, qualities := range [][]schema.Quality{{schema.Good, schema.Good, schema.Good}, {schema.Good}} {
		_, err := h.sender.Write(h.now, qualities, make([]schema.Value, len(qualities)))
		expect.Equal(t, fmt.Sprint("whether ", len(qualities), " are invalid"), errors.Is(err, ErrInvalidRow), true)
	}
}

func TestRowStaysValidWhenAComputedChannelIsRemoved(t *testing.T) {
	h := newComputingHarness(t, "a", "b")
	h.sender.SetSchema(h.now, expect.Must(schema.New(h.sender.spool.Schema().Channels[:3])))
	h.check(h.sender.WriteAt(h.now, h.getWallMs(), epochMs, []schema.Quality{schema.Good, 0, 0, 0},
		[]schema.Value{7, 0, 0, 0}))
	expect.Equal(t, "c0", h.listComputed(0), []string{"0 good 7"})
}

func TestResultWaitsForSeparateWritesOfItsTimestamp(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for _, sample := range []inputSample{
		{timeMs: 100, value: 1}, {timeMs: 100, channel: 1, value: 1}, {timeMs: 200, channel: 1, value: 9},
		{timeMs: 200, value: 9}, {timeMs: 300, value: 8}, {timeMs: 400, value: 5}, {timeMs: 400, channel: 1, value: 5},
		{timeMs: 500, value: 7},
	} {
		h.check(h.writeScan(sample))
	}
	expect.Equal(t, "the deadline", h.sender.GetComputeDeadline(), h.now+splitScanTimeout)
	expect.Equal(t, "c0", h.listComputed(0),
		[]string{"100 good 0", "200 good 0", "300 good -1", "400 good 0", "500 held 2"})
}

func TestPauseWithinAScanMixesNoTwoScans(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for scan := range int64(5) {
		h.check(h.writeScan(inputSample{timeMs: 100 + 100*scan, value: schema.Value(scan + 7)}))
		if scan >= 3 {
			h.now += time.Minute
			h.sender.Poll(h.now)
		}
		h.check(h.writeScan(inputSample{timeMs: 100 + 100*scan, channel: 1, value: schema.Value(scan)}))
	}
	expect.Equal(t, "c0", h.listComputed(0)[2:],
		[]string{"300 good 7", "400 no_data", "401 good 7", "500 no_data", "501 good 7"})
}

func TestInputThatMissesTheScanAfterAPauseHasNoData(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for _, timeMs := range []int64{100, 200, 300, 1700, 1800} {
		samples := []inputSample{
			{timeMs: timeMs, value: schema.Value(timeMs + 7)},
			{timeMs: timeMs + 10, channel: 1, value: schema.Value(timeMs)},
		}
		if timeMs == 1700 {
			samples = samples[1:]
		}
		h.check(h.writeScan(samples...))
	}
	expect.Equal(t, "c0", h.listComputed(0)[2:], []string{"310 good 7", "1710 no_data", "1810 good 7"})
}

func TestSlowerInputCountsInEveryScan(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for timeMs := int64(100); timeMs <= 1500; timeMs += 100 {
		h.check(h.writeScan(inputSample{timeMs: timeMs, value: 7}))
		if timeMs%200 == 100 {
			h.check(h.writeScan(inputSample{timeMs: timeMs, channel: 1}))
		}
		h.sender.Poll(h.now + splitScanTimeout)
	}
	for index, text := range h.listComputed(0) {
		expect.Equal(t, "c0", text, fmt.Sprint(100+100*index, " good 7"))
	}
}

func TestResultWaitsInTheFirstScanThatIsSplit(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for timeMs := int64(100); timeMs <= 300; timeMs += 100 {
		h.check(h.sender.WriteAt(h.now, h.getWallMs(), epochMs+timeMs, []schema.Quality{schema.Good, schema.Good},
			[]schema.Value{7, 0}))
	}
	h.check(h.writeScan(inputSample{timeMs: 400, value: 8}))
	h.check(h.writeScan(inputSample{timeMs: 400, channel: 1, value: 1}))
	expect.Equal(t, "c0", h.listComputed(0)[2:], []string{"300 good 7", "400 good 7"})
}

func TestScanWithATimestampPerTagCanBeSplit(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for timeMs := int64(100); timeMs <= 500; timeMs += 100 {
		first := inputSample{timeMs: timeMs, value: schema.Value(timeMs + 7)}
		second := inputSample{timeMs: timeMs + 10, channel: 1, value: schema.Value(timeMs)}
		if timeMs < 400 {
			h.check(h.writeScan(first, second))
		} else {
			h.check(errors.Join(h.writeScan(first), h.writeScan(second)))
		}
	}
	expect.Equal(t, "c0", h.listComputed(0)[2:], []string{"310 good 7", "410 good 7", "510 good 7"})
}

func TestInputThatMissesTheScanBeforeAPauseHasNoData(t *testing.T) {
	h := newComputingHarness(t, "a - b")
	for _, timeMs := range []int64{100, 200, 300, 400, 1800} {
		samples := []inputSample{
			{timeMs: timeMs, value: schema.Value(timeMs + 7)},
			{timeMs: timeMs + 10, channel: 1, value: schema.Value(timeMs)},
		}
		if timeMs == 400 {
			samples = samples[1:]
		}
		h.check(h.writeScan(samples...))
	}
	expect.Equal(t, "c0", h.listComputed(0)[2:], []string{"310 good 7", "410 no_data", "1810 good 7"})
}
