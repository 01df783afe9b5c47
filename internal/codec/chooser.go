package codec

import (
	"twinsync.example/twinsync/internal/codec/internal/adaptive"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/lookahead"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

const (
	// A lane changes its kind of predictor once the other one has saved switchBits, plus switchBitsPerChannel for
	// each bounded channel. Savings of the one in use count up to maxAdvantageRatio times as much.
	switchBits, switchBitsPerChannel, maxAdvantageRatio = 24, 1, 1.5
	// modelBonus keeps a model that is about as good in use, so that it is ready for a storm.
	modelBonus = 0.01
	// maxCostRise is the ratio of an expert's cost to the recent mean from which all others are tried.
	maxCostRise = 1.15
	// The adaptive predictor codes a segment's first warmUpScanCount scans at the nominal bounds, unless the
	// model would save more than maxWarmUpBits per sample and maxWarmUpExcess per channel.
	warmUpScanCount, maxWarmUpBits, maxWarmUpExcess = 300, 0.6, 16
	// Frames with fewer than minComparedScanCount scans that follow within minComparedIntervalMs are
	// compared only for comparedScanCount of every comparisonPeriod scans, which count samplingWeight times.
	minComparedScanCount, minComparedIntervalMs         = 4, 450
	comparedScanCount, comparisonPeriod, samplingWeight = 4, 48, 4
	// expertSwitchBits is the cost of naming another expert.
	expertSwitchBits = 4
	// Look-ahead cannot make the adaptive predictor cheaper than minLookAheadRatio times its cost without.
	minLookAheadRatio = 0.85
	// A lane that does not use the model yet names it after namingScanCount scans, so that the hash's
	// bits do not fall into the start of a storm. A short segment saves them.
	namingScanCount = 128
)

// chooser selects an encoder's predictor by measured cost. Its choices never affect correctness.
//
// The kind of predictor that is not in use codes every frame too, with a state of its own, into a
// buffer that is discarded.
type chooser struct {
	gridFinder         field.GridFinder
	allowsCompactMarks bool
	// model is nil, or has the part that fits the lane. A slow lane has no part, and takes the model's prior.
	model     *Model
	part      *trained.Lane
	pathCount int
	// shadow is the adaptive predictor as it would be without a model. It is nil unless a model is in use.
	shadow *adaptive.Lane
	// probe is the state that the model would have with the expert at probeIndex. It is nil if a model is in use.
	probe      *trained.State
	probeIndex int
	// rank is the position of the last expert among its candidates.
	rank, trialCount int
	// warmUpExcess is the number of bits by which the recent warm-up has cost more than maxWarmUpBits per sample.
	warmUpExcess float32
	skipsWarmUp  bool
	meanScanBits float32
	// The last frame ended at previousMs. isSampling means that only some such frames are compared, and
	// isPaused that it was not.
	isSampling, isPaused bool
	previousMs           int64
	// isClose means that look-ahead might have made the adaptive predictor the cheaper one in the last frame.
	// Otherwise its trial saves that time.
	isClose bool
	// advantage is the number of bits that the model has recently saved, or would have.
	advantage   float32
	saving      Saving
	expectation Expectation
}

func (h *chooser) setModel(model *Model, part *trained.Lane) {
	if model != h.model {
		h.model, h.part = model, part
		h.probe, h.advantage = nil, 0
	}
}

// continueScan passes w.frame, which continues a scan, to the predictor that is not in use.
func (h *chooser) continueScan(l *lane, w *workspace) {
	f := &w.frame
	if h.shadow != nil {
		if !h.isPaused {
			w.trial.countBits(func(c *entropy.Coder) { h.shadow.Code(c, &f.Samples, 1) })
		}
		l.predictors.state.FindJumps(f)
	} else if h.probe != nil {
		h.probe.FindJumps(f)
		w.trial.countBits(func(c *entropy.Coder) { h.probe.Code(c, h.part, h.part.Experts[h.probeIndex], f) })
	}
}

// mayRefer reports whether the model has a use for the high lane, and is not clearly worse than none.
func (h *chooser) mayRefer(l *lane) bool {
	return h.model != nil && len(h.part.ReferenceCenters) > 0 && !l.parameters.current.Decimated &&
		h.advantage > -getSwitchThreshold(l)
}

func getSwitchThreshold(l *lane) float32 {
	return float32(switchBits + switchBitsPerChannel*len(l.bounds.Columns))
}

// selectPredictor returns the predictor for w.frame, and sets the frame's jumps and plan.
func (h *chooser) selectPredictor(l *lane, w *workspace) selection {
	p := &l.parameters.current
	candidates := h.part.GetCandidates(p.Level, p.Decimated, len(w.frame.Reference) > 0)
	if len(candidates) == 0 {
		h.probe = nil
		return h.selectAdaptive(l)
	}
	s := &l.predictors
	usual := candidates[min(s.rank, len(candidates)-1)]
	if h.pause(l, w, h.part.Experts[usual]) {
		return selection{isTrained: s.selection.isTrained, hash: s.selection.hash, expertIndex: usual}
	}
	start := h.probe
	current := h.probeIndex
	adaptiveLane := h.shadow
	if s.selection.isTrained {
		start, current = s.state, s.selection.expertIndex
	} else {
		adaptiveLane = &w.trial.adaptive
		adaptiveLane.CopyFrom(s.adaptive)
	}
	if start == nil || s.selection.isTrained && s.selection.hash != h.model.hash {
		current = -1
	}
	index, modelBits, state := h.tryExperts(l, w, start, current, candidates)
	adaptiveBits := h.countAdaptiveBits(l, w, adaptiveLane)
	h.recordSaving(l, &w.frame, adaptiveBits, modelBits)
	h.isClose = modelBits > float32(adaptiveBits*minLookAheadRatio)
	leaveBits, enterBits := h.addSaving(l, h.part.Experts[index], float32(adaptiveBits*(1+modelBonus))-modelBits)
	isWarmingUp := !s.selection.isTrained && h.warmUp(l, &w.frame, adaptiveBits-modelBits)
	switch {
	case s.selection.isTrained && h.advantage < leaveBits:
		return h.selectAdaptive(l)
	case !s.selection.isTrained && (isWarmingUp || h.advantage <= enterBits):
		if h.probe == nil {
			h.probe = trained.NewState(h.part.ChannelCount)
		}
		h.probe.CopyFrom(state)
		h.probeIndex = index
		if l.scans.GetScanCount() >= namingScanCount {
			return selection{hash: h.model.hash}
		}
		return selection{}
	case !s.selection.isTrained:
		// The plan was made for the probe's state, but the model starts from the adaptive predictor's.
		h.tryExperts(l, w, nil, -1, []int{index})
		h.probe, h.shadow = nil, s.adaptive.Fork()
		h.countAdaptiveBits(l, w, h.shadow)
	}
	return selection{isTrained: true, hash: h.model.hash, expertIndex: index}
}

// addSaving adds to h.advantage, and returns its values at which the lane leaves and enters the model.
func (h *chooser) addSaving(l *lane, expert *trained.Expert, savedBits float32) (leaveBits, enterBits float32) {
	threshold := getSwitchThreshold(l)
	limit := float32(maxAdvantageRatio * threshold)
	// The first frame that uses a model pays for its hash.
	hashBits := float32(modelHashBits * numeric.ToInt(l.predictors.selection.hash != h.model.hash))
	if l.parameters.current.Decimated != l.predictors.isDecimated {
		// Decimated frames are so rare that a forecaster would take minutes to earn its use.
		h.advantage = float32(limit * float32(numeric.ToInt(expert.Forecaster != nil)))
	}
	if h.isSampling {
		savedBits = float32(savedBits * samplingWeight)
	}
	h.advantage = min(max(h.advantage+savedBits, -limit), limit+hashBits)
	return -threshold, threshold + hashBits
}

// pause reports whether w.frame keeps the regime in use without a comparison, and prepares it for that.
// A lane that sends each scan at once has spare capacity, and comparing all its frames would take ten
// times as long as coding them. A device with little look-ahead is short of CPU time, and must not need
// more of it when its frames grow because it is behind.
func (h *chooser) pause(l *lane, w *workspace, usual *trained.Expert) bool {
	s, f := &l.predictors, &w.frame
	p := &l.parameters.current
	timeMs := w.table.Times[len(w.table.Times)-1]
	isFrequent := f.ScanCount < minComparedScanCount && uint64(timeMs-h.previousMs) < minComparedIntervalMs
	savesTime := isFrequent || h.pathCount < lookahead.MinPathCount
	isValid := !s.selection.isTrained || s.selection.hash == h.model.hash && !s.state.ExceedsTraining(usual)
	// The identity spreads the comparisons of a site's lanes.
	isDue := int((l.scans.GetScanCount()+l.identity)%comparisonPeriod) < max(comparedScanCount, f.ScanCount)
	wasPaused := h.isPaused
	h.previousMs, h.isSampling = timeMs, savesTime && isValid && p.Level == 0 && !p.Decimated
	h.isPaused = h.isSampling && !isDue
	switch {
	case h.isPaused && s.selection.isTrained:
		s.state.FindJumps(f)
	case h.isPaused:
		h.probe = nil
	case wasPaused && h.shadow != nil:
		resumeAdaptive(h.shadow, s.state, l.bounds.Quantizers, s.isDecimated)
	}
	return h.isPaused
}

// warmUp reports whether the adaptive predictor should go on with f although the model would save
// savedBits. It learns only while it codes, and must be ready for weather that the model has never seen.
func (h *chooser) warmUp(l *lane, f *trained.Frame, savedBits float32) bool {
	p := &l.parameters.current
	h.warmUpExcess = max(h.warmUpExcess+savedBits-float32(maxWarmUpBits*float32(len(f.Readings))), 0)
	return !h.skipsWarmUp && l.scans.GetScanCount() <= warmUpScanCount && p.Level == 0 && !p.Decimated &&
		h.warmUpExcess < float32(maxWarmUpExcess*len(l.bounds.Columns))
}

func (h *chooser) countAdaptiveBits(l *lane, w *workspace, predictor *adaptive.Lane) float32 {
	pathCount := 1
	if h.isClose {
		pathCount = h.pathCount
	}
	predictor.SetDecimated(l.parameters.current.Decimated)
	return w.trial.countBits(func(c *entropy.Coder) { predictor.Code(c, &w.frame.Samples, pathCount) })
}

func (h *chooser) selectAdaptive(l *lane) selection {
	if h.shadow != nil {
		h.shadow = nil
		l.predictors.adaptive.Join()
	}
	return selection{}
}
