package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
)

const (
	maxSyncDelayMs = 600_000
	minFlapS       = 0.01
	maxFlapCount   = 10_000
)

var flappingActions = []string{
	ActionSetLink, ActionLinkDown, ActionImpair, ActionKill, ActionPause, ActionIsolate, ActionSlowDisk,
}

func (e *Event) validate(scenario *Scenario, devices []Device) error {
	err := cmp.Or(
		checkRange("at_s", e.AtS, 0, maxSeconds),
		checkRange("for_s", *cmp.Or(e.ForS, new(Seconds)), 0, maxSeconds),
		checkRange("age_s", e.AgeS, 0, maxSeconds),
		checkRange("offset_s", e.OffsetS, -maxSeconds, maxSeconds),
		e.validateFlapping())
	if err != nil {
		return err
	}
	if e.Peer != "" && e.Action != ActionImpair {
		return fmt.Errorf("peer is for impair, not for %s", e.Action)
	}
	switch e.Action {
	case ActionSetLink, ActionLinkDown:
		return e.validateLinkChange(scenario)
	case ActionImpair:
		return cmp.Or(e.validateTarget("target", scenario, devices),
			e.SwapEnds().validateTarget("peer", scenario, devices), e.validateImpairment())
	case ActionKill, ActionStop, ActionPause, ActionWipe, ActionRollback, ActionIsolate, ActionClockStep,
		ActionDiverge, ActionSlowDisk:
		return cmp.Or(e.validateTarget("target", scenario, devices), e.validateFault())
	case ActionGuards:
		return checkRange("guard_count", e.GuardCount, 1, schema.MaxGuardCount)
	case ActionRestore, ActionRecover:
		if e.Target != TargetAllReplicas || e.AgeS == 0 || e.AgeS > e.AtS || e.ForS == nil {
			return fmt.Errorf("%s needs the target %s, for_s, and an age_s of at most at_s", e.Action,
				TargetAllReplicas)
		}
		return nil
	}
	return fmt.Errorf("action %q is not set_link, link_down, impair, kill, stop, pause, wipe, rollback, "+
		"isolate, slow_disk, clock_step, diverge, guards, restore or recover", e.Action)
}

func (e *Event) validateFlapping() error {
	switch {
	case e.OnS == 0 && e.OffS == 0:
		return nil
	case !slices.Contains(flappingActions, e.Action):
		return fmt.Errorf("on_s and off_s are for %s, not for %s", strings.Join(flappingActions, ", "), e.Action)
	case e.ForS == nil:
		return errors.New("on_s and off_s need for_s")
	}
	return cmp.Or(checkRange("on_s", e.OnS, minFlapS, maxSeconds), checkRange("off_s", e.OffS, minFlapS, maxSeconds),
		checkRange("for_s / (on_s + off_s)", *e.ForS/(e.OnS+e.OffS), 0, maxFlapCount))
}

func (e *Event) validateLinkChange(scenario *Scenario) error {
	switch {
	case e.Target != "" && e.Target != TargetBackupLink:
		return fmt.Errorf("%s takes the target %s or none, not %q", e.Action, TargetBackupLink, e.Target)
	case e.Target == TargetBackupLink && scenario.BackupLink == nil:
		return fmt.Errorf("the target %s needs backup_link", TargetBackupLink)
	case e.Action == ActionSetLink:
		_, err := e.parseLink()
		return err
	case !slices.Contains([]string{"", "up", "down", "both"}, e.Direction):
		return fmt.Errorf("direction %q is not up, down or both", e.Direction)
	}
	return nil
}

func (e *Event) parseLink() (linkemu.Conditions, error) {
	if e.Link == nil {
		return linkemu.Conditions{}, fmt.Errorf("%s needs a link object", e.Action)
	}
	return linkemu.DefaultConditions().Merge(e.Link)
}

// validateTarget checks Target, which the file has under fieldName.
func (e *Event) validateTarget(fieldName string, scenario *Scenario, devices []Device) error {
	kind := e.GetTargetKind()
	isNamedTwin := kind == TwinNode && !strings.HasPrefix(e.Target, "replica:")
	switch {
	case isNamedTwin && len(scenario.SelectTwins(e.Target)) == 0:
		return fmt.Errorf("%s %q matches none of the twins and zones %v", fieldName, e.Target, scenario.ListTwins())
	case kind == NoNode || kind == DeviceNode && len(e.SelectDevices(devices)) == 0:
		return fmt.Errorf("%s %q is not replica:active, replica:standby, replica:all, twin:NAME, zone:NAME, gateway, "+
			"gateway:standby, gateway:all, clients, device:NAME with a device of this run, or devices:PERCENT with a "+
			"percentage above 0 and up to 100", fieldName, e.Target)
	}
	return nil
}

func (e *Event) validateImpairment() error {
	conditions, err := e.parseLink()
	kind, peerKind := e.GetTargetKind(), getNodeKind(e.Peer)
	switch {
	case err != nil:
		return err
	case conditions.UplinkDown || conditions.DownlinkDown:
		return errors.New("impair takes no uplink_down or downlink_down; a cut is a direction and loss_percent 100")
	case !slices.Contains([]string{"", "out", "in", "both"}, e.Direction):
		return fmt.Errorf("direction %q is not out, in or both", e.Direction)
	case max(kind, peerKind)-min(kind, peerKind) != 1 && (kind != TwinNode || peerKind != TwinNode):
		return fmt.Errorf("%q and %q exchange no packets; paths join devices and gateways, gateways and twins, "+
			"twins and twins, and twins and clients", e.Target, e.Peer)
	case e.Peer == e.Target && e.Target != TargetAllReplicas && e.Target != TargetStandbyReplica:
		return fmt.Errorf("target and peer are both %q, which leaves no path between them", e.Target)
	}
	return nil
}

func (e *Event) validateFault() error {
	switch kind := e.GetTargetKind(); {
	case kind == ClientNode:
		return fmt.Errorf("the target %s is for impair, not for %s", TargetClients, e.Action)
	case e.Action == ActionIsolate && kind == DeviceNode:
		return fmt.Errorf("isolate needs a replica or the gateway as its target, not %q", e.Target)
	case e.Action == ActionDiverge && kind == GatewayNode:
		return errors.New("diverge needs a replica or device as its target, because a gateway has no predictors")
	case e.Action == ActionSlowDisk && kind == GatewayNode:
		return errors.New("slow_disk needs a replica or device as its target, because a gateway stores no readings")
	case e.Action == ActionSlowDisk:
		return checkRange("delay_ms", e.DelayMs, 1, maxSyncDelayMs)
	case e.Action == ActionRollback && e.AgeS == 0:
		return errors.New("rollback needs age_s")
	case e.Action == ActionClockStep && e.OffsetS == 0:
		return errors.New("clock_step needs offset_s")
	}
	return nil
}
