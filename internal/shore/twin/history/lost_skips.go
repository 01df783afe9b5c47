package history

import (
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// maxLostRangeCount limits Backlog.lost. Beyond it the two oldest ranges are joined.
const maxLostRangeCount = 4

// AddLostRange records that the device's spool dropped rows from fromMs to toMs, inclusive. Call
// Writer.WriteLostSkips next.
func (b *Backlog) AddLostRange(fromMs, toMs int64) {
	b.lost = append(b.lost, timeRange{minMs: fromMs, maxMs: toMs})
	if len(b.lost) > maxLostRangeCount {
		b.lost[1].include(b.lost[0].minMs)
		b.lost[1].include(b.lost[0].maxMs)
		b.lost = slices.Delete(b.lost, 0, 1)
	}
}

// WriteLostSkips moves to the Store what is pending within the lost ranges, since backfill never brings it.
func (w *Writer) WriteLostSkips(device string, priority schema.Priority, backlog *Backlog) {
	for _, lost := range backlog.lost {
		w.splitRuns(device, priority, backlog, lost)
	}
}

// WriteSkipsBefore moves to the Store all that is pending before beforeMs, which backfill has passed.
func (w *Writer) WriteSkipsBefore(device string, priority schema.Priority, backlog *Backlog, beforeMs int64) {
	w.splitRuns(device, priority, backlog, timeRange{minMs: 0, maxMs: beforeMs - 1})
}

func (w *Writer) splitRuns(device string, priority schema.Priority, backlog *Backlog, lost timeRange) {
	for index := len(backlog.runs) - 1; index >= 0; index-- {
		if earlier, isSplit := w.splitRun(device, priority, &backlog.runs[index], lost); isSplit {
			backlog.runs = slices.Insert(backlog.runs, index, earlier)
		}
	}
	backlog.compactRuns()
}

// splitRun writes the part of run that lies within lost, and leaves in run what follows it. It returns what
// precedes it, whose rows a damaged or full disk can still hold.
func (w *Writer) splitRun(
	device string, priority schema.Priority, run *skipRun, lost timeRange,
) (earlier skipRun, isSplit bool) {
	for column := range run.columns {
		skipped := &run.columns[column]
		if !skipped.isOpen() || lost.maxMs <= skipped.afterMs || lost.minMs > skipped.lastMs ||
			run.precedesLoss && lost.minMs == skipped.lastMs {
			continue
		}
		if skipped.lacksStart() && lost.minMs == 0 {
			// Neither has a start, and the time before the device's first row is not lost.
			skipped.afterMs = min(skipped.lastMs, lost.maxMs)
			continue
		}
		if !isSplit {
			isSplit = true
			earlier = skipRun{
				schema: run.schema, newestMs: lost.minMs, columns: make([]skipRange, len(run.columns)),
				precedesLoss: true,
			}
		}
		firstMs := max(skipped.afterMs+1, lost.minMs)
		if firstMs > skipped.afterMs+1 {
			earlier.columns[column] = skipRange{skipped.afterMs, firstMs}
		}
		if rows := (timeRange{minMs: firstMs, maxMs: min(skipped.lastMs-1, lost.maxMs)}); rows.minMs <= rows.maxMs {
			key := w.archive.newKey(tableLostSkips, device, run.schema.Lanes[priority].Channels[column].Name)
			w.setValue(appendKeyTime(appendKeyTime(key, rows.maxMs), rows.minMs),
				binary.AppendVarint(rows.append(nil), run.frameMs))
		}
		skipped.afterMs = min(skipped.lastMs, lost.maxMs)
	}
	return earlier, isSplit
}
