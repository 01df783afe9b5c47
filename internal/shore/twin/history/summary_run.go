package history

import (
	"encoding/binary"
	"math"

	"twinsync.example/twinsync/internal/base/wire"
)

// hasRun reports whether s.run is valid. Summaries from before that field lack it.
func (s *Summary) hasRun() bool { return s.flags&summaryHasRun != 0 }

// getBoundary returns the sample that s.run leaves out, if there is one.
func (s *Summary) getBoundary() (Point, bool) {
	return Point{s.firstMs, s.boundaryValue, s.boundaryBound}, s.flags&summaryHasBoundary != 0
}

// addToRun includes a good sample, before the counts do.
func (s *Summary) addToRun(p Point) {
	if p.TimeMs == s.firstMs {
		if s.getCount() == 0 && p.TimeMs%rollupMs == 0 {
			s.boundaryValue, s.boundaryBound = p.Value, p.Bound
			s.flags |= summaryHasBoundary
			return
		}
		if boundary, found := s.getBoundary(); found {
			// The boundary must be the only good sample of its time.
			s.run.addPoint(boundary)
			s.boundaryValue, s.boundaryBound = 0, 0
			s.flags &^= summaryHasBoundary
		}
	}
	s.run.addPoint(p)
}

// getExtremes returns the extremes of all good samples.
func (s *Summary) getExtremes() (minimum, maximum float64) {
	if s.held.weight == 0 {
		return s.last.minimum, s.last.maximum
	}
	minimum, maximum = s.held.minimum, s.held.maximum
	if s.last.weight != 0 {
		widenInterval(&minimum, &maximum, s.last.minimum, s.last.maximum)
	}
	return minimum, maximum
}

// deriveRun returns what a Summary without a run tells of one: the count and the extremes, and the
// last sample if it is good and alone at its time. The times are those of all samples, good or bad.
func (s *Summary) deriveRun() run {
	derived := run{
		count: s.goodCount, first: Point{TimeMs: s.firstMs}, maxBound: s.maxBound,
		last: Point{s.lastMs, s.last.minimum, s.last.boundSum / sumScale},
	}
	derived.minimum, derived.maximum = s.getExtremes()
	return derived
}

// predictedField is a field that usually equals its prediction, and then takes one byte.
type predictedField struct {
	field      *float64
	prediction float64
}

// listPredictedFields returns the fields of s.run whose predictions follow from the rest of s and from run.first.Value.
func (s *Summary) listPredictedFields() [8]predictedField {
	r := &s.run
	minimum, maximum := s.getExtremes()
	return [...]predictedField{
		{&r.last.Value, s.last.minimum}, {&r.resetSum, 0}, {&r.minimum, minimum}, {&r.maximum, maximum},
		{&r.first.Bound, s.maxBound}, {&r.last.Bound, s.maxBound}, {&r.minBound, s.maxBound}, {&r.maxBound, s.maxBound},
	}
}

func (s *Summary) appendRun(dst []byte) []byte {
	if boundary, found := s.getBoundary(); found {
		dst = wire.AppendFloat64(wire.AppendFloat64(dst, boundary.Value), boundary.Bound)
	}
	r := &s.run
	if r.count == 0 {
		return dst
	}
	dst = binary.AppendVarint(binary.AppendVarint(dst, r.first.TimeMs-s.firstMs), s.lastMs-r.last.TimeMs)
	dst = wire.AppendFloat64(wire.AppendFloat64(dst, r.first.Value), r.sum)
	for _, predicted := range s.listPredictedFields() {
		dst = binary.AppendUvarint(dst, math.Float64bits(*predicted.field)^math.Float64bits(predicted.prediction))
	}
	return dst
}

func (s *Summary) readRun(reader *wire.Reader) {
	r := &s.run
	r.count = s.goodCount
	if s.flags&summaryHasBoundary != 0 {
		s.boundaryValue, s.boundaryBound = reader.ReadFloat64(), reader.ReadFloat64()
		r.count--
	}
	if r.count == 0 {
		return
	}
	r.first.TimeMs, r.last.TimeMs = s.firstMs+reader.ReadVarint(), s.lastMs-reader.ReadVarint()
	r.first.Value, r.sum = reader.ReadFloat64(), reader.ReadFloat64()
	for _, predicted := range s.listPredictedFields() {
		*predicted.field = math.Float64frombits(reader.ReadUvarint() ^ math.Float64bits(predicted.prediction))
	}
}
