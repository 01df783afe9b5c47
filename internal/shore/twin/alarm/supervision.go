package alarm

import "twinsync.example/twinsync/internal/schema/alarmrule"

// Missing data is reported once, at the widest scope that explains it: the link, a device or a stream. The
// narrower scopes wait longer, so that the wider one is known first. All times are cluster time.
const (
	checkIntervalMs = 250
	linkDelayMs     = 3000
	narrowDelayMs   = 6000
	// recoveryMs is the time that devices and lanes get to resume after a wider alarm has cleared.
	recoveryMs = 30_000
	// minOutageMs exceeds the time between the entries of a site that has a quorum, and has just heard its devices.
	minOutageMs = 2000
)

var (
	linkRule = &rule{Compiled: &alarmrule.Compiled{Rule: alarmrule.Rule{
		Name: alarmrule.LinkName, Severity: alarmrule.Critical,
		Message: "Most devices send no readings, so their alarms are undetermined",
	}}}
	deviceRule = &rule{Compiled: &alarmrule.Compiled{Rule: alarmrule.Rule{
		Name: alarmrule.DeviceName, Severity: alarmrule.High,
		Message: "The device sends no readings, so its alarms are undetermined",
	}}}
	restoreRule = &rule{Compiled: &alarmrule.Compiled{Rule: alarmrule.Rule{
		Severity: alarmrule.High, Message: "The site has returned to an earlier state of its rules and alarms",
	}}}
)

// Advance applies what cluster time nowMs makes due: staleness, silence and the end of silencing.
func (e *Engine) Advance(nowMs int64) {
	if nowMs < e.nextCheckMs {
		return
	}
	if e.HasVersion(episodesVersion) && e.followsShoreOutage(nowMs) {
		e.resumedMs = nowMs
	}
	e.nextCheckMs = nowMs + checkIntervalMs
	e.endOutOfService(func(entry *OutOfService) bool { return nowMs >= entry.UntilMs }, Author{}, nowMs)
	supervisedCount, silentCount, overdueCount, resumingCount := 0, 0, 0, 0
	for _, d := range e.devices {
		// A device that is out of service can be switched off, so its silence says nothing of the link.
		if !d.isSupervised() || d.isOutOfService() && d.getSilenceMs(nowMs) >= 0 {
			continue
		}
		supervisedCount++
		if silenceMs := d.getSilenceMs(nowMs); silenceMs >= 0 {
			silentCount++
			if silenceMs >= linkDelayMs {
				overdueCount++
				if d.heardMs < e.resumedMs && nowMs-e.resumedMs < recoveryMs {
					resumingCount++
				}
			}
		}
	}
	// The link alarm clears only once most devices are heard again.
	isLinkDown := 2*(overdueCount-resumingCount) > supervisedCount ||
		e.link.status.IsActive && 2*silentCount > supervisedCount
	e.link.setActive(&e.recorder, isLinkDown, nowMs)
	e.link.checkTimers(&e.recorder, nowMs)
	if isLinkDown {
		e.lastLinkDownMs = nowMs
	} else if 2*overdueCount > supervisedCount {
		e.lastLinkDownMs = max(e.lastLinkDownMs, e.resumedMs)
	}
	// After a jump of cluster time, the delays of all scopes end together, and the link's is checked first.
	isLinkStable := nowMs-e.lastLinkDownMs >= recoveryMs
	for _, d := range e.devices {
		// The link alarm explains nothing of a device that was still heard long after its raise.
		isIndependent := isLinkStable || e.HasVersion(5) && isLinkDown &&
			d.heardMs-e.link.getNewestRaise().TimeMs >= recoveryMs &&
			(d.heardMs-d.lastSilentMs >= recoveryMs || d.silence.status.IsActive)
		// Nor does it explain the second failure of a device whose own alarm has cleared since.
		isIndependent = isIndependent ||
			isLinkDown && d.recoveredMs > e.link.getNewestRaise().TimeMs && nowMs-d.recoveredMs >= recoveryMs
		d.checkSilence(nowMs, isIndependent)
		d.checkPoints(nowMs, isIndependent)
		e.CollectEvents(d)
	}
}

// followsShoreOutage reports whether a pause of the log, as without a quorum, has made most devices silent.
func (e *Engine) followsShoreOutage(nowMs int64) bool {
	pauseMs, balance := nowMs-e.nextCheckMs, 0
	if pauseMs < minOutageMs {
		return false
	}
	for _, d := range e.devices {
		if d.isSupervised() && e.nextCheckMs-d.heardMs < min(pauseMs, d.silentAfterMs) {
			balance++
		} else if d.isSupervised() && !d.isOutOfService() {
			balance--
		}
	}
	return balance > 0
}

// getSilenceMs returns for how long the device has been silent. It is negative if the device is not.
func (d *Device) getSilenceMs(nowMs int64) int64 { return nowMs - d.heardMs - d.silentAfterMs }

func (d *Device) checkSilence(nowMs int64, isLinkStable bool) {
	silenceMs := d.getSilenceMs(nowMs)
	isExplained := silenceMs >= linkDelayMs
	if d.engine.HasVersion(5) {
		isExplained = isExplained && !isLinkStable || d.silence.status.IsActive
	}
	if isExplained {
		d.lastSilentMs = nowMs
	}
	isSilent := silenceMs >= narrowDelayMs && isLinkStable || silenceMs >= 0 && d.silence.status.IsActive
	isSilent = isSilent && (d.isSupervised() || d.isAbsent() && d.engine.rules.selectsDevice(d.deviceName))
	if d.silence.status.IsActive && !isSilent && d.engine.HasVersion(episodesVersion) {
		d.recoveredMs = nowMs
	}
	d.silence.setActive(&d.recorder, isSilent, nowMs)
	d.silence.checkTimers(&d.recorder, nowMs)
}

// checkPoints records that a stream is stale: at once if its alarm is shown to operators, and otherwise only
// if that lasts and no wider alarm explains it.
func (d *Device) checkPoints(nowMs int64, isLinkStable bool) {
	isUnexplained := isLinkStable && nowMs-d.lastSilentMs >= recoveryMs && d.getSilenceMs(nowMs) < 0
	for _, p := range d.placeholders {
		p.checkTimers(&d.recorder, nowMs)
	}
	for index, p := range d.points {
		p.checkTimers(&d.recorder, nowMs)
		d.checkPublishedStaleness(index, nowMs)
		if p.isExcluded && d.engine.HasVersion(episodesVersion) {
			// A reading from before the edit can have raised it.
			d.clearExcludedAlarm(p, nowMs)
			continue
		}
		if nowMs < p.staleAtMs {
			continue
		}
		isShown := p.status.IsActive || p.status.IsUnacknowledged || p.isChattering()
		if isShown || isUnexplained && nowMs-p.staleAtMs >= narrowDelayMs && !p.isRetired() {
			p.setCause(&d.recorder, CauseStale, nowMs)
		}
	}
}

// setActive raises or clears a built-in alarm.
func (p *point) setActive(r *recorder, isActive bool, nowMs int64) {
	if isActive != p.status.IsActive {
		p.applyTransition(r, transition{isActive: isActive, timeMs: nowMs}, false, raiseOrigin{})
	}
}

// checkTimers ends shelving, and a period of chatter.
func (p *point) checkTimers(r *recorder, nowMs int64) {
	if p.chatter != nil {
		p.checkChatter(r, nowMs)
	}
	if p.status.ShelvedUntilMs != 0 && nowMs >= p.status.ShelvedUntilMs {
		p.applyAction(r, &Command{Action: Unshelve}, nowMs)
	}
}

// InvalidateValues makes every stream stale. It is for a new epoch or era.
func (e *Engine) InvalidateValues(nowMs int64) {
	if e.nextCheckMs = min(e.nextCheckMs, nowMs); !e.HasVersion(episodesVersion) {
		e.nextCheckMs = 0
	}
	e.resumedMs = min(e.resumedMs, nowMs)
	for _, d := range e.devices {
		d.isChanged = true
		for _, p := range d.points {
			p.staleAtMs = min(p.staleAtMs, nowMs)
		}
	}
}
