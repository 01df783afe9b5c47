package session

// getAsOfFloorMs returns the timestamp up to which no sample may be sent live. Within an epoch the twin keeps
// as-of times from moving back, but a new epoch does not know those that were served after its backup. A
// channel's latest sample is no older than they are, unless a restart or a step of the timeline has discarded it. If
// another disk has served them, the twin states the floor.
func (s *Sender) getAsOfFloorMs() int64 {
	return max(min(s.discardedLiveMs, s.spool.GetEarlierEpochsLiveMs()), s.control.directive.AsOfFloorMs)
}
