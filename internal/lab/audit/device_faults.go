//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// listFaultKinds repeats a kind to make it more likely.
func (p profile) listFaultKinds() []string {
	kinds := []string{"silence", "burst", "isolate", "pause", "diverge"}
	addKinds := func(isEnabled bool, names ...string) {
		if isEnabled {
			kinds = append(kinds, names...)
		}
	}
	addKinds(p.hasRestarts, "restart", "restart", "crash-loop", "isolate")
	addKinds(p.hasListChanges && !p.hasRollouts, "list", "list", "list", "list")
	addKinds(p.hasClockSteps, "step", "step", "step", "step")
	addKinds(p.hasCoarseClock, "coarse", "coarse")
	addKinds(p.hasWipes, "wipe")
	addKinds(p.hasPowerLosses, "power", "power", "power")
	addKinds(p.hasRollbacks, "rollback", "rollback")
	addKinds(p.hasDamage, "damage", "damage")
	addKinds(p.hasSmallSpool, "isolate", "isolate")
	return kinds
}

func (d *deviceRecord) injectFaults(random *rand.Rand, endMs int64) {
	name, kinds := formatDeviceName(d.id), d.listFaultKinds()
	// An isolation overlaps the following faults.
	var isolation sync.Mutex
	for sleepMs(random.IntN(9000)); getNowMs() < endMs; sleepMs(random.IntN(9000)) {
		switch kind, durationMs := drawOne(random, kinds...), drawOne(random, 300, 700, 1500, 3000, 7000); kind {
		case "silence", "burst", "diverge", "coarse":
			d.sendCommand(kind, int64(durationMs))
		case "isolate":
			if isolation.TryLock() {
				logFault("%s isolate %d", name, durationMs*4)
				go func() {
					defer isolation.Unlock()
					dropPackets(name, durationMs*4, fmt.Sprint("meta skgid ", firstDeviceGroupID+d.id))
				}()
			}
		case "pause":
			logFault("%s pause %d", name, durationMs)
			d.runWhilePaused(func() { sleepMs(durationMs) })
		case "step":
			d.stepClock(random)
		case "power":
			d.losePower(random)
		case "crash-loop":
			for range 2 + random.IntN(6) {
				d.stop(true)
				d.start()
				sleepMs(random.IntN(1200))
			}
		default:
			d.stop(random.IntN(2) == 0)
			d.changeWhileStopped(random, kind)
			sleepMs(drawOne(random, 0, 0, 0, 400, 3000))
			d.start()
		}
	}
	d.offsetMs = 0
	d.sendCommand("offset", 0)
	isolation.Lock()
	defer isolation.Unlock()
	logFault("%s has no further fault", name)
}

func (d *deviceRecord) runWhilePaused(action func()) {
	// Both fail only after an exit, which readLedger reports.
	_ = d.command.Process.Signal(syscall.SIGSTOP)
	action()
	_ = d.command.Process.Signal(syscall.SIGCONT)
}

func (d *deviceRecord) stepClock(random *rand.Rand) {
	// The odd milliseconds keep a repeated range of time from repeating its timestamps.
	offsetMs := drawOne[int64](random, -3600000, -20000, -4000, -700, 900, 5000, 30000, 3600000) + 1 + random.Int64N(48)
	if d.offsetMs != 0 && random.IntN(4) != 0 {
		offsetMs = 0
	}
	d.offsetMs = offsetMs
	d.sendCommand("offset", offsetMs)
}

func (d *deviceRecord) losePower(random *rand.Rand) {
	logFault("%s power loss", formatDeviceName(d.id))
	d.runWhilePaused(func() { copyDirectory(getSpoolDirectory(d.id)) })
	sleepMs(random.IntN(900))
	d.stop(true)
	returnToCopy(getSpoolDirectory(d.id))
	d.powerLossCount++
	sleepMs(500)
	d.start()
}

func (d *deviceRecord) changeWhileStopped(random *rand.Rand, kind string) {
	name, directory := formatDeviceName(d.id), getSpoolDirectory(d.id)
	logFault("%s %s", name, kind)
	switch kind {
	case "list":
		d.version ^= 1 << random.IntN(6)
		logFault("%s list %d", name, d.version)
	case "wipe":
		requireSuccess(os.RemoveAll(directory))
	case "rollback":
		if d.hasDiskCopy = !d.hasDiskCopy; d.hasDiskCopy {
			copyDirectory(directory)
		} else {
			logFault("%s returns to its copy", name)
			returnToCopy(directory)
		}
	case "damage":
		if paths := requireValue(filepath.Glob(directory + "/*.spool")); len(paths) > 0 {
			invertByte(random, paths[max(0, len(paths)-1-random.IntN(2))])
		}
	}
}
