package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
)

// The actions of an Event.
const (
	ActionSetLink   = "set_link"
	ActionLinkDown  = "link_down"
	ActionKill      = "kill"
	ActionPause     = "pause"
	ActionWipe      = "wipe"
	ActionRollback  = "rollback"
	ActionIsolate   = "isolate"
	ActionClockStep = "clock_step"
	// ActionDiverge corrupts a predictor on a replica or a device.
	ActionDiverge = "diverge"
	// ActionRestore destroys all replicas and restores a backup. ActionRecover destroys two, and forces
	// a recovery from the third, which lacks the newest entries. Both use Event.AgeS.
	ActionRestore = "restore"
	ActionRecover = "recover"
	// ActionGuards adds Event.GuardCount guards to every stream in one burst.
	ActionGuards = "guards"
)

// The targets that have no argument. The others are "device:NAME" and "devices:PERCENT".
const (
	TargetActiveReplica  = "replica:active"
	TargetStandbyReplica = "replica:standby"
	TargetAllReplicas    = "replica:all"
	TargetGateway        = "gateway"
	// TargetBackupLink is for set_link and link_down, which act on the primary link without a target.
	TargetBackupLink = "link:backup"
)

const (
	maxScenarioSize = 1 << 20
	maxEventCount   = 1000
	// maxSeconds is 100 years, so that any sum of two times fits in a time.Duration.
	maxSeconds = 100 * 365.25 * 86400
)

// Seconds is a time in scenario.json.
type Seconds float64

// Duration converts s, rounded to the millisecond.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(s)*1000)) * time.Millisecond
}

// Scenario describes the link, the readers and the faults of a run.
type Scenario struct {
	DurationS Seconds            `json:"duration_s"`
	Link      linkemu.Conditions `json:"link"`
	// BackupLink, unless it is nil, is a second, metered link. Link stays the preferred one.
	BackupLink *BackupLink `json:"backup_link,omitempty"`
	Readers    Readers     `json:"readers"`
	// SourceSkewS is how far the timestamps of all rows are ahead of the time at which they are written.
	SourceSkewS Seconds `json:"source_skew_s,omitempty"`
	// Events is ordered by AtS.
	Events []Event `json:"events"`
}

// BackupLink has the fields and the defaults of Scenario.Link.
type BackupLink struct{ linkemu.Conditions }

// UnmarshalJSON implements json.Unmarshaler.
func (b *BackupLink) UnmarshalJSON(data []byte) (err error) {
	if b.Conditions, err = linkemu.DefaultConditions().Merge(data); err != nil {
		return fmt.Errorf("backup_link: %w", err)
	}
	return nil
}

// Readers describes the client load.
type Readers struct {
	Subscribers    int     `json:"subscribers"`
	PointReadsPerS float64 `json:"point_reads_per_s"`
	// ZipfS skews the streams that are read. It can be at most 1, which rand.NewZipf refuses.
	ZipfS float64 `json:"zipf_s"`
}

// Event is one fault or change of the link.
type Event struct {
	AtS    Seconds `json:"at_s"`
	Action string  `json:"action"`
	Target string  `json:"target,omitempty"`
	// ForS is the time until the action is undone. nil means that it is permanent.
	ForS *Seconds `json:"for_s,omitempty"`
	// Link holds the fields that set_link changes; see Scenario.GetLinkAt.
	Link json.RawMessage `json:"link,omitempty"`
	// Direction is "up", "down", or "both" or empty, for link_down.
	Direction string `json:"direction,omitempty"`
	// AgeS is the age of the state that rollback, restore or recover returns to.
	AgeS Seconds `json:"age_s,omitempty"`
	// GuardCount is the number of thresholds per stream, for guards.
	GuardCount int `json:"guard_count,omitempty"`
	// OffsetS is the step of clock_step.
	OffsetS Seconds `json:"offset_s,omitempty"`
}

// GetEnd returns the time at which the action is undone, or false if it is permanent.
func (e *Event) GetEnd() (time.Duration, bool) {
	if e.ForS == nil {
		return 0, false
	}
	return e.AtS.Duration() + e.ForS.Duration(), true
}

// ChangesLink reports whether the event acts on a link.
func (e *Event) ChangesLink() bool { return e.Action == ActionSetLink || e.Action == ActionLinkDown }

// ListThresholds returns the thresholds of a guards event: 100, -100, 200 and so on.
func (e *Event) ListThresholds() (thresholds []float64) {
	for index := range e.GuardCount {
		thresholds = append(thresholds, float64(100*(index/2+1)*(1-2*(index%2))))
	}
	return thresholds
}

// StartsEpoch reports whether the event rolls the whole site back.
func (e *Event) StartsEpoch() bool { return e.Action == ActionRestore || e.Action == ActionRecover }

// TargetsReplica reports whether the event is a fault of one replica or of all.
func (e *Event) TargetsReplica() bool {
	return e.Target == TargetActiveReplica || e.Target == TargetStandbyReplica || e.Target == TargetAllReplicas
}

// SelectDevices returns the indexes of the devices that the event targets: none for a replica
// or gateway target, and an evenly spaced subset for "devices:PERCENT".
func (e *Event) SelectDevices(devices []Device) []int {
	var indexes []int
	switch kind, argument, _ := strings.Cut(e.Target, ":"); kind {
	case "device":
		if index := slices.IndexFunc(devices, func(d Device) bool { return d.Name == argument }); index >= 0 {
			indexes = append(indexes, index)
		}
	case "devices":
		percent, err := strconv.ParseFloat(strings.TrimSuffix(argument, "%"), 64)
		if err != nil || !(percent > 0 && percent <= 100) {
			return nil
		}
		count := max(1, int(math.Round(percent*float64(len(devices))/100)))
		for position := range count {
			indexes = append(indexes, position*len(devices)/count)
		}
	}
	return indexes
}

// IsInForce reports whether the event has started by time at, and has not been undone.
func (e *Event) IsInForce(at time.Duration) bool {
	end, hasEnd := e.GetEnd()
	return at >= e.AtS.Duration() && (!hasEnd || at < end)
}

// GetLinkAt returns the primary link's conditions at time at: Link, changed by every set_link and
// link_down event in force. Events may overlap. They change the link only at AtS and GetEnd.
func (s *Scenario) GetLinkAt(at time.Duration) linkemu.Conditions {
	return s.applyLinkEvents(s.Link, false, at)
}

// ListLinksAt returns the conditions of the primary link at time at, and then those of the backup link, if any.
func (s *Scenario) ListLinksAt(at time.Duration) []linkemu.Conditions {
	links := []linkemu.Conditions{s.GetLinkAt(at)}
	if s.BackupLink != nil {
		links = append(links, s.applyLinkEvents(s.BackupLink.Conditions, true, at))
	}
	return links
}

func (s *Scenario) applyLinkEvents(conditions linkemu.Conditions, isBackup bool, at time.Duration) linkemu.Conditions {
	for _, event := range s.Events {
		if !event.IsInForce(at) || (event.Target == TargetBackupLink) != isBackup {
			continue
		}
		switch event.Action {
		case ActionSetLink:
			conditions, _ = conditions.Merge(event.Link) // Validate has checked event.Link.
		case ActionLinkDown:
			conditions.UplinkDown = conditions.UplinkDown || event.Direction != "down"
			conditions.DownlinkDown = conditions.DownlinkDown || event.Direction != "up"
		}
	}
	return conditions
}

// FindLastOutage returns the start and end of the last link_down event that starts by time at. A
// permanent one ends after any run. With a backup link, the loss of one link is no outage.
func (s *Scenario) FindLastOutage(at time.Duration) (from, to time.Duration, exists bool) {
	if s.BackupLink != nil {
		return 0, 0, false
	}
	for _, event := range slices.Backward(s.Events) {
		if event.Action == ActionLinkDown && event.AtS.Duration() <= at {
			end, hasEnd := event.GetEnd()
			if !hasEnd {
				end = math.MaxInt64
			}
			return event.AtS.Duration(), end, true
		}
	}
	return 0, 0, false
}

func newDefaultScenario() Scenario {
	return Scenario{
		Link: linkemu.DefaultConditions(), Readers: Readers{Subscribers: 20, PointReadsPerS: 2000, ZipfS: 1.1},
	}
}

// decodeJSON decodes one object over the defaults in target and refuses unknown fields.
func decodeJSON(data []byte, target any) error {
	if len(data) > maxScenarioSize {
		return fmt.Errorf("the file exceeds %d bytes", maxScenarioSize)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntaxError.Offset], []byte("\n")), err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("%q cannot be this JSON %s", typeError.Field, typeError.Value)
	}
	if err != nil {
		return fmt.Errorf("parse JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the JSON object")
	}
	return nil
}

// validate checks s against the run's devices and sorts its events.
func (s *Scenario) validate(devices []Device) error {
	if err := s.Link.Validate(); err != nil {
		return fmt.Errorf("link: %w", err)
	}
	err := cmp.Or(
		checkRange("duration_s", s.DurationS, 0, maxSeconds),
		checkRange("source_skew_s", s.SourceSkewS, 0, Seconds(clock.MaxSkew.Seconds())),
		checkRange("readers.subscribers", s.Readers.Subscribers, 0, 10_000),
		checkRange("readers.point_reads_per_s", s.Readers.PointReadsPerS, 0, 1e6),
		checkRange("readers.zipf_s", s.Readers.ZipfS, 0, 10),
		checkRange("the number of events", len(s.Events), 0, maxEventCount))
	if err != nil {
		return err
	}
	for index := range s.Events {
		if err := s.Events[index].validate(devices); err != nil {
			return fmt.Errorf("events[%d]: %w", index, err)
		}
		if s.Events[index].Target == TargetBackupLink && s.BackupLink == nil {
			return fmt.Errorf("events[%d]: the target %s needs backup_link", index, TargetBackupLink)
		}
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
	return nil
}

func (e *Event) validate(devices []Device) error {
	err := cmp.Or(
		checkRange("at_s", e.AtS, 0, maxSeconds),
		checkRange("for_s", *cmp.Or(e.ForS, new(Seconds)), 0, maxSeconds),
		checkRange("age_s", e.AgeS, 0, maxSeconds),
		checkRange("offset_s", e.OffsetS, -maxSeconds, maxSeconds))
	if err != nil {
		return err
	}
	if e.ChangesLink() && e.Target != "" && e.Target != TargetBackupLink {
		return fmt.Errorf("%s takes the target %s or none, not %q", e.Action, TargetBackupLink, e.Target)
	}
	switch e.Action {
	case ActionSetLink:
		if e.Link == nil {
			return errors.New("set_link needs a link object")
		}
		_, err := linkemu.DefaultConditions().Merge(e.Link)
		return err
	case ActionLinkDown:
		if !slices.Contains([]string{"", "up", "down", "both"}, e.Direction) {
			return fmt.Errorf("direction %q is not up, down or both", e.Direction)
		}
		return nil
	case ActionKill, ActionPause, ActionWipe, ActionRollback, ActionIsolate, ActionClockStep, ActionDiverge:
		return e.validateFault(devices)
	case ActionGuards:
		return checkRange("guard_count", e.GuardCount, 1, schema.MaxGuardCount)
	case ActionRestore, ActionRecover:
		if e.Target != TargetAllReplicas || e.AgeS == 0 || e.AgeS > e.AtS || e.ForS == nil {
			return fmt.Errorf("%s needs the target %s, for_s, and an age_s of at most at_s", e.Action,
				TargetAllReplicas)
		}
		return nil
	}
	return fmt.Errorf("action %q is not set_link, link_down, kill, pause, wipe, rollback, isolate, clock_step, "+
		"diverge, guards, restore or recover", e.Action)
}

func (e *Event) validateFault(devices []Device) error {
	isReplica := e.TargetsReplica()
	switch {
	case !isReplica && e.Target != TargetGateway && len(e.SelectDevices(devices)) == 0:
		return fmt.Errorf("target %q is not replica:active, replica:standby, replica:all, gateway, "+
			"device:NAME with a device of this run, or devices:PERCENT with a percentage above 0 and up to 100",
			e.Target)
	case e.Action == ActionIsolate && !isReplica && e.Target != TargetGateway:
		return fmt.Errorf("isolate needs a replica or the gateway as its target, not %q", e.Target)
	case e.Action == ActionDiverge && e.Target == TargetGateway:
		return errors.New("diverge needs a replica or device as its target, because a gateway has no predictors")
	case e.Action == ActionRollback && e.AgeS == 0:
		return errors.New("rollback needs age_s")
	case e.Action == ActionClockStep && e.OffsetS == 0:
		return errors.New("clock_step needs offset_s")
	}
	return nil
}

func checkRange[T ~int | ~float64](name string, value, low, high T) error {
	if value < low || value > high || math.IsNaN(float64(value)) {
		return fmt.Errorf("%s is %v, which is not between %v and %v", name, value, low, high)
	}
	return nil
}
