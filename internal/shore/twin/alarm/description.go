package alarm

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// A raise has the severity and message that its rule had at the reading. An edit of only those two starts no revision,
// because that would restart delays. So each revision has a list of descriptions.

// The comments of the events with which a change of the rules ends an alarm.
const (
	editedComment   = "under the edited rule"
	excludedComment = "the rule no longer selects the stream"
	removedComment  = "the rule was removed"
)

// description holds the fields of a rule that evaluate no reading.
type description struct {
	severity alarmrule.Severity
	message  string
}

// datedDescription covers the readings of its revision through untilMs.
type datedDescription struct {
	description
	untilMs int64
}

// raiseOrigin identifies the rule that has judged a raise. It is zero for a built-in alarm, and before episodesVersion.
type raiseOrigin struct {
	revision uint32
	description
}

func (r *rule) getDescription() description { return description{r.Severity, r.Message} }

// listDescriptions returns those of r's revision, with the present one through untilMs. Beyond maxFormerRuleCount, the
// more severe of the two oldest stands for both.
func (r *rule) listDescriptions(untilMs int64) []datedDescription {
	descriptions := append(slices.Clone(r.formerDescriptions), datedDescription{r.getDescription(), untilMs})
	if len(descriptions) <= maxFormerRuleCount {
		return descriptions
	}
	if descriptions[0].severity > descriptions[1].severity {
		descriptions[1].description = descriptions[0].description
	}
	return descriptions[1:]
}

// newFormerRule returns the revision of r, which can be nil, that an edit ends after untilMs.
func (e *Engine) newFormerRule(r *rule, untilMs int64) formerRule {
	former := formerRule{rule: r, untilMs: untilMs}
	if r != nil && e.HasVersion(episodesVersion) {
		former.descriptions = r.listDescriptions(math.MaxInt64)
	}
	return former
}

// findOrigin returns that of the active decision d. If an edit or a new point has made d at the live value, and not
// isLate, d has the last description of its revision.
func (e *evaluation) findOrigin(d *decision, isLate bool) raiseOrigin {
	if !e.recorder.engine.HasVersion(episodesVersion) {
		return raiseOrigin{}
	}
	timeMs := int64(math.MaxInt64)
	if isLate || e.frameTimeMs != 0 && !d.isEdit {
		timeMs = max(d.timeMs, d.writtenMs)
	}
	return raiseOrigin{d.key.revision, e.findDescription(d.key.revision, timeMs)}
}

// listRevisionDescriptions returns those of revision. The rule's own follows the last.
func (p *point) listRevisionDescriptions(revision uint32) []datedDescription {
	if age := int(p.revision - revision); 0 < age && age <= len(p.formerRules) {
		return p.formerRules[len(p.formerRules)-age].descriptions
	}
	return p.rule.formerDescriptions
}

func (p *point) findDescription(revision uint32, timeMs int64) description {
	for _, dated := range p.listRevisionDescriptions(revision) {
		if timeMs <= dated.untilMs {
			return dated.description
		}
	}
	return p.rule.getDescription()
}

// setDescription gives raise, of a point with the rule present, the description actual.
func (raise *Raise) setDescription(actual description, present *rule) {
	if raise.former = actual; actual == present.getDescription() {
		raise.former = description{}
	}
}

// getSeverity returns that of raise, of a point with the rule present.
func (raise *Raise) getSeverity(present *rule) alarmrule.Severity {
	return cmp.Or(raise.former.severity, present.Severity)
}

// activateDescriptions completes the state of p for episodesVersion. Until then, an alarm has its rule's description.
func (p *point) activateDescriptions() {
	if c := p.chatter; c != nil {
		origin := raiseOrigin{p.revision, p.rule.getDescription()}
		c.limiters[aspectActivity].origin, c.limiters[aspectLateActivity].origin = origin, origin
	}
	if p.timeline != nil {
		for index := range p.timeline.decisions {
			p.timeline.decisions[index].reportedSeverity = p.rule.Severity
		}
	}
}

// keepDescriptions precedes the replacement of the point's rule by edited.
func (e *evaluation) keepDescriptions(edited *rule) {
	if !e.recorder.engine.HasVersion(episodesVersion) {
		return
	}
	for raise := range e.iterateRaises {
		if raise.former.severity == 0 {
			raise.former = e.rule.getDescription()
		}
		raise.setDescription(raise.former, edited)
	}
}

func (p *point) canAdoptDescription() bool {
	return p.status.IsActive && p.status.Raise.former.severity != 0
}

// adoptDescription gives an active alarm the severity and message of its edited rule, once that would raise it too.
// fresh is the live value, or zero if that is stale.
func (e *evaluation) adoptDescription(fresh *Sample) {
	if !e.canAdoptDescription() || e.classify(fresh).zone != zoneAlarm {
		return
	}
	hasLasted := e.last.revision == e.revision && e.tail.zone == zoneAlarm && e.tail.isDecided
	if e.rule.OnDelay == 0 || hasLasted {
		e.takePresentDescription(fresh.TimeMs)
	}
}

// takePresentDescription follows a live reading at timeMs at which the present rule would raise the active alarm.
// A reading that was in transit at the edit lowers no severity, because its own raise may not have notified yet.
func (e *evaluation) takePresentDescription(timeMs int64) {
	written := e.findDescription(e.findRevision(timeMs), max(timeMs, e.findFrameWrittenMs()))
	if e.frameTimeMs != 0 && written.severity > e.rule.Severity {
		return
	}
	for raise := range e.iterateRaises {
		raise.former = description{}
	}
	if t := e.timeline; t != nil {
		for index := len(t.decisions) - 1; index >= 0; index-- {
			if d := &t.decisions[index]; !d.isExclusion {
				d.reportedSeverity = max(d.reportedSeverity, e.rule.Severity)
				break
			}
		}
	}
	e.recorder.record(e.point, EventCommented, timeMs, Author{
		Comment: fmt.Sprintf("the alarm is %v %s", e.rule.Severity, editedComment),
	})
}

// setDescription gives a the description of its raise, unless former is zero.
func (a *Alarm) setDescription(former description) {
	if former.severity != 0 {
		a.Severity, a.Message = former.severity, former.message
	}
}

// concernsRaise reports whether an event of kind k describes the alarm's raise, even if it leaves the alarm normal.
func (k EventKind) concernsRaise() bool {
	return k <= EventCleared || k == EventAcknowledged || k == EventRemoved ||
		EventChattered <= k && k <= EventCorrected
}

func (c *coder) codeDescription(d *description) {
	if codeEnum(c, &d.severity, alarmrule.Critical); d.severity != 0 {
		c.codeStrings(&d.message)
	}
}

func (c *coder) codeDescriptions(descriptions *[]datedDescription) {
	if c.version >= episodesVersion {
		codeList(c, descriptions, func(dated *datedDescription) {
			c.codeDescription(&dated.description)
			c.codeVarints(&dated.untilMs)
		})
	}
}
