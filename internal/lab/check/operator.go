package check

import (
	"maps"
	"slices"
)

// maxExpiryDelayMs is the cluster time that a site may take to end silencing, if it has log entries.
const maxExpiryDelayMs = 500

// AlarmName identifies an alarm of a site. Channel is empty in that of a device, and Device too in that of the link.
type AlarmName struct{ Rule, Device, Channel string }

// ShownAlarm is what operators see of an alarm.
type ShownAlarm struct {
	Name                                     AlarmName
	IsActive, IsUnacknowledged, IsChattering bool
	ShelvedUntilMs, OutOfServiceUntilMs      int64
	RaiseSequence                            uint64
}

func (a *ShownAlarm) isSilenced() bool { return a.ShelvedUntilMs != 0 || a.OutOfServiceUntilMs != 0 }

// OperatorEvent is an event of the journal. Kind is as the command line prints it.
type OperatorEvent struct {
	Sequence             uint64
	TimeMs               int64
	Kind, Token, Comment string
	Alarm                ShownAlarm
}

// OperatorCommand concerns either a Device, or the alarms in SeenSequences with the raises that its author has seen.
type OperatorCommand struct {
	Device        string
	SeenSequences map[AlarmName]uint64
	DurationMs    int64
}

// OperatorJournal is a site's whole journal, with what operators have sent and what the site shows at cluster time
// EndMs.
type OperatorJournal struct {
	// Commands is keyed by each command's comment.
	Commands          map[string]OperatorCommand
	Events            []OperatorEvent
	FinalAlarms       []ShownAlarm
	FinalOutOfService []string
	EndMs             int64
}

// OperatorCounts tells how much CheckOperatorJournal has checked.
type OperatorCounts struct {
	// Covered counts the alarms that were acknowledged or shelved. Skipped counts those that an applied command has
	// named with a raise that was no longer the last.
	Covered, Skipped int
	// Silenced counts the raises on devices that were out of service, and Expired the ends of that without a command.
	Silenced, Expired int
}

// alarmHistory is what the journal has said of one alarm so far.
type alarmHistory struct {
	shown ShownAlarm
	// demandSequence is that of its last raise, or of a later event that has renewed the need for an acknowledgement.
	demandSequence uint64
	// isOwed means that it was unacknowledged or raised while operators could see it, and not acknowledged since.
	isOwed bool
}

type operatorCheck struct {
	*Checker
	*OperatorJournal
	counts OperatorCounts
	alarms map[AlarmName]*alarmHistory
	// serviceEndsMs holds the devices that are out of service.
	serviceEndsMs map[string]int64
	// appliedMs holds the time of each command that has an event.
	appliedMs map[string]int64
}

// CheckOperatorJournal requires that no command covers a raise that its author has not seen, that silencing has exactly
// the scope and the duration that were asked for, and that it hides no alarm afterwards.
func (c *Checker) CheckOperatorJournal(journal *OperatorJournal) OperatorCounts {
	check := operatorCheck{
		Checker: c, OperatorJournal: journal, alarms: map[AlarmName]*alarmHistory{}, serviceEndsMs: map[string]int64{},
		appliedMs: map[string]int64{},
	}
	for index := range journal.Events {
		event := &journal.Events[index]
		if index > 0 && journal.Events[index-1].TimeMs != event.TimeMs {
			check.checkEntryEnd(journal.Events[index-1].TimeMs)
		}
		if event.Alarm.Name.Rule != "" && event.Kind != "rule_set" && event.Kind != "rule_removed" {
			check.addEvent(event)
		}
	}
	check.checkEntryEnd(journal.EndMs)
	check.checkFinalState()
	return check.counts
}

func (c *operatorCheck) fail(format string, arguments ...any) {
	c.reportViolation(&c.violations.AlarmViolations, format, arguments...)
}

func (c *operatorCheck) addEvent(event *OperatorEvent) {
	shown := &event.Alarm
	if c.alarms[shown.Name] == nil {
		c.alarms[shown.Name] = &alarmHistory{}
	}
	history := c.alarms[shown.Name]
	if command, isCommand := c.Commands[event.Comment]; isCommand {
		c.checkCommand(event, &command, history)
	} else if event.Kind == "acknowledged" || event.Kind == "shelved" || event.Kind == "removed_from_service" {
		c.fail("no command has caused %+v", *event)
	}
	if shown.Name.Channel == "" {
		c.followService(event)
	}
	if endMs := c.serviceEndsMs[shown.Name.Device]; shown.OutOfServiceUntilMs != endMs {
		c.fail("its device is out of service until %d, which contradicts %+v", endMs, *event)
	}
	if event.Kind == "raised" && shown.OutOfServiceUntilMs != 0 {
		c.counts.Silenced++
	}
	if event.Kind == "raised" || shown.RaiseSequence == event.Sequence {
		history.demandSequence = event.Sequence
	}
	isRevealed := history.shown.isSilenced() && shown.IsActive
	history.isOwed = event.Kind != "acknowledged" && event.Kind != "removed" &&
		(history.isOwed || !shown.isSilenced() && (event.Kind == "raised" || isRevealed || shown.IsUnacknowledged))
	if shown.IsUnacknowledged != (history.isOwed && !shown.isSilenced()) {
		c.fail("an acknowledgement is owed: %v, which contradicts %+v", history.isOwed, *event)
	}
	history.shown = *shown
}

func (c *operatorCheck) checkCommand(event *OperatorEvent, command *OperatorCommand, history *alarmHistory) {
	if appliedMs, isApplied := c.appliedMs[event.Comment]; !isApplied {
		c.appliedMs[event.Comment] = event.TimeMs
		for name, sequence := range command.SeenSequences {
			if named := c.alarms[name]; named != nil && named.demandSequence != sequence {
				c.counts.Skipped++
			}
		}
	} else if appliedMs != event.TimeMs {
		c.fail("a command was applied at %d, and again in %+v", appliedMs, *event)
	}
	seenSequence, isNamed := command.SeenSequences[event.Alarm.Name]
	if !isNamed && (command.Device == "" || command.Device != event.Alarm.Name.Device) {
		c.fail("its command did not name the alarm of %+v", *event)
	}
	if event.Kind == "acknowledged" || event.Kind == "shelved" {
		if c.counts.Covered++; seenSequence != history.demandSequence {
			c.fail("its author has seen raise %d, but %+v covers raise %d", seenSequence, *event,
				history.demandSequence)
		}
	}
	endsMs := map[string]int64{
		"shelved": event.Alarm.ShelvedUntilMs, "removed_from_service": event.Alarm.OutOfServiceUntilMs,
	}
	if endMs, silences := endsMs[event.Kind]; silences && endMs != event.TimeMs+command.DurationMs {
		c.fail("its command asked for %d ms, which contradicts %+v", command.DurationMs, *event)
	}
}

// followService takes an event of a built-in alarm.
func (c *operatorCheck) followService(event *OperatorEvent) {
	device := event.Alarm.Name.Device
	switch event.Kind {
	case "removed_from_service":
		c.serviceEndsMs[device] = event.Alarm.OutOfServiceUntilMs
	case "returned_to_service":
		if event.Token == "" {
			c.counts.Expired++
		}
		if endMs := c.serviceEndsMs[device]; endMs == 0 || event.Token == "" && event.TimeMs < endMs {
			c.fail("the device was out of service until %d, which contradicts %+v", endMs, *event)
		}
		delete(c.serviceEndsMs, device)
	}
}

// checkEntryEnd follows the last event of the log entry with cluster time nowMs. A watcher, who has only the events,
// must then see the truth of each alarm that is active or owed.
func (c *operatorCheck) checkEntryEnd(nowMs int64) {
	for device, endMs := range c.serviceEndsMs {
		if nowMs > endMs+maxExpiryDelayMs {
			c.fail("device %s was still out of service at %d, although that ended at %d", device, nowMs, endMs)
		}
	}
	for name, history := range c.alarms {
		if endMs := c.serviceEndsMs[name.Device]; (history.shown.IsActive || history.isOwed && endMs == 0 ||
			history.shown.IsUnacknowledged) && history.shown.OutOfServiceUntilMs != endMs {
			c.fail("no event told by %d that its device is out of service until %d: %+v", nowMs, endMs, history.shown)
		}
	}
}

func (c *operatorCheck) checkFinalState() {
	if expected := slices.Sorted(maps.Keys(c.serviceEndsMs)); !slices.Equal(c.FinalOutOfService, expected) {
		c.fail("the devices %q are out of service, but the journal has %q", c.FinalOutOfService, expected)
	}
	finalByName := map[AlarmName]ShownAlarm{}
	for _, shown := range c.FinalAlarms {
		finalByName[shown.Name] = shown
	}
	for name, history := range c.alarms {
		if final := finalByName[name]; final.IsUnacknowledged != history.shown.IsUnacknowledged ||
			final.IsActive != history.shown.IsActive || final.ShelvedUntilMs != history.shown.ShelvedUntilMs {
			c.fail("the site shows %+v, but the journal's last event has %+v", final, history.shown)
		}
	}
}
