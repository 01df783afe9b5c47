//go:build linux

// Command audit runs a deployment as separate processes under seeded faults, records every write and reply, and checks
// the record against the manual's promises. It uses only the interfaces that users have. See docs/testing.md.
//
// The exit status is 0 without a violation, 1 with one, and 2 if the set-up fails.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// One process performs one audit.
var (
	// startMs is the Unix time from which messages count seconds.
	startMs int64
	devices []*deviceRecord
	results = newReport()
	// isRecording keeps the clients running.
	isRecording atomic.Bool
)

// roleVariable tells a child process of the audit what to be: isolatedRole or deviceRole.
const roleVariable, isolatedRole, deviceRole = "TWINSYNC_AUDIT_ROLE", "isolated", "device"

type options struct {
	binaries, directory, profiles, faults string
	seed                                  uint64
	duration, partitionLength, retention  time.Duration
	deviceCount, twinCount                int
	linkPercent                           float64
	hasBackupLink                         bool
}

func parseOptions() *options {
	o := &options{}
	flag.StringVar(&o.binaries, "binary", "",
		"comma-separated twinsync binaries, of which each start of a node draws one (default: build the checkout)")
	flag.StringVar(&o.directory, "dir", "", "new directory that keeps the data, logs and ledgers (default: temporary)")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the sequence of faults; it does not fix their timing")
	flag.DurationVar(&o.duration, "duration", 2*time.Minute, "duration of the faults")
	flag.IntVar(&o.deviceCount, "devices", len(allProfiles), "number of devices")
	flag.IntVar(&o.twinCount, "twins", 3, "number of twins, from 3 to 9, in three zones")
	flag.StringVar(&o.profiles, "profiles", "", "comma-separated device profiles of profiles.go (default: all)")
	flag.StringVar(&o.faults, "faults", "", "comma-separated site faults of site_faults.go (default: all)")
	flag.Float64Var(&o.linkPercent, "link-percent", 110, "rate of the link between faults, in percent of the plan's")
	flag.BoolVar(&o.hasBackupLink, "backup-link", false, "add a link with a quarter of the rate and twice the delay")
	flag.DurationVar(&o.partitionLength, "partition-length", 5*time.Second, "the plan's partition_length")
	flag.DurationVar(&o.retention, "retention", 0, "finally roll out this retention, and check what expires")
	flag.Parse()
	return o
}

func main() {
	switch os.Getenv(roleVariable) {
	case deviceRole:
		runDevice()
	case isolatedRole:
		runAudit(parseOptions())
		exitWithReport()
	default:
		status, err := runIsolated(parseOptions())
		requireSuccess(err)
		os.Exit(status)
	}
}

// runIsolated repeats the command in a network and a PID namespace of its own, with which every process ends.
func runIsolated(o *options) (status int, err error) {
	if o.directory == "" {
		if o.directory, err = os.MkdirTemp("", "twinsync-audit-"); err != nil {
			return 0, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(o.directory)) }()
	} else if err := os.Mkdir(o.directory, 0o700); err != nil {
		return 0, err
	}
	if o.binaries == "" {
		o.binaries = filepath.Join(o.directory, "twinsync")
		if err := runProgram("go", "build", "-o", o.binaries, "twinsync.example/twinsync/cmd/twinsync"); err != nil {
			return 0, err
		}
	}
	paths := strings.Split(o.binaries, ",")
	for index := range paths {
		paths[index] = requireValue(filepath.Abs(paths[index]))
	}
	// Without a session of their own, paused processes can get SIGHUP.
	command := exec.Command("unshare", slices.Concat(
		[]string{"--net", "--pid", "--fork", "--kill-child", "--mount-proc", "setsid", "--wait",
			"sh", "-c", `ip link set lo up && "$0" "$@"`, requireValue(os.Executable())},
		os.Args[1:], []string{"-binary", strings.Join(paths, ",")})...)
	command.Dir, command.Env = o.directory, append(os.Environ(), roleVariable+"="+isolatedRole)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); command.ProcessState == nil {
		return 0, err
	}
	return command.ProcessState.ExitCode(), nil
}

func runAudit(o *options) {
	startMs = getNowMs() / 1000 * 1000
	fmt.Println("seed", o.seed, "start", formatTime(startMs))
	profiles := selectProfiles(o.profiles)
	for id := range o.deviceCount {
		devices = append(devices, newDeviceRecord(id, profiles[id%len(profiles)]))
	}
	s := startSite(o)
	faultKinds := s.selectFaults(o.faults)
	for _, d := range devices {
		d.start()
	}
	addPermanentGuard()

	var clients, faults sync.WaitGroup
	isRecording.Store(true)
	startClients(&clients)
	endMs := getNowMs() + o.duration.Milliseconds()
	faults.Go(func() { s.injectFaults(rand.New(rand.NewPCG(o.seed, 0)), faultKinds, endMs) })
	for _, d := range devices {
		faults.Go(func() { d.injectFaults(rand.New(rand.NewPCG(o.seed, uint64(d.id+1))), endMs) })
	}
	faults.Wait()
	s.repairLinks(110)
	rollbacks.finalEpoch = s.waitUntilServing()
	sleepMs(8000)
	drainDevices(2*time.Minute + o.duration)
	drainedMs := getNowMs()
	isRecording.Store(false)
	clients.Wait()

	for _, d := range devices {
		d.loadFinalHistory()
	}
	checkRevisions()
	checkFinalValues(fetchValues(siteName + "/*/*"))
	checkAnnouncements(fetchAnnouncements())
	s.checkLinkRates()
	runInParallel(devices, (*deviceRecord).checkFinalHistory)
	results.runDeferredChecks()
	// The journal has the transitions of a chattering alarm after at most a minute.
	sleepMs(int(drainedMs + 58000 - getNowMs()))
	checkAlarms()
	if o.retention > 0 {
		s.checkRetention()
	}
	s.checkReplicaStates()
}

// drainDevices ends the sampling, and waits until every device reports that the final epoch has all of its rows.
func drainDevices(timeout time.Duration) {
	for _, d := range devices {
		d.sendCommand("sample", 0)
	}
	sleepMs(1500)
	deadline := time.Now().Add(timeout)
	for _, d := range devices {
		for !d.isDrained() && time.Now().Before(deadline) {
			sleepMs(20)
		}
		check("OVL-7", "backfill incomplete at its deadline", d, d.isDrained(), "after %v", timeout)
	}
	sleepMs(5000)
	logFault("site drained")
}

func getNowMs() int64        { return time.Now().UnixMilli() }
func sleepMs(durationMs int) { time.Sleep(time.Duration(durationMs) * time.Millisecond) }

func requireSuccess(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "set-up failed:", err)
		os.Exit(2)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func runProgram(arguments ...string) error {
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

func runInParallel[T any](items []T, action func(T)) {
	var group errgroup.Group
	group.SetLimit(3)
	for _, item := range items {
		group.Go(func() error { action(item); return nil })
	}
	requireSuccess(group.Wait())
}

func drawOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
