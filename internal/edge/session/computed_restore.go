package session

import (
	"slices"
	"sort"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema"
)

// replayedSampleCount is how many samples before the newest result show an input's spacing and presence.
const replayedSampleCount = 8

// restorePendingScans queues the spool's input samples whose results were waiting when the last start ended.
func (s *Sender) restorePendingScans(now time.Duration) {
	c := &s.computed
	if len(c.outputs) == 0 || !s.hasEarlierRuns() {
		return
	}
	channels := slices.Clone(c.inputs)
	for position := range c.outputs {
		channels = append(channels, c.outputs[position].Channel)
	}
	stored := s.spool.ReadLastSamples(channels)
	for position := range c.outputs {
		o := &c.outputs[position]
		resultMs := s.GetNewestTimeMs(o.Channel)
		// Any result that precedes those in stored, as under another channel list, can be held.
		if o.heldMs = resultMs; len(stored[o.Channel]) > 0 {
			o.heldMs = stored[o.Channel][0].TimeMs - 1
		}
		for _, result := range stored[o.Channel] {
			if result.Quality == schema.Held {
				o.heldMs = result.TimeMs
			}
		}
		if !slices.ContainsFunc(o.Inputs, func(input int) bool {
			return len(stored[input]) > 0 && stored[input][len(stored[input])-1].TimeMs > resultMs
		}) {
			continue
		}
		for index := range o.inputs {
			for _, sample := range convertStoredSamples(now, stored[o.inputs[index].channel], resultMs) {
				o.addSample(index, sample)
				o.writeNumber++
			}
			o.inputs[index].lateUntil = 0
		}
		for index := range o.sources {
			source := &o.sources[index]
			source.pending = convertStoredSamples(now, stored[source.channel], resultMs)
			for _, result := range slices.Clone(source.pending) {
				if result.disputeStartMs != 0 {
					source.discardHeldResults(result.disputeStartMs)
				}
			}
		}
		for scan := o.findScan(); scan.first.TimeMs <= resultMs; scan = o.findScan() {
			if o.takeScan(&scan, c.view); o.pendingCount == 0 {
				break
			}
		}
		o.last.disputeStartMs, o.deadline = 0, now
	}
}

// restoreSlowInputs lets the last sample of an earlier start count until its Interval has passed. It is held, because
// a change in the downtime can be lost. The spool does not record a SkipSample, so the source repeats that.
func (s *Sender) restoreSlowInputs() {
	if !s.hasEarlierRuns() {
		return
	}
	for _, sample := range s.spool.ListSamplesWithinInterval(s.computed.inputs) {
		if sample.Quality.IsGood() && !s.sharesLastScan(sample.Channel, sample.TimeMs) {
			repeated := &s.computed.repeated[sample.Channel]
			repeated.TimeMs, repeated.Quality, repeated.Value = sample.TimeMs, schema.Held, sample.Value
		}
	}
	s.evaluateRepeatedInputs()
}

// sharesLastScan reports whether an output's last scan has the sample of channel at timeMs and another input. The two
// can change together, and their first samples after the restart must not be paired with older ones.
func (s *Sender) sharesLastScan(channel int, timeMs int64) bool {
	for position := range s.computed.outputs {
		inputs, newestMs := s.computed.outputs[position].Inputs, int64(0)
		for _, other := range inputs {
			if other != channel {
				newestMs = max(newestMs, s.GetNewestTimeMs(other))
			}
		}
		if slices.Contains(inputs, channel) && getMagnitude(newestMs-timeMs) < maxScanSpreadMs {
			return true
		}
	}
	return false
}

// convertStoredSamples returns those of stored that follow resultMs, and replayedSampleCount before them.
func convertStoredSamples(now time.Duration, stored []spool.StoredSample, resultMs int64) (samples []queuedSample) {
	start := sort.Search(len(stored), func(index int) bool { return stored[index].TimeMs > resultMs })
	for index := max(start-replayedSampleCount, 0); index < len(stored); index++ {
		// The source has yet to reconnect, so the scans wait as those of a backlog do.
		sample := queuedSample{source: callerTime, isRestored: true, arrivedAt: now, delayMs: MaxTimeMs}
		sample.TimeMs, sample.scanMs = stored[index].TimeMs, stored[index].TimeMs
		if sample.QualifiedValue = stored[index].QualifiedValue; index > 0 {
			sample.spacingMs = sample.TimeMs - stored[index-1].TimeMs
		}
		if sample.Quality == schema.DisputeMark {
			sample.disputeStartMs = max(sample.Value.GetDisputeStartMs(sample.TimeMs), 1)
		}
		samples = append(samples, sample)
	}
	return samples
}
