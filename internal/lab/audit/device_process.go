//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/device"
)

const smallSpoolBytes = 64 << 10

func getSpoolDirectory(id int) string { return "spools/" + formatDeviceName(id) }

// warningLetters names the warnings of a write in the ledger.
var warningLetters = map[string]error{
	"B": device.ErrTimestampBackward, "F": device.ErrTimestampFuture, "R": device.ErrRefused, "S": device.ErrSpoolFull,
	"D": device.ErrSpoolDamaged, "W": device.ErrSpoolWrite, "X": device.ErrBeyondRetention,
}

// deviceProcess writes readings through the package device. It reads "COMMAND NUMBER" lines, and prints its ledger:
//
//	list VERSION REVISION         before it opens or is reconfigured
//	row TICK TIMESTAMP NOW GROUP  before a write
//	done WARNINGS NOW             after it
//	status SAVED LOST PENDING WRITTEN eEPOCH ACCEPTED
//	waited ROW_COUNT eEPOCH       WaitUntilSaved returned nil
type deviceProcess struct {
	profile
	id int
	// offsetMs is that of the source's clock, or with usesWrite of the wall clock.
	offsetMs, writtenCount atomic.Int64

	// mutex keeps a reconfiguration from interleaving with a write.
	mutex    sync.Mutex
	turbine  *device.Device
	channels []device.Channel

	isSampling                                      bool
	silenceEndMs, burstEndMs, coarseEndMs, lastTick int64
	// queues holds the scans that the source has yet to deliver, by group.
	queues [4][]scan
}

type scan struct{ tick, timeMs int64 }

func runDevice() {
	p := &deviceProcess{isSampling: true}
	flag.IntVar(&p.id, "id", 0, "device number")
	flag.Int64Var(&startMs, "start", 0, "Unix ms at which the audit started")
	profileName := flag.String("profile", "", "fault profile")
	version := flag.Int("version", 0, "version of the channel list, unless it follows the plan")
	offsetMs := flag.Int64("offset", 0, "offset of the source's clock in ms")
	flag.Parse()
	p.profile = selectProfiles(*profileName)[0]
	p.offsetMs.Store(*offsetMs)
	p.open(*version)
	go p.reportSavedRows()
	commands := make(chan string, 64)
	go func() {
		for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
			commands <- scanner.Text()
		}
	}()
	periodMs := getPeriodMs(p.id)
	phaseMs := int64(p.id*37) % periodMs
	for {
		select {
		case line := <-commands:
			p.runCommand(line)
		case <-time.After(time.Duration(periodMs-(getNowMs()-phaseMs)%periodMs) * time.Millisecond):
			nowMs := getNowMs()
			p.takeScan(nowMs-(nowMs-phaseMs)%periodMs, nowMs)
			p.writeDueScans(nowMs)
			s := p.turbine.Status()
			fmt.Println("status", s.RowsSaved, s.RowsLost, s.BackfillPending, s.RowsWritten, "e"+s.Epoch, s.Accepted)
		}
	}
}

func (p *deviceProcess) open(version int) {
	directory := filepath.Join(nodesDirectory, siteName, formatDeviceName(p.id))
	config := device.Config{
		CredentialFile: filepath.Join(directory, "credential.pem"), Gateways: gatewayAddresses,
		Channels: buildChannels(p.id, p.profile, version), SpoolRetention: baseSpoolRetention,
	}
	if p.hasRollouts {
		config = requireValue(device.LoadConfig(filepath.Join(directory, "config.yaml")))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.turbine = requireValue(device.Open(p.adoptConfig(config, version)))
}

// adoptConfig adds the program's own fields to config, and records its channel list. The caller holds the mutex.
func (p *deviceProcess) adoptConfig(config device.Config, version int) device.Config {
	revisionNumber := int((config.SpoolRetention - baseSpoolRetention) / time.Minute)
	if p.hasRollouts {
		version = getPlannedVersion(p.id, p.profile, revisionNumber)
		config.ApplyRevision = func(next device.Config) error {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			err := p.turbine.Reconfigure(p.adoptConfig(next, 0))
			if !errors.Is(err, device.ErrClosed) {
				requireSuccess(err)
			}
			return err
		}
	}
	p.channels = buildChannels(p.id, p.profile, version)
	if expected, got := formatChannelList(p.channels), formatChannelList(config.Channels); !bytes.Equal(expected, got) {
		requireSuccess(fmt.Errorf("revision %d has the channels\n%s\nexpected\n%s", revisionNumber, got, expected))
	}
	config.DataDirectory = getSpoolDirectory(p.id)
	if p.hasSmallSpool {
		config.SpoolMaxBytes = smallSpoolBytes
	}
	if p.usesWrite {
		config.WallClock = func() int64 { return getNowMs() + p.offsetMs.Load() }
	}
	fmt.Println("list", version, revisionNumber)
	return config
}

func (p *deviceProcess) reportSavedRows() {
	for ; ; sleepMs(700) {
		count, epoch := p.writtenCount.Load(), p.turbine.Status().Epoch
		if p.turbine.WaitUntilSaved(context.Background()) == nil {
			fmt.Println("waited", count, "e"+epoch)
		}
	}
}

func (p *deviceProcess) runCommand(line string) {
	var command string
	var number int64
	requireValue(fmt.Sscan(line, &command, &number))
	switch command {
	case "offset":
		p.offsetMs.Store(number)
	case "silence":
		p.silenceEndMs = getNowMs() + number
	case "burst":
		p.burstEndMs = getNowMs() + number
	case "coarse":
		p.coarseEndMs = getNowMs() + number
	case "diverge":
		p.turbine.InjectDivergence()
	case "sample":
		p.isSampling = number != 0
	case "close":
		// Close waits for ApplyRevision, so it must not hold the mutex.
		requireSuccess(p.turbine.Close())
		os.Exit(0)
	}
}

func (p *deviceProcess) takeScan(tick, nowMs int64) {
	if !p.isSampling || nowMs < p.silenceEndMs || tick <= p.lastTick {
		return
	}
	p.lastTick = tick
	timeMs := tick + p.offsetMs.Load()
	if nowMs < p.coarseEndMs {
		timeMs -= timeMs % 500
	}
	if p.isAccelerated {
		timeMs = (startMs-2*dayMs)/rollupLengthMs*rollupLengthMs + (timeMs-startMs)*p.getSpeed()
	}
	for group := range p.queues {
		if p.hasGroups != (group != 0) {
			continue
		}
		groupTimeMs := timeMs
		if p.hasPartialSteps && group != 2 {
			groupTimeMs = tick
		}
		if group == 3 {
			groupTimeMs -= 7
		}
		p.queues[group] = append(p.queues[group], scan{tick, groupTimeMs})
	}
}

// writeDueScans writes group 1 at once, group 2 after 500 ms, and group 3 in batches. A burst delays all but group 1.
func (p *deviceProcess) writeDueScans(nowMs int64) {
	for group, queue := range p.queues {
		isDue := nowMs >= p.burstEndMs && (group != 3 || nowMs%2000 < 200) || p.usesWrite || group == 1 || !p.isSampling
		for ; isDue && len(queue) > 0 && (group != 2 || queue[0].tick < nowMs-500); queue = queue[1:] {
			p.writeScan(queue[0], group)
		}
		p.queues[group] = queue
	}
}

func (p *deviceProcess) writeScan(s scan, group int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var samples []device.Sample
	for _, channel := range p.channels {
		reading, isSampled := computeReading(p.id, &channel, s.tick)
		switch {
		case !isSampled || group != 0 && getGroup(channel.Name) != group:
		case channel.Kind == device.KindInt:
			samples = append(samples, device.Int(channel.Name, int64(reading)))
		default:
			samples = append(samples, device.Float(channel.Name, reading))
		}
	}
	fmt.Println("row", s.tick, s.timeMs, getNowMs(), group)
	var err error
	if p.usesWrite {
		err = p.turbine.Write(samples...)
	} else {
		err = p.turbine.WriteAt(time.UnixMilli(s.timeMs), samples...)
	}
	if !device.IsWarning(err) {
		requireSuccess(err)
	}
	p.writtenCount.Add(1)
	warnings := []string{"-"}
	for letter, warning := range warningLetters {
		if errors.Is(err, warning) {
			warnings = append(warnings, letter)
		}
	}
	fmt.Println("done", strings.Join(warnings, ""), getNowMs())
}
