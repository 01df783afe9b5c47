package config

import (
	"strings"
	"testing"
	"time"
)

func TestErrorsNameTheField(t *testing.T) {
	for _, test := range []struct {
		file           any
		text, expected string
	}{
		{&Twin{}, "retention: 30", `line 1: retention: "30" is not a duration`},
		{&Twin{}, "retention: 0", "line 1: retention is 0, which does not mean unlimited"},
		{&Device{}, "spool_retention: 0d", "line 1: spool_retention is 0, which does not mean unlimited"},
		{&Twin{}, "retention: [30d]", "line 1: retention is a list; expected a duration"},
		{&Twin{}, "lag_limits:\n  lo: 1m", "line 2: lag_limits.lo is not a setting; expected one of low, normal"},
		{&Twin{}, "tokens:\n- name: a\n- sites: x", `line 3: tokens[1].sites is "x"; expected a list`},
		{&Twin{}, "listen: :7401", `line 1: listen is ":7401"; expected a mapping`},
		{&Twin{}, "- a", "line 1: the file is a list; expected a mapping"},
		{&Twin{}, "listen: {<<: {pear: a}}", "line 1: listen.pear is not a setting"},
		{&Twin{}, "listen: &a {<<: *a}", "cyclic merge"},
		{&Twin{}, "data_dir: a\ndata_dir: b", `"data_dir" already defined`},
		{&Twin{}, "alarm_rules: {s: [{severity: warning}]}", `severity "warning" is not low, medium, high or critical`},
		{&Twin{}, "alarm_rules: {s: [{severity: 3}]}", `line 1: alarm_rules.s[0].severity: severity "3" is not low`},
		{&Twin{}, "alertmanagers: [{url: a, token: b}]", "line 1: alertmanagers.token is not a setting"},
		{&Gateway{}, "link_kbps: 4 Mbps", `line 1: link_kbps is "4 Mbps"; expected a whole number without a unit`},
		{&Gateway{}, "link_kbps: 4.5", `line 1: link_kbps is "4.5"; expected a whole number`},
		{&Gateway{}, `link_kbps: "4"`, `line 1: link_kbps is the quoted text "4"`},
		{&Device{}, "source: {unit_id: 256}", `source.unit_id is "256"; expected a whole number from 0 to 255`},
		{&Device{}, "source: {topic: {device}}", "source.topic is a mapping; expected one value"},
	} {
		err := decode([]byte(test.text), test.file)
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "config.") {
			t.Errorf("%q gives the error %v; expected %q", test.text, err, test.expected)
		}
	}
}

func TestDurationsTakeDays(t *testing.T) {
	var twin Twin
	err := decode([]byte("retention: &month 30d\nlag_limits: {<<: [{normal: 1.5d}], low: *month}"), &twin)
	expected := LagLimits{Normal: 36 * time.Hour, Low: 720 * time.Hour}
	if err != nil || twin.Retention != expected.Low || twin.LagLimits != expected {
		t.Errorf("the configuration is %+v, with the error %v", twin, err)
	}
}

func TestSyntaxErrorsNameTheLineAndTheRemedy(t *testing.T) {
	for text, expected := range map[string][2]string{
		"source:\n\turl: x\n":      {"line 2: invalid YAML", "not tabs"},
		"a: 1\nb: \"C:\\data\"\n":  {"line 2: invalid YAML", "single quotes"},
		"a: [1, 2\nb: 3\n":         {"lines 1 to 2: invalid YAML", "brackets are closed"},
		"a: 1\n# 20 \xb0C\nb: 2\n": {"the file is not UTF-8", "save it as UTF-8"},
	} {
		err := decode([]byte(text), &map[string]any{})
		if err == nil || !strings.HasPrefix(err.Error(), expected[0]) || !strings.Contains(err.Error(), expected[1]) {
			t.Errorf("%q gives %v, expected %q", text, err, expected)
		}
	}
}
