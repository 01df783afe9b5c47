package main

import (
	"bufio"
	"context"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startReadCluster returns a cluster that the commands find as they find a demo.
func startReadCluster(t *testing.T) (*apitest.Cluster, *apitest.Device) {
	c, directory := apitest.New(t), t.TempDir()
	t.Setenv("XDG_CACHE_HOME", directory)
	for _, name := range []string{"TWINSYNC_API", "TWINSYNC_TOKEN", "TWINSYNC_TOKEN_FILE"} {
		t.Setenv(name, "")
	}
	expect.NoError(t, runfile.Write(directory, &runfile.Run{API: c.ListURLs(), Token: apitest.ControlToken}))
	expect.NoError(t, runfile.SetCurrent(directory))
	return c, c.AddDevice(apitest.Site, "wtg1")
}

func runReadCommand(ctx context.Context, output io.Writer, arguments ...string) error {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(output)
	return root.ExecuteContext(ctx)
}

func TestReadCommandsShowDecimation(t *testing.T) {
	_, device := startReadCluster(t)
	device.Parameters[schema.Low] = schema.Parameters{Decimated: true, Reason: schema.ReasonOverload}
	device.Write(apitest.Readings{"temperature": 60.0})
	for command, expected := range map[string]string{
		"get fenmark/wtg1/temperature":       `, decimated\n`,
		"aggregate fenmark/wtg1/temperature": `decimated +some members`,
		"status":                             `low lanes +0 widened, 1 decimated, 0 shed`,
		"announcements":                      `decimation_start +low +level 0 +overload +wtg1`,
	} {
		var output strings.Builder
		expect.NoError(t, runReadCommand(t.Context(), &output, strings.Fields(command)...))
		if !regexp.MustCompile(expected).MatchString(output.String()) {
			t.Errorf("%s printed %q, expected a match of %q", command, output.String(), expected)
		}
	}
}

func TestCSVFileHasAByteOrderMarkForExcel(t *testing.T) {
	_, device := startReadCluster(t)
	device.Write(apitest.Readings{"temperature": 60.0})
	path := filepath.Join(t.TempDir(), "export.csv")
	expect.NoError(t, runReadCommand(t.Context(), io.Discard, "history", "*/*/temperature", "--output", path))
	text, err := os.ReadFile(path)
	if err != nil || !strings.HasPrefix(string(text), "\ufeffstream,") || !strings.Contains(string(text), "°C") {
		t.Errorf("the file is %q, %v; expected a byte order mark and °C", text, err)
	}
}

func TestReadCommands(t *testing.T) {
	c, device := startReadCluster(t)
	device.Parameters[schema.Low] = schema.Parameters{Level: 1, Reason: schema.ReasonOverload, Decision: 1}
	device.Write(apitest.Readings{"temperature": 60.0, "code": int64(-3)})
	c.Advance(time.Millisecond)
	c.Commit(apitest.Site, twin.Input{
		Gateways: []protocol.GatewayStatus{
			{Name: "gw1", DeviceCount: 1, SendKbps: 7, CapacityKbps: 9, TimestampsRefused: 3, LeasesAllowed: true},
		},
	})
	c.Nodes[1].SetMode(apitest.Site, apitest.Isolated)
	c.Nodes[2].Stop()
	path := filepath.Join(t.TempDir(), "out.parquet")
	for _, test := range [][2]string{
		{
			"get",
			`wtg1/speed +- +rpm +- +- +STALE, no_data\n.*temperature +(59|60)\.\d+ ± 0\.20\d +°C .* fresh, widened\n`,
		},
		{
			"get fenmark/wtg1/code --json",
			`^\{"stream":"fenmark/wtg1/code","intValue":"-3","bound":0,.*"stale":false.*\}\n$`,
		},
		{"get fenmark/wtg1", `three segments`},
		{
			"status",
			`(?s)1 devices, 6 streams.*twin-1 .*ready.*twin-2 .*NOT READY: no quorum` +
				`.*link +7 of 9 kbps, 0 rows to backfill on 1 of 1 devices` +
				`.*gw1 .*7 of 9 kbps.*3 timestamps refused.*low lanes +1 widened.*# http`,
		},
		{"announcements", `fenmark +widen +low +level 0 -> 1 +overload +wtg1 +temperature 0.1 -> 0.2\n$`},
		{"announcements --json", `"changes":\[\{"channel":"temperature","oldBound":0.1,"newBound":0.2\}\]`},
		{"history fenmark/wtg1/code", `gap_no_data.*\nfenmark/wtg1/code,.*Z,-3,0,,good,,0,,false,,\n`},
		{"history fenmark/wtg1/code --window 1h", `wtg1/code .*Z +-3 +-3 +-3 +1 +0`},
		{"history fenmark/wtg1/code --from yesterday", `time "yesterday" must`},
		{"history fenmark/wtg1/code --format xlsx", `not csv, wide-csv, jsonl or parquet`},
		{"history fenmark/wtg1/code -o " + path, `^$`},
		{"condition temperature<70", `^fenmark/wtg1/temperature +true `},
		{"condition speed<70", `undetermined \(stale\)`},
		{"aggregate fenmark/*/code", `sum +-3`},
		{"guard add fenmark/*/speed --threshold -1.5", `1 stream`},
		{"guard list", `wtg1/speed +-1.5 +pending`},
		{"guard remove fenmark/*/speed --threshold -1.5", `1 stream`},
		{"lease request fenmark/wtg1/speed --bound 0.001", `fenmark/\w+ +active +0.001`},
		{"lease list --json", `LEASE_STATE_ACTIVE`},
		{"lease release fenmark/unknown", `not_found`},
	} {
		var output strings.Builder
		if err := runReadCommand(t.Context(), &output, strings.Fields(test[0])...); err != nil {
			output.WriteString(err.Error())
		}
		if !regexp.MustCompile(test[1]).MatchString(output.String()) {
			t.Errorf("%s printed\n%s\nexpected a match of %s", test[0], output.String(), test[1])
		}
	}
	data, err := os.ReadFile(path)
	expect.NoError(t, err)
	expect.Equal(t, "magic number", string(data[:4]), "PAR1")

	c.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	if err := runReadCommand(t.Context(), io.Discard, "status"); err == nil ||
		!strings.Contains(err.Error(), "no replica is ready") {
		t.Errorf("status without a ready replica returned %v", err)
	}
}

func TestWatchPrintsAnnouncementsAndTheOnsetOfStaleness(t *testing.T) {
	c, device := startReadCluster(t)
	device.Write(apitest.Readings{"temperature": 60.0})
	ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
	defer cancel()
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(runReadCommand(ctx, writer, "watch", "fenmark/wtg1/temperature")) }()
	lines := bufio.NewScanner(reader)
	expectLine := func(text string) {
		t.Helper()
		if !lines.Scan() || !strings.Contains(lines.Text(), text) {
			t.Fatalf("line is %q, expected %q", lines.Text(), text)
		}
	}
	expectLine("fresh")
	device.Parameters[schema.Low].Level = 1
	device.Write(apitest.Readings{"temperature": 61.0})
	expectLine("widen low level 0 -> 1")
	expectLine("fresh, widened")
	c.Advance(10 * time.Second)
	expectLine("STALE")
	cancel()
	for lines.Scan() {
		t.Errorf("unexpected line %q", lines.Text())
	}
	expect.NoError(t, lines.Err())
}

func TestReadCommandsOfferTheLastStateWithoutAQuorum(t *testing.T) {
	c, device := startReadCluster(t)
	expect.NoError(t, runReadCommand(t.Context(), io.Discard, "alarm", "rule", "set", "hot", "temperature > 50"))
	device.Write(apitest.Readings{"temperature": 60.0})
	for _, node := range c.Nodes {
		node.SetMode(apitest.Site, apitest.Isolated)
	}
	for command, expected := range map[string]string{
		"get fenmark/wtg1/temperature":     "STALE, UNVERIFIED",
		"history fenmark/wtg1/temperature": ",good,",
		"alarm list":                       "hot",
		"alarm journal":                    "hot",
	} {
		err := runReadCommand(t.Context(), io.Discard, strings.Fields(command)...)
		if err == nil || !strings.Contains(err.Error(), "--unverified") {
			t.Errorf("%s failed with %v, expected a mention of --unverified", command, err)
		}
		var output strings.Builder
		expect.NoError(t, runReadCommand(t.Context(), &output, strings.Fields(command+" --unverified")...))
		if !strings.Contains(output.String(), expected) {
			t.Errorf("%s --unverified printed %q, expected %q", command, output.String(), expected)
		}
	}
}
