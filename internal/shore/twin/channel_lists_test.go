package twin

import (
	"fmt"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSamplesKeepTheirUnitsThrough300ChannelLists(t *testing.T) {
	const listCount = 300
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	for index := range listCount {
		channels := newTestChannels()
		channels[0].Unit = fmt.Sprint("unit", index)
		device = device.restart(t, channels)
		expect.Equal(t, "status", f.register(device).Status, protocol.Accepted)
		f.runLive(device.startSegment(schema.High, false), tickMs)
	}
	f.restoreSnapshot(f.takeSnapshot())
	query := history.Query{Device: "a", Channels: []string{"speed"}, FromMs: startMs, ToMs: f.nowMs}
	series := expect.Must(f.site.ReadWindows(t.Context(), query, calendar.Grid{Length: history.RollupLength}))
	expect.Equal(t, "series count", len(series), listCount)
	for index := range series {
		expect.Equal(t, "unit", series[index].Definition.Unit, fmt.Sprint("unit", index))
	}
}

func TestChannelListsAreLimitedByTheirTotalSize(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	state, large := f.site.deviceByName["a"], &schema.Schema{Channels: make([]schema.Channel, 4096)}
	state.schemas = append(state.schemas, slices.Repeat([]*schema.Schema{large}, 256)...)
	expect.Equal(t, "status of a new list", f.register(device.restart(t, newTestChannels()[:1])).Status,
		protocol.Refused)
	expect.Equal(t, "status of a known list", f.register(device.restart(t, newTestChannels())).Status,
		protocol.Accepted)
}

func TestLiveCodeOutlastsOnlyAnEditThatKeepsItsStates(t *testing.T) {
	for name, test := range map[string]struct {
		states            string
		isRemovedInterim  bool
		capabilities      capability.Set
		expectedIsPresent bool
	}{
		"renumbered":               {"Stopped=0;Idle=1;Running=2", false, capability.RoughLosses, false},
		"renumbered while removed": {"Stopped=0;Idle=1;Running=2", true, capability.RoughLosses, false},
		"appended":                 {"Running=1;Stopped=0;Idle=2", false, capability.RoughLosses, true},
		"appended while removed":   {"Running=1;Stopped=0;Idle=2", true, capability.RoughLosses, true},
		"beside a twin of 0.5.0":   {"Stopped=0;Idle=1;Running=2", false, 0, true},
	} {
		f := newFixture(t, Options{})
		f.applyInput(Input{Capabilities: test.capabilities})
		device := f.addDevice("a")
		register := func(states string, channelCount int) {
			channels := newTestChannels()
			channels[3].States = states
			device = device.restart(t, channels[:channelCount])
			expect.Equal(t, "status", f.register(device).Status, protocol.Accepted)
		}
		register("Stopped=0;Running=1", 4)
		f.runLive(device.startSegment(schema.High, false), tickMs)
		if test.isRemovedInterim {
			register("", 3)
		}
		register(test.states, 4)
		expect.Equal(t, name, f.getValue("a", "counter").Quality.IsGood(), test.expectedIsPresent)
	}
}

func TestResultEndsWithAnEditOfItsExpression(t *testing.T) {
	for capabilities, expectedIsPresent := range map[capability.Set]bool{capability.RoughLosses: false, 0: true} {
		f := newFixture(t, Options{})
		f.applyInput(Input{Capabilities: capabilities})
		device := f.addDevice("a")
		register := func(expression string) {
			channels := newTestChannels()
			channels[2].Expression = expression
			device = device.restart(t, channels)
			expect.Equal(t, "status", f.register(device).Status, protocol.Accepted)
		}
		register("speed > 90")
		f.runLive(device.startSegment(schema.High, false), tickMs)
		register("speed > 70")
		expect.Equal(t, "the result is present", f.getValue("a", "power").Quality.IsGood(), expectedIsPresent)
		expect.Equal(t, "its input is present", f.getValue("a", "speed").Quality.IsGood(), true)
	}
}
