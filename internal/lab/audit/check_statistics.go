//go:build linux

package main

import (
	"math"
	"sort"

	"twinsync.example/twinsync/device"
)

type estimate struct{ Value, Bound float64 }

type window struct {
	From, To               timestamp
	GoodCount, BadCount    int64 `json:",string"`
	Mean, Minimum, Maximum estimate
	Completeness           float64
	MeanStatus             string
	TimeEstimated          bool
}

type windowSeries struct {
	Stream, Unit, Kind string
	Windows            []window
}

func (d *deviceRecord) fetchWindows(fromMs, toMs, lengthMs int64) []windowSeries {
	var reply struct{ Series []windowSeries }
	request := object{"streams": []string{d.getPattern("*")}, "from": formatTime(fromMs), "to": formatTime(toMs),
		"length": formatDuration(lengthMs)}
	err := retryMethod("GetWindows", request, &reply)
	check("HIS-6", "windows unreadable", d, err == nil, "%v", err)
	return reply.Series
}

// checkWindows compares windows with the readings of the final history. source names them in a violation.
func (d *deviceRecord) checkWindows(parts []windowSeries, source string) {
	for _, part := range parts {
		_, name := parseStream(part.Stream)
		if stored := d.history[name]; stored != nil && len(stored.Samples) > 0 {
			for _, w := range part.Windows {
				d.checkWindow(name, &part, &w, source)
			}
		}
	}
}

func (d *deviceRecord) checkWindow(name string, part *windowSeries, w *window, source string) {
	stored := d.history[name]
	isPast := int64(w.To) < d.fetchedMs || int64(stored.Samples[len(stored.Samples)-1].Time) < d.fetchedMs-3000
	var goodCount, badCount, weightSum int64
	sum, minimum, maximum, isEstimated, hasRepeats := 0.0, math.Inf(1), math.Inf(-1), false, false
	index := sort.Search(len(stored.Samples), func(index int) bool { return stored.Samples[index].Time >= w.From })
	for index = max(0, index-1); index < len(stored.Samples) && stored.Samples[index].Time < w.To; index++ {
		s := &stored.Samples[index]
		r := d.findRow(name, s.Time, s)
		hasRepeats = hasRepeats || index > 0 && stored.Samples[index-1].Time == s.Time
		if r == nil || s.Unit != part.Unit ||
			(d.channels[r.version][name].Kind == device.KindInt) != (part.Kind == "KIND_INT") {
			continue
		}
		isGood, isInside := s.Quality == "QUALITY_GOOD", s.Time >= w.From
		if isEstimated = isEstimated || isInside && s.TimeEstimated; isInside && isGood {
			goodCount++
		} else if isInside {
			badCount++
		}
		holdEnd := stored.findHoldEnd(index, d.channels[r.version][name])
		if weight := int64(min(holdEnd, w.To) - max(s.Time, w.From)); isGood && (weight > 0 || isInside) {
			reading, _ := d.getRowReading(r, name)
			minimum, maximum = min(minimum, reading), max(maximum, reading)
			if name == "direction" {
				reading = math.Remainder(reading, 360)
			}
			sum, weightSum = sum+reading*float64(weight), weightSum+weight
		}
	}
	check("HIS-6", source+" count wrong", d, w.GoodCount == goodCount && w.BadCount == badCount,
		"%s: expected %d and %d, got %+v", name, goodCount, badCount, w)
	check("VAL-9", source+" lacks timeEstimated", d, w.TimeEstimated || !isEstimated, "%s %+v", name, w)
	if mean := sum / float64(weightSum); weightSum > 0 && !hasRepeats && isPast {
		difference := w.Mean.Value - mean
		if name == "direction" {
			difference = math.Remainder(difference, 360)
		} else {
			check("HIS-6", source+" extremes wrong", d, isWithin(w.Minimum.Value, minimum, w.Minimum.Bound) &&
				isWithin(w.Maximum.Value, maximum, w.Maximum.Bound),
				"%s: expected %v and %v, got %+v", name, minimum, maximum, w)
		}
		check(map[bool]string{true: "HIS-7", false: "HIS-6"}[name == "direction"], source+" mean wrong", d,
			math.Abs(difference) <= w.Mean.Bound+math.Abs(mean)*1e-12+1e-12,
			"%s %s: expected %v, got %+v", name, part.Unit, mean, w)
	} else if !hasRepeats && isPast {
		check("HIS-6", source+" has a mean without a sample", d, w.MeanStatus == "MEAN_STATUS_NO_VALUE",
			"%s %+v", name, w)
	}
	if hasOneSeries := !d.hasListChanges || name != "power" && name != "l1"; int64(w.To) < d.fetchedMs && hasOneSeries {
		gapMs := timestamp(0)
		gaps := clipSeries(&series{Gaps: stored.Gaps}, w.From, w.To).Gaps
		for _, g := range gaps {
			gapMs += g.To - g.From
		}
		expected := 1 - float64(gapMs)/float64(w.To-w.From)
		check("HIS-6", source+" completeness wrong", d, math.Abs(w.Completeness-expected) < 1e-6,
			"%s: expected %v from %v, got %+v", name, expected, gaps, w)
	}
}

// findHoldEnd returns the time until which the sample at index holds, by docs/format/history.md.
func (stored *series) findHoldEnd(index int, channel *device.Channel) timestamp {
	s := &stored.Samples[index]
	holdEnd := s.Time + 250
	if index+1 < len(stored.Samples) && stored.Samples[index+1].Time-s.Time <= getGapThresholdMs(channel) {
		holdEnd = stored.Samples[index+1].Time
	} else if channel.Interval > 0 {
		holdEnd = math.MaxInt64
	}
	if channel.Interval > 0 {
		holdEnd = min(holdEnd, s.Time+timestamp(channel.Interval.Milliseconds()))
	}
	for _, g := range stored.Gaps {
		if g.From > s.Time {
			holdEnd = min(holdEnd, g.From)
			break
		}
	}
	return holdEnd
}
