package alarm

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/condition"
)

// Limits on a site's rules. Each rule with a wildcard in its device segment is compared with every device.
const (
	maxRuleCount         = 100_000
	maxWildcardRuleCount = 2000
	maxPointCount        = 500_000
	maxSilencingDuration = 30 * 24 * time.Hour
)

// Errors that Execute wraps. Any other one means that an argument is wrong.
var (
	ErrNotFound = errors.New("not found")
	ErrLimit    = errors.New("limit reached")
)

// Action selects what a Command does.
type Action uint8

// The actions up to Unsuppress apply to the alarms of Streams.
const (
	Acknowledge Action = iota
	Shelve
	Unshelve
	Suppress
	Unsuppress
	// SetRules adds Rules, or replaces those with their names.
	SetRules
	// RemoveRules removes the rules called RuleNames.
	RemoveRules
)

// These follow the actions of the releases, which no present Command has.
const (
	// RemoveFromService applies to the devices of Targets.
	RemoveFromService = setReleasedDevices + 1 + iota
	// ReturnToService applies to the devices of Streams.
	ReturnToService
)

// Target names an alarm as an operator has seen it, or only a device. The names are those of an Alarm.
type Target struct {
	Rule, Device, Channel string
	// RaiseSequence is the alarm's Raise.Sequence. Once that changes, Acknowledge and Shelve skip the alarm.
	RaiseSequence uint64
}

// Command changes rules or alarms.
type Command struct {
	Action Action
	Author
	Streams []string
	// RuleNames, if not empty, restricts an action on alarms to those rules.
	RuleNames []string
	// Duration is that of Shelve and RemoveFromService.
	Duration time.Duration
	// ThroughSequence, if not 0, restricts Acknowledge and Shelve to alarms that were raised up to that event.
	ThroughSequence uint64
	// Targets, if not empty, restricts an action on alarms to those.
	Targets  []Target
	Rules    []alarmrule.Rule
	released releasedCommand
}

// Execute applies all of command or, with an error, nothing. It returns the number of alarms or devices that an
// action has changed, or the number of streams of the rules that it has set.
func (e *Engine) Execute(host Host, command *Command, nowMs int64) (count int, err error) {
	e.activateVersion(host, command.getVersion())
	if err := alarmrule.ValidateText("comment", command.Comment); err != nil {
		return 0, err
	}
	for _, name := range command.RuleNames {
		isBuiltIn := command.Action != RemoveRules && (name == alarmrule.LinkName || name == alarmrule.DeviceName)
		if e.rules.byName[name] == nil && !isBuiltIn {
			return 0, fmt.Errorf("alarm rule %.300q: %w", name, ErrNotFound)
		}
	}
	switch {
	case command.Action <= Unsuppress:
		return e.updateAlarms(command, nowMs)
	case command.Action == RemoveFromService:
		return e.removeFromService(command, nowMs)
	case command.Action == ReturnToService:
		return e.returnToService(command, nowMs)
	}
	compiled, err := alarmrule.CompileList(command.Rules)
	if err != nil {
		return 0, err
	}
	change := &ruleChange{
		Author: command.Author, rules: compiled, removedNames: command.RuleNames, lagLimits: e.lagLimits, editMs: nowMs,
	}
	if command.getVersion() < formatVersion {
		return e.executeReleasedCommand(host, command, change, nowMs)
	}
	return e.changeRules(host, change, nowMs)
}

// ruleChange sets and removes rules.
type ruleChange struct {
	Author
	rules        []*alarmrule.Compiled
	removedNames []string
	// isPlan means that rules replace all planned rules.
	isPlan    bool
	lagLimits schema.LagLimits
	// editMs is the cluster time after which readings are subject to the change, or 0 for all that are still to arrive.
	editMs int64
	// dropsUnits means that an edited rule does not inherit its unit, as in a Command of version 1.
	dropsUnits bool
}

func (e *Engine) changeRules(host Host, change *ruleChange, nowMs int64) (streamCount int, err error) {
	byName, err := e.buildRules(change)
	if err != nil {
		return 0, err
	}
	devices := host.ListDevices()
	// CheckLimits has passed a plan before it was written, and schema.MaxSentGuardCount leaves room for jobs' guards.
	if !change.isPlan && len(change.rules) > 0 {
		rules := e.newRuleSet(byName)
		if err := cmp.Or(e.checkLimits(host, &rules, devices), e.checkUnits(&rules, devices)); err != nil {
			return 0, err
		}
	}
	e.recordRuleChanges(byName, change.Author, nowMs)
	e.setRules(byName)
	e.updateRuleChannelPolicies(devices)
	e.lagLimits, e.hasPlan = change.lagLimits, e.hasPlan || change.isPlan
	e.bindRules(host, devices, nowMs, change.editMs, true)
	if e.link.status.IsActive && e.HasVersion(episodesVersion) &&
		!slices.ContainsFunc(e.devices, (*Device).isSupervised) {
		// A clear would say that the devices are heard again.
		former := e.link.status
		e.removePoint(e.link, nowMs)
		e.link.status.ShelvedUntilMs, e.link.status.IsSuppressed = former.ShelvedUntilMs, former.IsSuppressed
	}
	streamCounts := e.countStreams()
	for _, definition := range change.rules {
		streamCount += streamCounts[byName[definition.Name]]
	}
	return streamCount, nil
}

// buildRules returns the rules after change. One that does not change keeps its address.
func (e *Engine) buildRules(change *ruleChange) (map[string]*rule, error) {
	byName := maps.Clone(e.rules.byName)
	if change.isPlan {
		maps.DeleteFunc(byName, func(_ string, r *rule) bool { return r.isPlanned })
	}
	names := slices.Clone(change.removedNames)
	for _, definition := range change.rules {
		names = append(names, definition.Name)
	}
	for _, name := range names {
		if old := byName[name]; old != nil && old.isPlanned {
			return nil, fmt.Errorf("alarm rule %q belongs to the plan; change it there", name)
		}
		delete(byName, name)
	}
	for _, definition := range change.rules {
		byName[definition.Name] = e.buildRule(definition, change.isPlan, change)
	}
	for name, old := range e.rules.byName {
		if old.overridden == nil || byName[name] != nil {
			continue
		}
		definition, err := old.overridden.definition.Compile()
		if err != nil {
			return nil, err
		}
		r := e.buildRule(definition, false, change)
		byName[name], r.firstUnit = r, cmp.Or(old.overridden.firstUnit, r.firstUnit)
	}
	return byName, nil
}

// buildRule returns the rule of definition, which continues any present one with its name.
func (e *Engine) buildRule(definition *alarmrule.Compiled, isPlanned bool, change *ruleChange) *rule {
	r := &rule{Compiled: definition, isPlanned: isPlanned, createdMs: change.editMs}
	switch old := e.rules.byName[r.Name]; {
	case old == nil:
		if isPlanned && !e.hasPlan && e.HasVersion(episodesVersion) {
			r.ruleChannelPolicy = selectUntilOtherStream
		}
	case old.Rule == r.Rule && old.isPlanned == isPlanned:
		return old
	case change.dropsUnits:
		r.createdMs = old.createdMs
	default:
		if r.inherit(old); e.HasVersion(6) {
			e.inheritHistory(r, old, change.editMs)
		}
		if isPlanned && old.isPlanned {
			r.overridden = old.overridden
		} else if isPlanned && e.HasVersion(episodesVersion) {
			r.overridden = &overriddenRule{old.Rule, old.firstUnit}
		}
	}
	return r
}

// checkUnits refuses a new rule of rules that states no unit and meets several.
func (e *Engine) checkUnits(rules *ruleSet, devices []DeviceInfo) error {
	checks := map[*rule]condition.UnitCheck{}
	for _, info := range devices {
		for _, m := range rules.listMatches(info.Name, info.Schema) {
			if e.rules.byName[m.rule.Name] == m.rule {
				continue
			}
			check := checks[m.rule]
			check.Add(m.rule.Set, info.Schema.Channels[m.channel].Unit)
			if check.Err != nil {
				return fmt.Errorf("alarm rule %q: %w", m.rule.Name, check.Err)
			}
			checks[m.rule] = check
		}
	}
	return nil
}

func (e *Engine) checkLimits(host Host, rules *ruleSet, devices []DeviceInfo) error {
	if len(rules.byName) > maxRuleCount || len(rules.wildcards) > maxWildcardRuleCount {
		return fmt.Errorf("%w: a site has at most %d alarm rules, %d of them with a device wildcard", ErrLimit,
			maxRuleCount, maxWildcardRuleCount)
	}
	return rules.checkLimits(devices, func(r *rule) bool { return e.rules.byName[r.Name] != r },
		func(device, channel string) []float64 { return host.GetStreams(device).ListManualGuards(channel) })
}

// CheckLimits refuses planned rules that define too many alarms or guards on devices.
func CheckLimits(definitions []*alarmrule.Compiled, devices []DeviceInfo) error {
	byName := map[string]*rule{}
	for _, definition := range definitions {
		byName[definition.Name] = &rule{Compiled: definition}
	}
	rules := newRuleSet(byName)
	return rules.checkLimits(devices, func(*rule) bool { return true }, func(_, _ string) []float64 { return nil })
}

func (s *ruleSet) checkLimits(
	devices []DeviceInfo, isChanged func(*rule) bool, listManualGuards func(device, channel string) []float64,
) error {
	pointCount := 0
	for _, info := range devices {
		matches := s.listMatches(info.Name, info.Schema)
		pointCount += len(matches)
		if pointCount > maxPointCount {
			return fmt.Errorf("%w: a site's rules define at most %d alarms", ErrLimit, maxPointCount)
		}
		err := checkDeviceGuards(&info, matches, isChanged, func(channel string) []float64 {
			return listManualGuards(info.Name, channel)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDeviceGuards counts the guards of those streams of a device that have a changed rule.
func checkDeviceGuards(
	info *DeviceInfo, matches []match, isChanged func(*rule) bool, listManualGuards func(channel string) []float64,
) error {
	var thresholds []float64
	hasChangedRule := false
	for index, m := range matches {
		channel := &info.Schema.Channels[m.channel]
		if index == 0 || matches[index-1].channel != m.channel {
			thresholds, hasChangedRule = append(thresholds[:0], listManualGuards(channel.Name)...), false
		}
		hasChangedRule = hasChangedRule || isChanged(m.rule)
		thresholds = m.rule.appendThresholds(thresholds[:min(len(thresholds), schema.MaxGuardCount+1)])
		if hasChangedRule && len(thresholds) > schema.MaxGuardCount && channel.NeedsGuards() {
			return fmt.Errorf("%w: channel %q of device %q would have more than %d guard thresholds", ErrLimit,
				channel.Name, info.Name, schema.MaxGuardCount)
		}
	}
	return nil
}

func (e *Engine) countStreams() map[*rule]int {
	counts := map[*rule]int{}
	for _, d := range e.devices {
		for _, p := range d.points[:len(d.points)-len(d.listRetiredPoints())] {
			counts[p.rule]++
		}
	}
	return counts
}
