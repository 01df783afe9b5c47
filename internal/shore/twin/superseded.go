package twin

import (
	"math"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// expireSupersededValues makes the live values stale that a later sample in w.rows contradicts, and returns their
// streams. payload is that frame, which is not live. A device that has restarted leaves its earlier samples to
// backfill, which does not state their age, so they cannot become live themselves.
func (w *worker) expireSupersededValues(device *deviceState, source *segment, payload []byte) (expired []Stream) {
	// decodeFrame has split the same payload without an error.
	tags, _, _ := source.span.SplitPayload(payload)
	config := w.ingester.config
	for column := range source.span.Schema.Lanes[source.span.Priority].Channels {
		sent := &source.span.Schema.Lanes[source.span.Priority].Channels[column]
		index, found := device.info.Schema.FindChannel(sent.Name)
		if !found {
			continue
		}
		channel := &device.info.Schema.Channels[index]
		target, targetColumn := device.locateStream(index)
		value := &target.values[targetColumn]
		// A faster channel is sampled again or stale about as soon as a live frame is due.
		isSlow := channel.StaleAfter(config.LagLimits) > 2*config.LagLimits[channel.Priority]
		if isSlow && !config.IsStale(channel, value, w.ingester.timeMs) &&
			w.isSuperseded(value, column, tags, channel.Kind == schema.Float) {
			value.OriginMs, target.isChanged = clock.UnknownOriginMs, true
			expired = append(expired, Stream{Device: device.name, Channel: channel.Name})
		}
	}
	if len(expired) > 0 {
		for priority := range device.lanes {
			device.alarms.FollowValues(alarmStreams{device}, schema.Priority(priority), w.ingester.timeMs)
		}
	}
	return expired
}

// addExpiredValues adds to batch those of streams that no later message of the entry has renewed, and their lanes.
func (i *ingester) addExpiredValues(batch *Batch, streams []Stream) {
	var isRestated [schema.PriorityCount]bool
	for _, stream := range streams {
		device := i.deviceByName[stream.Device]
		index, found := device.info.Schema.FindChannel(stream.Channel)
		if !found || device.isRemoved {
			continue
		}
		if source, column := device.locateStream(index); source.values[column].OriginMs != clock.UnknownOriginMs {
			continue
		}
		batch.Expired = append(batch.Expired, ExpiredValue{Device: device.info, Channel: index})
		if priority := device.info.Schema.Channels[index].Priority; !isRestated[priority] {
			isRestated[priority] = true
			batch.Restated = append(batch.Restated, device.copyLaneValues(priority))
		}
	}
}

// isSuperseded reports whether column of w.rows has an accepted sample that is later than value and differs from it.
func (w *worker) isSuperseded(value *Value, column int, tags []protocol.RowTag, isFloat bool) bool {
	for row, timeMs := range w.rows.Times {
		isAccepted := true
		if len(tags) > 0 && tags[0].Row == uint64(row) {
			isAccepted, tags = tags[0].IsTimeEstimated && !tags[0].IsRepeat, tags[1:]
		}
		cell := row*w.rows.Width + column
		quality, number := w.rows.Qualities[cell], w.rows.Values[cell]
		if !isAccepted || quality == schema.Absent || timeMs <= value.AsOfMs ||
			clock.IsFuture(timeMs, w.ingester.timeMs) {
			continue
		}
		isWithinBound := number == value.Value || isFloat && math.Abs(number.Float()-value.Value.Float()) <= value.Bound
		if quality.GetReported() != value.Quality.GetReported() || !isWithinBound {
			return true
		}
	}
	return false
}
