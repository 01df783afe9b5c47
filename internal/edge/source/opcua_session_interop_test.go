//go:build interop

package source_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const oneSessionLimits = `{"capabilities": {"maxSessions": 1}}`

func (f *recoveryFixture) getSessionPath() string {
	return filepath.Join(f.deviceDirectory, "data", "opcua", "session.json")
}

func TestChangeOfSecurityReleasesTheOnlySession(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t, oneSessionLimits)
	f := startRecovery(t, options.Settings, server, 1)
	for _, security := range []string{config.SecuritySign, config.SecuritySignAndEncrypt, config.SecurityNone} {
		f.editSource(func(s *config.Source) { s.Security = security })
		f.waitForConnection(f.reload)
	}
	expect.Equal(t, "whether a session was refused", strings.Contains(f.GetLog(), "TooManySessions"), false)
}

// A lost response to ActivateSession leaves the device with an outdated nonce.
func TestSessionThatCannotBeActivatedIsLeftToExpire(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t, oneSessionLimits)
	options.Settings.Security = config.SecuritySign
	f := startRecovery(t, options.Settings, server, 1)
	f.stopNode()
	var session map[string]any
	expect.NoError(t, json.Unmarshal(expect.Must(os.ReadFile(f.getSessionPath())), &session))
	session["Nonce"] = make([]byte, 32)
	expect.NoError(t, os.WriteFile(f.getSessionPath(), expect.Must(json.Marshal(session)), 0o600))
	fmt.Fprintln(server.Input, `{"sessionTimeoutMs": 5000}`)
	f.waitForConnection(f.restartNode)
}

func TestThrottledTagIsSampledFastAgainAfterACrash(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t, `{"capabilities": {"minSupportedSampleRate": 0}}`)
	options.Settings.Interval = time.Second
	f := startRecovery(t, options.Settings, server, 1)
	unthrottled := expect.Must(os.ReadFile(f.getSessionPath()))
	for value := range 60 {
		f.changeTags(1, float64(value+1))
		time.Sleep(20 * time.Millisecond)
	}
	f.stopNode()
	expect.NoError(t, os.WriteFile(f.getSessionPath(), unthrottled, 0o600)) // A crash does not update it.
	f.disrupt(f.restartNode)
	f.waitForLastValues()
	f.log["c0"] = f.log["c0"][60:]
	for value := range 6 {
		f.changeTags(1, float64(value+100))
		time.Sleep(300 * time.Millisecond)
	}
	f.waitForLastValues()
	expect.WaitUntil(t, func() bool {
		_, missingCount, _ := f.compareHistory()
		return missingCount == 0
	}, func() string { return "history lacks a change:\n" + f.GetLog() })
}

func TestAddedHighChannelTakesTheItemOfALowerOne(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t, `{"capabilities": {"maxMonitoredItems": 2}}`)
	f := startRecovery(t, options.Settings, server, 2)
	f.changeTags(3, 1)
	path := filepath.Join(f.deviceDirectory, "channels.csv")
	list := append(expect.Must(os.ReadFile(path)), "c2,0,0,high,float\n"...)
	expect.NoError(t, os.WriteFile(path, list, 0o600))
	f.waitForConnection(f.reload)
	f.waitForLastValues()
	f.stopNode()
	expect.Equal(t, "the polled nodes", f.listPolledNodes(), []string{"ns=1;s=c1"})
}

func (f *recoveryFixture) listPolledNodes() (nodes []string) {
	var session struct{ Items map[string]*uaclient.Item }
	expect.NoError(f.t, json.Unmarshal(expect.Must(os.ReadFile(f.getSessionPath())), &session))
	for _, item := range session.Items {
		if item.IsPolled() {
			nodes = append(nodes, item.Node.String())
		}
	}
	return nodes
}

// A lost response to CreateMonitoredItems leaves items that the session's file lacks.
func TestUnknownItemsDoNotTakeTheServersRoom(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t, `{"capabilities": {"maxMonitoredItems": 3}}`)
	f := startRecovery(t, options.Settings, server, 2)
	f.stopNode()
	var session map[string]any
	expect.NoError(t, json.Unmarshal(expect.Must(os.ReadFile(f.getSessionPath())), &session))
	session["Items"] = map[string]any{}
	expect.NoError(t, os.WriteFile(f.getSessionPath(), expect.Must(json.Marshal(session)), 0o600))
	f.waitForConnection(f.restartNode)
	f.stopNode()
	expect.Equal(t, "the number of polled nodes", len(f.listPolledNodes()), 0)
}

func TestValueBetweenTwoChangesOfItsUnitIsAFault(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t, "{}")
	fmt.Fprintln(server.Input, `{"name": "c0", "value": 0, "unit": "kilowatt"}`)
	f := startRecovery(t, options.Settings, server, 1)
	list := "channel,bound,max_bound,priority,type,unit\nc0,0,0,normal,float,kW\n"
	expect.NoError(t, os.WriteFile(filepath.Join(f.deviceDirectory, "channels.csv"), []byte(list), 0o600))
	f.disrupt(f.reload)
	f.breakConnection(func() {
		for _, members := range []string{`1000, "unit": "watt"`, `2, "unit": "kilowatt"`} {
			fmt.Fprintf(server.Input, `{"name": "c0", "value": %s}`+"\n", members)
			time.Sleep(500 * time.Millisecond)
		}
	})
	f.waitForTwin("c0", func(v *client.Value) bool { return v.GetFloat() == 2 })
	expect.Equal(t, "whether a value in W is good", slices.Contains(f.listRuns(), "good 1000"), false)
}
