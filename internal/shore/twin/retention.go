package twin

import (
	"cmp"
	"errors"
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// retentionMarkCount is how many steps the horizon takes per retention period.
const retentionMarkCount = 64

// RetentionSource is the revision from which a node has its retentions.
type RetentionSource struct {
	// Revision is comparable with SiteConfig.Revision.
	Revision uint64
	// IsDescendedFrom reports whether the author of Revision knew of an earlier revision, and so has consented to any
	// retention that is shorter than that one's.
	IsDescendedFrom func(revision uint64) bool
	// IsSiteRemoved means that the site has left the plan, and commits no further SiteConfig.
	IsSiteRemoved bool
}

func (r *RetentionSource) includesRevision(revision uint64) bool {
	return r.Revision == revision || r.Revision > revision && r.IsDescendedFrom(revision)
}

// retentionPeriods holds how long each kind of history is kept. With 0, it does not expire.
type retentionPeriods struct{ readingsMs, rollupsMs, alarmsMs int64 }

// retentionPolicy decides what a replica expires. It is not replicated.
type retentionPolicy struct {
	// own and source are what the node's settings state.
	own    retentionPeriods
	source *RetentionSource
	// stored is nil until the Store has been read in its present generation.
	stored *history.ExpiryLimits
}

// SetRetention replaces the three retentions of Options, and their source.
func (s *Site) SetRetention(retention, rollupRetention, alarmRetention time.Duration, source *RetentionSource) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.retentionMs = cmp.Or(max(retention, 0), defaultRetention).Milliseconds()
	s.policy.own = retentionPeriods{s.retentionMs, rollupRetention.Milliseconds(), alarmRetention.Milliseconds()}
	s.policy.source = source
}

// GetRestoredRetention returns the revision and the retention of the backup that the site was restored from, while the
// revision in force is not known to descend from that one. Otherwise it returns zeros.
func (s *Site) GetRestoredRetention() (revision uint64, retention time.Duration) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.policy.stored == nil || !s.config.IsCommitted() || !s.isSourceCommitted() {
		return 0, 0
	}
	restored := s.policy.stored.Restored
	return restored.Revision, time.Duration(restored.RetentionMs) * time.Millisecond
}

// isSourceCommitted reports whether the node's retentions are those of the site's revision.
func (s *sharedState) isSourceCommitted() bool {
	source := s.policy.source
	return source == nil || source.Revision == s.config.Revision ||
		source.IsSiteRemoved && source.includesRevision(s.config.Revision)
}

// getRetentionPeriods returns what the site's revision lets this replica expire. A SiteConfig has only the retention
// of readings, so nothing else expires while the node runs another revision.
func (s *sharedState) getRetentionPeriods() retentionPeriods {
	periods, source, restored := s.policy.own, s.policy.source, s.policy.stored.Restored
	if source != nil && (!source.IsSiteRemoved || !s.isSourceCommitted()) {
		if !s.config.IsCommitted() {
			return retentionPeriods{}
		}
		periods.readingsMs = max(periods.readingsMs, s.config.RetentionMs)
	}
	switch {
	case restored.Revision != 0:
		return retentionPeriods{readingsMs: max(periods.readingsMs, restored.RetentionMs)}
	case s.isSourceCommitted():
		periods.rollupsMs = max(periods.rollupsMs, periods.readingsMs)
		return periods
	}
	return retentionPeriods{readingsMs: periods.readingsMs}
}

// loadExpiryLimits precedes each entry.
func (s *sharedState) loadExpiryLimits() error {
	if s.policy.stored != nil {
		return nil
	}
	limits, err := s.archive.ReadExpiryLimits()
	if err == nil {
		s.policy.stored = &limits
	}
	return err
}

func (s *sharedState) setRestoredRetention(restored history.RestoredRetention) {
	s.policy.stored.Restored = restored
	s.recorder.MarkLocalChange()
	s.err = errors.Join(s.err, s.archive.WriteRestoredRetention(restored))
}

// keepRetentionOfBackup precedes a rollback, after which the site commits any revision, also one that is older than the
// backup's or was made without knowledge of it.
func (s *sharedState) keepRetentionOfBackup() {
	if earlier := s.policy.stored.Restored; s.policy.source != nil && s.config.Revision != 0 {
		s.setRestoredRetention(history.RestoredRetention{
			Revision:    cmp.Or(earlier.Revision, s.config.Revision),
			RetentionMs: max(earlier.RetentionMs, s.config.RetentionMs),
		})
	}
}

// ChooseRetentionMs returns the SiteConfig.RetentionMs to propose for the revision of source, whose plan has plannedMs.
// It is at least that of a restored backup until an operator consents, because channel lists expire by it.
func (s *Site) ChooseRetentionMs(source *RetentionSource, plannedMs int64) int64 {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.loadExpiryLimits() != nil {
		return plannedMs // The next Apply fails too.
	}
	restored := s.policy.stored.Restored
	if restored.Revision == 0 || source.includesRevision(restored.Revision) ||
		restored.IsEndedBy(source.Revision, plannedMs) {
		return plannedMs
	}
	return max(plannedMs, restored.RetentionMs)
}

// noteRetentionChange follows each SiteConfig, and is part of each sweep, because the node can get that revision later.
// An operator who changes the retention after a restore has chosen the new one.
func (s *sharedState) noteRetentionChange() {
	restored, plannedMs := s.policy.stored.Restored, s.config.RetentionMs
	if restored.Revision == 0 || !s.config.IsCommitted() {
		return
	}
	// That can be a result of ChooseRetentionMs, and only the node's settings then have the plan's.
	if plannedMs == restored.RetentionMs {
		if !s.isSourceCommitted() {
			return
		}
		plannedMs = s.policy.own.readingsMs
	}
	if restored.IsEndedBy(s.config.Revision, plannedMs) {
		s.setRestoredRetention(history.RestoredRetention{})
	} else if restored.PlannedMs != plannedMs {
		restored.PlannedMs = plannedMs
		s.setRestoredRetention(restored)
	}
}

// advanceHorizons is part of each sweep. Readings stay until their rollups are sealed, which takes longer than their
// retention if the replica catches up from the log, lacks a file or fails to write one.
func (s *sharedState) advanceHorizons() {
	s.noteRetentionChange()
	if revision, source := s.policy.stored.Restored.Revision, s.policy.source; revision != 0 &&
		s.isSourceCommitted() && (source == nil || source.includesRevision(revision)) {
		s.setRestoredRetention(history.RestoredRetention{})
	}
	periods, now := s.getRetentionPeriods(), retentionMark{s.uptimeMs, s.timeMs}
	s.retentionMs = cmp.Or(periods.readingsMs, s.policy.own.readingsMs)
	limit := noLimit
	if sealed := s.policy.stored.Sealed; s.hasSealedFiles {
		limit = retentionMark{sealed.UptimeMs, sealed.TimeMs}
	}
	s.retention.advance(now, periods.readingsMs, limit)
	s.rollupRetention.advance(now, periods.rollupsMs, noLimit)
	if s.policy.own.alarmsMs > 0 {
		s.alarmRetention.advance(now, periods.alarmsMs, noLimit)
	}
}

// retentionClock computes the horizon as the cluster time of one retention period of uptime ago.
// Subtracting the period from cluster time would delete everything when clocks step ahead.
type retentionClock struct {
	// horizonMs is a multiple of history.RollupLength and never decreases.
	horizonMs int64
	// marks ascends. Those before the horizon are dropped, so the first tells the uptime at the horizon.
	marks []retentionMark
}

type retentionMark struct {
	uptimeMs, timeMs int64
}

// noLimit lets retentionClock.advance pass every mark.
var noLimit = retentionMark{math.MaxInt64, math.MaxInt64}

// advance moves the horizon to the last mark that is retentionMs old, and not after limit. With a retentionMs of 0 it
// only adds marks, whose number grows with the logarithm of the uptime.
func (c *retentionClock) advance(now retentionMark, retentionMs int64, limit retentionMark) {
	if len(c.marks) == 0 {
		c.marks = append(c.marks, now)
	}
	periodMs := cmp.Or(retentionMs, now.uptimeMs-c.marks[0].uptimeMs)
	if now.uptimeMs-c.marks[len(c.marks)-1].uptimeMs >= max(periodMs/retentionMarkCount, 1) {
		c.marks = append(c.marks, now)
	}
	for index := 0; retentionMs > 0 && index < len(c.marks); index++ {
		mark := c.marks[index]
		horizonMs := history.GetRollupStart(mark.timeMs)
		if now.uptimeMs-mark.uptimeMs < retentionMs || mark.uptimeMs > limit.uptimeMs || horizonMs > limit.timeMs {
			return
		} else if horizonMs != c.horizonMs {
			c.horizonMs, c.marks, index = horizonMs, c.marks[index:], 0
		}
	}
}

func (c *retentionClock) appendState(dst []byte) []byte {
	return appendList(appendTimes(dst, c.horizonMs), c.marks, func(dst []byte, mark retentionMark) []byte {
		return appendTimes(dst, mark.uptimeMs, mark.timeMs)
	})
}

func (c *retentionClock) readState(reader *wire.Reader) {
	readTimes(reader, &c.horizonMs)
	c.marks = readList(reader, func(reader *wire.Reader) retentionMark {
		return retentionMark{reader.ReadVarint(), reader.ReadVarint()}
	})
}

// getExpiredUptimeMs returns an uptime so early that the horizon has passed every row that was saved before it, unless
// the row's timestamp was in the future.
func (s *sharedState) getExpiredUptimeMs() int64 {
	if len(s.retention.marks) == 0 {
		return 0
	}
	// Uptime advances no faster than cluster time.
	first := s.retention.marks[0]
	return first.uptimeMs - max(first.timeMs-s.retention.horizonMs, 0) - deletionDelayMs
}
