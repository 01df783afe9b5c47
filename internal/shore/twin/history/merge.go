package history

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// maxUnidentifiedCount limits the samples that are kept with one identity. Only data without a
// scope has more than one.
const maxUnidentifiedCount = 16

// sampleKey orders the samples of a stream. The untagged samples of a time share rank 0. Each
// tagged one has its own rank, so a scan can stop among any number of readings with one time.
type sampleKey struct {
	timeMs int64
	rank   uint64
}

func (k sampleKey) compare(other sampleKey) int {
	return cmp.Or(cmp.Compare(k.timeMs, other.timeMs), cmp.Compare(k.rank, other.rank))
}

func (k sampleKey) isBefore(other sampleKey) bool {
	return k.timeMs < other.timeMs || k.timeMs == other.timeMs && k.rank < other.rank
}

func (k sampleKey) getNext() sampleKey { return sampleKey{k.timeMs, k.rank + 1} }

func (s *Sample) getKey() sampleKey {
	if s.isTagged() {
		return sampleKey{s.TimeMs, 1 + uint64(s.origin)}
	}
	return sampleKey{timeMs: s.TimeMs}
}

// compareIdentities returns 0 for the copies of one reading; see journal/decisions/repeated-timestamps.md.
func compareIdentities(a, b Sample) int {
	return cmp.Or(a.getKey().compare(b.getKey()), cmp.Compare(a.origin, b.origin))
}

// mergeSamples adds samples, in any order, to the ascending list merged, and keeps one per reading.
func mergeSamples(merged, samples []Sample) []Sample {
	start := max(len(merged), 1)
	if len(merged) == 0 {
		merged = samples
	} else {
		merged = append(merged, samples...)
	}
	for start < len(merged) && merged[start-1].TimeMs < merged[start].TimeMs {
		start++
	}
	if start >= len(merged) {
		return merged
	}
	slices.SortStableFunc(merged, compareIdentities)
	// unique[first:] has the identity of the previous sample.
	unique, first := merged[:1], 0
	for _, sample := range merged[1:] {
		if compareIdentities(unique[first], sample) != 0 {
			first = len(unique)
		}
		if first < len(unique) && (sample.isCorrection() || unique[first].isCorrection()) {
			unique = append(unique[:first], chooseCorrection(unique[first], sample))
		} else if index := slices.IndexFunc(unique[first:], sample.canBeCopyOf); index >= 0 {
			unique[first+index] = chooseCopy(unique[first+index], sample)
		} else if len(unique)-first < maxUnidentifiedCount {
			unique = append(unique, sample)
		}
	}
	return unique
}

// canBeCopyOf reports whether some reading agrees with both samples, which have one identity. A lane that resumes
// under a new channel list repeats a reading of the former one, but only a scope shows that they are one reading.
func (s *Sample) canBeCopyOf(other Sample) bool {
	const roundingMargin = 1 + 0x1p-40
	if s.Quality.GetReported() != other.Quality.GetReported() ||
		s.schemaIndex != other.schemaIndex && (s.origin == 0 || s.Kind != other.Kind) {
		return false
	}
	distance := math.Abs(s.Value.Float() - other.Value.Float())
	return s.Value == other.Value || s.Kind == schema.Float && distance <= (s.Bound+other.Bound)*roundingMargin
}

// chooseCopy returns the tighter sample, or else the live one, on which clients may have acted. Of two
// definitions it keeps the one under which the reading was written: that of backfill, or else the first.
func chooseCopy(first, second Sample) Sample {
	if first.schemaIndex != second.schemaIndex {
		if first.isBackfill() == second.isBackfill() && second.schemaIndex < first.schemaIndex ||
			second.isBackfill() && !first.isBackfill() {
			return second
		}
		return first
	}
	if second.Bound < first.Bound || second.Bound == first.Bound && first.isBackfill() && !second.isBackfill() {
		return second
	}
	return first
}

// packIndex returns the Sample.correctionIndex of a spool index.
func packIndex(index uint64) [6]byte { return [6]byte(binary.BigEndian.AppendUint64(nil, index)[2:]) }

// chooseCorrection returns the later correction of two samples, of which at least one is a correction.
func chooseCorrection(first, second Sample) Sample {
	if second.isCorrection() && (!first.isCorrection() ||
		slices.Compare(second.correctionIndex[:], first.correctionIndex[:]) > 0) {
		return second
	}
	return first
}

// finishSamples clears the identities of samples that no span can add to. It drops an untagged
// sample that equals another, which loses no reading: a source that starts over repeats its rows.
func finishSamples(samples []Sample) []Sample {
	// samples[first:count] has the time of the previous sample.
	first, count := 0, 0
	for index := range samples {
		sample := &samples[index]
		isTagged := sample.isTagged()
		sample.origin, sample.source, sample.correctionIndex = 0, 0, [6]byte{}
		if count == 0 || samples[first].TimeMs != sample.TimeMs {
			first = count
		} else if !isTagged && slices.Contains(samples[first:count], *sample) {
			continue
		}
		// Copying a sample right after writing its small fields stalls the processor.
		if count < index {
			samples[count] = *sample
		}
		count++
	}
	return samples[:count]
}

// countBefore returns how many of the ascending samples are before end.
func countBefore(samples []Sample, end sampleKey) int {
	count, _ := slices.BinarySearchFunc(samples, end, func(sample Sample, end sampleKey) int {
		return sample.getKey().compare(end)
	})
	return count
}
