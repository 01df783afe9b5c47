package check

import (
	"maps"
	"reflect"
	"slices"
)

// CombineReports returns the findings of the checkers of several sites, which have the same StartMs, as one report.
// Call Report on each of them first.
func CombineReports(checkersBySite map[string]*Checker) Report {
	var report Report
	checkers := map[string]*Checker{}
	for _, site := range slices.Sorted(maps.Keys(checkersBySite)) {
		c := checkersBySite[site]
		checkers[site+"/"] = c
		for _, example := range c.examples[:min(len(c.examples), maxFleetExampleCount-len(report.Examples))] {
			report.Examples = append(report.Examples, site+": "+example)
		}
		for index := range c.timeline {
			if index == len(report.Timeline) {
				report.Timeline = append(report.Timeline, LagSample{TimeMs: c.timeline[index].TimeMs})
			}
			report.Timeline[index].add(&c.timeline[index])
		}
	}
	report.summarize(checkers)
	return report
}

const maxFleetExampleCount = 50

// addFields adds each field of added to that of total. All fields of Counts must be integers.
func addFields[Counts any](total, added *Counts) {
	totals, addends := reflect.ValueOf(total).Elem(), reflect.ValueOf(added).Elem()
	for index := range totals.NumField() {
		totals.Field(index).SetInt(totals.Field(index).Int() + addends.Field(index).Int())
	}
}
