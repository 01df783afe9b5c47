package alarm

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// The twins stop before sample outageIndex, and start at sample stepIndex with the cluster time at which they stopped.
// The device steps back to it, so two scopes have the same timestamps. It can also restart, at sample restartIndex.
func TestStepBackRaisesEachExcursionOnce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		delays := rapid.SampledFrom([]time.Duration{0, 10e6, 25e6, 60e6})
		rule := alarmrule.Rule{
			Name: "hot", Condition: "temp > 90", Deadband: 10,
			OnDelay: delays.Draw(t, "on delay"), OffDelay: delays.Draw(t, "off delay"),
		}
		m := newModelDevice(t, rule)
		if len(m.samples) < 3 {
			t.Skip("fewer than 3 samples")
		}
		p := m.engine.GetDevice("a").points[0]
		outageIndex := rapid.IntRange(1, len(m.samples)-2).Draw(t, "outage index")
		stepIndex := rapid.IntRange(outageIndex+1, len(m.samples)-1).Draw(t, "step index")
		restartIndex := rapid.IntRange(outageIndex, len(m.samples)).Draw(t, "restart index")
		for _, startIndex := range []int{restartIndex, stepIndex} {
			// A delay restarts with each scope, as it does after a pause of the true readings.
			for index := startIndex; index < len(m.samples); index++ {
				m.samples[index].timeMs += p.staleAfterMs
				m.samples[index].scope++
			}
		}
		excursions := listModelExcursions(m.samples, rule, p.staleAfterMs)
		stoppedMs := m.samples[outageIndex-1].timeMs
		resumedMs := rapid.Int64Range(stoppedMs+1, m.samples[stepIndex-1].timeMs).Draw(t, "resumed")
		if restartIndex < stepIndex && m.samples[restartIndex-1].timeMs < resumedMs &&
			resumedMs <= m.samples[restartIndex].timeMs {
			t.Skip("resumedMs is within the restart, which looks like a spool that has lost the live samples")
		}
		stepMs := m.samples[stepIndex].timeMs - resumedMs
		for index := stepIndex; index < len(m.samples); index++ {
			m.samples[index].timeMs -= stepMs
		}

		m.nowMs = stoppedMs
		m.sendFrame(t, m.samples[:outageIndex], schema.Parameters{}, false)
		for index := outageIndex; index < stepIndex; index++ {
			m.isPending[index] = true
		}
		m.writtenCount, m.nowMs = stepIndex, resumedMs
		for parameters := (schema.Parameters{Skip: schema.SkipInterruption}); m.writtenCount < len(m.samples); {
			if rapid.Bool().Draw(t, "backfills") {
				m.sendBackfill(t, rapid.IntRange(1, 12).Draw(t, "backfill count"))
				continue
			}
			index := m.writtenCount
			m.nowMs, m.writtenCount = m.samples[index].timeMs, index+1
			isSkipped := index > stepIndex && rapid.IntRange(0, 3).Draw(t, "skip") == 3
			if isSkipped || index == restartIndex {
				parameters.Skip = schema.SkipInterruption
			}
			parameters.Level = rapid.Uint8Max(2).Draw(t, "level")
			m.isPending[index] = parameters.Level > 0 || parameters.Skip != schema.SkipNone
			if !isSkipped {
				m.sendFrame(t, m.samples[index:index+1], parameters, false)
				parameters.Skip = schema.SkipNone
			}
		}
		for slices.Contains(m.isPending, true) {
			m.sendBackfill(t, rapid.IntRange(1, 12).Draw(t, "backfill count"))
		}

		raises := slices.DeleteFunc(m.events, func(event Event) bool { return event.Kind != EventRaised })
		if len(raises) != len(excursions) {
			t.Fatalf("%d alarms, expected one for each of the excursions %v", len(raises), excursions)
		}
		m.checkFinalState(t, excursions)
	})
}
