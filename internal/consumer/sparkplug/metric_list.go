package sparkplug

import (
	"cmp"
	"slices"
)

// metricList collects the encoded metrics of one device. Sparkplug requires those of a message to be in
// chronological order, which the lanes of a device, each with its own frames, are not.
type metricList struct {
	data    []byte
	entries []metricEntry
}

// metricEntry locates one metric in metricList.data.
type metricEntry struct {
	timestampMs int64
	start, end  int
}

// add takes data, which is l.data with at most one metric appended.
func (l *metricList) add(timestampMs int64, data []byte) {
	if len(data) > len(l.data) {
		l.entries = append(l.entries, metricEntry{timestampMs, len(l.data), len(data)})
	}
	l.data = data
}

func (l *metricList) reset() { l.data, l.entries = l.data[:0], l.entries[:0] }

// drain passes the metrics to send in chronological order and in parts of at most maxSize bytes, for
// which it uses and returns buffer. It empties the list.
func (l *metricList) drain(buffer []byte, maxSize int, send func(metrics []byte)) []byte {
	slices.SortStableFunc(l.entries, func(a, b metricEntry) int { return cmp.Compare(a.timestampMs, b.timestampMs) })
	buffer = buffer[:0]
	for _, entry := range l.entries {
		if len(buffer) > 0 && len(buffer)+entry.end-entry.start > maxSize {
			send(buffer)
			buffer = buffer[:0]
		}
		buffer = append(buffer, l.data[entry.start:entry.end]...)
	}
	if len(buffer) > 0 {
		send(buffer)
	}
	l.reset()
	return buffer
}
