package codec

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/adaptive"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/codec/internal/slow"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

// selection names the predictor of the bounded channels.
type selection struct {
	// isTrained selects the expert at expertIndex of the model with hash. Otherwise the adaptive
	// predictor codes, and hash is that of the model that a later frame can use without naming it.
	isTrained   bool
	hash        ModelHash
	expertIndex int
}

// predictorSet holds a lane's predictors. Only the selected one runs.
type predictorSet struct {
	// A segment has either slow or adaptive. With slow, selection.isTrained means that the last frame has adopted a
	// model.
	slow      *slow.Predictor
	adaptive  *adaptive.Lane
	selection selection
	// rank is the position of the last expert that a frame named among its candidates, which are in the
	// order of their regimes. It outlasts a change of the level or of the reference.
	rank int
	// isDecimated is the flag of the frame in which the last scan started.
	isDecimated bool
	// hasAdopted means that slow has started from a model.
	hasAdopted bool
	// state is nil until the first trained frame.
	state *trained.State
	// model caches the model with selection.hash, and resolve finds it in a decoder.
	model   *Model
	resolve ModelResolver

	isTrained, hasNewModel entropy.BitModel
	// changes has one bit for each of the last selections, set if it was new. isNew is indexed by their number.
	changes uint8
	isNew   [3]entropy.BitModel
	ranks   [trained.MaxExpertCount]entropy.BitModel
}

func (s *predictorSet) allocate(quantizers []residual.Quantizer, isSlow bool) {
	if *s = (predictorSet{resolve: s.resolve}); isSlow {
		s.slow = slow.New(len(quantizers))
		return
	}
	s.adaptive = new(adaptive.Lane)
	entropy.InitializeRare(&s.isNew[0])
	s.isNew[1], s.isNew[2] = entropy.NewBitModel(0.2, 4), entropy.NewBitModel(0.4, 4)
	s.isTrained, s.hasNewModel = entropy.NewBitModel(0.75, 2), entropy.NewBitModel(0.125, 2)
	s.adaptive.Allocate(quantizers)
}

func (s *predictorSet) startSegment(identity uint64) {
	if s.adaptive != nil {
		s.adaptive.GetFullRate().StartSegment(identity)
	}
}

// enableSelection lets an encoder choose the inputs of filters.
func (s *predictorSet) enableSelection(identity uint64) {
	if s.slow != nil {
		s.slow.EnableSelection(identity)
	} else {
		s.adaptive.GetFullRate().EnableSelection(identity)
	}
}

// prefetchHeader requests the predictor's own fields, through which prefetchState finds the rest.
func (s *predictorSet) prefetchHeader() {
	switch {
	case s.slow != nil:
		prefetch.Load(s.slow)
	case s.selection.isTrained:
		prefetch.Load(s.state)
	default:
		prefetch.Load(s.adaptive)
	}
}

func (s *predictorSet) prefetchState() {
	switch {
	case s.slow != nil:
		s.slow.Prefetch()
	case s.selection.isTrained:
		s.state.Prefetch()
	default:
		s.adaptive.GetActive().Prefetch()
	}
}

// moveEstimate is for fault tests.
func (s *predictorSet) moveEstimate(index int, unit float64) {
	getNoChange := func(int) float32 { return 0 }
	switch {
	case s.slow != nil:
		s.slow.MoveEstimate(index, unit)
	case s.selection.isTrained:
		s.state.Resume(index, s.state.GetEstimate(index, unit)+unit, 0, 0, getNoChange)
	default:
		estimate, _ := s.adaptive.GetActive().GetEstimate(index)
		s.adaptive.GetActive().Resume(index, estimate+unit, 0, 0, getNoChange)
	}
}

// codeBoundedSamples fills w.values. A scan that the frame continues stays with the predictor that started it.
func (l *lane) codeBoundedSamples(w *workspace, chooser *chooser, attachment []byte) {
	if l.predictors.slow != nil {
		l.codeSlowSamples(w, chooser)
		return
	}
	f, width := &w.frame, len(l.bounds.Columns)
	continuedCount := numeric.ToInt(w.table.IsContinued)
	setScans := func(start, end int) {
		f.Samples = residual.Samples{
			ScanCount: end - start, IsContinued: start < continuedCount, Quantizers: w.quantizers,
			Readings: w.readings[start*width : end*width], Values: w.values[start*width : end*width],
		}
		f.Jumps = f.Jumps[:0]
		f.Plan = f.Plan[:0]
		f.Reference, f.IntervalsMs = nil, nil
		if l.parameters.current.Decimated {
			f.IntervalsMs = w.scanIntervalsMs[start:end]
		}
	}
	if w.table.IsContinued && l.coder.Err() == nil {
		setScans(0, 1)
		if chooser != nil {
			chooser.continueScan(l, w)
		}
		l.codeSamples(f, 1)
	}
	if l.coder.Err() != nil {
		return
	}
	// The scans that refer to the high lane and the later ones each have their own predictor.
	referencedEnd := continuedCount + w.referencedCount
	for part, scans := range [2][2]int{{continuedCount, referencedEnd}, {referencedEnd, len(w.table.Times)}} {
		if scans[0] == scans[1] || l.coder.Err() != nil {
			continue
		}
		setScans(scans[0], scans[1])
		pathCount := 1
		switch {
		case chooser != nil && part == 0:
			l.loadReference(w, nil)
			f.Reference = w.reference
			fallthrough
		case chooser != nil:
			pathCount = chooser.pathCount
			l.codeSelection(chooser.selectPredictor(l, w), chooser.model, part == 0)
		default:
			l.codeSelection(selection{}, nil, part == 0)
			if part == 0 && l.needsReference() {
				l.loadReference(w, attachment)
				f.Reference = w.reference
			}
		}
		l.codeSamples(f, pathCount)
	}
}

func (l *lane) needsReference() bool {
	if !l.predictors.selection.isTrained {
		return false
	}
	_, expert := l.getExpert()
	return expert != nil && expert.HasReference()
}

func (l *lane) codeSamples(f *trained.Frame, pathCount int) {
	s := &l.predictors
	if !s.selection.isTrained {
		l.correctionCount += uint64(s.adaptive.Code(&l.coder, &f.Samples, pathCount))
		return
	}
	part, expert := l.getExpert()
	switch {
	case expert == nil:
	case expert.HasReference() && !f.IsContinued &&
		len(f.Reference) != (f.ScanCount+2*trained.ReferenceMargin)*len(part.ReferenceCenters):
		l.coder.Fail(errors.New("the frame has no reference that fits its expert"))
	default:
		l.correctionCount += uint64(s.state.Code(&l.coder, part, expert, f))
	}
}

// resolveModel returns the selected model, or fails and returns nil.
func (l *lane) resolveModel() *Model {
	s, hash := &l.predictors, l.predictors.selection.hash
	if l.coder.Err() != nil {
		return nil
	}
	if s.model == nil || s.model.hash != hash {
		err := ErrModelUnknown
		if s.resolve != nil {
			s.model, err = s.resolve(hash)
		}
		if err != nil {
			l.coder.Fail(fmt.Errorf("resolve model %v: %w", hash, err))
			return nil
		}
	}
	return s.model
}

// getModelPart returns the lane's part of the selected model, or fails and returns nil.
func (l *lane) getModelPart() *trained.Lane {
	part := l.resolveModel().findLane(l)
	if part == nil && l.coder.Err() == nil {
		l.coder.Fail(fmt.Errorf("model %v has no expert for this lane", l.predictors.selection.hash))
	}
	return part
}

// getExpert returns the selected expert, or fails and returns nil.
func (l *lane) getExpert() (*trained.Lane, *trained.Expert) {
	selected, part := &l.predictors.selection, l.getModelPart()
	if part == nil || selected.expertIndex >= len(part.Experts) {
		l.coder.Fail(fmt.Errorf("model %v has no expert %d for this lane", selected.hash, selected.expertIndex))
		return nil, nil
	}
	return part, part.Experts[selected.expertIndex]
}

// codeExpert sets the selection to next. In an encoder, model has next.hash if next is trained.
func (l *lane) codeExpert(next selection, model *Model, hasReference bool) {
	c, s := &l.coder, &l.predictors
	p := &l.parameters.current
	next.hash = cmp.Or(next.hash, s.selection.hash)
	rank, isNew := 0, next.isTrained != s.selection.isTrained || next.hash != s.selection.hash
	if next.isTrained {
		candidates := model.findLane(l).GetCandidates(p.Level, p.Decimated, hasReference)
		s.model, rank = model, slices.Index(candidates, next.expertIndex)
		isNew = isNew || rank != min(s.rank, len(candidates)-1)
	}
	isNew = c.CodeFlag(&s.isNew[min(bits.OnesCount8(s.changes), len(s.isNew)-1)], isNew)
	s.changes = (s.changes<<1 | uint8(numeric.ToInt(isNew))) & 0xf
	if isNew {
		if c.CodeFlag(&s.hasNewModel, next.hash != s.selection.hash) {
			s.selection.hash = ModelHash(c.CodeRawBits(uint64(next.hash), modelHashBits))
		}
		s.selection.isTrained = c.CodeFlag(&s.isTrained, next.isTrained)
	}
	if !s.selection.isTrained {
		return
	}
	candidates := l.getModelPart().GetCandidates(p.Level, p.Decimated, hasReference)
	if len(candidates) == 0 {
		c.Fail(fmt.Errorf("model %v has no expert for this frame", s.selection.hash))
		return
	}
	if isNew && len(candidates) > 1 {
		s.rank = c.CodeSymbol(s.ranks[:1<<bits.Len(uint(len(candidates)-1))], rank)
	}
	s.selection.expertIndex = candidates[min(s.rank, len(candidates)-1)]
}

// codeSelection codes the predictor of the frame's new scans, and continues it from the previous one's estimates.
func (l *lane) codeSelection(next selection, model *Model, hasReference bool) {
	s := &l.predictors
	previous := s.selection
	l.codeExpert(next, model, hasReference)
	isDecimated := l.parameters.current.Decimated
	isNewRate := isDecimated != s.isDecimated
	s.isDecimated = isDecimated
	if !s.selection.isTrained {
		if previous.isTrained {
			resumeAdaptive(s.adaptive, s.state, l.bounds.Quantizers, isDecimated != isNewRate)
		}
		s.adaptive.SetDecimated(isDecimated)
		return
	}
	part, expert := l.getExpert()
	if expert == nil {
		s.selection = previous
		return
	}
	if !previous.isTrained {
		if s.state == nil {
			s.state = trained.NewState(part.ChannelCount)
		}
		resumeTrained(s.state, s.adaptive.GetActive(), part, expert)
	}
	if s.selection != previous || isNewRate {
		s.state.SetExpert(expert, isNewRate)
	}
}

// resumeTrained continues to from the estimates of from.
func resumeTrained(to *trained.State, from *adaptive.Predictor, part *trained.Lane, expert *trained.Expert) {
	for index := range to.ChannelCount {
		getChange := func(lag int) float32 { return from.GetChange(index, lag) }
		if estimate, hasEstimate := from.GetEstimate(index); hasEstimate && numeric.IsFinite(estimate) {
			to.Resume(index, estimate, from.GetDeviation(index), from.GetMagnitude(index), getChange)
		} else {
			to.Resume(index, part.Centers[index], 0, expert.Magnitudes[index], getChange)
		}
	}
}

// resumeAdaptive continues to from the estimates of from, whose last scan was decimated or not.
func resumeAdaptive(to *adaptive.Lane, from *trained.State, quantizers []residual.Quantizer, isDecimated bool) {
	to.SetDecimated(isDecimated)
	predictor := to.GetActive()
	predictor.SetQuantizers(quantizers)
	for index, quantizer := range quantizers {
		getChange := func(lag int) float32 { return from.GetChange(index, lag) }
		estimate := from.GetEstimate(index, quantizer.Unit)
		predictor.Resume(index, estimate, from.GetDeviation(index), from.GetMagnitude(index), getChange)
	}
}

func (s *predictorSet) visitState(v *entropy.StateVisitor, channelCount int) {
	if s.slow != nil {
		entropy.VisitSigned(v, &s.isTrained)
		entropy.VisitUnsigned(v, &s.selection.hash, math.MaxUint64)
		v.VisitBool(&s.selection.isTrained)
		v.VisitBool(&s.hasAdopted)
		s.slow.VisitState(v)
		return
	}
	entropy.VisitSigned(v, &s.isTrained, &s.hasNewModel)
	v.VisitModels(s.isNew[:])
	entropy.VisitUnsigned(v, &s.changes, math.MaxUint8)
	entropy.VisitUnsigned(v, &s.selection.hash, math.MaxUint64)
	v.VisitBool(&s.isDecimated)
	s.adaptive.VisitState(v)
	if channelCount == 0 || channelCount > trained.MaxChannelCount ||
		!visitPresence(v, &s.state, func() *trained.State { return trained.NewState(channelCount) }) {
		return
	}
	v.VisitBool(&s.selection.isTrained)
	entropy.VisitUnsigned(v, &s.selection.expertIndex, trained.MaxExpertCount-1)
	entropy.VisitUnsigned(v, &s.rank, trained.MaxExpertCount-1)
	v.VisitModels(s.ranks[:])
	s.state.VisitState(v)
}
