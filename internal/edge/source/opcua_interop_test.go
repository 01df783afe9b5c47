//go:build interop

package source

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// startOPCUACommandServer runs testdata/opcua_server.js with at most 50 monitored items in a call.
func startOPCUACommandServer(t *testing.T) (Options, *peertest.Server) {
	return StartLimitedOPCUAServer(t, "{}")
}

// StartLimitedOPCUAServer takes the Limits of testdata/opcua_server.js.
func StartLimitedOPCUAServer(t *testing.T, limits string) (Options, *peertest.Server) {
	t.Parallel()
	port := peertest.ReservePort(t)
	server := peertest.StartServer(t, port, "node", "testdata/opcua_server.js", port, t.TempDir(), limits)
	return Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1:" + port, Security: config.SecurityNone}}, server
}

func startFaultyOPCUAServer(t *testing.T, commands ...string) (Options, func(command string)) {
	options, server := startOPCUACommandServer(t)
	runCommand := func(command string) { fmt.Fprintln(server.Input, command) }
	runCommand(strings.Join(commands, "\n"))
	return options, runCommand
}

func TestOPCUAKeepsToTheItemLimitInOneSession(t *testing.T) {
	var commands []string
	var channels string
	for index := range 120 {
		commands = append(commands, fmt.Sprintf(`{"name": "c%d", "value": %[1]d.5}`, index))
		channels += fmt.Sprintf("\nc%d,0,0,low", index)
	}
	options, _ := startFaultyOPCUAServer(t, commands...)
	r, _ := startSource(t, options, channels)
	for index := range 120 {
		r.waitForValue(t, fmt.Sprint("c", index), fmt.Sprint(index, ".5"))
	}
	expect.Equal(t, "the number of sessions", strings.Count(r.GetLog(), "connected to the source"), 1)
}

func TestOPCUAValueIsStoredWhenTheServerExposedItWhateverTheSourceClockShows(t *testing.T) {
	options, _ := startFaultyOPCUAServer(t,
		`{"name": "behind", "clockErrorMs": -30000}`, `{"name": "ahead", "clockErrorMs": 30000}`)
	defaultRecorder, _ := startSource(t, options, ",type\nahead,0,0,low,float")
	options.Settings.Timestamps = config.TimestampsServer
	r, _ := startSource(t, options, ",type\nbehind,0,0,low,float\nahead,0,0,low,float")
	for _, test := range []struct {
		r    *Recorder
		name string
	}{{r, "behind"}, {r, "ahead"}, {defaultRecorder, "ahead"}} {
		r, name := test.r, test.name
		r.WaitUntil(t, "30 samples", func() bool { return len(r.getSamples(name)) > 30 })
		for _, s := range r.getSamples(name) {
			// The value is the time at which the server got it. The clock offset is rounded down.
			if exposedMs, _ := strconv.ParseFloat(s.text, 64); s.timeMs < int64(exposedMs)-3 {
				t.Errorf("%s has a sample at %d of a value that the server exposed from %.0f on", name, s.timeMs,
					exposedMs)
			}
		}
		expect.Must(strconv.ParseFloat(r.getLatest(name).text, 64))
	}
	r.waitForLog(t, "source.timestamps", 1)

	options.Settings.Timestamps = config.TimestampsSource
	r, _ = startSource(t, options, ",type\nbehind,0,0,low,float")
	r.WaitUntil(t, "3 samples", func() bool { return len(r.getSamples("behind")) > 3 })
	latest := r.getLatest("behind")
	expect.Equal(t, "the value", latest.text, fmt.Sprint(float64(latest.timeMs+30_000)))
}

func TestOPCUATagThatIsFasterThanTheIntervalIsSampledAtIt(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "a", "value": 0}`)
	options.Settings.Interval = 500 * time.Millisecond
	r, _ := startSource(t, options, "\na,0,0,low")
	value := 0
	r.WaitUntil(t, "3 changes in 800 ms or more", func() bool {
		value++
		runCommand(fmt.Sprintf(`{"name": "a", "value": %d}`, value))
		samples := slices.CompactFunc(r.getSamples("a"), func(a, b sample) bool { return a.text == b.text })
		return len(samples) > rateSampleCount && samples[len(samples)-1].timeMs-samples[len(samples)-3].timeMs >= 800
	})
}

func TestOPCUASuspendedServerConfirmsNothing(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "a", "value": 1}`)
	r, _ := startSource(t, options, "\na,1,1,low")
	r.waitForValue(t, "a", "1")
	runCommand(`{"state": "Suspended"}`)
	r.waitForLog(t, "ServerStateSuspended", 1)
	sampleCount := len(r.getSamples("a"))
	time.Sleep(time.Second)
	resumeMs := time.Now().UnixMilli()
	runCommand(`{"state": "Running"}`)
	r.WaitUntil(t, "a sample after the suspension", func() bool { return len(r.getSamples("a")) > sampleCount })
	if first := r.getSamples("a")[sampleCount]; first.timeMs < resumeMs {
		t.Errorf("the sample %v lies in the suspension, which ended at %d", first, resumeMs)
	}
}

func TestOPCUAValueThatAReadContradictsIsNotHeld(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "a", "value": 1}`, `{"name": "b", "value": 1}`)
	r, _ := startSource(t, options, "\na,0.1,1,high\nb,0.1,1,high")
	r.WaitUntil(t, "held samples", func() bool { return len(r.getSamples("a")) > 10 && r.getLatest("a").text == "1" })
	r.waitForValue(t, "b", "1")
	runCommand(`[{"name": "a", "value": 2, "isUnreported": true}, {"name": "b", "value": 2}]`)
	r.waitForValue(t, "b", "2")
	changedMs := r.getLatest("b").timeMs
	r.WaitUntil(t, "2 s of held samples", func() bool { return r.getLatest("b").timeMs > changedMs+2000 })
	if latest := r.getLatest("a"); latest.timeMs > changedMs {
		t.Errorf("the sample %v follows the change at %d", latest, changedMs)
	}
}

func TestOPCUARevisedSamplingIntervalKeepsAConstantFresh(t *testing.T) {
	options, _ := startFaultyOPCUAServer(t, `{"name": "a", "value": 1, "minSamplingMs": 5000}`)
	r, _ := startSource(t, options, "\na,1,1,high")
	r.WaitUntil(t, "a confirmation", func() bool { return len(r.getSamples("a")) > 1 && r.getLatest("a").text == "1" })
	channel := r.getChannel(0)
	r.WaitUntil(t, "a fresh confirmation", func() bool {
		age := time.Since(time.UnixMilli(r.getLatest("a").timeMs))
		return age > 5*time.Second && age < channel.StaleAfter(schema.DefaultLagLimits())
	})
}

func TestOPCUARecoversALateNamespaceAndARecreatedNode(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "a", "value": 1}`)
	r, _ := startSource(t, options, ",address\na,1,1,low\nlate,1,1,low,nsu=urn:plc;s=late")
	r.waitForValue(t, "a", "1")
	r.waitForValue(t, "late", "no_data")
	runCommand(`{"name": "a", "delete": true}`)
	r.waitForValue(t, "a", "no_data")
	runCommand(`{"name": "a", "value": 2}`)
	runCommand(`{"name": "late", "namespace": "urn:plc", "value": 3}`)
	r.waitForValue(t, "a", "2")
	r.waitForValue(t, "late", "3")
}

func TestOPCUAValueWithAnotherUnitIsAFault(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t,
		`{"name": "a", "value": 1, "unit": "kilowatt"}`, `{"name": "b", "value": 1, "unit": "watt"}`)
	r, _ := startSource(t, options, ",unit\na,1,1,low,kW\nb,1,1,low,kW")
	r.waitForValue(t, "a", "1")
	r.waitForValue(t, "b", "sensor_fault")
	runCommand(`{"name": "a", "value": 2, "unit": "watt"}`)
	r.waitForValue(t, "a", "sensor_fault")
	runCommand(`{"name": "a", "value": 3, "unit": "kilowatt"}`)
	r.waitForValue(t, "a", "3")
}

func TestScaledOPCUAValueWithAChangedUnitIsAFault(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "a", "value": 1000, "unit": "watt"}`)
	r, _ := startSource(t, options, ",unit,scale\na,1,1,low,kW,0.001")
	r.waitForValue(t, "a", "1")
	runCommand(`{"name": "a", "value": 2, "unit": "kilowatt"}`)
	r.waitForValue(t, "a", "sensor_fault")
	runCommand(`{"name": "a", "value": 3000, "unit": "watt"}`)
	r.waitForValue(t, "a", "3")
}

func TestOPCUASlowReadDelaysNoOtherValue(t *testing.T) {
	options, _ := startFaultyOPCUAServer(t,
		`{"name": "a", "value": 1}`, `{"name": "slow", "value": 1, "readDelayMs": 4000}`)
	r, _ := startSource(t, options, "\na,0.1,1,high\nslow,0.1,1,low")
	r.waitForValue(t, "slow", "1")
	delayedMs := time.Now().UnixMilli() + 1000 // The Reads include the slow node from then on.
	r.WaitUntil(t, "a held sample that is younger than the slow Read", func() bool {
		latest := r.getLatest("a")
		return latest.text == "1" && latest.timeMs > max(delayedMs, time.Now().UnixMilli()-3000)
	})
}

func TestOPCUAUnitsAreCheckedWithinTheServersLimit(t *testing.T) {
	commands, channels := []string(nil), ",unit"
	for index := range 30 {
		commands = append(commands, fmt.Sprintf(`{"name": "c%d", "value": 1, "unit": "watt"}`, index))
		channels += fmt.Sprintf("\nc%d,1,1,low,kW", index)
	}
	options, _ := startFaultyOPCUAServer(t, commands...)
	r, _ := startSource(t, options, channels)
	for index := range 30 {
		r.waitForValue(t, fmt.Sprint("c", index), "sensor_fault")
	}
}

func TestElementsOfAnArrayAreChannels(t *testing.T) {
	options, runCommand := startFaultyOPCUAServer(t, `{"name": "Pitch", "value": [1.5, 2.5]}`,
		`{"name": "State", "type": "LocalizedText", "value": {"text": "Running"}}`)
	r, _ := startSource(t, options, `,address,member,states
		first,0.1,1,low,ns=1;s=Pitch,[0]
		second,0.1,1,low,ns=1;s=Pitch,[1]
		third,0.1,1,low,ns=1;s=Pitch,[2]
		whole,0.1,1,low,ns=1;s=Pitch
		State,0,0,low,,,Running=4
		server,0,0,low,i=2256,State`)
	for name, expected := range map[string]string{
		"first": "1.5", "second": "2.5", "third": "no_data", "whole": "sensor_fault", "State": "4", "server": "0",
	} {
		r.waitForValue(t, name, expected)
	}
	for value := range 8 {
		runCommand(fmt.Sprintf(`{"name": "Pitch", "value": [%d, 2.5, 3.5]}`, value))
		r.waitForValue(t, "first", fmt.Sprint(value))
	}
	r.waitForValue(t, "third", "3.5")
	laterMs := time.Now().UnixMilli() + 1000
	r.WaitUntil(t, "a held sample of the constant element", func() bool {
		return r.getLatest("second").timeMs > laterMs
	})
}

func TestMembersOfAServersOwnStructureAreChannels(t *testing.T) {
	options, _ := StartAsyncua(t)
	members, list := map[string]string{
		"State": "2", "Blades[0].Pitch": "1.5", "Blades[1].Pitch": "2.5", "Blades[1].IsHeated": "1", "Ice": "no_data",
		"Speed": "12.25", "Name": "sensor_fault",
	}, ",address,member"
	for member := range members {
		list += fmt.Sprintf("\n%s,0.1,1,low,ns=1;s=Rotor,%[1]s", member)
	}
	r, _ := startSource(t, options, list)
	for member, expected := range members {
		r.waitForValue(t, member, expected)
	}
}

func TestOPCUAReadsKeepToTheMessageSize(t *testing.T) {
	options, server := StartLimitedOPCUAServer(t, `{"transport":
		{"receiveBufferSize": 8192, "sendBufferSize": 16384, "maxMessageSize": 16384, "maxChunkCount": 2}}`)
	list, prefix := ",address", strings.Repeat("Application.", 10)
	for index := range 300 {
		fmt.Fprintf(server.Input, `{"name": "%s%d", "value": 1}`+"\n", prefix, index)
		list += fmt.Sprintf("\nc%d,1,1,low,ns=1;s=%s%[1]d", index, prefix)
	}
	r, _ := startSource(t, options, list)
	r.waitForValue(t, "c299", "1")
	laterMs := time.Now().UnixMilli() + 1000
	r.WaitUntil(t, "a held sample", func() bool { return r.getLatest("c299").timeMs > laterMs })
	expect.Equal(t, "the number of connections", strings.Count(r.GetLog(), "connected to the source"), 1)
}

func TestServerThatGrantsNoSubscriptionIsPolled(t *testing.T) {
	options, server := StartLimitedOPCUAServer(t, `{"hasNoSubscriptions": true}`)
	r, _ := startSource(t, options, "\na,1,1,low")
	r.waitForValue(t, "a", "no_data")
	for value := range 3 {
		fmt.Fprintf(server.Input, `{"name": "a", "value": %d}`+"\n", value)
		r.waitForValue(t, "a", fmt.Sprint(value))
	}
	laterMs := time.Now().UnixMilli() + 1000
	r.WaitUntil(t, "a held sample", func() bool { return r.getLatest("a").timeMs > laterMs })
	r.waitForLog(t, "these nodes are polled", 1)
}
