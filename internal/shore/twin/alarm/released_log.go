package alarm

import (
	"cmp"
	"fmt"

	"twinsync.example/twinsync/internal/schema"
)

// A data directory can hold log entries of the releases, whose commands and states have versions 1, 2 and 5. Replicas
// restart from different snapshots, and clients have read the events, so each entry is applied as its release did. A
// later version takes effect with its first Command or Plan.

// Before version 6, these actions carried the parts of the Plan.
const (
	// setReleasedRules replaces all planned rules, unless those in force have at least the command's generation.
	setReleasedRules = RemoveRules + 1 + iota
	setReleasedLagLimits
	// setReleasedDevices has the names of the planned devices in Streams.
	setReleasedDevices
)

// releasedCommand holds the fields that a Command had before version 6. It is zero in a later one.
type releasedCommand struct {
	version    uint8
	generation uint64
	lagLimits  schema.LagLimits
}

// releasedState is what the Engine needs to apply the log entries of the releases.
type releasedState struct {
	// version is the highest one that has taken effect, or 0.
	version uint8
	// limitsChatter is true from version 2 on.
	limitsChatter bool
	// planGeneration is that of the last setReleasedRules in this epoch.
	planGeneration uint64
	// awaitsPlannedDevices lasts from RecordEarlierEpoch to the next setReleasedDevices.
	awaitsPlannedDevices bool
}

func (command *Command) getVersion() uint8 { return cmp.Or(command.released.version, formatVersion) }

// HasVersion reports whether the behaviour of version has taken effect.
func (e *Engine) HasVersion(version uint8) bool { return e.released.version >= version }

// ActivateEpisodes follows the activation of the capability AlarmEpisodes, which lasts.
func (e *Engine) ActivateEpisodes(host Host, nowMs int64) {
	if e.HasVersion(episodesVersion) {
		return
	}
	e.activateVersion(host, episodesVersion)
	for _, d := range e.devices {
		for _, p := range d.points {
			p.activateDescriptions()
		}
	}
	e.resetClearTimes()
	e.hideRuleChannels(host.ListDevices())
	e.BindDevices(host, host.ListDevices(), nowMs)
}

// resetClearTimes makes e equal to its copy from a snapshot before episodesVersion, which has no time of a clear.
func (e *Engine) resetClearTimes() {
	resetTime := func(d *decision) {
		if d != nil && !d.isActive {
			d.timeMs = 0
		}
	}
	for _, d := range e.devices {
		for _, p := range d.points {
			for _, gap := range p.closedGaps {
				resetTime(gap.next)
			}
			for index := 0; p.timeline != nil && index < len(p.timeline.decisions); index++ {
				resetTime(&p.timeline.decisions[index])
			}
		}
	}
}

func (e *Engine) activateVersion(host Host, version uint8) {
	if version >= 5 && !e.HasVersion(5) {
		e.upgradeState(host)
	}
	e.released.version = max(e.released.version, version)
	e.released.limitsChatter = e.HasVersion(2)
}

// executeReleasedCommand completes change, which command has given, and applies it.
func (e *Engine) executeReleasedCommand(host Host, command *Command, change *ruleChange, nowMs int64) (int, error) {
	released := &command.released
	if change.dropsUnits = released.version == 1; command.Action != RemoveRules {
		change.lagLimits = released.lagLimits
	}
	switch command.Action {
	case setReleasedRules:
		if released.generation <= e.released.planGeneration {
			return 0, nil
		}
		if !e.hasPlan && (released.version >= 5 || released.version == 2 && len(host.ListDevices()) == 0) {
			change.editMs = 0
		}
		change.isPlan, e.released.planGeneration = true, released.generation
	case setReleasedLagLimits:
		e.lagLimits = released.lagLimits
		e.BindDevices(host, host.ListDevices(), nowMs)
		return 0, nil
	case setReleasedDevices:
		absent := listUnregistered(host, command.Streams)
		for index := 0; e.released.awaitsPlannedDevices && index < len(absent); index++ {
			e.addDevice(DeviceInfo{Name: absent[index]}, nowMs).setLagLimits(e.lagLimits)
		}
		e.released.awaitsPlannedDevices = false
		e.removeAbsentDevices(absent, nowMs)
		return 0, nil
	}
	return e.changeRules(host, change, nowMs)
}

func (c *coder) readReleasedCommand(command *Command) {
	command.released.version = c.version
	c.codeAction(command, setReleasedDevices)
	c.codeUvarints(&command.released.generation)
	codeList(c, &command.Rules, c.codeRule)
	c.codeLagLimits(&command.released.lagLimits)
}

// readReleasedFlags reads the end of a state's header, which has one flag for each version that has taken effect.
func (c *coder) readReleasedFlags(e *Engine) {
	if c.version == 3 || c.version == 4 {
		c.reader.Fail(fmt.Errorf("alarm state version %d is of no release; open it with 23608a3 first", c.version))
	}
	for version := uint8(2); version <= c.version; version++ {
		if c.reader.ReadBool() {
			e.released.version = version
		}
	}
	e.released.awaitsPlannedDevices = c.version == 5 && c.reader.ReadBool()
	e.hasPlan, e.released.limitsChatter = e.released.planGeneration > 0, e.HasVersion(2)
}
