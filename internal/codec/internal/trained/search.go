package trained

import (
	"math"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/codec/internal/lookahead"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// A Planner chooses the residuals of a frame for an expert whose cells overlap. A path's numbers are its forecast
// errors, in the expert's steps, and then the filter at the last of their rows.
type Planner struct {
	workspace
	search lookahead.Search
	lane   *Lane
	expert *Expert
	// windowLength is the length of a path's forecast errors.
	windowLength int
	// These have a row per scan and lookahead.Horizon more. targets holds the readings' distances from the
	// estimates before the frame, without jumps, in the expert's steps; presence is 1 where there is
	// a reading; and drives holds the part of each change that is the same on every path.
	targets, presence, drives []float32
	inverseSteps, levels      []float32
	channels                  []lookahead.Channel
}

// recentShare weights a channel's recent residuals against the expert's mean in the cost of a correction.
const recentShare = 0.2

// ResetResponses makes an expert whose gains have changed usable again.
func (e *Expert) ResetResponses() { e.responsesOnce = sync.Once{} }

// getResponses returns, for each channel, what an innovation of one unit adds to a path's numbers.
func (e *Expert) getResponses(l Layout) []float32 {
	e.responsesOnce.Do(func() {
		e.responses = e.responses[:0]
		change := make([]float32, l.Width)
		for gains := range slices.Chunk(e.Gains, l.GetFilterLength()) {
			filter := slices.Clone(gains)
			for row := range lookahead.Horizon {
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
	p.windowLength = lookahead.Horizon * l.Width
	p.prepareChannels(s, f)
	p.prepareRows(s, f)
	first := p.search.Start(p.channels, p.windowLength+l.GetFilterLength(), pathCount)
	clear(first[:p.windowLength+l.Width])
	copy(first[p.windowLength+l.Width:], s.Filter[l.Width:])
	for scan := range lookahead.Horizon - 1 {
		p.advanceWindow(first, scan, f.ScanCount)
	}
	for scan := range f.ScanCount {
		p.search.StartScan(p.presence[scan*l.Width:], func(numbers []float32) {
			p.advanceWindow(numbers, scan+lookahead.Horizon-1, f.ScanCount)
		})
		for _, index := range e.Order {
			if channel := int(index); p.presence[scan*l.Width+channel] != 0 {
				p.search.Extend(scan*l.ChannelCount+channel, channel)
			}
		}
	}
	f.Plan = numeric.Resize(f.Plan, f.ScanCount*l.ChannelCount)
	p.search.Finish(f.Plan)
}

// prepareChannels fills channels and inverseSteps.
func (p *Planner) prepareChannels(s *State, f *Frame) {
	l, e := p.lane, p.expert
	p.channels, p.inverseSteps = p.channels[:0], numeric.ResizeAndClear(p.inverseSteps, l.Width)
	for response := range slices.Chunk(e.getResponses(l.Layout), p.windowLength+l.GetFilterLength()) {
		channel := len(p.channels)
		recent, step := s.GetMagnitude(channel), f.Quantizers[channel].StepInUnits
		if previous := s.steps[channel]; previous > 0 {
			recent = float32(recent * (previous / step))
		}
		magnitude := float32(recent*recentShare) + float32(e.Magnitudes[channel]*(1-recentShare))
		p.inverseSteps[channel] = 1 / e.Steps[channel]
		p.channels = append(p.channels, lookahead.Channel{
			Response: response, Overlap: e.Overlap, Step: step, StepsPerError: e.Steps[channel] / step,
			Cost: lookahead.GetCost(magnitude),
		})
	}
}

// prepareRows fills targets, presence and drives.
func (p *Planner) prepareRows(s *State, f *Frame) {
	l := p.lane
	length := (f.ScanCount + lookahead.Horizon) * l.Width
	p.targets, p.presence = numeric.ResizeAndClear(p.targets, length), numeric.ResizeAndClear(p.presence, length)
	p.drives, p.levels = p.drives[:0], numeric.ResizeAndClear(p.levels, 2*l.Width)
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
