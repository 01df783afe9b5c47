package main

import (
	"io"
	"strings"
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRuleSetWarnsIfNoStreamHasItsUnit(t *testing.T) {
	c, _ := startReadCluster(t)
	c.AddDevice(apitest.Site, "a", schema.Channel{Name: "export", Unit: "kW"}).Write(apitest.Readings{"export": 1.0})
	c.AddDevice(apitest.Site, "b", schema.Channel{Name: "export", Unit: "MW"})
	for text, expectsWarning := range map[string]bool{
		"export > 3 W": true, "export > 3 kW": false, "export > 3 MW": false, "fenmark/a/export > 3": false,
	} {
		var warnings strings.Builder
		root := newRootCommand()
		root.SetArgs([]string{"alarm", "rule", "set", "limit", text})
		root.SetOut(io.Discard)
		root.SetErr(&warnings)
		expect.NoError(t, root.ExecuteContext(t.Context()))
		expect.Equal(t, "warning for "+text, strings.Contains(warnings.String(), `the first has "kW"`), expectsWarning)
	}
}

func TestListFlagsNameTheirValues(t *testing.T) {
	states, err := parseEnums[apiv1.AlarmState]("--state", []string{"Returned", " shelved"}, "ALARM_STATE_")
	expect.NoError(t, err)
	expect.Equal(t, "states", states,
		[]apiv1.AlarmState{apiv1.AlarmState_ALARM_STATE_RETURNED, apiv1.AlarmState_ALARM_STATE_SHELVED})
	_, err = parseEnums[apiv1.Severity]("--severity", []string{"warning"}, "SEVERITY_")
	expect.Equal(t, "error", err.Error(), `--severity is "warning"; expected one of low, medium, high, critical`)
}
