package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/ops/runfile"
)

// The roles in run.json.
const (
	RoleTwin    = "twin"
	RoleGateway = "gateway"
	RoleLink    = "link"
	RoleDevice  = "device"
	RoleNetwork = "network"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 5 * time.Second

// incarnation is one run of a node's command.
type incarnation struct {
	process *os.Process
	input   io.Writer
	exited  chan struct{}
	// isEnding is set, under the node's mutex, before the cluster itself ends the process.
	isEnding bool
}

// node is one supervised process across its restarts. It is safe for concurrent use.
type node struct {
	name, role    string
	command       []string
	dataDirectory string
	logPath       string
	// threadCount, unless it is 0, is the process's GOMAXPROCS.
	threadCount int
	environment []string
	// deviceIndexes lists the workload's devices that a device host runs.
	deviceIndexes []int
	// deviceNames lists those devices, or the first device for a twin.
	deviceNames []string
	// onChange is called without the mutex after a start or an exit. crash is not nil if the
	// process failed by itself, and nil if the cluster or a signal from outside ended it.
	onChange func(crash error)

	// transition serializes starts and stops. It is taken before mutex.
	transition sync.Mutex
	mutex      sync.Mutex
	current    *incarnation
	lastPID    int
	faults     faults.State
	usage      usageMeter
}

// ChangeFaults implements faults.Node.
func (n *node) ChangeFaults(change func(*faults.State)) error {
	n.transition.Lock()
	defer n.transition.Unlock()
	before := n.faults
	change(&n.faults)
	switch {
	case n.faults.KillCount > n.faults.StopCount:
		n.stop(syscall.SIGKILL)
	case n.faults.StopCount > 0:
		n.stop(syscall.SIGTERM)
	case before.KillCount > 0:
		return n.start()
	default:
		n.applyFaults(before)
	}
	return nil
}

// applyFaults moves the running process from the state before to n.faults.
func (n *node) applyFaults(before faults.State) {
	if offset := n.faults.ClockOffset - before.ClockOffset; offset != 0 {
		n.sendFault(supervise.Fault{Action: supervise.ClockStep, OffsetSeconds: offset.Seconds()})
	}
	if isIsolated := n.faults.IsolateCount > 0; isIsolated != (before.IsolateCount > 0) {
		n.sendFault(supervise.Fault{Action: supervise.Isolate, Enabled: isIsolated})
	}
	if n.faults.SyncDelay != before.SyncDelay {
		n.sendFault(supervise.Fault{Action: supervise.SlowDisk, SyncDelay: n.faults.SyncDelay})
	}
	if n.faults.PauseCount > 0 {
		n.sendSignal(syscall.SIGSTOP)
	} else if before.PauseCount > 0 {
		n.sendSignal(syscall.SIGCONT)
	}
}

// start runs the command. The caller holds transition, or is the node's only user.
func (n *node) start() error {
	log, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := exec.Command(n.command[0], n.command[1:]...)
	command.Env = append(os.Environ(), supervise.Environment+"=1")
	if n.threadCount > 0 {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", n.threadCount))
	}
	command.Env = append(command.Env, n.environment...)
	command.Stdout = log
	command.Stderr = log
	command.SysProcAttr = newProcessAttributes()
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err = errors.Join(err, log.Close()); err != nil {
		return fmt.Errorf("start %s: %w", n.name, err)
	}
	started := &incarnation{process: command.Process, input: input, exited: make(chan struct{})}
	n.mutex.Lock()
	n.current, n.lastPID = started, command.Process.Pid
	n.mutex.Unlock()
	go n.waitForExit(command, started)
	n.applyFaults(faults.State{})
	n.onChange(nil)
	return nil
}

func (n *node) waitForExit(command *exec.Cmd, started *incarnation) {
	defer close(started.exited)
	err := command.Wait()
	n.mutex.Lock()
	n.current = nil
	n.usage.addExited(command.ProcessState)
	isCrash := err != nil && !started.isEnding && command.ProcessState.Exited()
	n.mutex.Unlock()
	if isCrash {
		n.onChange(fmt.Errorf("%s failed: %w; its log %s ends with:\n%s", n.name, err, n.logPath,
			readLogTail(n.logPath)))
	} else {
		n.onChange(nil)
	}
}

// stop sends signal and waits for the exit. The caller holds transition.
func (n *node) stop(signal syscall.Signal) {
	n.mutex.Lock()
	running := n.current
	if running != nil {
		running.isEnding = true
		n.usage.sample(running.process.Pid)
	}
	n.mutex.Unlock()
	if running == nil {
		return
	}
	n.sendSignal(signal)
	n.sendSignal(syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { n.sendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	<-running.exited
}

// terminate stops the node gracefully and, if restart is set, starts it again.
func (n *node) terminate(restart bool) error {
	n.transition.Lock()
	defer n.transition.Unlock()
	n.stop(syscall.SIGTERM)
	if restart {
		return n.start()
	}
	return nil
}

func (n *node) GetName() string { return n.name }

// InjectDivergence corrupts the predictor of each of deviceNames.
func (n *node) InjectDivergence() {
	for _, name := range n.deviceNames {
		n.sendFault(supervise.Fault{Action: supervise.Diverge, Device: name})
	}
}

func (n *node) IsFaulty() bool {
	n.transition.Lock()
	defer n.transition.Unlock()
	return n.getCurrent() == nil || n.faults.PauseCount > 0 || n.faults.IsolateCount > 0
}

func (n *node) getCurrent() *incarnation {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.current
}

// sendSignal and sendFault fail only if the process has exited, when the fault has no effect anyway.
func (n *node) sendSignal(signal syscall.Signal) {
	if running := n.getCurrent(); running != nil {
		_ = running.process.Signal(signal)
	}
}

func (n *node) sendFault(fault supervise.Fault) {
	if running := n.getCurrent(); running != nil {
		_ = json.NewEncoder(running.input).Encode(fault)
	}
}

// describe keeps the last PID of a node that is down: a script that signals PID 0 would hit itself.
func (n *node) describe() runfile.Process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return runfile.Process{
		Name: n.name, Role: n.role, PID: n.lastPID, Running: n.current != nil, Command: n.command,
		DataDirectory: n.dataDirectory,
	}
}

// readLogTail returns a panic's first lines, or else the last lines of the log.
func readLogTail(path string) string {
	const lineCount = 20
	text, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	first := max(0, len(lines)-lineCount)
	for index, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			first = index
		}
	}
	return strings.Join(lines[first:min(len(lines), first+lineCount)], "\n")
}
