package alarm

import (
	"errors"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

func (c *coder) codePositions(fields ...*position.Position) {
	for _, field := range fields {
		if c.reader != nil {
			*field = position.Read(c.reader)
		} else {
			c.data = field.Append(c.data)
		}
	}
}

// codeDifference codes field as its difference from base, which is mostly small.
func (c *coder) codeDifference(field *int64, base int64) {
	difference := *field - base
	c.codeVarints(&difference)
	*field = base + difference
}

func (c *coder) codeSortKey(key *sortKey) {
	c.codePositions(&key.end)
	c.codeVarints(&key.acceptedMs)
	c.codeScope(&key.scope)
	c.codeBools(&key.isRefused, &key.isEstimated)
	if c.version >= 5 {
		c.codeBools(&key.isScopeUnknown)
		c.codeRevision(&key.revision)
	}
}

func (c *coder) codeRevision(field *uint32) {
	revision := int64(*field)
	c.codeVarints(&revision)
	*field = uint32(revision)
}

// codeFormerRule codes only those fields of the rule that evaluate readings. A nil rule has an empty condition.
func (c *coder) codeFormerRule(former *formerRule, name string) {
	c.codeVarints(&former.fromMs, &former.untilMs)
	c.codePositions(&former.end)
	definition, firstUnit := alarmrule.Rule{Name: name}, ""
	if former.rule != nil {
		definition, firstUnit = former.rule.Rule, former.rule.firstUnit
	}
	c.codeStrings(&definition.Condition, &firstUnit)
	c.codeDurations(&definition.OnDelay, &definition.OffDelay)
	if c.codeFloats(&definition.Deadband); c.version >= 6 {
		c.codeBools(&definition.RequiresMeasured)
		c.codeStrings(&definition.ChannelExpression)
	}
	if c.codeDescriptions(&former.descriptions); c.reader == nil || definition.Condition == "" {
		return
	}
	if c.formerRules[definition] == nil {
		compiled, err := definition.Compile()
		if err != nil {
			c.reader.Fail(err)
			return
		}
		c.formerRules[definition] = compiled
	}
	former.rule = &rule{Compiled: c.formerRules[definition], firstUnit: firstUnit}
}

func (c *coder) codeHistory(r *rule) {
	if c.version >= 6 {
		codeList(c, &r.history, func(former *formerRule) { c.codeFormerRule(former, r.Name) })
	}
	if c.codeDescriptions(&r.formerDescriptions); c.version >= episodesVersion {
		codeOptional(c, &r.overridden, c.codeOverriddenRule)
		codeEnum(c, &r.ruleChannelPolicy, selectUntilOtherStream)
	}
}

func (c *coder) codeOverriddenRule(r *overriddenRule) {
	c.codeRule(&r.definition)
	if c.codeStrings(&r.firstUnit); c.reader == nil {
		return
	}
	if _, err := r.definition.Compile(); err != nil {
		c.reader.Fail(err)
	}
}

func (c *coder) codeEditRaise(raise *editRaise) {
	c.codeRevision(&raise.revision)
	c.codeVarints(&raise.timeMs, &raise.endMs, &raise.clearMs, &raise.confirmedMs)
}

func (c *coder) codeReading(r *reading) {
	c.codeSortKey(&r.sortKey)
	c.codeDifference(&r.timeMs, r.acceptedMs)
	if c.codeBools(&r.isBad); c.version >= 5 {
		c.codeVarints(&r.intervalMs, &r.staleAfterMs)
	}
}

func (c *coder) codeRun(r *run) {
	codeEnum(c, &r.zone, zoneAlarm)
	if c.codeBools(&r.isDecided); c.version >= 5 {
		c.codeBools(&r.wasSuspended, &r.isInterruption)
	} else {
		r.wasSuspended = true
	}
	if r.zone >= zoneClear && !r.isDecided {
		c.codeVarints(&r.heldMs, &r.startMs, &r.endMs)
		c.codeFloats(&r.value, &r.bound)
	}
	if c.version < 5 {
		r.low, r.high = math.Inf(1), math.Inf(-1)
	} else if r.zone == zoneAlarm {
		c.codeFloats(&r.low, &r.high)
	}
}

func (c *coder) codeSpan(s *span) {
	c.codePositions(&s.Start, &s.End)
	c.codeReading(&s.first)
	c.codeReading(&s.last)
	c.codeRun(&s.tail)
	if c.codeBools(&s.hasSeveralRuns); s.hasSeveralRuns {
		c.codeRun(&s.head)
	}
}

func (c *coder) codeDecision(d *decision) {
	c.codeSortKey(&d.key)
	c.codeBools(&d.isActive, &d.isRaised, &d.isRepeated, &d.followsOmissions)
	if c.version >= 5 {
		c.codeBools(&d.isEdit, &d.followsFormerClear, &d.isExclusion)
	}
	if d.isActive {
		c.codeDifference(&d.timeMs, d.key.acceptedMs)
		c.codeFloats(&d.value, &d.bound)
	} else if c.version >= episodesVersion {
		c.codeDifference(&d.timeMs, d.key.acceptedMs)
	}
	if c.version >= episodesVersion {
		codeEnum(c, &d.reportedSeverity, alarmrule.Critical)
		c.codeVarints(&d.writtenMs)
	}
}

func (c *coder) codeClosedGap(gap *closedGap) {
	c.codePositions(&gap.Start, &gap.End)
	c.codeSortKey(&gap.previous)
	codeOptional(c, &gap.next, c.codeDecision)
	if c.codeBools(&gap.hasClear, &gap.isMerged); c.version >= episodesVersion {
		c.codeBools(&gap.followsActive)
		codeOptional(c, &gap.delay, func(delay *openDelay) {
			c.codeReading(&delay.last)
			c.codeRun(&delay.tail)
		})
	}
}

// codeRetiredPoints codes what the channel list and the rules do not give: the rule and channel of each retired point.
func (c *coder) codeRetiredPoints(d *Device) {
	retired := d.listRetiredPoints()
	if c.reader == nil {
		codeList(c, &retired, func(p **point) {
			// The channel is from a valid list.
			channels, _ := schema.New([]schema.Channel{*(*p).channel})
			c.data = wire.AppendBytes(wire.AppendString(c.data, (*p).rule.Name), channels.Append(nil))
		})
		return
	}
	for count := c.reader.ReadCount(); count > 0 && !c.hasFailed(); count-- {
		r := d.engine.rules.byName[c.reader.ReadString()]
		channels, err := schema.Parse(c.reader.ReadBytes())
		if err != nil || r == nil {
			c.reader.Fail(errors.Join(errors.New("a retired alarm lacks its rule or its channel"), err))
			return
		}
		retired = append(retired, &point{
			rule: r, channel: &channels.Channels[0], channelIndex: retiredIndex,
			isExcluded: !r.selectsStream(d.deviceName, channels.Channels[0].Name),
		})
	}
	if len(retired) > 0 {
		present := slices.DeleteFunc(d.points, func(p *point) bool {
			return findRetiredPoint(retired, p.rule, p.channel.Name) >= 0
		})
		d.setPoints(append(present, retired...))
	}
}

func (c *coder) codePoint(p *point) {
	c.codePositions(&p.end)
	c.codeReading(&p.last)
	c.codeRun(&p.tail)
	c.codeDifference(&p.asOfMs, p.last.timeMs)
	c.codeDifference(&p.staleAtMs, p.asOfMs)
	codeEnum(c, &p.sampleCause, maxCause)
	c.codeOperatorState(p)
	if c.version >= 5 {
		c.codeVarints(&p.priorMs)
		c.codeRevision(&p.revision)
		codeList(c, &p.formerRules, func(former *formerRule) { c.codeFormerRule(former, p.rule.Name) })
		codeOptional(c, &p.joined, c.codeDecision)
		codeOptional(c, &p.editedRun, c.codeRun)
		c.codeBools(&p.wasExcluded)
	}
	if c.version >= 6 {
		codeOptional(c, &p.editRaise, c.codeEditRaise)
		codeList(c, &p.closedGaps, c.codeClosedGap)
	}
	if c.version >= episodesVersion {
		c.codeVarints(&p.contradictedMs, &p.clearedMs)
		codeList(c, &p.descriptionEnds, c.codeDescriptionEnd)
	}
	hasTimeline := p.timeline != nil
	if c.codeBools(&hasTimeline); !hasTimeline {
		return
	}
	if c.reader != nil {
		p.timeline = new(timeline)
	}
	c.codeBools(&p.extendsSpan)
	codeList(c, &p.timeline.spans, c.codeSpan)
	codeList(c, &p.timeline.decisions, c.codeDecision)
	if c.reader != nil && (len(p.timeline.spans) == 0 || p.timeline.spans[0].Start != position.Position{}) {
		c.reader.Fail(errors.New("an alarm's timeline has no span from the zero position"))
	}
}
