package alarm

import (
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

func (c *coder) codeCommand(command *Command) {
	if c.codeVersion("alarm command", formatVersion); c.version < 6 {
		c.readReleasedCommand(command)
		return
	}
	c.codeAction(command, ReturnToService)
	if c.reader != nil && setReleasedRules <= command.Action && command.Action <= setReleasedDevices {
		c.reader.Fail(fmt.Errorf("alarm action %d exists only before version 6", command.Action))
	}
	codeList(c, &command.Rules, c.codeRule)
	codeList(c, &command.Targets, func(target *Target) {
		c.codeStrings(&target.Rule, &target.Device, &target.Channel)
		c.codeUvarints(&target.RaiseSequence)
	})
}

// codeAction codes the fields of command that precede its rules.
func (c *coder) codeAction(command *Command, limit Action) {
	codeEnum(c, &command.Action, limit)
	c.codeStrings(&command.Token, &command.Comment)
	codeList(c, &command.Streams, func(text *string) { c.codeStrings(text) })
	codeList(c, &command.RuleNames, func(name *string) { c.codeStrings(name) })
	c.codeDurations(&command.Duration)
	c.codeUvarints(&command.ThroughSequence)
}

// Append appends the encoding that ReadCommand reads.
func (command *Command) Append(dst []byte) []byte {
	c := coder{data: dst, version: formatVersion}
	c.codeCommand(command)
	return c.data
}

// ReadCommand reads a Command.
func ReadCommand(reader *wire.Reader) (command Command) {
	(&coder{reader: reader}).codeCommand(&command)
	return command
}

// AppendRule appends the encoding that ReadRule reads.
func AppendRule(dst []byte, r alarmrule.Rule) []byte {
	c := coder{data: dst, version: formatVersion}
	c.codeRule(&r)
	return c.data
}

// ReadRule reads a rule.
func ReadRule(reader *wire.Reader) (r alarmrule.Rule) {
	(&coder{reader: reader, version: formatVersion}).codeRule(&r)
	return r
}

func (c *coder) codeStatus(status *Status) {
	c.codeBools(&status.IsActive, &status.IsUnacknowledged, &status.IsSuppressed)
	codeEnum(c, &status.Cause, maxCause)
	c.codeVarints(&status.ShelvedUntilMs)
	c.codeUvarints(&status.Raise.Sequence)
	if status.Raise.Sequence != 0 {
		c.codeVarints(&status.Raise.TimeMs)
		c.codeBools(&status.Raise.IsLate)
		c.codeRaiseValue(&status.Raise)
	}
	if c.version < 2 {
		status.NoticeSequence = status.Raise.Sequence
		return
	}
	c.codeBools(&status.IsChattering)
	c.codeUvarints(&status.NoticeSequence)
}

func (c *coder) codeRaiseValue(raise *Raise) {
	if c.codeFloats(&raise.Value, &raise.Bound); c.version >= 6 {
		c.codeStrings(&raise.FormerCondition)
	}
	if c.version >= episodesVersion {
		c.codeDescription(&raise.former)
	}
}

func (c *coder) codeEvent(event *Event) {
	c.codeVersion("alarm event", formatVersion)
	c.codeUvarints(&event.Sequence)
	c.codeVarints(&event.TimeMs, &event.EffectiveMs)
	codeEnum(c, &event.Kind, EventReturnedToService)
	alarm := &event.Alarm
	c.codeStrings(&event.Token, &event.Comment, &alarm.Rule, &alarm.Device, &alarm.Channel, &alarm.Condition,
		&alarm.Message, &alarm.Unit)
	codeEnum(c, &alarm.Severity, alarmrule.Critical)
	if c.codeStatus(&alarm.Status); c.version >= 6 {
		c.codeVarints(&alarm.OutOfServiceUntilMs)
	}
	if event.Kind == EventChattered || event.Kind == EventSettled {
		c.codeStrings((*string)(&event.Summary))
	}
}

// Append appends the encoding that ReadEvent reads.
func (event *Event) Append(dst []byte) []byte {
	c := coder{data: dst, version: formatVersion}
	c.codeEvent(event)
	return c.data
}

// ReadEvent reads an Event.
func ReadEvent(reader *wire.Reader) (event Event) {
	(&coder{reader: reader}).codeEvent(&event)
	return event
}

// codeOperatorState codes what operators see of p.
func (c *coder) codeOperatorState(p *point) {
	c.codeStatus(&p.status)
	if c.version < 2 {
		return
	}
	if c.version >= 5 {
		c.codeVarints(&p.silencedMs)
	}
	hasChatter := p.chatter != nil
	c.codeBools(&hasChatter)
	if !hasChatter {
		return
	}
	if c.reader != nil {
		p.chatter = new(chatter)
	}
	if c.version == 2 {
		c.readLimitersV2(p.chatter)
	} else {
		c.codeLimiters(p.chatter)
	}
	codeEnum(c, &p.chatter.cause, maxCause)
	c.codeVarints(&p.chatter.dueMs, &p.chatter.lastMs)
	summary := string(p.chatter.summary)
	c.codeStrings(&summary)
	if c.reader != nil {
		p.chatter.summary = []byte(summary)
	}
}

func (c *coder) codeLimiters(state *chatter) {
	for aspect := range state.limiters {
		l := &state.limiters[aspect]
		c.codeVarints(&l.levelMs, &l.onsetsMs[0], &l.onsetsMs[1], &l.onsetsMs[2], &l.startMs, &l.settleAtMs)
		if c.codeBools(&l.isExceeded); c.version >= episodesVersion {
			c.codeRevision(&l.origin.revision)
			c.codeDescription(&l.origin.description)
		}
	}
	if c.codeVarints(&state.raise.TimeMs); state.raise.TimeMs != 0 {
		c.codeBools(&state.raise.IsLate)
		c.codeRaiseValue(&state.raise)
	}
}
