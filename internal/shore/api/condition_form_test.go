package api_test

import (
	"testing"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestExpressionIsRefusedAsARuleAndAsACondition(t *testing.T) {
	c := apitest.New(t)
	c.CommitConfig(site, twin.SiteConfig{Devices: apitest.ListPlannedDevices("a", "later")})
	c.AddDevice(site, "a", schema.Channel{Name: "x"}, schema.Channel{Name: "f(x)", Unit: "[-]"})
	twins := c.NewClient(apitest.ControlToken)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	listErrors := func(text string) []error {
		_, ruleErr := twins.SetAlarmRules(ctx, "", &apiv1.AlarmRule{Name: "rule", Condition: text})
		_, evaluationErr := twins.EvaluateCondition(ctx, text)
		stream := expect.Must(stub.WatchCondition(ctx, &apiv1.WatchConditionRequest{Condition: text}))
		stream.Receive()
		return []error{ruleErr, evaluationErr, stream.Err()}
	}
	for _, text := range []string{"rate(x) > 0.1", "x & 4 != 0", "x > 60 + 8", "x-2 > 1"} {
		for index, err := range listErrors(text) {
			if code := connect.CodeOf(err); code != connect.CodeInvalidArgument && code != connect.CodeNotFound {
				t.Errorf("call %d with %q gives the error %v; expected a refusal", index, text, err)
			}
		}
	}
	expect.NoError(t, listErrors("f(x) > 1 [-]")...)
}

func TestConditionAndRuleCanRequireMeasuredValues(t *testing.T) {
	c := apitest.New(t)
	twins, device := c.NewClient(apitest.ControlToken), c.AddDevice(site, "a", schema.Channel{Name: "x"})
	expect.Must(twins.SetAlarmRules(t.Context(), "",
		&apiv1.AlarmRule{Name: "any", Condition: "x > 5"},
		&apiv1.AlarmRule{Name: "measured", Condition: "x > 5", RequireMeasured: true}))
	expect.Equal(t, "listed flag", expect.Must(twins.ListAlarmRules(t.Context(), ""))[1].RequireMeasured, true)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	device.Write(apitest.Readings{"x": 1.0})
	watch := expect.Must(stub.WatchCondition(ctx,
		&apiv1.WatchConditionRequest{Condition: "x > 5", RequireMeasured: true}))
	expect.Equal(t, "snapshot", watch.Receive(), true)
	for _, step := range []struct {
		quality       schema.Quality
		number        float64
		plainTruth    client.Truth
		cause         client.Cause
		isAlarmActive bool
	}{
		{schema.Held, 1, client.False, client.NotMeasured, false},
		{schema.DisputeMark, 0, client.Undetermined, client.BadQuality, false},
		{schema.Held, 9, client.True, client.NotMeasured, false},
		{schema.Good, 9, client.True, 0, true},
	} {
		c.Nodes[0].RestoreSnapshot(site)
		device.Write(apitest.Readings{
			"x": schema.QualifiedValue{Quality: step.quality, Value: schema.FloatValue(step.number)},
		})
		expect.Equal(t, "truth", expect.Must(twins.EvaluateCondition(ctx, "x > 5"))[0].Truth, step.plainTruth)
		expect.Equal(t, "cause", expect.Must(twins.EvaluateCondition(ctx, "x > 5", client.RequireMeasured))[0].Cause,
			step.cause)
		for len(watch.Msg().Events) == 0 || watch.Msg().Events[len(watch.Msg().Events)-1].Cause != step.cause {
			expect.Equal(t, "the watch continues", watch.Receive(), true)
		}
		for _, a := range expect.Must(twins.ListAlarms(ctx, &apiv1.ListAlarmsRequest{All: true})).Alarms {
			if a.Rule == "measured" {
				expect.Equal(t, "alarm", []any{a.Cause, a.Active}, []any{step.cause, step.isAlarmActive})
			} else if a.Rule == "any" && step.quality.IsGood() {
				expect.Equal(t, "cause without the flag", a.Cause, 0)
			}
		}
	}
}
