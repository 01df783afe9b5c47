package source

import (
	"slices"
	"time"
)

const (
	// readGroupCount requests can be outstanding, which is enough to isolate one of 1,024 nodes without a merge.
	readGroupCount = 12
	// slowReadDelay is the time beyond the round trip from which a Read makes a high channel stale.
	slowReadDelay = 750 * time.Millisecond
	// maxSlowGroupCount keeps the requests from multiplying on a server whose nodes are all slow.
	maxSlowGroupCount = 4
	// mergeDelayMs is how long after its last slow Read a group returns to the first.
	mergeDelayMs = 60_000
)

// regroupReads halves a group whose Read was slow, because a response does not say which node delayed it.
func (s *subscriptionState) regroupReads(result *readResult) {
	group := result.group
	if slices.ContainsFunc(result.channels, func(channel int) bool { return s.items[channel].readGroup != group }) {
		return // The Read was sent before its group was split.
	}
	s.isSlow[group] = result.duration-s.roundTrip > slowReadDelay && len(result.channels) > 0
	if s.isSlow[group] {
		s.slowReadsMs[group] = result.sentMs
		s.splitReadGroup(result)
	} else if group != 0 && result.sentMs-s.slowReadsMs[group] > mergeDelayMs {
		for index := range s.items {
			if item := &s.items[index]; item.readGroup == group {
				item.readGroup = 0
			}
		}
	}
}

// splitReadGroup moves half of result's channels to an unused group. The first group loses the other half too, so that
// the groups which return to it stay fast.
func (s *subscriptionState) splitReadGroup(result *readResult) {
	isUsed, slowCount := [readGroupCount]bool{0: true}, 0
	for index := range s.items {
		isUsed[s.items[index].readGroup] = true
	}
	for group, isSlow := range s.isSlow {
		if isSlow && isUsed[group] {
			slowCount++
		}
	}
	half := len(result.channels) / 2
	parts := [][]int{result.channels[:half]}
	if result.group == 0 {
		parts = append(parts, result.channels[half:])
	}
	for _, part := range parts {
		group := slices.Index(isUsed[:], false)
		if group < 0 || len(part) == 0 || slowCount >= maxSlowGroupCount {
			continue
		}
		isUsed[group], s.isSlow[group], s.slowReadsMs[group] = true, true, result.sentMs
		for _, channel := range part {
			s.items[channel].readGroup = group
		}
	}
}
