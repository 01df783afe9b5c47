package console

import (
	"maps"
	"slices"

	"twinsync.example/twinsync/client"
)

// siteResults is one site's part of a watch.
type siteResults struct {
	// latest holds each stream's last result, unless that is undetermined.
	latest        map[string]client.ConditionResult
	isUnavailable bool
}

// NewConditionHandler returns a handler for WatchCondition that prints and flushes each update. While a site is
// unavailable, the last line of each of its streams is undetermined.
func (p *Printer) NewConditionHandler() func(*client.ConditionUpdate) error {
	sites := map[string]*siteResults{}
	return func(update *client.ConditionUpdate) error {
		if sites[update.Site] == nil {
			sites[update.Site] = &siteResults{latest: map[string]client.ConditionResult{}}
		}
		p.printInterruption(update.Site, update.Unavailable, update.Missed, update.EpochChanged)
		p.PrintConditionResults(update.Events)
		p.PrintConditionResults(sites[update.Site].applyUpdate(update))
		return p.Flush()
	}
}

// applyUpdate returns the results that must follow update's events.
func (s *siteResults) applyUpdate(update *client.ConditionUpdate) (results []client.ConditionResult) {
	wasUnavailable, hasEvent := s.isUnavailable, map[string]bool{}
	s.isUnavailable = update.Unavailable != nil
	for _, event := range update.Events {
		hasEvent[event.Stream], s.latest[event.Stream] = true, event
		if event.Truth == client.Undetermined {
			delete(s.latest, event.Stream)
		}
	}
	if wasUnavailable == s.isUnavailable {
		return nil
	}
	for _, stream := range slices.Sorted(maps.Keys(s.latest)) {
		if s.isUnavailable {
			results = append(results,
				client.ConditionResult{Stream: stream, Truth: client.Undetermined, Cause: client.Stale})
		} else if !hasEvent[stream] {
			results = append(results, client.ConditionResult{Stream: stream, Truth: s.latest[stream].Truth})
		}
	}
	return results
}
