package alarm

import (
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/pattern"
)

const (
	// restoreToken is the author of the events of a rollback.
	restoreToken = "(restore)"
	// sequencesPerMs exceeds any site's rate of events, and keeps sequences below 2^53.
	sequencesPerMs = 1000
	// minSkippedSequence exceeds any sequence that counts from 1.
	minSkippedSequence = 1 << 40
)

// recordedPoint is a point with the recorder of its events.
type recordedPoint struct {
	*point
	recorder *recorder
}

// updateAlarms applies an operator's action.
func (e *Engine) updateAlarms(command *Command, nowMs int64) (changedCount int, err error) {
	patterns, err := pattern.ParseList(command.Streams)
	if err != nil {
		return 0, err
	}
	if err := checkSilencingDuration(command.Duration); err != nil && command.Action == Shelve {
		return 0, fmt.Errorf("shelving %w", err)
	}
	if command.ThroughSequence > e.sequence && command.getVersion() >= 5 {
		return 0, NewUnknownSequenceError("through_sequence", command.ThroughSequence, e.sequence)
	}
	var selected []recordedPoint
	skipsBuiltIn := command.getVersion() == 1 && len(command.RuleNames) == 0 &&
		(command.Action == Shelve || command.Action == Suppress)
	scope, isRenewed := command.newScope(patterns), e.findRenewedPoints()
	for r, p := range e.iteratePoints(patterns) {
		name := Target{Rule: p.rule.Name, Device: r.deviceName}
		if p.channel != nil {
			name.Channel = p.channel.Name
		}
		if !scope.includes(name) || skipsBuiltIn && p.channel == nil {
			continue
		}
		selected = append(selected, recordedPoint{p, r})
		if !scope.isUnseen(name, p.status.Raise.Sequence, isRenewed[p]) && p.applyAction(r, command, nowMs) {
			changedCount++
		}
	}
	if len(selected) == 0 {
		return 0, fmt.Errorf("an alarm on the streams %.300q: %w", command.Streams, ErrNotFound)
	}
	if changedCount == 0 && command.Comment != "" && command.getVersion() > 1 {
		recordComment(selected, command.Author, nowMs)
	}
	for _, d := range e.devices {
		e.CollectEvents(d)
	}
	return changedCount, nil
}

func checkSilencingDuration(duration time.Duration) error {
	if duration < time.Second || duration > maxSilencingDuration {
		return fmt.Errorf("duration %v must be from 1s to %v", duration, maxSilencingDuration)
	}
	return nil
}

// actionScope holds the alarms that a Command concerns. It names each by a Target without a RaiseSequence.
type actionScope struct {
	*Command
	// selection is the parsed Streams.
	selection     Selection
	seenSequences map[Target]uint64
}

func (command *Command) newScope(selection Selection) *actionScope {
	scope := &actionScope{command, selection, map[Target]uint64{}}
	for _, target := range command.Targets {
		scope.seenSequences[Target{Rule: target.Rule, Device: target.Device,
			Channel: target.Channel}] = target.RaiseSequence
	}
	return scope
}

// includes reports whether the action concerns an alarm that s.selection includes.
func (s *actionScope) includes(name Target) bool {
	_, isTarget := s.seenSequences[name]
	isBuiltIn := name.Rule == alarmrule.LinkName || name.Rule == alarmrule.DeviceName
	return (isTarget || len(s.Targets) == 0) && (len(s.RuleNames) == 0 || slices.Contains(s.RuleNames, name.Rule)) &&
		(!isBuiltIn || s.selection.CoversAll(name.Device))
}

// isUnseen reports whether the action must skip an alarm, because its author has not seen the raise with
// raiseSequence, or the one of this log entry that isRenewed stands for.
func (s *actionScope) isUnseen(name Target, raiseSequence uint64, isRenewed bool) bool {
	seenSequence, isTarget := s.seenSequences[name]
	switch {
	case s.Action > Shelve || s.getVersion() < 6:
		return false
	case isTarget:
		return isRenewed || raiseSequence != seenSequence
	case s.ThroughSequence != 0:
		return isRenewed || raiseSequence > s.ThroughSequence
	}
	return isRenewed && s.Action == Acknowledge
}

// CountUnacknowledged returns the number of unacknowledged alarms that the action of command concerns.
func (v *View) CountUnacknowledged(command *Command) (count int, err error) {
	patterns, err := pattern.ParseList(command.Streams)
	scope := command.newScope(patterns)
	for alarm := range v.IterateAlarms(patterns, false) {
		if alarm.IsUnacknowledged && scope.includes(Target{Rule: alarm.Rule, Device: alarm.Device,
			Channel: alarm.Channel}) {
			count++
		}
	}
	return count, err
}

// recordComment keeps the comment of an action that has changed nothing, such as a second acknowledgement. It goes to
// each of selected that is not normal, or else to the one that was raised last.
func recordComment(selected []recordedPoint, author Author, nowMs int64) {
	newest, isRecorded := selected[0], false
	for _, p := range selected {
		if status := p.recorder.getShownStatus(p.point); status.GetState() != StateNormal {
			p.recorder.record(p.point, EventCommented, nowMs, author)
			isRecorded = true
		} else if status.Raise.Sequence > newest.status.Raise.Sequence {
			newest = p
		}
	}
	if !isRecorded {
		newest.recorder.record(newest.point, EventCommented, nowMs, author)
	}
}

// applyAction reports whether command has changed the alarm.
func (p *point) applyAction(r *recorder, command *Command, nowMs int64) bool {
	status := p.status
	switch command.Action {
	case Acknowledge:
		// A raise of this log entry has no sequence yet, and nobody has seen it.
		isSeen := status.Raise.Sequence != 0 && !r.isSilenced(p) &&
			(command.ThroughSequence == 0 || status.Raise.Sequence <= command.ThroughSequence)
		status.IsUnacknowledged = status.IsUnacknowledged && !isSeen
	case Shelve:
		status.ShelvedUntilMs = nowMs + command.Duration.Milliseconds()
	case Unshelve:
		status.ShelvedUntilMs = 0
	default:
		status.IsSuppressed = command.Action == Suppress
	}
	if status == p.status {
		return false
	}
	// Silencing is no acknowledgement: status.IsUnacknowledged outlasts it.
	if command.getVersion() == 1 && status.IsSilenced() {
		status.IsUnacknowledged = false
	}
	wasSilenced, kind := r.isSilenced(p), EventAcknowledged+EventKind(command.Action)
	p.status = status
	if !wasSilenced && r.isSilenced(p) {
		p.silencedMs = nowMs
	}
	if wasSilenced && !r.isSilenced(p) && (status.IsUnacknowledged || r.getShownStatus(p).IsActive) {
		r.recordNotice(p, kind, nowMs, command.Author)
	} else {
		r.record(p, kind, nowMs, command.Author)
	}
	return true
}

// RecordRollback follows a restore or a forced recovery, at the start of the new epoch's first log entry. It lifts all
// silencing, which operators can have ended since, and the next Plan covers the whole refill.
func (e *Engine) RecordRollback(nowMs int64) {
	author := Author{Token: restoreToken}
	e.skipSequences(nowMs)
	e.hasPlan, e.released.planGeneration = false, 0
	for r, p := range e.iteratePoints(SelectAll()) {
		p.applyAction(r, &Command{Action: Unshelve, Author: author}, nowMs)
		p.applyAction(r, &Command{Action: Unsuppress, Author: author}, nowMs)
	}
	for _, d := range e.devices {
		e.CollectEvents(d)
	}
	e.endOutOfService(func(*OutOfService) bool { return true }, author, nowMs)
	e.InvalidateValues(nowMs)
}

// RecordEarlierEpoch follows a sign that the site has run before, although its twins started empty. Clients can hold
// sequences of that journal. After a rollback, or an earlier call, it does nothing.
func (e *Engine) RecordEarlierEpoch(nowMs int64) {
	if e.sequence < minSkippedSequence && (e.HasVersion(5) || e.sequence == 0) {
		e.released.awaitsPlannedDevices = e.released.version == 5
		e.skipSequences(nowMs)
	}
}

// skipSequences continues the sequence from cluster time, because the lost part of a journal has an unknown length.
func (e *Engine) skipSequences(nowMs int64) {
	e.record(&point{rule: restoreRule}, EventRestored, nowMs, Author{restoreToken, DescribeRollback(e.sequence)})
	e.sequence = max(e.sequence, uint64(max(nowMs, 0))*sequencesPerMs, minSkippedSequence)
}

// NewUnknownSequenceError refuses the sequence in a request's field, because it is above the journal's lastSequence.
func NewUnknownSequenceError(field string, sequence, lastSequence uint64) error {
	return fmt.Errorf("%s %d is above the alarm journal's last sequence %d, so it is of another site or from before "+
		"a restore; read the alarms again", field, sequence, lastSequence)
}

// DescribeRollback returns the comment of an EventRestored that follows the event with lastSequence.
func DescribeRollback(lastSequence uint64) string {
	return fmt.Sprintf("any earlier events after %d are lost", lastSequence)
}
