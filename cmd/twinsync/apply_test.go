package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestApplyDeletesHistoryOnlyWithConfirmation(t *testing.T) {
	directory, channels := filepath.Join(t.TempDir(), "deployment"), filepath.Join(t.TempDir(), "tags.csv")
	expect.NoError(t, os.WriteFile(channels, []byte("channel,bound,max_bound,priority\nspeed,1,2,high\n"), 0o600))
	execute := func(arguments ...string) (string, error) {
		var output strings.Builder
		root := newRootCommand()
		root.SetArgs(append(arguments, "--dir", directory))
		root.SetIn(strings.NewReader("yes\n"))
		root.SetOut(&output)
		err := root.Execute()
		return output.String(), err
	}
	expect.Must(execute("init", "--site", "s", "--channels", channels, "--twins", "a,b,c", "--gateways", "g",
		"--devices", "d"))
	planPath := filepath.Join(directory, "plan.yaml")
	plan := string(expect.Must(os.ReadFile(planPath)))
	for _, step := range []struct {
		retention, flag, expectedText string
		isAccepted                    bool
		expectedRetention             string
	}{
		{"60d", "--dry-run=false", "twinsync rollout", true, "1440h"},
		{"90d", "--dry-run", "twin-3", true, "1440h"},
		{"45d", "--dry-run", "falls from 60d to 45d", true, "1440h"},
		{"1m", "--yes=false", "m is minutes", false, "1440h"},
		{"45d", "--yes", "twinsync rollout", true, "1080h"},
	} {
		expect.NoError(t, os.WriteFile(planPath, []byte(plan+"retention: "+step.retention+"\n"), 0o600))
		output, err := execute("apply", step.flag)
		var twin config.Twin
		expect.NoError(t, config.Load(filepath.Join(directory, "twin-1", "config.yaml"), &twin))
		settings := string(expect.Must(config.Encode(&twin)))
		if (err == nil) != step.isAccepted || !strings.Contains(output, step.expectedText) ||
			!strings.Contains(settings, "retention: "+step.expectedRetention) {
			t.Errorf("%+v: the error is %v, and the output and configuration are\n%s\n%s", step, err, output, settings)
		}
	}
}

func TestInitNamesTheSourceFlagForAListThatNeedsTopics(t *testing.T) {
	channels := filepath.Join(t.TempDir(), "tags.csv")
	expect.NoError(t, os.WriteFile(channels,
		[]byte("channel,bound,max_bound,priority,address,topic\na,1,2,high,x,park/a\nb,1,2,high,x,park/b\n"), 0o600))
	root := newRootCommand()
	root.SetArgs([]string{"init", "--site", "s", "--channels", channels, "--twins", "a,b,c", "--gateways", "g",
		"--devices", "d", "--dir", filepath.Join(t.TempDir(), "deployment")})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "--source") {
		t.Errorf("the error is %v, expected one that names --source", err)
	}
}
