package train

import (
	"context"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/codec/internal/slow"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

const (
	// minScanCount is the least number of scans of a lane with a model.
	minScanCount = 256
	// A window is the piece of a series that is assigned to a regime. A forecaster draws from short ones.
	windowScanCount, shortWindowScanCount = 64, 16
)

// series holds the consecutive scans of one lane in one run.
type series struct {
	times []int64
	// readings is as in residual.Samples.
	readings []float64
	// These have the layout's Width, and hold what a filter without errors would. A change is 0 at a
	// sample without a number, and leaves out jumps.
	levels, deviations, changes []float32
	// reference is empty, or holds the reference levels of these scans, with margins.
	reference []int32
}

// window is a part of a series.
type window struct {
	*series
	start, end int
	// activity estimates the bits per sample, up to a constant.
	activity float64
}

// loadRuns sets l.series and the model's centers, unless the lane has no use for experts. It trains a slow lane's
// prior.
func (l *laneTrainer) loadRuns(ctx context.Context, runs []Run) error {
	count := len(l.bounds.Columns)
	isSlow := slow.FitsLane(l.channels)
	if count == 0 || count > trained.MaxChannelCount && !isSlow {
		return nil
	}
	var all []*series
	var table scan.Table
	scanCount := 0
	for index := range runs {
		if err := throttle.Wait(ctx); err != nil {
			return err
		}
		groupScans(&table, runs[index][l.channels[0].Priority], l.channels)
		s := &series{times: slices.Clone(table.Times), readings: make([]float64, len(table.Times)*count)}
		l.bounds.LoadReadings(s.readings, &table.RowTable)
		all, scanCount = append(all, s), scanCount+max(len(s.times)-windowScanCount/2, 0)
	}
	if isSlow {
		return l.trainPrior(ctx, all)
	}
	if scanCount < minScanCount {
		return nil
	}
	l.series, l.model.Layout = all, trained.NewLayout(count)
	l.model.Centers = listCenters(all, count)
	for _, s := range all {
		l.deriveFeatures(s)
	}
	return nil
}

// listCenters returns a typical value of each channel.
func listCenters(all []*series, channelCount int) (centers []float64) {
	scanCount := 0
	for _, s := range all {
		scanCount += max(len(s.times)-windowScanCount/2, 0)
	}
	for channel := range channelCount {
		centers = append(centers, getMedian(all, channel, channelCount, 1+scanCount/1000))
	}
	return centers
}

// getMedian returns the median of a channel's readings in every stride-th scan, or 0.
func getMedian(all []*series, channel, channelCount, stride int) float64 {
	var numbers []float64
	for _, s := range all {
		for cell := channel; cell < len(s.readings); cell += stride * channelCount {
			if !math.IsNaN(s.readings[cell]) {
				numbers = append(numbers, s.readings[cell])
			}
		}
	}
	if len(numbers) == 0 {
		return 0
	}
	slices.Sort(numbers)
	return numbers[len(numbers)/2]
}

// deriveFeatures fills levels, deviations and changes from readings.
func (l *laneTrainer) deriveFeatures(s *series) {
	count, width := l.model.ChannelCount, l.model.Width
	s.levels, s.changes = make([]float32, len(s.times)*width), make([]float32, len(s.times)*width)
	s.deviations = make([]float32, len(s.times)*width)
	var changes []float64
	for channel, quantizer := range l.bounds.Quantizers {
		previous, level := math.NaN(), float32(0)
		changes = changes[:0]
		for scan := range s.times {
			change := 0.0
			if reading := s.readings[scan*count+channel]; !math.IsNaN(reading) {
				change, previous = (reading-previous)/quantizer.Unit, reading
				level = l.model.GetLevel(channel, reading, quantizer.Unit)
			}
			if !(math.Abs(change) <= residual.MaxChange) {
				change = 0
			}
			s.levels[scan*width+channel], changes = level, append(changes, change)
		}
		removeJumps(changes)
		var deviation float32
		for scan, change := range changes {
			deviation = deviation*trained.DeviationDecay + float32(change)
			s.changes[scan*width+channel], s.deviations[scan*width+channel] = float32(change), deviation
		}
	}
}

// removeJumps replaces each change that is far larger than all but one of its neighbours with the previous one.
func removeJumps(changes []float64) {
	const radius, ratio, margin = 6, 4, 8
	for index := 1; index < len(changes); index++ {
		size, largerCount := math.Abs(changes[index]), 0
		if size <= margin {
			continue
		}
		for _, neighbour := range changes[max(index-radius, 0):min(index+radius+1, len(changes))] {
			largerCount += numeric.ToInt(ratio*math.Abs(neighbour)+margin > size)
		}
		if largerCount <= 2 {
			changes[index] = changes[index-1]
		}
	}
}

// addReferences sets the reference of each series whose scans match those of high one to one.
func (l *laneTrainer) addReferences(high *laneTrainer) {
	if l == high || len(l.series) == 0 || len(high.series) == 0 {
		return
	}
	alignedCounts := map[*series]int{}
	count, matchCount := high.model.ChannelCount, 0
	for index, s := range l.series {
		other := high.series[index]
		first, alignedCount := trained.AlignScans(s.times, other.times)
		if 2*alignedCount <= len(s.times) {
			continue
		}
		matchCount++
		alignedCounts[s] = alignedCount
		levels := make([]int32, count)
		for scan := -trained.ReferenceMargin; scan < len(s.times)+trained.ReferenceMargin; scan++ {
			for channel, reading := range other.readings[min(max(first+scan, 0), len(other.times)-1)*count:][:count] {
				if !math.IsNaN(reading) {
					levels[channel] = trained.ToReferenceLevel(reading, high.bounds.Quantizers[channel].Unit)
				}
			}
			s.reference = append(s.reference, levels...)
		}
	}
	if 2*matchCount <= len(l.series) {
		return
	}
	l.series = slices.DeleteFunc(l.series, func(s *series) bool { return len(s.reference) == 0 })
	for _, s := range l.series {
		s.times = s.times[:alignedCounts[s]]
	}
	for channel, center := range high.model.Centers {
		level := trained.ToReferenceLevel(center, high.bounds.Quantizers[channel].Unit)
		l.model.ReferenceCenters = append(l.model.ReferenceCenters, float64(level))
	}
}

// listWindows cuts series into windows that have lagCount scans before them and the drive rows after them.
func (l *laneTrainer) listWindows(all []*series, length, lagCount int) (windows []window) {
	width := l.model.Width
	for _, s := range all {
		for start, end := lagCount+1, len(s.times)-trained.DriveRowCount; start+length/4 <= end; start += length {
			w := window{series: s, start: start, end: min(start+length, end)}
			for channel := range l.model.ChannelCount {
				var sum float64
				for cell := w.start*width + channel; cell < w.end*width; cell += width {
					sum += math.Abs(float64(s.changes[cell]))
				}
				w.activity += math.Log2(1+2*sum/float64(w.end-w.start)) / float64(l.model.ChannelCount)
			}
			windows = append(windows, w)
		}
	}
	return windows
}
