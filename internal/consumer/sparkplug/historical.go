package sparkplug

import (
	"math"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
)

// maxExactInteger is the magnitude below which a Double holds every integer.
const maxExactInteger = 1 << 53

var kindNames = [...]string{client.Float: "float", client.Int: "int", client.Uint: "uint"}

// formerMetric carries the historical samples that no live metric describes: those of a removed channel, and those
// in an earlier unit or kind. Its own value is null and stale.
type formerMetric struct {
	channel client.Channel
	// alias is 0 unless the newest DBIRTH has the metric. isOversized means that it had no room for it.
	alias       uint64
	isOversized bool
}

// addFormerBirths adds the former metrics to the DBIRTH in d.pending, as far as they fit into maxSize bytes.
func (n *edgeNode) addFormerBirths(d *device, maxSize int) {
	for index := range d.formerMetrics {
		former := &d.formerMetrics[index]
		m := metric{
			alias: n.newAlias(), isStale: true, value: client.Value{Kind: former.channel.Kind, Quality: client.Absent},
		}
		data := m.appendBirth(d.pending.data, &former.channel)
		former.alias, former.isOversized = 0, len(data) > maxSize
		if former.isOversized {
			n.logger.Error("a device's backfill waits, because DBIRTH has no room for a metric; raise the broker's "+
				"maximum packet size", "device", d.source.Name, "metric", former.channel.Name)
			continue
		}
		former.alias = m.alias
		d.pending.add(0, data)
	}
}

// resolveMetric returns the definition and alias of the metric that carries sample. The alias is 0 if that metric has
// yet to be born.
func (n *edgeNode) resolveMetric(d *device, sample *missedSample) (*client.Channel, uint64) {
	written := sample.channel
	if index, found := d.channelByName[written.Name]; found {
		live := &d.source.Channels[index]
		isExact := live.Kind == client.Float && math.Abs(sample.Number.ToFloat(written.Kind)) < maxExactInteger
		if live.Unit == written.Unit && (live.Kind == written.Kind || isExact) {
			return live, d.metrics[index].alias
		}
	}
	name := strings.TrimSpace("Former/" + written.Name + "/" + kindNames[written.Kind] + " " + written.Unit)
	index := slices.IndexFunc(d.formerMetrics, func(m formerMetric) bool { return m.channel.Name == name })
	if index < 0 {
		index = len(d.formerMetrics)
		d.formerMetrics = append(d.formerMetrics, formerMetric{channel: *written})
		d.formerMetrics[index].channel.Name = name
	}
	former := &d.formerMetrics[index]
	n.needsRebirth = n.needsRebirth || former.alias == 0 && !former.isOversized
	return &former.channel, former.alias
}

// prepareHistorical reports whether d is born with the metrics that samples need. It publishes the birth of a stale
// device, or requests an NBIRTH.
func (n *edgeNode) prepareHistorical(d *device, samples []missedSample) bool {
	hasMetrics := true
	for index := range samples {
		_, alias := n.resolveMetric(d, &samples[index])
		hasMetrics = hasMetrics && alias != 0
	}
	switch {
	case d.state == unborn || d.state == dead && hasMetrics:
		d.isBornForBackfill, d.staleBirthAt = !n.refreshDevice(d), time.Now()
		n.publishDeviceBirth(d)
		return n.prepareHistorical(d, samples)
	case d.state == replaced:
		n.needsRebirth = true
	}
	return d.state == born && hasMetrics
}

// publishHistorical sends samples, which complete w up to lastMs. It reports false if they have to wait for a birth,
// or if w precedes a rewind or another channel list.
func (n *edgeNode) publishHistorical(d *device, w *window, samples []missedSample, lastMs int64) bool {
	if n.broker == nil || w.rewindCount != n.rewindCount || d.isSuperseded ||
		len(samples) > 0 && !n.prepareHistorical(d, samples) {
		return false
	}
	var list metricList
	for _, sample := range samples {
		channel, alias := n.resolveMetric(d, &sample)
		encoded := payload.Metric{
			Alias: alias, TimestampMs: sample.TimeMs, IsHistorical: true,
			Value: payload.Value{Type: dataTypes[channel.Kind], Bits: uint64(sample.Number)},
		}
		if channel.Kind != sample.channel.Kind {
			encoded.Bits = math.Float64bits(sample.Number.ToFloat(sample.channel.Kind))
		}
		// Both properties are stated, because a host could take a missing one from the live value.
		quality, bound := uint64(qualityGood), sample.Bound
		if sample.Quality != client.Good {
			quality, bound = qualityBad, channel.Bound
			encoded.IsNull = true
		}
		encoded.Properties = []payload.Property{newQualityProperty(quality), newBoundProperty("Bound", bound)}
		flags := state{isHeld: sample.IsHeld, isDisputed: sample.Quality == client.Disputed}
		part := w.parts[sample.channel.Name]
		part.coverage.matchLateChanges(&sample.HistorySample)
		if sinceMs, endsDispute := sample.GetDisputeStartMs(); endsDispute {
			flags.disputedSinceMs = sinceMs
			part.addDispute(sinceMs, sample.TimeMs)
			w.awaitLateChange(part, sinceMs, sample.TimeMs)
		}
		encoded.Properties = appendHeldProperties(encoded.Properties, &flags, &state{})
		if resolution := sample.channel.TimeResolution; resolution != channel.TimeResolution {
			encoded.Properties = append(encoded.Properties, newTimeResolutionProperty(resolution))
		}
		list.add(sample.TimeMs, encoded.Append(list.data))
	}
	if len(samples) > 0 {
		n.slowdown.recordBackfill(time.Now(), n.detectionTime)
	}
	n.sendMetrics(&list, d.dataTopic)
	for _, part := range w.parts {
		part.coverage.removeMissed(min(lastMs, part.missed[len(part.missed)-1].beforeMs-1))
	}
	return true
}
