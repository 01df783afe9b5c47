package adaptive

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

const (
	// maxNeighbourCount limits the channels, around a channel's own index, that can supply its inputs.
	maxNeighbourCount = 96
	// screenedLagCount is the number of lags at which screening looks at each channel's innovations.
	screenedLagCount = 3
	// matureRowCount is the window length from which the search removes inputs and filters.
	matureRowCount = 256

	// A channel is a relation from minRelationScore on. A regression runs only if the best one
	// reaches minBestScore, which chance rarely does, less a little for each extra input: a filter
	// that has needed many is likely to gain from candidates that screening underrates.
	minRelationScore, minBestScore = 2, 12
	// maxRelatedLag is the largest lag at which a related channel's changes are candidates.
	maxRelatedLag = 3
	// maxAddedCount limits the inputs that one review adds to a filter.
	maxAddedCount = 12

	// The bits that a change must save, and an input from the channel's own past.
	changeCost, ownInputCost = 6, 8
	// minRelearningRatio is the factor by which the best weights must lower the errors' energy to justify a change.
	minRelearningRatio = 4
	// noiseEnergy, in squared steps, stands for the quantization noise that no input removes.
	noiseEnergy = 0.04
	// A weight's significance is its square divided by its variance. Inputs chosen by chance
	// accumulate, so the least significance rises with the segment's age, up to maxSignificance.
	significancePerRow, maxSignificance = 1e-5, 0.6
	// A full filter gives up an input below this significance, to make space for a better one.
	fullSignificance = 4
)

var searchPool = sync.Pool{New: func() any { return new(inputSearch) }}

// relation is a channel whose innovations numeric.Correlate with the errors of the filter under review.
type relation struct {
	channel int
	// score has a chi-squared distribution with screenedLagCount degrees if they are independent.
	score float32
}

// inputSearch chooses the predictors of a lane's channels on one window.
type inputSearch struct {
	window
	// candidates holds the input of each candidate of Selection, without the padding.
	candidates []input
	// errors holds those of the filter under review, with its present weights, and filterEnergy their energy.
	errors          []float32
	filterEnergy    float32
	relations       []relation
	minSignificance float32
	// savingShare is the part of a saving on the window that later rows are expected to repeat.
	savingShare float32
	// screenedStarts and screenedWeights hold the start and the inverse energy of each channel's
	// innovations at each screened lag, and one vector of padding.
	screenedStarts  []int32
	screenedWeights []float32
	// covariances is scratch space.
	covariances []float32
}

func (s *inputSearch) prepare(from *recording, rowCount int) {
	s.load(from, rowCount)
	s.savingShare = 1
	s.minSignificance = min(float32(from.rowCount)*significancePerRow, maxSignificance)
	s.screenedStarts, s.screenedWeights = s.screenedStarts[:0], s.screenedWeights[:0]
	for slot := range s.channelCount*screenedLagCount + numeric.VectorLength {
		innovation := newInput(innovationSeries, slot/screenedLagCount%s.channelCount, slot%screenedLagCount)
		s.screenedStarts, s.screenedWeights = append(s.screenedStarts, s.getStart(innovation)),
			append(s.screenedWeights, 1/s.getEnergy(innovation))
	}
}

// selectPredictor returns the change, if any, that pays for itself within one window.
func (s *inputSearch) selectPredictor(channel *boundedChannel, index int) predictorChange {
	squaredStep := float32(channel.StepInUnits * channel.StepInUnits)
	if s.getEnergy(newInput(changeSeries, index, 0)) < float32(0.1*squaredStep) {
		return predictorChange{isChanged: s.rowCount >= matureRowCount, isHold: true}
	}
	// A few corrections cost less than any change.
	errorEnergy := s.getEnergy(newInput(innovationSeries, index, 0))
	if errorEnergy < float32(3*squaredStep) {
		return predictorChange{}
	}
	s.screenChannels(&channel.filter, index)
	if len(s.relations) == 0 || s.relations[0].score < float32(minBestScore-2*len(channel.filter.extraInputs)) {
		return predictorChange{}
	}
	extraInputs := slices.Clone(channel.filter.extraInputs)
	if s.rowCount >= matureRowCount {
		extraInputs = channel.filter.listSignificantInputs(s.minSignificance)
	}
	s.setFilterCandidates(index, extraInputs)
	s.addNewCandidates(index, len(extraInputs))
	s.PadCandidates()
	target := newInput(targetSeries, index, 0)
	s.Start(s.getSeries(target), s.getEnergy(target), errorEnergy/float32(s.rowCount), func(slot int) float32 {
		return s.getEnergy(s.candidates[min(slot, len(s.candidates)-1)])
	})
	for slot := range baseInputCount + len(extraInputs) {
		s.Choose(slot)
	}
	extraInputs, saving := s.addInputs(extraInputs, channel)
	// A change discards the covariance, and learning it again costs more with more inputs.
	return predictorChange{isChanged: saving > changeCost+float32(len(extraInputs)), extraInputs: extraInputs}
}

// addInputs extends extraInputs and returns the net saving in bits.
func (s *inputSearch) addInputs(extraInputs []input, channel *boundedChannel) (_ []input, saving float32) {
	rowCount := float32(s.rowCount)
	// Where most samples are suppressed, a smaller error saves less than at a high rate.
	sampleCount := float32(float32(rowCount*s.savingShare) * min(1,
		float32(2*channel.scale.getDistribution().Information)))
	noise := float32(float32(rowCount*noiseEnergy) * float32(channel.StepInUnits*channel.StepInUnits))
	// A change also makes the filter learn its weights again, which pays if others would have been far better.
	if ratio := (s.filterEnergy + noise) / float32(minRelearningRatio*(s.Unexplained+noise)); ratio > 1 {
		saving = float32(float32(sampleCount*0.5) * numeric.GetLog2(ratio))
	}
	for limit := min(len(extraInputs)+maxAddedCount, maxExtraCount); len(extraInputs) < limit; {
		slot, excess := s.FindBest(sampleCount, noise)
		if excess == 0 {
			break
		}
		if slices.Contains(extraInputs, s.candidates[slot]) {
			s.Costs[slot] = math.MaxFloat32
			continue
		}
		saving, extraInputs = saving+excess, append(extraInputs, s.candidates[slot])
		s.Choose(slot)
	}
	return extraInputs, saving
}

func (s *inputSearch) addCandidate(candidate input, cost float32) {
	s.candidates = append(s.candidates, candidate)
	s.AddCandidate(s.getStart(candidate), cost)
}

func (s *inputSearch) addLags(series, channel, firstLag, lastLag int, cost float32) {
	for lag := firstLag; lag <= lastLag; lag++ {
		s.addCandidate(newInput(series, channel, lag), cost)
	}
}

// setFilterCandidates makes a filter's inputs the only candidates, in the order of its weights.
func (s *inputSearch) setFilterCandidates(index int, extraInputs []input) {
	s.ClearCandidates()
	s.candidates = s.candidates[:0]
	s.addLags(deviationSeries, index, 1, 1, 0)
	s.addLags(changeSeries, index, 1, baseInputCount-1, 0)
	for _, extra := range extraInputs {
		s.addCandidate(extra, 0)
	}
}

// screenChannels fills relations, best first, at a fraction of a regression's cost. Innovations are
// nearly white, so their plain correlation with the errors needs no orthogonalization.
func (s *inputSearch) screenChannels(f *filter, index int) {
	s.setFilterCandidates(index, f.extraInputs)
	s.errors = append(s.errors[:0], s.getSeries(newInput(targetSeries, index, 0))...)
	for slot, candidate := range s.candidates {
		numeric.SubtractScaled(s.errors, s.getSeries(candidate), f.numbers[slot])
	}
	weighted := s.ApplyWeights(s.errors)
	s.filterEnergy = numeric.DotProduct(weighted, s.errors)
	errorVariance := s.filterEnergy/float32(s.rowCount) + 1e-20
	first := max(0, min(index-maxNeighbourCount/2, s.channelCount-maxNeighbourCount))
	count := min(maxNeighbourCount, s.channelCount)
	s.covariances = numeric.Resize(s.covariances, numeric.RoundUpToVector(count*screenedLagCount))
	numeric.Correlate(s.covariances, weighted, s.Data, s.screenedStarts[first*screenedLagCount:][:len(s.covariances)])
	numeric.Multiply(s.covariances, s.covariances, s.covariances)
	numeric.Multiply(s.covariances, s.covariances, s.screenedWeights[first*screenedLagCount:])
	s.relations = s.relations[:0]
	for offset := range count {
		var explained float32
		for _, part := range s.covariances[offset*screenedLagCount:][getFirstLag(first+offset,
			index):screenedLagCount] {
			explained += part
		}
		if explained > float32(minRelationScore*errorVariance) {
			s.relations = append(s.relations, relation{first + offset, explained / errorVariance})
		}
	}
	slices.SortStableFunc(s.relations, func(a, b relation) int { return cmp.Compare(b.score, a.score) })
}

// addNewCandidates adds the channel's own older samples, and recent ones of its best relations. A
// channel that has needed many inputs gets more relations.
func (s *inputSearch) addNewCandidates(index, extraCount int) {
	// A short window overestimates savings, and its changes fall into the peak of a new regime.
	margin := 200 / float32(s.rowCount)
	s.addLags(changeSeries, index, baseInputCount, maxLag, ownInputCost+margin)
	s.addLags(innovationSeries, index, 1, maxLags[innovationSeries], ownInputCost+margin)
	cost := float32(bits.Len(uint(s.channelCount-1))) + margin
	for _, related := range s.relations[:min(len(s.relations), 6+2*extraCount)] {
		if related.channel != index {
			firstLag := getFirstLag(related.channel, index)
			s.addLags(changeSeries, related.channel, firstLag, maxRelatedLag, cost)
			s.addLags(deviationSeries, related.channel, firstLag, firstLag, cost)
		}
	}
}

// listSignificantInputs returns the extra inputs whose weights are distinguishable from 0.
func (f *filter) listSignificantInputs(threshold float32) []input {
	scores := make([]float32, len(f.extraInputs))
	for slot := range scores {
		weight := f.numbers[baseInputCount+slot]
		scores[slot] = float32(weight*weight) / *f.getVariance(baseInputCount + slot)
	}
	if len(scores) == maxExtraCount {
		threshold = min(max(threshold, slices.Min(scores)), fullSignificance)
	}
	var inputs []input
	for slot, score := range scores {
		if score > threshold {
			inputs = append(inputs, f.extraInputs[slot])
		}
	}
	return inputs
}
