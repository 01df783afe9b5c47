package twin

import (
	"errors"
	"io"
	"slices"
)

// TakeWrites returns what the entries since its last call have set in the Store, as (bytes key, bytes value)* without
// its prefix, and whether that brings another replica's Store up to date too. It requires Options.RecordsWrites.
func (s *Site) TakeWrites() (pairs []byte, isPortable bool) { return s.recorder.TakePairs() }

var errHorizonsDiffer = errors.New("the peer's retention horizons differ from this replica's")

// AdoptState is Restore for a peer's later state. The Store must have the peer's writes up to it. Each replica expires
// history by itself, so the state is refused unless both have expired the same, and nothing since the own state.
func (s *Site) AdoptState(source io.Reader) error {
	adopted, err := s.readState(source)
	if err != nil {
		return err
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	now, periods := retentionMark{adopted.uptimeMs, adopted.timeMs}, s.policy.own
	periods.rollupsMs = max(periods.rollupsMs, periods.readingsMs)
	if !s.retention.staysAt(adopted.retention.horizonMs, now, periods.readingsMs) ||
		!s.rollupRetention.staysAt(adopted.rollupRetention.horizonMs, now, periods.rollupsMs) ||
		!s.alarmRetention.staysAt(adopted.alarmRetention.horizonMs, now, periods.alarmsMs) {
		return errHorizonsDiffer
	}
	// The replay meter keeps counting from the replica's own snapshot.
	s.replaceState(adopted)
	return nil
}

// staysAt reports whether the horizon is horizonMs, and would still be at now with retentionMs.
func (c *retentionClock) staysAt(horizonMs int64, now retentionMark, retentionMs int64) bool {
	advanced := retentionClock{c.horizonMs, slices.Clone(c.marks)}
	advanced.advance(now, retentionMs, noLimit)
	return c.horizonMs == horizonMs && advanced.horizonMs == horizonMs
}
