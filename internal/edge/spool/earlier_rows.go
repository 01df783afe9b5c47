package spool

import (
	"cmp"
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/schema"
)

// A comparison reads and decodes on average at most readCreditFactor times the size of a full row, and at once at most
// maxReadCreditBytes. A replay needs less. Where timestamps jump between files, only digests recognize repeats.
const readCreditFactor, maxReadCreditBytes = 16, 8 * maxFileSize

// earlierRows holds the rows of a digestSet that are still on disk. Unlike their digests, they match a sample whose
// neighbours or type have changed.
type earlierRows struct {
	schema *schema.Schema
	// channels maps a channel of schema to the one with its name and unit in the spool's schema, or to -1.
	channels []int
	// rows ascends by time.
	rows []storedRow
}

// findFileOfSet returns nil if the rows of set are deleted.
func (f *RepeatFilter) findFileOfSet(set *digestSet) *file {
	if source := f.log.findFile(set.rows.Start); source.schema != nil && source.rows.Overlaps(set.rows) {
		return source
	}
	return nil
}

// takeReadCredit reports whether a comparison may load sets.
func (f *RepeatFilter) takeReadCredit(sets []*digestSet) bool {
	rowSize := int64(prefixSize + 8*len(f.schema.Channels))
	f.readDebtBytes = max(f.readDebtBytes-readCreditFactor*rowSize, 0)
	debtBytes := f.readDebtBytes
	for _, set := range sets {
		if source := f.findFileOfSet(set); source != nil && set.storedRows == nil {
			debtBytes += source.size
		}
		if debtBytes > maxReadCreditBytes {
			return false
		}
	}
	f.readDebtBytes = debtBytes
	return true
}

// loadEarlierRows leaves out what is unreadable, which can repeat a reading but not lose one.
func (f *RepeatFilter) loadEarlierRows(set *digestSet) *earlierRows {
	loaded := new(earlierRows)
	source := f.findFileOfSet(set)
	if source == nil {
		return loaded
	}
	loaded.schema = source.schema
	for _, channel := range loaded.schema.Channels {
		current, isListed := f.schema.FindChannel(channel.Name)
		if !isListed || f.schema.Channels[current].Unit != channel.Unit {
			current = -1
		}
		loaded.channels = append(loaded.channels, current)
	}
	records := f.log.newScanner(source)
	for row, err := records.readRow(); err == nil; row, err = records.readRow() {
		if set.rows.Start <= row.index && row.index < set.rows.End {
			row.refused, row.samples = nil, slices.Clone(row.samples)
			loaded.rows = append(loaded.rows, row)
		}
	}
	slices.SortFunc(loaded.rows, func(a, b storedRow) int { return cmp.Compare(a.timeMs, b.timeMs) })
	return loaded
}

// comparison describes the samples that earlier sessions have of one channel at about the time of a new one.
type comparison struct{ hasEqual, hasOther bool }

// compareWithEarlierRows returns a comparison per channel of row, or nil if no earlier sample lies within toleranceMs.
func (f *RepeatFilter) compareWithEarlierRows(row *Row, toleranceMs int64) (results []comparison) {
	f.visitEarlierSamples(row, toleranceMs, func(channel int, _ int64, isEqual bool) {
		if results == nil {
			results = make([]comparison, len(row.Qualities))
		}
		result := &results[channel]
		result.hasEqual, result.hasOther = result.hasEqual || isEqual, result.hasOther || !isEqual
	})
	return results
}

// visitEarlierSamples visits those within toleranceMs of row whose channels it has. Provisional rows count only if row
// is provisional.
func (f *RepeatFilter) visitEarlierSamples(
	row *Row, toleranceMs int64, visit func(channel int, timeMs int64, isEqual bool),
) {
	sets := f.selectEarlierSets(row.TimeMs, toleranceMs)
	if !f.takeReadCredit(sets) {
		return
	}
	for _, set := range sets {
		if set.storedRows == nil {
			set.storedRows = f.loadEarlierRows(set)
		}
		earlier, rows := set.storedRows, set.storedRows.rows
		index := sort.Search(len(rows), func(index int) bool { return rows[index].timeMs >= row.TimeMs-toleranceMs })
		visitSample := func(column int, quality schema.Quality, value schema.Value) {
			channel := earlier.channels[column]
			if channel >= 0 && quality != schema.Absent && row.Qualities[channel] != schema.Absent {
				visit(channel, rows[index].timeMs, quality == row.Qualities[channel] && isSameNumber(
					value, earlier.schema.Channels[column].Kind, row.Values[channel], f.schema.Channels[channel].Kind))
			}
		}
		for ; index < len(rows) && rows[index].timeMs <= row.TimeMs+toleranceMs; index++ {
			if !rows[index].provisional || row.Provisional {
				f.readDebtBytes += int64(len(rows[index].samples))
				_ = rows[index].decodeSamples(len(earlier.channels), visitSample) // The record's checksum is valid.
			}
		}
	}
}

func isSameNumber(a schema.Value, aKind schema.Kind, b schema.Value, bKind schema.Kind) bool {
	if aKind == bKind {
		return a == b
	}
	const maxExactInteger = 1 << 53
	number := a.ToFloat(aKind)
	isExact := max(number, -number) < maxExactInteger || aKind != schema.Float && bKind != schema.Float && a == b
	return isExact && number == b.ToFloat(bKind)
}

// removeStoredRepeats removes the samples of row that an earlier session has. If that session has only another value
// of one channel at this time, row is a further reading with the same timestamp, and stays whole.
func (f *RepeatFilter) removeStoredRepeats(row *Row) (hasRemoved bool) {
	if slices.Max(row.Qualities) == schema.Absent {
		return false
	}
	results := f.compareWithEarlierRows(row, 0)
	if slices.Contains(results, comparison{hasOther: true}) {
		return false
	}
	for channel, result := range results {
		if result.hasEqual {
			row.Qualities[channel], row.Values[channel], hasRemoved = schema.Absent, 0, true
		}
	}
	return hasRemoved
}

// HasEarlierSample reports whether earlier sessions have sample within toleranceMs of timeMs, and no other value of
// channel, from which sample could be a return. A provisional row counts with its uncorrected time.
func (f *RepeatFilter) HasEarlierSample(channel int, timeMs, toleranceMs int64, sample schema.QualifiedValue) bool {
	if f == nil || len(f.selectEarlierSets(timeMs, toleranceMs)) == 0 {
		return false
	}
	results := f.compareWithEarlierRows(f.newSampleRow(channel, timeMs, sample), toleranceMs)
	return slices.Contains(results, comparison{hasEqual: true})
}

// ListEarlierTimes returns the times within toleranceMs of timeMs at which earlier sessions have sample. A provisional
// row counts with its uncorrected time.
func (f *RepeatFilter) ListEarlierTimes(
	channel int, timeMs, toleranceMs int64, sample schema.QualifiedValue,
) (timesMs []int64) {
	if f == nil || len(f.selectEarlierSets(timeMs, toleranceMs)) == 0 {
		return nil
	}
	f.visitEarlierSamples(f.newSampleRow(channel, timeMs, sample), toleranceMs, func(_ int, atMs int64, isEqual bool) {
		if isEqual {
			timesMs = append(timesMs, atMs)
		}
	})
	return timesMs
}

func (f *RepeatFilter) newSampleRow(channel int, timeMs int64, sample schema.QualifiedValue) *Row {
	row := NewRow(f.schema)
	row.TimeMs, row.Provisional = timeMs, true
	row.Qualities[channel], row.Values[channel] = sample.Quality, sample.Value
	return row
}
