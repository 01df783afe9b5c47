package history

import (
	"encoding/binary"
	"math"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// Summary accumulates consecutive samples of one stream that have one Definition and no hole
// between them. How long the last one holds depends on what follows, so it is kept apart. The zero
// value is empty.
type Summary struct {
	goodCount, badCount uint64
	firstMs, lastMs     int64
	// gapMs is the length of the gaps between firstMs and lastMs.
	gapMs    int64
	maxBound float64
	// held weights the good samples before lastMs by the milliseconds for which they hold.
	held weightedValues
	// last has the good samples at lastMs, each with weight 1.
	last        weightedValues
	schemaIndex uint16
	flags       uint8
	// run has the good samples, except for a first one at the very start of a rollup window. That
	// boundary sample is kept apart, because it belongs to the range that ends there.
	run                          run
	boundaryValue, boundaryBound float64
}

// The bits of Summary.flags.
const (
	// summaryIsUnweighted marks a version 1 summary, of which only the counts and the times are valid,
	// so that the rollup must be rebuilt.
	summaryIsUnweighted = 1 << iota
	// The next two mean that any sample, and a sample at lastMs, has IsTimeEstimated.
	summaryHasEstimatedTime
	summaryEndsWithEstimatedTime
	summaryHasRun
	summaryHasBoundary
	// summaryHasWideIndex occurs only in the encoding, where the high byte of schemaIndex then follows the flags.
	summaryHasWideIndex
)

func (s *Summary) isUnweighted() bool { return s.flags&summaryIsUnweighted != 0 }

func (s *Summary) getCount() uint64 { return s.goodCount + s.badCount }

// CanAdd reports whether a sample with definition, in the window that starts at startMs, belongs in s.
func (s *Summary) CanAdd(startMs int64, definition *Definition) bool {
	return s.lastMs >= startMs && s.schemaIndex == definition.schemaIndex && !s.isUnweighted() || s.getCount() == 0
}

// Add includes sample, which is not before any earlier one. Samples with one time share their hold equally.
func (s *Summary) Add(sample Sample, definition *Definition) {
	if s.getCount() == 0 {
		s.firstMs, s.schemaIndex = sample.TimeMs, definition.schemaIndex
		s.flags = summaryHasRun
	} else if sample.TimeMs > s.lastMs {
		holdMs, gapMs := definition.splitDistance(sample.TimeMs - s.lastMs)
		s.gapMs += gapMs
		s.held.add(&s.last, float64(holdMs), definition.period)
		s.last = weightedValues{}
		s.flags &^= summaryEndsWithEstimatedTime
	}
	if sample.IsTimeEstimated {
		s.flags |= summaryHasEstimatedTime | summaryEndsWithEstimatedTime
	}
	s.lastMs = sample.TimeMs
	if !sample.Quality.IsGood() {
		s.badCount++
		return
	}
	number, bound := sample.Value.Float(), sample.Bound
	if definition.kind != schema.Float {
		number, bound = convertInteger(sample.Value, definition.kind)
	}
	if bound > s.maxBound {
		s.maxBound = bound
	}
	if s.hasRun() {
		s.addToRun(Point{sample.TimeMs, number, bound})
	}
	s.goodCount++
	if s.last.weight == 0 {
		s.last = newWeightedValue(number, bound, definition.period)
		return
	}
	s.last.add(new(newWeightedValue(number, bound, definition.period)), 1, definition.period)
}

// convertInteger returns the float64 nearest to an integer, and a bound of their difference.
func convertInteger(value schema.Value, kind schema.Kind) (number, bound float64) {
	number = value.ToFloat(kind)
	if magnitude := math.Abs(number); magnitude >= 1/unitRoundoff {
		bound = magnitude * unitRoundoff
	}
	return number, bound
}

// Append appends the encoding that ReadSummary reads.
func (s *Summary) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, s.goodCount), s.badCount)
	dst = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(dst, s.firstMs), s.lastMs), s.gapMs)
	dst = append(wire.AppendFloat64(dst, s.maxBound), byte(s.schemaIndex))
	if high := byte(s.schemaIndex >> 8); high > 0 {
		dst = append(dst, s.flags|summaryHasWideIndex, high)
	} else {
		dst = append(dst, s.flags)
	}
	return s.appendRun(s.last.append(s.held.append(dst)))
}

// readSummaryStart reads the fields with which both versions begin.
func readSummaryStart(reader *wire.Reader) Summary {
	return Summary{
		goodCount: reader.ReadUvarint(), badCount: reader.ReadUvarint(),
		firstMs: reader.ReadVarint(), lastMs: reader.ReadVarint(), gapMs: reader.ReadVarint(),
	}
}

// ReadSummary reads what Append wrote.
func ReadSummary(reader *wire.Reader) Summary {
	summary := readSummaryStart(reader)
	summary.maxBound = reader.ReadFloat64()
	summary.schemaIndex = uint16(reader.ReadUint8())
	summary.flags = reader.ReadUint8()
	if summary.flags&summaryHasWideIndex != 0 {
		summary.flags &^= summaryHasWideIndex
		summary.schemaIndex |= uint16(reader.ReadUint8()) << 8
	}
	summary.held.read(reader)
	summary.last.read(reader)
	if summary.hasRun() {
		summary.readRun(reader)
	}
	return summary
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

// summarizer divides one stream's samples into Summaries.
type summarizer struct {
	definitions []definedChannel
	// getEndMs returns the end of the window whose first sample is at firstMs.
	getEndMs func(firstMs int64) int64
	coverage coverage
	current  Summary
	// endMs is the end of the window of current.
	endMs int64
	emit  func(*Summary)
}

func (s *summarizer) addSample(sample Sample) {
	definition := &s.definitions[sample.schemaIndex]
	if s.current.getCount() > 0 && (sample.TimeMs >= s.endMs || sample.schemaIndex != s.current.schemaIndex ||
		s.coverage.measure(sample.TimeMs).isInterrupted) {
		s.flush()
	}
	if s.current.getCount() == 0 {
		s.endMs = s.getEndMs(sample.TimeMs)
	}
	s.current.Add(sample, &definition.Definition)
	s.coverage.advance(sample.TimeMs, definition)
}

func (s *summarizer) flush() {
	if s.current.getCount() > 0 {
		s.emit(&s.current)
		s.current = Summary{}
	}
}
