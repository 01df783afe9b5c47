package alarmrule

import (
	"cmp"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/condition"
)

// Reach finds out whether a rule can fire on any of a site's devices, and otherwise why not.
type Reach struct {
	rule  *Compiled
	lists [][]schema.Channel
	// Each of these holds for at least one device or stream, and implies those before it.
	hasDevice, hasChannel, hasUnit, canFire bool
	// skippedChannel names the channel of an expression rule that the rule's wildcard matches.
	skippedChannel string
	// otherUnit is that of the first selected stream without the condition's.
	otherUnit string
	// inheritedUnit stands in for the condition's unit. firstUnit is that of the first stream that the rule compares.
	inheritedUnit, firstUnit string
	units                    condition.UnitCheck
}

// NewReach returns the Reach of c on no devices. inheritedUnit is that of the rule which c replaces, if any.
func (c *Compiled) NewReach(inheritedUnit string) *Reach {
	if c.Set.Unit != "" {
		inheritedUnit = ""
	}
	return &Reach{rule: c, inheritedUnit: inheritedUnit}
}

// GetUnit returns the unit of the rule's threshold on the devices so far.
func (r *Reach) GetUnit() string { return cmp.Or(r.rule.Set.Unit, r.inheritedUnit, r.firstUnit) }

// SelectsDevice reports whether the rule concerns the device called name.
func (r *Reach) SelectsDevice(name string) bool { return r.rule.Set.Pattern.Device.Match(name) }

// AddChannels adds the channel list of a device that the rule selects. isRuleChannel, which can be nil, identifies the
// channels of expression rules, which a wildcard skips.
func (r *Reach) AddChannels(channels []schema.Channel, isRuleChannel func(*schema.Channel) bool) {
	set := r.rule.Set
	r.hasDevice, r.lists = true, append(r.lists, channels)
	for index := range channels {
		channel := &channels[index]
		if !set.Pattern.Channel.Match(channel.Name) {
			continue
		} else if isRuleChannel != nil && !set.Pattern.Channel.IsLiteral() && isRuleChannel(channel) {
			r.skippedChannel = channel.Name
			continue
		}
		r.hasChannel = true
		r.units.Add(set, channel.Unit)
		if set.AppliesTo(channel.Unit) &&
			(r.inheritedUnit == "" || channel.Unit == "" || schema.IsSameUnit(channel.Unit, r.inheritedUnit)) {
			r.firstUnit = cmp.Or(r.firstUnit, channel.Unit)
			r.hasUnit, r.canFire = true, r.canFire || set.CanHold(channel.Kind)
		} else {
			r.otherUnit = cmp.Or(r.otherUnit, channel.Unit)
		}
	}
}

// CheckForm fails if the condition is more than one comparison. No later device would make such a rule fire.
func (r *Reach) CheckForm() error {
	return r.describeProblem(r.rule.Set.CheckForm(condition.Matches{
		HasChannel: r.hasChannel, HasUnit: r.hasUnit, IsChannel: func(name string) bool {
			return slices.ContainsFunc(r.lists, func(channels []schema.Channel) bool {
				return slices.ContainsFunc(channels, func(channel schema.Channel) bool { return channel.Name == name })
			})
		},
	}))
}

// Check fails unless the rule can fire on the devices so far, and means the same on all of them.
func (r *Reach) Check() error {
	set, problem := r.rule.Set, r.units.Err
	switch {
	case !r.hasDevice:
		problem = fmt.Errorf("no device matches %q", set.Pattern.Device)
	case !r.hasChannel && r.skippedChannel != "":
		problem = fmt.Errorf("%q matches only channels of expression rules, which a wildcard skips; "+
			"name one, such as %q", set.Pattern.Channel, r.skippedChannel)
	case !r.hasChannel:
		problem = fmt.Errorf("no channel of the selected devices matches %q", set.Pattern.Channel)
	case !r.hasUnit && r.inheritedUnit != "":
		problem = fmt.Errorf("it keeps its unit %q, and the selected streams have %q; write the unit after the "+
			"threshold", r.inheritedUnit, r.otherUnit)
	case !r.hasUnit:
		problem = fmt.Errorf("no selected stream has the unit %q; the first has %q", set.Unit, r.otherUnit)
	case !r.canFire:
		problem = fmt.Errorf("the selected streams hold integers, and none meets %q", r.rule.Condition)
	}
	return cmp.Or(r.CheckForm(), r.describeProblem(problem))
}

func (r *Reach) describeProblem(problem error) error {
	if problem == nil {
		return nil
	}
	return fmt.Errorf("alarm rule %q: %w", r.rule.Name, problem)
}
