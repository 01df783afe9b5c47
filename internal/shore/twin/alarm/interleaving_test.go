package alarm

import (
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/schema"
)

// drawFaults lets the device restart, change the channel's priority and be replaced, and its clock step.
func (m *modelDevice) drawFaults() {
	for range rapid.IntRange(0, 6).Draw(m.t, "fault count") {
		index := rapid.IntRange(1, len(m.rows)-1).Draw(m.t, "fault index")
		stepMs := rapid.SampledFrom([]int64{0, 0, -10, -30, -200, -5000, 5000}).Draw(m.t, "step")
		m.changeRows(index, func(row *modelRow) { row.timeMs += stepMs })
		switch rapid.SampledFrom([]string{"step", "future", "scope", "restart", "list", "wipe"}).Draw(m.t, "fault") {
		case "future":
			for end := min(index+rapid.IntRange(1, 8).Draw(m.t, "future count"), len(m.rows)); index < end; index++ {
				m.rows[index].timeMs, m.rows[index].isRefused = m.rows[index].timeMs+1e6, true
			}
		case "scope":
			m.changeRows(index, func(row *modelRow) { row.scope++ })
		case "restart":
			m.changeRows(index, func(row *modelRow) { row.scope, row.BootCount = row.scope+1, row.BootCount+1 })
		case "list":
			// The indexes in between are of rows without a sample in the lane.
			otherRowCount := rapid.Uint64Max(1).Draw(m.t, "other row count")
			m.changeRows(index, func(row *modelRow) {
				row.scope, row.BootCount, row.Index = row.scope+1, row.BootCount+1, row.Index+otherRowCount
				row.priority = (row.priority + 1) % schema.PriorityCount
			})
		case "wipe":
			m.changeRows(index, func(row *modelRow) { row.scope, row.Lineage = row.scope+1, row.Lineage+1 })
		}
	}
	m.markRefusedRows()
}

func TestEveryInterleavingRaisesEachExcursionOnce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModelDevice(t, absentValue)
		m.drawFaults()
		backfillPercent := rapid.SampledFrom([]int{0, 20, 60}).Draw(t, "backfill percent")
		for m.writtenCount < len(m.rows) {
			m.writeRows(rapid.IntRange(1, 6).Draw(t, "count"), rapid.SampledFrom([]string{
				"nominal", "nominal", "nominal", "skipped", "skipped", "delayed", "replaced", "repeated", "widened",
				"straddling", "guarded", "unguarded", "lost",
			}).Draw(t, "mode"))
			if rapid.IntRange(1, 100).Draw(t, "percentile") > backfillPercent {
				continue
			}
			// After a lost acknowledgement or a restore, the device repeats saved rows.
			repeatCount := rapid.SampledFrom([]int{0, 0, 0, 3, 30}).Draw(t, "repeat count")
			for index := max(m.writtenCount-repeatCount, 0); index < m.writtenCount; index++ {
				m.isPending[index] = !m.rows[index].isLost
			}
			m.sendBackfill(rapid.IntRange(1, 12).Draw(t, "backfill count"))
		}
		m.finishAndCheck()
	})
}
