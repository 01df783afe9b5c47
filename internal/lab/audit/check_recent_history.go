//go:build linux

package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

func readRecentHistory() {
	d, name := drawDevice(), channelNames[rand.IntN(len(channelNames))]
	d.mutex.Lock()
	rows := d.rows
	d.mutex.Unlock()
	sentMs, fromMs := getNowMs(), getNowMs()-40000
	if d.isAccelerated && len(rows) > 0 {
		fromMs = int64(rows[max(0, len(rows)-400)].time)
	}
	replica := drawTwin()
	var live struct{ Values []value }
	_ = callMethod(replica, "GetValues", time.Second, object{"streams": []string{d.getPattern("*")}}, &live)
	newest, isShed := timestamp(0), false
	for _, v := range live.Values {
		newest, isShed = max(newest, v.AsOf), isShed || v.Stream == d.getPattern(name) && v.Shed
	}
	history, err := fetchHistory(func() int { return replica }, d.getPattern(name), fromMs, 0, maxPageSize)
	stored, receivedMs := history[name], getNowMs()
	if d.isAccelerated {
		// This read makes a replica use rollups that later rows must invalidate.
		_ = callMethod(replica, "GetWindows", 2*time.Second, object{"streams": []string{d.getPattern("*")},
			"from": formatTime(fromMs), "to": formatTime(fromMs + 7200000)}, &object{})
	}
	if err != nil || stored == nil {
		return
	}
	read := historyRead{name, stored, rows, fromMs, sentMs, receivedMs, newest, isShed}
	deferCheck(func() { d.checkRecentHistory(&read) })
}

// historyRead is a read of one channel's history during the faults.
type historyRead struct {
	name   string
	stored *series
	// rows holds what the device had written before the request.
	rows                       []*row
	fromMs, sentMs, receivedMs int64
	// newest is the as-of time of the device's newest live value before the request.
	newest timestamp
	isShed bool
}

func indexSamples(samples []sample) map[timestamp][]*sample {
	samplesByTime := map[timestamp][]*sample{}
	for index := range samples {
		samplesByTime[samples[index].Time] = append(samplesByTime[samples[index].Time], &samples[index])
	}
	return samplesByTime
}

// checkRecentHistory checks that saved readings are there, and that others between two samples are in a gap.
func (d *deviceRecord) checkRecentHistory(read *historyRead) {
	name, stored, sentMs := read.name, read.stored, read.sentMs
	samplesByTime := indexSamples(stored.Samples)
	for index := range stored.Samples {
		s := &stored.Samples[index]
		r := d.findRow(name, s.Time, s)
		if check("P1", "recent history matches no reading", d, r != nil, "%s %+v at %v", name, s, timestamp(sentMs)) &&
			!rollbacks.overlaps(sentMs, math.MaxInt64) {
			isKept := slices.ContainsFunc(d.rowsByTime[s.Time],
				func(r *row) bool { return r.stored[name] != nil && r.stored[name].Bound <= s.Bound })
			check("P3", "sample vanished from history", d, isKept,
				"%s %v %+v, read at %v", name, r, s, timestamp(sentMs))
		}
	}
	for _, g := range stored.Gaps {
		check("HIS-5", "recent lost gap without a loss", d, g.Reason != "GAP_REASON_LOST" || d.isLossy(),
			"%s %v at %v", name, g, timestamp(sentMs))
	}
	for _, r := range read.rows {
		if _, isSampled := d.getRowReading(r, name); !isSampled || !r.isDone() || int64(r.time) < read.fromMs ||
			int64(r.time) > sentMs-1000 {
			continue
		}
		index := slices.IndexFunc(samplesByTime[r.time], func(s *sample) bool { return d.matches(r, name, s) })
		if r.savedMs != 0 && r.savedMs < sentMs && !d.hasSmallSpool &&
			(r.savedEpoch == rollbacks.finalEpoch || !rollbacks.overlaps(0, read.receivedMs)) {
			check("DEV-4", "reading reported as saved is not readable", d,
				index >= 0 && samplesByTime[r.time][index].Bound <= d.channels[r.version][name].Bound,
				"%s %v saved at %v, read at %v", name, r, timestamp(r.savedMs), timestamp(sentMs))
		}
		if count := len(stored.Samples); index < 0 && !d.hasClockSteps && !r.isEstimated {
			g, subject := findGap(stored.Gaps, r.time), "skipped reading"
			switch {
			case count > 0 && r.time < stored.Samples[count-1].Time:
			case r.time > read.newest-timestamp(12000*d.getSpeed()):
				continue // Shore need not know of the row yet.
			case read.isShed:
				subject = "reading of a shed lane"
			default:
				subject = "reading after the last sample (excused: shore need not know of a lane that lags)"
			}
			check("HIS-5", subject+" is in "+g.Reason+d.describeExcuse(name, g), d,
				g.Reason == "GAP_REASON_PENDING" ||
					g.Reason == "GAP_REASON_LOST", "%s %v in %v, read at %v; gaps %v", name, r, g, timestamp(sentMs),
				stored.Gaps)
		}
	}
}
