package history

import (
	"math"

	"twinsync.example/twinsync/internal/base/wire"
)

// summaryHasWideIndex occurs only in a released encoding, where the high byte of schemaIndex then follows the flags.
const summaryHasWideIndex = 1 << 5

// readSummaryStart reads the fields with which both released versions begin.
func readSummaryStart(reader *wire.Reader) Summary {
	return Summary{
		goodCount: reader.ReadUvarint(), badCount: reader.ReadUvarint(),
		firstMs: reader.ReadVarint(), lastMs: reader.ReadVarint(), gapMs: reader.ReadVarint(),
	}
}

// ReadUnweightedSummary reads a version 1 summary. Its statistics are skipped, because they weight
// all samples equally and can mix units.
func ReadUnweightedSummary(reader *wire.Reader) Summary {
	const statisticsSize = 5 * 8
	summary := readSummaryStart(reader)
	reader.ReadRaw(statisticsSize)
	if summary.getCount() > 0 {
		summary.flags = summaryIsUnweighted
	}
	return summary
}

// ReadReleasedSummary reads a summary of the later releases, which lacks summaryIsWhole.
func ReadReleasedSummary(reader *wire.Reader) Summary {
	summary := readSummaryStart(reader)
	summary.maxBound = reader.ReadFloat64()
	summary.schemaIndex = uint16(reader.ReadUint8())
	summary.flags = reader.ReadUint8()
	if summary.flags&summaryHasWideIndex != 0 {
		summary.flags &^= summaryHasWideIndex
		summary.schemaIndex |= uint16(reader.ReadUint8()) << 8
	}
	summary.held.readReleased(reader)
	summary.last.readReleased(reader)
	if summary.hasRun() {
		summary.readReleasedRun(reader)
	}
	return summary
}

func (v *weightedValues) readReleased(reader *wire.Reader) {
	// Each form adds fields to the one before.
	const formConstant, formArc = 1, 3
	fields := [...]*float64{&v.weight, &v.sum, &v.boundSum, &v.minimum, &v.maximum, &v.arc.Low, &v.arc.High}
	form := reader.ReadUvarintMax(formArc)
	for _, field := range fields[:[...]int{0, 4, 5, 7}[form]] {
		*field = reader.ReadFloat64()
	}
	if form == formConstant {
		v.maximum = v.minimum
	}
}

func (s *Summary) readReleasedRun(reader *wire.Reader) {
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
	readField := func(prediction float64) float64 {
		return math.Float64frombits(reader.ReadUvarint() ^ math.Float64bits(prediction))
	}
	minimum, maximum := s.getExtremes()
	r.last.Value, r.resetSum = readField(s.last.minimum), readField(0)
	r.minimum, r.maximum = readField(minimum), readField(maximum)
	r.first.Bound, r.last.Bound = readField(s.maxBound), readField(s.maxBound)
	r.minBound, r.maxBound = readField(s.maxBound), readField(s.maxBound)
}
