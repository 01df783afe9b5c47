//go:build interop

package source

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func (r *Recorder) hasSample(name, text string) bool {
	return slices.ContainsFunc(r.getSamples(name), func(s sample) bool { return s.text == text })
}

func TestOPCUAUnitIsComparedByItsID(t *testing.T) {
	options, _ := startFaultyOPCUAServer(t, `{"name": "a", "value": 1, "unit": "kilowatt", "unitName": "Kilowatt"}`,
		`{"name": "b", "value": 1, "unit": "watt", "unitName": "Watt"}`)
	r, _ := startSource(t, options, ",unit\na,1,1,low,kW\nb,1,1,low,kW")
	r.waitForValue(t, "a", "1")
	r.waitForValue(t, "b", "sensor_fault")
}

func TestOPCUAValueIsGoodOnlyOnceItsUnitHasBeenRead(t *testing.T) {
	const format = `{"name": %q, "value": 1, "unit": %q, "unitStatus": %q}`
	options, runCommand := startFaultyOPCUAServer(t, fmt.Sprintf(format, "a", "kilowatt", "BadWaitingForInitialData"),
		fmt.Sprintf(format, "b", "watt", "BadWaitingForInitialData"),
		fmt.Sprintf(format, "plain", "watt", "BadWaitingForInitialData"),
		fmt.Sprintf(format, "unset", "kilowatt", "UncertainInitialValue"),
		fmt.Sprintf(format, "denied", "kilowatt", "BadUserAccessDenied"))
	r, _ := startSource(t, options,
		",unit\na,1,1,low,kW\nb,1,1,low,kW\nplain,1,1,low\ndenied,1,1,low,kW\nunset,1,1,low,kW")
	for name, expected := range map[string]string{"a": "sensor_fault", "plain": "1", "denied": "1", "unset": "1"} {
		r.waitForValue(t, name, expected)
	}
	runCommand(fmt.Sprintf(format, "b", "watt", "Good"))
	runCommand(fmt.Sprintf(format, "a", "kilowatt", "Good"))
	r.waitForValue(t, "a", "1")
	expect.Equal(t, "whether b has a good sample", r.hasSample("b", "1"), false)
}

func TestPolledValueWithAChangedUnitIsAFault(t *testing.T) {
	options, server := StartLimitedOPCUAServer(t, `{"hasNoSubscriptions": true}`)
	fmt.Fprintln(server.Input, `{"name": "a", "value": 1, "unit": "kilowatt"}`)
	r, _ := startSource(t, options, ",unit\na,1,1,low,kW")
	r.waitForValue(t, "a", "1")
	fmt.Fprintln(server.Input, `{"name": "a", "value": 1000, "unit": "watt"}`)
	r.waitForValue(t, "a", "sensor_fault")
	fmt.Fprintln(server.Input, `{"name": "a", "value": 2, "unit": "kilowatt"}`)
	r.waitForValue(t, "a", "2")
	expect.Equal(t, "whether a value in W is good", r.hasSample("a", "1000"), false)
}

func TestStructureIsDecodedWithItsChangedDefinition(t *testing.T) {
	options, server := StartAsyncua(t)
	writePair := func(order string, status int) {
		fmt.Fprintf(server.Input, `[{"name": "Pair", "value": %q, "status": %d}]`+"\n", order, status)
	}
	writePair("AB", 0)
	r, _ := startSource(t, options, ",address,member\na,1,1,low,ns=1;s=Pair,A")
	r.waitForValue(t, "a", "1")
	writePair("BA", 0x8000)
	laterMs := time.Now().UnixMilli() + 2000
	r.WaitUntil(t, "a later sample", func() bool { return r.getLatest("a").timeMs > laterMs })
	expect.Equal(t, "whether a has had the value of B", r.hasSample("a", "2"), false)

	writePair("AB", 0) // Only the periodic check can notice this change.
	laterMs = time.Now().UnixMilli() + 2000
	r.WaitUntil(t, "a right sample again", func() bool {
		latest := r.getLatest("a")
		return latest.timeMs > laterMs && latest.text == "1"
	})
}

func TestMonitoredValueWithAnUnannouncedUnitIsAFault(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "a", "value": 1, "unit": "kilowatt"}`)
	r, _ := startSource(t, options, ",unit\na,1,1,low,kW")
	r.waitForValue(t, "a", "1")
	runCommand(`{"name": "a", "value": 1000, "unit": "watt", "isUnannounced": true}`)
	r.waitForValue(t, "a", "sensor_fault")
	runCommand(`{"name": "a", "value": 2, "unit": "kilowatt"}`)
	r.waitForValue(t, "a", "2")
	expect.Equal(t, "whether a value in W is good", r.hasSample("a", "1000"), false)
}
