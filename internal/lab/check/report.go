package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
)

// Violations counts broken promises. All fields are zero after a correct run.
type Violations struct {
	// BoundViolations counts values that differ from the reading by more than their bound, have
	// another quality, or have an as-of time at which nothing was written (P1).
	BoundViolations    int64 `json:"bound_violations"`
	UnderestimatedAges int64 `json:"underestimated_ages"`
	UnflaggedStale     int64 `json:"unflagged_stale"`
	// LateReadings counts the reads of a high stream that lagged by its limit although no fault explains that (P2).
	LateReadings      int64 `json:"late_readings,omitempty"`
	SavedReadingsLost int64 `json:"saved_readings_lost"`
	// ReadingsMissing counts written readings that history lacks, SavedReadingsLost included.
	ReadingsMissing int64 `json:"readings_missing"`
	// ReadingsWidened counts readings that history holds only at a widened bound.
	ReadingsWidened      int64 `json:"readings_widened"`
	AsOfRegressions      int64 `json:"as_of_regressions"`
	UnannouncedWidenings int64 `json:"unannounced_widenings"`
	MaxBoundViolations   int64 `json:"max_bound_violations"`
	// UnannouncedDecimations counts values that skipped readings without the decimation flag, or had the
	// flag without an announcement. HiddenEvents counts values that skipped an event.
	UnannouncedDecimations int64 `json:"unannounced_decimations"`
	HiddenEvents           int64 `json:"hidden_events"`
	// UnreportedSkips counts skipped readings that history had neither as a sample nor in a gap.
	UnreportedSkips int64 `json:"unreported_skips"`
	// GapViolations counts gaps with a wrong reason or no cause, and destroyed readings in no gap.
	GapViolations int64 `json:"gap_violations"`
	// ConditionViolations counts wrong verdicts and missed or repeated events, GuardViolations
	// undetermined verdicts at a guard threshold, and AggregateViolations wrong statistics.
	ConditionViolations int64 `json:"condition_violations"`
	GuardViolations     int64 `json:"guard_violations"`
	AggregateViolations int64 `json:"aggregate_violations"`
	// AlarmViolations counts false, repeated and missing alarms.
	AlarmViolations int64 `json:"alarm_violations"`
}

// PriorityReport describes the lag of one priority's streams. Each fraction is a share of
// stream-seconds, and is 1 for a priority without streams.
type PriorityReport struct {
	LagMsP50             int64   `json:"lag_ms_p50"`
	LagMsP99             int64   `json:"lag_ms_p99"`
	LagMsP999            int64   `json:"lag_ms_p999"`
	LagMsMax             int64   `json:"lag_ms_max"`
	FreshFraction        float64 `json:"fresh_fraction"`
	NominalFraction      float64 `json:"nominal_fraction"`
	FreshNominalFraction float64 `json:"fresh_nominal_fraction"`
	// The next two leave out the stream-seconds in which readings were skipped, as by decimation.
	FreshCompleteFraction        float64 `json:"fresh_complete_fraction"`
	FreshNominalCompleteFraction float64 `json:"fresh_nominal_complete_fraction"`
	// LiveFraction is the share of the written readings that reached subscribers live.
	LiveFraction float64 `json:"live_fraction"`
	// UnflaggedFraction is the share of read values without the stale flag. It falls below
	// FreshFraction if ages are overestimated, which is safe but makes values useless.
	UnflaggedFraction float64 `json:"unflagged_fraction"`
}

// Priorities holds one PriorityReport per priority.
type Priorities struct {
	High   PriorityReport `json:"high"`
	Normal PriorityReport `json:"normal"`
	Low    PriorityReport `json:"low"`
}

// DeviceReport describes the lag of one device's high lane, to 2 significant digits.
type DeviceReport struct {
	Name      string `json:"name"`
	LagMsP99  int64  `json:"lag_ms_p99"`
	LagMsP999 int64  `json:"lag_ms_p999"`
	LagMsMax  int64  `json:"lag_ms_max"`
}

// Report is the result of a run.
type Report struct {
	// ValuesChecked counts the live values that clients received.
	ValuesChecked int64 `json:"values_checked"`
	// SkipsChecked counts the skipped readings that were looked up in history before their backfill.
	SkipsChecked int64 `json:"skips_checked"`
	// InterruptedValues counts the values that followed skipped readings, and said that an interruption was why.
	InterruptedValues int64 `json:"interrupted_values"`
	Violations
	HistoryCounts
	Priorities Priorities `json:"priorities"`
	// BlindMsMax is the highest LagSample.BlindMs.
	BlindMsMax int64 `json:"blind_ms_max"`
	// Service is the result of GetService.
	Service Service `json:"service"`
	// WorstDevice is the device with the highest 99th percentile of high lag.
	WorstDevice DeviceReport `json:"worst_device"`
	// LevelChanges counts the announced changes of a lane's bound level. Oscillations counts the
	// widenings among them that came within OscillationWindowMs of that lane's narrowing.
	LevelChanges int `json:"level_changes"`
	Oscillations int `json:"oscillations"`
	// Examples describes the first violations of each kind.
	Examples []string    `json:"violation_examples,omitempty"`
	Timeline []LagSample `json:"-"`
}

// Err returns an error that describes the first violations, or nil if there are none.
func (r *Report) Err() error {
	if r.Violations == (Violations{}) {
		return nil
	}
	return fmt.Errorf("promises broken: %+v\n%s", r.Violations, strings.Join(r.Examples, "\n"))
}

// Report returns the findings so far. No client may be in use during the call.
func (c *Checker) Report() Report {
	c.verifyAnnouncements(c.log.uses)
	for _, condition := range c.conditions {
		condition.verifyEvents()
	}
	report := Report{Examples: c.examples, Timeline: c.timeline}
	report.summarize(map[string]*Checker{"": c})
	return report
}

// summarize sets all but Examples and Timeline, from checkers by the prefix of their devices' names.
func (r *Report) summarize(checkers map[string]*Checker) {
	for _, prefix := range slices.Sorted(maps.Keys(checkers)) {
		r.addCounts(prefix, checkers[prefix])
	}
	all := slices.Collect(maps.Values(checkers))
	r.Priorities = Priorities{
		r.summarizePriority(all, schema.High), r.summarizePriority(all, schema.Normal),
		r.summarizePriority(all, schema.Low),
	}
	for index := range r.Timeline {
		r.BlindMsMax = max(r.BlindMsMax, r.Timeline[index].BlindMs)
	}
	r.Service = r.GetService()
}

func (r *Report) addCounts(devicePrefix string, c *Checker) {
	addFields(&r.Violations, &c.violations)
	addFields(&r.HistoryCounts, &c.history)
	r.SkipsChecked += c.checkedSkipCount.Load()
	r.InterruptedValues += c.interruptionCount.Load()
	changeCount, oscillationCount := c.log.countChanges()
	r.LevelChanges, r.Oscillations = r.LevelChanges+changeCount, r.Oscillations+oscillationCount
	for _, client := range c.clients {
		r.ValuesChecked += client.valueCount
	}
	for index := range c.deviceLags {
		histogram := c.deviceLags[index].histogram
		if lagMs := histogram.ValueAtQuantile(99); lagMs > r.WorstDevice.LagMsP99 {
			r.WorstDevice = DeviceReport{
				devicePrefix + c.devices[index].Name, lagMs, histogram.ValueAtQuantile(99.9), histogram.Max(),
			}
		}
	}
}

func (r *Report) summarizePriority(checkers []*Checker, priority schema.Priority) PriorityReport {
	var total, ages LagCounts
	histogram := newLagHistogram()
	for _, c := range checkers {
		for _, client := range c.clients {
			ages.add(&client.ageCounts[priority])
			histogram.Merge(client.lagHistograms[priority])
		}
	}
	for index := range r.Timeline {
		total.add(&r.Timeline[index].Priorities[priority])
	}
	getPercentile := func(percent float64) int64 {
		return min(histogram.ValueAtQuantile(percent), total.MaxLagMs)
	}
	return PriorityReport{
		LagMsP50:                     getPercentile(50),
		LagMsP99:                     getPercentile(99),
		LagMsP999:                    getPercentile(99.9),
		LagMsMax:                     total.MaxLagMs,
		FreshFraction:                total.GetFraction(total.FreshCount),
		NominalFraction:              total.GetFraction(total.NominalCount),
		FreshNominalFraction:         total.GetFraction(total.FreshNominalCount),
		FreshCompleteFraction:        total.GetFraction(total.FreshCompleteCount),
		FreshNominalCompleteFraction: total.GetFraction(total.FreshNominalCompleteCount),
		LiveFraction:                 getLiveFraction(checkers, priority),
		UnflaggedFraction:            ages.GetFraction(ages.FreshCount),
	}
}

// GetFraction returns count as a share of StreamCount, or 1 if there are no streams.
func (l *LagCounts) GetFraction(count int64) float64 {
	if l.StreamCount == 0 {
		return 1
	}
	return float64(count) / float64(l.StreamCount)
}
