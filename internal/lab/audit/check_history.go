//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"strings"
	"time"

	"twinsync.example/twinsync/device"
)

const (
	dayMs          = 86_400_000
	rollupLengthMs = 600_000
	maxPageSize    = 200_000
)

// fetchWholeHistory reads all channels. It retries while a replica replaces a damaged sealed file.
func (d *deviceRecord) fetchWholeHistory(
	selectTwin func() int, fromMs, toMs int64, pageSize int,
) map[string]*series {
	for deadline := time.Now().Add(readyTimeout); ; sleepMs(500) {
		history, err := fetchHistory(selectTwin, d.getPattern("*"), fromMs, toMs, pageSize)
		if err == nil || strings.HasPrefix(err.Error(), "404") {
			return history
		} else if time.Now().After(deadline) {
			reportViolation("HIS-1", "history unreadable", d, "%v", err)
			return nil
		}
	}
}

func getHistoryRange() (fromMs, toMs int64) {
	return (startMs/dayMs - 10) * dayMs, (startMs/dayMs + 10) * dayMs
}

// loadFinalHistory reads the device's history, and saves it with the ledger as text.
func (d *deviceRecord) loadFinalHistory() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	fromMs, toMs := getHistoryRange()
	d.fetchedMs = getNowMs() - 1000
	d.history = d.fetchWholeHistory(func() int { return d.id }, fromMs, toMs, maxPageSize)
	d.assignFinalHistory()
	var text []byte
	for name, stored := range d.history {
		text = fmt.Appendln(text, "gaps", name, stored.Gaps)
	}
	for _, r := range d.rows {
		text = fmt.Appendf(text, "%v estimated=%v saved=%v samples=%d", r, r.isEstimated,
			timestamp(max(r.savedMs, startMs)), len(r.stored))
		for _, name := range []string{"a0", "a1", "a2", "a3", "aslow", "status"} {
			if reading, isSampled := d.getRowReading(r, name); isSampled {
				text = fmt.Appendf(text, " %s=%.4f%s", name, reading,
					map[bool]string{true: "(absent)"}[r.stored[name] == nil])
			}
		}
		text = append(text, '\n')
	}
	requireSuccess(os.WriteFile("logs/"+formatDeviceName(d.id)+".rows", text, 0o600))
}

// assignFinalHistory takes the timestamps of Write from d.history, and gives each of its samples a row.
func (d *deviceRecord) assignFinalHistory() {
	if marks := d.history["mark"]; d.usesWrite && marks != nil {
		times := map[int64]*sample{}
		for index := range marks.Samples {
			times[int64(marks.Samples[index].getNumber())] = &marks.Samples[index]
		}
		for _, r := range d.rows {
			if s := times[r.tick]; s != nil {
				r.time, r.isEstimated = s.Time, s.TimeEstimated
				check("DEV-5", "unmarked timestamp of Write is off by over 1.5 s", d,
					s.TimeEstimated || !r.isDone() || int64(r.time) > r.writeMs-1500 && int64(r.time) < r.doneMs+1500,
					"%v", r)
			}
		}
	}
	d.rowsByTime = map[timestamp][]*row{}
	for _, r := range d.rows {
		d.rowsByTime[r.time], r.stored = append(d.rowsByTime[r.time], r), map[string]*sample{}
	}
	for name, stored := range d.history {
		for index := range stored.Samples {
			s := &stored.Samples[index]
			check("API-5", "samples out of order", d, index == 0 || stored.Samples[index-1].Time <= s.Time,
				"%s %+v", name, s)
			rows := d.rowsByTime[s.Time]
			isAssigned := d.assignSample(name, s, map[*row]bool{})
			if check("P1", "history sample matches no reading", d, d.findRow(name, s.Time, s) != nil,
				"%s %+v; rows %v", name, s, rows) {
				check("HIS-1", "history holds a reading twice", d, isAssigned, "%s %+v; rows %v", name, s, rows)
			}
		}
	}
}

// assignSample gives s a row of its own, by an augmenting path among the rows with its timestamp.
func (d *deviceRecord) assignSample(name string, s *sample, visited map[*row]bool) bool {
	for _, r := range d.rowsByTime[s.Time] {
		if !visited[r] && d.matches(r, name, s) {
			if visited[r] = true; r.stored[name] == nil || d.assignSample(name, r.stored[name], visited) {
				r.stored[name] = s
				return true
			}
		}
	}
	return false
}

// describeExcuse marks a missing reading of which shore cannot know.
func (d *deviceRecord) describeExcuse(name string, g gap) string {
	if d.history[name] == nil && d.isLossy() && d.hasListChanges {
		return " (excused: shore has no row of this former channel, and so no stream)"
	}
	hasDestroyedEvidence := len(d.runVersions) > 1 || rollbacks.overlaps(0, math.MaxInt64)
	if g.Uncertain && g.Reason == "GAP_REASON_NO_DATA" && d.isLossy() && hasDestroyedEvidence {
		return " (excused: the gap is uncertain)"
	}
	return ""
}

func findGap(gaps []gap, timeMs timestamp) gap {
	for _, g := range gaps {
		if g.From <= timeMs && timeMs < g.To {
			return g
		}
	}
	return gap{Reason: "no gap"}
}

func getGapThresholdMs(channel *device.Channel) timestamp {
	if intervalMs := timestamp(channel.Interval.Milliseconds()); intervalMs > 0 {
		return intervalMs + max(intervalMs/2, 250)
	} else if channel.Priority == device.High {
		return 2000
	}
	return 5000
}

func (d *deviceRecord) checkFinalHistory() {
	d.checkStoredReadings()
	fromMs, toMs := getHistoryRange()
	selectOtherTwin := func() int { return d.id + 1 + rand.IntN(len(twinURLs)-1) }
	other := d.fetchWholeHistory(selectOtherTwin, fromMs, toMs, 500+rand.IntN(3000))
	for name, stored := range d.history {
		if check("HIS-2", "another replica lacks a stream", d, other[name] != nil, "%s", name) {
			d.compareSeries("HIS-2", "paged history of another replica", stored, other[name])
		}
	}
	marks := d.history["mark"]
	if marks == nil || len(marks.Samples) == 0 {
		return
	}
	drawTime := func() int64 {
		return int64(d.rows[rand.IntN(len(d.rows))].time) + int64(rand.IntN(3))*rand.Int64N(300*d.getSpeed())
	}
	for range 12 {
		fromMs := drawTime()
		if gaps := marks.Gaps; rand.IntN(2) == 0 && len(gaps) > 1 {
			g := gaps[1+rand.IntN(len(gaps)-1)]
			fromMs = int64([]timestamp{g.From, g.To}[rand.IntN(2)]) + (rand.Int64N(3000)-2000)*d.getSpeed()
		}
		toMs := fromMs + 1 + rand.Int64N(4000*d.getSpeed())
		if toMs > d.rows[len(d.rows)-1].tick {
			continue
		}
		for name, part := range d.fetchWholeHistory(drawTwin, fromMs, toMs, []int{17, 1000}[rand.IntN(2)]) {
			if d.history[name] != nil {
				d.compareSeries("API-5", "subrange", clipSeries(d.history[name], timestamp(fromMs), timestamp(toMs)),
					part)
			}
		}
	}
	for source, lengthMs := range map[string]int64{"window": 1700 * d.getSpeed(), "rollup": rollupLengthMs,
		"hour": 3_600_000} {
		centerMs := drawTime() / lengthMs * lengthMs
		d.checkWindows(d.fetchWindows(centerMs-40*lengthMs, centerMs+40*lengthMs, lengthMs), source)
	}
	for _, stepMs := range []int64{3000 * d.getSpeed(), rollupLengthMs} {
		query := rangeQuery{[]string{"count", "sum", "max", "last"}[rand.IntN(4)], drawTime()/stepMs*stepMs - 30*stepMs,
			stepMs}
		if points := d.fetchPoints(query); points != nil {
			d.checkPoints(query, points)
		}
	}
}

// checkStoredReadings checks that each reading is in the final history, or else was destroyed and is in a lost gap.
func (d *deviceRecord) checkStoredReadings() {
	absentRows := map[int]bool{}
	for _, name := range channelNames {
		stored := cmp.Or(d.history[name], &series{})
		for _, r := range d.rows {
			if _, isSampled := d.getRowReading(r, name); !isSampled || !r.isDone() {
				continue
			}
			s := r.stored[name]
			for _, other := range d.rowsByTime[r.time] {
				if s == nil && other.stored[name] != nil && d.matches(r, name, other.stored[name]) {
					s = other.stored[name] // Equal samples merge.
				}
			}
			isNominal := s != nil && s.Bound <= d.channels[r.version][name].Bound
			if !d.isLossy() {
				if check("P3", "written reading is not in history", d, s != nil,
					"%s %v in %v", name, r, findGap(stored.Gaps, r.time)) {
					check("OVL-7", "history is wider than nominal", d, isNominal, "%s %v %+v", name, r, s)
				}
				continue
			}
			if r.savedEpoch == rollbacks.finalEpoch && !d.hasSmallSpool {
				check("P3", "saved reading is not in history", d, isNominal,
					"%s %v %+v in %v", name, r, s, findGap(stored.Gaps, r.time))
			}
			if g := findGap(stored.Gaps, r.time); s == nil {
				absentRows[r.index] = true
				check("HIS-5", "destroyed reading is in "+g.Reason+d.describeExcuse(name, g), d,
					g.Reason == "GAP_REASON_LOST", "%s %v in %v", name, r, g)
			}
		}
		if len(stored.Samples) > 0 {
			d.checkFinalGaps(name, stored)
		}
	}
	if d.hasSmallSpool {
		check("DEV-7", "RowsLost is too low", d, int(d.lostCount) >= len(absentRows),
			"expected at least %d, got %d", len(absentRows), d.lostCount)
	}
}

func clipSeries(whole *series, from, to timestamp) *series {
	part := &series{Stream: fmt.Sprintf("%s in [%v, %v)", whole.Stream, from, to)}
	for _, s := range whole.Samples {
		if s.Time >= from && s.Time < to {
			part.Samples = append(part.Samples, s)
		}
	}
	for _, g := range whole.Gaps {
		if g.From < to && g.To > from {
			part.Gaps = append(part.Gaps, gap{max(g.From, from), min(g.To, to), g.Reason, g.Uncertain})
		}
	}
	return part
}

func (d *deviceRecord) compareSeries(promise, subject string, expected, got *series) {
	check(promise, subject+" has other samples", d, slices.Equal(expected.Samples, got.Samples),
		"%s: expected %d samples, got %d", expected.Stream, len(expected.Samples), len(got.Samples))
	// Gaps end at the present.
	expectedGaps, gotGaps := clipSeries(&series{Gaps: expected.Gaps}, 0, timestamp(d.fetchedMs)).Gaps,
		clipSeries(&series{Gaps: got.Gaps}, 0, timestamp(d.fetchedMs)).Gaps
	check(promise, subject+" has other gaps", d, slices.Equal(expectedGaps, gotGaps),
		"%s: expected %v, got %v", expected.Stream, expectedGaps, gotGaps)
}

func (d *deviceRecord) checkFinalGaps(name string, stored *series) {
	for _, g := range stored.Gaps {
		check("HIS-5", "pending gap remains", d, g.Reason != "GAP_REASON_PENDING", "%s %v", name, g)
		check("HIS-5", "lost gap without a loss", d, g.Reason != "GAP_REASON_LOST" || d.isLossy(), "%s %v", name, g)
		index := sort.Search(len(stored.Samples), func(index int) bool { return stored.Samples[index].Time >= g.From })
		check("HIS-4", "gap contains a sample", d, index == len(stored.Samples) || stored.Samples[index].Time >= g.To,
			"%s %v", name, g)
	}
	for index := range stored.Samples[1:] {
		a, b := &stored.Samples[index], &stored.Samples[index+1]
		first, second := d.findRow(name, a.Time, a), d.findRow(name, b.Time, b)
		if first == nil || second == nil || a.Time+1 >= b.Time || int64(b.Time) > d.rows[len(d.rows)-1].tick {
			continue
		}
		g := findGap(stored.Gaps, b.Time-1)
		if g.Reason == "GAP_REASON_LOST" && d.isLossy() && first.run == second.run {
			excuse := ""
			if g.Uncertain {
				excuse = " (excused: the uncertain gap of a decimated frame can be empty)"
			}
			check("HIS-5", "lost gap between consecutive rows"+excuse, d,
				second.index != first.index+1, "%s between %v and %v: %v", name, first, second, g)
		}
		if b.Time-a.Time > getGapThresholdMs(d.channels[first.version][name]) {
			check("HIS-4", "gap absent", d, g.To != 0, "%s between %v and %v", name, first, second)
		} else if first.run == second.run && !d.isLossy() && !d.hasClockSteps {
			check("HIS-4", "gap between close samples of one run", d, g.To == 0,
				"%s between %v and %v: %v", name, first, second, g)
		}
	}
}
