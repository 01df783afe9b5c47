package alarm

import (
	"testing"

	"pgregory.net/rapid"
)

// The twins stop before row outageIndex, and start at row stepIndex with the cluster time at which they stopped.
// The device steps back to it, so two scopes have the same timestamps. It can also restart, at row restartIndex.
func TestStepBackRaisesEachExcursionOnce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModelDevice(t)
		outageIndex := rapid.IntRange(1, len(m.rows)-2).Draw(t, "outage index")
		stepIndex := rapid.IntRange(outageIndex+1, len(m.rows)-1).Draw(t, "step index")
		restartIndex := rapid.IntRange(outageIndex, len(m.rows)).Draw(t, "restart index")
		pauseMs := m.getPoint().staleAfterMs
		m.changeRows(restartIndex, func(row *modelRow) {
			row.timeMs, row.scope, row.BootCount = row.timeMs+pauseMs, row.scope+1, 2
		})
		resumedMs := rapid.Int64Range(m.rows[outageIndex-1].timeMs+1, m.rows[stepIndex-1].timeMs).Draw(t, "resumed")
		stepMs := m.rows[stepIndex].timeMs - resumedMs
		m.changeRows(stepIndex, func(row *modelRow) { row.timeMs, row.scope = row.timeMs-stepMs, row.scope+1 })
		m.markRefusedRows()

		for m.writtenCount < outageIndex {
			m.writeRows(outageIndex-m.writtenCount, "nominal")
		}
		for m.writtenCount < stepIndex {
			m.writeRows(stepIndex-m.writtenCount, "skipped")
		}
		m.nowMs = resumedMs
		for m.writtenCount < len(m.rows) {
			if rapid.Bool().Draw(t, "backfills") {
				m.sendBackfill(rapid.IntRange(1, 12).Draw(t, "backfill count"))
			} else {
				modes := rapid.SampledFrom([]string{"nominal", "widened", "straddling", "skipped"})
				m.writeRows(1, modes.Draw(t, "mode"))
			}
		}
		m.finishAndCheck()
	})
}
