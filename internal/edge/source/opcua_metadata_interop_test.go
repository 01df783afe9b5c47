//go:build interop

package source

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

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
}

func TestUnannouncedChangeOfAStructureGivesNoWrongValue(t *testing.T) {
	options, server := StartAsyncua(t)
	fmt.Fprintln(server.Input, `[{"name": "Pair", "value": "AB", "status": 0}]`)
	r, _ := startSource(t, options, ",address,member\na,1,1,low,ns=1;s=Pair,A\nspeed,1,1,low,ns=1;s=Rotor,Speed")
	r.waitForValue(t, "a", "1")
	fmt.Fprintln(server.Input, `[{"name": "Pair", "value": "BA", "status": 0}]`)
	r.waitForRightValue(t, "a", "1")
	expect.Equal(t, "whether a has had the value of B", r.hasSample("a", "2"), false)
	expect.Equal(t, "whether another structure has had a fault", r.hasSample("speed", "sensor_fault"), false)
}

// waitForRightValue waits until the latest sample is text, 2 s or more from now.
func (r *Recorder) waitForRightValue(t *testing.T, name, text string) {
	laterMs := time.Now().UnixMilli() + 2000
	r.WaitUntil(t, "a right sample again", func() bool {
		latest := r.getLatest(name)
		return latest.timeMs > laterMs && latest.text == text
	})
}

// startLastingSource is startSource with a session that the next source with options.DataDirectory resumes.
func startLastingSource(t *testing.T, options Options, channels string) (*Recorder, func()) {
	s, r := newSource(t, options, channels)
	expect.NoError(t, s.loadAdaptations(options.DataDirectory))
	return r, runSource(t, s, r)
}

func TestValueThatWasQueuedBeforeAnUnseenChangeOfItsStructureIsAFault(t *testing.T) {
	const channels = ",address,member\na,1,1,low,ns=1;s=Pair,A"
	options, server := StartAsyncua(t)
	options.DataDirectory = t.TempDir()
	fmt.Fprintln(server.Input, `[{"name": "Pair", "value": "AB", "status": 0}]`)
	r, stop := startLastingSource(t, options, channels)
	r.waitForValue(t, "a", "1")
	stop()
	fmt.Fprintln(server.Input, `[{"name": "Pair", "value": "AB", "status": 0}]`)
	time.Sleep(300 * time.Millisecond)
	fmt.Fprintln(server.Input, `[{"name": "Pair", "value": "BA", "status": 0}]`)
	time.Sleep(300 * time.Millisecond)
	r, _ = startLastingSource(t, options, channels)
	r.waitForRightValue(t, "a", "1")
	expect.Equal(t, "whether a has had the value of B", r.hasSample("a", "2"), false)
}

func TestValueThatWasQueuedBeforeAnUnseenChangeOfItsUnitIsAFault(t *testing.T) {
	const channels = ",unit\na,1,1,low,kW"
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "a", "value": 1000, "unit": "watt"}`)
	options.DataDirectory = t.TempDir()
	r, stop := startLastingSource(t, options, channels)
	r.waitForValue(t, "a", "sensor_fault")
	stop()
	runCommand(`{"name": "a", "value": 2000}`)
	time.Sleep(300 * time.Millisecond)
	runCommand(`{"name": "a", "value": 2, "unit": "kilowatt", "isUnannounced": true}`)
	time.Sleep(300 * time.Millisecond)
	r, _ = startLastingSource(t, options, channels)
	r.waitForRightValue(t, "a", "2")
	expect.Equal(t, "whether a value in W is good", r.hasSample("a", "2000"), false)
}

func TestMonitoredValueWithAnUnannouncedUnitIsAFault(t *testing.T) {
	for _, delayMs := range []int{0, 150, 700} {
		t.Run(fmt.Sprint("delayMs=", delayMs), func(t *testing.T) {
			options, runCommand := startFaultyOPCUAServer(t,
				fmt.Sprintf(`{"name": "a", "value": 1, "unit": "kilowatt", "unitReadDelayMs": %d}`, delayMs))
			r, _ := startSource(t, options, ",unit\na,1,1,low,kW")
			r.waitForValue(t, "a", "1")
			runCommand(`{"name": "a", "value": 1000, "unit": "watt", "isUnannounced": true}`)
			r.waitForValue(t, "a", "sensor_fault")
			runCommand(`{"name": "a", "value": 2, "unit": "kilowatt"}`)
			r.waitForValue(t, "a", "2")
			expect.Equal(t, "whether a value in W is good", r.hasSample("a", "1000"), false)
		})
	}
}

func TestUnitThatTimesOutMakesOnlyItsOwnValuesFaults(t *testing.T) {
	const tagCount = 8
	commands, channels := []string{`{"name": "a", "value": 1, "unit": "kilowatt"}`}, ",unit\na,1,1,low,kW"
	for index := range tagCount {
		commands = append(commands, fmt.Sprintf(`{"name": "b%d", "value": 1, "unit": "kilowatt"}`, index))
		channels += fmt.Sprintf("\nb%d,1,1,low,kW", index)
	}
	options, runCommand := startFaultyOPCUAServer(t, commands...)
	r, _ := startSource(t, options, channels)
	r.waitForValue(t, "a", "1")
	commands = []string{
		`{"name": "a", "value": 1000, "unit": "watt", "isUnannounced": true, "unitReadDelayMs": 600000}`,
	}
	for index := range tagCount {
		commands = append(commands, fmt.Sprintf(`{"name": "b%d", "value": 2}`, index))
	}
	runCommand("[" + strings.Join(commands, ",") + "]")
	for index := range tagCount {
		r.waitForValue(t, fmt.Sprint("b", index), "2")
	}
	expect.Equal(t, "whether the others have waited for the timeout", r.hasSample("a", "sensor_fault"), false)
	r.waitForValue(t, "a", "sensor_fault")
	runCommand(`{"name": "a", "value": 2, "unit": "kilowatt", "isUnannounced": true, "unitReadDelayMs": 0}`)
	r.waitForValue(t, "a", "2")
	expect.Equal(t, "whether a value in W is good", r.hasSample("a", "1000"), false)
	for index := range tagCount {
		expect.Equal(t, "whether another tag has a fault", r.hasSample(fmt.Sprint("b", index), "sensor_fault"), false)
	}
}

func TestUnitThatTimesOutAtTheStartMakesOnlyItsOwnValuesFaults(t *testing.T) {
	options, _ := startFaultyOPCUAServer(t, `{"name": "a", "value": 1, "unit": "kilowatt"}`,
		`{"name": "b", "value": 2, "unit": "kilowatt", "unitReadDelayMs": 600000}`,
		`{"name": "c", "value": 3, "unit": "kilowatt"}`)
	r, _ := startSource(t, options, ",unit\na,1,1,low,kW\nb,1,1,low,kW\nc,1,1,low,kW")
	for name, expected := range map[string]string{"a": "1", "b": "sensor_fault", "c": "3"} {
		r.waitForValue(t, name, expected)
	}
}

func TestCheckThatAccompaniesAPublishRequestPassesNoValueOfAnotherUnit(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "a", "value": 1, "unit": "kilowatt"}`)
	relay := peertest.StartRelay(t, strings.TrimPrefix(options.Settings.URL, "opc.tcp://"))
	relay.Delay.Store(int64(200 * time.Millisecond))
	options.Settings.URL = "opc.tcp://" + relay.Address
	r, _ := startSource(t, options, ",unit\na,1,1,low,kW")
	r.waitForValue(t, "a", "1")
	for number := 2; number < 5; number++ {
		runCommand(`{"name": "a", "value": 1000, "unit": "watt", "isUnannounced": true}`)
		r.waitForValue(t, "a", "sensor_fault")
		runCommand(fmt.Sprintf(`{"name": "a", "value": %d, "unit": "kilowatt"}`, number))
		r.waitForValue(t, "a", fmt.Sprint(number))
	}
	expect.Equal(t, "whether a value in W is good", r.hasSample("a", "1000"), false)
}

func TestUnitThatTimesOutStopsNoOtherPolledTag(t *testing.T) {
	options, server := StartLimitedOPCUAServer(t, `{"hasNoSubscriptions": true}`)
	fmt.Fprintln(server.Input,
		`[{"name": "a", "value": 1, "unit": "kilowatt"}, {"name": "b", "value": 1, "unit": "kilowatt"}]`)
	r, _ := startSource(t, options, ",unit\na,1,1,low,kW\nb,1,1,low,kW")
	r.waitForValue(t, "a", "1")
	r.waitForValue(t, "b", "1")
	fmt.Fprintln(server.Input, `[{"name": "a", "value": 1000, "unit": "watt", "unitReadDelayMs": 600000},`,
		`{"name": "b", "value": 2}]`)
	r.waitForValue(t, "b", "2")
	r.waitForValue(t, "a", "sensor_fault")
	expect.Equal(t, "whether a value in W is good", r.hasSample("a", "1000"), false)
}
