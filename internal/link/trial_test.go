package link_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const (
	trialFlowCount = 80
	trialWarmUp    = 10 * time.Second
	trialStep      = 20 * time.Second
	// maxTrialHighRate, in bytes per second, is what 600 turbines take in a storm with a frame per row.
	maxTrialHighRate = 50_000
	// settleTime follows each change of the link. Staleness within it is counted apart.
	settleTime = 3 * time.Second
)

// trial is a link whose conditions change every trialStep, under a source that follows the estimate.
type trial struct {
	seed uint64
	// conditions[0] is the configured link.
	conditions []linkemu.Conditions
	// load is the source's demand as a share of the configured rate.
	load float64
}

// trialResult holds shares of the time after the warm-up, unless a field says otherwise.
type trialResult struct {
	// restricted is where the estimate was below the demand although the link's rate was the configured one.
	restricted float64
	// stale is where a High flow lagged by 2 s or more, and lateStale the part of it after settleTime.
	stale, lateStale float64
	// goodput is the delivered payload as a share of the demand or the link's rate, whichever was less.
	goodput float64
	// detectionTimes and recoveryTimes run from a step of the rate until the estimate fits it.
	detectionTimes, recoveryTimes []time.Duration
}

// trialRun holds a Sender whose flows write their time, as a device's frames do.
type trialRun struct {
	now       time.Duration
	sender    *send.Sender
	shore     *linksim.Shore
	flows     [2][trialFlowCount]*send.Flow
	dueTimes  [2][trialFlowCount]time.Duration
	asOfTimes [trialFlowCount]time.Duration
	// deliveredBytes counts payloads and their ChunkOverhead.
	deliveredBytes int
}

func (r *trialRun) SetReplicaConnected(index int, isConnected bool) {
	r.sender.SetPathConnected(index, isConnected)
}

func (r *trialRun) HandleDatagram(now time.Duration, index int, datagram []byte) error {
	return r.sender.HandleDatagram(now, index, datagram)
}

func newTrialRun(t testing.TB, conditions linkemu.Conditions, seed uint64) *trialRun {
	options := send.SenderOptions{RateKbps: int(conditions.RateKbps), LagLimits: schema.DefaultLagLimits()}
	r := &trialRun{sender: send.NewSender(options)}
	r.shore = linksim.NewShore(conditions, seed, func(message protocol.Message) {
		r.deliveredBytes += len(message.Payload) + send.ChunkOverhead
		if index := message.Segment.Number; index < trialFlowCount {
			r.asOfTimes[index] = time.Duration(binary.LittleEndian.Uint16(message.Payload)) * link.PollInterval
		}
	})
	r.shore.AddGateway(r)
	for lane, class := range []link.Class{link.High, link.Normal} {
		for index := range trialFlowCount {
			segment := protocol.SegmentID{Device: "d", Number: uint32(lane*trialFlowCount + index)}
			flow, err := r.sender.OpenFlow(0, class, segment, 0, ignoringHandler{})
			if err != nil {
				t.Fatal(err)
			}
			r.flows[lane][index] = flow
		}
	}
	return r
}

// step advances by link.PollInterval. Like the gateway, it fits its demand, in bytes per second, to the
// estimate, spends what is left on copies, and writes only while little waits, High first.
func (r *trialRun) step(t testing.TB, demand float64) {
	if err := r.shore.Step(r.now); err != nil {
		t.Fatal(err)
	}
	r.sender.SetDeviceCount(r.now, 1)
	available := r.sender.GetPayloadRate()
	rate := min(demand, 0.97*available)
	interval := min(max(2*time.Second-r.sender.GetRepairTime(), 300*time.Millisecond), 800*time.Millisecond)
	highRate := min(rate/2, maxTrialHighRate)
	laneRates := [2]float64{highRate, rate - highRate}
	copyCount := min(int((0.8*available-rate)/highRate), 2)
	r.sender.SetPolicy(send.Policy{
		CopyCount: max(copyCount, 0), BatchDelay: 30 * time.Millisecond, FrameInterval: interval,
	})
	maxBacklog := max(2*r.sender.GetPacketSize(), int(available/20))
	backlog := 0
	for lane, class := range []link.Class{link.High, link.Normal} {
		backlog += r.sender.GetBacklog(r.now, class)
		for r.sender.IsUp(r.now) && backlog < maxBacklog {
			dueTimes := r.dueTimes[lane][:]
			index := slices.Index(dueTimes, slices.Min(dueTimes))
			if dueTimes[index] > r.now {
				break
			}
			payload := make([]byte, max(int(laneRates[lane]*interval.Seconds()/trialFlowCount)-send.ChunkOverhead, 2))
			binary.LittleEndian.PutUint16(payload, uint16(r.now/link.PollInterval))
			if err := r.flows[lane][index].Write(r.now, payload); err != nil {
				t.Fatal(err)
			}
			backlog += len(payload) + send.ChunkOverhead
			// Due times stay spread out, and a frame that is late does not make the next one early.
			dueTimes[index] = max(slices.Max(dueTimes)+interval/trialFlowCount, r.now+interval/2)
		}
	}
	r.sender.Poll(r.now, func(path int, packet []byte) { r.shore.Send(r.now, 0, path, packet) })
	r.now += link.PollInterval
}

func (s trial) run(t testing.TB) (result trialResult) {
	const bytesPerKilobit = 125
	r := newTrialRun(t, s.conditions[0], s.seed)
	demand := s.load * s.conditions[0].RateKbps * bytesPerKilobit
	for r.now < trialWarmUp {
		r.step(t, demand)
	}
	r.deliveredBytes = 0
	weight := link.PollInterval.Seconds() / trialStep.Seconds() / float64(len(s.conditions)-1)
	var possibleBytes float64
	for index, conditions := range s.conditions[1:] {
		r.shore.SetConditions(r.now, conditions)
		rate, previousRate := conditions.RateKbps*bytesPerKilobit, s.conditions[index].RateKbps*bytesPerKilobit
		possibleBytes += min(rate, demand) * trialStep.Seconds()
		fitTime := trialStep
		for start := r.now; r.now < start+trialStep; {
			r.step(t, demand)
			estimate := r.sender.GetCapacity()
			if rate < previousRate && estimate <= 1.05*rate || rate > previousRate && estimate >= 0.9*rate {
				fitTime = min(fitTime, r.now-start)
			}
			if conditions.RateKbps == s.conditions[0].RateKbps && rate == previousRate &&
				estimate < min(demand/0.9, 0.95*rate) {
				result.restricted += weight
			}
			for _, asOf := range r.asOfTimes {
				if r.now-asOf >= 2*time.Second {
					result.stale += weight / trialFlowCount
					if r.now-start > settleTime {
						result.lateStale += weight / trialFlowCount
					}
				}
			}
		}
		if rate < min(previousRate, demand) {
			result.detectionTimes = append(result.detectionTimes, fitTime)
		} else if rate > previousRate {
			result.recoveryTimes = append(result.recoveryTimes, fitTime)
		}
	}
	result.goodput = float64(r.deliveredBytes) / possibleBytes
	return result
}

// trialKinds lists what each kind of trial does to the link in its second and third step. A kind that
// starts with "fade" also lowers the rate twice. Every trial ends with the link as it began.
var trialKinds = []struct {
	name    string
	disturb func(random *rand.Rand, conditions *linkemu.Conditions)
}{
	{"steady", func(*rand.Rand, *linkemu.Conditions) {}},
	{"jitter", func(r *rand.Rand, c *linkemu.Conditions) { c.JitterMs = drawLogUniform(r, 50, 300) }},
	{"delay-step", func(r *rand.Rand, c *linkemu.Conditions) { c.DelayMs += drawLogUniform(r, 30, 300) }},
	{"loss-step", func(r *rand.Rand, c *linkemu.Conditions) { c.LossPercent = drawLogUniform(r, 3, 20) }},
	{"loss-bursts", func(r *rand.Rand, c *linkemu.Conditions) {
		c.LossPercent, c.LossBurst = drawLogUniform(r, 2, 10), drawLogUniform(r, 2, 12)
	}},
	{"fade", func(*rand.Rand, *linkemu.Conditions) {}},
	{"fade-deep-queue", func(r *rand.Rand, c *linkemu.Conditions) { c.QueueMs = drawLogUniform(r, 800, 3000) }},
	{"fade-shallow-queue", func(r *rand.Rand, c *linkemu.Conditions) { c.QueueMs = drawLogUniform(r, 20, 200) }},
	{"fade-jitter", func(r *rand.Rand, c *linkemu.Conditions) { c.JitterMs = drawLogUniform(r, 50, 300) }},
	{"fade-loss-bursts", func(r *rand.Rand, c *linkemu.Conditions) {
		c.LossPercent, c.LossBurst = drawLogUniform(r, 2, 8), drawLogUniform(r, 1, 6)
	}},
	{"fade-delay-step", func(r *rand.Rand, c *linkemu.Conditions) { c.DelayMs += drawLogUniform(r, 30, 300) }},
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return math.Round(low * math.Pow(high/low, random.Float64()))
}

func drawTrial(kindIndex int, seed uint64) trial {
	random, kind := rand.New(rand.NewPCG(seed, uint64(kindIndex))), trialKinds[kindIndex]
	isFade := len(kind.name) >= 4 && kind.name[:4] == "fade"
	base := linkemu.Conditions{
		RateKbps: drawLogUniform(random, 100, 4000), DelayMs: 300,
		JitterMs: float64(10 * random.IntN(3)), LossPercent: []float64{0.2, 1, 1, 2}[random.IntN(4)],
	}
	load := []float64{0.15, 0.4, 0.7, 1.5}[random.IntN(4)]
	if isFade {
		base.RateKbps = drawLogUniform(random, 400, 4000)
	}
	first, second := base, base
	kind.disturb(random, &first)
	kind.disturb(random, &second)
	if isFade {
		first.RateKbps = drawLogUniform(random, 130, 0.9*base.RateKbps)
		second.RateKbps = drawLogUniform(random, 100, 0.9*first.RateKbps)
	}
	return trial{seed: seed, conditions: []linkemu.Conditions{base, first, second, base}, load: load}
}

var (
	firstTrialSeed = flag.Uint64("trial-seed", 1, "first seed of BenchmarkTrials")
	trialCount     = flag.Int("trial-count", 100, "trials of each kind in BenchmarkTrials")
)

// BenchmarkTrials judges capacity estimation and repair on drawn links. With -v it lists each trial.
func BenchmarkTrials(b *testing.B) {
	for kindIndex, kind := range trialKinds {
		b.Run(kind.name, func(b *testing.B) {
			var sum trialResult
			var restrictedCount float64
			for index := range uint64(*trialCount) {
				s := drawTrial(kindIndex, *firstTrialSeed+index)
				result := s.run(b)
				if testing.Verbose() {
					fmt.Printf("seed %d: %+v load %v %v\n", s.seed, result, s.load, s.conditions[:3])
				}
				sum.stale, sum.lateStale = sum.stale+result.stale, sum.lateStale+result.lateStale
				sum.goodput += result.goodput
				sum.detectionTimes = append(sum.detectionTimes, result.detectionTimes...)
				sum.recoveryTimes = append(sum.recoveryTimes, result.recoveryTimes...)
				restrictedCount += math.Ceil(result.restricted)
			}
			count := float64(*trialCount)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(100*restrictedCount/count, "false-fade-%")
			b.ReportMetric(100*sum.stale/count, "stale-%")
			b.ReportMetric(100*sum.lateStale/count, "late-stale-%")
			b.ReportMetric(100*sum.goodput/count, "goodput-%")
			reportQuantiles(b, "detect", sum.detectionTimes)
			reportQuantiles(b, "recover", sum.recoveryTimes)
		})
	}
}

func reportQuantiles(b *testing.B, name string, times []time.Duration) {
	if len(times) > 0 {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds(), name+"-p50-s")
		b.ReportMetric(times[len(times)*9/10].Seconds(), name+"-p90-s")
	}
}
