package codec

import (
	"fmt"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/codec/internal/slow"
	"twinsync.example/twinsync/internal/schema"
)

// maxAdoptionScanCount is the age of a slow segment from which it has learned too much to start again from a model.
const maxAdoptionScanCount = 64

// codeSlowSamples fills w.values in a segment with the slow predictor. Such a segment can adopt a model once, and
// uses it only in that frame, since the predictor copies what it needs.
func (l *lane) codeSlowSamples(w *workspace, chooser *chooser) {
	s, scanCount := &l.predictors, len(w.table.Times)
	s.selection.isTrained = false
	earlierCount := l.scans.GetScanCount() - uint64(scanCount-numeric.ToInt(w.table.IsContinued))
	if scanCount > 0 && !s.hasAdopted && earlierCount < maxAdoptionScanCount &&
		l.coder.CodeFlag(&s.isTrained, chooser != nil && chooser.model != nil) {
		l.codeAdoption(chooser)
	}
	l.correctionCount += uint64(s.slow.Code(&l.coder, &residual.Samples{
		ScanCount: scanCount, Quantizers: w.quantizers, Readings: w.readings, Values: w.values,
	}))
}

// codeAdoption names the model of chooser, which is nil when decoding, and starts the predictor from it.
func (l *lane) codeAdoption(chooser *chooser) {
	c, s := &l.coder, &l.predictors
	var hash ModelHash
	if chooser != nil {
		s.model, hash = chooser.model, chooser.model.hash
	}
	if c.CodeRawBit(hash != s.selection.hash) {
		s.selection.hash = ModelHash(c.CodeRawBits(uint64(hash), modelHashBits))
	}
	prior := l.resolveModel().findPrior(l)
	if s.model = nil; prior == nil {
		c.Fail(fmt.Errorf("model %v has no prior for this lane", s.selection.hash))
		return
	}
	s.slow.Adopt(prior)
	s.selection.isTrained, s.hasAdopted = true, true
}

// findPrior returns the part of m, which may be nil, that fits the slow predictor of l, or nil.
func (m *Model) findPrior(l *lane) *slow.Prior {
	if m == nil || l.predictors.slow == nil || len(l.bounds.Columns) == 0 ||
		l.channels[0].Priority >= schema.PriorityCount {
		return nil
	}
	if prior := &m.parameters.Priors[l.channels[0].Priority]; prior.GetChannelCount() == len(l.bounds.Columns) {
		return prior
	}
	return nil
}

// GainsFromModel reports whether the segment uses the model with hash, or is slow and has started from any model.
func (l *lane) GainsFromModel(hash ModelHash) bool {
	used, isUsed := l.GetModelHash()
	return isUsed && used == hash || l.predictors.hasAdopted
}
