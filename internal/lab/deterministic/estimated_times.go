package deterministic

import (
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/schema"
)

// provisionalRun holds the rows that one start wrote before its first mapping to cluster time. If the start ended
// without a mapping, or a disk fault destroyed it, the next start shifts them all by an estimate.
type provisionalRun struct {
	first check.Write
	rows  []provisionalRow
	// isUnmapped means that the truth lacks the rows.
	isUnmapped bool
	// spoolIndex is that of the first row. If isStated, statedShiftMs is the estimate of the disk that wrote it.
	spoolIndex    uint64
	isStated      bool
	statedShiftMs int64
}

// logProvisionalRow copies the last row that was written, if it is provisional.
func (d *deviceProcess) logProvisionalRow() {
	rows := d.writer.provisionalRows
	if len(rows) == 0 {
		return
	}
	if len(rows) == 1 {
		d.provisionalRuns = append(d.provisionalRuns,
			provisionalRun{first: d.truth.GetNextWrite(), spoolIndex: d.spool.EndIndex() - 1})
	}
	run, last := &d.provisionalRuns[len(d.provisionalRuns)-1], rows[len(rows)-1]
	last.row.Times = slices.Clone(last.row.Times)
	run.rows = append(run.rows, last)
}

// endProvisionalRun precedes the end of a start.
func (d *deviceProcess) endProvisionalRun() {
	if count := len(d.writer.provisionalRows); count > 0 {
		d.provisionalRuns[len(d.provisionalRuns)-1].isUnmapped = true
		d.truth.SkipWrites(count)
	}
}

// recordStatedShifts follows a mapping. Shore can get the estimated times of rows that a disk fault then destroys.
func (d *deviceProcess) recordStatedShifts() {
	for index := range d.provisionalRuns {
		run := &d.provisionalRuns[index]
		if !run.isUnmapped || run.isStated || d.countReplacementsAfter(run.first) > 0 {
			continue
		}
		run.isStated = true
		for _, extent := range d.spool.StateExtents(run.spoolIndex).List {
			if extent.Start == run.spoolIndex && !extent.IsUncertain {
				run.statedShiftMs = extent.MinMs - run.rows[0].row.Times[0]
			}
		}
	}
}

// estimatedSamples holds, by time and channel, the samples that history marks as having an estimated time.
type estimatedSamples map[int64]map[int][]check.Sample

func (e estimatedSamples) add(channel int, sample check.Sample) {
	if e[sample.AsOfMs] == nil {
		e[sample.AsOfMs] = map[int][]check.Sample{}
	}
	e[sample.AsOfMs][channel] = append(e[sample.AsOfMs][channel], sample)
}

// findReading returns the index of the sample at timeMs that describes the reading of channel in row, or -1.
func (e estimatedSamples) findReading(timeMs int64, row *schema.RowTable, channels []schema.Channel, channel int) int {
	return slices.IndexFunc(e[timeMs][channel], func(sample check.Sample) bool {
		return sample.Describes(channels[channel].Kind, row.Qualities[channel].GetBase(), row.Values[channel])
	})
}

// describeRow reports whether row has readings of channels with samples at timeMs, and the samples describe them all.
func (e estimatedSamples) describeRow(timeMs int64, row *schema.RowTable, channels []schema.Channel) bool {
	isDescribed := false
	for channel, samples := range e[timeMs] {
		if len(samples) == 0 || row.Qualities[channel] == schema.Absent {
			continue
		}
		if isDescribed = e.findReading(timeMs, row, channels, channel) >= 0; !isDescribed {
			break
		}
	}
	return isDescribed
}

// takeShift returns the shift at which samples describe the most of rows, and removes those samples. The estimated
// times of two runs can overlap.
func (e estimatedSamples) takeShift(rows []provisionalRow, channels []schema.Channel) (shiftMs int64, found bool) {
	rowsByShift := map[int64][]*schema.RowTable{}
	for timeMs := range e {
		for index := range rows {
			if row := &rows[index].row; e.describeRow(timeMs, row, channels) {
				rowsByShift[timeMs-row.Times[0]] = append(rowsByShift[timeMs-row.Times[0]], row)
			}
		}
	}
	for _, candidate := range slices.Sorted(maps.Keys(rowsByShift)) {
		if !found || len(rowsByShift[candidate]) > len(rowsByShift[shiftMs]) {
			shiftMs, found = candidate, true
		}
	}
	for _, row := range rowsByShift[shiftMs] {
		timeMs := row.Times[0] + shiftMs
		for channel, samples := range e[timeMs] {
			if index := e.findReading(timeMs, row, channels, channel); index >= 0 {
				e[timeMs][channel] = slices.Delete(samples, index, index+1)
			}
		}
	}
	return shiftMs, found
}

// recordEstimatedRows adds the provisional rows to the truth, at the times that the device has estimated for them.
// It finds the estimates in history by the rows' values, unless a replaced disk took all rows. It leaves the times in
// samples. It fails if an estimate is wrong although the device's wall clock and cluster time were always right.
func (d *deviceProcess) recordEstimatedRows(samples estimatedSamples) error {
	var estimate uint8
	for _, run := range d.provisionalRuns {
		// Each disk that returns to an earlier state can make one more estimate.
		maxEstimateCount := d.countReplacementsAfter(run.first)
		isOnReplacedDisk := maxEstimateCount > 0
		if run.isUnmapped {
			maxEstimateCount++
		}
		for estimateCount := 0; estimateCount < maxEstimateCount; estimateCount++ {
			shiftMs, found := samples.takeShift(run.rows, d.schema.Channels)
			if !found && (estimateCount > 0 || !run.isUnmapped) {
				break
			} else if !found && isOnReplacedDisk {
				shiftMs = run.statedShiftMs
			}
			if found && d.wasDisputedAt(run.first, run.rows[0].row.Times[0]+shiftMs) {
				// History marks the start's own times too, and those are no further estimate.
				maxEstimateCount++
			}
			errorMs := run.rows[0].row.Times[0] + shiftMs - run.rows[0].writtenAtMs
			if found && d.isTimestampWrong(errorMs) && !d.hadWrongClock && !d.clusterTime.hasLagged {
				return fmt.Errorf("the estimated time of write %d of %s is %d ms off, although no clock was wrong",
					run.first.Index, d.name, errorMs)
			}
			estimate++
			for index, provisional := range run.rows {
				row, write := provisional.row, run.first
				row.Times, write.Index = []int64{row.Times[0] + shiftMs}, write.Index+uint32(index)
				d.truth.RecordEstimated(&row, write, estimate)
				d.writtenRows = append(d.writtenRows, writtenRow{timeMs: row.Times[0], isDisputed: true})
				if d.damagedRows[provisional.rowAt.Milliseconds()] {
					d.truth.MarkDamaged(row.Times[0])
				} else if isOnReplacedDisk {
					d.truth.MarkOptional(row.Times[0], row.Times[0])
				}
			}
		}
	}
	return nil
}

// wasDisputedAt reports whether the start that made write has given it timeMs, while it disputed cluster time.
func (d *deviceProcess) wasDisputedAt(write check.Write, timeMs int64) bool {
	return slices.ContainsFunc(d.writtenRows, func(row writtenRow) bool {
		return row.isDisputed && row.timeMs == timeMs && row.write != nil && row.write.Index == write.Index
	})
}
