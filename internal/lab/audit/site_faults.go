//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const backupDirectory = "backups/"

// fault holds the draws for one fault of the site. Each kind uses some of them.
type fault struct {
	*site
	random *rand.Rand
	// twin is the leader half of the time.
	twin, gateway *node
	signal        syscall.Signal
	durationMs    int
}

// siteFaults holds the kinds of fault. Each returns with every node running; the caller repairs the links.
var siteFaults = map[string]func(*fault){
	"cut":          func(f *fault) { f.impairLinks(f.links, `"uplink_down": true, "downlink_down": true`) },
	"cut-primary":  func(f *fault) { f.impairLinks(f.links[:1], `"uplink_down": true, "downlink_down": true`) },
	"cut-downlink": func(f *fault) { f.impairLinks(f.links[:1], `"downlink_down": true`) },
	"loss":         func(f *fault) { f.impairLinks(f.links, `"loss_percent": 20`) },
	"jitter": func(f *fault) {
		f.impairLinks(f.links[:1], `"jitter_ms": 400, "duplicate_percent": 10, "reorder_percent": 10`)
	},
	"fade": func(f *fault) {
		f.durationMs += 12000
		f.impairLinks(f.links, fmt.Sprint(`"rate_kbps": `,
			max(16, float64(len(devices))*drawOne(f.random, 0.4, 0.8, 1.5))))
	},
	"gateway-stop":  func(f *fault) { f.restartNodes(f.gateway) },
	"gateway-pause": func(f *fault) { f.pauseNode(f.gateway) },
	"gateway-gray": func(f *fault) {
		f.impairPackets(fmt.Sprint("meta skgid ", f.gateway.groupID,
			" meta l4proto udp"))
	},
	"twin-stop":     func(f *fault) { f.restartNodes(f.twin) },
	"twin-pause":    func(f *fault) { f.pauseNode(f.twin) },
	"twin-gray":     func(f *fault) { f.impairPackets(drawOne(f.random, f.selectPeerPackets(f.twin)...)) },
	"twin-wipe":     (*fault).wipeTwin,
	"twin-rollback": (*fault).rollBackTwin,
	"sealed-damage": (*fault).damageSealedFile,
	"zone-stop":     func(f *fault) { f.durationMs *= 3; f.restartNodes(f.listZone()...) },
	"zone-isolate":  func(f *fault) { dropPackets("site", f.durationMs, f.selectPeerPackets(f.listZone()...)...) },
	"all-stop":      func(f *fault) { f.restartNodes(f.twins...) },
	"all-wipe":      func(f *fault) { f.rollBackSite(rollback{fromMs: startMs, isEmptyStart: true}, nil, func() {}) },
	"restore":       (*fault).restoreBackup,
	"recover":       (*fault).recoverFromTwin,
	// If this kind is selected, half of the other faults also start during a rollout.
	"rollout": func(f *fault) { f.rollOutChange(f.random) },
}

// selectFaults returns the kinds in the comma-separated list, or else all.
func (s *site) selectFaults(list string) []string {
	kinds := slices.Sorted(maps.Keys(siteFaults))
	if list == "" {
		// With more twins, the one that recover draws can lack the site.
		return slices.DeleteFunc(kinds, func(kind string) bool { return kind == "recover" && len(s.twins) > zoneCount })
	}
	for kind := range strings.SplitSeq(list, ",") {
		if siteFaults[kind] == nil {
			requireSuccess(fmt.Errorf("-faults has %q; expected some of %q", kind, kinds))
		}
	}
	return strings.Split(list, ",")
}

func (s *site) injectFaults(schedule *rand.Rand, kinds []string, endMs int64) {
	var rollouts sync.WaitGroup
	defer rollouts.Wait()
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(schedule.Uint64(), 0)) }
	for getNowMs() < endMs {
		s.repairLinks(s.linkPercent)
		sleepMs(500 + schedule.IntN(5000))
		kind := drawOne(schedule, kinds...)
		f := &fault{
			site: s, random: newRandom(), twin: drawOne(schedule, s.twins...),
			gateway:    drawOne(schedule, s.gateways...),
			signal:     drawOne(schedule, syscall.SIGKILL, syscall.SIGTERM),
			durationMs: drawOne(schedule, 700, 1500, 4000, 8000, 14000, 25000),
		}
		// A backup also takes the snapshot for which sealing waits.
		if isDue := schedule.IntN(2) == 0; isDue && kind != "restore" || len(s.backupTimesMs) == 0 {
			s.takeBackup(f.twin)
		}
		if slices.Contains([]string{"twin-wipe", "twin-rollback", "sealed-damage", "recover"}, kind) {
			s.waitUntilReady()
		}
		if status, _ := fetchStatus(f.twin.index); schedule.IntN(2) == 0 {
			if index := slices.IndexFunc(s.twins,
				func(n *node) bool { return n.name == status.Replica.Leader }); index >= 0 {
				f.twin = s.twins[index]
			}
		}
		if slices.Contains(kinds, "rollout") && kind != "rollout" && schedule.IntN(2) == 0 {
			random := newRandom()
			rollouts.Go(func() { s.rollOutChange(random) })
			sleepMs(schedule.IntN(1500))
		}
		logFault("site %s %s %s %v %d ms", kind, f.twin.name, f.gateway.name, f.signal, f.durationMs)
		siteFaults[kind](f)
		s.waitUntilServing()
		logFault("site repaired")
	}
}

func (f *fault) impairLinks(links []link, conditions string) {
	for _, l := range links {
		l.changeConditions("%s", conditions)
	}
	sleepMs(f.durationMs)
}

func (f *fault) restartNodes(nodes ...*node) {
	stopNodes(f.signal, nodes...)
	sleepMs(f.durationMs / 4)
	f.startNodes(nodes...)
}

// pauseNode stops n once, or repeatedly, as a starved machine does.
func (f *fault) pauseNode(n *node) {
	pauseMs := drawOne(f.random, 120, 400, f.durationMs/2)
	for endMs := getNowMs() + int64(f.durationMs/2); getNowMs() < endMs; sleepMs(50) {
		n.sendSignal(syscall.SIGSTOP)
		sleepMs(pauseMs)
		n.sendSignal(syscall.SIGCONT)
	}
}

func (f *fault) listZone() []*node {
	return slices.DeleteFunc(slices.Clone(f.twins), func(n *node) bool {
		return n.index%zoneCount != f.twin.index%zoneCount
	})
}

// selectPeerPackets returns nft expressions for the parts of the traffic between twins and their peers.
func (s *site) selectPeerPackets(twins ...*node) (expressions []string) {
	var ports []string
	for index := range s.twins {
		ports = append(ports, fmt.Sprint(getTwinPort(index)+2))
	}
	for _, twin := range twins {
		port := getTwinPort(twin.index) + 2
		expressions = append(expressions, fmt.Sprintf("meta skgid %d th dport {%s}", twin.groupID,
			strings.Join(ports, ",")),
			fmt.Sprint("th dport ", port), fmt.Sprint("th sport ", port))
	}
	return expressions
}

// impairPackets drops all selected packets, a share of them, those above a rate, or all in every other second.
func (f *fault) impairPackets(expression string) {
	effect := drawOne(f.random, "", "numgen random mod 100 < 30", "limit rate over 4 kbytes/second", "flapping")
	logFault("site impairs %s: %s", expression, effect)
	if effect != "flapping" {
		dropPackets("site", f.durationMs, expression+" "+effect)
		return
	}
	for endMs := getNowMs() + int64(f.durationMs); getNowMs() < endMs; sleepMs(700) {
		dropPackets("site", 1300, expression)
	}
}

// dropPackets drops the packets that the nft expressions select. It does so on input, where the sender gets no error.
func dropPackets(table string, durationMs int, expressions ...string) {
	const action = " meta mark set 1;"
	requireSuccess(runProgram("nft", fmt.Sprintf("table inet %s { "+
		"chain out { type filter hook output priority 0; %s }; "+
		"chain in { type filter hook input priority 0; meta mark 1 drop; }; }",
		table, strings.Join(expressions, action)+action)))
	sleepMs(durationMs)
	requireSuccess(runProgram("nft", "delete table inet "+table))
}

func (f *fault) wipeTwin() {
	stopNodes(f.signal, f.twin)
	requireSuccess(os.RemoveAll(f.twin.getDataDirectory()))
	sleepMs(f.durationMs / 4)
	f.startNodes(f.twin)
}

func (f *fault) rollBackTwin() {
	stopNodes(f.signal, f.twin)
	copyDirectory(f.twin.getDataDirectory())
	f.startNodes(f.twin)
	f.waitUntilReady()
	sleepMs(f.durationMs / 3)
	stopNodes(syscall.SIGKILL, f.twin)
	returnToCopy(f.twin.getDataDirectory())
	f.startNodes(f.twin)
}

func copyDirectory(path string) {
	requireSuccess(os.MkdirAll(path, 0o700))
	requireSuccess(runProgram("cp", "-a", path, path+".copy"))
}

func returnToCopy(path string) {
	requireSuccess(os.RemoveAll(path))
	requireSuccess(os.Rename(path+".copy", path))
}

// damageSealedFile deletes a sealed file of a running twin, or inverts one byte of it. The backup verifies each file.
func (f *fault) damageSealedFile() {
	paths := requireValue(filepath.Glob(filepath.Join(f.twin.getDataDirectory(), "sealed", siteName, "*.sst")))
	if len(paths) == 0 {
		return
	}
	if path := drawOne(f.random, paths...); f.random.IntN(2) == 0 {
		logFault("site deletes %s", path)
		requireSuccess(os.RemoveAll(path))
	} else {
		invertByte(f.random, path)
	}
	sleepMs(f.durationMs / 4)
	f.takeBackup(f.twin)
}

// invertByte inverts one of the last 20,000 bytes of a file, unless that is empty or gone.
func invertByte(random *rand.Rand, path string) {
	data, _ := os.ReadFile(path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	if len(data) > 0 {
		offset := len(data) - 1 - random.IntN(min(len(data), 20000))
		logFault("byte %d of %d in %s is inverted", offset, len(data), path)
		requireValue(file.WriteAt([]byte{^data[offset]}, int64(offset)))
	}
	requireSuccess(file.Close())
}

// takeBackup adds a checkpoint to the incremental backup, and verifies all of that.
func (s *site) takeBackup(twin *node) {
	timeMs := getNowMs()
	err := s.runCLI("backup", "--config", twin.getConfigPath(), "--keep", "1000", backupDirectory)
	logFault("site backup from %s: %v", twin.name, err)
	if err == nil {
		s.backupTimesMs = append(s.backupTimesMs, timeMs)
		err = s.runCLI("backup", "verify", backupDirectory)
		check("BAK-1", "backup does not verify", nil, err == nil, "%v", err)
	}
}

// restoreBackup draws any checkpoint, also one of an epoch that an earlier restore has abandoned.
func (f *fault) restoreBackup() {
	if len(f.backupTimesMs) == 0 {
		return
	}
	index, beforeMs := f.random.IntN(len(f.backupTimesMs)), getNowMs()
	if index+1 < len(f.backupTimesMs) {
		beforeMs = f.backupTimesMs[index+1]
	}
	fromMs := f.backupTimesMs[index]
	if rollbacks.overlaps(fromMs, fromMs) {
		fromMs = f.backupTimesMs[0]
	}
	defersHistory := f.random.IntN(3) == 0
	f.rollBackSite(rollback{fromMs: fromMs}, nil, func() {
		logFault("site restores the backup of %v, defer-history=%v", timestamp(f.backupTimesMs[index]), defersHistory)
		// Only the site's first twin takes it.
		var errs []error
		isRestored := slices.ContainsFunc(f.twins, func(twin *node) bool {
			errs = append(errs, f.runCLI("restore", "--config", twin.getConfigPath(), "--before", formatTime(beforeMs),
				fmt.Sprint("--defer-history=", defersHistory), backupDirectory))
			return errs[len(errs)-1] == nil
		})
		check("BAK-1", "restore fails", nil, isRestored, "%q", errs)
	})
}

// recoverFromTwin loses two disks while the third twin is behind.
func (f *fault) recoverFromTwin() {
	fromMs := getNowMs() - (5 * time.Second).Milliseconds()
	stopNodes(syscall.SIGKILL, f.twin)
	sleepMs(f.durationMs / 3)
	f.rollBackSite(rollback{fromMs: fromMs}, f.twin, func() {
		err := f.runCLI("recover", "--config", f.twin.getConfigPath(), siteName)
		check("BAK-2", "recover fails", nil, err == nil, "%v", err)
	})
}

// rollBackSite kills all twins, empties their disks except that of survivor, calls prepare, and starts them.
func (f *fault) rollBackSite(r rollback, survivor *node, prepare func()) {
	stopNodes(syscall.SIGKILL, f.twins...)
	r.stoppedMs = getNowMs()
	for _, twin := range f.twins {
		if twin != survivor {
			requireSuccess(os.RemoveAll(twin.getDataDirectory()))
		}
	}
	sleepMs(f.durationMs / 4)
	prepare()
	f.startNodes(f.twins...)
	f.waitUntilServing()
	r.servingMs = getNowMs()
	rollbacks.add(r)
}
