package api_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newAcknowledgement(stream string, throughSequence uint64, comment string) *apiv1.UpdateAlarmsRequest {
	return &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE, Streams: []string{stream}, ThroughSequence: throughSequence,
		Comment: comment,
	}
}

func TestListAlarmsFiltersBeforeItsLimit(t *testing.T) {
	c := apitest.New(t)
	twins := c.NewClient(apitest.ControlToken)
	expect.Must(twins.SetAlarmRules(t.Context(), "", overspeedRule, &apiv1.AlarmRule{
		Name: "trip", Condition: "speed > 20", Severity: apiv1.Severity_SEVERITY_CRITICAL, Message: "Check the Brake",
	}))
	for name, speeds := range map[string][]float64{"a": {14}, "b": {21}, "c": {14, 12}, "d": {12}} {
		device := c.AddDevice(site, name)
		for _, speed := range speeds {
			device.Write(apitest.Readings{"speed": speed})
		}
	}
	expect.Must(twins.UpdateAlarms(t.Context(), newAcknowledgement("fenmark/b/*", 0, "")))
	acknowledged := []apiv1.AlarmState{apiv1.AlarmState_ALARM_STATE_ACKNOWLEDGED}
	for expected, request := range map[string]*apiv1.ListAlarmsRequest{
		"fenmark/b/speed trip 2":      {States: acknowledged},
		"fenmark/b/speed trip 1":      {Severities: []apiv1.Severity{apiv1.Severity_SEVERITY_CRITICAL}},
		"fenmark/a/speed overspeed 3": {Active: new(true)},
		"fenmark/c/speed overspeed 1": {Active: new(false), Unacknowledged: new(true)},
		"fenmark/b/speed overspeed 1": {Words: []string{"/B/", "13.2"}},
		"  0":                         {Words: []string{"brake", "/a/"}},
	} {
		request.Limit = 1
		response := expect.Must(twins.ListAlarms(t.Context(), request))
		first := append(response.Alarms, nil)[0]
		expect.Equal(t, "first alarm and count",
			fmt.Sprintf("%s %s %d", first.GetStream(), first.GetRule(), response.TotalCount), expected)
		expect.Equal(t, "counts without filters",
			[]uint32{response.UnfilteredCount, response.UnacknowledgedCount}, []uint32{4, 2})
	}
	_, err := twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{States: []apiv1.AlarmState{99}})
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "states has the value 99")
}

func TestAcknowledgementNamesItsRaiseAndKeepsItsComment(t *testing.T) {
	c := apitest.New(t)
	twins := c.NewClient(apitest.ControlToken)
	expect.Must(twins.SetAlarmRules(t.Context(), "", overspeedRule))
	device := c.AddDevice(site, "a")
	for _, speed := range []float64{14, 12, 14, 12} {
		device.Write(apitest.Readings{"speed": speed})
	}
	acknowledge := func(throughSequence uint64, comment string, expected ...uint32) {
		t.Helper()
		response := expect.Must(
			twins.SendAlarmAction(t.Context(), newAcknowledgement("fenmark/a/*", throughSequence, comment)))
		expect.Equal(t, "changed and remaining", []uint32{response.AlarmCount, response.UnacknowledgedCount}, expected)
	}
	acknowledge(2, "outdated", 0, 1)
	acknowledge(4, "first", 1, 0)
	acknowledge(4, "second", 0, 0)
	acknowledge(4, "", 0, 0)
	journal := readJournal(t, twins, &apiv1.ListAlarmEventsRequest{AfterSequence: 5})
	expect.Equal(t, "journal", formatAlarmEvents(journal), []string{
		"6 COMMENTED fenmark/a/speed RETURNED control outdated",
		"7 ACKNOWLEDGED fenmark/a/speed NORMAL control first",
		"8 COMMENTED fenmark/a/speed NORMAL control second",
	})
}

func TestSetAlarmRulesRefusesSeveralComparisonsAndWarnsOfOtherFaults(t *testing.T) {
	c := apitest.New(t)
	twins := c.NewClient(apitest.ControlToken)
	c.AddDevice(site, "a", schema.Channel{Name: "oil", Unit: "°C"}).Write(apitest.Readings{"oil": 97.0})
	c.AddDevice(site, "b", schema.Channel{Name: "oil", Unit: "degC"}).Write(apitest.Readings{"oil": 97.0})
	_, err := twins.SetAlarmRules(t.Context(), "", &apiv1.AlarmRule{Name: "x", Condition: "a < 100 kW and b > 5"})
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "one comparison")
	for condition, expected := range map[string]string{
		"oil > 90": "2 ", "oil > 90 degC": "2 ", "oil > 90 °C": "2 ", "oil > 90 K": `0 alarm rule "x": no selected`,
		"oyl > 90": `0 alarm rule "x": no channel`,
	} {
		rule := &apiv1.AlarmRule{Name: "x", Condition: condition}
		response := expect.Must(twins.SendAlarmRules(t.Context(), "", rule))
		active := expect.Must(twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{Active: new(true)}))
		actual := fmt.Sprint(active.TotalCount, " ", strings.Join(response.Warnings, ""))
		if !strings.HasPrefix(actual, expected) || expected == "2 " && actual != expected {
			t.Errorf("%q gives the active alarms and warnings %q; expected %q", condition, actual, expected)
		}
		expect.NoError(t, twins.RemoveAlarmRules(t.Context(), "", "", "x"))
	}
}

func TestJournalSummarizesChatterWithItsTransitions(t *testing.T) {
	c := apitest.New(t)
	twins := c.NewClient(apitest.ControlToken)
	expect.Must(twins.SetAlarmRules(t.Context(), "", overspeedRule))
	device := c.AddDevice(site, "a")
	var expected, actual []int64
	for range 30 {
		expected = append(expected, device.Write(apitest.Readings{"speed": 14.0}))
		device.Write(apitest.Readings{"speed": 12.0})
	}
	listed := expect.Must(twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{Chattering: new(true)})).Alarms[0]
	expect.Equal(t, "state", listed.State, apiv1.AlarmState_ALARM_STATE_UNACKNOWLEDGED)
	expect.NoError(t, twins.RemoveAlarmRules(t.Context(), "", "", "overspeed"))
	var summarizedCount uint32
	for _, event := range readJournal(t, twins, &apiv1.ListAlarmEventsRequest{Transitions: true, PageSize: 3}) {
		summarizedCount += event.RaiseCount
		own := &apiv1.AlarmTransition{Kind: event.Kind, EffectiveTime: event.EffectiveTime}
		for _, transition := range append(event.Transitions, own) {
			if transition.Kind == apiv1.AlarmEventKind_ALARM_EVENT_KIND_RAISED {
				actual = append(actual, transition.EffectiveTime.AsTime().UnixMilli())
			}
		}
	}
	expect.Equal(t, "raise times", actual, expected)
	expect.Equal(t, "summarized raises", summarizedCount, 19)
}

func TestSetAlarmRulesWarnsOfAKeptUnit(t *testing.T) {
	c := apitest.New(t)
	twins := c.NewClient(apitest.ControlToken)
	c.AddDevice(site, "a", schema.Channel{Name: "power", Unit: "MW"}).Write(apitest.Readings{"power": 6.0})
	expect.Must(twins.SendAlarmRules(t.Context(), "", &apiv1.AlarmRule{Name: "x", Condition: "power > 5000 kW"}))
	response := expect.Must(twins.SendAlarmRules(t.Context(), "", &apiv1.AlarmRule{Name: "x", Condition: "power > 5"}))
	expect.Equal(t, "warned", strings.Contains(strings.Join(response.Warnings, ""), `keeps its unit "kW"`), true)
}

func TestListAlarmEventsRefusesASequenceBeyondTheJournal(t *testing.T) {
	err := apitest.New(t).NewClient(apitest.ControlToken).ReadAlarmEvents(t.Context(),
		&apiv1.ListAlarmEventsRequest{AfterSequence: 1}, func([]*apiv1.AlarmEvent) error { return nil })
	apitest.ExpectError(t, err, connect.CodeOutOfRange, "after_sequence 1")
}
