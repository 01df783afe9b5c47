package codec

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/adaptive"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A lane changes its kind of predictor once the other one has saved switchBits, plus switchBitsPerChannel for
	// each bounded channel. Savings of the one in use count up to maxAdvantageRatio times as much.
	switchBits, switchBitsPerChannel, maxAdvantageRatio = 64, 4, 2
	// expertSwitchBits is the cost of naming another expert.
	expertSwitchBits = 8
)

// chooser selects an encoder's predictor by measured cost. Its choices never affect correctness.
//
// The kind of predictor that is not in use codes every frame too, with a state of its own, into a
// buffer that is discarded.
type chooser struct {
	// model is nil, or has the part that fits the lane.
	model     *Model
	part      *trained.Lane
	pathCount int
	// shadow is the adaptive predictor as it would be without a model. It is nil unless a model is in use.
	shadow *adaptive.Lane
	// probe is the state that the model would have with the expert at probeIndex. It is nil if a model is in use.
	probe      *trained.State
	probeIndex int
	// advantage is the number of bits that the model has recently saved, or would have.
	advantage float32
}

// trialSpace is the temporary storage of a chooser.
type trialSpace struct {
	coder   entropy.Coder
	data    []byte
	planner trained.Planner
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

func (h *chooser) setModel(model *Model, part *trained.Lane) {
	if part == nil {
		model = nil
	}
	if model != h.model {
		h.model, h.part = model, part
		h.probe, h.advantage = nil, 0
	}
}

// continueScan passes w.frame, which continues a scan, to the predictor that is not in use.
func (h *chooser) continueScan(l *lane, w *workspace) {
	f := &w.frame
	if h.shadow != nil {
		w.trial.countBits(func(c *entropy.Coder) { h.shadow.Code(c, &f.Samples) })
		l.predictors.state.FindJumps(f)
	} else if h.probe != nil {
		h.probe.FindJumps(f)
		w.trial.countBits(func(c *entropy.Coder) { h.probe.Code(c, h.part, h.part.Experts[h.probeIndex], f) })
	}
}

// listExperts returns the indexes of the experts for the frame's rate and the nearest level.
func (h *chooser) listExperts(dst []int, p *schema.Parameters, hasReference bool) []int {
	bestDistance := math.MaxInt
	for index, expert := range h.part.Experts {
		if expert.IsDecimated != p.Decimated || expert.HasReference() && !hasReference {
			continue
		}
		// An expert of a wider level is a little farther, and one that ignores the reference too.
		difference := int(expert.Level) - int(p.Level)
		distance := 4*max(difference, -difference) + 2*numeric.ToInt(difference > 0) + numeric.ToInt(!expert.HasReference())
		if distance < bestDistance {
			dst, bestDistance = dst[:0], distance
		}
		if distance == bestDistance {
			dst = append(dst, index)
		}
	}
	return dst
}

// selectPredictor returns the predictor for w.frame, and sets the frame's jumps and plan.
func (h *chooser) selectPredictor(l *lane, w *workspace) selection {
	var buffer [trained.MaxExpertCount]int
	var candidates []int
	if h.model != nil {
		candidates = h.listExperts(buffer[:0], &l.parameters.current, len(w.frame.Reference) > 0)
	}
	if len(candidates) == 0 {
		h.probe = nil
		return h.selectAdaptive(l)
	}
	s := &l.predictors
	isFirst := l.scans.GetScanCount() == uint64(w.frame.ScanCount)
	threshold := float32(switchBits + switchBitsPerChannel*len(l.bounds.Columns))
	if !s.selection.isTrained && !isFirst && h.advantage <= threshold {
		h.runProbe(l, w, candidates)
		return selection{}
	}
	current := -1
	if s.selection.isTrained && s.selection.hash == h.model.hash {
		current = s.selection.expertIndex
	}
	if !s.selection.isTrained {
		h.probe, h.shadow = nil, s.adaptive.Fork()
	}
	index, bitCount, _ := h.tryExperts(l, w, s.state, s.selection.isTrained, current, candidates)
	h.shadow.SetDecimated(l.parameters.current.Decimated)
	saving := w.trial.countBits(func(c *entropy.Coder) { h.shadow.Code(c, &w.frame.Samples) }) - bitCount
	h.advantage = min(h.advantage+saving, maxAdvantageRatio*threshold)
	if h.advantage < -threshold || isFirst && saving < switchBits {
		return h.selectAdaptive(l)
	}
	return selection{isTrained: true, hash: h.model.hash, expertIndex: index}
}

func (h *chooser) selectAdaptive(l *lane) selection {
	if h.shadow != nil {
		h.shadow = nil
		l.predictors.adaptive.Join()
	}
	return selection{}
}

// runProbe codes the frame with the model while the adaptive predictor is in use. recordCost completes the comparison.
func (h *chooser) runProbe(l *lane, w *workspace, candidates []int) {
	current := h.probeIndex
	if h.probe == nil {
		current = -1
	}
	index, bitCount, state := h.tryExperts(l, w, h.probe, h.probe != nil, current, candidates)
	if h.probe == nil {
		h.probe = trained.NewState(h.part.ChannelCount)
	}
	h.probe.CopyFrom(state)
	h.probeIndex = index
	h.advantage -= bitCount
}

// recordCost takes the length of the samples that the selected predictor has coded.
func (h *chooser) recordCost(l *lane, bitCount float32) {
	if h.probe != nil {
		threshold := float32(switchBits + switchBitsPerChannel*len(l.bounds.Columns))
		h.advantage = max(h.advantage+bitCount, -maxAdvantageRatio*threshold)
	}
}

// tryExperts returns the candidate that codes w.frame in the fewest bits, those bits, and its state
// afterwards. It starts from start, whose expert is at current or -1, if hasStart is set, and
// otherwise from the adaptive predictor's estimates.
func (h *chooser) tryExperts(
	l *lane, w *workspace, start *trained.State, hasStart bool, current int, candidates []int,
) (best int, bestBits float32, state *trained.State) {
	f, isNewRate := &w.frame, l.parameters.current.Decimated != l.predictors.isDecimated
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
		return bitCount + float32(expertSwitchBits*numeric.ToInt(index != current))
	}
	best, bestBits = candidates[0], math.MaxFloat32
	last := best
	for _, index := range candidates {
		if len(candidates) == 1 {
			break
		}
		if bitCount := tryExpert(index, 1); bitCount < bestBits {
			best, bestBits = index, bitCount
		}
		last = index
	}
	if len(candidates) == 1 || best != last || h.part.Experts[best].Overlap > 0 {
		bestBits = tryExpert(best, h.pathCount)
	}
	return best, bestBits, state
}
