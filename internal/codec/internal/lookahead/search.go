// Package lookahead chooses the residuals of a linear predictor whose cells overlap.
package lookahead

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	// MinPathCount is the least look-ahead with which overlap pays. An encoder with less is short of CPU
	// time, and omits other expensive steps too.
	MinPathCount = 4
	// MaxPathCount limits the paths of a Search.
	MaxPathCount = 64
	// maxSteps is the error from which a sample gets no plan, because no filter learns from it.
	maxSteps = 1 << 12
	// cellRadius is slightly less than half a step, because a plan's arithmetic rounds differently.
	cellRadius = 0.499
	// Horizon is the number of scans that the loss covers.
	Horizon = 5
	// In the first of them, a squared step counts as lossWeight corrections, and in each later one lossDecay
	// times as many. The loss is linear beyond huberThreshold steps.
	lossWeight, lossDecay, huberThreshold = 0.75, 0.6, 0.75
	// scoreMargin is the number of bits by which a path may be worse than the best.
	scoreMargin = 16
)

// Search keeps the cheapest paths after every sample. A path's score is its bits so far plus a loss
// on the errors of its forecast for the next Horizon scans, which stands for the bits that those will need.
//
// The result is only advice: the coder checks each residual against its reading.
type Search struct {
	channels  []Channel
	pathCount int
	// weights holds those of the current scan's loss, and decays the part that does not depend on the readings.
	weights, decays   []float32
	paths, candidates []path
	corrections       []correction
	freeBuffers       [][]float32
}

// path is one sequence of residuals.
type path struct {
	// numbers starts with Horizon rows of forecast errors. The rest is for the predictor.
	numbers    []float32
	bits, loss float32
	// last is the index of the path's last correction, or -1.
	last int32
	// In a candidate, parent is the index of the path that it extends with coded.
	parent, coded int32
}

func (p *path) getScore() float32 { return p.bits + p.loss }

// correction is a residual that is not 0.
type correction struct{ previous, cell, coded int32 }

// Channel describes the corrections of one channel.
type Channel struct {
	// Response is what an innovation of one unit adds to a path's numbers.
	Response []float32
	Overlap  residual.Overlap
	// Step is in units, and StepsPerError converts a forecast error to steps.
	Step, StepsPerError float32
	// Cost is the number of bits per step of a residual.
	Cost float32
}

// GetCost returns Channel.Cost for a mean residual of magnitude steps.
func GetCost(magnitude float32) float32 { return numeric.GetLog2(1 + 1/(magnitude+1.0/512)) }

// Start returns the length numbers of the only path, which the caller fills. Their rows have a column
// for each of channels, padded to whole vectors.
func (s *Search) Start(channels []Channel, length, pathCount int) []float32 {
	width := numeric.RoundUpToVector(len(channels))
	s.channels, s.pathCount = channels, pathCount
	s.weights, s.decays = numeric.Resize(s.weights, Horizon*width), numeric.ResizeAndClear(s.decays, Horizon*width)
	for column := range channels {
		weight := float32(lossWeight * channels[column].Cost)
		for cell := column; cell < len(s.decays); cell += width {
			s.decays[cell], weight = weight, float32(weight*lossDecay)
		}
	}
	s.paths, s.corrections = append(s.paths[:0], path{numbers: s.takeBuffer(length), last: -1}), s.corrections[:0]
	return s.paths[0].numbers
}

// StartScan calls advance with each path's numbers, which must then start with the scan's errors. presence
// has their layout, and is 1 where there is a reading and 0 elsewhere.
func (s *Search) StartScan(presence []float32, advance func(numbers []float32)) {
	numeric.Multiply(s.weights, s.decays, presence)
	for index := range s.paths {
		path := &s.paths[index]
		advance(path.numbers)
		path.loss = numeric.SumHuber(path.numbers, path.numbers, s.weights, 0, huberThreshold)
	}
}

// Finish sets the cells of plan to the residuals of the best path. It ignores later cells.
func (s *Search) Finish(plan []int32) {
	clear(plan)
	best := slices.MinFunc(s.paths, func(a, b path) int { return cmp.Compare(a.getScore(), b.getScore()) })
	for index := best.last; index >= 0; index = s.corrections[index].previous {
		if correction := s.corrections[index]; int(correction.cell) < len(plan) {
			plan[correction.cell] = correction.coded
		}
	}
	for _, path := range s.paths {
		s.freeBuffers = append(s.freeBuffers, path.numbers)
	}
}

func (s *Search) takeBuffer(length int) (buffer []float32) {
	if count := len(s.freeBuffers); count > 0 {
		buffer, s.freeBuffers = s.freeBuffers[count-1], s.freeBuffers[:count-1]
	}
	return numeric.Resize(buffer, length)
}

// Extend replaces the paths with their best extensions by the sample at cell of the plan, whose error is in column.
func (s *Search) Extend(cell, column int) {
	channel := &s.channels[column]
	minCorrectedSteps := 1 - cellRadius - float32(channel.Overlap)
	minCorrectedError, hasChoice := minCorrectedSteps/channel.StepsPerError, false
	for index := range s.paths {
		hasChoice = hasChoice || numeric.GetAbsolute(s.paths[index].numbers[column]) >= minCorrectedError
	}
	if !hasChoice {
		return
	}
	s.candidates = s.candidates[:0]
	for index, parent := range s.paths {
		parent.parent, parent.coded = int32(index), 0
		steps := float32(parent.numbers[column] * channel.StepsPerError)
		magnitude := numeric.GetAbsolute(steps)
		isCorrectable := magnitude >= minCorrectedSteps && magnitude < maxSteps
		if magnitude <= cellRadius || !isCorrectable {
			s.addCandidate(parent)
		}
		if isCorrectable {
			count := max(int32(magnitude+float32(channel.Overlap)+0.5), 1)
			parent.coded = int32(numeric.ApplySign(uint64(count), steps < 0))
			parent.bits += 1 + float32(float32(count)*channel.Cost)
			parent.loss = numeric.SumHuber(parent.numbers, channel.Response, s.weights,
				channel.getInnovation(parent.coded), huberThreshold)
			s.addCandidate(parent)
		}
	}
	s.commitCandidates(cell, channel)
}

func (channel *Channel) getInnovation(coded int32) float32 {
	return float32(float32(channel.Overlap.GetSteps(int64(coded))) * channel.Step)
}

// addCandidate keeps the best pathCount candidates in order of their score.
func (s *Search) addCandidate(candidate path) {
	index, score := len(s.candidates), candidate.getScore()
	s.candidates = append(s.candidates, candidate)
	for ; index > 0 && score < s.candidates[index-1].getScore(); index-- {
		s.candidates[index] = s.candidates[index-1]
	}
	s.candidates[index] = candidate
	s.candidates = s.candidates[:min(len(s.candidates), s.pathCount)]
}

// commitCandidates makes the candidates within scoreMargin of the best one the paths.
func (s *Search) commitCandidates(cell int, channel *Channel) {
	limit := s.candidates[0].getScore() + scoreMargin
	for last := len(s.candidates) - 1; last > 0 && !(s.candidates[last].getScore() <= limit); last-- {
		s.candidates = s.candidates[:last]
	}
	var keptMask, extendedMask uint64
	for _, candidate := range s.candidates {
		keptMask |= uint64(numeric.ToInt(candidate.coded == 0)) << candidate.parent
		extendedMask |= 1 << candidate.parent
	}
	for index := range s.paths {
		if extendedMask>>index&1 == 0 {
			s.freeBuffers = append(s.freeBuffers, s.paths[index].numbers)
		}
	}
	for index := range s.candidates {
		candidate := &s.candidates[index]
		if candidate.coded == 0 {
			continue
		}
		if keptMask>>candidate.parent&1 != 0 {
			candidate.numbers = append(s.takeBuffer(0), candidate.numbers...)
		}
		numeric.AddScaled(candidate.numbers, channel.Response, channel.getInnovation(candidate.coded))
		s.corrections = append(s.corrections, correction{candidate.last, int32(cell), candidate.coded})
		candidate.last = int32(len(s.corrections) - 1)
	}
	s.paths, s.candidates = s.candidates, s.paths
}
