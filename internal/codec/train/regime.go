package train

import (
	"cmp"
	"context"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

const (
	// minScansPerInput is the amount of data that a regime needs.
	minScansPerInput   = 20
	maxHighRegimeCount = 12
	// A regime with more than rareRegimeWindowCount windows is kept, however small its share of the rows.
	rareRegimeWindowCount = 48
	// reassignmentCount is the number of times that regimes are fitted and then exchange windows.
	reassignmentCount = 3
)

// regime is a kind of weather: windows that one vector autoregression describes.
type regime struct {
	// windows is in the order of the series.
	windows []window
	// dynamics holds the fit without the reference lane, and then that with it, if there is one.
	dynamics []*trained.Dynamics
}

func (r *regime) getActivity() (mean float64) {
	for _, w := range r.windows {
		mean += w.activity / float64(len(r.windows))
	}
	return mean
}

// fitRegimes sets l.regimes, in the order of their activity.
func (l *laneTrainer) fitRegimes(ctx context.Context) error {
	if len(l.series) == 0 {
		return nil
	}
	windows := l.listWindows(l.series, windowScanCount, l.model.ChangeRowCount)
	if len(windows) == 0 {
		*l.model = trained.Lane{}
		return nil
	}
	windows = selectWindows(windows, GetScanBudget(l.effort)/windowScanCount)
	usesLevel := l.listUsefulLevels(windows)
	// High lanes are not widened, so they gain most from regimes, and a narrow one's are small.
	maxRegimeCount := 2
	if l.isHigh() {
		maxRegimeCount = min(max(2*trained.MaxChannelCount/l.model.Width, 2), maxHighRegimeCount)
	}
	regimeCount := len(windows) * windowScanCount / (minScansPerInput * l.model.GetInputCount())
	l.regimes = splitByActivity(windows, min(max(regimeCount, 1), maxRegimeCount))
	for count := 0; count < reassignmentCount && len(l.regimes) > 1; count++ {
		if err := l.fitAllDynamics(ctx, usesLevel); err != nil {
			return err
		}
		l.reassignWindows(windows)
	}
	if err := cmp.Or(l.removeNoise(ctx), l.fitAllDynamics(ctx, usesLevel)); err != nil {
		return err
	}
	slices.SortFunc(l.regimes, func(a, b *regime) int { return cmp.Compare(a.getActivity(), b.getActivity()) })
	return nil
}

func (l *laneTrainer) fitAllDynamics(ctx context.Context, usesLevel []bool) error {
	for _, r := range l.regimes {
		if err := l.fitDynamics(ctx, r, usesLevel); err != nil {
			return err
		}
	}
	return nil
}

// selectWindows keeps count windows in their order: half of them the most active, and the others evenly spaced.
func selectWindows(windows []window, count int) []window {
	if len(windows) <= count {
		return windows
	}
	byActivity := slices.SortedFunc(slices.Values(windows), func(a, b window) int {
		return cmp.Compare(b.activity, a.activity)
	})
	var selected []window
	for index, w := range windows {
		// Neighbours stay together, so that closed-loop training has long episodes.
		if w.activity > byActivity[count/2].activity || index/16*(count/2)%(len(windows)-count/2) < count/2 {
			selected = append(selected, w)
		}
	}
	return selected
}

// listUsefulLevels leaves out the channels that hardly move, whose levels in other seasons the data
// says nothing about, and those whose jumps make the level a sawtooth.
func (l *laneTrainer) listUsefulLevels(windows []window) []bool {
	usesLevel, width := make([]bool, l.model.ChannelCount), l.model.Width
	for channel := range usesLevel {
		var movement, jumps, drift, scanCount float64
		for _, w := range windows {
			for cell := w.start*width + channel; cell < w.end*width; cell += width {
				movement += math.Abs(float64(w.changes[cell]))
				jumps += math.Abs(float64(w.levels[cell] - w.levels[cell-width] - w.changes[cell]))
				scanCount++
				drift += float64(w.changes[cell])
			}
		}
		usesLevel[channel] = movement > 0.02*scanCount && jumps+math.Abs(drift) < movement/2
	}
	return usesLevel
}

// splitByActivity clusters windows by k-means, in which an active window weighs more, as it does on the link.
func splitByActivity(windows []window, count int) []*regime {
	activities := make([]float64, len(windows))
	for index, w := range windows {
		activities[index] = w.activity
	}
	slices.Sort(activities)
	centers := make([]float64, count)
	low, high := activities[len(activities)/20], activities[len(activities)*19/20]
	for index := range centers {
		centers[index] = low + (high-low)*(float64(index)+0.5)/float64(count)
	}
	getDistance := func(w window, index int) float64 { return math.Abs(w.activity - centers[index]) }
	for range 8 {
		sums, weights := make([]float64, count), make([]float64, count)
		for _, w := range windows {
			index := findNearest(w, count, getDistance)
			sums[index], weights[index] = sums[index]+w.activity*w.activity, weights[index]+w.activity
		}
		for index, weight := range weights {
			if weight > 0 {
				centers[index] = sums[index] / weight
			}
		}
	}
	return assignWindows(windows, count, getDistance)
}

func findNearest(w window, count int, getDistance func(window, int) float64) (nearest int) {
	least := math.Inf(1)
	for index := range count {
		if distance := getDistance(w, index); distance < least {
			nearest, least = index, distance
		}
	}
	return nearest
}

// assignWindows returns the regimes of the nearest windows, without those that get too few.
func assignWindows(windows []window, count int, getDistance func(window, int) float64) []*regime {
	regimes := make([]*regime, count)
	for index := range regimes {
		regimes[index] = new(regime)
	}
	for _, w := range windows {
		r := regimes[findNearest(w, count, getDistance)]
		r.windows = append(r.windows, w)
	}
	minWindowCount := min(len(windows)/(8*count), rareRegimeWindowCount)
	return slices.DeleteFunc(regimes, func(r *regime) bool { return len(r.windows) <= minWindowCount })
}

// reassignWindows gives each window to the regime whose dynamics predict it best.
func (l *laneTrainer) reassignWindows(windows []window) {
	// Errors below minError units cost no bits.
	const stride, minError = 3, 0.2
	// Weather that differs only in its amplitude has the same dynamics, but needs other gains. Each bit of difference
	// in activity beyond maxActivityDistance therefore counts as one per channel.
	const maxActivityDistance = 2
	previous := l.regimes
	var activities []float64
	for _, r := range previous {
		activities = append(activities, r.getActivity())
	}
	filter, errors := make([]float32, l.model.GetFilterLength()), make([]float32, l.model.Width)
	sums := make([]float64, l.model.ChannelCount)
	l.regimes = assignWindows(windows, len(previous), func(w window, index int) (bitCount float64) {
		clear(sums)
		for scan := w.start; scan < w.end; scan += stride {
			l.setInnovations(errors, filter, previous[index].dynamics[0], w.series, scan)
			for channel := range sums {
				sums[channel] += math.Abs(float64(errors[channel]))
			}
		}
		for _, sum := range sums {
			bitCount += math.Log2(sum + minError*float64(w.end-w.start)/stride)
		}
		return bitCount + float64(len(sums))*max(math.Abs(w.activity-activities[index])-maxActivityDistance, 0)
	})
}

// setFilter sets the rows that Dynamics reads to their true values after scan.
func (l *laneTrainer) setFilter(filter []float32, s *series, scan int) {
	m := l.model
	copy(m.GetRow(filter, trained.OffsetRow), m.GetRow(s.levels, scan))
	copy(m.GetRow(filter, trained.DeviationRow), m.GetRow(s.deviations, scan))
	for lag := range m.ChangeRowCount {
		copy(m.GetRow(filter, trained.ChangeRow+lag), m.GetRow(s.changes, max(scan-lag, 0)))
	}
}

// setInnovations sets errors to the part of the changes in scan that d does not predict from the
// true past. It overwrites scratch, which has a filter's length.
func (l *laneTrainer) setInnovations(errors, scratch []float32, d *trained.Dynamics, s *series, scan int) {
	m := l.model
	l.setFilter(scratch, s, scan-1)
	copy(errors, d.Biases)
	numeric.Accumulate(errors, d.Weights, scratch[:m.GetInputCount()])
	if count := len(m.ReferenceCenters); len(d.ReferenceWeights) > 0 {
		var buffer [trained.MaxChannelCount * (1 + 2*trained.ReferenceMargin)]float32
		inputs := buffer[:trained.GetReferenceInputCount(count)]
		m.SetReferenceInputs(inputs, s.reference[scan*count:])
		numeric.Accumulate(errors, d.ReferenceWeights, inputs)
	}
	for channel, change := range m.GetRow(s.changes, scan) {
		errors[channel] = change - errors[channel]
	}
}
