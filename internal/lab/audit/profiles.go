//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// profile selects the faults that one device gets, so that a violation names the kinds of fault that it needs.
type profile struct {
	name                                             string
	hasRestarts, hasListChanges, hasClockSteps       bool
	hasWipes, hasRollbacks, hasDamage, hasSmallSpool bool
	// isAccelerated dates rows from 2 days ago, 100 times faster than true time, so that history has rollups.
	isAccelerated bool
	// usesWrite leaves timestamps to the device. Clock steps then apply to its wall clock.
	usesWrite bool
	// hasGroups gives each third of the channels rows of its own, which its source delivers with its own delay.
	hasGroups bool
	// hasPartialSteps restricts clock steps to the channels of group 2.
	hasPartialSteps bool
	// hasPowerLosses takes up to 900 ms of writes from the spool, and changes the host's boot ID.
	hasPowerLosses bool
	// hasRollouts takes the changes of hasListChanges from the plan's revisions, without a restart.
	hasRollouts bool
	// hasCoarseClock repeats timestamps.
	hasCoarseClock bool
}

var allProfiles = []profile{
	{name: "plain"},
	{name: "restarts", hasRestarts: true},
	{name: "lists", hasRestarts: true, hasListChanges: true},
	{name: "steps", hasClockSteps: true},
	{name: "steps+restarts", hasRestarts: true, hasClockSteps: true},
	{name: "steps+lists", hasRestarts: true, hasListChanges: true, hasClockSteps: true},
	{name: "accelerated", hasRestarts: true, isAccelerated: true},
	{name: "accelerated+lists", hasRestarts: true, hasListChanges: true, isAccelerated: true},
	{name: "accelerated+steps", hasRestarts: true, hasClockSteps: true, isAccelerated: true},
	{name: "overflow", hasRestarts: true, hasSmallSpool: true},
	{name: "accelerated+overflow", hasSmallSpool: true, isAccelerated: true},
	{name: "wipes", hasRestarts: true, hasWipes: true},
	{name: "rollbacks", hasRestarts: true, hasRollbacks: true},
	{name: "damage", hasRestarts: true, hasDamage: true},
	{name: "write", hasRestarts: true, usesWrite: true},
	{name: "write+steps", hasRestarts: true, hasClockSteps: true, usesWrite: true},
	{name: "overflow+lists", hasRestarts: true, hasListChanges: true, hasSmallSpool: true},
	{name: "groups", hasGroups: true},
	{name: "groups+lists", hasRestarts: true, hasListChanges: true, hasGroups: true},
	{name: "groups+overflow", hasRestarts: true, hasSmallSpool: true, hasGroups: true},
	{name: "groups+accelerated", hasRestarts: true, isAccelerated: true, hasGroups: true},
	{name: "groups+steps", hasClockSteps: true, hasGroups: true},
	{name: "partial", hasClockSteps: true, hasGroups: true, hasPartialSteps: true},
	{name: "partial+lists", hasRestarts: true, hasListChanges: true, hasClockSteps: true, hasGroups: true,
		hasPartialSteps: true},
	{name: "power", hasRestarts: true, hasPowerLosses: true},
	{name: "write+lists", hasRestarts: true, hasListChanges: true, usesWrite: true},
	{name: "coarse", hasRestarts: true, hasClockSteps: true, hasCoarseClock: true},
	{name: "rollouts", hasListChanges: true, hasRollouts: true},
	{name: "rollouts+restarts", hasRestarts: true, hasListChanges: true, hasRollouts: true},
	{name: "rollouts+groups", hasListChanges: true, hasRollouts: true, hasGroups: true},
	{name: "rollouts+accelerated", hasListChanges: true, hasRollouts: true, isAccelerated: true},
}

// selectProfiles returns the profiles in the comma-separated list, or else all.
func selectProfiles(list string) (profiles []profile) {
	if list == "" {
		return allProfiles
	}
	for name := range strings.SplitSeq(list, ",") {
		index := slices.IndexFunc(allProfiles, func(p profile) bool { return p.name == name })
		if index < 0 {
			requireSuccess(fmt.Errorf("-profiles has the unknown name %q", name))
		}
		profiles = append(profiles, allProfiles[index])
	}
	return profiles
}

func (p profile) isLossy() bool {
	return p.hasWipes || p.hasRollbacks || p.hasDamage || p.hasSmallSpool || p.hasPowerLosses
}

func (p profile) getSpeed() int64 {
	if p.isAccelerated {
		return 100
	}
	return 1
}
