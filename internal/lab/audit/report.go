//go:build linux

package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
)

const (
	// excusedMarker starts the part of a violation's kind that says why the manual allows it.
	excusedMarker = "(excused"
	// maxExampleCount applies to each kind of violation on each device.
	maxExampleCount = 3
)

// report counts the checks by promise, and the violations by promise, kind and device profile.
type report struct {
	output io.Writer

	mutex                                       sync.Mutex
	checkCounts, violationCounts, exampleCounts map[string]int
	deferredChecks                              []func()
}

func newReport() *report {
	return &report{
		output: os.Stdout, checkCounts: map[string]int{}, violationCounts: map[string]int{},
		exampleCounts: map[string]int{},
	}
}

// check counts one check of a promise, reports a violation unless isKept, and returns isKept. d can be nil.
// journal/measurements/audit-promises.md lists the promises by their IDs.
func check(promise, kind string, d *deviceRecord, isKept bool, format string, arguments ...any) bool {
	results.mutex.Lock()
	defer results.mutex.Unlock()
	if results.checkCounts[promise]++; isKept {
		return true
	}
	key, name := promise+" "+kind, ""
	if d != nil {
		key, name = key+" ["+d.name+"]", formatDeviceName(d.id)
	}
	results.violationCounts[key]++
	if results.exampleCounts[key+name]++; results.exampleCounts[key+name] <= maxExampleCount {
		fmt.Fprintf(results.output, "example %s %s: %.900s\n", key, name, fmt.Sprintf(format, arguments...))
	}
	return false
}

func reportViolation(promise, kind string, d *deviceRecord, format string, arguments ...any) {
	check(promise, kind, d, false, format, arguments...)
}

// deferCheck runs action once the ledgers and the final history are complete.
func deferCheck(action func()) {
	results.mutex.Lock()
	defer results.mutex.Unlock()
	results.deferredChecks = append(results.deferredChecks, action)
}

func (r *report) runDeferredChecks() {
	runInParallel(r.deferredChecks, func(action func()) { action() })
	r.deferredChecks = nil
}

// printSummary returns the number of kinds of violation that are not excused.
func (r *report) printSummary() (kindCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, promise := range slices.Sorted(maps.Keys(r.checkCounts)) {
		fmt.Fprintf(r.output, "checked %s: %d\n", promise, r.checkCounts[promise])
	}
	for _, key := range slices.Sorted(maps.Keys(r.violationCounts)) {
		verdict := "EXCUSED"
		if !strings.Contains(key, excusedMarker) {
			verdict = "VIOLATION"
			kindCount++
		}
		fmt.Fprintf(r.output, "%s %s: %d\n", verdict, key, r.violationCounts[key])
	}
	fmt.Fprintf(r.output, "%d kinds of violation\n", kindCount)
	return kindCount
}

func exitWithReport() { os.Exit(min(results.printSummary(), 1)) }

var openFaultLog = sync.OnceValue(func() *os.File { return requireValue(os.Create("faults.log")) })

func logFault(format string, arguments ...any) {
	fmt.Fprintln(openFaultLog(), timestamp(getNowMs()), fmt.Sprintf(format, arguments...))
}
