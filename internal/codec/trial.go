package codec

import (
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/adaptive"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

// trialSpace is the temporary storage of a chooser.
type trialSpace struct {
	coder    entropy.Coder
	data     []byte
	planner  trained.Planner
	adaptive adaptive.Lane
	// states holds one State for each number of channels.
	states map[int]*trained.State
}

// countBits returns the length of what code writes.
func (t *trialSpace) countBits(code func(*entropy.Coder)) float32 {
	t.coder.StartEncoding(t.data[:0])
	code(&t.coder)
	bitCount := t.coder.GetBitCount()
	t.data = t.coder.FinishEncoding()
	return bitCount
}

func (t *trialSpace) copyState(from *trained.State) *trained.State {
	if t.states == nil {
		t.states = map[int]*trained.State{}
	}
	if t.states[from.ChannelCount] == nil {
		t.states[from.ChannelCount] = trained.NewState(from.ChannelCount)
	}
	state := t.states[from.ChannelCount]
	state.CopyFrom(from)
	return state
}

// tryExperts returns the candidate that codes w.frame in the fewest bits, those bits, and its state
// afterwards. It starts from start, whose expert is at current or -1, or if that is nil
// from the adaptive predictor's estimates.
func (h *chooser) tryExperts(
	l *lane, w *workspace, start *trained.State, current int, candidates []int,
) (best int, bestBits float32, state *trained.State) {
	f, isNewRate := &w.frame, l.parameters.current.Decimated != l.predictors.isDecimated
	hasStart, usual := start != nil, candidates[min(h.rank, len(candidates)-1)]
	if !hasStart {
		start = trained.NewState(h.part.ChannelCount)
	}
	tryExpert := func(index, pathCount int) float32 {
		expert := h.part.Experts[index]
		if !hasStart {
			resumeTrained(start, l.predictors.adaptive.GetActive(), h.part, expert)
		}
		state = w.trial.copyState(start)
		if index != current || isNewRate {
			state.SetExpert(expert, isNewRate)
		}
		state.FindJumps(f)
		w.trial.planner.Plan(state, h.part, expert, f, pathCount)
		bitCount := w.trial.countBits(func(c *entropy.Coder) { state.Code(c, h.part, expert, f) })
		return bitCount + float32(expertSwitchBits*numeric.ToInt(current >= 0 && index != usual))
	}
	best, bestBits = usual, 0
	first, last := best, best
	if len(candidates) > 1 {
		bestBits = tryExpert(first, 1)
		// Other experts are tried when the cost rises, and otherwise in turn.
		scanBits := bestBits / float32(f.ScanCount)
		triesAll := !hasStart || h.pathCount >= len(candidates) || scanBits > float32(h.meanScanBits*maxCostRise)
		h.trialCount++
		for rank, index := range candidates {
			if index == first || !triesAll && rank != h.trialCount%len(candidates) {
				continue
			}
			if bitCount := tryExpert(index, 1); bitCount < bestBits {
				best, bestBits = index, bitCount
			}
			last = index
		}
		h.rank = slices.Index(candidates, best)
		h.meanScanBits += float32((bestBits/float32(f.ScanCount) - h.meanScanBits) * 0.25)
	}
	if len(candidates) == 1 || best != last || h.part.Experts[best].Overlap > 0 {
		bestBits = tryExpert(best, h.pathCount)
	}
	return best, bestBits, state
}
