package train

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

const (
	// maxEpisodeScanCount limits how long the closed loop stays with one device.
	maxEpisodeScanCount = 256
	// gainPriorCount is the number of innovations of one step that a gain's previous value is worth.
	gainPriorCount = 4
	// The gains remember memoryGrowth of the batches so far.
	memoryGrowth = 0.4
	// sampleBudget is the number of samples that an expert codes at an effort of 1. More than maxPassCount
	// passes over the same rows would only learn their noise.
	sampleBudget, maxPassCount = 480_000, 4
	// An episode is unstable if its residuals exceed those of the hold predictor, each at least minHoldSteps,
	// by maxResidualRatio. The gains then shrink by unstableShare.
	minHoldSteps, maxResidualRatio, unstableShare = 0.2, 2, 0.05
	// overlap is that of a widened expert, and pathCount its look-ahead during training.
	overlap, pathCount = 0.375, 32
)

// expertTrainer trains one expert in closed loop.
type expertTrainer struct {
	*trained.Expert
	lane       *laneTrainer
	regime     *regime
	quantizers []residual.Quantizer
	random     *rand.Rand
	// episodes holds the rest of the current pass over the regime.
	episodes []window

	state   *trained.State
	planner trained.Planner
	frame   trained.Frame
	coder   entropy.Coder
	data    []byte

	// series and firstScan locate frame. truth is the filter that would have no error in the current
	// scan, and innovations holds the true innovations from firstScan on.
	series                      *series
	firstScan                   int
	truth, scratch, innovations []float32
	// errorSums holds, for each channel, the weighted sum of its innovations times the filter's errors
	// since the last update of the gains. energies holds the decaying sum of their squares.
	errorSums, energies []float32
	network             networkTrainer
}

func newExpertTrainer(l *laneTrainer, r *regime, dynamics *trained.Dynamics, level uint8) *expertTrainer {
	m := l.model
	t := &expertTrainer{
		Expert: &trained.Expert{Dynamics: dynamics, Level: level, Residuals: residual.NewModel()},
		lane:   l, regime: r, random: rand.New(rand.NewPCG(uint64(len(m.Experts)), 2)),
	}
	if level > 0 && !l.isHigh() {
		t.Overlap = overlap
	}
	t.Gains = make([]float32, m.ChannelCount*m.GetFilterLength())
	t.quantizers = l.initializeSteps(t.Expert)
	t.shrinkGains(1)
	return t
}

// initializeSteps sets the Steps and Magnitudes of e, and returns the quantizers of its level.
func (l *laneTrainer) initializeSteps(e *trained.Expert) (quantizers []residual.Quantizer) {
	for channel, column := range l.bounds.Columns {
		quantizer := l.bounds.Quantizers[channel].WithBound(l.channels[column].BoundAt(e.Level))
		quantizers, e.Steps = append(quantizers, quantizer), append(e.Steps, max(quantizer.StepInUnits, 1))
		e.Magnitudes = append(e.Magnitudes, 0.1)
	}
	return quantizers
}

// shrinkGains moves the gains by share towards those with which a correction changes only its own
// channel's newest value. The quantizer then bounds every error, so the loop is stable.
func (t *expertTrainer) shrinkGains(share float32) {
	m := t.lane.model
	numeric.SubtractScaled(t.Gains, t.Gains, share)
	for channel := range m.ChannelCount {
		for row := range trained.ChangeRow + 1 {
			t.Gains[channel*m.GetFilterLength()+row*m.Width+channel] += share
		}
	}
	t.ResetResponses()
}

// train alternates between coding, during which the gains adapt, and fitting the network to what was coded.
func (t *expertTrainer) train(ctx context.Context) error {
	m := t.lane.model
	t.state = trained.NewState(m.ChannelCount)
	t.truth, t.scratch = make([]float32, m.GetFilterLength()), make([]float32, m.GetFilterLength())
	t.orderChannels()
	t.errorSums, t.energies = make([]float32, len(t.Gains)), make([]float32, m.ChannelCount)
	t.network = newNetworkTrainer(m, t.Expert, t.random)
	available := 0
	for _, w := range t.regime.windows {
		available += w.end - w.start
	}
	scanCount := min(sampleBudget*t.lane.effort/float64(max(m.Width, 24)), float64(available*maxPassCount))
	roundCount := int(max(8, scanCount/8192))
	batchScanCount := int(scanCount) / (roundCount * 4)
	t.network.reserveRecords(4 * (batchScanCount + maxEpisodeScanCount))
	for round := range roundCount {
		progress := float64(round) / float64(roundCount-1)
		for batch := range 4 {
			if err := throttle.Wait(ctx); err != nil {
				return err
			}
			if round == 0 && batch == 3 {
				t.network.discardRecords()
			}
			for count := 0; count <= batchScanCount; {
				count += t.learnEpisode()
			}
			t.updateGains(1 - float32(1/(1+memoryGrowth*float64(4*round+batch))))
		}
		t.network.fit(progress)
	}
	*t = expertTrainer{Expert: t.Expert}
	return nil
}

// orderChannels always takes next the channel that the earlier ones leave least certain, in steps.
// A finely quantized channel then makes a coarse one that it determines free, instead of paying for both.
func (t *expertTrainer) orderChannels() {
	m, windows := t.lane.model, t.regime.windows
	covariance, innovations := make([]float32, m.ChannelCount*m.Width), make([]float32, m.Width)
	var scanCount float32
	for index := 0; index < len(windows); index += 1 + len(windows)/64 {
		for scan := windows[index].start; scan < windows[index].end; scan += 2 {
			t.lane.setInnovations(innovations, t.scratch, t.Dynamics, windows[index].series, scan)
			for channel, step := range t.Steps {
				innovations[channel] /= step
			}
			for channel := range t.Steps {
				numeric.AddScaled(m.GetRow(covariance, channel), innovations, innovations[channel])
			}
			scanCount++
		}
	}
	var rest []uint8
	for channel := range m.ChannelCount {
		rest = append(rest, uint8(channel))
	}
	for len(rest) > 0 {
		next := slices.MaxFunc(rest, func(a, b uint8) int {
			return cmp.Compare(m.GetRow(covariance, int(a))[a], m.GetRow(covariance, int(b))[b])
		})
		t.Order = append(t.Order, next)
		rest = slices.DeleteFunc(rest, func(channel uint8) bool { return channel == next })
		pivot := m.GetRow(covariance, int(next))
		for _, channel := range rest {
			// A quantizer's error has the variance 1/12.
			numeric.SubtractScaled(m.GetRow(covariance, int(channel)), pivot, pivot[channel]/(pivot[next]+scanCount/12))
		}
	}
}

// takeEpisode returns consecutive windows of the regime.
func (t *expertTrainer) takeEpisode() window {
	if len(t.episodes) == 0 {
		for _, w := range t.regime.windows {
			last := len(t.episodes) - 1
			if last >= 0 && t.episodes[last].series == w.series && t.episodes[last].end == w.start &&
				w.end-t.episodes[last].start <= maxEpisodeScanCount {
				t.episodes[last].end = w.end
			} else {
				t.episodes = append(t.episodes, w)
			}
		}
		t.random.Shuffle(len(t.episodes), func(a, b int) {
			t.episodes[a], t.episodes[b] = t.episodes[b], t.episodes[a]
		})
	}
	episode := t.episodes[0]
	t.episodes = t.episodes[1:]
	return episode
}

// learnEpisode codes one episode, and returns its number of scans. Gains that suit rare corrections can
// be unstable when all channels need them at once. The errors of such an episode would ruin the gains.
func (t *expertTrainer) learnEpisode() int {
	m, episode := t.lane.model, t.takeEpisode()
	errorSums, energies := slices.Clone(t.errorSums), slices.Clone(t.energies)
	inputCount, sampleCount := len(t.network.inputs), len(t.network.samples)
	t.codeEpisode(episode)
	// Holding each value would need residuals of about holdSteps.
	var steps, holdSteps float32
	for _, sample := range t.network.samples[sampleCount:] {
		steps += sample.magnitude
	}
	for scan := episode.start; scan < episode.end; scan++ {
		for channel, step := range t.Steps {
			holdSteps += numeric.GetAbsolute(episode.changes[scan*m.Width+channel])/step + minHoldSteps
		}
	}
	if steps <= maxResidualRatio*holdSteps {
		t.Residuals = t.state.GetResiduals()
	} else {
		t.errorSums, t.energies = errorSums, energies
		t.network.inputs, t.network.samples = t.network.inputs[:inputCount], t.network.samples[:sampleCount]
		t.shrinkGains(unstableShare)
	}
	return episode.end - episode.start
}

// codeEpisode codes episode in frames as long as a busy link's.
func (t *expertTrainer) codeEpisode(episode window) {
	m := t.lane.model
	t.series = episode.series
	for channel, quantizer := range t.quantizers {
		last := (episode.start-1)*m.Width + channel
		estimate := m.Centers[channel] + float64(episode.levels[last])*quantizer.Unit
		t.state.Resume(channel, estimate, episode.deviations[last], t.Magnitudes[channel], func(lag int) float32 {
			return episode.changes[max(last-lag*m.Width, channel)]
		})
	}
	t.state.SetExpert(t.Expert, false)
	frameScanCount, f := 64, &t.frame
	if t.lane.isHigh() {
		frameScanCount = 8
	}
	for t.firstScan = episode.start; t.firstScan < episode.end; t.firstScan += frameScanCount {
		scanCount := min(frameScanCount, episode.end-t.firstScan)
		f.Samples = residual.Samples{
			ScanCount: scanCount, Quantizers: t.quantizers, Values: numeric.Resize(f.Values, scanCount*m.ChannelCount),
			Readings: episode.readings[t.firstScan*m.ChannelCount:][:scanCount*m.ChannelCount],
		}
		if t.HasReference() {
			f.Reference = episode.reference[t.firstScan*len(m.ReferenceCenters):]
		}
		f.Observer = t
		t.innovations = numeric.Resize(t.innovations, (scanCount+trained.DriveRowCount)*m.Width)
		for row := range scanCount + trained.DriveRowCount {
			t.lane.setInnovations(m.GetRow(t.innovations, row), t.scratch, t.Dynamics, t.series, t.firstScan+row)
		}
		t.state.FindJumps(f)
		t.planner.Plan(t.state, m, t.Expert, f, pathCount)
		t.coder.StartEncoding(t.data[:0])
		t.state.Code(&t.coder, m, t.Expert, f)
		t.data = t.coder.FinishEncoding()
	}
}

// ObserveRow implements trained.Observer.
func (t *expertTrainer) ObserveRow(scan int, inputs []float32) {
	m := t.lane.model
	t.lane.setFilter(t.truth, t.series, t.firstScan+scan)
	copy(t.truth[m.GetInputCount():], t.innovations[(scan+1)*m.Width:])
	if t.Overlap == 0 {
		clear(t.truth[m.GetInputCount():])
	}
	for channel, reading := range t.frame.Readings[scan*m.ChannelCount:][:m.ChannelCount] {
		offset := t.state.GetOffset(channel, reading, t.quantizers[channel].Unit)
		if !(math.Abs(offset) <= residual.MaxChange) {
			offset = float64(t.state.Filter[channel])
		}
		t.truth[channel] = float32(offset)
	}
	// The filter's older rows hold what it has made of jumps and gaps, which no correction should be blamed for.
	for index, number := range t.state.Filter[:m.GetInputCount()] {
		if channel := index % m.Width; index >= m.Width && channel < m.ChannelCount {
			limit := 4 * (t.Steps[channel]*(1+t.Magnitudes[channel]) +
				numeric.GetAbsolute(t.truth[channel]-t.state.Filter[channel]))
			if numeric.GetAbsolute(t.truth[index]-number) > limit {
				t.truth[index] = number
			}
		}
	}
	t.network.addRow(inputs)
}

// ObserveSample implements trained.Observer. The best gain leaves the filter's errors uncorrelated with the innovation.
func (t *expertTrainer) ObserveSample(channel int, coded int64, innovation, expectedMagnitude float32) {
	step := t.Steps[channel]
	magnitude := float32(numeric.GetMagnitude(coded))
	t.network.addSample(channel, sampleRecord{true, innovation / step, magnitude})
	if innovation == 0 {
		return
	}
	steps := innovation / step
	weight := 1 / (1 + 2*expectedMagnitude*expectedMagnitude + steps*steps/8)
	sums := t.errorSums[channel*len(t.truth):][:len(t.truth)]
	numeric.AddScaled(sums, t.truth, weight*innovation)
	numeric.AddScaled(sums, t.state.Filter, -weight*innovation)
	t.energies[channel] += weight * innovation * innovation
}

// updateGains takes a step of recursive least squares, after which the innovations so far count with memory.
func (t *expertTrainer) updateGains(memory float32) {
	for channel, step := range t.Steps {
		gains := t.Gains[channel*len(t.truth):][:len(t.truth)]
		numeric.AddScaled(gains, t.errorSums[channel*len(t.truth):], 1/(t.energies[channel]+gainPriorCount*step*step))
		t.energies[channel] *= memory
	}
	numeric.Limit(t.Gains, trained.MaxWeight/2)
	clear(t.errorSums)
	t.ResetResponses()
}
