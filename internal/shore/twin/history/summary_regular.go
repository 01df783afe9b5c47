package history

import "twinsync.example/twinsync/internal/schema"

// RegularRows holds the leading rows of a live frame that lie in one minute, and that have no estimated times.
type RegularRows struct {
	schema.RowTable
	MinuteStartMs int64
}

// AddRegularSamples is CanAdd and Add for the usual live samples, with the same bits in a third of the instructions. A
// regular sample is good, and follows a single good one without a gap. It takes those of column from the first row on,
// if the last sample of s is at asOfMs. It returns the row of the first sample that it has left, or the number of rows,
// and the row of the last that it has taken, or -1.
func (s *Summary) AddRegularSamples(
	rows *RegularRows, column int, asOfMs int64, definition *Definition,
) (endRow, lastRow int) {
	held, run := &s.held, &s.run
	if s.last.weight != 1 || held.weight == 0 || run.count == 0 || definition.period != 0 || s.lastMs != asOfMs ||
		!s.CanAdd(rows.MinuteStartMs, definition) {
		return 0, -1
	}
	previous, sampleCount := run.last, uint64(0)
	lastRow = -1
	for cell := column; endRow < len(rows.Times); endRow, cell = endRow+1, cell+rows.Width {
		quality := rows.Qualities[cell]
		if quality == schema.Absent {
			continue
		}
		next := Point{rows.Times[endRow], rows.Values[cell].Float(), rows.Bounds[cell]}
		if definition.kind != schema.Float {
			next.Value, next.Bound = convertInteger(rows.Values[cell], definition.kind)
		}
		distanceMs := next.TimeMs - previous.TimeMs
		if !quality.IsGood() || distanceMs <= 0 || distanceMs > definition.gapThresholdMs {
			break
		}
		if definition.isCode {
			if next.Value != previous.Value {
				break
			}
			s.openStateMs += distanceMs
		}
		if definition.intervalMs > 0 {
			distanceMs = min(distanceMs, definition.intervalMs)
		}
		weight, scaled := float64(distanceMs), float64(previous.Value*sumScale)
		widenInterval(&held.minimum, &held.maximum, previous.Value, previous.Value)
		if held.minimum != held.maximum {
			distance := scaled - held.sum/held.weight
			held.squares += float64(float64(distance*distance) * (float64(held.weight*weight) / (held.weight + weight)))
		}
		held.weight += weight
		held.sum += float64(scaled * weight)
		held.boundSum += float64(float64(previous.Bound*sumScale) * weight)
		if next.IsResetAfter(previous) {
			run.resetSum += previous.Value
			if definition.isCounter {
				run.resetBound += previous.Bound
			}
		} else if definition.isCounter {
			run.resetBound += getHiddenResetBound(previous, next)
		}
		run.sum += float64(next.Value * sumScale)
		widenInterval(&run.minimum, &run.maximum, next.Value, next.Value)
		widenInterval(&run.minBound, &run.maxBound, next.Bound, next.Bound)
		previous, lastRow = next, endRow
		sampleCount++
	}
	if sampleCount > 0 {
		s.last.setValue(previous.Value, previous.Bound, 0)
		s.lastMs, s.flags = previous.TimeMs, s.flags&^summaryEndsWithEstimatedTime
		s.goodCount += sampleCount
		run.last, run.count = previous, run.count+sampleCount
		if run.maxBound > s.maxBound {
			s.maxBound = run.maxBound
		}
	}
	return endRow, lastRow
}
