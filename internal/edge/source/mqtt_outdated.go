package source

import (
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
)

// outdatedSample keeps a restart from making a channel's samples up to TimeMs an input of computed channels again.
type outdatedSample struct {
	TimeMs int64 `json:"time_ms"`
	// IsContradicted means that a skipped sample had another value. Otherwise a later one may have been lost.
	IsContradicted bool `json:"is_contradicted,omitempty"`
}

// skipSample calls Sink.SkipSample, and saves its effect on a channel whose samples count after a restart.
func (a *mqttAdapter) skipSample(index int, quality schema.Quality, value schema.Value, w *rowWriter) {
	if channel := &a.channels[index]; w.sink.SkipSample(index, quality, value) && channel.Interval > 0 {
		a.outdated[channel.Name] = outdatedSample{w.sink.GetNewestTimeMs(index), quality != schema.Absent}
		a.hasUnsavedOrigins = true
	}
}

// restoreOutdatedSamples repeats the calls of skipSample of earlier starts that no sample has followed.
func (a *mqttAdapter) restoreOutdatedSamples(saved map[string]outdatedSample, w *rowWriter) {
	for index := range a.channels {
		name, quality := a.channels[index].Name, schema.Absent
		if outdated := saved[name]; outdated.TimeMs != 0 && w.sink.GetNewestTimeMs(index) <= outdated.TimeMs {
			if a.outdated[name] = outdated; outdated.IsContradicted {
				quality = schema.NoData
			}
			w.sink.SkipSample(index, quality, 0)
		}
	}
}

// skipLostSamples covers an outage of the connection, in which the broker queues messages with QoS 1 if hasQueue.
func (a *mqttAdapter) skipLostSamples(hasQueue bool, w *rowWriter) {
	for index := range a.channels {
		if !hasQueue || a.hasQoS0[index] {
			a.skipSample(index, schema.Absent, 0, w)
		}
	}
}

// noteQoS takes a message of the persistent connection. A slow channel's QoS has to outlast a restart.
func (a *mqttAdapter) noteQoS(records []record.Record, isQoS0 bool) {
	for _, r := range records {
		for _, sample := range r.Samples {
			if a.hasQoS0[sample.Channel] != isQoS0 && a.channels[sample.Channel].Interval > 0 {
				a.hasUnsavedOrigins = true
			}
			a.hasQoS0[sample.Channel] = isQoS0
		}
	}
}

func (a *mqttAdapter) noteLiveSamples(records []record.Record) {
	for _, r := range records {
		for _, sample := range r.Samples {
			a.hasLiveSample[sample.Channel] = true
		}
	}
}

// skipUntimedSamples removes the samples without a timestamp, which can still show that their channels have changed.
// Once a channel has a live sample, the persistent connection has only older ones and copies, so those show nothing.
func (a *mqttAdapter) skipUntimedSamples(records []record.Record, isPersistent bool, w *rowWriter) (hasRemoved bool) {
	for _, r := range records {
		for _, sample := range r.Samples {
			if hasArrivalTime(sample) && (!isPersistent || !a.hasLiveSample[sample.Channel]) {
				scaled, value := scaleReading(&w.channels[sample.Channel], sample.Reading)
				a.skipSample(sample.Channel, scaled.Quality, value, w)
			}
		}
	}
	return removeSamples(records, hasArrivalTime)
}
