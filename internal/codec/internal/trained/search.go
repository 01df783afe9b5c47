package trained

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// A Planner chooses the residuals of a frame for an expert whose cells overlap. It keeps the
// cheapest paths after every sample. A path's score is its bits so far plus a loss on the errors of
// its forecast for the next rows, which stands for the bits that those will need.
//
// The filter is linear, so a correction adds a fixed response to a path's forecast. The plan is
// only advice: State.Code checks each residual against the reading.
type Planner struct {
	workspace
	lane   *Lane
	expert *Expert
	// windowLength is the length of a path's forecast errors.
	windowLength int
	// These have a row per scan and horizon more. targets holds the readings' distances from the
	// estimates before the frame, without jumps, in the expert's steps; presence is 1 where there is
	// a reading; and drives holds the part of each change that is the same on every path.
	targets, presence, drives []float32
	// weights holds those of the current window, and decays the part that depends on the row only.
	weights, decays []float32
	// costs holds each channel's bits per step of a residual.
	costs, inverseSteps, levels []float32
	paths, candidates           []path
	corrections                 []correction
	freeBuffers                 [][]float32
}

// path is one sequence of residuals.
type path struct {
	// numbers holds the forecast errors of horizon rows, in the expert's steps, then the filter at the last of them.
	numbers    []float32
	bits, loss float32
	// last is the index of the path's last correction, or -1.
	last int32
	// In a candidate, parent is the index of the path that it extends with coded.
	parent, coded int32
}

// correction is a residual that is not 0.
type correction struct{ previous, cell, coded int32 }

const (
	// cellRadius is slightly less than half a step, because a plan's arithmetic rounds differently.
	cellRadius = 0.499
	// The loss covers horizon rows. The first has lossWeight bits per squared step, and each later one
	// lossDecay times as many. It is linear beyond huberThreshold steps.
	horizon                               = 6
	lossWeight, lossDecay, huberThreshold = 1.6, 0.7, 0.75
	// scoreMargin is the number of bits by which a path may be worse than the best.
	scoreMargin = 10
	// recentShare weights a channel's recent residuals against the expert's mean in the cost of a correction.
	recentShare = 0.3
)

// ResetResponses makes an expert whose gains have changed usable again.
func (e *Expert) ResetResponses() { e.responsesOnce = sync.Once{} }

// getResponses returns, for each channel, what an innovation of one unit adds to a path's numbers.
func (e *Expert) getResponses(l Layout) []float32 {
	e.responsesOnce.Do(func() {
		e.responses = e.responses[:0]
		change := make([]float32, l.Width)
		for gains := range slices.Chunk(e.Gains, l.GetFilterLength()) {
			filter := slices.Clone(gains)
			for row := range horizon {
				if row > 0 {
					clear(change)
					l.advance(filter, e.Dynamics, change)
				}
				errors := make([]float32, l.Width)
				for channel, step := range e.Steps {
					errors[channel] = -filter[channel] / step
				}
				e.responses = append(e.responses, errors...)
			}
			e.responses = append(e.responses, filter...)
		}
	})
	return e.responses
}

// Plan sets f.Plan for the state s, which it does not change. It keeps at most pathCount paths.
func (p *Planner) Plan(s *State, l *Lane, e *Expert, f *Frame, pathCount int) {
	f.Plan = f.Plan[:0]
	if e.Overlap == 0 {
		return
	}
	p.lane, p.expert = l, e
	p.prepare(s, f)
	for scan := range f.ScanCount {
		p.startScan(scan, f.ScanCount)
		for _, index := range e.Order {
			if channel := int(index); p.presence[scan*l.Width+channel] != 0 {
				p.extendPaths(scan*l.ChannelCount+channel, channel, f.Quantizers[channel].StepInUnits, pathCount)
			}
		}
	}
	f.Plan = numeric.Resize(f.Plan, f.ScanCount*l.ChannelCount)
	clear(f.Plan)
	for index := slices.MinFunc(p.paths, compareScores).last; index >= 0; index = p.corrections[index].previous {
		f.Plan[p.corrections[index].cell] = p.corrections[index].coded
	}
	for _, path := range p.paths {
		p.freeBuffers = append(p.freeBuffers, path.numbers)
	}
}

func compareScores(a, b path) int { return cmp.Compare(a.bits+a.loss, b.bits+b.loss) }

func resizeAndClear(numbers []float32, length int) []float32 {
	numbers = numeric.Resize(numbers, length)
	clear(numbers)
	return numbers
}

func (p *Planner) takeBuffer() (buffer []float32) {
	if count := len(p.freeBuffers); count > 0 {
		buffer, p.freeBuffers = p.freeBuffers[count-1], p.freeBuffers[:count-1]
	}
	return numeric.Resize(buffer, p.windowLength+p.lane.GetFilterLength())
}

// prepare computes what the paths share, and the first path up to the last row before its first window is complete.
func (p *Planner) prepare(s *State, f *Frame) {
	l, e := p.lane, p.expert
	p.windowLength = horizon * l.Width
	p.weights, p.decays = numeric.Resize(p.weights, p.windowLength), p.decays[:0]
	for weight := float32(lossWeight); len(p.decays) < p.windowLength; weight = float32(weight * lossDecay) {
		for range l.Width {
			p.decays = append(p.decays, weight)
		}
	}
	p.costs, p.inverseSteps = numeric.Resize(p.costs, l.ChannelCount), resizeAndClear(p.inverseSteps, l.Width)
	for channel, step := range e.Steps {
		recent := s.GetMagnitude(channel)
		if previous := s.steps[channel]; previous > 0 {
			recent = float32(recent * (previous / f.Quantizers[channel].StepInUnits))
		}
		magnitude := float32(recent*recentShare) + float32(e.Magnitudes[channel]*(1-recentShare))
		p.costs[channel], p.inverseSteps[channel] = numeric.GetLog2(1+1/(magnitude+activityFloor)), 1/step
	}
	p.prepareRows(s, f)
	first := path{numbers: p.takeBuffer(), last: -1}
	clear(first.numbers[:p.windowLength+l.Width])
	copy(first.numbers[p.windowLength+l.Width:], s.Filter[l.Width:])
	for scan := range horizon - 1 {
		p.advanceWindow(first.numbers, scan, f.ScanCount)
	}
	p.paths, p.corrections = append(p.paths[:0], first), p.corrections[:0]
}

// prepareRows fills targets, presence and drives.
func (p *Planner) prepareRows(s *State, f *Frame) {
	l := p.lane
	length := (f.ScanCount + horizon) * l.Width
	p.targets, p.presence = resizeAndClear(p.targets, length), resizeAndClear(p.presence, length)
	p.drives, p.levels = p.drives[:0], resizeAndClear(p.levels, 2*l.Width)
	var bases [MaxChannelCount]float64
	levels, levelDrive := p.levels[:l.Width], p.levels[l.Width:]
	for channel := range l.ChannelCount {
		bases[channel] = s.GetEstimate(channel, f.Quantizers[channel].Unit)
	}
	jumps, hasNewBases := f.Jumps, true
	for scan := range f.ScanCount {
		if hasNewBases {
			for channel := range l.ChannelCount {
				levels[channel] = l.GetLevel(channel, bases[channel], f.Quantizers[channel].Unit)
			}
			clear(levelDrive)
			numeric.Accumulate(levelDrive, p.expert.Dynamics.Weights, levels)
		}
		p.startChange(l, p.expert, f, scan)
		numeric.AddScaled(p.change, levelDrive, 1)
		p.drives = append(p.drives, p.change...)
		for hasNewBases = false; len(jumps) > 0 && jumps[0].Scan == scan; jumps = jumps[1:] {
			bases[jumps[0].Channel] += float64(float64(jumps[0].Units) * f.Quantizers[jumps[0].Channel].Unit)
			hasNewBases = true
		}
		for channel, reading := range f.Readings[scan*l.ChannelCount:][:l.ChannelCount] {
			if target := (reading - bases[channel]) / f.Quantizers[channel].Unit; math.Abs(
				target) <= residual.MaxChange {
				p.targets[scan*l.Width+channel] = float32(float32(target) * p.inverseSteps[channel])
				p.presence[scan*l.Width+channel] = 1
			}
		}
	}
}

// advanceWindow drops the first row of a path's window, and appends that of scan.
func (p *Planner) advanceWindow(numbers []float32, scan, scanCount int) {
	l := p.lane
	copy(numbers, numbers[l.Width:p.windowLength])
	if scan >= scanCount {
		return
	}
	errors, filter := numbers[p.windowLength-l.Width:p.windowLength], numbers[p.windowLength:]
	copy(p.change, l.GetRow(p.drives, scan))
	l.advance(filter, p.expert.Dynamics, p.change)
	numeric.Multiply(p.change, filter, p.inverseSteps)
	copy(errors, l.GetRow(p.targets, scan))
	numeric.SubtractScaled(errors, p.change, 1)
}

func (p *Planner) startScan(scan, scanCount int) {
	numeric.Multiply(p.weights, p.decays, p.presence[scan*p.lane.Width:])
	for index := range p.paths {
		path := &p.paths[index]
		p.advanceWindow(path.numbers, scan+horizon-1, scanCount)
		path.loss = numeric.SumHuber(path.numbers, path.numbers, p.weights, 0, huberThreshold)
	}
}

// extendPaths replaces the paths with their best extensions by the sample at cell.
func (p *Planner) extendPaths(cell, channel int, step float32, pathCount int) {
	e := p.expert
	ratio := e.Steps[channel] / step
	minCorrectedError := (1 - cellRadius - e.Overlap) / ratio
	hasChoice := false
	for index := range p.paths {
		hasChoice = hasChoice || numeric.GetAbsolute(p.paths[index].numbers[channel]) >= minCorrectedError
	}
	if !hasChoice {
		return
	}
	pathLength := len(p.paths[0].numbers)
	response := e.getResponses(p.lane.Layout)[channel*pathLength:][:pathLength]
	p.candidates = p.candidates[:0]
	for index, parent := range p.paths {
		parent.parent, parent.coded = int32(index), 0
		steps := float32(parent.numbers[channel] * ratio)
		magnitude := numeric.GetAbsolute(steps)
		// A sample that the filter will not see needs no plan.
		isCorrectable := magnitude >= 1-cellRadius-e.Overlap && magnitude < maxInnovationSteps
		if magnitude <= cellRadius || !isCorrectable {
			p.addCandidate(parent, pathCount)
		}
		if isCorrectable {
			count := max(int32(magnitude+e.Overlap+0.5), 1)
			parent.coded = int32(numeric.ApplySign(uint64(count), steps < 0))
			parent.bits += 1 + float32(float32(count)*p.costs[channel])
			innovation := float32(float32(e.getSteps(int64(parent.coded))) * step)
			parent.loss = numeric.SumHuber(parent.numbers, response, p.weights, innovation, huberThreshold)
			p.addCandidate(parent, pathCount)
		}
	}
	p.commitCandidates(cell, response, step)
}

// addCandidate keeps the best pathCount candidates in order of their score.
func (p *Planner) addCandidate(candidate path, pathCount int) {
	index, score := len(p.candidates), candidate.bits+candidate.loss
	p.candidates = append(p.candidates, candidate)
	for ; index > 0 && score < p.candidates[index-1].bits+p.candidates[index-1].loss; index-- {
		p.candidates[index] = p.candidates[index-1]
	}
	p.candidates[index] = candidate
	p.candidates = p.candidates[:min(len(p.candidates), pathCount)]
}

// commitCandidates makes the candidates within scoreMargin of the best one the paths.
func (p *Planner) commitCandidates(cell int, response []float32, step float32) {
	limit := p.candidates[0].bits + p.candidates[0].loss + scoreMargin
	for last := len(p.candidates) - 1; last > 0 && !(p.candidates[last].bits+p.candidates[last].loss <= limit); last-- {
		p.candidates = p.candidates[:last]
	}
	var keptMask, extendedMask uint64
	for _, candidate := range p.candidates {
		keptMask |= uint64(numeric.ToInt(candidate.coded == 0)) << candidate.parent
		extendedMask |= 1 << candidate.parent
	}
	for index := range p.paths {
		if extendedMask>>index&1 == 0 {
			p.freeBuffers = append(p.freeBuffers, p.paths[index].numbers)
		}
	}
	for index := range p.candidates {
		candidate := &p.candidates[index]
		if candidate.coded == 0 {
			continue
		}
		if keptMask>>candidate.parent&1 != 0 {
			candidate.numbers = append(p.takeBuffer()[:0], candidate.numbers...)
		}
		numeric.AddScaled(candidate.numbers, response, float32(float32(p.expert.getSteps(int64(candidate.coded)))*step))
		p.corrections = append(p.corrections, correction{candidate.last, int32(cell), candidate.coded})
		candidate.last = int32(len(p.corrections) - 1)
	}
	p.paths, p.candidates = p.candidates, p.paths
}
