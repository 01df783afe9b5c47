package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// deviceLoad is the harness's cost of a device's connections, in readings per second.
const deviceLoad = 300

// Part is the Number-th of Count disjoint parts of a fleet, counted from 1. It is a flag's value, such as "2/6".
type Part struct{ Number, Count int }

// Set implements pflag.Value.
func (p *Part) Set(text string) error {
	_, err := fmt.Sscanf(text, "%d/%d", &p.Number, &p.Count)
	if err != nil || p.Number < 1 || p.Number > p.Count || p.String() != text {
		return fmt.Errorf("part %q is malformed; expected I/N with I from 1 to N", text)
	}
	return nil
}

func (p *Part) String() string {
	if p.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.Number, p.Count)
}

// Type implements pflag.Value.
func (*Part) Type() string { return "I/N" }

// keepPart closes the sites of other parts, drops their events, and divides the readers. Each site, from the highest
// load down, joins the part with the lowest load so far.
func (f *Fleet) keepPart(part Part) error {
	if part.Count > len(f.Sites) {
		return fmt.Errorf("%d sites cannot be divided into %d parts", len(f.Sites), part.Count)
	}
	siteLoads, partLoads := map[string]float64{}, make([]float64, part.Count)
	for _, site := range f.Sites {
		for index := range site.Workload.Devices {
			siteLoads[site.Name] += site.Workload.Devices[index].GetReadingRate() + deviceLoad
		}
	}
	isDropped := map[string]bool{}
	compareLoads := func(a, b Site) int { return cmp.Compare(siteLoads[b.Name], siteLoads[a.Name]) }
	var err error
	for _, site := range slices.SortedStableFunc(slices.Values(f.Sites), compareLoads) {
		index := slices.Index(partLoads, slices.Min(partLoads))
		if partLoads[index] += siteLoads[site.Name]; index != part.Number-1 {
			isDropped[site.Name], err = true, errors.Join(err, site.Workload.Close())
		}
	}
	f.Sites = slices.DeleteFunc(f.Sites, func(site Site) bool { return isDropped[site.Name] })
	f.Scenario.Events = slices.DeleteFunc(f.Scenario.Events, func(event Event) bool { return isDropped[event.Site] })
	readers := &f.Scenario.Readers
	readers.Subscribers = int(math.Ceil(float64(readers.Subscribers) / float64(part.Count)))
	readers.PointReadsPerS /= float64(part.Count)
	return err
}
