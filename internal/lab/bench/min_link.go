package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/prometheus/procfs"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/deterministic"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
)

const (
	// maxProbeParallelism is where more probes per round stop saving rounds.
	maxProbeParallelism = 12
	// survivalShare is the first guess of the survival rate, as a share of the minimum rate.
	survivalShare = 0.35
	// probeBytesPerReading estimates a simulation's memory, whose disks are in memory too.
	probeBytesPerReading = 90
	// With fewer than fullLoadCoreCount cores, a confirmation runs a tenth of the default readers,
	// because their CPU use, not the link, would decide it.
	fullLoadCoreCount                         = 16
	lightSubscriberCount, lightPointReadsPerS = 2, 200
)

// Probe is one run of the search.
type Probe struct {
	LinkKbps int `json:"link_kbps"`
	// IsReal distinguishes a run on real processes from one in virtual time.
	IsReal        bool             `json:"real"`
	MeetsSurvival bool             `json:"meets_survival"`
	MeetsMinimum  bool             `json:"meets_minimum"`
	MeetsNominal  bool             `json:"meets_nominal"`
	Priorities    check.Priorities `json:"priorities"`
}

// LinkRates is the result of FindLinkRates.
type LinkRates struct {
	// The three rates passed on real processes. One that did not is the rate found in virtual time,
	// and Failures says so.
	SurvivalLinkKbps int `json:"survival_link_kbps"`
	MinLinkKbps      int `json:"min_link_kbps"`
	NominalLinkKbps  int `json:"nominal_link_kbps"`
	// Result is the real run at MinLinkKbps.
	*Result
	// Codec holds the payload of the codec and of the baselines on the same readings.
	Codec  *eval.Report `json:"codec"`
	Probes []Probe      `json:"probes"`
}

// searchedServices are those whose rates LinkRates holds, from worst to best.
var searchedServices = []check.Service{check.ServiceSurvival, check.ServiceMinimum, check.ServiceNominal}

func (l *LinkRates) getRate(service check.Service) *int {
	return [...]*int{
		check.ServiceSurvival: &l.SurvivalLinkKbps,
		check.ServiceMinimum:  &l.MinLinkKbps,
		check.ServiceNominal:  &l.NominalLinkKbps,
	}[service]
}

// linkFinder is the state of one FindLinkRates call.
type linkFinder struct {
	options  Options
	workload *workload.Workload
	rates    LinkRates
}

// SelectSearchWorkload selects storm unless a workload or a trace is set.
func (o *Options) SelectSearchWorkload() {
	if o.Workload.Name == "" && o.Workload.TraceDirectory == "" && o.Workload.FleetDirectory == "" {
		o.Workload.Name = "storm"
	}
}

// FindLinkRates searches for the survival, minimum and nominal link rates in virtual time, and
// confirms each on real processes, raising it until it passes there. The workload defaults to storm.
// Unless its scenario has a fault of a replica, the leader is killed at the peak.
func FindLinkRates(ctx context.Context, options Options) (rates *LinkRates, err error) {
	options.SelectSearchWorkload()
	f := &linkFinder{options: options}
	if f.workload, err = workload.Open(options.Workload); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.workload.Close()) }()
	targetsReplica := func(event workload.Event) bool { return event.TargetsReplica() }
	if !slices.ContainsFunc(f.workload.Scenario.Events, targetsReplica) {
		f.options.KillCount = max(1, options.KillCount)
	}
	fmt.Fprintln(options.Progress, "Measuring the codec and the baselines.")
	evalOptions := eval.Options{FrameIntervals: eval.DefaultFrameIntervals()}
	if evalOptions.Models, err = localcluster.ParseModels(options.Models); err != nil {
		return nil, err
	}
	if f.rates.Codec, err = eval.Run(ctx, f.workload, evalOptions); err != nil {
		return nil, err
	}
	simulated, err := f.search(ctx)
	if err != nil {
		return nil, err
	}
	if runtime.GOMAXPROCS(0) < fullLoadCoreCount {
		f.options.SubscriberCount = cmp.Or(options.SubscriberCount, lightSubscriberCount)
		f.options.PointReadsPerS = cmp.Or(options.PointReadsPerS, lightPointReadsPerS)
	}
	for index, service := range searchedServices {
		if err := f.confirm(ctx, service, simulated[index]); err != nil {
			return nil, err
		}
	}
	for index, service := range searchedServices {
		if rate := f.rates.getRate(service); *rate == 0 {
			*rate = simulated[index]
			f.rates.Failures = append(f.rates.Failures, fmt.Sprintf(
				"real processes did not confirm the %v rate from virtual time; the machine may lack CPU", service))
		}
	}
	return &f.rates, nil
}

// search starts around the codec's peak payloads, which are close to the answers.
func (f *linkFinder) search(ctx context.Context) ([]int, error) {
	var firstRates []int
	// The limit makes the collector work harder if the estimate is too low. The real processes
	// need the memory afterwards.
	budget := min(getMemoryBudget(), debug.SetMemoryLimit(-1))
	defer debug.FreeOSMemory()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(budget))
	fittingCount := budget / (1 + f.rates.Codec.ReadingCount*probeBytesPerReading)
	parallelism := int(max(1, min(int64(runtime.GOMAXPROCS(0)), maxProbeParallelism, fittingCount)))
	highNominalKbps := f.rates.Codec.HighNominal.PeakKbps
	for _, payloadKbps := range []float64{
		survivalShare * highNominalKbps, highNominalKbps, f.rates.Codec.Nominal.PeakKbps,
	} {
		lowKbps, highKbps := max(minSearchKbps, int(0.7*payloadKbps)), max(2*minSearchKbps, int(1.3*payloadKbps))
		firstRates = append(firstRates, listRates(lowKbps, highKbps, max(1, parallelism/len(searchedServices)))...)
	}
	search := rateSearch{parallelism: parallelism, probe: f.simulate, onResult: func(kbps int, report *check.Report) {
		f.addProbe(kbps, false, report)
	}}
	return search.findRates(ctx, firstRates, searchedServices...)
}

// getMemoryBudget returns three quarters of the free memory, or no limit if that is unknown.
func getMemoryBudget() int64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			return int64(*memory.MemAvailableBytes / 4 * 3)
		}
	}
	return math.MaxInt64
}

func (f *linkFinder) simulate(ctx context.Context, kbps int) (check.Report, error) {
	options := f.options.Options
	options.LinkKbps = float64(kbps)
	result, err := deterministic.Run(ctx, deterministic.Options{
		Workload: f.workload, Scenario: options.AdjustScenario(f.workload), Seed: options.Workload.Seed,
		Models: options.Models, Training: deterministic.DefaultTraining(), SkipHistory: true, StartsLikeBench: true,
	})
	if errors.Is(err, deterministic.ErrNoProgress) {
		// The link cannot even carry the registrations. The zero report meets no criterion.
		return check.Report{}, nil
	}
	return result.Report, err
}

// confirm finds the rate from kbps on that gives service on real processes. A run also confirms the better
// services that it gives.
func (f *linkFinder) confirm(ctx context.Context, service check.Service, kbps int) error {
	options, rates := f.options, &f.rates
	if *rates.getRate(service) != 0 {
		return nil
	}
	return confirmRate(kbps, func(kbps int) (bool, error) {
		options.LinkKbps = float64(kbps)
		result, err := Run(ctx, options)
		if err == nil {
			err = result.Err()
		}
		if err != nil {
			return false, fmt.Errorf("confirm %d kbps: %w", kbps, err)
		}
		f.addProbe(kbps, true, &result.Report)
		for _, met := range searchedServices {
			if rate := rates.getRate(met); (*rate == 0 || kbps < *rate) && met <= result.GetService() {
				*rate = kbps
			}
		}
		if rates.MinLinkKbps == 0 || rates.MinLinkKbps == kbps {
			rates.Result = result
		}
		return result.GetService() >= service, nil
	})
}

func (f *linkFinder) addProbe(kbps int, isReal bool, report *check.Report) {
	service := report.GetService()
	probe := Probe{
		LinkKbps:      kbps,
		IsReal:        isReal,
		MeetsSurvival: service >= check.ServiceSurvival,
		MeetsMinimum:  service >= check.ServiceMinimum,
		MeetsNominal:  service >= check.ServiceNominal,
		Priorities:    report.Priorities,
	}
	f.rates.Probes = append(f.rates.Probes, probe)
	fmt.Fprintln(f.options.Progress, probe)
}

func (p Probe) String() string {
	kind, verdict := "virtual time", "too slow"
	if p.IsReal {
		kind = "real processes"
	}
	switch {
	case p.MeetsNominal:
		verdict = "sufficient without widening"
	case p.MeetsMinimum:
		verdict = "sufficient"
	case p.MeetsSurvival:
		verdict = "sufficient for a current view"
	}
	return fmt.Sprintf("%d kbps, %s: %s (high fresh and nominal %.3f%%, normal fresh %.2f%%, low fresh %.2f%%)",
		p.LinkKbps, kind, verdict,
		100*p.Priorities.High.FreshNominalFraction, 100*p.Priorities.Normal.FreshFraction,
		100*p.Priorities.Low.FreshFraction)
}

// WriteText prints the rates, the codec's report and the run at the minimum rate.
func (l *LinkRates) WriteText(output io.Writer) error {
	fmt.Fprintf(output, "Survival link rate: %d kbps\nMinimum link rate: %d kbps\nNominal link rate: %d kbps\n\n",
		l.SurvivalLinkKbps, l.MinLinkKbps, l.NominalLinkKbps)
	codecErr := l.Codec.WriteText(output)
	fmt.Fprintln(output)
	return errors.Join(codecErr, l.Result.WriteText(output))
}
