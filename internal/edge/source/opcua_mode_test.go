package source

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSlowTimestampsDecideTheModeAndChangeNoInterval(t *testing.T) {
	s := startScriptedDevice(t, t.TempDir(), "high")
	s.restampValue(100, 50_000, 5000)
	expect.Equal(t, "the interval", s.getChannel(0).Interval, 100*time.Millisecond)
	expect.Equal(t, "the modes", s.writer.ListModes(), []schema.Mode{schema.ModeCyclic})
}

func TestOnlyOPCUAReadsTheModeAndTheHeartbeat(t *testing.T) {
	rows := expect.Must(table.ParseChannelRows(
		strings.NewReader("channel,bound,max_bound,priority,mode\na,1,1,low,RW"), "channels.csv"))
	expect.Equal(t, "the ignored columns", expect.Must(ValidateChannels(config.Source{}, rows)), []string{"mode"})
	settings := config.Source{URL: "opc.tcp://127.0.0.1", Heartbeat: "b"}
	if _, err := ValidateChannels(settings, rows); !strings.Contains(fmt.Sprint(err), "not cyclic or on_change") {
		t.Errorf("the error for an unknown mode is %v", err)
	}
	rows[0] = rows[0].ReplaceInField("mode", "RW", "On Change")
	if _, err := ValidateChannels(settings, rows); !strings.Contains(fmt.Sprint(err), `source.heartbeat is "b"`) {
		t.Errorf("the error for an unlisted heartbeat is %v", err)
	}
}

func TestDeviceKeepsWhatAnEarlierReleaseHasLearnedUntilTheListChanges(t *testing.T) {
	directory := t.TempDir()
	expect.NoError(t, os.WriteFile(filepath.Join(directory, adaptationsName), []byte(`{"version": 1, "channels": {
		"a": {"address": "a", "type": "float", "interval_ms": 5000, "restamp_ms": 4990},
		"b": {"address": "b", "rest_ms": 8000}}}`), 0o600))
	for _, run := range []struct {
		cells    string
		interval time.Duration
		mode     schema.Mode
	}{
		{"200ms,", 5 * time.Second, schema.ModeCyclic}, {"200ms,", 5 * time.Second, schema.ModeCyclic},
		{"1s,on_change", time.Second, schema.ModeOnChange},
	} {
		source, _ := newSource(t, Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1"}},
			",interval,mode\na,0,0,low,"+run.cells+"\nb,0,0,low,,")
		expect.NoError(t, source.loadAdaptations(directory))
		expect.Equal(t, "the interval", source.channels[0].Interval, run.interval)
		expect.Equal(t, "the type", source.channels[0].Kind, schema.Float)
		expect.Equal(t, "the modes", source.ListModes(), []schema.Mode{run.mode, schema.ModeOnChange})
		expect.NoError(t, source.saveAdaptations(directory, source.listed))
	}
}
