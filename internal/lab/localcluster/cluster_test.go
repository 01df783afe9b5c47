package localcluster

import (
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
)

func TestPartitionSeparatesTargetedDevices(t *testing.T) {
	w := &workload.Workload{
		Scenario: workload.Scenario{
			Events: []workload.Event{{Target: "device:c"}, {Target: "devices:50"}, {Target: "gateway"}},
		},
	}
	for name := range strings.SplitSeq("abcdefgh", "") {
		w.Devices = append(w.Devices, workload.Device{Name: name})
	}
	if actual, expected := partitionDevices(w, 3),
		[][]int{{0, 4, 6}, {1, 3, 5}, {2}, {7}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("partition = %v, expected %v", actual, expected)
	}
}

func TestReservedPortIsFreeOnlyForItsNode(t *testing.T) {
	var first, second portSet
	address, other := first.reserveAPI(), second.reserveAPI()
	if first.err != nil || second.err != nil || address == other {
		t.Fatalf("addresses = %q and %q, errors = %v and %v; expected two addresses", address, other, first.err,
			second.err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{listener.Close(), first.close(), second.close()} {
		if err != nil {
			t.Error(err)
		}
	}
}

// startShellNode runs script, in the node's data directory, as a node.
func startShellNode(t *testing.T, script string) (*node, <-chan error) {
	t.Helper()
	directory, crashes := t.TempDir(), make(chan error, 1)
	n := &node{
		name: "shell", command: []string{"/bin/sh", "-c", `cd "$0" && ` + script, directory}, dataDirectory: directory,
		logPath: filepath.Join(t.TempDir(), "log"),
		onChange: func(crash error) {
			if crash != nil {
				crashes <- crash
			}
		},
	}
	if err := n.start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.terminate(false) })
	return n, crashes
}

func applyFault(t *testing.T, n *node, event workload.Event, sign int) {
	t.Helper()
	if err := n.ChangeFaults(func(state *faults.State) { state.Add(&event, sign) }); err != nil {
		t.Fatal(err)
	}
}

func TestOverlappingFaultsCompose(t *testing.T) {
	n, _ := startShellNode(t, "exec cat > faults")
	firstPID, kill := n.describe().PID, workload.Event{Action: workload.ActionKill}
	applyFault(t, n, kill, 1)
	applyFault(t, n, kill, 1)
	applyFault(t, n, workload.Event{Action: workload.ActionClockStep, OffsetS: 5}, 1)
	applyFault(t, n, kill, -1)
	if process := n.describe(); process.Running || process.PID != firstPID {
		t.Errorf("with one kill in force the process is %+v, expected it down with PID %d", process, firstPID)
	}
	applyFault(t, n, kill, -1)
	err := WaitUntil(t.Context(), time.Minute, func() error {
		if text, err := os.ReadFile(filepath.Join(n.dataDirectory, "faults")); err != nil ||
			!strings.Contains(string(text), `"offset_s":5`) {
			return os.ErrNotExist
		}
		return nil
	})
	if err != nil {
		t.Errorf("the restarted process did not receive the clock step: %v", err)
	}
}

func TestOnlyOwnFailureIsCrash(t *testing.T) {
	_, crashes := startShellNode(t, "echo disk is full; exit 3")
	if err := <-crashes; !strings.Contains(err.Error(), "disk is full") {
		t.Errorf("crash = %v, expected the end of the log", err)
	}
	n, crashes := startShellNode(t, "exec cat")
	running := n.getCurrent()
	n.sendSignal(syscall.SIGKILL)
	<-running.exited
	if len(crashes) > 0 {
		t.Errorf("a signal from outside was reported as %v", <-crashes)
	}
}
