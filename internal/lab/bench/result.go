package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
)

// Result is the report of one run. docs/format/bench.md defines its fields.
type Result struct {
	Devices     int     `json:"devices"`
	Streams     int     `json:"streams"`
	DurationS   float64 `json:"duration_s"`
	LinkKbps    float64 `json:"link_kbps"`
	Subscribers int     `json:"subscribers"`
	// PointReadsPerS counts the failed reads too.
	PointReadsPerS float64 `json:"point_reads_per_s"`
	Readings       int64   `json:"readings"`
	// IsTrained means that devices had a model at the start.
	IsTrained bool `json:"trained"`
	workload.DeliveryReport
	check.Report

	WireBitsPerReading    float64            `json:"wire_bits_per_reading"`
	PayloadBitsPerReading float64            `json:"payload_bits_per_reading"`
	SuppressedFraction    float64            `json:"suppressed_fraction"`
	UplinkKbpsMean        float64            `json:"uplink_kbps_mean"`
	UplinkKbpsPeak        float64            `json:"uplink_kbps_peak"`
	DownlinkKbpsMean      float64            `json:"downlink_kbps_mean"`
	Links                 map[string]LinkUse `json:"links"`

	FailoverKeyframes uint64 `json:"failover_keyframes"`
	Keyframes         uint64 `json:"keyframes"`
	Elections         uint64 `json:"elections"`
	Divergences       uint64 `json:"divergences"`
	LocalRepairs      uint64 `json:"local_repairs"`
	BackfillReadings  uint64 `json:"backfill_readings"`
	// SubscriberGaps counts the times that a subscriber was told that it had missed samples.
	SubscriberGaps int64 `json:"subscriber_gaps"`
	// DrainS is the time from the end of the run until no device held an unsaved reading.
	DrainS float64 `json:"drain_s"`
	// ReadyS is the time from the start of the twins until they served every site.
	ReadyS float64 `json:"ready_s"`

	Phases    []Phase               `json:"phases"`
	Outage    *check.Outage         `json:"outage,omitempty"`
	Requests  map[string]Latency    `json:"requests"`
	Resources map[string]Resources  `json:"resources"`
	Twins     map[string]TwinResult `json:"twins"`
	// Sites and HighFreshOnlineFraction, which covers all of them, are nil unless the run is a fleet.
	Sites                   map[string]SiteResult `json:"sites,omitempty"`
	HighFreshOnlineFraction *float64              `json:"high_fresh_online_fraction,omitempty"`
	Protection              *ProtectionCounts     `json:"protection,omitempty"`
	// Footprints holds one element per running process and footprintInterval.
	Footprints []localcluster.Footprint `json:"footprints,omitempty"`
	// SurgeResponseMs is truth.SurgeMeter.ResponseMs.
	SurgeResponseMs *int64 `json:"surge_response_ms,omitempty"`
	// CheckerBusyFraction is the highest share of a second that a subscriber spent checking values.
	CheckerBusyFraction float64 `json:"checker_busy_fraction"`
	// DeviceLateMsMax is the longest that a device without faults wrote a row after it was due.
	DeviceLateMsMax int64 `json:"device_late_ms_max"`
	// MachineSaturatedFraction is the share of the run in which this machine's cores were over 90% busy.
	MachineSaturatedFraction float64 `json:"machine_saturated_fraction"`
	// Warnings describes what makes a figure unreliable without failing the run.
	Warnings []string `json:"warnings,omitempty"`
	// Failures describes what went wrong besides a violation, such as a replica that did not rejoin.
	Failures []string `json:"failures,omitempty"`

	// uplinkBytes and downlinkBytes hold one count per linkemu.IntervalLength of the run.
	uplinkBytes, downlinkBytes []int64
	linkRates                  []point
}

// Err returns an error if a promise was broken or the system did not recover.
func (r *Result) Err() error {
	errs := []error{r.Report.Err()}
	for _, failure := range r.Failures {
		errs = append(errs, errors.New(failure))
	}
	return errors.Join(errs...)
}

func (r *Result) getBitsPerReading(byteCount int64) float64 {
	return 8 * float64(byteCount) / float64(max(1, r.Readings))
}

// WriteText prints the result for a person.
func (r *Result) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printf := func(format string, arguments ...any) { fmt.Fprintf(table, format+"\n", arguments...) }
	printf("%d devices wrote %d readings %s in %v s on %v kbps, %s.", r.Devices, r.Readings, r.Describe(),
		r.DurationS, r.LinkKbps, localcluster.DescribeStart(r.IsTrained))
	printf("Checked %d live values and %d history values.", r.ValuesChecked, r.HistoryValuesChecked)
	printf("Uplink %.0f kbps mean, %.0f peak; downlink %.1f kbps; %.2f wire and %.2f payload bits per reading; "+
		"%.1f%% suppressed.",
		r.UplinkKbpsMean, r.UplinkKbpsPeak, r.DownlinkKbpsMean, r.WireBitsPerReading, r.PayloadBitsPerReading,
		100*r.SuppressedFraction)
	printf("%d keyframes, %d of them for failover; %d elections; %d divergences; %d local repairs; %d level changes, "+
		"%d oscillations; drained in %.1f s.",
		r.Keyframes, r.FailoverKeyframes, r.Elections, r.Divergences, r.LocalRepairs, r.LevelChanges, r.Oscillations,
		r.DrainS)
	if backup, hasBackup := r.Links[localcluster.LinkNames[1]]; hasBackup {
		printf("The primary link carried %d bytes, and the backup link %d.", r.Links[localcluster.LinkNames[0]].Bytes,
			backup.Bytes)
	}
	printf("The longest blind time was %d ms.", r.BlindMsMax)

	if counts := r.Protection; counts != nil {
		printf("Condition %s: %d events, %d guards applied, %d leased values.", counts.Condition,
			counts.ConditionEvents, counts.GuardsApplied, counts.LeasedValues)
	}

	printf("\nlag, ms\tp50\tp99\tp99.9\tmax\tfresh\tnominal\tlive")
	printLag := func(name string, lag check.PriorityReport) {
		printf("%s\t%d\t%d\t%d\t%d\t%.3f%%\t%.3f%%\t%.3f%%", name, lag.LagMsP50, lag.LagMsP99, lag.LagMsP999,
			lag.LagMsMax,
			100*lag.FreshFraction, 100*lag.NominalFraction, 100*lag.LiveFraction)
	}
	printLag("high", r.Priorities.High)
	printLag("normal", r.Priorities.Normal)
	printLag("low", r.Priorities.Low)
	printf("worst: %s\t\t%d\t%d\t%d", r.WorstDevice.Name, r.WorstDevice.LagMsP99, r.WorstDevice.LagMsP999,
		r.WorstDevice.LagMsMax)

	printf("\nat, s\tblind\tmax high lag\thigh fresh\tall fresh\twidened\tnominal\treplicas\ttwin cores\t" +
		"event (times in ms after it)")
	for _, phase := range r.Phases {
		printf("%v\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%.2f\t%s", phase.AtS, phase.BlindMsMax, phase.HighLagMsMax,
			formatMs(phase.HighFreshAfterMs), formatMs(phase.AllFreshAfterMs),
			formatMs(phase.WidenedAfterMs), formatMs(phase.NominalAfterMs), formatMs(phase.ReplicasReadyAfterMs),
			phase.TwinCoresMax, phase.Event)
	}
	if r.SurgeResponseMs != nil {
		printf("\nThe first widened frame was on the link %d ms after the step of demand.", *r.SurgeResponseMs)
	}
	printf("\nrequest\tanswered\tfailed\tp50, ms\tp99, ms\tmax, ms")
	for _, name := range slices.Sorted(maps.Keys(r.Requests)) {
		latency := r.Requests[name]
		printf("%s\t%d\t%d\t%.2f\t%.2f\t%.1f", name, latency.Answered, latency.Failed, latency.MsP50, latency.MsP99,
			latency.MsMax)
	}
	printf("\nrole\tprocesses\tcores\tpeak MB")
	for _, role := range slices.Sorted(maps.Keys(r.Resources)) {
		resources := r.Resources[role]
		printf("%s\t%d\t%.2f\t%.0f", role, resources.Processes, resources.Cores, resources.PeakMemoryMB)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Twins)) {
		printf("  %s\t1\t%.2f\t%.0f", name, r.Twins[name].Cores, r.Twins[name].PeakMemoryMB)
	}
	r.printSites(printf)
	for _, warning := range r.Warnings {
		printf("\nWarning: %s.", warning)
	}
	if r.Err() == nil {
		printf("\nNo promise was broken.")
	}
	return table.Flush()
}

// printSites lists the sites of a fleet with the longest blind time and the highest lag.
func (r *Result) printSites(printf func(format string, arguments ...any)) {
	const maxSiteCount = 10
	names := slices.SortedFunc(maps.Keys(r.Sites), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.Sites[b].BlindMsMax, r.Sites[a].BlindMsMax),
			cmp.Compare(r.Sites[b].Priorities.High.LagMsP99, r.Sites[a].Priorities.High.LagMsP99), cmp.Compare(a, b))
	})
	if len(names) > 0 {
		printf("\nworst of %d sites\tdevices\tblind, ms\thigh p99, ms\thigh fresh", len(names))
	}
	for _, name := range names[:min(len(names), maxSiteCount)] {
		site := r.Sites[name]
		printf("%s\t%d\t%d\t%d\t%.3f%%", name, site.Devices, site.BlindMsMax, site.Priorities.High.LagMsP99,
			100*site.Priorities.High.FreshFraction)
	}
}

func formatMs(milliseconds *int64) string {
	if milliseconds == nil {
		return "-"
	}
	return fmt.Sprint(*milliseconds)
}
