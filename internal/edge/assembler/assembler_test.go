package assembler

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	startMs     = 1_799_323_200_000
	tagCount    = 24
	publishMs   = 20
	scanDelayMs = 45
)

// server is a simulated source that scans tagCount tags every 100 ms.
type server struct {
	restamps, hasNoEvidence, hasOwnTimestamps    bool
	hasRandomTimestamps, sharesJitter, coalesces bool
	resolutionMs, samplingMs, publishMs          int64
	// getDelayMs, if set, returns how late an update reaches the server.
	getDelayMs func(scanIndex, channel int) int64
}

type update struct {
	Change
	arrivalMs int64
}

// result holds what the source had and what the assembler made of it.
type result struct {
	channels []schema.Channel
	// rows holds the readings with one timestamp per scan.
	rows     schema.RowTable
	updates  [tagCount][]Change
	isMissed map[Change]bool
	// isMeasured is keyed by channel and time.
	isMeasured  map[[2]int64]bool
	heldTimesMs [tagCount][]int64
	// history holds each channel's samples by time, without those that are disputed.
	history                 [tagCount]map[int64]schema.Value
	scans                   []schema.RowTable
	disputeCount, heldCount int
	agesMs                  []int64
}

// listUpdates returns the notifications of scanCount scans. Tags with a higher index change less often.
func (s server) listUpdates(r *result, scanCount int) (updates []update) {
	random := rand.New(rand.NewPCG(1, 2))
	var arrivalsMs [tagCount]int64
	for scanIndex := range scanCount {
		scanMs := startMs + 100*int64(scanIndex)
		qualities, values := r.rows.AppendRow(scanMs)
		for channel := range tagCount {
			gain := 40 * math.Pow(0.7, float64(channel))
			number := math.Round(gain * (math.Sin(float64(scanIndex)/30+float64(channel)) + random.NormFloat64()/8))
			change := Change{Channel: channel, TimeMs: scanMs, Quality: schema.Good, Value: schema.FloatValue(number)}
			qualities[channel], values[channel] = change.Quality, change.Value
			if s.sharesJitter {
				change.TimeMs += int64(channel*17%35 + scanIndex*scanIndex%7/2)
			} else if s.hasOwnTimestamps {
				change.TimeMs += int64(channel*17%35) + random.Int64N(5)
			}
			if s.hasRandomTimestamps {
				change.TimeMs += random.Int64N(100) - 60
			}
			previous := r.updates[channel]
			if !s.restamps && len(previous) > 0 && previous[len(previous)-1].Value == change.Value {
				continue
			}
			arrivalMs := scanMs + scanDelayMs
			if s.getDelayMs != nil {
				arrivalMs += s.getDelayMs(scanIndex, channel)
			}
			arrivalsMs[channel] = max(arrivalsMs[channel], arrivalMs)
			r.updates[channel], updates = append(previous, change), append(updates, update{change, arrivalsMs[channel]})
		}
	}
	if s.samplingMs > 0 {
		updates = s.sampleUpdates(r, updates)
	}
	slices.SortStableFunc(updates, func(a, b update) int { return int(a.arrivalMs - b.arrivalMs) })
	return updates
}

// sampleUpdates keeps the last of a tag's updates that arrive together. With coalesces, as in node-opcua, it keeps the
// first too, and the last follows one sampling interval and s.publishMs later.
func (s server) sampleUpdates(r *result, updates []update) (kept []update) {
	first, last := map[[2]int64]Change{}, map[[2]int64]Change{}
	for _, u := range updates {
		key := [2]int64{int64(u.Channel), u.arrivalMs}
		first[key], last[key] = cmp.Or(first[key], u.Change), u.Change
	}
	for _, u := range updates {
		switch key := [2]int64{int64(u.Channel), u.arrivalMs}; {
		case s.coalesces && u.Change == first[key], !s.coalesces && u.Change == last[key]:
			kept = append(kept, u)
		case u.Change == last[key]:
			kept = append(kept, update{u.Change, u.arrivalMs + s.samplingMs + s.publishMs})
		default:
			r.isMissed[u.Change] = true
		}
	}
	var arrivalsMs [tagCount]int64
	for index, u := range kept { // No update overtakes another of its tag.
		arrivalsMs[u.Channel] = max(arrivalsMs[u.Channel], u.arrivalMs)
		kept[index].arrivalMs = arrivalsMs[u.Channel]
	}
	return kept
}

func (s server) run(t testing.TB, scanCount int) *result {
	r := &result{rows: schema.RowTable{Width: tagCount}, isMissed: map[Change]bool{}, isMeasured: map[[2]int64]bool{}}
	for channel := range tagCount {
		r.history[channel] = map[int64]schema.Value{}
		r.channels = append(r.channels, schema.Channel{
			Kind: schema.Float, Bound: 1, MaxBound: 8, TimeResolution: time.Duration(s.resolutionMs) * time.Millisecond,
		})
	}
	options := Options{Channels: r.channels, Interval: 100 * time.Millisecond}
	intervalMs := cmp.Or(s.publishMs, publishMs)
	if !s.hasNoEvidence {
		options.ConfirmInterval = time.Duration(intervalMs+s.publishMs) * time.Millisecond
	}
	a := New(options)
	for channel := range tagCount {
		a.SetSamplingInterval(channel, time.Duration(s.samplingMs)*time.Millisecond)
	}
	updates := s.listUpdates(r, scanCount)
	for nowMs := int64(startMs + 7); len(updates) > 0; nowMs += intervalMs {
		for ; len(updates) > 0 && updates[0].arrivalMs <= nowMs; updates = updates[1:] {
			a.Add(nowMs, updates[0].Change)
		}
		if !s.hasNoEvidence {
			a.Confirm(nowMs)
		}
		r.takeScans(t, a, nowMs)
	}
	r.takeScans(t, a, Never)
	return r
}

func (r *result) removeHeldSamples(channel int, fromMs int64) {
	for _, heldMs := range r.heldTimesMs[channel] {
		if heldMs >= fromMs && !r.isMeasured[[2]int64{int64(channel), heldMs}] {
			delete(r.history[channel], heldMs)
		}
	}
}

func (r *result) takeScans(t testing.TB, a *Assembler, nowMs int64) {
	for scan := a.NextScan(nowMs); scan != nil; scan = a.NextScan(nowMs) {
		for index, timeMs := range scan.Times {
			qualities, values := scan.Row(index)
			for channel, quality := range qualities {
				switch quality {
				case schema.Absent:
					continue
				case schema.DisputeMark:
					r.removeHeldSamples(channel, values[channel].GetDisputeStartMs(timeMs))
					continue
				case schema.Held:
					r.heldTimesMs[channel] = append(r.heldTimesMs[channel], timeMs)
				default:
					r.isMeasured[[2]int64{int64(channel), timeMs}] = true
				}
				if _, isRepeated := r.history[channel][timeMs]; isRepeated && !scan.IsLate {
					t.Fatalf("channel %d has two samples at %d", channel, timeMs)
				}
				r.history[channel][timeMs] = values[channel]
			}
		}
		if scan.IsLate {
			r.disputeCount += int(min(scan.CountDisputes(), 1))
			continue
		}
		r.agesMs = append(r.agesMs, nowMs-scan.Times[0])
		r.scans = append(r.scans, schema.RowTable{
			Width: tagCount, Times: slices.Clone(scan.Times), Qualities: slices.Clone(scan.Qualities),
			Values: slices.Clone(scan.Values),
		})
	}
}

// checkHistory expects a sample for each update, and each sample's value to have held within resolutionMs.
func (r *result) checkHistory(t *testing.T, resolutionMs int64) {
	t.Helper()
	for channel, updates := range r.updates {
		isCovered := make([]bool, len(updates))
		for timeMs, value := range r.history[channel] {
			index, _ := slices.BinarySearchFunc(updates, timeMs+resolutionMs+1,
				func(c Change, timeMs int64) int { return int(c.TimeMs - timeMs) })
			isRight := false
			for index--; index >= 0; index-- {
				isInRange := updates[index].TimeMs >= timeMs-resolutionMs
				if updates[index].Value == value {
					isRight, isCovered[index] = true, isCovered[index] || isInRange
				}
				if !isInRange || updates[index].TimeMs == timeMs-resolutionMs {
					break
				}
			}
			if !isRight {
				t.Fatalf("channel %d has %v at %d, which the source did not hold", channel, value.Float(), timeMs)
			}
		}
		for index, change := range updates {
			if !isCovered[index] && !r.isMissed[change] {
				t.Fatalf("%+v has no sample", change)
			}
		}
		r.heldCount += len(r.history[channel]) - len(updates)
	}
}

// countBits encodes scans in frames of 40 at the given level.
func countBits(channels []schema.Channel, scans []schema.RowTable, level uint8, hasFlags bool) (bitCount float64) {
	encoder := codec.NewEncoder(channels, 1)
	for frame := range slices.Chunk(scans, 40) {
		rows := schema.RowTable{Width: tagCount}
		for _, scan := range frame {
			rows.Times, rows.Values = append(rows.Times, scan.Times...), append(rows.Values, scan.Values...)
			for _, quality := range scan.Qualities {
				if !hasFlags {
					quality = quality.GetBase()
				}
				rows.Qualities = append(rows.Qualities, quality)
			}
		}
		bitCount += 8 * float64(len(encoder.Encode(nil, &rows, schema.Parameters{Level: level})))
	}
	return bitCount
}

// getCostRatio returns the bits of the scans at level, as a multiple of those of the same readings as rows. Without
// hasFlags it leaves out the held flags, and so measures only how the assembler groups the samples.
func (r *result) getCostRatio(level uint8, hasFlags bool) float64 {
	var rows []schema.RowTable
	for index, timeMs := range r.rows.Times {
		qualities, values := r.rows.Row(index)
		rows = append(rows, schema.RowTable{Times: []int64{timeMs}, Qualities: qualities, Values: values})
	}
	return countBits(r.channels, r.scans, level, hasFlags) / countBits(r.channels, rows, level, false)
}

func TestExactTimestampsThatShareAJitterCostAboutAsMuchAsRows(t *testing.T) {
	if ratio := (server{restamps: true, sharesJitter: true}).run(t, 1000).getCostRatio(0, true); ratio > 1.2 {
		t.Errorf("the nominal bounds cost %.2f times as much as rows, expected at most 1.2", ratio)
	}
}

func TestScansAreRightAndCostAsMuchAsRows(t *testing.T) {
	const scanCount = 1000
	for name, s := range map[string]server{
		"restamped":                           {restamps: true},
		"restamped without evidence":          {restamps: true, hasNoEvidence: true},
		"changes only":                        {},
		"changes only, sampled":               {samplingMs: 50},
		"restamped with a resolution":         {restamps: true, hasOwnTimestamps: true, resolutionMs: 50},
		"changes only with a resolution":      {hasOwnTimestamps: true, resolutionMs: 50},
		"changes only with a tight tolerance": {hasOwnTimestamps: true, resolutionMs: 25},
		"resolution above the period":         {hasOwnTimestamps: true, resolutionMs: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			r := s.run(t, scanCount)
			r.checkHistory(t, s.resolutionMs)
			expect.Equal(t, "the number of disputes", r.disputeCount, 0)
			for level, maxFlaggedRatio := range map[uint8]float64{0: 1.7, schema.MaxLevel: 1.25} {
				ratio, flaggedRatio := r.getCostRatio(level, s.restamps), r.getCostRatio(level, true)
				t.Logf("level %d: %.3f times the bits of rows in %d scans, %.3f with held flags", level, ratio,
					len(r.scans), flaggedRatio)
				if flaggedRatio > maxFlaggedRatio {
					t.Errorf("level %d costs %.2f times as much as rows with held flags, expected at most %v", level,
						flaggedRatio, maxFlaggedRatio)
				}
				if ratio > 1.1 {
					t.Errorf("level %d costs %.2f times as much as rows, expected at most 1.1", level, ratio)
				}
			}
			slices.Sort(r.agesMs)
			if ageMs := r.agesMs[len(r.agesMs)/2]; s.restamps && ageMs > scanDelayMs+publishMs {
				t.Errorf("the median age is %d ms, expected no wait after the publish", ageMs)
			}
		})
	}
}

func TestExactTimestampsAreKeptAndFlushedOncePerScan(t *testing.T) {
	for _, s := range []server{
		{hasOwnTimestamps: true}, {hasOwnTimestamps: true, restamps: true, hasNoEvidence: true},
	} {
		r := s.run(t, 500)
		r.checkHistory(t, 0)
		expect.Equal(t, "the number of scans", len(r.scans), 500)
	}
}

func TestHeldSampleKeepsItsOffsetInTheScan(t *testing.T) {
	r := server{sharesJitter: true}.run(t, 500)
	for _, scan := range r.scans[400:490] {
		for index, timeMs := range scan.Times {
			qualities, _ := scan.Row(index)
			for channel, quality := range qualities {
				if offsetMs := timeMs - scan.Times[0]; quality != schema.Absent && offsetMs != int64(channel*17%35) {
					t.Fatalf("channel %d has the offset %d ms at %d", channel, offsetMs, timeMs)
				}
			}
		}
	}
}

func TestRandomTimestampsGiveAboutOneSamplePerScan(t *testing.T) {
	for _, resolutionMs := range []int64{0, 50} {
		r := server{hasRandomTimestamps: true, resolutionMs: resolutionMs}.run(t, 2000)
		r.checkHistory(t, resolutionMs)
		if count := len(r.history[tagCount-1]); count < 1500 || count > 2500 {
			t.Errorf("a constant has %d samples in 2000 scans", count)
		}
	}
}

func TestScanThatExceedsTheResolutionHasSeveralRows(t *testing.T) {
	server{hasOwnTimestamps: true, resolutionMs: 5}.run(t, 500).checkHistory(t, 5)
}

func TestRestampedTagIsNeverHeld(t *testing.T) {
	r := server{restamps: true, getDelayMs: func(scanIndex, channel int) int64 {
		if scanIndex%200 == 100 && channel%2 == 1 {
			return 2000
		}
		return 0
	}}.run(t, 1000)
	r.checkHistory(t, 0)
	expect.Equal(t, "the numbers of disputes and held samples", [2]int{r.disputeCount, r.heldCount}, [2]int{})
}

func TestOnlyTheFirstVeryLateScanIsDisputed(t *testing.T) {
	for delayMs, expected := range map[int64]int{350: 0, 550: 1} {
		r := server{getDelayMs: func(scanIndex, _ int) int64 {
			if scanIndex%200 == 100 {
				return delayMs
			}
			return 0
		}}.run(t, 1000)
		r.checkHistory(t, 0)
		expect.Equal(t, "the number of disputes for five late scans", r.disputeCount, expected)
	}
}

func TestLateChangesDisputeTheSamplesThatTheyContradict(t *testing.T) {
	for _, s := range []server{{}, {hasOwnTimestamps: true}, {hasOwnTimestamps: true, resolutionMs: 50}} {
		random := rand.New(rand.NewPCG(3, 4))
		s.getDelayMs = func(scanIndex, _ int) int64 {
			if scanIndex > 0 && random.IntN(300) == 0 {
				return random.Int64N(4000)
			}
			return 0
		}
		r := s.run(t, 2000)
		r.checkHistory(t, s.resolutionMs)
		if r.disputeCount == 0 {
			t.Errorf("%+v had no dispute", s)
		}
	}
}

// listSampleTimes confirms every 20 ms from fromMs to toMs, and returns the times of channel 0's samples.
func listSampleTimes(a *Assembler, fromMs, toMs int64) (timesMs []int64) {
	for nowMs := startMs + fromMs; nowMs <= startMs+toMs; nowMs += publishMs {
		a.Confirm(nowMs)
		for scan := a.NextScan(nowMs); scan != nil; scan = a.NextScan(nowMs) {
			for index, timeMs := range scan.Times {
				if qualities, _ := scan.Row(index); qualities[0] != schema.Absent {
					timesMs = append(timesMs, timeMs-startMs)
				}
			}
		}
	}
	return timesMs
}

func newSingleTagAssembler(interval time.Duration) *Assembler {
	a := New(Options{
		Channels: []schema.Channel{{Interval: interval}}, Interval: 100 * time.Millisecond,
		ConfirmInterval: publishMs * time.Millisecond,
	})
	a.Add(startMs, Change{TimeMs: startMs, Quality: schema.Good})
	return a
}

func TestConstantIsHeldAtItsInterval(t *testing.T) {
	expect.Equal(t, "the times", listSampleTimes(newSingleTagAssembler(0), 0, 800), []int64{0, 100, 200, 300})
	expect.Equal(t, "the times", listSampleTimes(newSingleTagAssembler(2*time.Second), 0, 5000), []int64{0, 2000, 4000})
}

func TestRareChangesLeaveNoGap(t *testing.T) {
	for _, periodMs := range []int64{400, 1000} {
		a := newSingleTagAssembler(0)
		a.SetSamplingInterval(0, 50*time.Millisecond)
		timesMs := listSampleTimes(a, 0, periodMs-publishMs)
		for timeMs := periodMs; timeMs < 30_000; timeMs += periodMs {
			a.Add(startMs+timeMs, Change{TimeMs: startMs + timeMs, Quality: schema.Good, Value: schema.Value(timeMs)})
			timesMs = append(timesMs, listSampleTimes(a, timeMs, timeMs+periodMs-publishMs)...)
		}
		for index, timeMs := range timesMs {
			if timeMs != 100*int64(index) {
				t.Fatalf("with a change every %d ms, the times are %v", periodMs, timesMs[:index+1])
			}
		}
	}
}

func TestScansThatASamplingServerMissedAreNotFilled(t *testing.T) {
	s := server{samplingMs: 50, getDelayMs: func(scanIndex, _ int) int64 {
		if scanIndex < 80 {
			return 0
		}
		// The scans after a late one wait for it.
		return max(int64((scanIndex/80*scanIndex/80*7+300)/50*50-100*(scanIndex%80)), 0)
	}}
	for _, s.coalesces = range []bool{false, true} {
		for _, s.publishMs = range []int64{0, 50} {
			s.run(t, 2000).checkHistory(t, 0)
		}
	}
}

func TestNothingIsHeldAcrossAStall(t *testing.T) {
	a := newSingleTagAssembler(0)
	listSampleTimes(a, 0, 800)
	expect.Equal(t, "the times", listSampleTimes(a, 60_000, 60_700), []int64{60_100, 60_200})
}

func TestBackwardAndFutureTimestampsKeepTheirOrder(t *testing.T) {
	a := New(Options{Channels: make([]schema.Channel, 2), Interval: 100 * time.Millisecond})
	expected := []int64{500, 500, 100, 9e9, 600}
	for _, timeMs := range expected {
		a.Add(0, Change{TimeMs: timeMs, Quality: schema.Good})
	}
	var timesMs []int64
	for nowMs := int64(0); nowMs != Never; nowMs = a.GetDeadlineMs() {
		for scan := a.NextScan(nowMs); scan != nil; scan = a.NextScan(nowMs) {
			timesMs = append(timesMs, scan.Times...)
		}
	}
	expect.Equal(t, "the times", timesMs, expected)
}

func BenchmarkScanOfChanges(b *testing.B) {
	channels := make([]schema.Channel, 80)
	for index := range channels {
		channels[index].TimeResolution = 50 * time.Millisecond
	}
	a := New(Options{Channels: channels, Interval: 100 * time.Millisecond, ConfirmInterval: 20 * time.Millisecond})
	random := rand.New(rand.NewPCG(1, 2))
	b.ReportAllocs()
	for scanMs := int64(startMs); b.Loop(); scanMs += 100 {
		for channel := range channels {
			if random.IntN(80) >= channel {
				a.Add(scanMs, Change{
					Channel: channel, TimeMs: scanMs + random.Int64N(40),
					Quality: schema.Good, Value: schema.Value(scanMs),
				})
			}
		}
		for nowMs := scanMs + 40; nowMs < scanMs+140; nowMs += 20 {
			for a.Confirm(nowMs); a.NextScan(nowMs) != nil; {
				continue
			}
		}
	}
}
