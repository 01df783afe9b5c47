package session

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// oracleStepMs separates the oracle's scans too far for two of them to count as one.
const oracleStepMs, oracleScanCount = maxScanSpreadMs, 160

var oracleOutputs = []struct {
	expression string
	evaluate   func(a, b, c float64) float64
}{
	{"a - b", func(a, b, _ float64) float64 { return a - b }},
	{"c0 + c", func(a, b, c float64) float64 { return a - b + c }},
	{"a > 6 or b > 6", func(a, b, _ float64) float64 { return map[bool]float64{true: 1}[a > 6 || b > 6] }},
	{"c2 * c + c1", func(a, b, c float64) float64 { return map[bool]float64{true: c}[a > 6 || b > 6] + a - b + c }},
}

// generateInput returns one channel's samples, with a random rate, rests, batches, and delays of up to maxDelayMs.
func generateInput(random *rand.Rand, channel int, maxDelayMs int64) (samples []deliveredSample) {
	stride, batchMs := []int64{1, 1, 2, 4, 0}[random.IntN(5)], []int64{1, 1, 1 + maxDelayMs/4}[random.IntN(3)]
	delayMs, value := random.Int64N(1+maxDelayMs/4)*random.Int64N(2), schema.Value(0)
	for scan, arrivalMs := int64(1), int64(0); scan <= oracleScanCount; scan += cmp.Or(stride, 1+random.Int64N(6)) {
		timeMs := scan * oracleStepMs
		if arrivalMs = max(arrivalMs, (timeMs+batchMs-1)/batchMs*batchMs+delayMs); random.IntN(25) == 0 {
			arrivalMs = max(arrivalMs, timeMs+random.Int64N(1+maxDelayMs))
		}
		if random.IntN(3) > 0 {
			value = schema.Value(random.IntN(10))
		}
		samples = append(samples, deliveredSample{inputSample{timeMs, channel, value, schema.Good}, arrivalMs})
		if random.IntN(40) == 0 {
			scan += random.Int64N(30)
		}
	}
	return samples
}

// oracleRun is a device with the inputs a, b and c, and oracleOutputs.
type oracleRun struct {
	*harness
	channels []schema.Channel
	inputs   [3][]deliveredSample
}

func newOracleRun(t *testing.T, random *rand.Rand, maxDelayMs int64) *oracleRun {
	r := &oracleRun{harness: newComputingHarness(t, "a")}
	for index, name := range []string{"a", "b", "c"} {
		r.inputs[index] = generateInput(random, index, maxDelayMs)
		r.channels = append(r.channels, schema.Channel{
			Name: name, Kind: schema.Int, Priority: schema.Priority(random.IntN(2)),
			Interval: []time.Duration{0, 0, time.Second, time.Minute}[random.IntN(4)],
		})
	}
	for index, output := range oracleOutputs {
		r.channels = append(r.channels, schema.Channel{
			Name: fmt.Sprint("c", index), Priority: schema.Priority(random.IntN(3)), Expression: output.expression,
		})
	}
	r.start(r.channels)
	return r
}

// pollUntil returns the longest time for which any output's oldest pending sample has waited.
func (r *oracleRun) pollUntil(end time.Duration) (maxWait time.Duration) {
	for deadline := r.sender.GetComputeDeadline(); deadline <= end; deadline = r.sender.GetComputeDeadline() {
		r.now = max(r.now, deadline)
		r.sender.Poll(r.now)
	}
	r.now = end
	for _, o := range r.sender.computed.outputs {
		for _, input := range o.inputs {
			if len(input.pending) > 0 {
				maxWait = max(maxWait, end-input.pending[0].arrivedAt)
			}
		}
	}
	return maxWait
}

// deliverInputs restarts the device, cleanly or by a crash, before one in restartPeriod samples. It returns the longest
// wait.
func (r *oracleRun) deliverInputs(random *rand.Rand, restartPeriod int) (maxWait time.Duration) {
	samples, start := slices.Concat(r.inputs[:]...), r.now
	slices.SortStableFunc(samples, func(a, b deliveredSample) int { return cmp.Compare(a.arrivalMs, b.arrivalMs) })
	for _, sample := range samples {
		maxWait = max(maxWait, r.pollUntil(start+time.Duration(sample.arrivalMs)*time.Millisecond))
		if random.IntN(restartPeriod) == 0 {
			if random.IntN(2) == 0 {
				r.sender.FlushComputed(r.now)
			}
			r.check(r.sender.spool.PrepareSync(r.now).Run())
			r.start(r.channels)
		}
		qualities, values := make([]schema.Quality, 3), make([]schema.Value, 3)
		qualities[sample.channel], values[sample.channel] = schema.Good, sample.value
		if err := r.sender.WriteAt(r.now, r.getWallMs(), epochMs+sample.timeMs, qualities, values); !errors.Is(err,
			ErrTimestampBackward) {
			r.check(err)
		}
	}
	r.pollUntil(r.now + time.Minute)
	return maxWait
}

// readResults returns the stored samples of the output at index, with the held ones in a dispute as Disputed.
func (r *oracleRun) readResults(index int) (results []inputSample) {
	current := r.sender.spool.Schema()
	reader, column := r.sender.spool.NewReader(current.Channels[3+index].Priority), current.LaneIndexes[3+index]
	for remaining := (rangeset.Range{End: r.sender.spool.EndIndex()}); remaining.Count() > 0; {
		var block schema.RowTable
		remaining.Start = expect.Must(reader.Read(remaining, 1000, &block)).End
		for row, timeMs := range block.Times {
			if qualities, values := block.Row(row); qualities[column] != schema.Absent {
				results = append(results, inputSample{timeMs - epochMs, index, values[column], qualities[column]})
			}
		}
	}
	for _, mark := range results {
		for position, result := range results {
			if mark.quality == schema.DisputeMark && result.quality == schema.Held && result.timeMs < mark.timeMs &&
				epochMs+result.timeMs >= mark.value.GetDisputeStartMs(epochMs+mark.timeMs) {
				results[position].quality = schema.Disputed
			}
		}
	}
	return results
}

// evaluateAt knows all samples, and nothing of their arrivals.
func (r *oracleRun) evaluateAt(index int, timeMs int64) float64 {
	var values [3]float64
	for channel, samples := range r.inputs {
		count := sort.Search(len(samples), func(index int) bool { return samples[index].timeMs > timeMs })
		values[channel] = float64(samples[count-1].value)
	}
	return oracleOutputs[index].evaluate(values[0], values[1], values[2])
}

// checkResults fails on each good or undisputed held result that differs from the oracle's, and counts the qualities.
func (r *oracleRun) checkResults(t *testing.T, seed uint64, counts map[schema.Quality]int) {
	for index := range oracleOutputs {
		for _, result := range r.readResults(index) {
			counts[result.quality]++
			expected := r.evaluateAt(index, result.timeMs)
			if result.quality.IsGood() && result.value.Float() != expected {
				t.Fatalf("seed %d: c%d at %d ms is %v %v, expected %v", seed, index, result.timeMs, result.quality,
					result.value.Float(), expected)
			}
		}
	}
}

func TestNoResultContradictsTheOracleUnderDelaysAndRestarts(t *testing.T) {
	counts := map[schema.Quality]int{}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 1))
		r := newOracleRun(t, random, []int64{600, 3000, 12_000}[seed%3])
		maxWait := r.deliverInputs(random, []int{1 << 30, 60}[seed%2])
		if r.checkResults(t, seed, counts); maxWait > 3*10*time.Second {
			t.Fatalf("seed %d: a sample has waited for %v, which exceeds one lag limit per input", seed, maxWait)
		}
	}
	t.Log(counts)
	expect.Equal(t, "whether disputes occur", counts[schema.Disputed] > 0, true)
}

func TestEachScanHasAnUndisputedResultIfNoInputIsLate(t *testing.T) {
	counts := map[schema.Quality]int{}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		r := newOracleRun(t, random, splitScanTimeout.Milliseconds()-1)
		r.deliverInputs(random, 1<<30)
		r.checkResults(t, seed, counts)
		results := r.readResults(1)
		for _, sample := range slices.Concat(r.inputs[:]...) {
			if !slices.ContainsFunc(results, func(result inputSample) bool { return result.timeMs == sample.timeMs }) {
				t.Fatalf("seed %d: c1 has no result at %d ms", seed, sample.timeMs)
			}
		}
	}
	t.Log(counts)
	expect.Equal(t, "the number of disputes", counts[schema.DisputeMark], 0)
}
