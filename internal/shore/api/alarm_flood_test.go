package api_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const otherSite = "north"

// floodFleet has two sites on different nodes. Each has the devices a and b, and the rules warm and trip on their
// channel x. No value turns stale.
type floodFleet struct {
	*apitest.Cluster
	t       *testing.T
	twins   *client.Client
	devices map[string]*apitest.Device
}

func newFloodFleet(t *testing.T) *floodFleet {
	c := apitest.NewFleet(t, 2, map[string][]int{site: {0}, otherSite: {1}})
	f := &floodFleet{c, t, c.NewClient(apitest.ControlToken), map[string]*apitest.Device{}}
	for _, siteName := range []string{site, otherSite} {
		for _, name := range []string{"a", "b"} {
			f.devices[siteName+"/"+name] = c.AddDevice(siteName, name, schema.Channel{Name: "x", Interval: time.Hour})
			f.write(siteName+"/"+name, 0)
		}
		expect.Must(f.twins.SetAlarmRules(t.Context(), "",
			&apiv1.AlarmRule{Name: "warm", Condition: siteName + "/*/x > 1", Severity: apiv1.Severity_SEVERITY_LOW},
			&apiv1.AlarmRule{Name: "trip", Condition: siteName + "/*/x > 5",
				Severity: apiv1.Severity_SEVERITY_CRITICAL}))
	}
	return f
}

func (f *floodFleet) write(device string, values ...float64) {
	for _, value := range values {
		f.devices[device].Write(apitest.Readings{"x": value})
	}
}

func (f *floodFleet) listAlarms(request *apiv1.ListAlarmsRequest) []*apiv1.Alarm {
	return expect.Must(f.twins.ListAlarms(f.t.Context(), request)).Alarms
}

func describeAlarmStates(alarms []*apiv1.Alarm) (lines []string) {
	for _, a := range alarms {
		lines = append(lines, fmt.Sprint(a.Rule, " ", a.Stream, " ", a.State.String()[len("ALARM_STATE_"):]))
	}
	return lines
}

func newServiceRequest(stream, comment string) *apiv1.UpdateAlarmsRequest {
	return &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_REMOVE_FROM_SERVICE, Streams: []string{stream}, Comment: comment,
		Duration: durationpb.New(time.Minute),
	}
}

func TestActionOnListedAlarmsCoversNoLaterRaise(t *testing.T) {
	for action, state := range map[apiv1.AlarmAction]string{
		apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE: "ACKNOWLEDGED", apiv1.AlarmAction_ALARM_ACTION_SHELVE: "SHELVED",
	} {
		f := newFloodFleet(t)
		for _, device := range []string{"fenmark/a", "north/a", "north/b"} {
			f.write(device, 2)
		}
		seen := f.listAlarms(&apiv1.ListAlarmsRequest{})
		f.write("north/a", 0, 2)
		f.write("fenmark/a", 6)
		response := expect.Must(f.twins.UpdateListedAlarms(t.Context(),
			&apiv1.UpdateAlarmsRequest{Action: action, Duration: durationpb.New(time.Hour)}, seen))
		expect.Equal(t, "changed and remaining", []uint32{response.AlarmCount, response.UnacknowledgedCount},
			[]uint32{2, 1})
		expect.Equal(t, "alarms", describeAlarmStates(f.listAlarms(&apiv1.ListAlarmsRequest{TotalLimit: 10})), []string{
			"trip fenmark/a/x UNACKNOWLEDGED", "warm north/a/x UNACKNOWLEDGED", "warm north/b/x " + state,
			"warm fenmark/a/x " + state,
		})
		expect.Equal(t, "the most urgent", len(f.listAlarms(&apiv1.ListAlarmsRequest{TotalLimit: 1})), 1)
	}
}

func TestUpdateAlarmsRefusesWrongSelections(t *testing.T) {
	f := newFloodFleet(t)
	newSeenRequest := func(streams ...string) *apiv1.UpdateAlarmsRequest {
		request := &apiv1.UpdateAlarmsRequest{Action: apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE}
		for _, stream := range streams {
			request.Alarms = append(request.Alarms, &apiv1.SeenAlarm{Rule: "warm", Stream: stream})
		}
		return request
	}
	withStreams, endless := newSeenRequest("fenmark/a/x"), newServiceRequest("fenmark/a/*", "repair")
	withStreams.Streams, endless.Duration = []string{"fenmark/*/*"}, nil
	for request, text := range map[*apiv1.UpdateAlarmsRequest]string{
		newSeenRequest("fenmark/a/x", "north/a/x"): "one site for all",
		newSeenRequest("fenmark/a*/x"):             "expected that of an Alarm",
		withStreams:                                "must be empty",
		newServiceRequest("fenmark/a/x", "repair"): "must select whole devices",
		newServiceRequest("fenmark/a/*", " "):      "comment is empty",
		endless:                                    "must be from 1s",
	} {
		_, err := f.twins.UpdateAlarms(t.Context(), request)
		apitest.ExpectError(t, err, connect.CodeInvalidArgument, text)
	}
	_, err := f.twins.UpdateAlarms(t.Context(), newServiceRequest("fenmark/misspelled/*", "repair"))
	apitest.ExpectError(t, err, connect.CodeNotFound, "misspelled")
	ctx, stub := f.Nodes[0].NewStub(apitest.ScopedToken)
	_, err = stub.UpdateAlarms(ctx, newSeenRequest("north/a/x"))
	apitest.ExpectError(t, err, connect.CodePermissionDenied, "north")
}

func TestOutOfServiceShowsInListsAndOverviews(t *testing.T) {
	f := newFloodFleet(t)
	f.write("north/a", 6)
	expect.Equal(t, "devices", expect.Must(f.twins.UpdateAlarms(t.Context(), newServiceRequest("north/a/*", "blade"))),
		1)
	listed := expect.Must(f.twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{}))
	expect.Equal(t, "alarms", describeAlarmStates(listed.Alarms),
		[]string{"trip north/a/x OUT_OF_SERVICE", "warm north/a/x OUT_OF_SERVICE"})
	entry := listed.OutOfService[0]
	expect.Equal(t, "entry", fmt.Sprint(entry.Site, entry.Device, entry.Comment,
		entry.Until.AsTime().Sub(entry.Since.AsTime())),
		"northablade1m0s")
	device := expect.Must(f.twins.GetOverview(t.Context(), otherSite))[0]
	expect.Equal(t, "overview", fmt.Sprint(device.OutOfService.GetComment(), device.AlarmCounts.GetSilencedCount()),
		"blade2")
	_, metrics := sendRequest(t, "GET", f.Nodes[1].URL+"/metrics", "", "Authorization", "Bearer "+apitest.ReadToken)
	expect.Equal(t, "metric", strings.Contains(metrics, `twinsync_device_out_of_service{device="a",site="north"} 1`),
		true)
	f.Advance(time.Minute)
	device = expect.Must(f.twins.GetOverview(t.Context(), otherSite))[0]
	expect.Equal(t, "afterwards", fmt.Sprint(device.OutOfService == nil,
		device.AlarmCounts.GetCriticalUnacknowledgedCount()),
		"true 1")
}

func TestSummaryCountsAShiftAndJoinsTheEventsOfACommand(t *testing.T) {
	f := newFloodFleet(t)
	f.Advance(time.Second)
	from := timestamppb.New(time.UnixMilli(f.NowMs()))
	// The last raises are summarized as chatter.
	for range 15 {
		f.write("north/b", 2, 0)
	}
	f.write("fenmark/a", 6)
	f.write("fenmark/b", 2)
	expect.Must(f.twins.UpdateAlarms(t.Context(), newAcknowledgement("fenmark/*/*", 0, "Gust")))
	f.Advance(time.Second)
	expect.Must(f.twins.UpdateAlarms(t.Context(), newServiceRequest("fenmark/a/*", "blade")))
	f.Advance(time.Second)
	f.Advance(2 * time.Minute)
	summarize := func(filter *apiv1.AlarmEventFilter) (counts, entries []string,
		response *apiv1.SummarizeAlarmEventsResponse) {
		response = expect.Must(f.twins.SummarizeAlarmEvents(t.Context(),
			&apiv1.SummarizeAlarmEventsRequest{From: from, Filter: filter, EntryLimit: 2}))
		for _, c := range response.Counts {
			counts = append(counts, fmt.Sprint(c.Count, " ", c.Kind.String()[len("ALARM_EVENT_KIND_"):], " ",
				c.Severity))
		}
		for _, e := range response.Entries {
			entries = append(entries, fmt.Sprint(e.Event.Comment, " ", e.EventCount, " ", e.DeviceCount, " ",
				e.Severity))
		}
		return counts, entries, response
	}
	counts, _, response := summarize(nil)
	expect.Equal(t, "raises", counts[:2], []string{"1 RAISED SEVERITY_CRITICAL", "17 RAISED SEVERITY_LOW"})
	first := response.FrequentAlarms[0]
	expect.Equal(t, "the most frequent", fmt.Sprint(first.Stream, " ", first.RaiseCount), "north/b/x 15")
	expect.Equal(t, "entries are limited", len(response.Entries) == 2 && response.EntryCount > 20, true)

	counts, entries, _ := summarize(&apiv1.AlarmEventFilter{CommandsOnly: true})
	expect.Equal(t, "commands", counts, []string{
		"1 ACKNOWLEDGED SEVERITY_CRITICAL", "2 ACKNOWLEDGED SEVERITY_LOW", "1 REMOVED_FROM_SERVICE SEVERITY_HIGH",
	})
	expect.Equal(t, "entries", entries, []string{"blade 3 1 SEVERITY_CRITICAL", "Gust 3 2 SEVERITY_CRITICAL"})

	var streams []string
	expect.NoError(t, f.twins.ReadAlarmEvents(t.Context(), &apiv1.ListAlarmEventsRequest{
		Streams: []string{"fenmark/*/*"}, PageSize: 1, Filter: &apiv1.AlarmEventFilter{
			WordPatterns: []string{"gust"}, Severities: []apiv1.Severity{apiv1.Severity_SEVERITY_LOW},
		},
	}, func(events []*apiv1.AlarmEvent) error {
		for _, event := range events {
			streams = append(streams, event.Alarm.Stream)
		}
		return nil
	}))
	expect.Equal(t, "filtered events", streams, []string{"fenmark/a/x", "fenmark/b/x"})
}

func TestSummaryHasOneEntryForAnOutageAndForTheEndOfAService(t *testing.T) {
	c := apitest.New(t)
	twins, channels, readings := c.NewClient(apitest.ControlToken), []schema.Channel{}, apitest.Readings{}
	for index := range 30 {
		name := fmt.Sprint("x", index)
		channels, readings[name] = append(channels, schema.Channel{Name: name, Interval: time.Hour}), 2.0
	}
	device := c.AddDevice(site, "a", channels...)
	expect.Must(twins.SetAlarmRules(t.Context(), "", &apiv1.AlarmRule{Name: "warm", Condition: site + "/a/* > 1"}))
	device.Write(readings)
	expect.Must(twins.UpdateAlarms(t.Context(), newServiceRequest(site+"/a/*", "blade")))
	c.RunIdle(2 * time.Minute)
	for _, channel := range channels {
		readings[channel.Name] = math.NaN()
	}
	device.Write(readings)
	c.RunIdle(30 * time.Second)
	for _, kind := range []apiv1.AlarmEventKind{
		apiv1.AlarmEventKind_ALARM_EVENT_KIND_RETURNED_TO_SERVICE, apiv1.AlarmEventKind_ALARM_EVENT_KIND_UNDETERMINED,
	} {
		entries := expect.Must(twins.SummarizeAlarmEvents(t.Context(), &apiv1.SummarizeAlarmEventsRequest{
			Filter: &apiv1.AlarmEventFilter{Kinds: []apiv1.AlarmEventKind{kind}, WordPatterns: []string{"warm"}},
		})).Entries
		expect.Equal(t, fmt.Sprint("entries of ", kind, ", and the first one's events and keys"),
			[]int{len(entries), int(entries[0].EventCount), len(entries[0].Alarms)}, []int{1, 30, 10})
	}
}

func TestSummaryKeepsTheOrderOfOneAlarmsEvents(t *testing.T) {
	f := newFloodFleet(t)
	f.Advance(time.Minute)
	request := &apiv1.SummarizeAlarmEventsRequest{
		From:   timestamppb.New(time.UnixMilli(f.NowMs())),
		Filter: &apiv1.AlarmEventFilter{WordPatterns: []string{"warm"}},
	}
	for _, value := range []float64{math.NaN(), 0, math.NaN()} {
		f.write("fenmark/a", value)
		f.RunIdle(3 * time.Second)
	}
	var kinds []string
	for _, entry := range expect.Must(f.twins.SummarizeAlarmEvents(t.Context(), request)).Entries {
		kinds = append(kinds, entry.Event.Kind.String()[len("ALARM_EVENT_KIND_"):])
	}
	expect.Equal(t, "kinds", kinds, []string{"UNDETERMINED", "DETERMINED", "UNDETERMINED"})
}

func TestFleetOverviewSumsOnlyCurrentPower(t *testing.T) {
	c := apitest.New(t)
	c.CommitConfig(site, twin.SiteConfig{Devices: apitest.ListPlannedDevices("stale", "kilo", "mega", "other",
		"absent")})
	write := func(device, channel, unit string, value float64) {
		c.AddDevice(site, device, schema.Channel{Name: channel, Unit: unit, Priority: schema.High}).
			Write(apitest.Readings{channel: value})
	}
	write("stale", "active_power", "kW", 9)
	c.Advance(time.Minute)
	write("kilo", "active_power", "kW", 500)
	write("mega", "P", "MW", 2)
	write("other", "active_power", "%", 70)
	overview := expect.Must(c.NewClient(apitest.ReadToken).GetFleetOverview(t.Context(),
		&apiv1.GetFleetOverviewRequest{PowerChannels: []string{"active_power", "P"}})).Sites[0]
	power := overview.Power
	expect.Equal(t, "devices, stale ones, and those in the sum and without a channel",
		[]uint32{overview.DeviceCount, overview.StaleDeviceCount, power.DeviceCount, power.MissingChannelCount},
		[]uint32{5, 2, 2, 1})
	expect.Equal(t, "watts", []float64{power.Watts.Value, power.Watts.Bound}, []float64{2.5e6, 0})
}

func TestFleetOverviewNamesTheWorstAlarmAndEachSiteThatIsLate(t *testing.T) {
	f := newFloodFleet(t)
	f.write("fenmark/a", 6)
	expect.Must(f.twins.UpdateAlarms(t.Context(), newAcknowledgement("fenmark/a/*", 0, "")))
	f.write("fenmark/b", 6, 2)
	f.Nodes[1].SetMode(otherSite, apitest.Frozen)
	// A node to which the request is forwarded has the same deadline, and can answer first with its own reason.
	ctx, stub := f.Nodes[1].NewStub(apitest.ReadToken)
	response := expect.Must(stub.GetFleetOverview(ctx,
		&apiv1.GetFleetOverviewRequest{SiteTimeout: durationpb.New(time.Second)}))
	expect.Equal(t, "reason", response.UnavailableSites[0].Reason, `site "north" did not answer within 1s`)
	overview := response.Sites[0]
	expect.Equal(t, "worst alarms", describeAlarmStates(overview.WorstAlarms),
		[]string{"trip fenmark/a/x ACKNOWLEDGED"})
	counts := overview.AlarmCounts
	expect.Equal(t, "counts", []uint32{
		counts.ActiveCount, counts.UnacknowledgedCount, counts.CriticalActiveCount, counts.CriticalUnacknowledgedCount,
	}, []uint32{3, 2, 1, 1})
}
