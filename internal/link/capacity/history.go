package capacity

import (
	"math"
	"slices"
	"sort"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// point is a Sample on one clock, with times in seconds.
type point struct {
	sendTime, arrivalTime float64
	// delay is the one-way delay without the packet's own sending time, plus an unknown constant.
	delay     float64
	sentTotal float64
	// counts describes the packets after the previous point, up to this one.
	counts packetCounts
	// loss is the random loss as known at the time.
	loss Loss
}

// noiseSampleCount is three seconds of acknowledgements.
const noiseSampleCount = 31

// history holds the recent points, and measures the noise of their delays.
type history struct {
	points []point
	// pending holds packets of other paths that were sent after the last point.
	pending []Packet
	// curvatures holds the latest absolute second differences of the delay. A growing queue leaves them
	// at 0, and a step of the delay changes two, so their upper quartile measures jitter alone.
	curvatures []float64
	// noise is the standard deviation of a delay, in seconds.
	noise float64
}

func countPacket(packet Packet) (counts packetCounts) {
	if packet.IsLost {
		counts.lostBytes = packet.Size
	} else {
		counts.receivedBytes = packet.Size
	}
	if !packet.IsPrimary {
		return counts
	}
	counts.packetCount = 1
	if packet.IsLost {
		counts.lostCount = 1
		if packet.RunTime == 0 {
			counts.runCount = 1
		}
	}
	return counts
}

func (h *history) addPacket(packet Packet) {
	index := h.findPoint(packet.SendTime)
	if index < len(h.points) {
		h.points[index].counts.add(countPacket(packet))
	} else {
		h.pending = append(h.pending, packet)
	}
}

// findPoint returns the index of the first point that was sent at or after sendTime.
func (h *history) findPoint(sendTime time.Duration) int {
	return sort.Search(len(h.points), func(index int) bool { return h.points[index].sendTime >= sendTime.Seconds() })
}

// accepts leaves out a point that follows the last one too closely to measure a rate, as that of an extra
// acknowledgement does.
func (h *history) accepts(added point) bool {
	if len(h.points) == 0 {
		return true
	}
	last := &h.points[len(h.points)-1]
	interval := max(added.sendTime-last.sendTime, added.arrivalTime-last.arrivalTime)
	return added.sentTotal > last.sentTotal && interval >= link.AckInterval.Seconds()/2
}

func (h *history) addPoint(added point) {
	h.pending = slices.DeleteFunc(h.pending, func(packet Packet) bool {
		isCovered := packet.SendTime.Seconds() <= added.sendTime
		if isCovered {
			added.counts.add(countPacket(packet))
		}
		return isCovered
	})
	h.points = append(h.points[max(len(h.points)+1-(partCount+1)*maxGroupSize, 0):], added)
}

// updateNoise takes the last three points, which must not span a change of the pacing rate.
func (h *history) updateNoise() {
	// quartileCurvature is the upper quartile of the absolute second difference of standard normal values.
	const quartileCurvature = 2.82
	last := h.points[len(h.points)-3:]
	curvature := math.Abs(last[2].delay - 2*last[1].delay + last[0].delay)
	h.curvatures = append(h.curvatures[max(len(h.curvatures)+1-noiseSampleCount, 0):], curvature)
	h.noise = slices.Sorted(slices.Values(h.curvatures))[(len(h.curvatures)-1)*3/4] / quartileCurvature
}

func (h *history) getLast() point { return h.points[len(h.points)-1] }

func (h *history) clear() { h.points, h.pending = nil, nil }

// sumCounts returns the counts of the packets after the first of points, up to the last.
func sumCounts(points []point) (counts packetCounts) {
	for _, item := range points[1:] {
		counts.add(item.counts)
	}
	return counts
}
