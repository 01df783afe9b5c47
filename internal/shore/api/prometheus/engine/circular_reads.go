package engine

import apiv1 "twinsync.example/twinsync/api/twinsync/v1"

// circularRead identifies what a selector has read of one series of a circular channel or a code.
type circularRead struct {
	seriesKey
	grid      stepGrid
	statistic apiv1.Statistic
	function  string
	rangeMs   int64
}

// circularReads holds the first result of each read of a request, which is nil if it had no value.
type circularReads map[circularRead]*stepSeries

// repeatCircularReads replaces the series of table that the request has read before. Samples keep arriving for the
// present, so a span check would otherwise judge other values than its statistic has combined.
func (r *selectorRead) repeatCircularReads(metric string, table map[seriesKey]*stepSeries) {
	for _, device := range r.devices {
		for _, channel := range device.Channels {
			key := newSeriesKey(metric, device.Site, device.Device, channel)
			if channel.Period == 0 && !channel.Code || !key.matches(r.matchers, r.getPlannedLabels(&key)) {
				continue
			}
			read := circularRead{key, r.grid, r.statistic, r.function, r.rangeMs}
			switch first, isRepeat := r.circularReads[read]; {
			case !isRepeat:
				r.circularReads[read] = table[key]
			case first == nil:
				delete(table, key)
			default:
				table[key] = first
			}
		}
	}
}
