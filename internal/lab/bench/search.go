package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/lab/check"
)

const (
	// Below minSearchKbps real handshakes and acknowledgements fill the link, which virtual time does not show.
	minSearchKbps, maxSearchKbps = 20, 100_000
	// searchResolution is the ratio of the lowest passing to the highest failing rate at the end.
	searchResolution = 1.03
	// downwardStep separates probes while all pass, and upwardStep while all fail. The link's
	// overhead can be many times a small site's payload, but the answer is never far below it.
	downwardStep, upwardStep = 1.2, 1.5
	// After a failed confirmation the rate rises by firstConfirmStep, and then by twice the last step.
	firstConfirmStep   = 0.04
	maxConfirmAttempts = 5
	// confirmResolution is searchResolution for real processes, whose probes take minutes and vary more.
	confirmResolution = 1.06
)

// rateSearch finds the lowest sufficient rate for several services from one set of probes.
type rateSearch struct {
	probe func(ctx context.Context, kbps int) (check.Report, error)
	// onResult is called for one probe at a time.
	onResult    func(kbps int, report *check.Report)
	parallelism int
	reports     map[int]*check.Report
}

// getBracket returns the highest probed rate that fails service and the next higher one, which
// passes. Either is 0 if there is none. A pass below a failure is noise, so it does not count.
func (s *rateSearch) getBracket(service check.Service) (failing, passing int) {
	for _, kbps := range slices.Backward(slices.Sorted(maps.Keys(s.reports))) {
		if s.reports[kbps].GetService() < service {
			return kbps, passing
		}
		passing = kbps
	}
	return 0, passing
}

// listRates returns up to count rates that narrow a bracket, or none if it is narrow enough.
func listRates(failing, passing, count int) (rates []int) {
	for step := 1.0; step <= float64(count); step++ {
		rate := float64(failing) * math.Pow(float64(passing)/float64(failing), step/float64(count+1))
		switch {
		case failing == 0:
			rate = float64(passing) / math.Pow(downwardStep, step)
		case passing == 0:
			rate = float64(failing) * math.Pow(upwardStep, step)
		case float64(passing) <= float64(failing)*searchResolution:
			return nil
		}
		kbps := int(math.Round(rate))
		if kbps != failing && kbps != passing && kbps >= minSearchKbps && kbps <= maxSearchKbps {
			rates = append(rates, kbps)
		}
	}
	return rates
}

// findRates returns the lowest sufficient rate of each service, starting with probes of rates.
func (s *rateSearch) findRates(ctx context.Context, rates []int, services ...check.Service) ([]int, error) {
	s.reports = map[int]*check.Report{}
	results := make([]int, len(services))
	for len(rates) > 0 {
		if err := s.probeRates(ctx, rates); err != nil {
			return nil, err
		}
		rates = nil
		for index, service := range services {
			failing, passing := s.getBracket(service)
			results[index] = passing
			rates = append(rates, listRates(failing, passing, max(1, s.parallelism/len(services)))...)
		}
	}
	if slices.Contains(results, 0) {
		return nil, fmt.Errorf("no link rate up to %d kbps is sufficient, so something else limits this scenario",
			maxSearchKbps)
	}
	return results, nil
}

func (s *rateSearch) probeRates(ctx context.Context, rates []int) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.parallelism)
	for _, kbps := range slices.Compact(slices.Sorted(slices.Values(rates))) {
		group.Go(func() error {
			report, err := s.probe(ctx, kbps)
			if err == nil {
				// More capacity must not be allowed to hide a broken promise.
				err = report.Err()
			}
			if err != nil {
				return fmt.Errorf("simulate %d kbps: %w", kbps, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			s.reports[kbps] = &report
			s.onResult(kbps, &report)
			return nil
		})
	}
	return group.Wait()
}

// confirmRate probes rising rates from kbps on until one is sufficient, and then bisects the last step.
func confirmRate(kbps int, isSufficient func(kbps int) (bool, error)) error {
	failing, passing := 0, 0
	for attempt := 0; passing != 0 || attempt < maxConfirmAttempts; attempt++ {
		hasPassed, err := isSufficient(kbps)
		if err != nil {
			return err
		}
		if hasPassed {
			passing = kbps
		} else {
			failing = kbps
		}
		switch {
		case passing == 0:
			kbps = int(math.Ceil(float64(failing) * (1 + math.Ldexp(firstConfirmStep, attempt))))
		case failing == 0 || passing <= int(math.Ceil(float64(failing)*confirmResolution)):
			return nil
		default:
			kbps = (failing + passing) / 2
		}
	}
	return nil
}
