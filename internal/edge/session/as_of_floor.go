package session

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// timeSetback holds the cluster times from which new eras have gone back (journal/decisions/as-of-floor.md).
type timeSetback struct {
	// witnessedMs is the latest that this device knows by itself, or 0.
	witnessedMs int64
	// statedMs is the latest that anyone has stated before this process sent a row live, or 0.
	statedMs int64
	// firstWallMs is the wall clock at firstMappedAt, and wallFloorMs is that less the wall clock's steps back since.
	// The latter counts while two wall clocks are ahead of cluster time.
	firstWallMs, wallFloorMs int64
	firstMappedAt            time.Duration
	// followsRollback is that of any directive so far. It outlasts the directive, so writes are refused at once.
	followsRollback bool
	// initialLiveMs is the spool's newest live timestamp at the start of the process.
	initialLiveMs int64
}

// getAsOfFloorMs returns the timestamp up to which no sample may be sent live. Within an epoch the twin keeps
// as-of times from moving back, but a new epoch does not know those that were served after its backup. A
// channel's latest sample is no older than they are, unless a restart or a step of the timeline has discarded it.
func (s *Sender) getAsOfFloorMs() int64 {
	return max(min(s.discardedLiveMs, s.spool.GetEarlierEpochsLiveMs()), s.getOtherDiskFloorMs())
}

// mayResumeWith reports whether an accepted sample with timeMs cannot move an as-of time back. It may be the newest one
// that was sent live, perhaps without arriving.
func (s *Sender) mayResumeWith(timeMs int64) bool {
	return timeMs >= s.getAsOfFloorMs() && timeMs > s.getOtherDiskFloorMs()
}

// getOtherDiskFloorMs returns the newest as-of time that another disk of the device can have served before a restore.
// The twin states it for a disk that it knows to be replaced, but in a cluster time that can have been set back.
func (s *Sender) getOtherDiskFloorMs() int64 {
	floorMs, reachedMs := s.control.directive.AsOfFloorMs, s.setback.statedMs
	if s.dispute.restsOnWallClocks && s.dispute.errorMs < 0 {
		reachedMs = max(reachedMs, s.setback.wallFloorMs)
	}
	// The twin cannot recognize a copy that is newer than its backup. That matters if timestamps follow cluster time.
	if reachedMs != 0 && (floorMs != 0 || s.setback.followsRollback && s.dispute.usesTimeline) {
		floorMs = max(floorMs, reachedMs+clock.MaxSkew.Milliseconds())
	}
	return floorMs
}

// observeSetback takes the gateway's statedMs, and change of the timeline, which can show a setback too.
func (s *Sender) observeSetback(now time.Duration, wallMs, statedMs int64, change mappingChange) {
	t, witnessedMs := &s.setback, int64(0)
	if change.isNewEra && change.stepMs < 0 {
		witnessedMs = s.timeline.getTimeMs(now) - change.stepMs
	} else if change.isFirst && s.timeline.isFuture(s.spool.GetPastClusterTimeMs(), now) {
		witnessedMs = s.spool.GetNewestLiveMs()
	}
	if change.isFirst {
		t.firstWallMs, t.firstMappedAt = wallMs, now
	}
	t.wallFloorMs = min(t.firstWallMs, wallMs-(now-t.firstMappedAt).Milliseconds())
	if witnessedMs > t.witnessedMs {
		t.witnessedMs, s.pingDue = witnessedMs, now
	}
	if s.spool.GetNewestLiveMs() == t.initialLiveMs {
		t.statedMs = max(t.statedMs, statedMs, t.witnessedMs)
	}
}
