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
	"twinsync.example/twinsync/internal/schema"
)

// journal/decisions/decimated-forecasts.md has the values that were tried.
const (
	// forecastBudget is the number of weights times scans that a forecaster learns from at an effort of 1. More than
	// maxForecastPassCount passes over the same scans gain little.
	forecastBudget, maxForecastPassCount = 6e9, 6
	minForecastScanCount                 = 2048
	// The learning rate falls from forecastRate to 0.
	forecastRate = 0.005
	// firstScanShare of the episodes start as a segment does, and the others after scans at the full rate.
	firstScanShare, maxForecastEpisodeLength = 0.5, 12
	// The intervals lie within these shares of the lag limit. A scan keeps the previous one's with keptIntervalShare.
	minIntervalShare, maxIntervalShare, keptIntervalShare = 0.2, 0.95, 0.6
)

// episode is a simulated lane that is decimated.
type episode struct {
	*series
	state *trained.State
	// scan is the last one that was coded, or -1 if the next is a segment's first at nextScan.
	scan, nextScan, length int
	intervalMs             int64
}

// forecasterTrainer trains the expert of decimated frames. It codes one scan of each of batchSize episodes as a device
// would, and then takes a step of gradient descent on their code length.
type forecasterTrainer struct {
	*trained.Expert
	lane       *laneTrainer
	windows    []window
	quantizers []residual.Quantizer
	random     *rand.Rand
	limitMs    float64
	// maxActivity is that of windows.
	maxActivity float64

	frame trained.Frame
	coder entropy.Coder
	data  []byte
	forecastGradients
}

// newForecasterTrainer returns nil if the data or the effort is too small for a forecaster to be worth its download.
func newForecasterTrainer(l *laneTrainer) *forecasterTrainer {
	t := &forecasterTrainer{
		Expert: &trained.Expert{Level: l.topLevel, IsDecimated: true, Residuals: residual.NewModel()},
		lane:   l, windows: l.listWindows(l.series, shortWindowScanCount, 0), random: rand.New(rand.NewPCG(1, 3)),
		limitMs: float64(schema.DefaultLagLimits()[l.channels[0].Priority].Milliseconds()),
	}
	if t.getScanCount() < minForecastScanCount {
		return nil
	}
	t.quantizers = l.initializeSteps(t.Expert)
	for _, w := range t.windows {
		t.maxActivity = max(t.maxActivity, w.activity)
	}
	return t
}

// getScanCount returns the number of scans to learn from.
func (t *forecasterTrainer) getScanCount() int {
	budget := forecastBudget * min(t.lane.effort, math.Sqrt(t.lane.effort))
	return min(int(budget)/t.lane.model.GetForecastWeightCount(),
		maxForecastPassCount*len(t.windows)*shortWindowScanCount)
}

func (t *forecasterTrainer) drawIntervalMs() int64 {
	share := minIntervalShare + (maxIntervalShare-minIntervalShare)*t.random.Float64()
	if t.lane.isHigh() {
		share *= 0.7 // The way to shore takes the rest.
	}
	return int64(share * t.limitMs)
}

// drawScan prefers active weather, in which lanes are decimated.
func (t *forecasterTrainer) drawScan() (*series, int) {
	for {
		w := t.windows[t.random.IntN(len(t.windows))]
		if t.random.Float64()*t.maxActivity <= w.activity+t.maxActivity/8 {
			return w.series, w.start + t.random.IntN(w.end-w.start)
		}
	}
}

// findLaterScan returns the first scan from intervalMs after scan on, which can be len(s.times).
func (s *series) findLaterScan(scan int, intervalMs int64) int {
	offset, _ := slices.BinarySearch(s.times[scan+1:], s.times[scan]+intervalMs)
	return scan + 1 + offset
}

// measureChannels sets the sizes that normalize the inputs, and codes the channels first that change by the most steps.
func (t *forecasterTrainer) measureChannels() {
	const drawCount = 4096
	m := t.lane.model
	f := &trained.Forecaster{
		Spreads: make([]float32, m.ChannelCount), Changes: make([]float32, m.ChannelCount),
		Weights: make([]float32, m.GetForecastWeightCount()),
	}
	for range drawCount {
		s, scan := t.drawScan()
		intervalMs := t.drawIntervalMs()
		later := min(s.findLaterScan(scan, intervalMs), len(s.times)-1)
		f.IntervalMs += float32(intervalMs) / drawCount
		for channel := range m.ChannelCount {
			level := s.levels[scan*m.Width+channel]
			f.Spreads[channel] += numeric.GetAbsolute(level) / drawCount
			f.Changes[channel] += numeric.GetAbsolute(s.levels[later*m.Width+channel]-level) / drawCount
		}
	}
	for channel, step := range t.Steps {
		f.Spreads[channel] = min(1.5*f.Spreads[channel]+step/2+1, trained.MaxWeight)
		f.Changes[channel] = min(1.5*f.Changes[channel]+step/2+1, trained.MaxWeight)
		t.Order = append(t.Order, uint8(channel))
	}
	slices.SortStableFunc(t.Order, func(a, b uint8) int {
		return cmp.Compare(f.Changes[b]/t.Steps[b], f.Changes[a]/t.Steps[a])
	})
	t.Forecaster = f
}

func (t *forecasterTrainer) train(ctx context.Context) error {
	m := t.lane.model
	t.measureChannels()
	t.forecastGradients = newForecastGradients(m.Layout, t.Forecaster, t.random)
	t.frame.Samples = residual.Samples{
		ScanCount: 1, Quantizers: t.quantizers,
		Readings: make([]float64, m.ChannelCount), Values: make([]float64, m.ChannelCount),
	}
	t.frame.IntervalsMs, t.frame.ForecastObserver = make([]int64, 1), &t.forecastGradients
	var episodes [batchSize]episode
	stepCount := t.getScanCount() / batchSize
	for step := range stepCount {
		if err := throttle.Wait(ctx); err != nil {
			return err
		}
		for slot := range episodes {
			t.codeNextScan(&episodes[slot])
			t.propagateScan(slot)
		}
		progress := float64(step) / float64(stepCount)
		t.takeStep(float32(forecastRate * min(0.1+progress*20, 1-progress)))
		if progress < 0.25 {
			t.measureMagnitudes(t.Magnitudes)
		}
	}
	*t = forecasterTrainer{Expert: t.Expert}
	return nil
}

// startEpisode leaves e with a nextScan.
func (t *forecasterTrainer) startEpisode(e *episode) {
	m := t.lane.model
	e.state, e.intervalMs, e.length = trained.NewState(m.ChannelCount), t.drawIntervalMs(), 0
	e.series, e.scan = t.drawScan()
	e.nextScan = e.findLaterScan(e.scan, e.intervalMs)
	if e.nextScan == len(e.times) || t.random.Float64() < firstScanShare {
		e.scan, e.nextScan = -1, e.scan
	}
	for channel, quantizer := range t.quantizers {
		estimate := m.Centers[channel]
		if e.scan >= 0 {
			estimate += float64(e.levels[e.scan*m.Width+channel])*quantizer.Unit +
				(t.random.Float64()-0.5)*quantizer.Step
		}
		e.state.Resume(channel, estimate, 0, 0, func(int) float32 { return 0 })
	}
	e.state.SetExpert(t.Expert, true)
}

// codeNextScan codes each channel's newest reading since the previous scan of e.
func (t *forecasterTrainer) codeNextScan(e *episode) {
	m, f := t.lane.model, &t.frame
	if e.series == nil || e.nextScan == len(e.times) || e.length == maxForecastEpisodeLength {
		t.startEpisode(e)
	}
	for channel := range f.Readings {
		f.Readings[channel] = math.NaN()
		for scan := e.nextScan; scan > e.scan && math.IsNaN(f.Readings[channel]); scan-- {
			f.Readings[channel] = e.readings[scan*m.ChannelCount+channel]
		}
	}
	if f.IntervalsMs[0] = 0; e.scan >= 0 {
		f.IntervalsMs[0] = e.times[e.nextScan] - e.times[e.scan]
	}
	e.state.SetExpert(t.Expert, false)
	t.coder.StartEncoding(t.data[:0])
	e.state.Code(&t.coder, m, t.Expert, f)
	t.data, t.Residuals = t.coder.FinishEncoding(), e.state.GetResiduals()
	if t.random.Float64() > keptIntervalShare {
		e.intervalMs = t.drawIntervalMs()
	}
	e.scan, e.nextScan, e.length = e.nextScan, e.findLaterScan(e.nextScan, e.intervalMs), e.length+1
}
