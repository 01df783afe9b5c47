package alarm

// Missing readings restart a delay. If they keep doing so, as without a downlink or on a lane that is shed in turns, no
// delay ends. So a point also times its live values across such gaps. Once those have contradicted the alarm's state
// for a whole delay, that state is unknown.

// timeContradiction follows a new live value in zone z, distanceMs after the previous one. It precedes setSampleCause.
func (e *evaluation) timeContradiction(z zone, distanceMs int64) {
	switch {
	case z == zoneBad || !e.recorder.engine.HasVersion(episodesVersion):
	case z != e.getContradictingZone() || e.findRevision(e.asOfMs) != e.revision:
		e.contradictedMs = 0
	case e.contradictedMs == 0:
		e.contradictedMs = 1
	case e.sampleCause != CauseBadQuality && e.sampleCause != CauseHeld:
		e.contradictedMs += distanceMs
	}
}

func (p *point) getContradictingZone() zone {
	if p.status.IsActive {
		return zoneClear
	}
	return zoneAlarm
}

// isDelayOverdue reports whether only missing readings can have kept a delay from ending.
func (p *point) isDelayOverdue() bool {
	delayMs := getDelayMs(p.rule.Compiled, p.getContradictingZone())
	return delayMs > 0 && p.contradictedMs > delayMs
}
