//go:build linux

package main

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/ops/deploy"
)

const (
	siteName  = "s"
	zoneCount = 3
	// The nodes run from a copy of the operator's directory, so that only a rollout changes their settings.
	operatorDirectory, nodesDirectory = "deployment", "nodes"
	// The group ID of a process lets nft select its packets.
	firstTwinGroupID, firstGatewayGroupID, firstDeviceGroupID = 1000, 1100, 2000
	readyTimeout                                              = 90 * time.Second
)

var gatewayAddresses = []string{"127.0.0.1:15700", "127.0.0.1:15701"}

// getTwinPort returns a twin's API port. The next two are those for gateways and for peers.
func getTwinPort(index int) int { return 15711 + 10*index }

// node is a twin or a gateway.
type node struct {
	role, name, directory string
	index, groupID        int
	command               *exec.Cmd
	exited                chan struct{}
}

func (n *node) getConfigPath() string    { return filepath.Join(n.directory, "config.yaml") }
func (n *node) getDataDirectory() string { return filepath.Join(n.directory, "data") }

func (n *node) sendSignal(signal syscall.Signal) {
	_ = n.command.Process.Signal(signal) // It fails only after an exit, which startNodes reports.
}

// link is one emulated link, and its rate in the plan.
type link struct {
	*linkemu.Relay
	plannedKbps int
	delayMs     float64
}

// site is the deployment under test, without its devices.
type site struct {
	*options
	binaryPaths     []string
	twins, gateways []*node
	links           []link
	backupTimesMs   []int64

	// planMutex is held throughout a rollout, as by one operator.
	planMutex      sync.Mutex
	plan           deploy.Plan
	revisionNumber int
}

func startSite(o *options) *site {
	if o.twinCount < zoneCount || o.twinCount > 9 {
		requireSuccess(fmt.Errorf("-twins is %d; expected 3 to 9", o.twinCount))
	}
	s := &site{options: o, binaryPaths: strings.Split(o.binaries, ",")}
	for index := range o.twinCount {
		name := fmt.Sprint("twin-", index+1)
		s.twins = append(s.twins, &node{role: "twin", name: name, directory: filepath.Join(nodesDirectory, name),
			index: index, groupID: firstTwinGroupID + index})
		twinURLs = append(twinURLs, fmt.Sprint("http://127.0.0.1:", getTwinPort(index)))
	}
	for index := range gatewayAddresses {
		name := fmt.Sprint("gateway-", index+1)
		s.gateways = append(s.gateways, &node{role: "gateway", name: name,
			directory: filepath.Join(nodesDirectory, siteName, name), index: index,
			groupID: firstGatewayGroupID + index})
	}
	s.startLink(max(100, 9*len(devices)), 300)
	if o.hasBackupLink {
		s.startLink(s.links[0].plannedKbps/4, 600)
	}
	s.repairLinks(110)
	s.createDeployment()
	requireSuccess(runProgram("cp", "-a", operatorDirectory, nodesDirectory))
	requireSuccess(runProgram("mkdir", "logs", "spools"))
	token = strings.TrimSpace(string(requireValue(os.ReadFile(filepath.Join(operatorDirectory, "control.token")))))
	s.startNodes(s.twins...)
	s.startNodes(s.gateways...)
	s.waitUntilServing()
	return s
}

func (s *site) startLink(plannedKbps int, delayMs float64) {
	config := linkemu.Config{Link: linkemu.DefaultConditions(), Seed: s.seed, MaxSessionCount: 256}
	for index := range s.twins {
		config.Routes = append(config.Routes, linkemu.Route{
			Listen: fmt.Sprint("127.0.0.1:", getTwinPort(index)+3+len(s.links)),
			Target: fmt.Sprint("127.0.0.1:", getTwinPort(index)+1),
		})
	}
	s.links = append(s.links, link{requireValue(linkemu.StartRelay(config, slog.Default())), plannedKbps, delayMs})
}

func (l link) changeConditions(format string, arguments ...any) {
	requireSuccess(l.ChangeConditions(fmt.Appendf(nil, "{"+format+"}", arguments...)))
}

// repairLinks ends every fault of the links, and sets their rates to a share of the planned ones.
func (s *site) repairLinks(ratePercent float64) {
	for _, l := range s.links {
		l.changeConditions(`"rate_kbps": %v, "delay_ms": %v, "queue_ms": 400, "loss_percent": 1, "jitter_ms": 0,
			"duplicate_percent": 0, "reorder_percent": 0, "uplink_down": false, "downlink_down": false`,
			float64(l.plannedKbps)*ratePercent/100, l.delayMs)
	}
}

// checkLinkRates allows 10% for the emulator's own scheduling, and for the standby gateway.
func (s *site) checkLinkRates() {
	for index, l := range s.links {
		status := l.GetStatus(0)
		logFault("link %d got these bytes in each %v from %v: %v", index, linkemu.IntervalLength,
			timestamp(status.StartTime.UnixMilli()), status.Uplink.Intervals)
		const intervalCount = int(10 * time.Second / linkemu.IntervalLength)
		for first := 0; first+intervalCount <= len(status.Uplink.Intervals); first += intervalCount / 10 {
			window := linkemu.Counters{Intervals: status.Uplink.Intervals[first : first+intervalCount]}
			kbps, from := window.GetPeakKbps(10*time.Second),
				status.StartTime.Add(time.Duration(first)*linkemu.IntervalLength)
			check("OVL-1", "gateways exceed the link's rate", nil, kbps <= float64(l.plannedKbps)*1.1,
				"link %d: %.0f of %d kbps in the 10 s from %v", index, kbps, l.plannedKbps, timestamp(from.UnixMilli()))
		}
	}
}

// newCommand returns a process that appends its standard error to logs/NAME.log.
func newCommand(name string, groupID int, arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = requireValue(os.OpenFile("logs/"+name+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	command.Env = append(os.Environ(), "GOMAXPROCS=4")
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(groupID)}}
	return command
}

func (s *site) runCLI(arguments ...string) error {
	return runProgram(append([]string{s.binaryPaths[0]}, arguments...)...)
}

func (s *site) startNodes(nodes ...*node) {
	for _, n := range nodes {
		binaryPath := s.binaryPaths[rand.IntN(len(s.binaryPaths))]
		logFault("site starts %s with %s", n.name, filepath.Base(binaryPath))
		command, exited := newCommand(n.name, n.groupID, binaryPath, n.role, "--config", n.getConfigPath()),
			make(chan struct{})
		requireSuccess(command.Start())
		n.command, n.exited = command, exited
		go func() {
			defer close(exited)
			err := command.Wait()
			check("REP-1", "node exited with an error", nil, command.ProcessState.ExitCode() <= 0,
				"%s at %v: %v", n.name, timestamp(getNowMs()), err)
		}()
	}
}

func stopNodes(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		n.sendSignal(signal)
	}
	for _, n := range nodes {
		<-n.exited
	}
}

type siteStatus struct {
	Epoch   string
	Replica struct {
		Leader, Reason string
		Ready          bool
		OutvotedCount  int64 `json:",string"`
	}
}

func fetchStatus(twinIndex int) (siteStatus, error) {
	var reply struct{ Sites []siteStatus }
	if err := callMethod(twinIndex, "GetStatus", time.Second, object{}, &reply); err != nil || len(reply.Sites) == 0 {
		return siteStatus{}, fmt.Errorf("twin-%d has no status of the site: %w", twinIndex+1, err)
	}
	return reply.Sites[0], nil
}

// waitUntil ends the audit with a violation unless poll succeeds within readyTimeout.
func waitUntil(kind string, poll func() error) {
	deadline := time.Now().Add(readyTimeout)
	for err := poll(); err != nil; err = poll() {
		if time.Now().After(deadline) {
			reportViolation("REP-1", kind, nil, "at %v, after %v: %v", timestamp(getNowMs()), readyTimeout, err)
			exitWithReport()
		}
		sleepMs(100)
	}
}

// waitUntilServing waits until every twin serves the site, and returns its epoch.
func (s *site) waitUntilServing() (epoch string) {
	for index := range s.twins {
		waitUntil("twin does not serve", func() error {
			status, err := fetchStatus(index)
			if epoch = status.Epoch; err == nil && !status.Replica.Ready {
				return fmt.Errorf("twin-%d: %s", index+1, status.Replica.Reason)
			}
			return err
		})
	}
	return epoch
}

// waitUntilReady waits for /readyz, which promises that any one twin may be emptied.
func (s *site) waitUntilReady() {
	waitUntil("/readyz fails", func() error {
		body, err := sendRequest(newTimeoutContext(time.Second), http.MethodGet, drawTwin(), "/readyz", "", nil)
		if err != nil {
			return err
		}
		return body.Close()
	})
}

// checkReplicaStates checks that the site has recovered, and that no replica has differed from its peers.
func (s *site) checkReplicaStates() {
	s.waitUntilReady()
	for _, twin := range s.twins {
		log := string(requireValue(os.ReadFile("logs/" + twin.name + ".log")))
		check("REP-2", "replica's state differed or panicked", nil,
			!strings.Contains(log, "state differs") && !strings.Contains(log, "panic"), "see logs/%s.log", twin.name)
		check("P3", "a twin skipped link data", nil, !strings.Contains(log, "skipped malformed link data"),
			"see logs/%s.log", twin.name)
	}
}
