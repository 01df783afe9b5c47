package slow

import (
	"math/bits"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/regression"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	// maxSourceCount limits the channels, around a channel's own index, that can supply its inputs.
	maxSourceCount = 96
	// The bits that a new filter must save, an input that it keeps, and a new input. The last rises by
	// distanceCost with each bit of the distance between the channels, and by marginCost divided by the window's
	// samples, because a short window overestimates savings.
	filterCost, keptCost, inputCost = 2, 0.5, 5
	distanceCost, marginCost        = 0.875, 30
	// horizon is the ratio of the samples on which a change is expected to pay to those of its window.
	horizon = 1.3
	// autocorrelationWeight sets how much less a sample counts if its error resembles the previous one.
	autocorrelationWeight = 4
	// quantizationVariance, in squared steps, stands for the error that no input removes.
	quantizationVariance = 0.06
	// matureSampleCount is the number of samples from which a search removes a filter.
	matureSampleCount = 128
)

var searches = sync.Pool{New: func() any { return new(search) }}

// search chooses the inputs of a lane's filters on one window.
type search struct {
	policy
	// Selection.Data has each input's number before the window and after each of its scans, and then common.
	regression.Selection
	scans [][]recordedSample
	// squares holds those of Data.
	squares []float32
	// These are of the channel under review. common is its response to the factors.
	common, target, errors []float32
	// candidates and energies have one element per candidate of Selection. The first stands for common.
	candidates []input
	energies   []float32
}

// reviewLane returns one change per channel of p, or nil if nothing should change.
func (s *search) reviewLane(scans [][]recordedSample, p *Predictor, quantizers []residual.Quantizer) []inputChange {
	s.loadWindow(scans)
	changes, hasChanges, filters := make([]inputChange, len(p.channels)), false, p.filters
	for index := range p.channels {
		var present filter
		if p.channels[index].hasFilter {
			present, filters = filters[0], filters[1:]
		}
		changes[index] = s.reviewChannel(index, &present, quantizers[index].StepInUnits)
		hasChanges = hasChanges || changes[index].isChanged
	}
	if !hasChanges {
		return nil
	}
	return changes
}

// loadWindow takes the last of scans, in whole vectors.
func (s *search) loadWindow(scans [][]recordedSample) {
	length, channelCount := min(len(scans), s.windowLength)&^(numeric.VectorLength-1), len(scans[0])
	first := len(scans) - length
	s.scans = scans[first:]
	s.Data = numeric.ResizeAndClear(s.Data, channelCount*seriesCount*(length+1)+length)
	s.common = s.Data[len(s.Data)-length:]
	for channel := range channelCount {
		var numbers series
		for scan := range scans {
			if sample := scans[scan][channel]; sample.variance != 0 {
				numbers.add(sample.change.expand(), sample.innovation.expand())
			}
			for index := 0; index < seriesCount && scan+1 >= first; index++ {
				s.Data[int(newInput(channel, index))*(length+1)+scan+1-first] = numbers[index]
			}
		}
	}
	s.squares = numeric.Resize(s.squares, len(s.Data))
	for index, number := range s.Data {
		s.squares[index] = float32(number * number)
	}
}

// getStart returns the index in Data of the numbers that the filter of the channel at index gets from of.
func (s *search) getStart(of input, index int) int32 {
	return int32(int(of)*(len(s.scans)+1) + numeric.ToInt(of.getChannel() < index))
}

func (s *search) getEnergy(numbers []float32) float32 {
	return numeric.DotProduct(s.ApplyWeights(numbers), numbers)
}

// loadChannel sets RowWeights, common, target and errors for the channel at index, whose filter is present. It returns
// the number of its samples, which is the sum of the weights.
func (s *search) loadChannel(index int, present *filter) (sampleCount float32) {
	s.RowWeights, s.target = numeric.ResizeAndClear(s.RowWeights, len(s.scans)), numeric.Resize(s.target, len(s.scans))
	var weightSum float32
	for row, scan := range s.scans {
		sample := scan[index]
		s.target[row], s.common[row] = sample.target.expand(), sample.common.expand()
		if sample.variance != 0 {
			s.RowWeights[row] = 1 / (sample.variance.expand() + quantizationVariance)
			sampleCount, weightSum = sampleCount+1, weightSum+s.RowWeights[row]
		}
	}
	for row := 0; row < len(s.RowWeights) && sampleCount > 0; row++ {
		s.RowWeights[row] = float32(s.RowWeights[row] * (sampleCount / weightSum))
	}
	numeric.Multiply(s.squares[len(s.Data)-len(s.common):], s.common, s.common)
	s.errors = append(s.errors[:0], s.target...)
	numeric.SubtractScaled(s.errors, s.common, 1)
	for slot, of := range present.getInputs() {
		numeric.SubtractScaled(s.errors, s.Data[s.getStart(of, index):], present.weights.mean[slot])
	}
	return sampleCount
}

// getIndependence returns the share of the samples that count as independent. energy is that of errors.
func (s *search) getIndependence(energy float32) float32 {
	var sum float32
	for row := 1; row < len(s.errors); row++ {
		sum += float32(float32(s.errors[row]*s.errors[row-1]) * min(s.RowWeights[row], s.RowWeights[row-1]))
	}
	autocorrelation := max(sum/energy, 0)
	return 1 / (1 + float32(float32(autocorrelation*autocorrelation)*autocorrelationWeight))
}

// reviewChannel returns the change, if any, that pays for itself. present has no input if the channel has no filter.
func (s *search) reviewChannel(index int, present *filter, stepInUnits float32) (change inputChange) {
	sampleCount := s.loadChannel(index, present)
	energy := s.getEnergy(s.errors)
	noise := float32(float32(sampleCount*quantizationVariance) * float32(stepInUnits*stepInUnits))
	if sampleCount < firstReviewAge || !(energy+energy > noise) {
		return inputChange{}
	}
	payingCount := float32(float32(sampleCount*horizon) * s.getIndependence(energy))
	s.listCandidates(index, present, marginCost/sampleCount)
	s.Start(s.target, s.getEnergy(s.target), energy/sampleCount, func(slot int) float32 { return s.energies[slot] })
	s.Choose(0)
	cost := s.changeCost
	if present.count == 0 {
		energy, cost = s.Unexplained, filterCost
	}
	for range dimension {
		slot, excess := s.FindBest(payingCount, noise)
		if excess == 0 {
			break
		}
		cost, change.inputs = cost+s.Costs[slot], append(change.inputs, s.candidates[slot])
		s.Choose(slot)
	}
	if len(change.inputs) == 0 {
		return inputChange{isChanged: present.count > 0 && sampleCount >= matureSampleCount}
	}
	change.hasFilter = true
	change.isChanged = float32(float32(payingCount*0.5)*numeric.GetLog2((energy+noise)/(s.Unexplained+noise))) > cost
	return change
}

// listCandidates lists common and the series of the channels around index. A new input must also save margin bits.
func (s *search) listCandidates(index int, present *filter, margin float32) {
	s.ClearCandidates()
	s.AddCandidate(int32(len(s.Data)-len(s.common)), 0)
	s.candidates = append(s.candidates[:0], 0)
	channelCount := len(s.scans[0])
	first := max(0, min(index-maxSourceCount/2, channelCount-maxSourceCount))
	for of := newInput(first, 0); of < newInput(min(first+maxSourceCount, channelCount), 0); of++ {
		distance := numeric.GetMagnitude(int64(of.getChannel() - index))
		cost := inputCost + float32(distanceCost*float32(bits.Len64(distance))) + margin
		if slices.Contains(present.getInputs(), of) {
			cost = keptCost
		}
		s.candidates = append(s.candidates, of)
		s.AddCandidate(s.getStart(of, index), cost)
	}
	s.PadCandidates()
	s.energies = numeric.Resize(s.energies, len(s.Starts))
	numeric.Correlate(s.energies, s.RowWeights, s.squares, s.Starts)
}
