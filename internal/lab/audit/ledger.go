//go:build linux

package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"

	"twinsync.example/twinsync/device"
)

// row is one write of a device.
type row struct {
	// tick is the true sampling time. doneMs is 0 if the process ended during the write.
	tick, writeMs, doneMs int64
	time                  timestamp
	// run counts the device's starts and reconfigurations before the row.
	index, run, version, group int
	warnings                   string
	// savedMs is when the device first reported the row as saved in savedEpoch, or 0.
	savedMs    int64
	savedEpoch string
	// stored holds the row's samples in the final history, by channel.
	stored      map[string]*sample
	isEstimated bool
}

func (r *row) isDone() bool    { return r.doneMs != 0 }
func (r *row) isRefused() bool { return strings.ContainsAny(r.warnings, "BF") }

func (r *row) String() string {
	return fmt.Sprintf("{row %d run %d list %d tick %v time %v %s}",
		r.index, r.run, r.version, timestamp(r.tick), r.time, r.warnings)
}

// deviceRecord controls one deviceProcess across its restarts, and holds what it has written.
type deviceRecord struct {
	profile
	id int
	// channels holds each version of the channel list, by name.
	channels [versionCount]map[string]*device.Channel

	// injectFaults owns these.
	command                  *exec.Cmd
	input                    io.Writer
	exited                   chan struct{}
	version                  int
	offsetMs, powerLossCount int64
	hasDiskCopy              bool

	// mutex guards these while the device samples.
	mutex                           sync.Mutex
	rows                            []*row
	runVersions                     []int
	revisionNumber, highestRevision int
	lostCount                       int64
	// drainedEpoch is the epoch that has saved every row, or empty.
	drainedEpoch string

	// setFinalHistory sets these.
	rowsByTime map[timestamp][]*row
	history    map[string]*series
	// fetchedMs is a time before which history was final.
	fetchedMs int64
}

func newDeviceRecord(id int, p profile) *deviceRecord {
	d := &deviceRecord{id: id, profile: p}
	for version := range versionCount {
		d.channels[version] = map[string]*device.Channel{}
		for _, channel := range buildChannels(id, p, version) {
			d.channels[version][channel.Name] = &channel
		}
	}
	return d
}

func (d *deviceRecord) getPattern(channel string) string {
	return siteName + "/" + formatDeviceName(d.id) + "/" + channel
}

func (d *deviceRecord) start() {
	arguments := []string{requireValue(os.Executable()), fmt.Sprint("-id=", d.id), "-profile=" + d.name,
		fmt.Sprint("-version=", d.version), fmt.Sprint("-start=", startMs), fmt.Sprint("-offset=", d.offsetMs)}
	if path := getSpoolDirectory(d.id) + ".boot_id"; d.powerLossCount > 0 {
		requireSuccess(os.WriteFile(path, fmt.Appendln(nil, d.powerLossCount), 0o600))
		arguments = append([]string{"unshare", "--mount", "sh", "-c",
			`mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`, path}, arguments...)
	}
	command, exited := newCommand(formatDeviceName(d.id), firstDeviceGroupID+d.id, arguments...), make(chan struct{})
	command.Env = append(command.Env, roleVariable+"="+deviceRole)
	d.command, d.input, d.exited = command, requireValue(command.StdinPipe()), exited
	output := requireValue(command.StdoutPipe())
	requireSuccess(command.Start())
	go func() {
		defer close(exited)
		d.readLedger(output)
		err := command.Wait()
		check("DEV-3", "device exited with an error", d, command.ProcessState.ExitCode() <= 0,
			"at %v: %v", timestamp(getNowMs()), err)
	}()
}

// readLedger records the output of one deviceProcess.
func (d *deviceRecord) readLedger(output io.Reader) {
	var rows []*row
	savedCount, savedEpoch, isStarting := int64(0), "", true
	markSaved := func(count int64, epoch string) {
		if epoch != savedEpoch {
			savedCount, savedEpoch = 0, epoch
		}
		for ; savedCount < count; savedCount++ {
			rows[savedCount].savedMs, rows[savedCount].savedEpoch = getNowMs(), epoch
		}
	}
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		fields := strings.Fields(scanner.Text())
		getNumber := func(index int) int64 { return requireValue(strconv.ParseInt(fields[index], 10, 64)) }
		d.mutex.Lock()
		switch fields[0] {
		case "list":
			number := int(getNumber(2))
			check("ROL-2", "running device returned to an older revision", d, isStarting || number >= d.revisionNumber,
				"from %d to %d at %v", d.revisionNumber, number, timestamp(getNowMs()))
			d.runVersions, isStarting = append(d.runVersions, int(getNumber(1))), false
			d.revisionNumber, d.highestRevision = number, max(d.highestRevision, number)
		case "row":
			run := len(d.runVersions) - 1
			r := &row{tick: getNumber(1), time: timestamp(getNumber(2)), writeMs: getNumber(3),
				index: len(d.rows), run: run, version: d.runVersions[run], group: int(getNumber(4))}
			rows, d.rows, d.drainedEpoch = append(rows, r), append(d.rows, r), ""
		case "done":
			rows[len(rows)-1].warnings, rows[len(rows)-1].doneMs = fields[1], getNumber(2)
		case "status":
			if !d.hasWipes && !d.hasRollbacks && !d.hasDamage && getNumber(2) != d.lostCount {
				check("DEV-7", "RowsLost decreased", d, getNumber(2) > d.lostCount,
					"from %d to %d at %v", d.lostCount, getNumber(2), timestamp(getNowMs()))
			}
			d.lostCount, d.drainedEpoch = getNumber(2), ""
			if getNumber(3) == 0 && getNumber(1) == getNumber(4) && fields[6] == "true" {
				d.drainedEpoch = fields[5][1:]
			}
			markSaved(getNumber(1), fields[5][1:])
		case "waited":
			if fields[2][1:] == savedEpoch {
				markSaved(getNumber(1), savedEpoch)
			}
		}
		d.mutex.Unlock()
	}
}

func (d *deviceRecord) isDrained() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.drainedEpoch == rollbacks.finalEpoch
}

func (d *deviceRecord) sendCommand(command string, number int64) {
	logFault("%s %s %d", formatDeviceName(d.id), command, number)
	fmt.Fprintln(d.input, command, number)
}

func (d *deviceRecord) stop(isKill bool) {
	if isKill {
		logFault("%s kill", formatDeviceName(d.id))
		_ = d.command.Process.Kill() // It fails only after an exit, which start reports.
	} else {
		d.sendCommand("close", 0)
	}
	<-d.exited
}

func (d *deviceRecord) getRowReading(r *row, name string) (reading float64, isSampled bool) {
	if channel := d.channels[r.version][name]; channel != nil && (r.group == 0 || r.group == getGroup(name)) {
		return computeReading(d.id, channel, r.tick)
	}
	return 0, false
}

// matches reports whether s is a right answer for the reading of the named channel in r.
func (d *deviceRecord) matches(r *row, name string, s *sample) bool {
	channel := d.channels[r.version][name]
	if channel == nil || channel.Unit != s.Unit {
		return false
	}
	reading, isSampled := d.getRowReading(r, name)
	if !isSampled || !isFinite(reading) {
		return isSampled && s.Quality == "QUALITY_SENSOR_FAULT"
	}
	return s.Quality == "QUALITY_GOOD" && (channel.Kind == device.KindInt) == (s.IntValue != "") &&
		isWithin(s.getNumber(), reading, s.Bound)
}

// findRow returns the last written row at time for which s is a right answer, or nil.
func (d *deviceRecord) findRow(name string, time timestamp, s *sample) *row {
	for _, r := range slices.Backward(d.rowsByTime[time]) {
		if d.matches(r, name, s) {
			return r
		}
	}
	return nil
}
