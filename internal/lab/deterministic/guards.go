package deterministic

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/twin"
)

// guardCheckInterval is how often the guardClient compares the site's guards with its own.
const guardCheckInterval = 200 * time.Millisecond

// guardClient keeps the thresholds of the scenario's guards events on every stream.
type guardClient struct {
	// isSet holds each threshold that an event has added or removed.
	isSet map[float64]bool
	// isPending holds from changedAt until every guard is as isSet says, and applied.
	isPending bool
	changedAt time.Duration
	// maxApplyTime is the longest time that a change was pending.
	maxApplyTime time.Duration
	ticker       ticker
	requestCount int
}

func (s faultSite) ChangeGuards(thresholds []float64, isSet bool) error {
	g := &s.guards
	if g.isSet == nil {
		g.isSet = map[float64]bool{}
	}
	for _, threshold := range thresholds {
		g.isSet[threshold] = isSet
	}
	g.isPending, g.changedAt = true, s.now
	return nil
}

// stepGuards proposes all missing changes in one burst, again and again until they have taken effect.
func (s *simulation) stepGuards() {
	g := &s.guards
	if !g.isPending || !g.ticker.isDue(s.now, guardCheckInterval) {
		return
	}
	index := slices.IndexFunc(s.replicas, func(r *replicaProcess) bool { return r.isServing() && r.getStatus().Ready })
	if index < 0 {
		return
	}
	replica, streams := s.replicas[index], s.listStreams()
	counts, isApplied := map[float64]int{}, true
	for _, guard := range replica.getMachine().Twin.ListGuards() {
		counts[guard.Threshold]++
		isApplied = isApplied && guard.Applied
	}
	for _, threshold := range slices.Sorted(maps.Keys(g.isSet)) {
		if g.isSet[threshold] && counts[threshold] < len(streams) || !g.isSet[threshold] && counts[threshold] > 0 {
			isApplied = false
			s.proposeGuard(replica, streams, threshold)
		}
	}
	g.isPending, g.maxApplyTime = !isApplied, max(g.maxApplyTime, s.now-g.changedAt)
}

func (s *simulation) listStreams() (streams []twin.Stream) {
	for _, d := range s.devices {
		for _, channel := range d.schema.Channels {
			streams = append(streams, twin.Stream{Device: d.name, Channel: channel.Name})
		}
	}
	return streams
}

func (s *simulation) proposeGuard(replica *replicaProcess, streams []twin.Stream, threshold float64) {
	command := twin.Command{Operation: twin.RemoveGuard, Threshold: threshold}
	if s.guards.isSet[threshold] {
		command.Operation = twin.SetGuard
	}
	replica.getMachine().Twin.View(func(view *twin.View) { command.IssuedMs = view.TimeMs() })
	for command.Streams = range slices.Chunk(streams, twin.MaxCommandStreamCount) {
		s.guards.requestCount++
		command.RequestID = fmt.Sprint("guard-", s.guards.requestCount)
		replica.driver.Propose(replica.getNow(), siteName, shore.WrapTwinCommand(command.Append(nil)))
	}
}
