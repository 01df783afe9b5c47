package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/protocol/topology"
)

// The actions of an Event.
const (
	ActionSetLink   = "set_link"
	ActionLinkDown  = "link_down"
	ActionKill      = "kill"
	ActionStop      = "stop"
	ActionPause     = "pause"
	ActionWipe      = "wipe"
	ActionRollback  = "rollback"
	ActionIsolate   = "isolate"
	ActionClockStep = "clock_step"
	ActionSlowDisk  = "slow_disk"
	// ActionImpair changes the network paths between Event.Target and Event.Peer.
	ActionImpair = "impair"
	// ActionDiverge corrupts a predictor on a replica or a device.
	ActionDiverge = "diverge"
	// ActionRestore destroys all replicas and restores a backup. ActionRecover destroys two, and forces
	// a recovery from the third, which lacks the newest entries. Both use Event.AgeS.
	ActionRestore = "restore"
	ActionRecover = "recover"
	// ActionGuards adds Event.GuardCount guards to every stream in one burst.
	ActionGuards = "guards"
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
	Shore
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
	// Zone is where the readers are. If it is empty, they reach every twin without delay.
	Zone string `json:"zone,omitempty"`
}

// Event is one fault or change of the link.
type Event struct {
	AtS    Seconds `json:"at_s"`
	Action string  `json:"action"`
	Target string  `json:"target,omitempty"`
	// Site names the site of an event in a fleet, unless the event concerns only twins and clients.
	Site string `json:"site,omitempty"`
	// Peer is the other end of the paths that impair changes. It has the syntax of Target.
	Peer string `json:"peer,omitempty"`
	// ForS is the time until the action is undone. nil means that it is permanent.
	ForS *Seconds `json:"for_s,omitempty"`
	// OnS and OffS, unless they are 0, make the event flap: until its end it is in force for OnS and undone for
	// OffS in turn, always on the same nodes.
	OnS  Seconds `json:"on_s,omitempty"`
	OffS Seconds `json:"off_s,omitempty"`
	// Link holds the fields that set_link or impair changes; see Scenario.GetLinkAt.
	Link json.RawMessage `json:"link,omitempty"`
	// Direction is "up", "down", or "both" or empty, for link_down. For impair it is "out" of Target, "in" to it,
	// or "both" or empty.
	Direction string `json:"direction,omitempty"`
	// AgeS is the age of the state that rollback, restore or recover returns to.
	AgeS Seconds `json:"age_s,omitempty"`
	// GuardCount is the number of thresholds per stream, for guards.
	GuardCount int `json:"guard_count,omitempty"`
	// DelayMs is what slow_disk adds to each sync.
	DelayMs float64 `json:"delay_ms,omitempty"`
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

// Period is a time in which an event is in force. To is math.MaxInt64 if the event is permanent.
type Period struct{ From, To time.Duration }

// ListPeriods returns one Period, or several in order if the event flaps.
func (e *Event) ListPeriods() (periods []Period) {
	end, hasEnd := e.GetEnd()
	if !hasEnd {
		end = math.MaxInt64
	}
	if !e.isFlapping() {
		return []Period{{e.AtS.Duration(), end}}
	}
	for from := e.AtS.Duration(); from < end; from += e.OnS.Duration() + e.OffS.Duration() {
		periods = append(periods, Period{from, min(from+e.OnS.Duration(), end)})
	}
	return periods
}

func (e *Event) isFlapping() bool { return e.OnS.Duration() > 0 }

// IsInForce reports whether at is in one of ListPeriods.
func (e *Event) IsInForce(at time.Duration) bool {
	if end, hasEnd := e.GetEnd(); at < e.AtS.Duration() || hasEnd && at >= end {
		return false
	}
	return !e.isFlapping() || (at-e.AtS.Duration())%(e.OnS.Duration()+e.OffS.Duration()) < e.OnS.Duration()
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

// GetLinkAt returns the primary link's conditions at time at: Link, changed by every set_link and
// link_down event in force. Events may overlap. They change the link only at the ends of their periods.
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
		if event.Action == ActionLinkDown && !event.isFlapping() && event.AtS.Duration() <= at {
			period := event.ListPeriods()[0]
			return period.From, period.To, true
		}
	}
	return 0, 0, false
}

func newDefaultScenario() Scenario {
	return Scenario{
		Link: linkemu.DefaultConditions(), Readers: Readers{Subscribers: 20, PointReadsPerS: 2000, ZipfS: 1.1},
	}
}

// readJSON is decodeJSON for the file at path, which may start with a byte order mark.
func readJSON(path string, target any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxScenarioSize+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return decodeJSON(bytes.TrimPrefix(data, []byte("\ufeff")), target)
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

// validate checks the scenario of a single site against the run's devices and sorts its events.
func (s *Scenario) validate(devices []Device) error {
	if err := s.validateFields(); err != nil {
		return err
	}
	if count := len(s.ListTwins()); count != topology.ReplicaCount {
		return fmt.Errorf("twins has %d elements; expected the site's %d replicas", count, topology.ReplicaCount)
	}
	for index, event := range s.Events {
		if event.Site != "" {
			return fmt.Errorf("events[%d]: site is only for the events of a fleet", index)
		}
		if err := event.validate(s, devices); err != nil {
			return fmt.Errorf("events[%d]: %w", index, err)
		}
	}
	sortEvents(s.Events)
	return nil
}

// validateFields checks all but the elements of Events.
func (s *Scenario) validateFields() error {
	if err := s.Link.Validate(); err != nil {
		return fmt.Errorf("link: %w", err)
	}
	return cmp.Or(
		checkRange("duration_s", s.DurationS, 0, maxSeconds),
		checkRange("source_skew_s", s.SourceSkewS, 0, Seconds(clock.MaxSkew.Seconds())),
		checkRange("readers.subscribers", s.Readers.Subscribers, 0, 10_000),
		checkRange("readers.point_reads_per_s", s.Readers.PointReadsPerS, 0, 1e6),
		checkRange("readers.zipf_s", s.Readers.ZipfS, 0, 10),
		checkRange("the number of events", len(s.Events), 0, maxEventCount),
		s.Shore.validate(s.Readers))
}

func sortEvents(events []Event) {
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
}

func checkRange[T ~int | ~float64](name string, value, low, high T) error {
	if value < low || value > high || math.IsNaN(float64(value)) {
		return fmt.Errorf("%s is %v, which is not between %v and %v", name, value, low, high)
	}
	return nil
}
