//go:build faults

package endtoend_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	standbyGatewayNode = siteName + "/gateway-2"
	waitingText        = "capability next waits for nodes that run an older release or do not report: "
	refusalText        = "is active, and release 0.5.1"
)

// sourceEdit inserts addition after anchor in the file at path.
type sourceEdit struct{ path, anchor, addition string }

// nextReleaseEdits turn the source into a release with one more capability, which concerns every node. While that is
// active, Apply has another digest, so a replica that changed at another index would be outvoted.
var nextReleaseEdits = []sourceEdit{
	{"cmd/twinsync/main.go", "\nimport (", `"twinsync.example/twinsync/internal/protocol/capability"`},
	{"cmd/twinsync/main.go", "\nfunc main() {", `capability.Supported = append(capability.Supported,
		capability.Definition{Bit: 1 << 63, Name: "next", ConcernsGateways: true, ConcernsDevices: true})`},
	{"internal/shore/machine.go", "\nfunc (m *Machine) GetDigest() uint64 {",
		`if m.Twin.GetGatewayCapabilities().Has(1 << 63) { return m.Twin.GetDigest() + 1 }`},
}

// getNextRelease builds that release once, and returns its binary.
var getNextRelease = sync.OnceValue(func() string { return buildEditedRelease("next", nextReleaseEdits) })

// buildEditedRelease returns a binary of the source with edits.
func buildEditedRelease(name string, edits []sourceEdit) string {
	directory, texts, replacements := filepath.Dir(executable), map[string]string{}, map[string]string{}
	for index, edit := range edits {
		path := expect.Must(filepath.Abs(filepath.Join("../../..", edit.path)))
		if texts[path] == "" {
			texts[path] = string(expect.Must(os.ReadFile(path)))
			replacements[path] = filepath.Join(directory, fmt.Sprint(name, index, ".go"))
		}
		if !strings.Contains(texts[path], edit.anchor) {
			panic(fmt.Sprintf("%s lacks %q", edit.path, edit.anchor))
		}
		texts[path] = strings.Replace(texts[path], edit.anchor, edit.anchor+"\n"+edit.addition, 1)
	}
	overlayPath, binaryPath := filepath.Join(directory, name+".json"), filepath.Join(directory, "twinsync-"+name)
	err := os.WriteFile(overlayPath, expect.Must(json.Marshal(map[string]any{"Replace": replacements})), 0o600)
	for path, text := range texts {
		err = errors.Join(err, os.WriteFile(replacements[path], []byte(text), 0o600))
	}
	output, buildErr := exec.Command("go", "build", "-overlay", overlayPath, "-o", binaryPath, "-ldflags",
		"-X twinsync.example/twinsync/internal/base/build.release=99.0.0",
		"twinsync.example/twinsync/cmd/twinsync").CombinedOutput()
	if err = errors.Join(err, buildErr); err != nil {
		panic(fmt.Sprintf("build the release %q: %v\n%s", name, err, output))
	}
	return binaryPath
}

// switchRelease restarts a twin, a gateway or a turbine with binary.
func (f *farm) switchRelease(node, binary string) {
	f.executables[node] = binary
	turbine := slices.Index(f.listTurbineNodes(), node)
	switch {
	case turbine >= 0:
		input := f.stopWriters[turbine]()
		time.Sleep(turbineIntervalMs * time.Millisecond) // The device reads the rest of its input.
		f.stopNode(node, syscall.SIGTERM)
		f.requireSuccess(input.Close())
		f.stopWriters[turbine] = f.startWriter(turbine, f.startTurbine(node))
	case strings.Contains(node, "/"):
		f.stopNode(node, syscall.SIGTERM)
		f.startNode("gateway", node, nil)
	default:
		f.stopNode(node, syscall.SIGTERM)
		f.startTwin(node)
	}
}

// switchTwins waits for /readyz before and after each restart, as deploy/playbook.yml does.
func (f *farm) switchTwins(binary string) {
	for _, twin := range f.plan.Twins {
		f.waitUntilReady(twin)
		f.switchRelease(twin.Name, binary)
		f.waitUntilReady(twin)
	}
}

// switchGateways lets each restarted gateway report before the next one stops.
func (f *farm) switchGateways(binary string) {
	for _, node := range []string{gatewayNode, standbyGatewayNode} {
		f.switchRelease(node, binary)
		restartTime := time.Now()
		waitUntil(f.t, func() error {
			statuses, err := f.client.GetStatus(f.t.Context(), siteName)
			for index := 0; err == nil && index < len(statuses[0].Gateways); index++ {
				gateway := statuses[0].Gateways[index]
				if gateway.Name == path.Base(node) && time.Since(restartTime) > gateway.Age.AsDuration()+time.Second {
					return nil
				}
			}
			return errors.Join(err, fmt.Errorf("%s has not reported since its restart", node))
		})
	}
}

// logLags logs what the subscriber has seen since the last call.
func (f *farm) logLags(title string) {
	f.t.Helper()
	time.Sleep(highLagLimit)
	blindTime, maxLag := f.takeLags()
	f.t.Logf("%s: blind for %d ms, with a high lag of at most %d ms", title, blindTime.Milliseconds(),
		maxLag.Milliseconds())
}

func (f *farm) expectAgreement() {
	for _, twin := range f.plan.Twins {
		f.waitUntilReady(twin)
		status := expect.Must(f.newClient(twin).GetStatus(f.t.Context(), siteName))[0]
		expect.Equal(f.t, "outvoted states of "+twin.Name, status.Replica.OutvotedCount, 0)
	}
}

func TestUpgradeUnderLoadCanBeUndoneWhileADeviceHoldsItBack(t *testing.T) {
	f := startFarm(t)
	next := getNextRelease()
	f.takeLags()
	f.switchGateways(next)
	f.logLags("the gateways' upgrade")
	f.switchTwins(next)
	f.logLags("the twins' upgrade")
	f.waitForStatus(waitingText + "w0000, w0001, w0002")
	f.switchTwins(executable)
	f.logLags("the twins' return")
	f.switchGateways(executable)
	f.logLags("the gateways' return")
	f.expectAgreement()
	f.finish()
}

func TestActivationUnderLoadRefusesTheOlderRelease(t *testing.T) {
	f := startFarm(t)
	next, turbines := getNextRelease(), f.listTurbineNodes()
	f.plan.HoldsCapabilities = true
	f.applyPlan()
	f.run("3 of 3 twins", "rollout")
	f.takeLags()
	for _, node := range turbines {
		f.switchRelease(node, next)
	}
	f.logLags("the devices' upgrade")
	f.switchTwins(next)
	f.waitForStatus(waitingText + "gateway-1, gateway-2\n")
	f.switchGateways(next)
	f.waitForStatus("capability next waits only for the removal of hold_capabilities")
	f.plan.HoldsCapabilities = false
	f.applyPlan()
	f.takeLags()
	f.run("3 of 3 twins", "rollout")
	for _, twin := range f.plan.Twins {
		f.waitForLog(twin.Name, "capabilities are active")
	}
	f.logLags("the activation")
	f.expectAgreement()

	f.switchRelease("twin-3", executable)
	f.switchRelease(gatewayNode, executable)
	f.switchRelease(turbines[0], executable)
	f.expectFailure("twin-3", "site north: capability #63 "+refusalText)
	f.requireSuccess(os.RemoveAll(f.getPath("twin-3", "data")))
	f.startTwin("twin-3")
	f.expectFailure("twin-3", "reports: capability #63 "+refusalText)
	f.executables["twin-3"] = next
	f.startTwin("twin-3")
	f.waitForLog(gatewayNode, refusalText)
	f.waitForStatus("RELEASE TOO OLD for capability next: gateway-1")
	f.waitForStatus(`capability next is active, and the release of device "w0000" lacks it`)
	f.waitUntilFresh(turbines[1]+"/c0", "the refusals")

	// The refused device has kept its readings.
	f.switchRelease(turbines[0], next)
	f.expectAgreement()
	f.finish()
}
