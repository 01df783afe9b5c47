//go:build linux

package main

import (
	"slices"
	"time"
)

// checkRetention rolls out a short retention, lets the devices sample again, and checks what history still has. The
// horizon is a multiple of 10 minutes, so it first waits for the next one.
func (s *site) checkRetention() {
	s.plan.Retention, s.plan.AlarmRetention = s.retention, baseSpoolRetention
	requireSuccess(s.applyPlan())
	s.runRollout()
	endMs := getNowMs()/rollupLengthMs*rollupLengthMs + rollupLengthMs
	time.Sleep(time.Until(time.UnixMilli(endMs)))
	for _, d := range devices {
		d.sendCommand("sample", 1)
	}
	time.Sleep(2 * s.retention)
	drainDevices(readyTimeout)
	s.waitUntilReady()
	expiredCount := 0
	for _, d := range devices {
		if !d.isLossy() && !d.usesWrite && !d.hasClockSteps {
			fromMs, toMs := getHistoryRange()
			history := d.fetchWholeHistory(drawTwin, fromMs, toMs, maxPageSize)
			expiredCount += d.checkRetainedHistory(history, getNowMs()-s.retention.Milliseconds())
			d.checkWindows(d.fetchWindows(startMs/rollupLengthMs*rollupLengthMs, endMs, rollupLengthMs),
				"expired rollup")
		}
	}
	check("HIS-8", "no reading has expired", nil, expiredCount > 0, "expected a horizon of %v", timestamp(endMs))
}

// checkRetainedHistory checks that each reading is in history, or else was written before horizonMs and has expired.
func (d *deviceRecord) checkRetainedHistory(history map[string]*series, horizonMs int64) (expiredCount int) {
	for _, name := range channelNames {
		stored := history[name]
		if stored == nil {
			stored = &series{}
		}
		samplesByTime := indexSamples(stored.Samples)
		for _, r := range d.rows {
			if _, isSampled := d.getRowReading(r, name); !isSampled || !r.isDone() {
				continue
			}
			if samples := samplesByTime[r.time]; len(samples) > 0 {
				check("P1", "retained sample matches no reading", d,
					slices.ContainsFunc(samples, func(s *sample) bool { return d.matches(r, name, s) }),
					"%s %v %+v", name, r, samples[0])
				continue
			}
			expiredCount++
			g := findGap(stored.Gaps, r.time)
			check("HIS-8", "reading expired early", d, r.writeMs < horizonMs, "%s %v in %v", name, r, g)
			check("HIS-8", "expired reading is in "+g.Reason, d,
				g.Reason == "GAP_REASON_BEYOND_RETENTION" || history[name] == nil,
				"%s %v; first samples %v, gaps %v", name, r, stored.Samples[:min(3, len(stored.Samples))], stored.Gaps)
		}
	}
	return expiredCount
}
