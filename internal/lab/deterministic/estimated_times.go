package deterministic

import (
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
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
	// spoolIndex is that of the first row.
	spoolIndex uint64
	// statedEstimates holds the estimates that later starts have made, on each copy of the disk that had the rows.
	statedEstimates []timeEstimate
}

// timeEstimate shifts the times of the first rowCount rows of a provisionalRun.
type timeEstimate struct {
	shiftMs  int64
	rowCount int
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

// recordStatedEstimates follows the first mapping of a start. Shore can get the estimated times of rows that a disk
// fault then destroys.
func (d *deviceProcess) recordStatedEstimates() {
	for index := range d.provisionalRuns {
		run := &d.provisionalRuns[index]
		var stated timeEstimate
		for stated.rowCount < len(run.rows) && d.disk.hasRow(run.rows[stated.rowCount].rowAt.Milliseconds()) {
			stated.rowCount++
		}
		if stated.rowCount == 0 {
			continue
		}
		var found bool
		stated.shiftMs, found = d.readShift(run, stated.rowCount)
		if found && d.findWrittenRow(run.first, run.rows[0].row.Times[0]+stated.shiftMs) == nil &&
			!slices.Contains(run.statedEstimates, stated) {
			run.statedEstimates = append(run.statedEstimates, stated)
		}
	}
}

// readShift returns the estimate with which backfill would send the first rowCount rows of run. It reads a copy of the
// disk, because a read reports damage.
func (d *deviceProcess) readShift(run *provisionalRun, rowCount int) (shiftMs int64, found bool) {
	copied, err := spool.Open(d.disk.copyWritten(), d.listedSchema, spool.Options{InstallationID: 1}, 0)
	d.recordFailure(err)
	if err != nil {
		return 0, false
	}
	reader, block := copied.NewReader(schema.High), new(schema.RowTable)
	_, err = reader.Read(rangeset.Range{Start: run.spoolIndex, End: run.spoolIndex + uint64(rowCount)}, 1, block)
	d.recordFailure(err)
	if tags := reader.GetTags(); len(tags) > 0 && tags[0].IsTimeEstimated {
		return block.Times[0] - run.rows[tags[0].Index-run.spoolIndex].row.Times[0], true
	}
	return 0, false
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

// takeEstimates returns the estimates of run that samples shows by the rows' values, and those that a replaced disk has
// only stated. It leaves the times in samples.
func (d *deviceProcess) takeEstimates(run *provisionalRun, samples estimatedSamples) (estimates []timeEstimate) {
	// Each disk that returns to an earlier state can make one more estimate.
	replacementCount := d.countReplacementsAfter(run.first)
	maxEstimateCount := replacementCount
	// Damage can destroy the measurement of a start's clock.
	if run.isUnmapped || d.hasDamagedMetadata {
		maxEstimateCount++
	}
	for len(estimates) < maxEstimateCount {
		shiftMs, found := samples.takeShift(run.rows, d.schema.Channels)
		if !found {
			break
		}
		if own := d.findWrittenRow(run.first, run.rows[0].row.Times[0]+shiftMs); own != nil && own.isDisputed {
			// History marks the start's own times too, and those are no further estimate.
			maxEstimateCount++
		}
		estimates = append(estimates, timeEstimate{shiftMs, len(run.rows)})
	}
	for _, stated := range run.statedEstimates {
		if replacementCount > 0 && !slices.Contains(estimates, timeEstimate{stated.shiftMs, len(run.rows)}) {
			estimates = append(estimates, stated)
		}
	}
	return estimates
}

// recordEstimatedRows adds the provisional rows to the truth, at the times that the device has estimated for them.
// It fails if an estimate is wrong although the device's wall clock and cluster time were always right.
func (d *deviceProcess) recordEstimatedRows(samples estimatedSamples) error {
	var estimateNumber uint8
	for _, run := range d.provisionalRuns {
		estimates := d.takeEstimates(&run, samples)
		for _, estimate := range estimates {
			errorMs := run.rows[0].row.Times[0] + estimate.shiftMs - run.rows[0].writtenAtMs
			if d.isTimestampWrong(errorMs) && !d.hadWrongClock && !d.clusterTime.hasLagged {
				return fmt.Errorf("the estimated time of write %d of %s is %d ms off, although no clock was wrong",
					run.first.Index, d.name, errorMs)
			}
		}
		if run.isUnmapped && len(estimates) == 0 {
			estimates = []timeEstimate{{}}
		}
		if run.isUnmapped {
			// The truth needs each write, including those that no copy of the disk has kept.
			estimates[0].rowCount = len(run.rows)
		}
		for _, estimate := range estimates {
			estimateNumber++
			d.recordEstimate(&run, estimate, estimateNumber)
		}
	}
	return nil
}

func (d *deviceProcess) recordEstimate(run *provisionalRun, estimate timeEstimate, estimateNumber uint8) {
	for index, provisional := range run.rows[:estimate.rowCount] {
		row, write := provisional.row, run.first
		row.Times, write.Index = []int64{row.Times[0] + estimate.shiftMs}, write.Index+uint32(index)
		d.truth.RecordEstimated(&row, write, estimateNumber)
		d.writtenRows = append(d.writtenRows, writtenRow{timeMs: row.Times[0], isDisputed: true})
		if d.damagedRows[provisional.rowAt.Milliseconds()] {
			d.truth.MarkDamaged(row.Times[0])
		} else if d.countReplacementsAfter(run.first) > 0 {
			d.truth.MarkOptional(row.Times[0], row.Times[0])
		}
	}
}

// findWrittenRow returns the row of write if the start that made write has given it timeMs, or else nil.
func (d *deviceProcess) findWrittenRow(write check.Write, timeMs int64) *writtenRow {
	index := slices.IndexFunc(d.writtenRows, func(row writtenRow) bool {
		return row.timeMs == timeMs && row.write != nil && row.write.Index == write.Index
	})
	if index < 0 {
		return nil
	}
	return &d.writtenRows[index]
}
